package blocksync

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// backfillRetryInterval is the period of checks for missing heights, which make no disk access.
	backfillRetryInterval = time.Second
	// backfillRetryStep is what each consecutive failure adds to the delay of the next attempt.
	backfillRetryStep = 50 * time.Millisecond
	// maxBackfillFailures consecutive failures move on to the next gap, so that history which no peer
	// holds does not block the repair of other heights.
	maxBackfillFailures = 8
	// maxBackfillBytes bounds the window by the size of the last block.
	maxBackfillBytes = 48 << 20
	// Backfill yields to the catch-up of its site for up to maxBackfillYield, and then not for backfillYieldPeriod.
	maxBackfillYield, backfillYieldPeriod = 20 * time.Second, 3 * time.Minute
	// After pruneTimeout without a pruned or checked height, the archive has an outage or lacks heights, so backfill fetches them too.
	pruneTimeout = 20 * time.Second
)

// backfill downloads missing and damaged heights. It fills each gap downwards. The blocks of a window are downloaded and verified
// in parallel, and stored in order, so that each is checked against the context that this node holds above it.
type backfill struct {
	*services
	fetcher *backgroundFetcher
	group   *sharingGroup

	slots            map[types.Height]*backfillSlot
	window           downloadWindow
	recentBlockBytes int64
	// maxBlockBytes raises the usual limit of a download, because max_block_bytes may have been higher.
	maxBlockBytes int64
	// gapOffset counts the gaps that were given up; it selects among the gaps, from the highest.
	gapOffset    int
	failureCount int
	// pruneTime is when prunedHeight or checkedHeight last changed, or the former had reached the prunable height.
	prunedHeight, checkedHeight types.Height
	pruneTime                   time.Duration
	yieldEndTime                time.Duration
	// isPaused is set during a delay and during storeSlots.
	isPaused      bool
	unsyncedBytes int64
	// isReadingArchive is set while backfillFromArchive runs.
	isReadingArchive bool
}

// backfillSlot is one height of the window. It has either err or committed once isFinished is set.
type backfillSlot struct {
	request    *backgroundRequest
	isFinished bool
	download   *download
	committed  *store.Committed
	err        error
}

func (b *backfill) pauseBackfill(delay time.Duration) {
	b.isPaused = true
	b.config.Loop.PostAfter(delay, b.resumeBackfill)
}

func (b *backfill) resumeBackfill() {
	b.isPaused = false
	b.advanceBackfill()
}

// isBackfillSuspended puts this node's catch-up first while that has more than a window of blocks to fetch. A shorter one, or that of
// a member of its site, comes first only for maxBackfillYield, because a distant or faulty node is always a few heights behind.
func (b *backfill) isBackfillSuspended() bool {
	now := b.config.Loop.GetMonotonicTime()
	isFarBehind := b.local.getTarget() > b.local.getTip()+maxCatchUpWindow
	if isFarBehind || now >= b.yieldEndTime+backfillYieldPeriod || b.yieldEndTime == 0 {
		b.yieldEndTime = now + maxBackfillYield
	}
	return isFarBehind || (now < b.yieldEndTime && b.group.isSiteCatchingUp()) || b.local.lacksOwnEpochProofs()
}

// listGaps returns the missing heights, but not the prunable ones while their verification in the archive advances.
func (b *backfill) listGaps() store.RangeSet {
	gaps, now := b.config.Store.GetMissingHeights(), b.config.Loop.GetMonotonicTime()
	if b.config.GetPrunableHeight == nil {
		return gaps
	}
	prunedHeight, prunableHeight := b.config.Store.GetPrunedHeight(), b.config.GetPrunableHeight()
	checkedHeight := types.Height(0)
	if b.config.GetCheckedHeight != nil {
		checkedHeight = b.config.GetCheckedHeight()
	}
	if prunedHeight != b.prunedHeight || checkedHeight != b.checkedHeight || prunedHeight >= prunableHeight {
		b.prunedHeight, b.checkedHeight, b.pruneTime = prunedHeight, checkedHeight, now
	}
	if now < b.pruneTime+pruneTimeout {
		gaps.RemoveRange(store.Range{First: 0, Last: prunableHeight})
	}
	return gaps
}

// selectWindow returns the highest heights of the current gap, or the zero Range, and cancels the slots of all others.
func (b *backfill) selectWindow() (window store.Range) {
	var kept store.Range
	if gaps := b.listGaps(); len(gaps) > 0 && !b.isBackfillSuspended() {
		gap := gaps[len(gaps)-1-b.gapOffset%len(gaps)]
		getHighest := func(extraCount int64) store.Range {
			return store.Range{First: gap.Last - min(gap.Last-gap.First, types.Height(extraCount)), Last: gap.Last}
		}
		window, kept = getHighest(min(b.window.getSize()-1, 1+maxBackfillBytes/(1+b.recentBlockBytes))), getHighest(maxDownloadWindow)
	}
	for _, height := range slices.Sorted(maps.Keys(b.slots)) {
		if !kept.Contains(height) {
			b.fetcher.cancelRequest(b.slots[height].request)
			delete(b.slots, height)
		}
	}
	return window
}

func (b *backfill) advanceBackfill() {
	if b.isPaused {
		return
	}
	window := b.selectWindow()
	if window.Last == 0 {
		b.pauseBackfill(backfillRetryInterval)
		return
	}
	if b.slots[window.Last] == nil && !b.prepareDownload(window.Last) {
		return
	}
	for height := window.Last; height >= window.First; height-- {
		if b.slots[height] == nil {
			b.slots[height] = b.fetchSlot(height)
		}
	}
	// A failure is handled only in its turn, so that heights which no peer holds do not delay those above them.
	if highest := b.slots[window.Last]; highest.err != nil {
		b.handleFailedSlot(window.Last, highest)
	} else if highest.isFinished {
		b.startStoring(window.Last)
	}
}

// prepareDownload reports whether height, the highest of its gap, must be downloaded now. Otherwise it pauses.
func (b *backfill) prepareDownload(height types.Height) bool {
	// After a transient read error the height is intact, and the peers may have had the same error.
	if byteCount, err := b.config.Store.CheckHeight(height); err == nil && !b.config.Store.GetMissingHeights().Contains(height) {
		b.pauseBackfill(b.fetcher.getCost(byteCount))
		return false
	}
	_, isKnown := b.findNextContext(height)
	return isKnown
}

// findNextContext returns the context against which height is checked, or pauses.
func (b *backfill) findNextContext(height types.Height) (types.Context, bool) {
	nextContext, isKnown := b.local.findContext(height + 1)
	if !isKnown && b.config.Store.GetMissingHeights().Contains(height+1) {
		b.pauseBackfill(0) // That read has extended the gap, and the damage may go on, as in a truncated segment.
	} else if !isKnown {
		b.gapOffset++
		b.pauseBackfill(backfillRetryInterval)
	}
	return nextContext, isKnown
}

func (b *backfill) fetchSlot(height types.Height) *backfillSlot {
	slot := new(backfillSlot)
	var committed *store.Committed
	slot.request = &backgroundRequest{
		key:      objectKey{kind: blockObject, index: uint64(height)},
		maxBytes: max(getMaxBlockObjectBytes(b.config.GetView().Parameters.MaxBlockBytes), b.maxBlockBytes),
		verify: func(chunks [][]byte) (err error) {
			if committed, err = b.local.verifyOldBlock(chunks, height); err != nil {
				return err
			}
			return b.verifyResults(committed)
		},
		done: func(finished *download, err error) {
			slot.isFinished, slot.download, slot.committed, slot.err = true, finished, committed, err
			if b.window.adjustSize(err == nil && finished.isPrompt(), err); err == nil {
				// The limit follows the verified blocks, so a false size raises it only until the next of them.
				b.recentBlockBytes, b.maxBlockBytes = finished.objectBytes, min(2*finished.objectBytes, largestBlockObjectBytes)
			}
			b.advanceBackfill()
		},
	}
	b.fetcher.startRequest(slot.request)
	return slot
}

// handleFailedSlot schedules the next attempt at height, the highest of its gap.
func (b *backfill) handleFailedSlot(height types.Height, slot *backfillSlot) {
	delete(b.slots, height)
	if errors.Is(slot.err, errTooLarge) && slot.request.maxBytes < largestBlockObjectBytes {
		b.maxBlockBytes = min(2*slot.request.maxBytes, largestBlockObjectBytes)
		b.pauseBackfill(0)
		return
	}
	b.backfillFromArchive(height)
	if b.failureCount++; errors.Is(slot.err, errNoSource) {
		b.gapOffset++
		b.pauseBackfill(backfillRetryInterval)
		return
	}
	if b.failureCount >= maxBackfillFailures {
		b.gapOffset++
	}
	b.pauseBackfill(min(backfillRetryInterval, time.Duration(b.failureCount-1)*backfillRetryStep))
}

// startStoring stores the verified blocks from lastHeight downwards.
func (b *backfill) startStoring(lastHeight types.Height) {
	nextContext, isKnown := b.findNextContext(lastHeight)
	if !isKnown {
		return
	}
	var ready []*backfillSlot
	for height := lastHeight; b.slots[height] != nil && b.slots[height].isFinished && b.slots[height].err == nil; height-- {
		ready = append(ready, b.slots[height])
	}
	var storedCount int
	var err error
	b.isPaused = true
	b.config.Loop.RunInBackground(func() { storedCount, err = b.storeSlots(ready, nextContext) }, func() {
		for _, slot := range ready[:storedCount] {
			delete(b.slots, slot.committed.GetHeight())
			b.failureCount = 0
		}
		if err != nil {
			failed := ready[storedCount]
			if failed.err = err; errors.Is(err, errNotParent) {
				b.downloads.reportFailure(failed.download.source, failed.request.key, err)
			} else {
				b.reportStoreError(failed.download.source.id, failed.committed.Header.GetCommit(failed.committed.Certificate), err)
			}
		}
		b.resumeBackfill()
	})
}
