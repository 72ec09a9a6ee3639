package ledger

import "github.com/zuvaro-exchange-union/zuvaro/types"

// findIndexes sets indexes[i] to the index of the record with ids[i], or to -1, and brings the records into
// the cache. A loop that misses the cache has no unpredictable branch, so that its misses overlap.
func (t *accountTable) findIndexes(indexes []int32, ids []types.AccountID) {
	indexes = indexes[:len(ids)]
	for offset, id := range ids {
		indexes[offset] = int32(selectSlot(mixBits(uint64(id)), len(t.slots)))
	}
	var loaded uint32
	for _, slot := range indexes {
		loaded += t.slots[slot]
	}
	for offset, id := range ids {
		_, index := t.slots.findFirst(mixBits(uint64(id)))
		indexes[offset] = int32(index)
	}
	for _, index := range indexes {
		if index >= 0 { // A record can span two cache lines.
			loaded += uint32(t.records[index].id) + uint32(t.records[index].assetIndex)
		}
	}
	keepLoaded(loaded)
	for offset, index := range indexes {
		if index >= 0 && t.records[index].id != ids[offset] {
			_, found := t.findSlot(ids[offset])
			indexes[offset] = int32(found)
		}
	}
}
