package ledger

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// newTestWindow returns a window with segments of 1,280 slots, so that it splits at small sizes.
func newTestWindow() *referenceWindow {
	window := &referenceWindow{table: windowTable{maxSegmentLength: 128}}
	window.rebuildTable(0)
	return window
}

// drawKeys returns new keys. Each pair has one table hash, which forces the comparison of whole keys.
func drawKeys(random *rand.Rand, count int) []windowKey {
	keys := make([]windowKey, count)
	for index := range keys {
		binary.BigEndian.PutUint64(keys[index][:], random.Uint64())
		if index%2 == 1 {
			keys[index] = keys[index-1]
		}
		binary.BigEndian.PutUint64(keys[index][8:], random.Uint64())
	}
	return keys
}

// useTestKeys uses keys at consecutive outcome indexes, and returns how many were free.
func useTestKeys(overlay *windowOverlay, keys []windowKey) (freeCount int) {
	for index := range keys {
		overlay.lockTable(1)
		freeCount += toInteger(overlay.useKey(&keys[index], index))
		overlay.unlockTable()
	}
	return freeCount
}

func commitOverlay(overlay *windowOverlay, height types.Height, length uint64) {
	overlay.base.installHeights(overlay.base.getHeightsAfter(newHeightEntries(height, overlay.entries), length), overlay)
}

func TestWindowSurvivesBurstsRivalExecutionsAndSequenceOverflow(t *testing.T) {
	const length = 5
	random, window := rand.New(rand.NewPCG(2, 2)), newTestWindow()
	var history [][]windowKey
	maxSegmentCount := 0
	for height := types.Height(1); height < 360; height++ {
		keyCount := random.IntN(100)
		if height%120 == 0 {
			keyCount = 20_000
		} else if height%40 > 30 {
			keyCount = 0
		}
		if height == 140 { // The table has many segments, and its next sequence numbers cross the limit for lowering them.
			raiseSequences(window, maxPendingSequence-window.getPendingSequence())
		}
		keys, rivalKeys := drawKeys(random, keyCount), drawKeys(random, random.IntN(200))
		overlay, rival := &windowOverlay{base: window}, &windowOverlay{base: window}
		var waitGroup sync.WaitGroup
		waitGroup.Go(func() {
			shared := keys[:min(len(keys), 50)]
			if count := useTestKeys(rival, rivalKeys) + useTestKeys(rival, shared); count != len(rivalKeys)+len(shared) {
				t.Errorf("at height %d, %d of the rival's %d keys are free", height, count, len(rivalKeys)+len(shared))
			}
		})
		firstCount, secondCount := useTestKeys(overlay, keys), useTestKeys(overlay, keys)
		waitGroup.Wait()
		if firstCount != len(keys) || secondCount != 0 {
			t.Fatalf("at height %d, %d and then %d of %d keys are free", height, firstCount, secondCount, len(keys))
		}
		checkKeys(t, window, keys, 0)
		commitOverlay(overlay, height, length)
		checkKeys(t, window, rivalKeys, 0)
		history, maxSegmentCount = append(history, keys), max(maxSegmentCount, len(window.table.segments))
		for age := range min(len(history), length+2) {
			checkKeys(t, window, history[len(history)-1-age], (height-types.Height(age))*types.Height(toInteger(age < length)))
		}
		if count := useTestKeys(&windowOverlay{base: window}, keys); count != 0 {
			t.Fatalf("%d keys of height %d are free at the next height", count, height)
		}
	}
	if count := len(window.table.segments); maxSegmentCount < 16 || count > 2 {
		t.Errorf("table has %d segments in a burst and %d after it, expected at least 16 and at most 2", maxSegmentCount, count)
	}
	if window.sequences[0] > math.MaxUint32/4 {
		t.Errorf("oldest sequence number is %d, expected that it was lowered", window.sequences[0])
	}
}

// checkKeys checks that keys were used at height, or are not found if height is 0.
func checkKeys(t *testing.T, window *referenceWindow, keys []windowKey, height types.Height) {
	t.Helper()
	for index := range keys {
		position, isFound := window.findKey(&keys[index])
		if isFound != (height > 0) || (isFound && position != types.Position{Height: height, Index: uint32(index)}) {
			t.Fatalf("key %d is found: %t, at %v; expected height %d", index, isFound, position, height)
		}
	}
}

func raiseSequences(window *referenceWindow, offset uint32) {
	for index := range window.sequences {
		window.sequences[index] += offset
	}
	for _, segment := range window.table.segments {
		for index := range segment {
			segment[index].overflowSequence += offset
			for slot := range bucketSlotCount {
				segment[index].sequences[slot] += offset
			}
		}
	}
}

func TestAbandonedExecutionsDoNotGrowTheWindow(t *testing.T) {
	random, window := rand.New(rand.NewPCG(3, 3)), newTestWindow()
	keys, first := drawKeys(random, 2000), &windowOverlay{base: window}
	useTestKeys(first, keys)
	generation := window.generation
	for range 100 {
		useTestKeys(&windowOverlay{base: window}, drawKeys(random, len(keys)))
	}
	if window.table.capacity > 4*len(keys) || window.generation == generation {
		t.Fatalf("capacity is %d after %d rebuilds, expected at most %d", window.table.capacity, window.generation-generation, 4*len(keys))
	}
	commitOverlay(first, 1, 5)
	checkKeys(t, window, keys, 1)
}
