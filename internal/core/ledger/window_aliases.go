package ledger

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// From Protocol3 on, a row can have further keys in the window: that of its extended spelling, and those of the rows
// that it posts. All have the fingerprint of the row's own reference, so a lookup without terms finds no other reference.

// findExtendedKey returns the key of query under its extended spelling, or nil if it has none in protocol.
func findExtendedKey(protocol types.ProtocolVersion, firm types.FirmID, query types.ReferenceQuery) *windowKey {
	if protocol < types.Protocol3 || !lookalike.MayHaveExtendedSpelling(query.Reference) {
		return nil
	}
	var buffer [lookalike.MaxFoldedLength]byte
	if form, isDifferent := lookalike.AppendExtendedForm(buffer[:0], query.Reference); isDifferent {
		return new(getFormKey(firm, form, query))
	}
	return nil
}

// rowKey is one key of the row at an index of a group.
type rowKey struct {
	windowKey
	row int
}

// appendRowKeys appends key, and extendedKey unless it is nil.
func appendRowKeys(keys []rowKey, row int, key, extendedKey *windowKey) []rowKey {
	if keys = append(keys, rowKey{*key, row}); extendedKey != nil {
		keys = append(keys, rowKey{*extendedKey, row})
	}
	return keys
}

// tradeReferenceRow is the rowKey.row of a trade reference.
const tradeReferenceRow = -1

// listPostedKeys returns the keys of the rows that batch posts, and then those of its trade reference.
func (e *Execution) listPostedKeys(batch *types.Batch) (keys []rowKey) {
	if e.view.Protocol < types.Protocol3 || !action.IsKindOfProtocol(batch.Action, e.view.Protocol) {
		return nil
	}
	addKeys := func(row int, query types.ReferenceQuery) {
		firm := batch.GetRowFirm(0)
		keys = appendRowKeys(keys, row, new(getRowKey(e.view.Protocol, firm, query)), findExtendedKey(e.view.Protocol, firm, query))
	}
	for row, transfer := range action.ListPostedTransfers(&batch.BatchBody) {
		addKeys(row, transfer.GetReferenceQuery())
	}
	if reference, isTrade := action.FindTradeReference(&batch.BatchBody); isTrade {
		addKeys(tradeReferenceRow, types.ReferenceQuery{Reference: reference, Terms: types.ActionTerms})
	}
	return keys
}

// actionKeys are the keys of an action's own reference, and the result of listPostedKeys.
type actionKeys struct{ own, posted []rowKey }

func (e *Execution) listActionKeys(batch *types.Batch) actionKeys {
	firm, query := batch.GetRowFirm(0), batch.GetRowQuery(0)
	return actionKeys{appendRowKeys(nil, 0, new(getRowKey(e.view.Protocol, firm, query)), findExtendedKey(e.view.Protocol, firm, query)), e.listPostedKeys(batch)}
}

// isDuplicateAction reports whether the action of batch, or something that it posts, is a duplicate.
func (e *Execution) isDuplicateAction(batch *types.Batch, keys actionKeys) bool {
	e.references.lockTable(0)
	defer e.references.unlockTable()
	isUsed := func(key rowKey) bool { return e.references.hasDuplicateRow(&key.windowKey) }
	return e.isDuplicate(&keys.own[0].windowKey, batch, 0) || slices.ContainsFunc(keys.own[1:], isUsed) || slices.ContainsFunc(keys.posted, isUsed)
}

// listEntries returns the entries of the action, given the status of its outcome at first. A row that has settled at once has its
// own position, a pending one that of the post, and a trade reference the next one. A failed post uses only its own reference.
func (k actionKeys) listEntries(status types.Status, first int) (entries entryList) {
	if status == types.StatusQueueFull {
		return nil
	}
	for _, key := range k.own {
		entries = entries.appendEntry(&key.windowKey, first)
	}
	if !status.IsAccepted() {
		return entries
	}
	for _, key := range k.posted {
		outcomeIndex := first
		if key.row == tradeReferenceRow {
			outcomeIndex++
		} else if status == types.StatusSettled {
			outcomeIndex += 1 + key.row
		}
		entries = entries.appendEntry(&key.windowKey, outcomeIndex)
	}
	return entries
}
