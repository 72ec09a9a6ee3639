package ledger

import (
	"slices"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// prefetchRowCount is the number of rows whose hashes and cache misses are taken together.
const prefetchRowCount = 256

// Execution runs the batches of one block on private copies of what they change.
type Execution struct {
	ledger     *Ledger
	view       *schedule.View
	offenses   OffenseRegistry
	directory  *Directory
	accounts   accountOverlay
	references windowOverlay
	// instructions is the ledger's own set until editInstructions.
	instructions *InstructionSet
	// settledDeadline becomes Update.SettledDeadline.
	settledDeadline types.Time
	// outcomeOffset is 0, except in a Replay, whose results have only the effects.
	outcomeOffset    int
	hasProtocol1Keys bool
	results          *Results
	buffers          executionBuffers
	scheme           types.Scheme
	// costlyActionCounts counts each firm's actions toward maxCostlyActions.
	costlyActionCounts map[types.FirmID]int
	// cycleActionLegCount counts the legs of the cycles that actions have approved or cancelled.
	cycleActionLegCount int
	// scannedNeedCounts counts each firm's otherNeeds toward maxFirmScannedNeeds.
	scannedNeedCounts map[types.FirmID]int
	// openedLegCount counts the legs of the instructions that the block has opened, and firmOpenedLegCounts those of each firm.
	openedLegCount      int
	firmOpenedLegCounts map[types.FirmID]int
}

// executionBuffers is the memory that each committed execution passes to the next.
type executionBuffers struct {
	accountSlots []overlayAccount
	entries      entryList
	rankWords    []rankWord
	changes      []changedAccount
	// rowIDs and rowAccounts are scratch space for one run.
	rowIDs      []types.AccountID
	rowAccounts []*overlayAccount
	// netDebits is scratch space for one instruction.
	netDebits []netDebit
}

// Begin starts the block that view decides. It does not modify the ledger.
func (l *Ledger) Begin(view *schedule.View, offenses OffenseRegistry, scheme types.Scheme) *Execution {
	key := l.deriveOutcomeSaltKey(view.GetHeight())
	execution := &Execution{
		ledger: l, view: view, offenses: offenses, directory: l.directory, instructions: l.instructions, scheme: scheme,
		accounts:   accountOverlay{base: &l.accounts, accountCount: len(l.accounts.records)},
		references: windowOverlay{base: &l.window}, hasProtocol1Keys: l.window.hasProtocol1Keys(),
		results: newResults(key, &view.Context),
	}
	execution.results.isDivisionSalted = view.Protocol >= types.Protocol5
	if view.Protocol >= types.Protocol5 && !l.instructions.hasCycleQueues {
		execution.editInstructions().separateCycleQueues()
	}
	if view.Protocol >= types.Protocol3 {
		execution.expireGroups()
		execution.resetDailySums()
	}
	return execution
}

// detachDirectory gives the execution a directory of its own, which it may modify.
func (e *Execution) detachDirectory() {
	if e.directory == e.ledger.directory {
		e.directory = e.directory.clone()
	}
}

// ExecutePrepared executes the batches of preparation in order, and consumes it. Each gets outcomes, so nothing can fail.
func (e *Execution) ExecutePrepared(preparation *Preparation) {
	if preparation.protocol != e.view.Protocol {
		preparation = Prepare(e.view.Protocol, preparation.batches)
	}
	defer preparation.release()
	batches := preparation.batches
	if len(e.results.batches) == 0 && len(batches) > 0 {
		e.acquireBuffers()
		if len(e.instructions.endedRows) > 0 {
			e.editInstructions()
		}
	}
	for len(batches) > 0 {
		batchCount, rowCount := measureRun(batches)
		e.executeRun(takePrefix(&batches, batchCount), preparation.takeRun(rowCount))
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
	outcomeCount := e.ledger.lastEntryCount * 9 / 8
	e.results.statuses, e.results.creditFirms = slices.Grow(e.results.statuses, outcomeCount), make([]types.FirmID, 0, outcomeCount)
	e.references.entries = resetBuffer(e.buffers.entries, e.ledger.lastEntryCount*entrySize)
}

func (e *Execution) executeRun(batches []*types.Batch, rows preparedRows) {
	first, accounts, remainingRows := e.results.GetOutcomeCount(), e.resolveRowAccounts(batches, len(rows.keys)), rows
	creditFirms := append(e.results.creditFirms, make([]types.FirmID, first+len(rows.keys)-len(e.results.creditFirms))...)
	for row := range rows.keys {
		creditFirms[first+row] = accounts[2*row+1].firm + 1
	}
	e.results.creditFirms = creditFirms
	e.references.prefetchKeys(batches, rows.keys)
	for _, batch := range batches {
		batchRows := remainingRows.takeRows(len(batch.Transfers))
		e.executeBatch(batch, &batchRows, takePrefix(&accounts, 2*len(batch.Transfers)))
	}
	if len(rows.leaves) > 0 && e.results.isOfProtocol4 {
		e.results.addPreparedLeaves(first, &rows)
	}
	e.results.hashLeaves(e.results.GetOutcomeCount())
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

func (e *Execution) executeBatch(batch *types.Batch, rows *preparedRows, accounts []*overlayAccount) {
	first := e.results.GetOutcomeCount()
	statuses := e.results.appendBatch(batch)
	isPlain := batch.Kind != types.ActionBatch && !hasRowOptions(batch)
	switch {
	case !e.useKeys(batch, rows, statuses, first, isPlain):
	case batch.Kind == types.ActionBatch:
		status := types.StatusDuplicateReference
		if keys := e.listActionKeys(batch); !e.isDuplicateAction(batch, keys) {
			status = e.executeAction(batch, first) // It may append effects, which moves statuses.
			e.references.addEntries(keys.listEntries(status, first))
		}
		e.results.statuses[first] = status
	case !isPlain:
		e.executeConditionalBatch(batch, rows, accounts, statuses, first)
	case batch.Kind == types.GroupBatch:
		e.settleAtomically(batch.Transfers, statuses, nil, func(row int) types.Status {
			return e.settleTransfer(&batch.Transfers[row], accounts[2*row], accounts[2*row+1], batch.GetRowFirm(row), false)
		})
	default:
		for row, status := range statuses {
			if status != types.StatusDuplicateReference {
				statuses[row] = e.settleTransfer(&batch.Transfers[row], accounts[2*row], accounts[2*row+1], batch.Signers[0].Firm, false)
			}
		}
	}
}

// useKeys uses the batch's id and, if isPlain, its references, and reports whether the batch executes. If not, statuses
// are final. If so, they mark the rows whose reference was already used.
func (e *Execution) useKeys(batch *types.Batch, rows *preparedRows, statuses []types.Status, first int, isPlain bool) bool {
	e.references.lockTable(2*len(statuses) + 2)
	defer e.references.unlockTable()
	if len(e.references.entries) == 0 && e.view.Protocol != types.Protocol1 {
		e.references.addKey(new(getProtocolMarker(e.view.Protocol, e.view.GetHeight())), first)
	}
	// The id is used even by an unauthorized batch, which must not execute once its key gains the role.
	switch {
	case !e.references.useKey(new(getBatchKey(&batch.ID)), first):
		fillStatuses(statuses, types.StatusRepeatedBatch)
		return false
	case !e.directory.IsAuthorized(batch):
		fillStatuses(statuses, types.StatusUnauthorized)
		return false
	case !isPlain:
		return true
	case batch.Kind == types.GroupBatch:
		return e.useGroupKeys(batch, rows, statuses, first)
	}
	for row := range statuses {
		statuses[row] = types.StatusDuplicateReference
		if e.useRow(&rows.keys[row], rows.findExtendedKey(row), batch, row, first+row) {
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
func (e *Execution) useGroupKeys(batch *types.Batch, rows *preparedRows, statuses []types.Status, first int) bool {
	fillStatuses(statuses, types.StatusGroupRefused)
	keys := make([]rowKey, 0, 2*types.MaxGroupTransfers)
	for row := range statuses {
		earlierKeys := keys
		keys = appendRowKeys(keys, row, &rows.keys[row], rows.findExtendedKey(row))
		for index := len(earlierKeys); index < len(keys); index++ {
			key := &keys[index].windowKey
			if e.isDuplicate(key, batch, row) || slices.ContainsFunc(earlierKeys, func(earlier rowKey) bool { return e.areDuplicates(key, &earlier.windowKey) }) {
				statuses[row] = types.StatusDuplicateReference
			}
		}
	}
	if slices.Contains(statuses, types.StatusDuplicateReference) {
		return false
	}
	for index := range keys {
		e.references.addKey(&keys[index].windowKey, first+keys[index].row)
	}
	return true
}

// settleAtomically calls settleRow for each of transfers, and reverses the earlier ones if one fails. Two keys
// of each of approvedFirms have approved them.
func (e *Execution) settleAtomically(transfers []types.Transfer, statuses []types.Status, approvedFirms []types.FirmID, settleRow func(row int) types.Status) {
	for row := range transfers {
		if statuses[row] = settleRow(row); statuses[row] == types.StatusSettled {
			continue
		}
		for _, transfer := range transfers[:row] {
			// The order does not matter: intermediate values may wrap, and the final ones are exact.
			debit, credit := e.accounts.getAccount(transfer.Debit), e.accounts.getAccount(transfer.Credit)
			credit.balance -= transfer.Amount
			if debit.balance += transfer.Amount; !slices.Contains(approvedFirms, debit.firm) {
				e.addToDailySum(debit.firm, credit.firm, transfer.Asset, -transfer.Amount)
			}
		}
		fillStatuses(statuses[:row], types.StatusGroupFailed)
		fillStatuses(statuses[row+1:], types.StatusGroupFailed)
		return
	}
}

// checkTransfer returns the first cause, other than a threshold and funds, for which firm cannot make transfer, or types.StatusSettled.
func (e *Execution) checkTransfer(transfer *types.Transfer, debit, credit *overlayAccount, firm types.FirmID) types.Status {
	firms := e.directory.Firms
	switch {
	case !debit.isOpen() || !credit.isOpen():
		return types.StatusUnknownAccount
	case debit.firm != firm:
		return types.StatusNotAccountOwner
	case !transfer.Options.IsZero() && !isExpectedPayee(transfer.Options, credit.firm):
		return types.StatusPayeeMismatch
	case firms[firm].Status == FirmSuspended || (firms[credit.firm].Status != FirmActive && credit.firm != firm):
		return types.StatusSuspended
	case debit.assetIndex != credit.assetIndex || e.directory.Assets[debit.assetIndex].Asset != transfer.Asset:
		return types.StatusAssetMismatch
	}
	return types.StatusSettled
}

func isExpectedPayee(options types.RowOptions, owner types.FirmID) bool {
	expected := options.GetFields().CreditFirm
	return expected == nil || *expected == owner
}

// getAvailable returns the balance of account without its reservations.
func (e *Execution) getAvailable(account *accountRecord) types.Amount {
	return account.balance - account.getReserved(e.instructions.reservations)
}

// settleTransfer moves the amount on the authority of firm, or changes nothing and returns the cause.
// isApproved says that two of its keys have approved, so that its threshold does not apply.
func (e *Execution) settleTransfer(transfer *types.Transfer, debit, credit *overlayAccount, firm types.FirmID, isApproved bool) types.Status {
	if status := e.checkTransfer(transfer, debit, credit, firm); status != types.StatusSettled {
		return status
	}
	isLimited := !isApproved && len(e.directory.Firms[firm].Thresholds) > 0
	if isLimited && e.directory.findLimit(firm, credit.firm, transfer.Asset).isExceededBy(transfer.Amount) {
		return types.StatusApprovalRequired
	}
	if e.getAvailable(&debit.accountRecord) < transfer.Amount {
		return types.StatusInsufficientFunds
	}
	// The supply bounds the sum of both balances, so the credit cannot overflow.
	debit.balance -= transfer.Amount
	credit.balance += transfer.Amount
	debit.state, credit.state = overlayModified, overlayModified
	if isLimited {
		e.addToDailySum(firm, credit.firm, transfer.Asset, transfer.Amount)
	}
	return types.StatusSettled
}

// Finish runs the closing step for a block with blockTime, computes the Merkle trees and ends the execution.
func (e *Execution) Finish(blockTime types.Time) *Update {
	e.closeBlock(blockTime)
	if e.directory != e.ledger.directory {
		e.directory.seal()
	}
	update := &Update{
		Results: e.results, Directory: e.directory, Instructions: e.instructions, SettledDeadline: e.settledDeadline,
		ledger: e.ledger, references: e.references, readAccountCount: e.accounts.usedCount,
	}
	var waitGroup sync.WaitGroup
	for _, task := range []func(){
		func() { e.results.GetRoot() },
		func() { e.instructions.seal() },
		func() {
			block := newHeightEntries(e.view.GetHeight(), e.references.entries)
			update.heights = e.ledger.window.getHeightsAfter(block, e.directory.Parameters.ReferenceWindow)
		},
		func() {
			update.digests, update.referenceEntries = e.ledger.addBlockDigests(e.view, e.references.entries, e.results)
		},
	} {
		if e.results.GetOutcomeCount() >= minWorkerChanges && getWorkerLimit() > 1 {
			waitGroup.Go(task)
		} else {
			task()
		}
	}
	update.changes = e.accounts.sortChanges(&e.buffers)
	update.tree = e.ledger.tree.computeUpdate(update.changes, e.accounts.accountCount, e.directory.Assets, e.instructions.reservations)
	waitGroup.Wait()
	e.buffers.accountSlots, e.buffers.entries = e.accounts.slots, e.references.entries
	update.buffers = new(e.buffers)
	return update
}
