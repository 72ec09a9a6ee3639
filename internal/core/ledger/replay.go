package ledger

import (
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Replay applies the stored results of committed blocks to a ledger in place. It checks no rule of a
// transfer, and updates neither the account tree nor the window's table until Finish, before which the
// ledger must not be read. Only the roots after Finish show that the results were right.
type Replay struct {
	ledger     *Ledger
	lastHeight types.Height
	// entries, ids and amounts are scratch space. Each amount is added to the account with the same index in ids.
	entries entryList
	ids     []types.AccountID
	amounts []types.Amount
	indexes []int32
	// changedAccounts has a bit for each record index, which is set if the replay has written that record.
	changedAccounts []uint64
	// queueAccounts holds the accounts with mayHaveQueue that the current block has changed.
	queueAccounts []types.AccountID
}

// BeginReplay starts a replay that must end at lastHeight. After any error of it, the ledger is unusable.
func (l *Ledger) BeginReplay(lastHeight types.Height) *Replay {
	return &Replay{ledger: l, lastHeight: lastHeight, changedAccounts: make([]uint64, len(l.accounts.records)/64+1)}
}

// ApplyResults applies the results of the block that execution was begun for, and returns the
// directory after its batches. The caller passes that, after convictions and cutoff, to SetDirectory.
func (r *Replay) ApplyResults(execution *Execution, results *Results, blockTime types.Time) (*Directory, error) {
	r.entries, r.queueAccounts = r.entries[:0], r.queueAccounts[:0]
	if len(results.batches) == 0 { // The execution has expired the groups, which deriveDivision cannot tell from posts.
		results.setClosingIndex(min(execution.results.GetOutcomeCount(), results.GetOutcomeCount()))
	}
	for batchIndex, batch := range results.GetBatches() {
		first, count := results.GetRangeAt(batchIndex)
		statuses := results.statuses[first : first+count]
		if execution.view.Protocol >= types.Protocol4 || !hasExpiredAt(r.lastHeight, execution.view.GetHeight(), execution.directory) {
			r.appendKeys(execution, batch, statuses, first)
		}
		if err := r.settleBatch(execution, batch, statuses, first); err != nil {
			return nil, err
		}
	}
	if err := r.addAmounts(); err != nil {
		return nil, err
	}
	if err := r.closeBlock(execution, results, blockTime); err != nil {
		return nil, err
	}
	if execution.directory != r.ledger.directory {
		execution.directory.seal()
	}
	r.ledger.digests, _ = r.ledger.addBlockDigests(execution.view, r.entries, results)
	if hasExpiredAt(r.lastHeight, execution.view.GetHeight(), execution.directory) {
		r.entries = r.entries[:0]
	}
	block := newHeightEntries(execution.view.GetHeight(), r.entries)
	r.ledger.window.heights = r.ledger.window.getHeightsAfter(block, execution.directory.Parameters.ReferenceWindow)
	return execution.directory, nil
}

// SetDirectory ends the block.
func (r *Replay) SetDirectory(directory *Directory) { r.ledger.directory = directory }

// hasExpiredAt reports whether the keys of height have left the window once lastHeight is committed.
func hasExpiredAt(lastHeight, height types.Height, directory *Directory) bool {
	return height+types.Height(directory.Parameters.ReferenceWindow) <= lastHeight
}

// appendKeys appends the entries that Execution.executeBatch added when it produced statuses.
func (r *Replay) appendKeys(execution *Execution, batch *types.Batch, statuses []types.Status, first int) {
	if len(r.entries) == 0 && execution.view.Protocol != types.Protocol1 {
		r.entries = r.entries.appendEntry(new(getProtocolMarker(execution.view.Protocol, execution.view.GetHeight())), first)
	}
	if statuses[0] == types.StatusRepeatedBatch {
		return
	}
	r.entries = r.entries.appendEntry(new(getBatchKey(&batch.ID)), first)
	switch {
	case statuses[0] == types.StatusUnauthorized && !execution.directory.IsAuthorized(batch):
	case batch.Kind != types.TransferBatch && slices.Contains(statuses, types.StatusDuplicateReference):
	case batch.Kind == types.ActionBatch:
		r.entries = append(r.entries, execution.listActionKeys(batch).listEntries(statuses[0], first)...)
	default:
		prepared := prepareKeys(execution.view.Protocol, []*types.Batch{batch})
		defer prepared.release()
		for row, status := range statuses {
			if status == types.StatusDuplicateReference || status == types.StatusQueueFull {
				continue
			}
			r.entries = r.entries.appendEntry(&prepared.rows.keys[row], first+row)
			if extendedKey := prepared.rows.findExtendedKey(row); extendedKey != nil {
				r.entries = r.entries.appendEntry(extendedKey, first+row)
			}
		}
	}
}

// settleBatch applies the action or the transfers that statuses show as settled.
func (r *Replay) settleBatch(execution *Execution, batch *types.Batch, statuses []types.Status, first int) error {
	if batch.Kind == types.ActionBatch && statuses[0].IsAccepted() {
		return r.repeatAction(execution, batch, first)
	}
	hasWaitingRow := slices.Contains(statuses, types.StatusWaiting)
	for row := range batch.Transfers {
		if transfer := &batch.Transfers[row]; statuses[row] == types.StatusSettled {
			r.ids, r.amounts = append(r.ids, transfer.Debit, transfer.Credit), append(r.amounts, -transfer.Amount, transfer.Amount)
			firm := batch.GetRowFirm(row)
			if int(firm) >= len(execution.directory.Firms) {
				return fmt.Errorf("a settled transfer names the unknown firm %d", firm)
			}
			if hasWaitingRow || !execution.directory.Firms[firm].hasDailyThreshold(transfer.Asset) {
				continue
			}
			if credit, isFound := r.ledger.accounts.findIndex(transfer.Credit); isFound { // Otherwise addAmounts fails.
				execution.addToDailySum(firm, r.ledger.accounts.records[credit].firm, transfer.Asset, transfer.Amount)
			}
		}
	}
	if hasWaitingRow {
		return r.repeatStep(execution, first, func() error { return execution.reopenRows(batch, statuses, first) })
	}
	if len(r.ids) < prefetchRowCount {
		return nil
	}
	return r.addAmounts()
}

// addAmounts applies the pending amounts.
func (r *Replay) addAmounts() error {
	table := &r.ledger.accounts
	r.indexes = slices.Grow(r.indexes[:0], len(r.ids))[:len(r.ids)]
	table.findIndexes(r.indexes, r.ids)
	for offset, index := range r.indexes {
		if index < 0 {
			return fmt.Errorf("a settled transfer names the unknown account %d", r.ids[offset])
		}
		table.records[index].balance += r.amounts[offset]
		r.markChanged(uint32(index))
	}
	r.ids, r.amounts = r.ids[:0], r.amounts[:0]
	return nil
}

// repeatAction executes a settled action again, because results do not hold changes of the directory and the instructions.
func (r *Replay) repeatAction(execution *Execution, batch *types.Batch, outcomeIndex int) error {
	return r.repeatStep(execution, outcomeIndex+1, func() error {
		if refusal := execution.newActionExecution(batch, outcomeIndex).executePayload(batch.Action); refusal != nil {
			return fmt.Errorf("the settled action at index %d is refused: %s", outcomeIndex, refusal.Reason)
		}
		return nil
	})
}

// closeBlock executes the closing step again, because results do not hold the queue positions and cursors.
func (r *Replay) closeBlock(execution *Execution, results *Results, blockTime types.Time) (err error) {
	if execution.instructions.HasOpenInstructions() {
		// The overlay of the closing step does not show which accounts the block's batches have changed.
		execution.editInstructions().uncheckedAccounts = slices.Concat(execution.instructions.uncheckedAccounts, r.queueAccounts)
		err = r.repeatStep(execution, results.getClosingIndex(), func() error {
			execution.closeBlock(blockTime)
			return nil
		})
	}
	r.ledger.instructions = execution.instructions.seal()
	return err
}

// repeatStep runs step, whose first effect has effectIndex, on the current accounts, and applies its changes to them.
func (r *Replay) repeatStep(execution *Execution, effectIndex int, step func() error) error {
	if err := r.addAmounts(); err != nil {
		return err
	}
	execution.accounts = accountOverlay{base: &r.ledger.accounts, accountCount: len(r.ledger.accounts.records)}
	execution.outcomeOffset = effectIndex - execution.results.GetOutcomeCount()
	if err := step(); err != nil {
		return err
	}
	changes := execution.accounts.sortChanges(&execution.buffers)
	r.ledger.applyAccounts(changes, execution.accounts.accountCount)
	r.changedAccounts = resizeArray(r.changedAccounts, execution.accounts.accountCount/64+1)
	for index := range changes {
		r.markChanged(changes[index].index)
	}
	return nil
}

func (r *Replay) markChanged(index uint32) {
	r.changedAccounts[index/64] |= 1 << (index % 64)
	if record := &r.ledger.accounts.records[index]; record.mayHaveQueue {
		r.queueAccounts = append(r.queueAccounts, record.id)
	}
}

// Finish updates the account tree and builds the window's table.
func (r *Replay) Finish() error {
	l := r.ledger
	for _, block := range l.window.heights {
		if len(block.entries) == 0 { // ReadSnapshot kept their hash, so the roots would not show this.
			return fmt.Errorf("the keys of height %d were not loaded, and have not expired at height %d", block.height, r.lastHeight)
		}
	}
	l.tree.reservations = l.instructions.reservations
	l.tree.rehashAccounts(r.changedAccounts, l.directory.Assets)
	l.IndexWindow()
	return nil
}
