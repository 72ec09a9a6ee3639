package ledger

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Closing a block delays its confirm, and a lookup in a large tree costs several cache misses. So an execution finds the
// heads of the queues while slices arrive, and leaves the heads that it ends in the indexes for the next one to delete.

// queueHead is an execution's cache of the start of one queue.
type queueHead struct {
	// entry is nil for an empty queue. neededBalance and sequence are copies of its fields.
	entry         *WaitingEntry
	neededBalance types.Amount
	sequence      uint64
	// isLast is set only if no entry follows.
	isLast bool
}

func (h queueHead) isFunded(account *overlayAccount) bool {
	return h.entry != nil && account.balance >= h.neededBalance
}

// cacheQueueHead records entry, which may be nil, as the oldest of account.
func (e *Execution) cacheQueueHead(account types.AccountID, entry *WaitingEntry, isLast bool) (head queueHead) {
	if entry != nil {
		head = queueHead{entry, entry.NeededBalance, entry.sequence, isLast}
	}
	if e.queueHeads == nil {
		e.queueHeads = map[types.AccountID]queueHead{}
	}
	e.queueHeads[account] = head
	return head
}

// loadQueueHead caches the first entry of account whose sequence is at least firstSequence.
func (e *Execution) loadQueueHead(account types.AccountID, firstSequence uint64) queueHead {
	entry := e.waiting.findQueued(account, firstSequence)
	return e.cacheQueueHead(account, entry, entry != nil && e.waiting.findQueued(account, entry.sequence+1) == nil)
}

// findQueueHead returns the start of the queue of account.
func (e *Execution) findQueueHead(account *overlayAccount) queueHead {
	if !account.mayHaveQueue {
		return queueHead{}
	}
	head, isCached := e.queueHeads[account.id]
	if !isCached {
		head = e.loadQueueHead(account.id, 0)
	}
	account.mayHaveQueue = head.entry != nil
	return head
}

// loadQueueHeads caches the heads of accounts.
func (e *Execution) loadQueueHeads(accounts []*overlayAccount) {
	if e.waiting.byAccount.isEmpty() {
		return
	}
	for chunk := range slices.Chunk(accounts, prefetchRowCount) {
		keys := make([]treeKey, 0, prefetchRowCount)
		for _, account := range chunk {
			if account.mayHaveQueue {
				keys = append(keys, treeKey{high: uint64(account.id)})
			}
		}
		e.waiting.byAccount.prefetchKeys(keys)
		for _, account := range chunk {
			e.findQueueHead(account)
		}
	}
}

// loadEntryQueues caches the heads of the accounts in which at most prefetchRowCount entries wait.
func (e *Execution) loadEntryQueues(entries []*WaitingEntry) {
	ids, accounts := make([]types.AccountID, len(entries)), make([]*overlayAccount, len(entries))
	for index, entry := range entries {
		ids[index] = entry.Account
	}
	e.accounts.reserveAccounts(len(ids))
	e.accounts.resolveAccounts(accounts, ids)
	e.loadQueueHeads(accounts)
}

// prefetchWaitingRows prepares the lookups of the references of batch, which have referenceHashes, and the insertions of its rows.
func (e *Execution) prefetchWaitingRows(batch *types.Batch, referenceHashes []types.Hash) {
	if e.waiting.byReference.isEmpty() || e.waiting.GetRowCount(batch.Signers[0].Firm) == 0 {
		return
	}
	keys := make([]treeKey, len(referenceHashes))
	for row := range keys {
		keys[row] = getHashKey(&referenceHashes[row]).toTreeKey()
	}
	if e.waiting.byReference.prefetchKeys(keys); batch.WaitsForFunds {
		for row := range keys {
			keys[row] = treeKey{uint64(batch.Transfers[row].Debit), e.waiting.lastSequence}
		}
		e.waiting.byAccount.prefetchKeys(keys)
	}
}

// queueEntry adds entry to the queue that result, which has StatusWaiting, names. The overlay has that account.
func (e *Execution) queueEntry(entry WaitingEntry, result verdict) {
	entry.isQueued, entry.Account, entry.NeededBalance = true, entry.Rows[result.row].Debit, result.neededBalance
	account := e.accounts.resolveAccount(entry.Account)
	if head := e.findQueueHead(account); head.entry == nil || entry.sequence < head.sequence {
		e.cacheQueueHead(account.id, &entry, head.entry == nil)
	} else if head.isLast {
		e.cacheQueueHead(account.id, head.entry, false)
	}
	account.mayHaveQueue, account.state = true, overlayModified
	e.waiting.deleteStaleEntries()
	e.waiting.addEntry(&entry)
}

// removeEntry removes entry from the waiting set. A stale entry is always older than the cached head of its account.
func (e *Execution) removeEntry(entry *WaitingEntry) {
	if e.waiting.removeEntry(entry); !entry.isQueued {
		return
	}
	switch head := e.queueHeads[entry.Account]; {
	case head.entry != entry || !e.results.isClosing:
		e.waiting.deleteStaleEntries()
		delete(e.queueHeads, entry.Account)
	case head.isLast:
		e.cacheQueueHead(entry.Account, nil, false)
	default:
		e.loadQueueHead(entry.Account, entry.sequence+1)
	}
}
