package ledger

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ReferenceDigests commit the state to every use of a reference from types.Protocol4 on, so that a firm's reference log from any
// source can be checked against a certified context. docs/formats.md defines them. They are immutable.
type ReferenceDigests struct {
	// FirstHeight is the lowest height that they cover, or 0 before any block of types.Protocol4.
	FirstHeight types.Height
	// LegacyFirmCount is the number of firms that can have used a reference below FirstHeight.
	LegacyFirmCount int
	// Firms is indexed by types.FirmID, and ends at the last firm with an entry.
	Firms []referencelog.Digest
}

// GetDigest returns the digest of the log of firm.
func (d ReferenceDigests) GetDigest(firm types.FirmID) referencelog.Digest {
	if int(firm) >= len(d.Firms) {
		return referencelog.Digest{}
	}
	return d.Firms[firm]
}

// GetReferenceDigests returns the digests of the committed blocks.
func (l *Ledger) GetReferenceDigests() ReferenceDigests { return l.digests }

// ReferenceEntries holds the entries of one block. It is indexed by types.FirmID, and ends at the last firm with an entry.
type ReferenceEntries [][]referencelog.Entry

// GetEntries returns the entries of firm.
func (e ReferenceEntries) GetEntries(firm types.FirmID) []referencelog.Entry {
	if int(firm) >= len(e) {
		return nil
	}
	return e[firm]
}

// getList returns the list of firm, which the caller extends.
func (e *ReferenceEntries) getList(firm types.FirmID) *[]referencelog.Entry {
	for int(firm) >= len(*e) {
		*e = append(*e, nil)
	}
	return &(*e)[firm]
}

// GetReferenceChanges returns the entries of the block, or nil before types.Protocol4, and the digests after it.
func (u *Update) GetReferenceChanges() (ReferenceEntries, ReferenceDigests) {
	return u.referenceEntries, u.digests
}

// logBuffers hold the encoded entries of one firm while they are hashed.
var logBuffers = sync.Pool{New: func() any { return new([]byte) }}

// addBlockDigests returns the digests after the block of view, which added windowEntries and has results, and the entries of that block.
func (l *Ledger) addBlockDigests(view *schedule.View, windowEntries entryList, results *Results) (ReferenceDigests, ReferenceEntries) {
	digests, height := l.digests, view.GetHeight()
	if view.Protocol < types.Protocol4 {
		return digests, nil
	}
	if digests.FirstHeight == 0 && height > 1 {
		digests.LegacyFirmCount = len(l.directory.Firms)
	}
	if digests.FirstHeight == 0 {
		digests.FirstHeight = height
	}
	entries := convertWindowEntries(windowEntries, results)
	if len(entries) == 0 {
		return digests, nil
	}
	digests.Firms = slices.Concat(digests.Firms, make([]referencelog.Digest, max(len(entries)-len(digests.Firms), 0)))
	buffer := logBuffers.Get().(*[]byte)
	defer logBuffers.Put(buffer)
	for firm, list := range entries {
		*buffer, digests.Firms[firm] = digests.Firms[firm].AppendEntries((*buffer)[:0], referencelog.ID{Firm: types.FirmID(firm)}, height, list)
	}
	return digests, entries
}

func (k *windowKey) getFirm() types.FirmID { return types.FirmID(binary.BigEndian.Uint16(k[:])) }

func (k *windowKey) getLogEntry(outcomeIndex uint32) referencelog.Entry {
	const tagShift = 16 - referencelog.TagBits
	return referencelog.Entry{
		Fingerprint: binary.BigEndian.Uint64(k[:]) << 16 >> (64 - referencelog.FingerprintBits), Index: outcomeIndex,
		Spelling: binary.BigEndian.Uint16(k[spellingOffset:]) >> tagShift, Terms: binary.BigEndian.Uint16(k[termsOffset:]) >> tagShift,
	}
}

// convertWindowEntries returns what ListReferenceEntries does for all firms, without hashing any row again.
func convertWindowEntries(windowEntries entryList, results *Results) (entries ReferenceEntries) {
	var counts []int
	for entry := 1; entry < windowEntries.getCount(); entry++ { // Entry 0 is the protocol marker.
		if key := windowEntries.getKey(entry); !key.isBatchKey() {
			for int(key.getFirm()) >= len(counts) {
				counts = append(counts, 0)
			}
			counts[key.getFirm()]++
		}
	}
	for _, count := range counts {
		entries = append(entries, make([]referencelog.Entry, 0, count))
	}
	for index := range results.getExpiredRowCount() {
		row, list := results.effects[index], entries.getList(results.effects[index].Firm)
		*list = AppendQueryEntries(*list, row.Firm, row.GetReferenceQuery(), index)
	}
	for entry := 1; entry < windowEntries.getCount(); entry++ {
		if key, index := windowEntries.getKey(entry), windowEntries.getOutcomeIndex(entry); !key.isBatchKey() && results.statuses[index].UsesReference() {
			entries[key.getFirm()] = append(entries[key.getFirm()], key.getLogEntry(index))
		}
	}
	results.addEndEntries(&entries, func(types.FirmID) bool { return true })
	return entries
}

// AppendQueryEntries appends the entries that the row of query would have at outcomeIndex: that of its folded form, and that of its
// extended spelling if it has one.
func AppendQueryEntries(entries []referencelog.Entry, firm types.FirmID, query types.ReferenceQuery, outcomeIndex int) []referencelog.Entry {
	key := getRowKey(types.Protocol4, firm, query)
	entries = append(entries, key.getLogEntry(uint32(outcomeIndex)))
	if extendedKey := findExtendedKey(types.Protocol4, firm, query); extendedKey != nil {
		entries = append(entries, extendedKey.getLogEntry(uint32(outcomeIndex)))
	}
	return entries
}

// ListReferenceEntries returns the block's entries in the logs of the selected firms. isLegacy says that it is below
// ReferenceDigests.FirstHeight. A pending post of Protocol1 has no entries for its rows, so each row that ends a group then has
// entries, and later each expired row.
func (r *Results) ListReferenceEntries(isSelected func(types.FirmID) bool, isLegacy bool) (entries ReferenceEntries) {
	addEntries := func(firm types.FirmID, query types.ReferenceQuery, index int) {
		list := entries.getList(firm)
		*list = AppendQueryEntries(*list, firm, query, index)
	}
	for index, outcome := range r.GetFirmOutcomes(isSelected) {
		isEffect := index >= r.getExpiredRowCount() && r.findEffect(index) != nil
		isTradeReference := outcome.Kind == types.ReferenceOutcome && outcome.Status.IsInterim()
		if !outcome.Status.UsesReference() || (isEffect && !isTradeReference && (!isLegacy || outcome.Kind != types.TransferOutcome)) {
			continue
		}
		addEntries(outcome.Firm, outcome.GetReferenceQuery(), index)
		if hasRows := outcome.Status == types.StatusPending || (outcome.Status == types.StatusSettled && !isLegacy); outcome.Kind != types.ActionOutcome || !hasRows {
			continue
		}
		for row, transfer := range action.ListPostedTransfers(&r.batches[r.findBatch(index)].BatchBody) {
			if outcome.Status == types.StatusPending {
				row = -1
			}
			addEntries(outcome.Firm, transfer.GetReferenceQuery(), index+1+row)
		}
	}
	r.addEndEntries(&entries, isSelected)
	return entries
}

func (r *Results) addEndEntries(entries *ReferenceEntries, isSelected func(types.FirmID) bool) {
	for index, row := range r.GetResolutions() {
		if isSelected(row.Firm) {
			key, list := getRowKey(types.Protocol4, row.Firm, types.ReferenceQuery{Reference: row.GetReference(), Terms: types.ActionTerms}), entries.getList(row.Firm)
			*list = append(*list, key.getLogEntry(uint32(index)).MarkAsEnd())
		}
	}
}

// appendTo appends nothing for a directory before types.Protocol4.
func (d ReferenceDigests) appendTo(buffer []byte, directory *Directory) []byte {
	if directory.Protocol < types.Protocol4 {
		return buffer
	}
	buffer = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(buffer, uint64(d.FirstHeight)), uint16(d.LegacyFirmCount))
	return codec.AppendList(buffer, d.Firms, (*referencelog.Digest).AppendTo)
}

func readReferenceDigests(reader *codec.Reader, directory *Directory) ReferenceDigests {
	if directory.Protocol < types.Protocol4 {
		return ReferenceDigests{}
	}
	return ReferenceDigests{
		FirstHeight: types.ReadHeight(reader), LegacyFirmCount: int(reader.ReadUint16()), Firms: codec.ReadList(reader, maxFirms, referencelog.ReadDigest),
	}
}
