package ledger

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/schedule"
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
	results              *Results
	// hashes is scratch space for reference preimages and their digests.
	hashes []types.Hash
	scheme types.Scheme
	// signatureActionCounts counts each firm's actions that verify signatures during execution.
	signatureActionCounts map[types.FirmID]int
}

// Begin starts the block that view decides. It does not modify the ledger.
func (l *Ledger) Begin(view *schedule.View, firstUnexpiredHeight types.Height, scheme types.Scheme) *Execution {
	key := l.deriveSaltKey("zuvaro/outcome-salts/v1", binary.BigEndian.AppendUint64(nil, uint64(view.GetHeight())))
	return &Execution{
		ledger: l, view: view, firstUnexpiredHeight: firstUnexpiredHeight, directory: l.directory, scheme: scheme,
		accounts:   accountOverlay{base: &l.accounts, accountCount: len(l.accounts.records)},
		references: windowOverlay{base: &l.window},
		results:    newResults(key),
	}
}

// ExecuteBatches executes batches in order. Each gets outcomes, so nothing can fail.
func (e *Execution) ExecuteBatches(batches []*types.Batch) {
	if len(e.results.batches) == 0 {
		e.accounts.reserveAccounts(e.ledger.lastChangeCount * 5 / 4)
		e.references.reserveKeys(e.ledger.lastEntryCount * 5 / 4)
		e.results.leaves = make([]types.Hash, 0, e.ledger.lastEntryCount*5/4)
	}
	for len(batches) > 0 {
		batchCount, rowCount := 0, 0
		for ; batchCount < len(batches) && rowCount < prefetchRowCount; batchCount++ {
			rowCount += len(batches[batchCount].Transfers)
		}
		e.executeRun(batches[:batchCount], rowCount)
		batches = batches[batchCount:]
	}
}

func (e *Execution) executeRun(batches []*types.Batch, rowCount int) {
	referenceHashes := e.hashReferences(batches, rowCount)
	e.accounts.reserveAccounts(2*rowCount + 1)
	e.references.reserveKeys(rowCount + len(batches))
	e.prefetchState(batches, referenceHashes)
	for _, batch := range batches {
		e.executeBatch(batch, referenceHashes[:len(batch.Transfers)])
		referenceHashes = referenceHashes[len(batch.Transfers):]
	}
	e.results.hashLeaves()
}

// hashReferences returns the hash of each row's firm and reference.
func (e *Execution) hashReferences(batches []*types.Batch, rowCount int) []types.Hash {
	e.hashes = slices.Grow(e.hashes[:0], 3*rowCount)[:3*rowCount]
	preimages, digests := e.hashes[:2*rowCount], e.hashes[2*rowCount:]
	next := 0
	for _, batch := range batches {
		for row := range batch.Transfers {
			putReferencePreimage(&preimages[next], &preimages[next+1], batch.GetRowFirm(row), batch.Transfers[row].Reference)
			next += 2
		}
	}
	crypto.HashPairs(digests, preimages)
	return digests
}

// prefetchState brings the buckets, slots and records that the rows need into the cache.
func (e *Execution) prefetchState(batches []*types.Batch, referenceHashes []types.Hash) {
	var loaded uint32
	for index := range referenceHashes {
		loaded += e.references.loadKey((*windowKey)(referenceHashes[index][:]))
	}
	for _, batch := range batches {
		loaded += e.references.loadKey((*windowKey)(batch.ID[:]))
	}
	keepLoaded(loaded)
	hashes := make([]uint64, 0, 2*prefetchRowCount)
	for _, batch := range batches {
		for row := range batch.Transfers {
			if len(hashes) == cap(hashes) {
				e.accounts.prefetchAccounts(hashes)
				hashes = hashes[:0]
			}
			hashes = append(hashes, mixBits(uint64(batch.Transfers[row].Debit)), mixBits(uint64(batch.Transfers[row].Credit)))
		}
	}
	e.accounts.prefetchAccounts(hashes)
}

func (e *Execution) executeBatch(batch *types.Batch, referenceHashes []types.Hash) {
	e.accounts.reserveAccounts(2 * len(batch.Transfers))
	e.references.reserveKeys(len(batch.Transfers) + 2)
	first := e.results.GetOutcomeCount()
	statuses := e.results.appendBatch(batch)
	// The id is used even by an unauthorized batch, which must not execute once its key gains the role.
	switch {
	case !e.references.useKey(new(getBatchKey(&batch.ID)), first):
		fillStatuses(statuses, types.StatusRepeatedBatch)
	case !e.directory.IsAuthorized(batch):
		fillStatuses(statuses, types.StatusUnauthorized)
	case batch.Kind == types.ActionBatch:
		status := e.executeAction(batch, first) // It may append effects, which moves statuses.
		e.results.statuses[first] = status
	case batch.Kind == types.GroupBatch:
		e.executeGroup(batch, referenceHashes, statuses, first)
	default:
		for row := range batch.Transfers {
			statuses[row] = types.StatusDuplicateReference
			if e.references.useKey(new(truncateReferenceHash(&referenceHashes[row])), first+row) {
				statuses[row] = e.settleTransfer(&batch.Transfers[row], batch.Signers[0].Firm, false)
			}
		}
	}
}

func fillStatuses(statuses []types.Status, status types.Status) {
	for index := range statuses {
		statuses[index] = status
	}
}

// executeGroup uses all of the group's references or none, and settles all of its rows or none.
func (e *Execution) executeGroup(batch *types.Batch, referenceHashes []types.Hash, statuses []types.Status, first int) {
	fillStatuses(statuses, types.StatusGroupRefused)
	var keys [types.MaxGroupTransfers]windowKey
	for row := range statuses {
		keys[row] = truncateReferenceHash(&referenceHashes[row])
		if _, isFree := e.references.findFreeSlot(&keys[row]); !isFree || slices.Contains(keys[:row], keys[row]) {
			statuses[row] = types.StatusDuplicateReference
		}
	}
	if slices.Contains(statuses, types.StatusDuplicateReference) {
		return
	}
	for row := range statuses {
		e.references.useKey(&keys[row], first+row)
	}
	e.settleAtomically(batch.Transfers, statuses, func(row int) types.Status {
		return e.settleTransfer(&batch.Transfers[row], batch.GetRowFirm(row), false)
	})
}

// settleAtomically calls settleRow for each of transfers, and reverses the earlier ones if one fails.
func (e *Execution) settleAtomically(transfers []types.Transfer, statuses []types.Status, settleRow func(row int) types.Status) {
	for row := range transfers {
		if statuses[row] = settleRow(row); statuses[row] == types.StatusSettled {
			continue
		}
		for _, transfer := range transfers[:row] {
			// The order does not matter: intermediate values may wrap, and the final ones are exact.
			e.accounts.getAccount(transfer.Credit).balance -= transfer.Amount
			e.accounts.getAccount(transfer.Debit).balance += transfer.Amount
		}
		fillStatuses(statuses[:row], types.StatusGroupFailed)
		fillStatuses(statuses[row+1:], types.StatusGroupFailed)
		return
	}
}

// settleTransfer moves the amount on the authority of firm, or changes nothing and returns the cause.
// isApproved says that the firm's approval threshold has been met already.
func (e *Execution) settleTransfer(transfer *types.Transfer, firm types.FirmID, isApproved bool) types.Status {
	debit, credit := e.accounts.getAccount(transfer.Debit), e.accounts.getAccount(transfer.Credit)
	firms := e.directory.Firms
	switch {
	case debit == nil || credit == nil || debit.isClosed || credit.isClosed:
		return types.StatusUnknownAccount
	case debit.firm != firm:
		return types.StatusNotAccountOwner
	case firms[firm].Status == FirmSuspended || (credit.firm != firm && firms[credit.firm].Status != FirmActive):
		return types.StatusSuspended
	case debit.assetIndex != credit.assetIndex || e.directory.Assets[debit.assetIndex].Asset != transfer.Asset:
		return types.StatusAssetMismatch
	case !isApproved && firms[firm].IsAboveThreshold(transfer.Asset, transfer.Amount):
		return types.StatusApprovalRequired
	case debit.balance < transfer.Amount:
		return types.StatusInsufficientFunds
	}
	// The supply bounds the sum of both balances, so the credit cannot overflow.
	debit.balance -= transfer.Amount
	credit.balance += transfer.Amount
	return types.StatusSettled
}

// Finish computes the Merkle trees and ends the execution.
func (e *Execution) Finish() *Update {
	if e.directory != e.ledger.directory {
		e.directory.seal()
	}
	update := &Update{Results: e.results, Directory: e.directory, ledger: e.ledger}
	hashOutcomes := func() {
		e.results.GetRoot()
		update.added = slices.Clone(e.references.entries)
		block := heightEntries{height: e.view.GetHeight(), entries: update.added, hash: crypto.HashBytes(update.added)}
		update.heights = e.ledger.window.getHeightsAfter(block, e.directory.Parameters.ReferenceWindow)
	}
	var waitGroup sync.WaitGroup
	if e.results.GetOutcomeCount() >= minWorkerChanges && getWorkerLimit() > 1 {
		waitGroup.Go(hashOutcomes)
	} else {
		hashOutcomes()
	}
	update.changes = e.accounts.sortChanges()
	update.tree = e.ledger.tree.computeUpdate(update.changes, e.accounts.accountCount, e.directory.Assets)
	waitGroup.Wait()
	e.references, e.hashes = windowOverlay{}, nil
	return update
}
