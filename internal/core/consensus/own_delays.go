package consensus

import (
	"time"
)

// saturationPeriod is how long after a scheduling delay a validator does not blame a proposer for a late or incomplete block.
// It covers the filtered rounds of a height. See journal/bugs/saturation-demotes-honest-firms.md.
const saturationPeriod = 3 * time.Second

// stopwatch sums the periods in which it runs.
type stopwatch struct {
	isRunning          bool
	startedAt, elapsed time.Duration
}

func (s *stopwatch) setRunning(now time.Duration, isRunning bool) {
	if s.isRunning {
		s.elapsed += now - s.startedAt
	}
	s.isRunning, s.startedAt = isRunning, now
}

func (t *roundTimer) handleChecking(isChecking bool) {
	t.checkTime.setRunning(t.getNow(), isChecking)
}

// getCheckExtension returns the time that this node has spent on slices in this round. A faulty proposer chooses that time, so it has a
// bound. While a check runs, the result is that bound.
func (t *roundTimer) getCheckExtension() time.Duration {
	limit := t.config.Timing.DecisionTimeout / 2
	if t.checkTime.isRunning {
		return limit
	}
	return min(t.checkTime.elapsed, limit)
}

func (t *roundTimer) handleSchedulingDelay(delay time.Duration) {
	if delay > t.config.Timing.ProposalTimeout/4 {
		t.saturatedUntil = t.getNow() + saturationPeriod
	}
}

func (t *roundTimer) isSaturated() bool { return t.getNow() < t.saturatedUntil }
