package ledger

import (
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// MaxAccounts bounds the accounts of a ledger, closed ones included.
const MaxAccounts = maxSlotElements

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

// accountTable holds the accounts in leaf order, with an index by id.
type accountTable struct {
	records []accountRecord
	slots   slotTable
}

// findSlot returns the slot of id and the index of its record, or the empty slot where it belongs and -1.
func (t *accountTable) findSlot(id types.AccountID) (slot, index int) {
	hash := mixBits(uint64(id))
	slot, index = t.slots.findFirst(hash)
	for index >= 0 && t.records[index].id != id {
		slot, index = t.slots.findNext(hash, slot)
	}
	return slot, index
}

// findIndex returns the index of the record with id.
func (t *accountTable) findIndex(id types.AccountID) (int, bool) {
	_, index := t.findSlot(id)
	return index, index >= 0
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
				loaded += t.slots.loadSlot(mixBits(uint64(t.records[ahead].id)))
			}
			keepLoaded(loaded)
		}
		id := t.records[index].id
		slot, earlier := t.findSlot(id)
		if earlier >= 0 {
			return fmt.Errorf("account %d is listed twice", id)
		}
		t.slots.setSlot(slot, mixBits(uint64(id)), index)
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
	slots   slotTable
	// accountCount includes the accounts that this execution opened.
	accountCount int
}

// reserveAccounts makes room for count more accounts, so that pointers from getAccount stay valid until then.
func (o *accountOverlay) reserveAccounts(count int) {
	if len(o.changes)+count <= cap(o.changes) {
		return
	}
	capacity := max(len(o.changes)+count, 2*cap(o.changes))
	o.changes = append(make([]changedAccount, 0, capacity), o.changes...)
	o.slots = allocateSlots(3 * capacity)
	for index := range o.changes {
		slot, _ := o.findSlot(o.changes[index].id)
		o.slots.setSlot(slot, mixBits(uint64(o.changes[index].id)), index)
	}
}

// findSlot returns the slot of id and its index in changes, or the empty slot where it belongs and -1.
func (o *accountOverlay) findSlot(id types.AccountID) (slot, index int) {
	hash := mixBits(uint64(id))
	slot, index = o.slots.findFirst(hash)
	for index >= 0 && o.changes[index].id != id {
		slot, index = o.slots.findNext(hash, slot)
	}
	return slot, index
}

// prefetchAccounts brings into the cache what getAccount reads for the ids with hashes, which it
// overwrites. Each loop only computes addresses or only loads them, so that the misses overlap.
func (o *accountOverlay) prefetchAccounts(hashes []uint64) {
	var loaded uint32
	for _, hash := range hashes {
		loaded += o.slots.loadSlot(hash)
	}
	var changeIndexes, recordIndexes [2 * prefetchRowCount]int32
	changeCount, newHashes := 0, hashes[:0]
	for _, hash := range hashes {
		if _, index := o.slots.findFirst(hash); index >= 0 {
			changeIndexes[changeCount] = int32(index)
			changeCount++
		} else {
			newHashes = append(newHashes, hash)
		}
	}
	for _, hash := range newHashes {
		loaded += o.base.slots.loadSlot(hash)
	}
	for _, index := range changeIndexes[:changeCount] {
		loaded += uint32(o.changes[index].id)
	}
	for offset, hash := range newHashes {
		_, index := o.base.slots.findFirst(hash)
		recordIndexes[offset] = int32(index)
	}
	for _, index := range recordIndexes[:len(newHashes)] {
		if index >= 0 { // A record can span two cache lines.
			loaded += uint32(o.base.records[index].id) + uint32(o.base.records[index].assetIndex)
		}
	}
	keepLoaded(loaded)
}

// getAccount returns the modifiable copy of the account with id, open or closed, or nil.
func (o *accountOverlay) getAccount(id types.AccountID) *changedAccount {
	slot, index := o.findSlot(id)
	if index >= 0 {
		return &o.changes[index]
	}
	if _, index = o.base.findSlot(id); index < 0 {
		return nil
	}
	return o.insertAccount(slot, &o.base.records[index], index)
}

// openAccount adds a record whose id no account has.
func (o *accountOverlay) openAccount(record *accountRecord) {
	slot, _ := o.findSlot(record.id)
	o.insertAccount(slot, record, o.accountCount)
	o.accountCount++
}

func (o *accountOverlay) insertAccount(slot int, record *accountRecord, index int) *changedAccount {
	o.slots.setSlot(slot, mixBits(uint64(record.id)), len(o.changes))
	o.changes = o.changes[:len(o.changes)+1]
	change := &o.changes[len(o.changes)-1]
	change.accountRecord, change.index = *record, uint32(index)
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
