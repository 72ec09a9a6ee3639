package admission

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The common window is a guess of what the network can carry. While the chain is stalled or congested, a firm gets only the
// part of it that its own commits have earned, so that a backlog waits at its clients. See journal/outage-recovery.md.
const (
	// A congested chain takes creditHeightCount heights of a firm's committed work, so a backlog can double its rate in each height.
	creditHeightCount = 2
	// An overdue height takes stallHeightCount, which covers a lost round. One that lasts longer is a stall.
	stallHeightCount = 3
)

// getCredit returns heightCount heights of the work of firm, and an equal part of the chain's for a firm that was quiet.
// Every node reads both from the blocks, so the credit survives the loss of an entry node.
func (w *window) getCredit(firm types.FirmID, heightCount float64) types.Work {
	return minHeadroom + types.Work((heightCount*w.firmWorkRates[firm]+w.meanWorkRate)*w.getHeightTime().Seconds())
}

// getFirmSize returns the window of firm for all its entry nodes, heightAge after the last commit.
func (w *window) getFirmSize(firm types.FirmID, heightAge time.Duration) types.Work {
	switch {
	case w.needsCredit:
		return min(w.getSize(), w.getCredit(firm, creditHeightCount))
	case heightAge > w.getTargetDelay():
		return min(w.getSize(), w.getCredit(firm, stallHeightCount))
	}
	return w.getSize()
}

func (w *window) getStallTime() time.Duration { return stallHeightCount * w.getHeightTime() }

// handleStall leaves a headroom with which the busiest firm can double its rate. The backlog of a stall is far above the
// usual load, so that load says nothing about the capacity for it.
func (w *window) handleStall() {
	w.headroomFraction = min(w.headroomFraction, w.getBusiestWork()/w.getMaxHeadroom())
	w.congestedCount, w.excusedCount = congestedBlockCount, maxExcusedCount
}
