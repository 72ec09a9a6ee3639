package ledger

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxPendingSequence is the sequence number above which a commit lowers all of them, before they overflow.
const maxPendingSequence = math.MaxUint32 / 4 * 3

// referenceWindow holds the keys used in the last heights, with their positions.
//
// An execution inserts each key into the table while its bucket is in the cache, so that a commit inserts
// nothing. No result depends on the slots of other executions, because every match is compared with an entry.
type referenceWindow struct {
	// heights is in ascending order and omits heights without entries.
	heights []heightEntries

	// mutex guards the remaining fields, which executions modify.
	mutex sync.Mutex
	table windowTable
	// The entries of heights[i] have the sequence numbers from sequences[i] on, and those of every open
	// execution from the last element on. sequences[0] is at least 1. The difference of two neighbours is
	// the number of slots that the height uses, those of abandoned executions included.
	sequences []uint32
	// pendingCount is the number of slots that all executions of the next height have used.
	pendingCount int
	// generation counts the rebuilds of the table. A rebuild drops the slots of open executions.
	generation uint64
	// minCapacity is the number of entries for which the table always has room.
	minCapacity int
}

// initializeWindow indexes heights. A ledger with many accounts gets a table for 15,000 transfers a
// height at once, 25 MB, so that it needs no resizing at that rate.
func initializeWindow(window *referenceWindow, heights []heightEntries, accountCount int) {
	window.heights, window.minCapacity = heights, min(2*accountCount, 2_000_000)
	window.table.maxSegmentLength = segmentBucketCount
	window.rebuildTable(countEntries(heights))
}

// rebuildTable renumbers the entries of heights into a new table with room for capacity entries.
func (w *referenceWindow) rebuildTable(capacity int) {
	w.table.allocateSegments(max(capacity, w.minCapacity))
	w.sequences, w.pendingCount = []uint32{1}, 0
	w.generation++
	for index := range w.heights {
		entries, first := w.heights[index].entries, w.sequences[index]
		w.table.insertEntries(entries, first, w.sequences[0])
		w.sequences = append(w.sequences, first+uint32(entries.getCount()))
	}
}

func (w *referenceWindow) getPendingSequence() uint32 { return w.sequences[len(w.heights)] }

// getUsedSlotCount returns an upper bound of the slots that have not expired.
func (w *referenceWindow) getUsedSlotCount() int {
	return int(w.getPendingSequence()-w.sequences[0]) + w.pendingCount
}

// findKey returns the position at which a committed block used key.
func (w *referenceWindow) findKey(key *windowKey) (types.Position, bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.findLockedKey(key)
}

// findLockedKey is findKey for a caller that has locked the table.
func (w *referenceWindow) findLockedKey(key *windowKey) (types.Position, bool) {
	for sequence := range w.table.findSequences(key, w.sequences[0]) {
		if stored, position := w.getEntry(sequence); stored != nil && *stored == *key {
			return position, true
		}
	}
	return types.Position{}, false
}

// getEntry returns the key and the position of the committed entry with sequence. The key is nil if there is none.
func (w *referenceWindow) getEntry(sequence uint32) (*windowKey, types.Position) {
	offset := sort.Search(len(w.heights), func(offset int) bool { return w.sequences[offset+1] > sequence })
	if offset == len(w.heights) {
		return nil, types.Position{}
	}
	block, entry := &w.heights[offset], int(sequence-w.sequences[offset])
	if entry >= block.entries.getCount() {
		return nil, types.Position{}
	}
	return block.entries.getKey(entry), types.Position{Height: block.height, Index: block.entries.getOutcomeIndex(entry)}
}

// getHeightsAfter returns the window's heights once block is added and all but the last length expire.
func (w *referenceWindow) getHeightsAfter(block heightEntries, length uint64) []heightEntries {
	heights := w.heights
	for len(heights) > 0 && uint64(block.height-heights[0].height) >= length {
		heights = heights[1:]
	}
	if len(block.entries) == 0 {
		return slices.Clone(heights)
	}
	return append(slices.Clip(heights), block)
}

func hashHeights(heights []heightEntries) types.Hash {
	data := make([]byte, 0, len(heights)*(8+crypto.HashSize))
	for index := range heights {
		data = append(binary.BigEndian.AppendUint64(data, uint64(heights[index].height)), heights[index].hash[:]...)
	}
	return crypto.HashTagged("zuvaro/window/v1", data)
}

// installHeights commits overlay. heights is what getHeightsAfter returned for its entries.
func (w *referenceWindow) installHeights(heights []heightEntries, overlay *windowOverlay) {
	overlay.lockTable(0)
	defer overlay.unlockTable()
	if len(overlay.entries) > 0 {
		w.sequences = append(w.sequences, w.getPendingSequence())
	}
	w.sequences[len(w.sequences)-1] += uint32(w.pendingCount)
	w.heights, w.sequences, w.pendingCount = heights, w.sequences[len(w.sequences)-len(heights)-1:], 0
	w.table.shrinkSegments(max(w.getUsedSlotCount()*9/8, w.minCapacity), w.sequences[0])
	if offset := w.sequences[0] - 1; w.getPendingSequence() > maxPendingSequence {
		w.table.lowerSequences(offset)
		for index := range w.sequences {
			w.sequences[index] -= offset
		}
	}
}

// windowOverlay holds the keys that one execution has used.
type windowOverlay struct {
	base    *referenceWindow
	entries entryList
	// generation is that of the table in which entries have slots.
	generation uint64
	// hashes is scratch space for prefetchKeys, and lookalikeSpellings for hasDuplicateRow.
	hashes             []uint64
	lookalikeSpellings [][4]byte
}

// lockTable gives the caller the exclusive use of the table, with room for count more keys.
func (o *windowOverlay) lockTable(count int) {
	w := o.base
	w.mutex.Lock()
	ownCount := o.entries.getCount()
	usedCount := w.getUsedSlotCount() + count
	if o.generation != w.generation {
		usedCount += ownCount
	}
	if usedCount > w.table.capacity {
		switch neededCount := countEntries(w.heights) + ownCount + count; {
		case !w.table.canSplit():
			w.rebuildTable(2 * neededCount)
		case usedCount > 2*neededCount: // Most slots are those of abandoned executions.
			w.rebuildTable(neededCount)
		default:
			w.table.growSegments(usedCount)
		}
	}
	if o.generation != w.generation {
		w.table.insertEntries(o.entries, w.getPendingSequence(), w.sequences[0])
		w.pendingCount += ownCount
		o.generation = w.generation
	}
}

func (o *windowOverlay) unlockTable() { o.base.mutex.Unlock() }

// prefetchKeys brings the buckets of the batches' ids and of rowKeys into the cache.
func (o *windowOverlay) prefetchKeys(batches []*types.Batch, rowKeys []windowKey) {
	o.lockTable(0)
	defer o.unlockTable()
	hashes := o.hashes[:0]
	for _, batch := range batches {
		hashes = append(hashes, getHashKey(&batch.ID).getTableHash())
	}
	for index := range rowKeys {
		hashes = append(hashes, rowKeys[index].getTableHash())
	}
	o.base.table.prefetchBuckets(hashes, o.base.sequences[0])
	o.hashes = hashes
}

// getKey returns the key of this block's or the window's entry with sequence, or nil. The table must be locked.
func (o *windowOverlay) getKey(sequence uint32) *windowKey {
	if first := o.base.getPendingSequence(); sequence >= first && int(sequence-first) < o.entries.getCount() {
		return o.entries.getKey(int(sequence - first))
	}
	key, _ := o.base.getEntry(sequence)
	return key
}

// isUsed reports whether this block or the window has used key. The table must be locked.
func (o *windowOverlay) isUsed(key *windowKey) bool {
	for sequence := range o.base.table.findSequences(key, o.base.sequences[0]) {
		if stored := o.getKey(sequence); stored != nil && *stored == *key {
			return true
		}
	}
	return false
}

// useKey records key at outcomeIndex, and reports false instead if key is already used. The table must be locked.
func (o *windowOverlay) useKey(key *windowKey, outcomeIndex int) bool {
	if o.isUsed(key) {
		return false
	}
	o.addKey(key, outcomeIndex)
	return true
}

// addEntries records each of entries. The table must not be locked.
func (o *windowOverlay) addEntries(entries entryList) {
	o.lockTable(entries.getCount())
	defer o.unlockTable()
	for entry := range entries.getCount() {
		o.addKey(entries.getKey(entry), int(entries.getOutcomeIndex(entry)))
	}
}

// addKey records key at outcomeIndex. The table must be locked.
func (o *windowOverlay) addKey(key *windowKey, outcomeIndex int) {
	w := o.base
	w.table.insertKey(key, w.getPendingSequence()+uint32(o.entries.getCount()), w.sequences[0])
	w.pendingCount++
	o.entries = o.entries.appendEntry(key, outcomeIndex)
}

// addUnrelatedKey is addKey if the tags show that no entry is related to key, as for almost every row. Otherwise it
// reports false and changes nothing. The table must be locked.
func (o *windowOverlay) addUnrelatedKey(key *windowKey, outcomeIndex int) bool {
	w := o.base
	if !w.table.insertNewTag(key, w.getPendingSequence()+uint32(o.entries.getCount()), w.sequences[0]) {
		return false
	}
	w.pendingCount++
	o.entries = o.entries.appendEntry(key, outcomeIndex)
	return true
}
