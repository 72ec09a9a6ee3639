package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// confirmRepairInterval separates two passes, and is the least time that a new height gets for its confirms.
	confirmRepairInterval = time.Second
	// A pass checks at most maxScannedHeights, and sends at most maxRepairRequests, which is within a peer's budget for answers.
	maxScannedHeights = 16384
	maxRepairRequests = 8
	// The delay between the requests for one height doubles from the second on, at most maxRepairDoublings times.
	maxRepairDoublings = 8
)

// confirmRepair finds the stored heights without a confirm certificate, and collects these certificates without waiting
// for a reader. Only a height's own validators can sign one, so it is lost once a third of them have dropped their keys.
type confirmRepair struct {
	// scannedHeights are stored, and each has its certificate or is in gaps.
	scannedHeights store.RangeSet
	// previousTip is the state's height at the previous pass.
	previousTip types.Height
	gaps        map[types.Height]*confirmGap
}

type confirmGap struct {
	requestCount int
	retryAt      time.Duration
}

// resetBackoff makes every gap due, because a peer has returned that may hold or sign the certificate.
func (c *confirmRepair) resetBackoff() {
	for _, gap := range c.gaps {
		gap.requestCount, gap.retryAt = min(gap.requestCount, 1), 0
	}
}

// selectHeights returns the heights to check in this pass: the highest gaps that are due, and the highest that were not scanned.
func (c *confirmRepair) selectHeights(storedHeights store.RangeSet, now time.Duration) (selected store.RangeSet) {
	// A height that is pruned or damaged is forgotten, and scanned again if backfill restores it.
	c.scannedHeights = c.scannedHeights.Subtract(c.scannedHeights.Subtract(storedHeights))
	maps.DeleteFunc(c.gaps, func(height types.Height, _ *confirmGap) bool { return !storedHeights.Contains(height) })

	unscanned := storedHeights.Subtract(c.scannedHeights)
	unscanned.RemoveRange(store.Range{First: c.previousTip + 1, Last: max(storedHeights.GetLastRange().Last, c.previousTip+1)})
	budget := types.Height(maxScannedHeights)
	for _, heights := range slices.Backward(unscanned) {
		if count := min(heights.Last-heights.First+1, budget); count > 0 {
			selected.AddRange(store.Range{First: heights.Last - count + 1, Last: heights.Last})
			budget -= count
		}
	}
	for _, height := range c.listDueGaps(now) {
		selected.AddRange(store.Range{First: height, Last: height})
	}
	return selected
}

func (c *confirmRepair) listDueGaps(now time.Duration) []types.Height {
	heights := slices.DeleteFunc(slices.Sorted(maps.Keys(c.gaps)), func(height types.Height) bool { return c.gaps[height].retryAt > now })
	return heights[max(len(heights)-maxRepairRequests, 0):]
}

// recordScan records that of the scanned heights, exactly those in unconfirmed, which is sorted, lack their certificate.
func (c *confirmRepair) recordScan(scanned store.RangeSet, unconfirmed []types.Height) {
	for _, heights := range scanned {
		c.scannedHeights.AddRange(heights)
	}
	maps.DeleteFunc(c.gaps, func(height types.Height, _ *confirmGap) bool {
		_, isUnconfirmed := slices.BinarySearch(unconfirmed, height)
		return scanned.Contains(height) && !isUnconfirmed
	})
	for _, height := range unconfirmed {
		if c.gaps[height] == nil {
			c.gaps[height] = new(confirmGap)
		}
	}
}

// runConfirmRepair runs one pass, and schedules the next.
func (r *Replica) runConfirmRepair() {
	repair := &r.confirmRepair
	selected := repair.selectHeights(r.Store.GetRanges(), r.loop.GetMonotonicTime())
	repair.previousTip = r.view.GetHeight() - 1
	var unconfirmed []types.Height
	r.loop.RunInBackground(func() {
		for _, heights := range selected {
			unconfirmed = append(unconfirmed, r.Store.ListUnconfirmedHeights(heights)...)
		}
	}, func() {
		r.runStep(func() {
			repair.recordScan(selected, unconfirmed)
			r.requestMissingConfirms()
			r.loop.PostAfter(confirmRepairInterval, func() { r.runStep(r.runConfirmRepair) })
		})
	})
}

func (r *Replica) requestMissingConfirms() {
	now := r.loop.GetMonotonicTime()
	for _, height := range r.confirmRepair.listDueGaps(now) {
		gap := r.confirmRepair.gaps[height]
		gap.retryAt = now + confirmRepairInterval<<min(max(gap.requestCount-1, 0), maxRepairDoublings)
		if gap.requestCount++; gap.requestCount == maxRepairDoublings {
			r.config.Logger.Warn("no peer has the confirm certificate of a height, and too few of its validators sign it", "height", height)
		}
		r.machine.RequestConfirm(height)
	}
}

// closeConfirmGap syncs a certificate that has just been appended for a gap, because its signers may drop their keys next.
func (r *Replica) closeConfirmGap(height types.Height) {
	// A peer's request can complete the certificate before this node's scan has found the gap.
	if repair := &r.confirmRepair; repair.gaps[height] != nil || (r.recent[height] == nil && height <= repair.previousTip && !repair.scannedHeights.Contains(height)) {
		delete(r.confirmRepair.gaps, height)
		r.haltOnError(r.Store.Sync())
	}
}
