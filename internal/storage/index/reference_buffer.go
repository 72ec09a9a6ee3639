package index

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"iter"
	"slices"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxBufferBytes is reached with about 220,000 references of 32 bytes. It counts the records and
	// bufferOverheadBytes for the slot and the sort key of each.
	maxBufferBytes      = 14 << 20
	bufferOverheadBytes = 16
	minSlotCount        = 1 << 10
	// visitGroup orders by digitBytes key bytes at a time, and compares whole keys in groups of up to maxComparedRecords.
	digitBytes         = 4
	maxComparedRecords = 8
)

var slotHashSeed = maphash.MakeSeed()

// referenceBuffer holds the references that are indexed but not yet in the database. It replaces Pebble's memtable,
// whose skiplist costs a cache miss for each level. It contains no pointers, and keeps its memory when it is cleared.
// Only the worker changes it, so the worker reads it without the mutex.
type referenceBuffer struct {
	mutex sync.RWMutex
	// records is a sequence of key length (1 byte) || key || value length (1 byte) || value.
	records     []byte
	recordCount int
	// slots is a hash table with linear probing, whose length is a power of two. A slot is zero, or the hash
	// of a key in the upper 32 bits and the offset of one of its records in the lower 32 bits.
	slots []uint64
}

func (b *referenceBuffer) isFull() bool {
	return len(b.records)+bufferOverheadBytes*b.recordCount >= maxBufferBytes
}

func (b *referenceBuffer) getRecord(offset uint32) (key, value []byte, nextOffset uint32) {
	keyEnd := offset + 1 + uint32(b.records[offset])
	nextOffset = keyEnd + 1 + uint32(b.records[keyEnd])
	return b.records[offset+1 : keyEnd], b.records[keyEnd+1 : nextOffset], nextOffset
}

// compareRecords orders the records at the offsets in the lower 32 bits of left and right by key, then by position.
func (b *referenceBuffer) compareRecords(left, right uint64) int {
	leftKey, leftValue, _ := b.getRecord(uint32(left))
	rightKey, rightValue, _ := b.getRecord(uint32(right))
	if order := bytes.Compare(leftKey, rightKey); order != 0 {
		return order
	}
	return decodePosition(leftValue).Compare(decodePosition(rightValue))
}

// addReferences adds the references that the selected firms use in outcomes. A use also has the key of its extended
// spelling if that is another. The firms that lacksExtendedKeys selects get only those keys, and those of pending groups.
func (b *referenceBuffer) addReferences(height types.Height, outcomes iter.Seq2[int, *types.Outcome], isSelected, lacksExtendedKeys func(types.FirmID) bool) {
	records, recordCount := b.records, b.recordCount // Lookups do not read beyond len(b.records).
	addRecord := func(index int, outcome *types.Outcome, form []byte) {
		keyOffset := len(records)
		records = appendFormKey(append(records, 0), outcome.Firm, form)
		valueOffset := len(records)
		records = appendUse(append(records, 0), types.Position{Height: height, Index: uint32(index)}, outcome.GetReferenceQuery())
		records[keyOffset], records[valueOffset] = byte(valueOffset-keyOffset-1), byte(len(records)-valueOffset-1)
		recordCount++
	}
	var buffer [types.MaxReferenceLength]byte
	for index, outcome := range outcomes {
		reference, lacksKeys := outcome.GetReference(), isSelected(outcome.Firm)
		if reference == "" || !outcome.Status.UsesReference() || (!lacksKeys && !lacksExtendedKeys(outcome.Firm)) {
			continue
		}
		if lacksKeys || outcome.Status.IsInterim() {
			addRecord(index, outcome, lookalike.AppendFolded(buffer[:0], reference))
		}
		if form, isDifferent := lookalike.AppendExtendedForm(buffer[:0], reference); isDifferent {
			addRecord(index, outcome, form)
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	offset := uint32(len(b.records))
	b.records, b.recordCount = records, recordCount
	for 4*recordCount > 3*len(b.slots) {
		b.growSlots()
	}
	for int(offset) < len(records) {
		key, _, nextOffset := b.getRecord(offset)
		insertSlot(b.slots, hashKey(key)<<32|uint64(offset))
		offset = nextOffset
	}
}

// hashKey returns a nonzero 32-bit hash.
func hashKey(key []byte) uint64 { return cmp.Or(maphash.Bytes(slotHashSeed, key)>>32, 1) }

func insertSlot(slots []uint64, slot uint64) {
	index, mask := slot>>32, uint64(len(slots)-1)
	for slots[index&mask] != 0 {
		index++
	}
	slots[index&mask] = slot
}

func (b *referenceBuffer) growSlots() {
	slots := make([]uint64, max(2*len(b.slots), minSlotCount))
	for _, slot := range b.slots {
		if slot != 0 {
			insertSlot(slots, slot)
		}
	}
	b.slots = slots
}

// findUses adds the buffered uses to lookups.
func (b *referenceBuffer) findUses(lookups []lookup) {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	if b.recordCount == 0 {
		return
	}
	mask := uint64(len(b.slots) - 1)
	for lookupIndex := range lookups {
		current := &lookups[lookupIndex]
		hash := hashKey(current.key)
		for index := hash; b.slots[index&mask] != 0; index++ {
			if slot := b.slots[index&mask]; slot>>32 == hash {
				if key, value, _ := b.getRecord(uint32(slot)); bytes.Equal(key, current.key) {
					_ = current.addUses(value) // addReferences wrote the value.
				}
			}
		}
	}
}

// visitSorted calls visit for each distinct key in ascending order, with its uses.
func (b *referenceBuffer) visitSorted(visit func(key, value []byte) error) error {
	offsets := make([]uint64, 0, b.recordCount)
	for offset := uint32(0); int(offset) < len(b.records); _, _, offset = b.getRecord(offset) {
		offsets = append(offsets, uint64(offset))
	}
	return b.visitGroup(offsets, 1, visit) // All keys have the same table byte.
}

// visitGroup is visitSorted for the records at offsets, whose keys, padded with zeros, agree in the first depth bytes.
// It sorts by the next key bytes, which it puts in the upper 32 bits of each offset, so that most comparisons read
// no record. It visits each subgroup at once, while its records are in the CPU cache.
func (b *referenceBuffer) visitGroup(offsets []uint64, depth int, visit func(key, value []byte) error) error {
	if len(offsets) <= maxComparedRecords || depth >= maxReferenceKeyBytes {
		return b.visitByComparison(offsets, visit)
	}
	for index, offset := range offsets {
		key, _, _ := b.getRecord(uint32(offset))
		var digit [digitBytes]byte
		copy(digit[:], key[min(depth, len(key)):])
		offsets[index] = uint64(binary.BigEndian.Uint32(digit[:]))<<32 | uint64(uint32(offset))
	}
	slices.Sort(offsets)
	for len(offsets) > 0 {
		count := 1
		for count < len(offsets) && offsets[count]>>32 == offsets[0]>>32 {
			count++
		}
		if err := b.visitGroup(offsets[:count], depth+digitBytes, visit); err != nil {
			return err
		}
		offsets = offsets[count:]
	}
	return nil
}

func (b *referenceBuffer) visitByComparison(offsets []uint64, visit func(key, value []byte) error) error {
	slices.SortFunc(offsets, b.compareRecords)
	for len(offsets) > 0 {
		key, uses, _ := b.getRecord(uint32(offsets[0]))
		uses = slices.Clip(uses) // An append must not overwrite the next record.
		for offsets = offsets[1:]; len(offsets) > 0; offsets = offsets[1:] {
			nextKey, use, _ := b.getRecord(uint32(offsets[0]))
			if !bytes.Equal(nextKey, key) {
				break
			}
			uses = append(uses, use...)
		}
		if err := visit(key, uses); err != nil {
			return err
		}
	}
	return nil
}

func (b *referenceBuffer) clearRecords() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.records, b.recordCount = b.records[:0], 0
	clear(b.slots)
}
