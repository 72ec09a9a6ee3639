package consensus

import (
	"cmp"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxProposerRoundTrip bounds the time that a proposer gains by being, or seeming, more distant than a quorum.
	maxProposerRoundTrip = 250 * time.Millisecond
	// maxLateRoundTrips bounds what a faulty proposer gains by sending its batches slowly.
	maxLateRoundTrips = 5
	// A run of firstLenientRound faulty proposers is rare enough to cost Timing.DecisionTimeout.
	firstLenientRound = 5
	// After its wait for locks, a proposer waits blockWaitFactor times as long for the block of a polka.
	blockWaitFactor = 2
	// timelyEighths is the part of Timing.ProposalTimeout, in eighths, within which a block is timely. The rest
	// lets a block that only some validators have reach the others. streamingEighths is added for a proposer that streams.
	timelyEighths, streamingEighths = 5, 2
)

// roundTimer derives the times of a height and its rounds from the pace, the round trips and the load.
type roundTimer struct {
	*environment
	pacer pacer
	// dueAt is when this height's block is due.
	dueAt time.Duration
	// timerStartAt is the earliest start of a round's timer. A backdated parent advances it by at most a quarter of an
	// interval, so that its proposer cannot take the next proposer's time. A late one delays it by a quarter less.
	timerStartAt time.Duration
	// cutAt is dueAt for this node's own block. It is earlier if this node entered the height late.
	cutAt time.Duration
	// loadDelay is how long the parent took from its proposal, or its due time if that was later, to its commit, beyond the
	// round trips of its two votes. It lengthens the timers, because under load validators finish a height further apart.
	loadDelay            time.Duration
	earlierDecisionTimes [2]time.Duration
	// hasParentSlices says that the parent's proposal had slices, so this height's proposer probably streams some too.
	hasParentSlices bool
	// wasOverloaded is Config.IsOverloaded at the start of the height.
	wasOverloaded bool
	// recoveryEndHeight is the first height that the last stall does not affect.
	recoveryEndHeight types.Height
	heightTimes
	roundTimes
}

// heightTimes is discarded on a commit.
type heightTimes struct {
	enteredAt time.Duration
	// downtime is 0 except at the first height of this process.
	downtime time.Duration
	// seenAt is when the commit certificate arrived, or never. A proposal would not do: its proposer chooses who gets it when.
	seenAt          time.Duration
	quorumRoundTrip time.Duration
}

// roundTimes is discarded on a round change.
type roundTimes struct {
	roundEnteredAt time.Duration
	// proposedAt is when the proposal arrived, or when the pacer's token does if that is later.
	proposedAt, prevotedAt time.Duration
	// timelyUntil is when the block must be in hand, for tryJudgeProposer.
	timelyUntil, roundTrip time.Duration
	// baseDeadline is timelyUntil before any extension, which a proposer could show to only some validators. objectAt also
	// ignores when the parent's proposal arrived, for the same reason.
	baseDeadline, objectAt time.Duration
	isStreamed             bool
}

func (t *roundTimer) startHeight(isFirstHeight bool) {
	if !isFirstHeight {
		t.pacer.spendToken(t.getNow(), t.view.Parameters.GetBlockInterval())
	}
	t.scheduleBlock(isFirstHeight)
	t.hasParentSlices = t.round.proposal != nil && len(t.round.proposal.Manifest.SliceHashes) > 0
	t.heightTimes = heightTimes{enteredAt: t.getNow(), seenAt: never, quorumRoundTrip: t.measureQuorumRoundTrip()}
	if isFirstHeight {
		t.downtime = t.measureDowntime()
	}
}

// scheduleBlock derives the times of the new height from the state of the parent's.
func (t *roundTimer) scheduleBlock(isFirstHeight bool) {
	now, interval, parentDueAt := t.getNow(), t.view.Parameters.GetBlockInterval(), t.dueAt
	t.dueAt = max(now+t.getTimeUntilDue(), t.pacer.tokenAt)
	if t.loadDelay, t.timerStartAt = 0, t.dueAt; t.round.proposal != nil {
		t.recordDecisionTime(min(max(now-max(t.proposedAt, parentDueAt)-2*t.quorumRoundTrip, 0), t.config.Timing.DecisionTimeout))
		t.timerStartAt = max(t.dueAt, min(now, t.proposedAt)+interval*3/4)
	}
	t.wasOverloaded = t.config.IsOverloaded != nil && t.config.IsOverloaded()
	// After a parent from the future, a proposer that obtained it late would wait an interval longer than the others.
	if t.cutAt = t.dueAt; !isFirstHeight {
		cutAt := now
		if t.seenAt != never {
			cutAt = max(now, t.seenAt+interval)
		}
		t.cutAt = min(t.dueAt, max(cutAt, t.pacer.tokenAt))
	}
}

// recordDecisionTime sets loadDelay. A faulty proposer or collector can slow one decision for free, and must not gain time
// for the next faulty proposer by that. So a long time counts in full only if the heights before it were as slow.
func (t *roundTimer) recordDecisionTime(decisionTime time.Duration) {
	t.loadDelay = min(decisionTime, max(slices.Min(t.earlierDecisionTimes[:]), t.config.Timing.ProposalTimeout/2))
	t.earlierDecisionTimes = [...]time.Duration{decisionTime, t.earlierDecisionTimes[0]}
}

// isParentFromFuture reports whether the block is due an interval after each validator's own entry into the height.
func (t *roundTimer) isParentFromFuture() bool {
	return t.dueAt > t.enteredAt+t.view.Parameters.GetBlockInterval()-time.Millisecond
}

// getCutTime returns when this node cuts its block of the current round. If it has joined a later round straight from the
// parent's height, it cannot know when the others began to wait for the successor of a parent from the future.
func (t *roundTimer) getCutTime() time.Duration {
	if t.round.number > 0 && t.isParentFromFuture() && t.roundEnteredAt < t.enteredAt+lagDelay {
		return min(t.cutAt, max(t.getNow(), t.pacer.tokenAt))
	}
	return t.cutAt
}

// getTimeUntilDue paces blocks from the parent's time, and never waits more than one interval.
func (t *roundTimer) getTimeUntilDue() time.Duration {
	interval := int64(t.view.Parameters.BlockIntervalMs)
	remaining := int64(t.view.Context.ParentTime) + interval - int64(t.config.Clock.GetWallTime())
	return time.Duration(min(max(remaining, 0), interval)) * time.Millisecond
}

// measureQuorumRoundTrip returns the shortest round trip within which a quorum lies, or else the longest of a live
// link. Faulty validators cannot raise it above an honest one's.
func (t *roundTimer) measureQuorumRoundTrip() (roundTrip time.Duration) {
	type link struct {
		roundTrip time.Duration
		power     types.Power
	}
	links := make([]link, 0, t.view.Validators.GetCount())
	for index, validator := range t.view.Validators.GetValidators() {
		if index == t.selfIndex {
			links = append(links, link{power: validator.Power})
		} else if measured, isLive := t.config.GetRoundTrip(validator.NodeKey); isLive {
			links = append(links, link{measured, validator.Power})
		}
	}
	slices.SortFunc(links, func(left, right link) int { return cmp.Compare(left.roundTrip, right.roundTrip) })
	var power types.Power
	for _, next := range links {
		if roundTrip, power = next.roundTrip, power+next.power; t.view.Validators.IsQuorum(power) {
			break
		}
	}
	return roundTrip
}

// hasShortTimers reports whether the round ends early if its block's parts or its polka are missing. In later rounds the
// timeouts grow, and any proposal earns the decision timeout, so that a slow network still decides.
func (t *roundTimer) hasShortTimers() bool {
	return t.round.number < firstLenientRound && !t.isOverloaded()
}

// isStrictRound reports whether the round can demote its proposer.
func (t *roundTimer) isStrictRound() bool {
	return t.round.number < schedule.FirstUnfilteredRound && !t.isOverloaded()
}

func (t *roundTimer) isOverloaded() bool { return t.wasOverloaded || t.isRecoveringFromStall() }

// getProposalTimeout returns Timing.ProposalTimeout for the current round.
func (t *roundTimer) getProposalTimeout() time.Duration {
	return scaleForRound(t.config.Timing.ProposalTimeout, max(t.round.number, schedule.FirstUnfilteredRound)-schedule.FirstUnfilteredRound)
}

func (t *roundTimer) getLockWait() time.Duration {
	if t.round.number == 0 {
		return 0
	}
	return scaleForRound(t.config.Timing.LockWait, 2*(t.round.number-1)) + t.roundTrip
}

// startRound leaves the proposer its wait for locks.
func (t *roundTimer) startRound() {
	t.roundTimes = roundTimes{roundEnteredAt: t.getNow()}
	t.recordStall()
	proposerRoundTrip, _ := t.config.GetRoundTrip(t.getPeer(t.round.proposer))
	t.roundTrip = max(t.quorumRoundTrip, min(proposerRoundTrip, maxProposerRoundTrip))
	allowance := t.getProposalTimeout()*timelyEighths/8 + t.getLockWait() + t.getNetworkDelay()
	t.baseDeadline = max(t.getNow(), t.timerStartAt) + allowance
	// The objection of a distant validator must arrive before the near ones withdraw their refusals.
	t.objectAt = max(t.getNow(), t.dueAt) + allowance - t.roundTrip*time.Duration(1+2*min(t.round.number, 1))/2
	t.timelyUntil = t.baseDeadline
}

func (t *roundTimer) recordProposal() { t.proposedAt = max(t.getNow(), t.pacer.tokenAt) }

func (t *roundTimer) recordPrevote() { t.prevotedAt = t.getNow() }

func (t *roundTimer) recordCommitCertificate() { t.seenAt = min(t.seenAt, t.getNow()) }

func (t *roundTimer) recordStreamedPart() {
	if !t.isStreamed {
		t.isStreamed = true
		t.timelyUntil += t.getProposalTimeout() * streamingEighths / 8
	}
}

// getTimelyDeadline adds a round trip to pull the missing batches, and TCP's slow start for those that are arriving.
// A faulty entry node can show them to the proposer's site alone, which must not cost the proposer its round.
func (t *roundTimer) getTimelyDeadline() time.Duration {
	deadline := t.timelyUntil
	if len(t.height.polkas) > 0 || t.round.number >= firstLenientRound {
		deadline += blockWaitFactor * t.getLockWait()
	}
	if t.round.proposal == nil {
		return deadline
	}
	return deadline + t.roundTrip + min(transport.GetSlowStartTime(t.config.GetLateBytes(), t.roundTrip), maxLateRoundTrips*t.roundTrip)
}

// getWithdrawalTime returns when a refusal ends that a majority does not share. It leaves time for the spread of the
// validators' timers, and for the two hops through a collector.
func (t *roundTimer) getWithdrawalTime(checkedAt time.Duration) time.Duration {
	return max(checkedAt, t.baseDeadline+t.config.Timing.RetryDelay/4) + t.config.Timing.RetryDelay/4 + t.getNetworkDelay()*3/2
}

// mayProposerLeave is false once a proposer has used a quarter of its time. The round then runs to the complaints, so
// that leaving late is no free way to waste a turn.
func (t *roundTimer) mayProposerLeave() bool {
	return !t.isStrictRound() || t.getNow() < t.baseDeadline-t.getProposalTimeout()*timelyEighths/8*3/4
}

// getFirstRetryDelay returns how long a vote relies on its first collectors.
func (t *roundTimer) getFirstRetryDelay() time.Duration {
	return t.config.Timing.RetryDelay/2 + t.getNetworkDelay()
}

// getNetworkDelay returns what distance and load add to one step of a round.
func (t *roundTimer) getNetworkDelay() time.Duration { return t.roundTrip + t.loadDelay/2 }

// HandleStreamedPart reports a part from the proposer of position. Ending a round whose proposer is
// late but alive would discard the work on its slices.
func (m *Machine) HandleStreamedPart(position Position) {
	if position != m.GetPosition() || m.round.proposal != nil {
		return
	}
	m.timer.recordStreamedPart()
	m.prober.recordProbeAnswer(m.getPeer(m.round.proposer))
	m.prober.scheduleProbe()
}
