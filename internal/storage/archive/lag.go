package archive

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// An archive is stalled if it lacks maxDueSegments complete segments, and has not grown for stallTimeout.
	maxDueSegments = 2
	stallTimeout   = 30 * time.Second
	// busyStallTimeout applies while a task runs, because one large segment takes minutes.
	busyStallTimeout = 10 * time.Minute
	// stallReportInterval separates the warnings about a stall.
	stallReportInterval = time.Minute
)

// lagState is shared by Run and watchForStall.
type lagState struct {
	mutex sync.Mutex
	// segmentHeights is that of the manifest, or 0.
	segmentHeights           uint64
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
	if a.lag.mutex.Lock(); a.manifest != nil {
		a.lag.segmentHeights = a.manifest.SegmentHeights
	}
	a.lag.mutex.Unlock()
	a.checkStall(stallTimeout)
}

// watchForStall reports a stall during a task, which a slow service can hold for hours without a failed request.
func (a *Archiver) watchForStall(ctx context.Context) {
	for wait.ForDelay(ctx, stallReportInterval) == nil {
		a.checkStall(busyStallTimeout)
	}
}

func (a *Archiver) checkStall(timeout time.Duration) {
	a.lag.mutex.Lock()
	defer a.lag.mutex.Unlock()
	segmentHeights, archivedHeight, tip := cmp.Or(a.lag.segmentHeights, a.Settings.SegmentHeights), a.GetArchivedHeight(), a.Store.GetTip()
	if archivedHeight > a.lag.archivedHeight || tip <= archivedHeight+types.Height(maxDueSegments*segmentHeights) || a.lag.progressTime.IsZero() {
		a.lag.progressTime = time.Now()
	}
	if a.lag.archivedHeight = archivedHeight; time.Since(a.lag.progressTime) < stallTimeout {
		a.stall.Store(nil)
		return
	}
	if time.Since(a.lag.progressTime) < timeout {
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
