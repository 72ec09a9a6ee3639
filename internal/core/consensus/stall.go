package consensus

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
)

const (
	// recoveryHeights is the number of heights, from one that has stalled, that count as overloaded.
	recoveryHeights = 4
	// stallRoundTrips covers the steps of two rounds.
	stallRoundTrips = 20
)

// recordStall judges a round that begins long after its block was due. After an outage the links and trees are incomplete,
// the pools differ, and the backlog arrives at once. A faulty minority cannot hold two rounds for that long.
func (t *roundTimer) recordStall() {
	overdue := t.getNow() - t.dueAt + t.downtime
	if t.round.number < schedule.FirstUnfilteredRound && overdue > 2*t.config.Timing.DecisionTimeout+stallRoundTrips*t.quorumRoundTrip {
		t.recoveryEndHeight = t.view.GetHeight() + recoveryHeights
	}
}

// measureDowntime returns by how much the first block of this process was overdue at its start.
func (t *roundTimer) measureDowntime() time.Duration {
	if t.view.GetHeight() == 1 {
		return 0
	}
	return t.config.Clock.GetWallTime().ToTime().Sub(t.view.Context.ParentTime.ToTime()) - t.view.Parameters.GetBlockInterval()
}

func (t *roundTimer) isRecoveringFromStall() bool { return t.view.GetHeight() < t.recoveryEndHeight }
