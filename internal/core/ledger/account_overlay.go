package ledger

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// changedAccount is an execution's copy of the record at index.
type changedAccount struct {
	accountRecord
	index uint32
}

type overlayState uint8

const (
	overlayEmpty overlayState = iota
	// overlayUnknown marks an id that no account has.
	overlayUnknown
	overlayRead
	overlayModified
)

// overlayAccount is a slot of an accountOverlay. It fills half of a cache line.
type overlayAccount struct {
	accountRecord
	index uint32
	state overlayState
}

func (a *overlayAccount) isOpen() bool { return a.state >= overlayRead && !a.isClosed }

// accountOverlay holds one execution's copies of the accounts that it has read or opened.
type accountOverlay struct {
	base *accountTable
	// slots is an open-addressing table, of which usedCount and at most half are used.
	slots     []overlayAccount
	usedCount int
	// accountCount includes the accounts that this execution opened.
	accountCount int
}

// reserveAccounts makes room for count more ids, so that pointers to accounts stay valid until then.
func (o *accountOverlay) reserveAccounts(count int) {
	if 2*(o.usedCount+count) <= len(o.slots) {
		return
	}
	oldSlots, slotCount := o.slots, 4*o.usedCount+2*count
	o.slots = make([]overlayAccount, slotCount)
	clear(o.slots) // A page that is read before it is written takes two page faults.
	for index := range oldSlots {
		if account := &oldSlots[index]; account.state != overlayEmpty {
			*o.findSlot(account.id) = *account
		}
	}
}

// findSlot returns the slot of id, or the empty slot where it belongs.
func (o *accountOverlay) findSlot(id types.AccountID) *overlayAccount {
	for index := selectSlot(mixBits(uint64(id)), len(o.slots)); ; index = getNextSlot(index, len(o.slots)) {
		if slot := &o.slots[index]; toInteger(slot.id == id)|toInteger(slot.state == overlayEmpty) != 0 {
			return slot
		}
	}
}

// resolveAccounts sets accounts[i] to the slot of ids[i], for at most 2*prefetchRowCount ids. Each loop
// only computes addresses or only loads them, so that the cache misses overlap.
func (o *accountOverlay) resolveAccounts(accounts []*overlayAccount, ids []types.AccountID) {
	for offset, id := range ids {
		accounts[offset] = &o.slots[selectSlot(mixBits(uint64(id)), len(o.slots))]
	}
	var loaded uint32
	for _, account := range accounts {
		loaded += account.index
	}
	keepLoaded(loaded)
	var added [2 * prefetchRowCount]*overlayAccount
	var addedIDs [2 * prefetchRowCount]types.AccountID
	addedCount := 0
	for offset, id := range ids {
		account := o.findSlot(id)
		accounts[offset], added[addedCount], addedIDs[addedCount] = account, account, id
		addedCount += toInteger(account.state == overlayEmpty)
		account.id, account.state = id, account.state+overlayState(toInteger(account.state == overlayEmpty))
	}
	o.usedCount += addedCount
	o.loadAccounts(added[:addedCount], addedIDs[:addedCount])
}

// loadAccounts copies the committed records of ids, where they exist, into their new slots, accounts.
func (o *accountOverlay) loadAccounts(accounts []*overlayAccount, ids []types.AccountID) {
	var indexes [2 * prefetchRowCount]int32
	o.base.findIndexes(indexes[:], ids)
	for offset, account := range accounts {
		if index := indexes[offset]; index >= 0 {
			account.accountRecord, account.index, account.state = o.base.records[index], uint32(index), overlayRead
		}
	}
}

// resolveAccount returns the slot of id.
func (o *accountOverlay) resolveAccount(id types.AccountID) *overlayAccount {
	account := o.findSlot(id)
	if account.state == overlayEmpty {
		account.id, account.state = id, overlayUnknown
		o.usedCount++
		o.loadAccounts([]*overlayAccount{account}, []types.AccountID{id})
	}
	return account
}

// peekAccount returns the record of an existing account, which must not be modified. It takes no slot, so pointers to accounts stay valid.
func (o *accountOverlay) peekAccount(id types.AccountID) *accountRecord {
	if account := o.findSlot(id); account.state != overlayEmpty {
		return &account.accountRecord
	}
	var indexes [1]int32
	o.base.findIndexes(indexes[:], []types.AccountID{id})
	return &o.base.records[indexes[0]]
}

// getAccount returns the modifiable copy of the account with id, open or closed, or nil.
func (o *accountOverlay) getAccount(id types.AccountID) *accountRecord {
	account := o.resolveAccount(id)
	if account.state == overlayUnknown {
		return nil
	}
	account.state = overlayModified
	return &account.accountRecord
}

// openAccount adds a record whose id no account has.
func (o *accountOverlay) openAccount(record *accountRecord) {
	*o.resolveAccount(record.id) = overlayAccount{*record, uint32(o.accountCount), overlayModified}
	o.accountCount++
}

// rankWord has a bit for each of 32 leaves, and counts the set bits of the words before it.
type rankWord struct{ bits, rank uint32 }

// minWordsToCompare is the number of rankWords for each change from which a comparison sort is faster.
const minWordsToCompare = 64

// sortChanges returns the modified accounts in leaf order, in buffers, and ends the overlay's use.
func (o *accountOverlay) sortChanges(buffers *executionBuffers) []changedAccount {
	modifiedCount := 0
	for index := range o.slots {
		account := &o.slots[index]
		o.slots[modifiedCount] = *account
		modifiedCount += toInteger(account.state == overlayModified)
	}
	buffers.changes = resetBuffer(buffers.changes, modifiedCount)[:modifiedCount]
	modified, changes, wordCount := o.slots[:modifiedCount], buffers.changes, o.accountCount/32+1
	if modifiedCount <= wordCount/minWordsToCompare {
		for index := range modified {
			changes[index] = changedAccount{modified[index].accountRecord, modified[index].index}
		}
		slices.SortFunc(changes, func(left, right changedAccount) int { return cmp.Compare(left.index, right.index) })
		return changes
	}
	buffers.rankWords = resetBuffer(buffers.rankWords, wordCount)[:wordCount]
	rankAccounts(buffers.rankWords, modified)
	for index := range modified {
		account := &modified[index]
		word := buffers.rankWords[account.index/32]
		change := &changes[int(word.rank)+bits.OnesCount32(word.bits&(1<<(account.index%32)-1))]
		change.accountRecord, change.index = account.accountRecord, account.index
	}
	return changes
}

// rankAccounts fills words for the leaves of accounts.
func rankAccounts(words []rankWord, accounts []overlayAccount) {
	clear(words)
	for index := range accounts {
		words[accounts[index].index/32].bits |= 1 << (accounts[index].index % 32)
	}
	rank := 0
	for index := range words {
		words[index].rank = uint32(rank)
		rank += bits.OnesCount32(words[index].bits)
	}
}
