package ledger

import (
	"math"
	"time"
)

const (
	// sustainedHeightCount blocks in a row make a rate that the table is sized for. One large block does not.
	sustainedHeightCount = 3
	// resizeLeadHeightCount is the range of heights over which validators start a replacement.
	// A burst that ends earlier is spared the page faults of a table that it would never fill (journal/baseline.md).
	resizeLeadHeightCount = 10
	// minBackgroundEntryCount is the capacity from which a table is built beside the commits. Building
	// one for 150,000 transfers a height stalls a commit by half a second (journal/block-streaming.md).
	minBackgroundEntryCount = 1 << 16
	// maxGrowthFactor bounds one resize, so that a sudden rise in the rate does not take all its page faults at once.
	maxGrowthFactor = 3
	// hugePagePause spreads the page faults of a new table, which every validator takes at the same
	// height and which cost up to 3 ms a MB in a virtual machine, over several blocks.
	hugePagePause = 100 * time.Millisecond
)

// windowReplacement is a window that a goroutine is building.
type windowReplacement struct {
	// urgent is closed when a commit waits for done.
	urgent chan struct{}
	done   chan *referenceWindow
}

func startReplacement(next *referenceWindow, expectedCount int) *windowReplacement {
	replacement := &windowReplacement{urgent: make(chan struct{}), done: make(chan *referenceWindow, 1)}
	go func() {
		next.rebuildBuckets(expectedCount, func() {
			select {
			case <-replacement.urgent:
			case <-time.After(hugePagePause):
			}
		})
		replacement.done <- next
	}()
	return replacement
}

func countEntries(heights []heightEntries) (entryCount int) {
	for index := range heights {
		entryCount += heights[index].entries.getCount()
	}
	return entryCount
}

// installHeights installs heights, which getHeightsAfter returned for a window of length heights. The size
// of the table, and so the timing of a replacement, never affects a result.
func (w *referenceWindow) installHeights(heights []heightEntries, length uint64) {
	entryCount := countEntries(heights)
	if w.replacement != nil && (len(w.replacement.done) > 0 || !w.hasRoomFor(entryCount)) {
		close(w.replacement.urgent)
		*w = *<-w.replacement.done
	}
	if w.hasRoomFor(entryCount) {
		w.replaceHeights(heights)
	} else {
		w.heights = heights
		w.rebuildBuckets(2*entryCount, nil)
	}
	if w.replacement == nil {
		w.resizeIfNeeded(entryCount, int(length))
	}
}

func (w *referenceWindow) hasRoomFor(entryCount int) bool {
	return 8*entryCount <= 7*len(w.buckets)*bucketSlotCount && uint64(w.sequences[len(w.sequences)-1])+uint64(entryCount) <= math.MaxUint32
}

// replaceHeights expires the blocks that heights lacks, and inserts those that it adds.
func (w *referenceWindow) replaceHeights(heights []heightEntries) {
	for len(w.heights) > 0 && (len(heights) == 0 || w.heights[0].height < heights[0].height) {
		w.heights, w.sequences = w.heights[1:], w.sequences[1:]
	}
	for _, block := range heights[len(w.heights):] {
		w.insertEntries(block.entries)
	}
	w.heights = heights
}

// getResizeLead returns how many heights before a table of bucketCount buckets is full its replacement
// starts. It covers the pauses, and differs between processes so that validators do not resize together.
func getResizeLead(bucketCount int) int {
	pauses := time.Duration(maxGrowthFactor*bucketCount/bucketsPerHugePage) * hugePagePause
	return int(pauses/time.Second) + 2 + int(tableSeeds[0]%resizeLeadHeightCount)
}

// resizeIfNeeded starts a replacement early enough that no commit waits for it.
func (w *referenceWindow) resizeIfNeeded(entryCount, length int) {
	const minShrinkSlotCount = 1 << 16
	expectedCount, slotCount := entryCount, len(w.buckets)*bucketSlotCount
	if first := len(w.heights) - sustainedHeightCount; first >= 0 {
		sustainedCount := math.MaxInt32
		for _, block := range w.heights[first:] {
			sustainedCount = min(sustainedCount, block.entries.getCount())
		}
		// A rate that only fluctuates around the table's capacity is left to the entries that it really brings.
		// So is a burst, until the table is about to fill.
		if sustainedCount*length > 3*slotCount/2 && !w.hasRoomFor(entryCount+getResizeLead(len(w.buckets))*sustainedCount) {
			expectedCount = max(expectedCount, min(sustainedCount*length, maxGrowthFactor*slotCount/2))
		}
	}
	if 10*expectedCount <= 8*slotCount && slotCount <= 16*expectedCount+2*w.minCapacity+minShrinkSlotCount &&
		w.sequences[len(w.sequences)-1] < math.MaxUint32/2 {
		return
	}
	expectedCount += expectedCount / 8
	if max(expectedCount, w.minCapacity) < minBackgroundEntryCount {
		w.rebuildBuckets(expectedCount, nil)
		return
	}
	w.replacement = startReplacement(&referenceWindow{heights: w.heights, minCapacity: w.minCapacity}, expectedCount)
}
