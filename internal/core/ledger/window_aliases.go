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

// listPostedKeys returns the keys of the rows that batch posts.
func (e *Execution) listPostedKeys(batch *types.Batch) (keys []rowKey) {
	if e.view.Protocol < types.Protocol3 || !action.IsKindOfProtocol(batch.Action, e.view.Protocol) {
		return nil
	}
	for row, transfer := range action.ListPostedTransfers(&batch.BatchBody) {
		firm, query := batch.GetRowFirm(0), transfer.GetReferenceQuery()
		keys = appendRowKeys(keys, row, new(getRowKey(e.view.Protocol, firm, query)), findExtendedKey(e.view.Protocol, firm, query))
	}
	return keys
}

// postsDuplicate reports whether batch posts a row that is a duplicate. The table must be locked.
func (e *Execution) postsDuplicate(batch *types.Batch) bool {
	return slices.ContainsFunc(e.listPostedKeys(batch), func(key rowKey) bool { return e.references.hasDuplicateRow(&key.windowKey) })
}

// listPostedEntries returns the entries of the rows that batch has posted, given the status of its outcome at first.
// A row that has settled at once has its own position, and a pending one that of the post. A failed post uses no row.
func (e *Execution) listPostedEntries(batch *types.Batch, status types.Status, first int) (entries entryList) {
	if !status.IsAccepted() {
		return nil
	}
	for _, key := range e.listPostedKeys(batch) {
		outcomeIndex := first
		if status == types.StatusSettled {
			outcomeIndex += 1 + key.row
		}
		entries = entries.appendEntry(&key.windowKey, outcomeIndex)
	}
	return entries
}
