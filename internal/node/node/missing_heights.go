package node

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// backfillStallTime without a backfilled height means that no peer supplies one.
	backfillStallTime = 30 * time.Second
	// maxDescribedRanges bounds the ranges in a message.
	maxDescribedRanges = 4
)

// listMissingHeights returns the heights up to the tip that the node cannot read. Its archive serves only the pruned ones.
func (n *node) listMissingHeights() store.RangeSet {
	missing := n.replica.Store.GetMissingHeights()
	if n.archiver == nil {
		if prunedHeight := n.replica.Store.GetPrunedHeight(); prunedHeight > 0 {
			missing.AddRange(store.Range{First: 1, Last: prunedHeight})
		}
		return missing
	}
	for _, lost := range n.archiver.ListLostHeights() {
		missing.AddRange(lost)
	}
	return missing
}

func (n *node) getPrunableHeight() types.Height {
	if n.archiver == nil {
		return 0
	}
	return n.archiver.GetPrunableHeight()
}

func (n *node) getCheckedHeight() types.Height {
	if n.archiver == nil {
		return 0
	}
	return n.archiver.GetCheckedHeight()
}

func (n *node) isArchiveIncomplete() bool {
	return n.archiver != nil && len(n.archiver.ListLostHeights()) > 0
}

// listUncheckedHeights returns the pruned heights while the archive has not shown whether it holds them.
func (n *node) listUncheckedHeights() store.RangeSet {
	if n.archiver == nil {
		return nil
	}
	return n.archiver.ListUncheckedHeights()
}

// checkHistory fails while the node does not count as a copy of the chain's history and its index.
func (n *node) checkHistory() error { return errors.Join(n.checkBlocks(), n.checkIndex()) }

// checkBlocks fails while the log and the archive together may lack a height.
func (n *node) checkBlocks() error {
	unchecked := n.listUncheckedHeights() // First, because a height becomes missing before it counts as checked.
	if missing := n.listMissingHeights(); len(missing) > 0 {
		if n.isArchiveIncomplete() {
			return fmt.Errorf("the archive is incomplete, and the log has the cause: this node lacks heights %s", describeHeights(missing))
		}
		return fmt.Errorf("backfilling: this node lacks heights %s", describeHeights(missing))
	}
	if len(unchecked) > 0 {
		return fmt.Errorf("waiting for the archive: this node may lack the pruned heights %s", describeHeights(unchecked))
	}
	return nil
}

func (n *node) countMissingReferenceBytes() (byteCount int64) {
	for _, gap := range n.index.ListGaps() {
		byteCount += gap.End - gap.Start
	}
	return byteCount
}

func countHeights(heights store.RangeSet) (count types.Height) {
	for _, run := range heights {
		count += run.Last - run.First + 1
	}
	return count
}

func describeHeights(heights store.RangeSet) string {
	var parts []string
	for _, run := range heights[:min(len(heights), maxDescribedRanges)] {
		parts = append(parts, fmt.Sprintf("%d to %d", run.First, run.Last))
	}
	if len(heights) > maxDescribedRanges {
		parts = append(parts, fmt.Sprintf("and %d more", countHeights(heights[maxDescribedRanges:])))
	}
	return strings.Join(parts, ", ")
}

// backfillTracker tells a backfill that advances from one that no peer serves.
type backfillTracker struct {
	mutex        sync.Mutex
	missingCount types.Height
	progressTime time.Time
}

// observeMissingCount takes a periodic sample. isSuspended says that catch-up or shard transfer has priority over backfill.
func (t *backfillTracker) observeMissingCount(missingCount types.Height, isSuspended bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isSuspended || t.missingCount == 0 || missingCount < t.missingCount {
		t.progressTime = time.Now()
	}
	t.missingCount = missingCount
}

func (t *backfillTracker) isStalled() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.missingCount > 0 && time.Since(t.progressTime) > backfillStallTime
}
