package ledger

const (
	slotIndexBits   = 27
	maxSlotElements = 1<<slotIndexBits - 1
)

// slotTable is an open-addressing index into an array of at most maxSlotElements, and is never full.
// A slot is 0, or an element's index plus 1 below five bits of the element's hash. Those bits spare a
// lookup most cache misses on other elements.
type slotTable []uint32

func getSlotTag(hash uint64) uint32 { return uint32(hash>>24) << slotIndexBits }

// loadSlot returns the first slot that findFirst reads. Callers use it to prefetch.
func (t slotTable) loadSlot(hash uint64) uint32 { return t[selectSlot(hash, len(t))] }

// findFirst returns the first slot that may hold an element with hash, and that element's index. If there
// is none, it returns the empty slot for such an element and -1.
func (t slotTable) findFirst(hash uint64) (slot, index int) {
	return t.findNext(hash, selectSlot(hash, len(t))-1)
}

// findNext is findFirst for the slots after previous.
func (t slotTable) findNext(hash uint64, previous int) (slot, index int) {
	for slot = getNextSlot(previous, len(t)); t[slot] != 0; slot = getNextSlot(slot, len(t)) {
		if entry := t[slot] ^ getSlotTag(hash); entry <= maxSlotElements {
			return slot, int(entry) - 1
		}
	}
	return slot, -1
}

func (t slotTable) setSlot(slot int, hash uint64, index int) {
	t[slot] = getSlotTag(hash) | uint32(index+1)
}
