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
	// hasReservation and mayHaveQueue spare all other accounts a lookup in the InstructionSet, from which they are derived.
	hasReservation, mayHaveQueue bool
}

func (r *accountRecord) getReserved(reservations orderedIndex) types.Amount {
	if !r.hasReservation {
		return 0
	}
	return getReserved(reservations, r.id)
}

func (r *accountRecord) toAccount(assets []Asset, reservations orderedIndex) types.Account {
	return types.Account{ID: r.id, Firm: r.firm, Asset: assets[r.assetIndex].Asset, Balance: r.balance, Reserved: r.getReserved(reservations), IsClosed: r.isClosed}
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
		t.slots, first = make([]uint32, slotCount), 0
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
