// Package consensus is Tendermint's locked rounds with vote collectors, timeout certificates, a
// confirm step and a restart fence, as a deterministic state machine: events in, effects out.
// Comments cite the rules of docs/protocol.md.
package consensus

import (
	"cmp"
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
type Machine struct {
	config  Config
	effects []Effect
	// record is the latest signer record given to SaveState, or nil while there is none.
	record *VotingState
	fence  fenceState

	view         *schedule.View
	parentCommit *types.SignedStatement
	// selfIndex is this node's index in the view's validators, or -1.
	selfIndex int
	// dueAt is when this height's block is due. Its proposer, which has another clock and saw the parent at another time, can
	// take it to be due up to dueTolerance later.
	dueAt, dueTolerance time.Duration
	pacer               pacer
	// loadDelay is how long the parent took from its proposal, or its due time if that was later, to its commit.
	// It lengthens the timers,
	// because under load validators finish a height further apart.
	loadDelay time.Duration
	// hasParentSlices says that the parent's proposal had slices, so this height's proposer probably streams some too.
	hasParentSlices bool
	// saturatedUntil is the end of the saturationPeriod of the last scheduling delay.
	saturatedUntil time.Duration
	checkTime      stopwatch
	height         heightState
	round          roundState

	presence presenceState
	// complaints holds the quorums' complaints that no block has recorded, one for each firm.
	complaints []types.Complaint
	// complaintTallies has a key for each recent turn that can be complained about. Its value is nil until the first complaint.
	complaintTallies map[turn]*tally
	// validatorsSeenFrom is the first height at which this process had the current set.
	validatorsSeenFrom types.Height
	confirms           map[types.Height]*confirmCollection
	confirmBudgets     map[transport.PeerID]ratelimit.Bucket
	// sightings is indexed by validator.
	sightings []sighting
	// peersByPower lists the view's validators by descending power, then those that are about to join.
	peersByPower    []transport.PeerID
	deferred        []deferredMessage
	deferredCounts  map[transport.PeerID]int
	lagCheckAt      time.Duration
	probes          probeState
	distrustedUntil map[transport.PeerID]time.Duration
	distrustCounts  map[transport.PeerID]int
}

// heightState is discarded on a commit.
type heightState struct {
	contextHash types.Hash
	lock        *types.SignedStatement
	// polkas holds one verified polka a round, in ascending order.
	polkas []types.SignedStatement
	// commit is a verified commit certificate, whose block may still be missing.
	commit       *types.SignedStatement
	isCommitting bool
	candidates   []*candidate
	tallies      map[tallyKey]*tally
	hasAlarmed   bool
	// parentManifest, which may be nil, and enteredAt serve a proposer that lacks the parent.
	parentManifest *types.Manifest
	enteredAt      time.Duration
	// seenAt is when the last proposal or else the commit certificate arrived, or never.
	seenAt          time.Duration
	quorumRoundTrip time.Duration
	// In lateRoundCount rounds above fastGrowthRounds, up to lastLateRound, latePower has exceeded a third of the power.
	lateRoundCount, lastLateRound types.Round
	// lateSenders, who hold latePower, have sent a message of an earlier round since lastLateRound.
	lateSenders types.Bitmap
	latePower   types.Power
	// noQuorumTimeoutCount is the number of rounds in which this node has timed out only because no quorum was left.
	noQuorumTimeoutCount int
	// lastDeferredDeadline is BuildBlock.LastDeferredDeadline.
	lastDeferredDeadline types.Time
}

// roundState is discarded on a round change.
type roundState struct {
	number    types.Round
	admission *types.SignedStatement
	proposer  int
	proposal  *ProposalMessage
	// isProposalRefused says that its header alone breaks the inclusion rule. Its block is loaded only for a certificate.
	isProposalRefused bool
	// isPrevoteDelayed says that proposal is acceptable, and that its prevote waits for the pacer's token.
	isPrevoteDelayed bool
	// payloadHash is that of proposal, and proposedAt when it arrived, or when the pacer's token does if that is later.
	payloadHash types.Hash
	proposedAt  time.Duration
	// timelyUntil is when the block must be in hand, for tryJudgeProposer.
	timelyUntil, roundTrip          time.Duration
	prevotedAt                      time.Duration
	isStreamed, isJudged, isOffered bool
	// roundTripCheckAt is when roundTrip is measured again, or never. isShortened says that it has fallen during the round.
	roundTripCheckAt time.Duration
	isShortened      bool
	// isDistrustWaived says that a proposal of the distrusted proposer has been read.
	isDistrustWaived bool
	// requesters have complained to this node, and forwardedTo have been sent the proposal by it.
	requesters, forwardedTo types.Bitmap
	probe                   proposerProbe
	// ownVotes holds this node's votes by statement type.
	ownVotes  [types.Timeout + 1]*ownVote
	proposing *proposerState
	// abstainers is nil until a validator has said that it cannot vote in this round.
	abstainers types.Bitmap
	// hasReplayed says that the messages deferred until this position have been dispatched.
	hasReplayed bool
}

// NewMachine returns a machine that does nothing until the first EnterHeight.
func NewMachine(config Config) *Machine {
	return &Machine{
		config: config, record: config.Record, fence: newFenceState(config), lagCheckAt: never,
		confirms:       map[types.Height]*confirmCollection{},
		confirmBudgets: map[transport.PeerID]ratelimit.Bucket{},
		deferredCounts: map[transport.PeerID]int{}, distrustedUntil: map[transport.PeerID]time.Duration{},
		distrustCounts: map[transport.PeerID]int{},
	}
}

// TakeEffects returns and clears the effects of the calls so far.
func (m *Machine) TakeEffects() []Effect {
	effects := m.effects
	m.effects = nil
	return effects
}

// GetPosition returns the current height and round.
func (m *Machine) GetPosition() Position { return Position{m.view.GetHeight(), m.round.number} }

// EnterHeight starts deciding view's height. The parent block and parentCommit, which is nil at height
// 1, must have been appended to the log; the first effect syncs them.
func (m *Machine) EnterHeight(view *schedule.View, parentCommit *types.SignedStatement) {
	// Catch-up commits a block without passing its certificate to the machine.
	if m.view != nil && parentCommit != nil && parentCommit.Height == m.view.GetHeight() {
		m.checkOwnSignature(*parentCommit)
	}
	if m.view == nil || m.view.Context.ValidatorsHash != view.Context.ValidatorsHash || m.view.Context.NextValidatorsHash != view.Context.NextValidatorsHash {
		m.peersByPower = listPeersByPower(view)
	}
	if m.view == nil || m.view.Context.ValidatorsHash != view.Context.ValidatorsHash {
		m.presence = presenceState{heights: make([]types.Height, view.Validators.GetCount())}
		m.complaints, m.complaintTallies, m.validatorsSeenFrom = nil, map[turn]*tally{}, view.GetHeight()
		m.sightings = make([]sighting, view.Validators.GetCount())
	}
	now, isFirstHeight := m.getNow(), m.view == nil
	if isFirstHeight {
		m.fence.startedAt, m.fence.startValidatorsHash = now, view.Context.ValidatorsHash
	} else {
		m.detectRollback(view, parentCommit)
		m.pacer.spendToken(now, m.measurePaceInterval(view))
	}
	m.view, m.parentCommit, m.selfIndex = view, parentCommit, m.findSelf(view.Validators)
	m.scheduleBlock(isFirstHeight)
	m.updateComplaints()
	m.forgetIdlePeers()
	m.hasParentSlices = m.round.proposal != nil && len(m.round.proposal.Manifest.SliceHashes) > 0
	m.height = heightState{
		contextHash: view.Context.GetHash(), tallies: map[tallyKey]*tally{},
		parentManifest: m.findCommittedManifest(parentCommit), enteredAt: now, seenAt: never, quorumRoundTrip: m.measureQuorumRoundTrip(),
	}
	m.recordSightings()
	m.recreateRecordIfDue()
	if m.record != nil && m.record.Position.Height == view.GetHeight() {
		m.restoreLock()
		m.enterRound(m.record.Position.Round, cmp.Or(m.record.Admission, parentCommit))
	} else {
		m.enterRound(0, parentCommit)
	}
	m.confirmParent()
	m.announcePresence()
	m.applyRules()
}

// scheduleBlock derives the times of the new height from the state of the parent's.
func (m *Machine) scheduleBlock(isFirstHeight bool) {
	now, interval, parentDueAt := m.getNow(), m.view.Parameters.GetBlockInterval(), m.dueAt
	latestAt := max(now+m.getTimeUntilDue(), m.pacer.tokenAt)
	// After a parent from the future, a proposer that obtained it late would wait an interval longer than the others.
	if m.dueAt = latestAt; !isFirstHeight {
		earliestAt := now
		if m.height.seenAt != never {
			earliestAt = max(now, m.height.seenAt+interval)
		}
		m.dueAt = min(latestAt, max(earliestAt, m.pacer.tokenAt))
	}
	if m.loadDelay = 0; m.round.proposal != nil {
		m.loadDelay = min(max(now-max(m.round.proposedAt, parentDueAt), 0), m.config.Timing.DecisionTimeout)
		// A backdated parent must not shorten the next proposer's time.
		latestAt = max(latestAt, min(now, m.round.proposedAt)+interval)
	}
	// The proposer and the other voters can measure a longer pace interval than this node.
	m.dueTolerance = latestAt - m.dueAt + max(maxGossipInterval-interval, 0)
}

// getTimeUntilDue paces blocks from the parent's time, and never waits more than one interval.
func (m *Machine) getTimeUntilDue() time.Duration {
	interval := int64(m.view.Parameters.BlockIntervalMs)
	remaining := int64(m.view.Context.ParentTime) + interval - int64(m.config.Clock.GetWallTime())
	return time.Duration(min(max(remaining, 0), interval)) * time.Millisecond
}

// HandleMessage processes a message that peer sent over an authenticated link.
func (m *Machine) HandleMessage(peer transport.PeerID, message Message) {
	// The evidence layer has its own budget for each peer, so one invalid signature hides no offense from it.
	m.observeUnverified(peer, message)
	if m.getNow() < m.distrustedUntil[peer] {
		// Only some validators distrust a peer. If they ignored its proposal, its round would split them.
		if _, isProposal := message.(*ProposalMessage); !isProposal || peer != m.getPeer(m.round.proposer) || m.round.isDistrustWaived {
			return
		}
		m.round.isDistrustWaived = true
	}
	m.recordProbeAnswer(peer)
	m.recordLateMessage(peer, message)
	m.dispatchMessage(peer, message)
	m.applyRules()
}

func (m *Machine) dispatchMessage(peer transport.PeerID, message Message) {
	switch message := message.(type) {
	case *ProposalMessage:
		m.handleProposal(peer, message)
	case *VoteMessage:
		m.handleVote(peer, message)
	case *CertificateMessage:
		m.handleCertificate(peer, message.Certificate)
	case *LockMessage:
		m.handleLock(peer, message)
	case *StatusMessage:
		m.handleStatus(peer, message.Position)
	case *AbstentionMessage:
		m.handleAbstention(peer, message.Position)
	case *PresenceMessage:
		m.recordPresence(peer, message.Height)
	case *ProposalRequest:
		m.handleProposalRequest(peer, message)
	case *PresenceRequest:
		m.handlePresenceRequest(peer, message.Height)
	case *ComplaintMessage:
		m.handleComplaint(peer, message.Complaint)
	case *BlockRequest:
		m.handleBlockRequest(peer, message)
	case *BlockResponse:
		m.handleBlockResponse(peer, message.Manifest)
	case *ConfirmRequest:
		m.handleConfirmRequest(peer, message.Height)
	case *PositionRequest:
		m.handlePositionRequest(peer, message.Nonce)
	case *PositionResponse:
		m.handlePositionResponse(peer, message)
	}
}

// HandleTick fires the timers that are due.
func (m *Machine) HandleTick() {
	now := m.getNow()
	m.shortenRoundIfFaster(now)
	m.retryFence(now)
	m.retryVotes(now)
	m.retryBlockRequests(now)
	m.checkLag(now)
	m.sendProbeIfDue(now)
	m.requestPresence(now)
	m.applyRules()
}

// GetDeadline returns the monotonic time of the next timer, and false if none is set.
func (m *Machine) GetDeadline() (time.Duration, bool) {
	deadline := min(m.lagCheckAt, m.fence.retryAt, m.round.probe.sendAt, m.getVoteRetryDeadline(), m.getBlockRequestDeadline(),
		m.getProposerDeadline(), m.getPresenceDeadline(), m.getJudgmentDeadline(), m.round.roundTripCheckAt)
	if m.round.isPrevoteDelayed {
		deadline = min(deadline, m.pacer.tokenAt)
	}
	if m.canTimeOut() {
		deadline = min(deadline, m.getRoundDeadline())
	}
	return deadline, deadline != never
}

// applyRules applies every rule whose condition holds, until none does.
func (m *Machine) applyRules() {
	for m.replayDeferred() || m.tryCompleteFence() || m.tryCommit() || m.tryPropose() ||
		m.tryPrevote() || m.tryPrecommit() || m.tryJudgeProposer() || m.tryTimeout() {
	}
	m.forwardProposal()
}

func (m *Machine) emitEffect(effect Effect) { m.effects = append(m.effects, effect) }

func (m *Machine) getNow() time.Duration { return m.config.Clock.GetMonotonicTime() }

func (m *Machine) findSelf(validators *types.ValidatorSet) int {
	if m.config.Signer != nil {
		return m.config.Signer.FindSelf(validators)
	}
	return -1
}

// saveState implements rule 7: it precedes every message of a new position or lock.
func (m *Machine) saveState(lockedBlock types.Hash) {
	// A record above the chain's tip, left by damage to the block log, stays until the tip reaches it.
	// In protocol 1 this release does not vote, and leaves the record to release 0.2.0, which cannot read a jump.
	if m.record == nil || m.GetPosition().Compare(m.record.Position) < 0 || m.view.Protocol == types.Protocol1 {
		m.emitEffect(SaveState{})
		return
	}
	jumps := m.record.Jumps
	if m.config.Signer != nil {
		var err error
		if jumps, err = m.config.Signer.Advance(&m.view.Context, m.round.number, m.parentCommit); err != nil {
			m.stopSigning(err)
			return
		}
	}
	m.record = (&VotingState{
		Position: m.GetPosition(), ContextHash: m.height.contextHash, ParentTime: m.view.Context.ParentTime,
		Admission: m.round.admission, Lock: m.height.lock, Jumps: jumps,
	}).WithMinValidatorsEpoch(&m.view.Context, m.view.Parameters.EpochLength)
	m.emitEffect(SaveState{State: m.record, LockedBlock: lockedBlock})
}

// signStatement returns this node's vote as the validator at index of validators.
func (m *Machine) signStatement(statement types.Statement, validators *types.ValidatorSet, index int) (types.SignedStatement, bool) {
	signature, err := m.config.Signer.Sign(statement, validators)
	// The signer refuses the confirm of a height that it cannot yet link to its position. That is no fault of this node.
	if err != nil && statement.Type != types.Confirm {
		m.stopSigning(err)
	} else if err == nil {
		m.saveMark()
	}
	aggregate := types.Aggregate{Signers: types.NewBitmap(validators.GetCount(), index), Signature: signature}
	return types.SignedStatement{Statement: statement, Aggregate: aggregate}, err == nil
}

func (m *Machine) stopSigning(cause error) {
	m.fence.phase, m.fence.retryAt = phaseStopped, never
	m.emitEffect(Alarm{Cause: cause, IsFatal: true})
}
