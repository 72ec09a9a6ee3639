package consensus

import (
	"math"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A validator whose clock is fast refuses every block with an action that isDeadlineOverdue for it. If each quorum needs that
// validator, only a block without the action can commit until its clockPoll. See journal/bugs/fast-clock-deadline-stops-payments.md.
const (
	// deferralFactor multiplies the time to the deadline of the first undecided block. Later deadlines get one more round.
	deferralFactor = 16
	// At every undeferredHeightPeriod-th height nothing is deferred, because a slow network can lose the first rounds of all heights.
	undeferredHeightPeriod = 4
)

// isVotableBlock excludes a block that lacks a due upgrade marker. It stays valid, because a quorum may have committed it.
func (s *candidateSet) isVotableBlock(block *candidate) bool {
	return block.isValid() && (!s.view.IsProtocol4Due || block.manifest.Report.IsUpgradeMarker())
}

func (s *candidateSet) hasUnmarkedLock() bool {
	if s.height.lock == nil {
		return false
	}
	block := s.findCandidate(s.height.lock.ValueHash)
	return block.isValid() && !s.isVotableBlock(block)
}

func (s *candidateSet) isAcceptableNewBlock(block *candidate) bool {
	if s.view.IsProtocol5Due && !block.manifest.Report.IsUpgradeMarker() && !s.releases.isUpgradeBlocked() {
		return false
	}
	payload := &block.manifest.Header.Payload
	return int(payload.Proposer) == s.round.proposer && !s.breaksInclusionRule(block.check) && s.clocks.isAcceptedByClock(func(now types.Time) bool {
		latestTime := max(now+types.Time(s.view.Parameters.MaxClockDriftMs), s.view.Context.ParentTime+1)
		return payload.Time <= latestTime && !s.isDeadlineOverdue(block.check.OpenDeadline, now)
	})
}

func (s *candidateSet) breaksInclusionRule(check *BlockCheck) bool {
	return check.OmitsEvidence && !evidence.IsInclusionWaived(s.view, s.round.number)
}

// isDeadlineOverdue reports whether a block would execute an action after its deadline at time now. The tolerance
// grows with the round, so that a slow network cannot keep every honest proposer's block from a polka.
func (s *candidateSet) isDeadlineOverdue(deadline, now types.Time) bool {
	tolerance := types.Time(s.view.Parameters.MaxClockDriftMs) * (types.Time(s.round.number) + 1)
	return deadline != 0 && deadline < now && now-deadline > tolerance
}

// recordOpenDeadline follows the first check of a block, whose BlockCheck.OpenDeadline is deadline.
func (s *candidateSet) recordOpenDeadline(deadline types.Time) {
	if deadline == 0 || s.view.GetHeight()%undeferredHeightPeriod == 0 {
		return
	}
	parentTime, limit := s.view.Context.ParentTime, types.Time(math.MaxUint64)
	if s.lastDeferredDeadline == 0 && deadline-parentTime < (limit-parentTime)/deferralFactor {
		limit = parentTime + deferralFactor*(deadline-parentTime)
	}
	s.lastDeferredDeadline = limit
}
