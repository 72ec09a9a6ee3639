package ledger

import (
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	accountIndexBits = 27
	// MaxAccounts bounds the accounts of a ledger, closed ones included.
	MaxAccounts = 1<<accountIndexBits - 1
)

// accountRecord is an account in memory. assetIndex indexes Directory.Assets.
type accountRecord struct {
	id         types.AccountID
	balance    types.Amount
	firm       types.FirmID
	assetIndex uint16
	isClosed   bool
}

func (r *accountRecord) toAccount(assets []Asset) types.Account {
	return types.Account{ID: r.id, Firm: r.firm, Asset: assets[r.assetIndex].Asset, Balance: r.balance, IsClosed: r.isClosed}
}

// accountTable holds the accounts in leaf order, with an open-addressing index by id.
type accountTable struct {
	records []accountRecord
	// A slot is 0, or a record's index plus 1 below five tag bits of its id's hash.
	slots []uint32
}

func getAccountTag(hash uint64) uint32 { return uint32(hash>>24) << accountIndexBits }

// findIndex returns the index of the record with id.
func (t *accountTable) findIndex(id types.AccountID) (int, bool) {
	hash := mixBits(uint64(id))
	for slot := selectSlot(hash, len(t.slots)); t.slots[slot] != 0; slot = getNextSlot(slot, len(t.slots)) {
		if entry := t.slots[slot] ^ getAccountTag(hash); entry <= MaxAccounts && t.records[entry-1].id == id {
			return int(entry - 1), true
		}
	}
	return 0, false
}

// loadSlot returns the first slot that findIndex reads for id. Callers use it to prefetch.
func (t *accountTable) loadSlot(id types.AccountID) uint32 {
	return t.slots[selectSlot(mixBits(uint64(id)), len(t.slots))]
}

// loadRecord reads the first record that findIndex compares with id. Callers use it to prefetch.
func (t *accountTable) loadRecord(id types.AccountID) uint32 {
	hash := mixBits(uint64(id))
	for slot := selectSlot(hash, len(t.slots)); t.slots[slot] != 0; slot = getNextSlot(slot, len(t.slots)) {
		if entry := t.slots[slot] ^ getAccountTag(hash); entry <= MaxAccounts {
			return uint32(t.records[entry-1].id) + uint32(t.records[entry-1].assetIndex)
		}
	}
	return 0
}

// indexRecords adds the records from index first on to the slots, and refuses a repeated id.
func (t *accountTable) indexRecords(first int) error {
	if 8*len(t.records) >= 5*len(t.slots) {
		slotCount := 2*len(t.records) + 8
		t.slots, first = allocateArray[uint32](slotCount, slotCount), 0
	}
	for index := first; index < len(t.records); index++ {
		if index%prefetchRowCount == 0 {
			var loaded uint32
			for ahead := index; ahead < min(index+prefetchRowCount, len(t.records)); ahead++ {
				loaded += t.loadSlot(t.records[ahead].id)
			}
			keepLoaded(loaded)
		}
		id := t.records[index].id
		if _, isRepeated := t.findIndex(id); isRepeated {
			return fmt.Errorf("account %d is listed twice", id)
		}
		hash := mixBits(uint64(id))
		slot := selectSlot(hash, len(t.slots))
		for t.slots[slot] != 0 {
			slot = getNextSlot(slot, len(t.slots))
		}
		t.slots[slot] = getAccountTag(hash) | uint32(index+1)
	}
	return nil
}

// changedAccount is an execution's copy of the record at index.
type changedAccount struct {
	accountRecord
	index uint32
}

// accountOverlay holds one execution's copies of the accounts that it has read or opened.
type accountOverlay struct {
	base    *accountTable
	changes []changedAccount
	// A slot is 0 or an index into changes plus 1.
	slots []uint32
	// accountCount includes the accounts that this execution opened.
	accountCount int
}

// reserve makes room for count more accounts, so that pointers from getAccount stay valid until then.
func (o *accountOverlay) reserve(count int) {
	if len(o.changes)+count <= cap(o.changes) {
		return
	}
	capacity := max(len(o.changes)+count, 2*cap(o.changes))
	o.changes = append(make([]changedAccount, 0, capacity), o.changes...)
	o.slots = allocateSlots(3 * capacity)
	for index := range o.changes {
		o.slots[o.findSlot(o.changes[index].id)] = uint32(index + 1)
	}
}

// findSlot returns the slot of id, or the empty slot where it belongs.
func (o *accountOverlay) findSlot(id types.AccountID) int {
	slot := selectSlot(mixBits(uint64(id)), len(o.slots))
	for o.slots[slot] != 0 && o.changes[o.slots[slot]-1].id != id {
		slot = getNextSlot(slot, len(o.slots))
	}
	return slot
}

// loadSlot returns the first slot that findSlot reads for id. Callers use it to prefetch.
func (o *accountOverlay) loadSlot(id types.AccountID) uint32 {
	return o.slots[selectSlot(mixBits(uint64(id)), len(o.slots))]
}

// getAccount returns the modifiable copy of the account with id, open or closed, or nil.
func (o *accountOverlay) getAccount(id types.AccountID) *changedAccount {
	slot := o.findSlot(id)
	if o.slots[slot] != 0 {
		return &o.changes[o.slots[slot]-1]
	}
	index, isFound := o.base.findIndex(id)
	if !isFound {
		return nil
	}
	return o.insertAccount(slot, o.base.records[index], index)
}

func (o *accountOverlay) insertAccount(slot int, record accountRecord, index int) *changedAccount {
	o.changes = o.changes[:len(o.changes)+1]
	o.slots[slot] = uint32(len(o.changes))
	change := &o.changes[len(o.changes)-1]
	change.accountRecord, change.index = record, uint32(index)
	return change
}

// sortChanges returns the changes in leaf order, by a radix sort, and ends the overlay's use.
func (o *accountOverlay) sortChanges() []changedAccount {
	const digitBits = 7
	source, destination := o.changes, make([]changedAccount, len(o.changes))
	for shift := 0; len(source) > 1 && o.accountCount>>shift > 0; shift += digitBits {
		var offsets [1 << digitBits]int
		for index := range source {
			offsets[source[index].index>>shift%(1<<digitBits)]++
		}
		total := 0
		for digit, count := range offsets {
			offsets[digit], total = total, total+count
		}
		for index := range source {
			offset := &offsets[source[index].index>>shift%(1<<digitBits)]
			destination[*offset] = source[index]
			*offset++
		}
		source, destination = destination, source
	}
	o.changes, o.slots = nil, nil
	return source
}
