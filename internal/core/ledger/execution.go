package ledger

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// prefetchRowCount is the number of rows whose hashes and cache misses are taken together.
const prefetchRowCount = 256

// Execution runs the batches of one block on private copies of what they change.
type Execution struct {
	ledger *Ledger
	view   *schedule.View
	// firstUnexpiredHeight is the lowest height for which evidence can still be committed.
	firstUnexpiredHeight types.Height
	directory            *Directory
	accounts             accountOverlay
	references           windowOverlay
	hasProtocol1Keys     bool
	results              *Results
	buffers              executionBuffers
	scheme               types.Scheme
	// signatureActionCounts counts each firm's actions that verify signatures during execution.
	signatureActionCounts map[types.FirmID]int
	waiting               WaitingSet
	queueHeads            map[types.AccountID]queueHead
	// resolutions holds the window's entries for the waiting rows that have ended.
	resolutions entryList
	// charges holds what the block has debited under each debit limit.
	charges map[limitID]types.Amount
	// legs is scratch space for one instruction.
	legs [types.MaxGroupTransfers]leg
}

// executionBuffers is the memory that each committed execution passes to the next.
type executionBuffers struct {
	accountSlots []overlayAccount
	entries      entryList
	rankWords    []rankWord
	changes      []changedAccount
	// rowIDs, rowAccounts and hashes are scratch space for one run.
	rowIDs      []types.AccountID
	rowAccounts []*overlayAccount
	hashes      []types.Hash
}

// Begin starts the block that view decides. It does not modify the ledger.
func (l *Ledger) Begin(view *schedule.View, firstUnexpiredHeight types.Height, scheme types.Scheme) *Execution {
	key := l.deriveSaltKey("zuvaro/outcome-salts/v1", binary.BigEndian.AppendUint64(nil, uint64(view.GetHeight())))
	return &Execution{
		ledger: l, view: view, firstUnexpiredHeight: firstUnexpiredHeight, directory: l.directory, scheme: scheme,
		accounts:   accountOverlay{base: &l.accounts, accountCount: len(l.accounts.records)},
		references: windowOverlay{base: &l.window}, hasProtocol1Keys: l.window.hasProtocol1Keys(),
		results: newResults(key), waiting: *l.GetWaitingSet(),
	}
}

// editDirectory returns the execution's own copy of the directory.
func (e *Execution) editDirectory() *Directory {
	if e.directory == e.ledger.directory {
		e.directory = e.directory.clone()
	}
	return e.directory
}

func (e *Execution) getPosition(outcomeIndex int) types.Position {
	return types.Position{Height: e.view.GetHeight(), Index: uint32(outcomeIndex)}
}

// ExecuteBatches executes batches in order. Each gets outcomes, so nothing can fail.
func (e *Execution) ExecuteBatches(batches []*types.Batch) {
	if len(e.results.batches) == 0 && len(batches) > 0 {
		e.acquireBuffers()
	}
	for len(batches) > 0 {
		// An action ends a run, because it can open accounts and move the overlay's slots.
		batchCount, rowCount := 0, 0
		for hasAction := false; batchCount < len(batches) && rowCount < prefetchRowCount && !hasAction; batchCount++ {
			rowCount, hasAction = rowCount+len(batches[batchCount].Transfers), batches[batchCount].Kind == types.ActionBatch
		}
		e.executeRun(batches[:batchCount], rowCount)
		batches = batches[batchCount:]
	}
	if e.waiting.editor != nil {
		e.waiting.getHash() // Finish then hashes only what changes after this slice.
	}
}

// acquireBuffers takes over the memory of the last committed execution, unless another execution has.
func (e *Execution) acquireBuffers() {
	if spare := e.ledger.spareBuffers.Swap(nil); spare != nil {
		e.buffers = *spare
	}
	slotCount := 3*e.ledger.lastAccountCount + 8*min(e.ledger.lastEntryCount, prefetchRowCount)
	e.accounts.slots = resetBuffer(e.buffers.accountSlots, slotCount)[:slotCount]
	clear(e.accounts.slots)
	e.references.entries = resetBuffer(e.buffers.entries, e.ledger.lastEntryCount*entrySize)
}

func (e *Execution) executeRun(batches []*types.Batch, rowCount int) {
	accounts := e.resolveRowAccounts(batches, rowCount)
	e.loadQueueHeads(accounts)
	referenceHashes := e.hashReferences(batches, rowCount)
	e.references.prefetchKeys(batches, referenceHashes)
	for _, batch := range batches {
		count := len(batch.Transfers)
		e.prefetchWaitingRows(batch, referenceHashes[:count])
		e.executeBatch(batch, referenceHashes[:count], accounts[:2*count])
		referenceHashes, accounts = referenceHashes[count:], accounts[2*count:]
	}
	e.results.hashLeaves()
}

// resolveRowAccounts returns the debit account and the credit account of each row.
func (e *Execution) resolveRowAccounts(batches []*types.Batch, rowCount int) []*overlayAccount {
	e.accounts.reserveAccounts(2 * rowCount)
	ids, accounts := e.buffers.rowIDs[:0], slices.Grow(e.buffers.rowAccounts[:0], 2*rowCount)[:2*rowCount]
	for _, batch := range batches {
		for row := range batch.Transfers {
			ids = append(ids, batch.Transfers[row].Debit, batch.Transfers[row].Credit)
		}
	}
	for first := 0; first < len(ids); first += 2 * prefetchRowCount {
		end := min(first+2*prefetchRowCount, len(ids))
		e.accounts.resolveAccounts(accounts[first:end], ids[first:end])
	}
	e.buffers.rowIDs, e.buffers.rowAccounts = ids, accounts
	return accounts
}

func (e *Execution) executeBatch(batch *types.Batch, referenceHashes []types.Hash, accounts []*overlayAccount) {
	first := e.results.GetOutcomeCount()
	statuses := e.results.appendBatch(batch)
	if !e.useKeys(batch, referenceHashes, statuses, first) {
		return
	}
	e.settleBatch(batch, accounts, statuses, first)
	if statuses = e.results.statuses[first:][:len(statuses)]; slices.Contains(statuses, types.StatusQueueFull) {
		e.releaseReferences(statuses)
	}
}

// releaseReferences takes back the references of the rows with StatusQueueFull. statuses are those of the last batch.
func (e *Execution) releaseReferences(statuses []types.Status) {
	addedCount := 0
	for _, status := range statuses {
		addedCount += toInteger(status != types.StatusDuplicateReference)
	}
	e.references.lockTable(addedCount)
	defer e.references.unlockTable()
	added := e.references.removeLastEntries(addedCount)
	for entry := range addedCount {
		if index := int(added.getOutcomeIndex(entry)); e.results.statuses[index] != types.StatusQueueFull {
			e.references.addKey(added.getKey(entry), index)
		}
	}
}

// settleBatch runs the action, or each row that statuses does not mark as a duplicate. first is the index of statuses[0].
func (e *Execution) settleBatch(batch *types.Batch, accounts []*overlayAccount, statuses []types.Status, first int) {
	firm, isExpired := batch.Signers[0].Firm, batch.Deadline != 0 && e.view.Context.ParentTime >= batch.Deadline
	switch {
	case batch.Kind == types.ActionBatch:
		status := e.executeAction(batch, first) // It may append effects, which moves statuses.
		e.results.statuses[first] = status
	case batch.Kind == types.GroupBatch && !isExpired:
		e.settleRows(batch, 0, len(statuses), accounts, statuses, first)
	default:
		isPlain := !isExpired && !batch.WaitsForFunds && !e.hasDebitLimits(firm)
		for row, status := range statuses {
			switch {
			case status == types.StatusDuplicateReference:
			case isPlain:
				statuses[row] = e.settleTransfer(&batch.Transfers[row], accounts[2*row], accounts[2*row+1], firm)
			case isExpired:
				statuses[row] = types.StatusExpired
			default:
				e.settleRows(batch, row, 1, accounts, statuses, first)
			}
		}
	}
}

// useKeys uses the batch's id and references, and reports whether the batch executes. If not, statuses
// are final. If so, they mark the rows whose reference was already used.
func (e *Execution) useKeys(batch *types.Batch, referenceHashes []types.Hash, statuses []types.Status, first int) bool {
	e.references.lockTable(len(statuses) + 2)
	defer e.references.unlockTable()
	if first == 0 && e.view.Protocol != types.Protocol1 {
		e.references.addKey(new(getProtocol2Marker(e.view.GetHeight())), first)
	}
	// The id is used even by an unauthorized batch, which must not execute once its key gains the role.
	switch {
	case !e.references.useKey(new(getBatchKey(&batch.ID)), first):
		fillStatuses(statuses, types.StatusRepeatedBatch)
		return false
	case !e.directory.isAuthorizedIn(batch, e.view.Protocol):
		fillStatuses(statuses, types.StatusUnauthorized)
		return false
	case batch.Kind == types.ActionBatch:
		statuses[0] = types.StatusDuplicateReference
		return e.useRow(e.getActionKey(batch), batch, 0, first)
	case batch.Kind == types.GroupBatch:
		return e.useGroupKeys(batch, referenceHashes, statuses, first)
	}
	for row := range statuses {
		statuses[row] = types.StatusDuplicateReference
		if e.useRow(getHashKey(&referenceHashes[row]), batch, row, first+row) {
			statuses[row] = types.StatusSettled
		}
	}
	return true
}

func fillStatuses(statuses []types.Status, status types.Status) {
	for index := range statuses {
		statuses[index] = status
	}
}

// useGroupKeys uses all of a group's references or none.
func (e *Execution) useGroupKeys(batch *types.Batch, referenceHashes []types.Hash, statuses []types.Status, first int) bool {
	fillStatuses(statuses, types.StatusGroupRefused)
	var keys [types.MaxGroupTransfers]windowKey
	for row := range statuses {
		keys[row] = *getHashKey(&referenceHashes[row])
		if e.isDuplicate(&keys[row], batch, row) || slices.ContainsFunc(keys[:row], func(earlier windowKey) bool { return e.areDuplicates(&keys[row], &earlier) }) {
			statuses[row] = types.StatusDuplicateReference
		}
	}
	if slices.Contains(statuses, types.StatusDuplicateReference) {
		return false
	}
	for row := range statuses {
		e.references.addKey(&keys[row], first+row)
	}
	return true
}

// Finish closes the block, which has blockTime, computes the Merkle trees and ends the execution.
func (e *Execution) Finish(blockTime types.Time) *Update {
	if e.closeBlock(blockTime); len(e.resolutions) > 0 {
		e.references.lockTable(e.resolutions.getCount() + 1)
		e.visitResolutionKeys(e.references.entries.getCount(), e.references.addKey)
		e.references.unlockTable()
	}
	if e.directory != e.ledger.directory {
		e.directory.seal()
	}
	update := &Update{
		Results: e.results, Directory: e.directory, ledger: e.ledger, references: e.references, readAccountCount: e.accounts.usedCount,
		waiting: new(e.waiting),
	}
	hashOutcomes := func() {
		e.results.GetRoot()
		update.waiting.getHash()
		block := newHeightEntries(e.view.GetHeight(), e.references.entries)
		update.heights = e.ledger.window.getHeightsAfter(block, e.directory.Parameters.ReferenceWindow)
	}
	var waitGroup sync.WaitGroup
	if e.results.GetOutcomeCount() >= minWorkerChanges && getWorkerLimit() > 1 {
		waitGroup.Go(hashOutcomes)
	} else {
		hashOutcomes()
	}
	update.changes = e.accounts.sortChanges(&e.buffers)
	update.tree = e.ledger.tree.computeUpdate(update.changes, e.accounts.accountCount, e.directory.Assets)
	waitGroup.Wait()
	e.buffers.accountSlots, e.buffers.entries = e.accounts.slots, e.references.entries
	update.buffers = new(e.buffers)
	return update
}
