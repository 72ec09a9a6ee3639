package ledger

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// windowKey is 128 bits of the SHA-256 of a batch body or of (firm, reference). The lowest bit of its
// last byte is replaced: 1 for a batch and 0 for a reference.
type windowKey [16]byte

func getBatchKey(id *types.Hash) windowKey {
	key := windowKey(id[:])
	key[len(key)-1] |= 1
	return key
}

// putReferencePreimage writes the 64 bytes that getReferenceKey hashes: the firm and the reference,
// padded with zeros. A reference that does not fit is replaced by the byte 1 and its SHA-256. No
// reference has a control character, so both forms are unambiguous.
func putReferencePreimage(first, second *types.Hash, firm types.FirmID, reference string) {
	*first, *second = types.Hash{}, types.Hash{}
	binary.BigEndian.PutUint16(first[:], uint16(firm))
	if len(reference) > 2*crypto.HashSize-2 {
		first[2], *second = 1, crypto.HashBytes([]byte(reference))
		return
	}
	copy(second[:], reference[copy(first[2:], reference):])
}

func truncateReferenceHash(hash *types.Hash) windowKey {
	key := windowKey(hash[:])
	key[len(key)-1] &^= 1
	return key
}

func getReferenceKey(firm types.FirmID, reference string) windowKey {
	var hashes [3]types.Hash
	putReferencePreimage(&hashes[0], &hashes[1], firm, reference)
	crypto.HashPairs(hashes[2:], hashes[:2])
	return truncateReferenceHash(&hashes[2])
}

func (k *windowKey) getTableHash() uint64 { return mixBits(binary.LittleEndian.Uint64(k[:])) }

func (k *windowKey) getTag() uint16 { return binary.LittleEndian.Uint16(k[8:]) }

// entryList is a sequence of entries, each a windowKey and the big-endian index of its outcome. It is
// hashed and stored in this form.
type entryList []byte

const entrySize = len(windowKey{}) + 4

func (l entryList) getCount() int { return len(l) / entrySize }

func (l entryList) getKey(entry int) *windowKey { return (*windowKey)(l[entry*entrySize:]) }

func (l entryList) getOutcomeIndex(entry int) uint32 {
	return binary.BigEndian.Uint32(l[entry*entrySize+len(windowKey{}):])
}

func (l entryList) appendEntry(key *windowKey, outcomeIndex int) entryList {
	return binary.BigEndian.AppendUint32(append(l, key[:]...), uint32(outcomeIndex))
}

// heightEntries are the keys that one block used. They are immutable.
type heightEntries struct {
	height  types.Height
	entries entryList
	hash    types.Hash
}

const (
	bucketSlotCount    = 10
	bucketsPerHugePage = 1 << 15
)

// windowBucket fills one cache line. A slot names an entry by its sequence number and is free once
// that entry has expired, so expiry never touches the table.
type windowBucket struct {
	tags [bucketSlotCount]uint16
	// overflowSequence is the newest entry that found the bucket full and moved on to the next one.
	overflowSequence uint32
	sequences        [bucketSlotCount]uint32
}

// referenceWindow holds the keys used in the last heights, with their positions.
type referenceWindow struct {
	// heights is in ascending order and omits heights without entries. The entries of heights[i] have
	// the sequence numbers from sequences[i] to sequences[i+1]-1; sequences[0] is at least 1.
	heights   []heightEntries
	sequences []uint32
	buckets   []windowBucket
	// minCapacity is the number of entries that every rebuild makes room for.
	minCapacity int
	// replacement is nil, or the larger or smaller window that is being built.
	replacement *windowReplacement
}

// initializeWindow indexes heights. A ledger with many accounts gets a table for 15,000 transfers a
// height at once, 23 MB, so that it needs no resizing at that rate.
func initializeWindow(window *referenceWindow, heights []heightEntries, accountCount int) {
	window.heights, window.minCapacity = heights, min(2*accountCount, 2_000_000)
	window.rebuildBuckets(countEntries(heights), nil)
}

// loadBucket reads the first bucket that findKey reads for key. Callers use it to prefetch.
func (w *referenceWindow) loadBucket(key *windowKey) uint32 {
	return w.buckets[selectSlot(key.getTableHash(), len(w.buckets))].overflowSequence
}

// findKey returns the position at which key was used.
func (w *referenceWindow) findKey(key *windowKey) (types.Position, bool) {
	index, tag, oldestSequence := selectSlot(key.getTableHash(), len(w.buckets)), key.getTag(), w.sequences[0]
	for range w.buckets {
		bucket := &w.buckets[index]
		for slot := range bucketSlotCount {
			if bucket.tags[slot] != tag || bucket.sequences[slot] < oldestSequence {
				continue
			}
			sequence := bucket.sequences[slot]
			offset := sort.Search(len(w.heights), func(offset int) bool { return w.sequences[offset+1] > sequence })
			if block, entry := &w.heights[offset], int(sequence-w.sequences[offset]); *block.entries.getKey(entry) == *key {
				return types.Position{Height: block.height, Index: block.entries.getOutcomeIndex(entry)}, true
			}
		}
		if bucket.overflowSequence < oldestSequence {
			break
		}
		index = getNextSlot(index, len(w.buckets))
	}
	return types.Position{}, false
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

// rebuildBuckets renumbers all entries into a new table that expectedCount entries fill to 55%.
// It writes to the whole table, to take its page faults now, and calls pause after each huge page.
func (w *referenceWindow) rebuildBuckets(expectedCount int, pause func()) {
	bucketCount := 2*max(expectedCount, w.minCapacity)/11 + 1
	w.buckets, w.sequences = allocateArray[windowBucket](bucketCount, bucketCount), []uint32{1}
	for index := range w.buckets {
		if w.buckets[index].overflowSequence = 0; pause != nil && index%bucketsPerHugePage == bucketsPerHugePage-1 {
			pause()
		}
	}
	for index := range w.heights {
		w.insertEntries(w.heights[index].entries)
	}
}

func (w *referenceWindow) insertEntries(entries entryList) {
	const prefetchCount = 64
	firstSequence := w.sequences[len(w.sequences)-1]
	for first := 0; first < entries.getCount(); first += prefetchCount {
		end := min(first+prefetchCount, entries.getCount())
		var loaded uint32
		for entry := first; entry < end; entry++ {
			loaded += w.loadBucket(entries.getKey(entry))
		}
		keepLoaded(loaded)
		for entry := first; entry < end; entry++ {
			w.insertKey(entries.getKey(entry), firstSequence+uint32(entry))
		}
	}
	w.sequences = append(w.sequences, firstSequence+uint32(entries.getCount()))
}

// keepLoaded stops the compiler from removing the loads that produced its argument. Go has no
// prefetch instruction, but the cache misses of a loop of independent loads overlap in the same way.
//
//go:noinline
func keepLoaded(uint32) {}

func (w *referenceWindow) insertKey(key *windowKey, sequence uint32) {
	oldestSequence := w.sequences[0]
	for index := selectSlot(key.getTableHash(), len(w.buckets)); ; index = getNextSlot(index, len(w.buckets)) {
		bucket := &w.buckets[index]
		for slot := range bucketSlotCount {
			if bucket.sequences[slot] < oldestSequence {
				bucket.tags[slot], bucket.sequences[slot] = key.getTag(), sequence
				return
			}
		}
		bucket.overflowSequence = sequence
	}
}

// windowOverlay holds the keys that one execution has used.
type windowOverlay struct {
	base    *referenceWindow
	entries entryList
	slots   slotTable
}

// reserveKeys makes room for count more keys.
func (o *windowOverlay) reserveKeys(count int) {
	if len(o.entries)+count*entrySize <= cap(o.entries) {
		return
	}
	capacity := max(o.entries.getCount()+count, 2*cap(o.entries)/entrySize)
	o.entries, o.slots = append(make(entryList, 0, capacity*entrySize), o.entries...), allocateSlots(3*capacity)
	for entry := range o.entries.getCount() {
		slot, _ := o.findSlot(o.entries.getKey(entry))
		o.slots.setSlot(slot, o.entries.getKey(entry).getTableHash(), entry)
	}
}

// findSlot returns the slot of key and its entry, or the empty slot where it belongs and -1.
func (o *windowOverlay) findSlot(key *windowKey) (slot, entry int) {
	hash := key.getTableHash()
	slot, entry = o.slots.findFirst(hash)
	for entry >= 0 && *o.entries.getKey(entry) != *key {
		slot, entry = o.slots.findNext(hash, slot)
	}
	return slot, entry
}

// findFreeSlot returns the slot for key, and false if this block or the window has used key.
func (o *windowOverlay) findFreeSlot(key *windowKey) (int, bool) {
	slot, entry := o.findSlot(key)
	if entry >= 0 {
		return slot, false
	}
	_, isUsed := o.base.findKey(key)
	return slot, !isUsed
}

// useKey records key at outcomeIndex, and reports false instead if key is already used.
func (o *windowOverlay) useKey(key *windowKey, outcomeIndex int) bool {
	slot, isFree := o.findFreeSlot(key)
	if isFree {
		o.entries = o.entries.appendEntry(key, outcomeIndex)
		o.slots.setSlot(slot, key.getTableHash(), o.entries.getCount()-1)
	}
	return isFree
}

// loadKey reads the first slot and the first bucket that useKey reads. Callers use it to prefetch.
func (o *windowOverlay) loadKey(key *windowKey) uint32 {
	return o.slots.loadSlot(key.getTableHash()) + o.base.loadBucket(key)
}
