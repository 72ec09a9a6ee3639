package consensus

import (
	"math"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A validator whose clock is fast refuses every block with an action that isDeadlineOverdue for it. If each quorum needs that
// validator, only a block without the action can commit. See journal/fast-clock-deadline-stops-payments.md.
const (
	// deferralFactor multiplies the time to the deadline of the first undecided block. Later deadlines get one more round.
	deferralFactor = 16
	// At every undeferredHeightPeriod-th height nothing is deferred, because a slow network can lose the first rounds of all heights.
	undeferredHeightPeriod = 4
)

// recordOpenDeadline follows the first check of a block, whose BlockCheck.OpenDeadline is deadline.
func (m *Machine) recordOpenDeadline(deadline types.Time) {
	if deadline == 0 || m.view.GetHeight()%undeferredHeightPeriod == 0 {
		return
	}
	parentTime, limit := m.view.Context.ParentTime, types.Time(math.MaxUint64)
	if m.height.lastDeferredDeadline == 0 && deadline-parentTime < (limit-parentTime)/deferralFactor {
		limit = parentTime + deferralFactor*(deadline-parentTime)
	}
	m.height.lastDeferredDeadline = limit
}
