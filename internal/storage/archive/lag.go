package archive

import (
	"fmt"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// An archive is stalled if it lacks maxDueSegments complete segments, and has not grown for stallTimeout.
	maxDueSegments = 2
	stallTimeout   = 30 * time.Second
	// stallReportInterval separates the warnings about a stall.
	stallReportInterval = time.Minute
)

// lagState belongs to Run.
type lagState struct {
	archivedHeight           types.Height
	progressTime, reportTime time.Time
}

// GetStall returns an error while the archive has stopped growing behind the node's tip, as when no running node is its writer.
func (a *Archiver) GetStall() error {
	if stall := a.stall.Load(); stall != nil {
		return *stall
	}
	return nil
}

// updateStall counts a stall as a failure, because a node that only reads the archive has no request that fails.
func (a *Archiver) updateStall() {
	segmentHeights, archivedHeight, tip := a.Settings.SegmentHeights, a.GetArchivedHeight(), a.Store.GetTip()
	if a.manifest != nil {
		segmentHeights = a.manifest.SegmentHeights
	}
	if archivedHeight > a.lag.archivedHeight || tip <= archivedHeight+types.Height(maxDueSegments*segmentHeights) || a.lag.progressTime.IsZero() {
		a.lag.progressTime = time.Now()
	}
	if a.lag.archivedHeight = archivedHeight; time.Since(a.lag.progressTime) < stallTimeout {
		a.stall.Store(nil)
		return
	}
	writer := "this node"
	if !a.isWriter {
		writer = fmt.Sprintf("node %q", a.Settings.Writer)
	}
	stall := fmt.Errorf("the archive ends at height %d of %d and does not grow, so no later block is pruned; its writer is %s", archivedHeight, tip, writer)
	if a.stall.Store(&stall); time.Since(a.lag.reportTime) >= stallReportInterval {
		a.lag.reportTime = time.Now()
		a.failureCount.Add(1)
		a.Logger.Warn("the archive is stalled; start its writer, or set archive.writer to another node of the firm", "error", stall)
	}
}
