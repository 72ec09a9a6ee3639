package ledger

import (
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Replay applies the stored results of committed blocks to a ledger in place. It checks no rule of a
// transfer, and updates neither the account tree nor the window's table until Finish, before which the
// ledger must not be read. Only the roots after Finish show that the results were right.
type Replay struct {
	ledger *Ledger
	// entries, ids and amounts are scratch space. Each amount is added to the account with the same index in ids.
	entries entryList
	ids     []types.AccountID
	amounts []types.Amount
}

// BeginReplay starts a replay. After any error of it, the ledger is unusable.
func (l *Ledger) BeginReplay() *Replay { return &Replay{ledger: l} }

// ApplyResults applies the results of the block that execution was begun for, and returns the
// directory after its batches. The caller passes that, after convictions and cutoff, to SetDirectory.
func (r *Replay) ApplyResults(execution *Execution, results *Results) (*Directory, error) {
	r.entries = r.entries[:0]
	for batchIndex, batch := range results.GetBatches() {
		first, count := results.GetRangeAt(batchIndex)
		if err := r.applyBatch(execution, batch, results.statuses[first:first+count], first); err != nil {
			return nil, err
		}
	}
	if err := r.addAmounts(); err != nil {
		return nil, err
	}
	if execution.directory != r.ledger.directory {
		execution.directory.seal()
	}
	block := heightEntries{height: execution.view.GetHeight(), entries: slices.Clone(r.entries), hash: crypto.HashBytes(r.entries)}
	r.ledger.window.heights = r.ledger.window.getHeightsAfter(block, execution.directory.Parameters.ReferenceWindow)
	return execution.directory, nil
}

// SetDirectory ends the block.
func (r *Replay) SetDirectory(directory *Directory) { r.ledger.directory = directory }

// applyBatch has the effects of Execution.executeBatch, given the statuses that it produced.
func (r *Replay) applyBatch(execution *Execution, batch *types.Batch, statuses []types.Status, first int) error {
	if statuses[0] == types.StatusRepeatedBatch {
		return nil
	}
	r.entries = r.entries.appendEntry(new(getBatchKey(&batch.ID)), first)
	switch {
	case statuses[0] == types.StatusUnauthorized && !execution.directory.IsAuthorized(batch):
	case batch.Kind != types.TransferBatch && slices.Contains(statuses, types.StatusDuplicateReference):
	case batch.Kind == types.ActionBatch:
		r.entries = r.entries.appendEntry(new(getReferenceKey(batch.Signers[0].Firm, batch.ActionReference)), first)
		if statuses[0] == types.StatusSettled {
			return r.repeatAction(execution, batch, first)
		}
	default:
		referenceHashes := execution.hashReferences([]*types.Batch{batch}, len(statuses))
		for row, status := range statuses {
			if status != types.StatusDuplicateReference {
				r.entries = r.entries.appendEntry(new(truncateReferenceHash(&referenceHashes[row])), first+row)
			}
			if transfer := &batch.Transfers[row]; status == types.StatusSettled {
				r.ids, r.amounts = append(r.ids, transfer.Debit, transfer.Credit), append(r.amounts, -transfer.Amount, transfer.Amount)
			}
		}
	}
	if len(r.ids) < prefetchRowCount {
		return nil
	}
	return r.addAmounts()
}

// addAmounts applies the pending amounts. The first two loops only load, so that their cache misses overlap.
func (r *Replay) addAmounts() error {
	table := &r.ledger.accounts
	var loaded uint32
	for _, id := range r.ids {
		loaded += table.slots.loadSlot(mixBits(uint64(id)))
	}
	for _, id := range r.ids {
		if _, index := table.slots.findFirst(mixBits(uint64(id))); index >= 0 {
			loaded += uint32(table.records[index].id)
		}
	}
	keepLoaded(loaded)
	for offset, id := range r.ids {
		index, isFound := table.findIndex(id)
		if !isFound {
			return fmt.Errorf("a settled transfer names the unknown account %d", id)
		}
		table.records[index].balance += r.amounts[offset]
	}
	r.ids, r.amounts = r.ids[:0], r.amounts[:0]
	return nil
}

// repeatAction executes a settled action again, because results do not hold changes of the directory.
func (r *Replay) repeatAction(execution *Execution, batch *types.Batch, outcomeIndex int) error {
	if err := r.addAmounts(); err != nil {
		return err
	}
	execution.accounts = accountOverlay{base: &r.ledger.accounts, accountCount: len(r.ledger.accounts.records)}
	if refusal := execution.newActionExecution(batch, outcomeIndex).executePayload(batch.Action); refusal != nil {
		return fmt.Errorf("the settled action at index %d is refused: %s", outcomeIndex, refusal.Reason)
	}
	r.ledger.applyAccounts(execution.accounts.changes, execution.accounts.accountCount)
	return nil
}

// Finish rebuilds the account tree and the window's table.
func (r *Replay) Finish() {
	l := r.ledger
	l.tree.buildLevels(l.directory.Assets)
	heights := l.window.heights
	l.window = referenceWindow{}
	initializeWindow(&l.window, heights, len(l.accounts.records))
}
