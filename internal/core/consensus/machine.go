// Package consensus is Tendermint's locked rounds with vote collectors, timeout certificates, a
// confirm step and a restart fence, as a deterministic state machine: events in, effects out.
// Comments cite the rules of docs/protocol.md.
package consensus

import (
	"errors"
	"math"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Causes of alarms.
var (
	ErrInvalidCertifiedBlock = errors.New("a quorum certified an invalid block")
	ErrForeignContext        = errors.New("a quorum certified another context for this height")
	ErrKeyInUse              = errors.New("another process signs with this consensus key")
)

// never is the deadline of a timer that is not set.
const never = time.Duration(math.MaxInt64)

// Machine is one node's consensus state. It is not thread-safe. After each call the caller carries
// out TakeEffects, and it calls HandleTick at GetDeadline.
//
// It only routes events. Each component has one job and its own state, and refers only to components listed before it.
type Machine struct {
	*environment
	guard      *signingGuard
	timer      *roundTimer
	deferred   *deferredQueue
	candidates *candidateSet
	liveness   *livenessTracker
	presence   *presenceTracker
	aggregator *voteAggregator
	confirms   *confirmCollector
	votes      *voteCollector
	prober     *prober
	rules      *roundRules
	sums       *sumCollector
	proposer   *proposerRole
	objections *objectionCollector
	complaints *complaintCollector
	timeout    *timeoutRule
	// configuredTiming is Config.Timing before scaleForSet.
	configuredTiming Timing
	// isDistrustWaived says that a proposal of the round's distrusted proposer has been read.
	isDistrustWaived bool
}

// NewMachine returns a machine that does nothing until the first EnterHeight.
func NewMachine(config Config) *Machine {
	shared := &environment{config: config, distrust: distrustList{}}
	m := &Machine{environment: shared, configuredTiming: config.Timing}
	shared.dispatcher = m
	m.guard = &signingGuard{environment: shared, record: config.Record, fence: newFenceState(config)}
	m.timer = &roundTimer{environment: shared}
	m.deferred = &deferredQueue{environment: shared, counts: map[transport.PeerID]int{}, lagCheckAt: never}
	m.candidates = &candidateSet{environment: shared}
	m.liveness = &livenessTracker{environment: shared}
	m.presence = &presenceTracker{environment: shared, guard: m.guard, deferred: m.deferred}
	m.aggregator = &voteAggregator{environment: shared}
	m.confirms = &confirmCollector{
		presence: m.presence, aggregator: m.aggregator,
		environment: shared, guard: m.guard, timer: m.timer, deferred: m.deferred, isProposing: func() bool { return m.proposer.proposing != nil },
		collections: map[types.Height]*confirmCollection{}, budgets: map[transport.PeerID]ratelimit.Bucket{},
	}
	m.votes = &voteCollector{environment: shared, aggregator: m.aggregator, guard: m.guard, timer: m.timer, deferred: m.deferred}
	m.prober = &prober{environment: shared, guard: m.guard, timer: m.timer, votes: m.votes, liveness: m.liveness, pending: map[transport.PeerID]pendingProbe{}}
	m.rules = &roundRules{
		environment: shared, guard: m.guard, timer: m.timer, deferred: m.deferred, candidates: m.candidates, liveness: m.liveness,
		confirms: m.confirms, votes: m.votes, onNewRound: m.startRound,
	}
	m.votes.onCertificate = m.rules.applyCertificate
	m.sums = &sumCollector{environment: shared, deferred: m.deferred, presence: m.presence, confirms: m.confirms, rules: m.rules, participationAt: never}
	m.proposer = &proposerRole{environment: shared, guard: m.guard, timer: m.timer, deferred: m.deferred, candidates: m.candidates, rules: m.rules}
	m.objections = &objectionCollector{environment: shared, guard: m.guard, timer: m.timer, deferred: m.deferred, candidates: m.candidates, votes: m.votes}
	m.complaints = &complaintCollector{
		environment: shared, guard: m.guard, timer: m.timer, deferred: m.deferred, candidates: m.candidates, votes: m.votes, rules: m.rules,
	}
	m.timeout = &timeoutRule{
		environment: shared, guard: m.guard, timer: m.timer, candidates: m.candidates, liveness: m.liveness, votes: m.votes, prober: m.prober,
	}
	return m
}

// EnterHeight starts deciding view's height. The parent block and parentCommit must have been appended to the log;
// the first effect syncs them. parentCommit is nil at height 1, and parent also if this node does not store that height.
func (m *Machine) EnterHeight(view *schedule.View, parentCommit *types.SignedStatement, parent *Confirmation) {
	m.sums.sendParticipationEarly()
	isFirstHeight := m.view == nil
	hasNewValidators := isFirstHeight || m.view.Context.ValidatorsHash != view.Context.ValidatorsHash
	if hasNewValidators || m.view.Context.NextValidatorsHash != view.Context.NextValidatorsHash {
		m.peersByPower = listPeersByPower(view)
	}
	m.view, m.parentCommit, m.selfIndex = view, parentCommit, m.findSelf(view.Validators)
	m.height = heightState{contextHash: view.Context.GetHash()}
	if hasNewValidators {
		m.validatorsSeenFrom, m.config.Timing = view.GetHeight(), m.configuredTiming.scaleForSet(view.Validators.GetCount())
		m.presence.resetValidators()
		m.complaints.resetValidators()
		m.liveness.resetValidators()
	}
	// Until enterRound, m.round is still the parent's last round.
	m.timer.startHeight(isFirstHeight)
	m.complaints.startHeight()
	m.votes.startHeight()
	m.aggregator.startHeight()
	m.sums.startHeight()
	m.candidates.startHeight()
	m.liveness.recordSightings(m.candidates.parentManifest)
	m.guard.recreateRecordIfDue()
	m.rules.enterFirstRound()
	m.confirms.confirmParent(parent)
	m.presence.announcePresence()
	m.applyRules()
}

// startRound discards the components' state of the previous round.
func (m *Machine) startRound() {
	m.isDistrustWaived = false
	m.deferred.startRound()
	m.votes.startRound()
	m.aggregator.startRound()
	m.sums.startRound()
	m.proposer.startRound()
	m.objections.startRound()
	m.complaints.startRound()
	m.timeout.startRound()
	m.timer.startRound()
	m.prober.startRound()
}

// IsRecovered reports whether this node is known to have caught up with what it may have signed before its start.
func (m *Machine) IsRecovered() bool { return m.guard.isRecovered() }

// IsVoting reports whether this node is a validator that may vote at the current position.
func (m *Machine) IsVoting() bool { return m.guard.isVoting() }

// HandleMessage processes a message that peer sent over an authenticated link.
func (m *Machine) HandleMessage(peer transport.PeerID, message Message) {
	// The evidence layer has its own budget for each peer, so one invalid signature hides no offense from it.
	m.observeUnverified(peer, message)
	if m.isDistrusted(peer) {
		// Only some validators distrust a peer. If they ignored its proposal, its round would split them.
		if _, isProposal := message.(*ProposalMessage); !isProposal || peer != m.getPeer(m.round.proposer) || m.isDistrustWaived {
			return
		}
		m.isDistrustWaived = true
	}
	m.prober.recordProbeAnswer(peer)
	m.dispatchMessage(peer, message)
	m.applyRules()
}

func (m *Machine) dispatchMessage(peer transport.PeerID, message Message) {
	switch message := message.(type) {
	case *ProposalMessage:
		m.rules.handleProposal(peer, message)
	case *VoteMessage:
		if message.Vote.Type == types.Confirm {
			m.presence.recordPresence(peer, message.Vote.Height+1)
			m.confirms.handleConfirmVote(peer, message)
		} else {
			m.votes.handleVote(peer, message)
		}
	case *CertificateMessage:
		m.rules.handleCertificate(peer, message.Certificate)
	case *GroupSumMessage:
		m.sums.handleSum(peer, message)
	case *LockMessage:
		m.proposer.handleLock(peer, message)
	case *StatusMessage:
		m.handleStatus(peer, message.Position)
	case *AbstentionMessage:
		m.timeout.handleAbstention(peer, message.Position)
	case *PresenceMessage:
		m.presence.recordPresence(peer, message.Height)
	case *ProposalRequest:
		m.complaints.handleProposalRequest(peer, message)
	case *PresenceRequest:
		m.presence.handlePresenceRequest(peer, message.Height)
	case *ObjectionMessage:
		m.objections.handleObjection(peer, message)
	case *ComplaintMessage:
		m.complaints.handleComplaint(peer, message.Complaint)
	case *BlockRequest:
		m.candidates.handleBlockRequest(peer, message)
	case *BlockResponse:
		m.candidates.handleBlockResponse(peer, message.Manifest)
	case *ConfirmRequest:
		m.confirms.handleConfirmRequest(peer, message.Height)
	case *PositionRequest:
		m.guard.handlePositionRequest(peer, message.Nonce)
	case *PositionResponse:
		m.guard.handlePositionResponse(peer, message)
		m.skipProposerInCatchUp(peer, message.Position)
	}
}

// HandleTick fires the timers that are due.
func (m *Machine) HandleTick() {
	now := m.getNow()
	m.guard.retryFence(now)
	m.votes.retryVotes(now)
	m.confirms.retryConfirms(now)
	m.aggregator.sendDueSums(now)
	m.sums.sendParticipationIfDue(now)
	m.candidates.retryBlockRequests(now)
	m.deferred.checkLag(now)
	m.prober.sendProbeIfDue(now)
	m.presence.requestPresence(now)
	m.applyRules()
}

// GetDeadline returns the monotonic time of the next timer, and false if none is set.
func (m *Machine) GetDeadline() (time.Duration, bool) {
	deadline := min(m.deferred.lagCheckAt, m.guard.fence.retryAt, m.prober.roundProbe.sendAt, m.votes.getVoteRetryDeadline(), m.candidates.getBlockRequestDeadline(),
		m.proposer.getProposerDeadline(), m.presence.getPresenceDeadline(), m.objections.getObjectionDeadline(), m.complaints.getJudgmentDeadline(), m.confirms.getConfirmRetryDeadline(),
		m.aggregator.getSumDeadline(), m.sums.participationAt)
	if m.round.isPrevoteDelayed {
		deadline = min(deadline, m.timer.getPrevoteTime())
	}
	if m.votes.canTimeOut() {
		deadline = min(deadline, m.timeout.getRoundDeadline())
	}
	return deadline, deadline != never
}

// applyRules applies every rule whose condition holds, until none does.
func (m *Machine) applyRules() {
	for m.deferred.replayDeferred() || m.guard.tryCompleteFence(m.rules.handleCertificate) || m.rules.tryCommit() || m.proposer.tryPropose() ||
		m.aggregator.tryDeliverOwnSum() || m.objections.tryObject() || m.rules.tryPrevote() ||
		m.rules.tryPrecommit() || m.complaints.tryJudgeProposer() || m.complaints.tryJoinObjection() || m.timeout.tryTimeout() {
	}
	m.complaints.forwardProposal()
}
