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

// Machine is one node's consensus state. It passes each event to its components, and is not thread-safe. After each call
// the caller carries out TakeEffects, and it calls HandleTick at GetDeadline.
type Machine struct {
	*environment
	// Each component uses only those above it.
	filter       *peerFilter
	clocks       *clockPoll
	releases     *releasePoll
	candidates   *candidateSet
	guard        *signingGuard
	timer        *roundTimer
	reachability *reachabilityTracker
	lag          *lagRecovery
	presence     *presenceTracker
	aggregator   *voteAggregator
	votes        *voteCollector
	rules        *roundRules
	prober       *prober
	complaints   *complaintCollector
	timeouts     *timeoutRule
	passer       *turnPasser
	proposer     *proposerRole
	confirms     *confirmCollector
	fence        *restartFence
}

// NewMachine returns a machine that does nothing until the first EnterHeight.
func NewMachine(config Config) *Machine {
	shared := &environment{config: config}
	m := &Machine{environment: shared}
	m.filter = &peerFilter{environment: shared, distrustedUntil: map[transport.PeerID]time.Duration{}, distrustCounts: map[transport.PeerID]int{}}
	tallies := &tallyFactory{environment: shared, filter: m.filter, dispatchMessage: m.dispatchMessage, applyRules: m.applyRules}
	m.clocks = &clockPoll{environment: shared, refusedFirms: map[string]bool{}}
	m.releases = &releasePoll{environment: shared, voters: map[transport.PeerID]bool{}, responders: map[transport.PeerID]bool{}}
	m.candidates = &candidateSet{environment: shared, clocks: m.clocks, releases: m.releases}
	m.guard = &signingGuard{environment: shared, candidates: m.candidates, record: config.Record}
	m.timer = &roundTimer{environment: shared}
	m.reachability = &reachabilityTracker{environment: shared}
	m.lag = &lagRecovery{environment: shared, timer: m.timer, deferredCounts: map[transport.PeerID]int{}, lagCheckAt: never}
	m.presence = &presenceTracker{environment: shared, guard: m.guard, lag: m.lag}
	m.aggregator = &voteAggregator{environment: shared, tallyFactory: tallies}
	m.votes = &voteCollector{environment: shared, tallyFactory: tallies, aggregator: m.aggregator, guard: m.guard, timer: m.timer, lag: m.lag}
	m.rules = &roundRules{
		environment: shared, filter: m.filter, candidates: m.candidates, guard: m.guard,
		timer: m.timer, reachability: m.reachability, lag: m.lag, votes: m.votes, onRound: m.startRound,
	}
	m.prober = &prober{environment: shared, guard: m.guard, timer: m.timer, reachability: m.reachability, votes: m.votes, pending: map[transport.PeerID]pendingProbe{}}
	m.complaints = &complaintCollector{
		environment: shared, filter: m.filter, tallyFactory: tallies, candidates: m.candidates, guard: m.guard,
		timer: m.timer, lag: m.lag, aggregator: m.aggregator, votes: m.votes, prober: m.prober,
	}
	m.timeouts = &timeoutRule{
		environment: shared, candidates: m.candidates, guard: m.guard,
		timer: m.timer, reachability: m.reachability, lag: m.lag, votes: m.votes, prober: m.prober, complaints: m.complaints,
	}
	m.passer = &turnPasser{environment: shared, timer: m.timer}
	m.proposer = &proposerRole{
		environment: shared, candidates: m.candidates, guard: m.guard,
		timer: m.timer, lag: m.lag, presence: m.presence, rules: m.rules, passer: m.passer,
	}
	m.confirms = &confirmCollector{
		environment: shared, filter: m.filter, tallyFactory: tallies, guard: m.guard, timer: m.timer, lag: m.lag,
		presence: m.presence, aggregator: m.aggregator, proposer: m.proposer,
		collections: map[types.Height]*confirmCollection{}, budgets: map[transport.PeerID]ratelimit.Bucket{},
	}
	m.fence = &restartFence{environment: shared, guard: m.guard, lag: m.lag, rules: m.rules, prober: m.prober, fenceState: newFenceState(config)}
	m.votes.onCertificate = m.rules.applyCertificate
	if config.Signer == nil {
		m.guard.phase = phaseFollowing
	}
	return m
}

// TakeEffects returns and clears the effects of the calls so far.
func (m *Machine) TakeEffects() []Effect {
	effects := m.effects
	m.effects = nil
	return effects
}

// EnterHeight starts deciding view's height. The parent block and parentCommit, which is nil at height
// 1, must have been appended to the log; the first effect syncs them. parentConfirmation is nil if the log lacks the parent.
func (m *Machine) EnterHeight(view *schedule.View, parentCommit *types.SignedStatement, parentConfirmation *Confirmation) {
	parent := m.view
	// Catch-up commits a block without passing its certificate to the machine.
	if parent != nil && parentCommit != nil && parentCommit.Height == parent.GetHeight() {
		m.rules.checkOwnSignature(*parentCommit)
	}
	m.fence.inspectNextHeight(view, parentCommit)
	if m.setView(view, parentCommit); m.validatorsSeenFrom == view.GetHeight() {
		m.presence.resetPresence()
		m.complaints.resetComplaints()
		m.reachability.resetSightings()
	}
	// These read the parent's height and round.
	m.timer.scheduleBlock(parent == nil)
	m.prober.recordParent()
	m.height = heightState{contextHash: view.Context.GetHash(), parentManifest: m.candidates.findCommittedManifest(parentCommit), enteredAt: m.getNow(), seenAt: never}
	m.candidates.clearCandidates()
	m.releases.resetPoll()
	m.votes.clearTallies()
	m.timeouts.resetTimeoutCount()
	m.complaints.updateComplaints()
	m.filter.forgetOldDistrust()
	m.reachability.recordSightings()
	m.guard.recreateRecordIfDue()
	m.rules.enterFirstRound()
	m.confirms.confirmParent(parentConfirmation)
	m.presence.announcePresence()
	m.applyRules()
}

// startRound resets the components for the round that the rules have entered.
func (m *Machine) startRound() {
	m.timer.startRoundTimers()
	m.prober.startProbing()
	m.prober.watchProposers()
	m.votes.startCollecting()
	m.complaints.resetJudgment()
	m.proposer.stopProposing()
	m.lag.allowReplay()
	m.releases.pollVoters()
}

// HandleMessage processes a message that peer sent over an authenticated link.
func (m *Machine) HandleMessage(peer transport.PeerID, message Message) {
	// The evidence layer has its own budget for each peer, so one invalid signature hides no offense from it.
	m.observeUnverified(peer, message)
	if !m.filter.admitMessage(peer, message) {
		return
	}
	m.prober.forgetProbes(peer)
	m.timer.recordLateMessage(peer, message)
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
			m.passer.passAwaitedTurn(peer, Position{Height: message.Vote.Height + 1}, 2)
			m.confirms.handleConfirmVote(peer, message)
		} else {
			m.proposer.recordVote(message.Vote.Statement)
			m.votes.handleVote(peer, message)
		}
	case *CertificateMessage:
		if message.Certificate.Type == types.Confirm {
			m.confirms.handleConfirmCertificate(peer, message.Certificate)
		} else {
			m.rules.handleCertificate(peer, message.Certificate)
		}
	case *LockMessage:
		m.proposer.handleLock(peer, message)
	case *StatusMessage:
		m.fence.recordGenesisPeer(peer, message.Position)
		m.reachability.recordPeerHeight(peer, message.Position.Height)
		m.lag.handleStatus(peer, message.Position)
	case *AbstentionMessage:
		m.timeouts.handleAbstention(peer, message.Position)
	case *SilenceReport:
		m.prober.handleSilenceReport(peer, message)
	case *PresenceMessage:
		m.presence.recordPresence(peer, message.Height)
		lead := m.presence.getPresenceLead()
		m.passer.passAwaitedTurn(peer, Position{Height: message.Height + lead}, lead+2)
	case *ProposalRequest:
		m.complaints.handleProposalRequest(peer, message)
	case *PresenceRequest:
		m.presence.handlePresenceRequest(peer, message.Height)
	case *ComplaintMessage:
		m.complaints.handleComplaint(peer, message.Complaint)
	case *BlockRequest:
		m.candidates.handleBlockRequest(peer, message)
	case *BlockResponse:
		m.candidates.handleBlockResponse(peer, message.Manifest)
	case *ConfirmRequest:
		m.confirms.handleConfirmRequest(peer, message.Height)
	case *ClockRequest:
		m.clocks.handleClockRequest(peer, message.Nonce)
	case *ClockResponse:
		m.clocks.handleClockResponse(peer, message)
	case *PositionRequest:
		if message.Nonce != ReleasePollNonce {
			m.guard.handlePositionRequest(peer, message.Nonce)
		}
	case *PositionResponse:
		if message.Nonce == ReleasePollNonce {
			m.releases.recordResponse(peer)
		}
		m.reachability.recordPeerHeight(peer, message.Position.Height)
		m.fence.handlePositionResponse(peer, message)
	}
}

// HandleTick fires the timers that are due.
func (m *Machine) HandleTick() {
	now := m.getNow()
	if m.timer.shortenRoundIfFaster(now) {
		m.proposer.shortenWaits(now)
		m.votes.shortenRetryDelays(now)
	}
	m.fence.retryFence(now)
	m.votes.retryVotes(now)
	m.aggregator.sendDueSums(now)
	m.confirms.runDueTasks(now)
	m.candidates.retryBlockRequests(now)
	m.lag.checkLag(now)
	m.prober.sendProbeIfDue(now)
	m.prober.reportSilence(now)
	m.presence.requestPresence(now)
	m.applyRules()
}

// GetDeadline returns the monotonic time of the next timer, and false if none is set.
func (m *Machine) GetDeadline() (time.Duration, bool) {
	deadline := min(m.lag.lagCheckAt, m.fence.getFenceDeadline(), m.prober.probe.sendAt, m.votes.getVoteRetryDeadline(), m.candidates.getBlockRequestDeadline(),
		m.proposer.getProposerDeadline(), m.presence.getPresenceDeadline(), m.complaints.getJudgmentDeadline(), m.timer.roundTripCheckAt)
	deadline = min(deadline, m.aggregator.getSumDeadline(), m.confirms.getConfirmDeadline(), m.prober.silence.reportAt, m.timeouts.getTimeoutDeadline(), m.passer.getPassDeadline())
	if m.round.isPrevoteDelayed {
		deadline = min(deadline, m.timer.pacer.tokenAt)
	}
	return deadline, deadline != never
}

// applyRules applies every rule whose condition holds, until none does.
func (m *Machine) applyRules() {
	for m.replayDeferred() || m.aggregator.tryDeliverOwnSum() || m.fence.tryCompleteFence() || m.rules.tryCommit() || m.proposer.tryPropose() ||
		m.rules.tryPrevote() || m.rules.tryPrecommit() || m.complaints.tryJudgeProposer() || m.timeouts.tryTimeout() {
	}
	m.complaints.forwardProposal()
	m.passer.passNextTurns()
}

// replayDeferred dispatches the messages whose position has been reached, and reports whether there were any.
func (m *Machine) replayDeferred() bool {
	ready := m.lag.takeReadyMessages()
	for _, entry := range ready {
		if !m.filter.isDistrusted(entry.peer) {
			m.messageAge = m.getNow() - entry.arrivedAt
			m.dispatchMessage(entry.peer, entry.message)
		}
	}
	m.messageAge = 0
	return len(ready) > 0
}

// HandleLinkChange reports that the link to peer went up or down. A new link is sent what it may have missed.
func (m *Machine) HandleLinkChange(peer transport.PeerID, isUp bool) {
	m.releases.forgetPeer(peer)
	if m.prober.forgetProbes(peer); isUp {
		m.timeouts.lastLinkAt = m.getNow()
		m.sendToPeer(peer, &StatusMessage{Position: m.getPosition()})
		if m.guard.phase == phaseAsking {
			m.fence.askPeers([]transport.PeerID{peer})
		}
		if m.round.proposal != nil && m.round.proposer == m.selfIndex {
			m.sendToPeer(peer, m.round.proposal)
		}
		m.votes.resendVotes(peer)
	}
	m.applyRules()
}

// HandleStreamedPart reports a part from the proposer of position.
func (m *Machine) HandleStreamedPart(position Position) {
	if position != m.getPosition() || m.round.proposal != nil {
		return
	}
	m.timer.recordStreamedPart()
	m.prober.forgetProbes(m.getPeer(m.round.proposer))
	m.prober.scheduleProbe()
}

// HandleBuiltBlock proposes the block that a BuildBlock effect asked for, unless its round is over.
func (m *Machine) HandleBuiltBlock(round types.Round, manifest *types.Manifest) {
	if round == m.round.number && manifest.Header.Context == m.view.Context && m.round.proposal == nil && m.guard.canVote() {
		m.proposer.proposeBlock(manifest, nil)
		m.applyRules()
	}
}

// HandleStoredBlock offers the manifest of the locked block that was read from disk for LoadLockedBlock.
func (m *Machine) HandleStoredBlock(manifest *types.Manifest) {
	m.candidates.handleBlockResponse(m.config.Self, manifest)
}

// HandleCheckedBlock reports that the block of a LoadBlock effect of this height is in hand.
func (m *Machine) HandleCheckedBlock(payloadHash types.Hash, check BlockCheck) {
	if m.candidates.recordCheck(payloadHash, check) {
		m.applyRules()
	}
}

// GetScheduleReport returns the report for a new block, or nil if it would be empty.
func (m *Machine) GetScheduleReport() *types.ScheduleReport {
	report := &types.ScheduleReport{Complaints: m.complaints.listForBlock(), Missing: m.presence.findMissing()}
	if len(report.Complaints) == 0 && report.Missing == nil {
		return nil
	}
	return report
}

// GetCommitCertificate returns the certificate that decides the current height, or nil. The caller must not modify it.
func (m *Machine) GetCommitCertificate() *types.SignedStatement { return m.height.commit }

// HandleOmission complains about the builder of a committed block that omits a bundle which it owed.
func (m *Machine) HandleOmission(header *types.Header) { m.complaints.handleOmission(header) }

// GetParticipation returns the participation data for a new block: the parent's confirm certificate
// with every signer heard so far. It returns nil if this node has not collected a quorum itself.
func (m *Machine) GetParticipation() *types.Aggregate { return m.confirms.getParticipation() }

// RequestConfirm collects the missing confirm certificate of a committed height. The caller repeats
// it until a Confirmed effect arrives; the first request goes to a few validators, later ones to all
// of that height, which can sign, and to the current ones, which may hold the certificate.
func (m *Machine) RequestConfirm(height types.Height) { m.confirms.requestConfirm(height) }

// HandleConfirmation answers a ReadConfirmation effect.
func (m *Machine) HandleConfirmation(requester transport.PeerID, confirmation Confirmation) {
	if requester == m.config.Self {
		m.confirms.collectAgain(m.confirms.openCollection(confirmation))
	} else {
		m.confirms.answerRequest(requester, confirmation)
	}
}

// IsRecovered reports whether this node is known to have caught up with what it may have signed before its start.
func (m *Machine) IsRecovered() bool { return m.guard.isRecovered() }

// IsVoting reports whether this node is a validator that may vote at the current position.
func (m *Machine) IsVoting() bool { return m.guard.isVoting() }

// HasUnmarkedLock reports whether release 0.4.0 has locked this validator on a block that passes the stop in protocol 3.
func (m *Machine) HasUnmarkedLock() bool { return m.candidates.hasUnmarkedLock() }

// GetPosition returns the current height and round.
func (m *Machine) GetPosition() Position { return m.getPosition() }

// HandleSchedulingDelay reports how long the next event or timer has waited for the machine's thread.
func (m *Machine) HandleSchedulingDelay(delay time.Duration) { m.timer.handleSchedulingDelay(delay) }

// HandleChecking reports that this node has started or stopped checking slices.
func (m *Machine) HandleChecking(isChecking bool) { m.timer.handleChecking(isChecking) }
