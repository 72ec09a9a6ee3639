package ledger

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// MaxFirmWaitingRows bounds the rows that wait for funds in the accounts of one firm.
const MaxFirmWaitingRows = 65_536

// WaitingRow is a transfer with the key that signed it. In a pending group, Signer names only the debited firm.
type WaitingRow struct {
	types.Transfer
	Signer types.Signer
}

// WaitingEntry is an immutable row or group that waits for funds or, if it is a pending group, for approvals.
type WaitingEntry struct {
	// Position is that of the first interim outcome.
	Position types.Position
	types.Conditions
	Rows    []WaitingRow
	IsGroup bool
	// Group is the id of the first post of a pending group, and otherwise zero.
	Group action.GroupID
	// Account is the account in whose queue the entry is, and NeededBalance the balance at which it is retried.
	Account       types.AccountID
	NeededBalance types.Amount

	// isQueued is false for a pending group that lacks an approval.
	isQueued bool
	// sequence orders entries as Position does.
	sequence uint64
}

func (w *WaitingEntry) isPendingGroup() bool { return w.Group != action.GroupID{} }

func (w *WaitingEntry) getDeadlineKey() treeKey { return treeKey{uint64(w.Deadline), w.sequence} }

func (w *WaitingEntry) getQueueKey() treeKey { return treeKey{uint64(w.Account), w.sequence} }

// getRowPosition returns the position of the interim outcome of a batch's row.
func (w *WaitingEntry) getRowPosition(row int) types.Position {
	return types.Position{Height: w.Position.Height, Index: w.Position.Index + uint32(row)}
}

// toTreeKey returns the part of a row's key in Protocol2 that identical references share. It starts with the firm.
func (k *windowKey) toTreeKey() treeKey {
	return treeKey{binary.BigEndian.Uint64(k[:]), uint64(binary.BigEndian.Uint32(k[spellingOffset:]))}
}

func getWaitingKey(firm types.FirmID, reference string) treeKey {
	return new(getRowKey(types.Protocol2, firm, types.ReferenceQuery{Reference: reference})).toTreeKey()
}

// firmCounts is what one firm holds of a WaitingSet.
type firmCounts struct{ waitingRows, settledTrades int }

// WaitingSet holds the waiting entries and the trades. A committed one is immutable, and an execution edits a copy.
// Only lastSequence, byDeadline and trades are replicated; the rest follows from them.
type WaitingSet struct {
	// lastSequence is 0 until the first entry or trade.
	lastSequence uint64
	// byDeadline has all entries, byAccount the queued ones, and byReference those of batches, once for each row.
	byDeadline, byAccount, byReference radixTree[WaitingEntry]
	// trades is by trade key. settledTrades is by debited firm and sequence.
	trades, settledTrades radixTree[trade]
	counts                map[types.FirmID]firmCounts
	// candidates includes every account whose oldest entry has its needed balance, unless the current execution
	// has changed that balance.
	candidates []types.AccountID
	// staleEntries have ended, but are still in byAccount and byReference. Only the closing of a block leaves any.
	staleEntries []*WaitingEntry
	// listings caches sortEntries by firm, in a compacted set.
	listings *sync.Map
	// editor is nil until an execution changes the set.
	editor *treeEditor
}

// beginEdit separates the set from the one that it was copied from.
func (s *WaitingSet) beginEdit() {
	if s.editor == nil {
		counts := map[types.FirmID]firmCounts{}
		maps.Copy(counts, s.counts)
		s.editor, s.counts, s.candidates, s.listings = new(treeEditor), counts, slices.Clone(s.candidates), nil
	}
}

func (s *WaitingSet) addCounts(firm types.FirmID, change firmCounts) {
	counts := s.counts[firm]
	s.counts[firm] = firmCounts{counts.waitingRows + change.waitingRows, counts.settledTrades + change.settledTrades}
}

func (s *WaitingSet) allocateSequence() uint64 {
	s.lastSequence++
	return s.lastSequence
}

// hasRow reports whether a row of firm waits under the reference of key.
func (s *WaitingSet) hasRow(firm types.FirmID, key *windowKey) bool {
	return s.counts[firm].waitingRows > 0 && s.byReference.findValue(key.toTreeKey()) != nil
}

// checkCapacity returns result if the firms of target have room for its rows, and otherwise the failure.
func (s *WaitingSet) checkCapacity(target *instruction, result verdict) verdict {
	for row, current := range target.legs {
		rowCount := s.counts[current.signer.Firm].waitingRows
		for _, earlier := range target.legs[:row+1] {
			rowCount += toInteger(earlier.signer.Firm == current.signer.Firm)
		}
		if rowCount > MaxFirmWaitingRows {
			return verdict{status: types.StatusQueueFull, row: row}
		}
	}
	return result
}

// newEntry returns an entry for target that is in no queue and shares no memory with a batch.
func (s *WaitingSet) newEntry(target *instruction, position types.Position) WaitingEntry {
	rows := make([]WaitingRow, len(target.legs))
	for index, current := range target.legs {
		rows[index] = WaitingRow{*current.transfer, *current.signer}
		rows[index].Reference = strings.Clone(current.transfer.Reference)
	}
	return WaitingEntry{Position: position, Conditions: target.Conditions, Rows: rows, IsGroup: target.isGroup, sequence: s.allocateSequence()}
}

func (s *WaitingSet) addEntry(entry *WaitingEntry) {
	s.beginEdit()
	s.byDeadline.setValue(s.editor, entry.getDeadlineKey(), entry)
	if !entry.isQueued {
		return
	}
	s.byAccount.setValue(s.editor, entry.getQueueKey(), entry)
	for index := range entry.Rows {
		row := &entry.Rows[index]
		if s.addCounts(row.Signer.Firm, firmCounts{waitingRows: 1}); !entry.isPendingGroup() {
			s.byReference.setValue(s.editor, getWaitingKey(row.Signer.Firm, row.Reference), entry)
		}
	}
}

// removeEntry leaves a queued entry in the indexes as a stale one.
func (s *WaitingSet) removeEntry(entry *WaitingEntry) {
	s.beginEdit()
	s.byDeadline.deleteKey(s.editor, entry.getDeadlineKey())
	if !entry.isQueued {
		return
	}
	s.candidates, s.staleEntries = append(s.candidates, entry.Account), append(s.staleEntries, entry)
	for index := range entry.Rows {
		s.addCounts(entry.Rows[index].Signer.Firm, firmCounts{waitingRows: -1})
	}
}

func (s *WaitingSet) deleteStaleEntries() {
	for chunk := range slices.Chunk(s.staleEntries, prefetchRowCount) {
		var queueKeys, rowKeys []treeKey
		for _, entry := range chunk {
			queueKeys = append(queueKeys, entry.getQueueKey())
			for index := 0; index < len(entry.Rows) && !entry.isPendingGroup(); index++ {
				rowKeys = append(rowKeys, getWaitingKey(entry.Rows[index].Signer.Firm, entry.Rows[index].Reference))
			}
		}
		s.byAccount.deleteKeys(s.editor, queueKeys)
		s.byReference.deleteKeys(s.editor, rowKeys)
	}
	s.staleEntries = nil
}

// deferCompaction returns a function that returns the set without its stale entries. The first call deletes them from a copy.
func (s *WaitingSet) deferCompaction() func() *WaitingSet {
	return sync.OnceValue(func() *WaitingSet {
		compacted := *s
		compacted.editor = new(treeEditor)
		compacted.deleteStaleEntries()
		compacted.editor, compacted.listings = nil, new(sync.Map)
		return &compacted
	})
}

// findQueued returns the first entry in the queue of account whose sequence is at least firstSequence, or nil.
func (s *WaitingSet) findQueued(account types.AccountID, firstSequence uint64) *WaitingEntry {
	if key, entry := s.byAccount.findCeiling(treeKey{uint64(account), firstSequence}); key.high == uint64(account) {
		return entry
	}
	return nil
}

// FindRow returns the entry in which the row of a batch with firm and reference waits, and the row's index in it.
// The entry is nil if there is none.
func (s *WaitingSet) FindRow(firm types.FirmID, reference string) (entry *WaitingEntry, row int) {
	if s.byReference.isEmpty() || types.ValidateReference(reference) != nil {
		return nil, 0
	}
	if entry = s.byReference.findValue(getWaitingKey(firm, reference)); entry != nil {
		if row = slices.IndexFunc(entry.Rows, func(row WaitingRow) bool { return row.Signer.Firm == firm && row.Reference == reference }); row >= 0 {
			return entry, row
		}
	}
	return nil, 0
}

// ListEntries returns the oldest maxCount entries after a position in which a batch's row of firm waits.
// The caller must not modify the result.
func (s *WaitingSet) ListEntries(firm types.FirmID, after types.Position, maxCount int) []*WaitingEntry {
	getEntries, _ := s.listings.LoadOrStore(firm, sync.OnceValue(func() []*WaitingEntry { return s.sortEntries(firm) }))
	entries := getEntries.(func() []*WaitingEntry)()
	entries = entries[sort.Search(len(entries), func(index int) bool { return entries[index].Position.Compare(after) > 0 }):]
	return entries[:min(len(entries), maxCount)]
}

func (s *WaitingSet) sortEntries(firm types.FirmID) (entries []*WaitingEntry) {
	const firmShift = 48
	for key, entry := range s.byReference.getValuesFrom(treeKey{high: uint64(firm) << firmShift}) {
		if key.high>>firmShift != uint64(firm) {
			break
		}
		entries = append(entries, entry)
	}
	slices.SortFunc(entries, func(left, right *WaitingEntry) int { return cmp.Compare(left.sequence, right.sequence) })
	return slices.Compact(entries)
}

// GetRowCount returns the number of rows that wait for funds in the accounts of firm, those of pending groups included.
func (s *WaitingSet) GetRowCount(firm types.FirmID) int { return s.counts[firm].waitingRows }

// endEntry removes the entry of a batch, and adds the final outcome of each row.
func (e *Execution) endEntry(entry *WaitingEntry, result verdict) {
	e.removeEntry(entry)
	for index := range entry.Rows {
		row := &entry.Rows[index]
		outcome := types.Outcome{Kind: types.TransferOutcome, Status: result.getRowStatus(index), Firm: row.Signer.Firm, Transfer: row.Transfer}
		if entry.IsGroup {
			outcome.GroupSize, outcome.GroupIndex = uint8(len(entry.Rows)), uint8(index)
		}
		e.resolutions = e.resolutions.appendEntry(new(getResolutionKey(entry.getRowPosition(index))), e.results.GetOutcomeCount())
		e.results.appendEffect(outcome)
	}
}

func (e *actionExecution) cancelWaiting(reference string) *Refusal {
	entry, _ := e.waiting.FindRow(e.signer.Firm, reference)
	if entry == nil {
		return newRefusal(types.StatusNotFound, "no row of firm %q waits under reference %q", e.getFirm().Name, reference)
	}
	e.status = types.StatusWithdrawn
	e.endEntry(entry, verdict{status: types.StatusWithdrawn})
	return nil
}
