package ledger

import (
	"container/heap"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// These bound the work at the end of one block, cascades included. The rest is done in the next blocks.
const (
	// MaxExpiredRows is the number of expired rows from which no further entry expires.
	MaxExpiredRows = 16_384
	// MaxRetriedRows is the number of retried rows from which only the firms that have had less than an equal share of
	// it continue.
	MaxRetriedRows = 16_384
	// MaxFirmRetriedRows is the number of retried rows from which a firm is skipped.
	MaxFirmRetriedRows = 8_192
)

// closeBlock runs what depends on the block's own time, after its batches.
func (e *Execution) closeBlock(blockTime types.Time) {
	e.results.beginClosing()
	e.expireEntries(blockTime)
	if e.waiting.byAccount.isEmpty() {
		e.waiting.candidates = nil
	} else {
		e.releaseEntries(GetHorizon(e.view, blockTime))
	}
	e.recordCharges(blockTime)
	e.waiting.editor = nil
}

func (e *Execution) expireEntries(blockTime types.Time) {
	var due []*WaitingEntry
	rowCount := 0
	for _, entry := range e.waiting.byDeadline.getValuesFrom(treeKey{}) {
		if entry.Deadline > blockTime || rowCount >= MaxExpiredRows {
			break
		}
		due, rowCount = append(due, entry), rowCount+len(entry.Rows)
	}
	for chunk := range slices.Chunk(due, prefetchRowCount) {
		e.loadEntryQueues(chunk)
		for _, entry := range chunk {
			e.resolveEntry(entry, verdict{status: types.StatusExpired})
		}
	}
}

// resolveEntry ends entry with a final status.
func (e *Execution) resolveEntry(entry *WaitingEntry, result verdict) {
	if entry.isPendingGroup() {
		e.endGroup(e.loadGroup(entry.Group), result)
	} else {
		e.endEntry(entry, result)
	}
}

// entryHeap is a heap of entries with the oldest on top.
type entryHeap []queueHead

func (h entryHeap) Len() int                  { return len(h) }
func (h entryHeap) Less(left, right int) bool { return h[left].sequence < h[right].sequence }
func (h entryHeap) Swap(left, right int)      { h[left], h[right] = h[right], h[left] }
func (h *entryHeap) Push(head any)            { *h = append(*h, head.(queueHead)) }

func (h *entryHeap) Pop() any {
	entry := (*h)[len(*h)-1].entry
	*h = (*h)[:len(*h)-1]
	return entry
}

// releaseEntries retries the oldest funded entry until none is left. It defers those with a deadline up to horizon,
// and those beyond the budgets.
func (e *Execution) releaseEntries(horizon types.Time) {
	waiting := &e.waiting
	waiting.beginEdit()
	for index := range e.accounts.slots {
		if account := &e.accounts.slots[index]; account.mayHaveQueue && account.state == overlayModified {
			if e.findQueueHead(account).isFunded(account) {
				waiting.candidates = append(waiting.candidates, account.id)
			}
		}
	}
	var funded entryHeap
	var deferred []types.AccountID
	rowCount, firmRowCounts, equalShare := 0, map[types.FirmID]int{}, max(MaxRetriedRows/len(e.directory.Firms), 1)
	for e.pushCandidates(&funded); len(funded) > 0; e.pushCandidates(&funded) {
		entry := heap.Pop(&funded).(*WaitingEntry)
		if head, isFunded := e.findFundedHead(entry.Account); !isFunded || head.entry != entry {
			continue
		}
		firm := e.accounts.resolveAccount(entry.Account).firm
		if count := firmRowCounts[firm]; entry.Deadline <= horizon || count >= MaxFirmRetriedRows || (rowCount >= MaxRetriedRows && count >= equalShare) {
			deferred = append(deferred, entry.Account)
			continue
		}
		rowCount += len(entry.Rows)
		firmRowCounts[firm] += len(entry.Rows)
		e.retryEntry(entry)
	}
	slices.Sort(deferred)
	waiting.candidates = slices.Compact(deferred)
}

// pushCandidates moves the funded entries of the candidate accounts to funded.
func (e *Execution) pushCandidates(funded *entryHeap) {
	for _, account := range e.waiting.candidates {
		if head, isFunded := e.findFundedHead(account); isFunded {
			*funded = append(*funded, head)
			heap.Fix(funded, len(*funded)-1)
		}
	}
	e.waiting.candidates = e.waiting.candidates[:0]
}

// findFundedHead returns the start of the queue of the account with id, and whether the account has its needed balance.
func (e *Execution) findFundedHead(id types.AccountID) (queueHead, bool) {
	e.accounts.reserveAccounts(1)
	account := e.accounts.resolveAccount(id)
	head := e.findQueueHead(account)
	return head, head.isFunded(account)
}

// retryEntry ends entry, or moves it to a queue in which it is not the funded head.
func (e *Execution) retryEntry(entry *WaitingEntry) {
	target := instruction{Conditions: entry.Conditions, isGroup: entry.IsGroup, sequence: entry.sequence}
	revokedRow := slices.IndexFunc(entry.Rows, func(row WaitingRow) bool {
		return e.directory.GetKeyRoles(row.Signer.Firm, row.Signer.Key)&types.RoleSubmit == 0
	})
	if entry.isPendingGroup() {
		group := e.directory.FindGroup(entry.Group)
		missingFirms := e.directory.GetMissingFirms(group, getRowFirms(entry.Rows))
		target.approvals = group.Approvals
		revokedRow = slices.IndexFunc(entry.Rows, func(row WaitingRow) bool { return slices.Contains(missingFirms, row.Signer.Firm) })
	}
	result := verdict{status: types.StatusKeyRevoked, row: revokedRow}
	if revokedRow < 0 {
		target.legs = e.resolveLegs(entry.Rows)
		result = e.settleInstruction(&target)
	}
	if result.status == types.StatusWaiting {
		e.removeEntry(entry)
		e.queueEntry(*entry, result)
		return
	}
	e.resolveEntry(entry, result)
	for index := range entry.Rows {
		e.waiting.candidates = append(e.waiting.candidates, entry.Rows[index].Credit)
	}
}
