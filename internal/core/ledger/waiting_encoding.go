package ledger

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wire"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const waitingSetVersion = 1

// isUsed reports whether the set is part of the state root and of snapshots.
func (s *WaitingSet) isUsed() bool { return s.lastSequence > 0 }

// getHash covers all that appendTo writes.
func (s *WaitingSet) getHash() types.Hash {
	entriesRoot, tradesRoot := s.byDeadline.getRoot((*WaitingEntry).appendTo), s.trades.getRoot((*trade).appendTo)
	return crypto.HashTagged("zuvaro/waiting/v1", binary.BigEndian.AppendUint64(slices.Concat(entriesRoot[:], tradesRoot[:]), s.lastSequence))
}

func (s *WaitingSet) appendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, waitingSetVersion), s.lastSequence)
	return appendTree(appendTree(buffer, s.byDeadline, (*WaitingEntry).appendTo), s.trades, (*trade).appendTo)
}

// appendTree appends each value after the byte 1, in the order of the keys, and then the byte 0.
func appendTree[V any](buffer []byte, tree radixTree[V], appendValue func(*V, []byte) []byte) []byte {
	for _, value := range tree.getValuesFrom(treeKey{}) {
		buffer = appendValue(value, codec.AppendBool(buffer, true))
	}
	return codec.AppendBool(buffer, false)
}

// readTree passes each value that appendTree wrote to addValue. A repeated key is malformed, because the hash would
// not cover the value that it replaces.
func readTree[V any](reader *codec.Reader, readValue func(*codec.Reader) *V, getKey func(*V) treeKey, addValue func(*V)) {
	for previous := (*V)(nil); reader.ReadBool(); {
		value := readValue(reader)
		if previous != nil && !getKey(previous).isLess(getKey(value)) {
			reader.Fail("key %v does not follow key %v", getKey(value), getKey(previous))
		}
		if reader.GetError() != nil {
			return
		}
		addValue(value)
		previous = value
	}
}

func readWaitingSet(reader *codec.Reader) *WaitingSet {
	reader.ExpectVersion("waiting set", waitingSetVersion)
	set := &WaitingSet{lastSequence: reader.ReadUint64()}
	if !set.isUsed() {
		reader.Fail("waiting set has last sequence 0")
	}
	readTree(reader, readWaitingEntry, (*WaitingEntry).getDeadlineKey, func(entry *WaitingEntry) {
		if set.addEntry(entry); entry.isQueued {
			set.candidates = append(set.candidates, entry.Account)
		}
	})
	readTree(reader, readTrade, func(value *trade) treeKey { return getTradeTreeKey(value.key) }, set.putTrade)
	set.editor = nil
	return set
}

func (w *WaitingEntry) appendTo(buffer []byte) []byte {
	buffer = types.AppendConditions(appendPosition(binary.AppendUvarint(buffer, w.sequence), w.Position), w.Conditions)
	buffer = codec.AppendList(buffer, w.Rows, func(row *WaitingRow, buffer []byte) []byte { return appendSigner(&row.Signer, row.AppendTo(buffer)) })
	if buffer = codec.AppendBool(codec.AppendBool(buffer, w.IsGroup), w.isPendingGroup()); w.isPendingGroup() {
		buffer = append(buffer, w.Group[:]...)
	}
	return binary.AppendUvarint(binary.AppendUvarint(codec.AppendBool(buffer, w.isQueued), uint64(w.Account)), uint64(w.NeededBalance))
}

func readWaitingEntry(reader *codec.Reader) *WaitingEntry {
	entry := &WaitingEntry{
		sequence: reader.ReadUvarint(), Position: readPosition(reader), Conditions: wire.ReadConditions(reader, types.GroupBatch),
		Rows: codec.ReadList(reader, types.MaxGroupTransfers, func(reader *codec.Reader) WaitingRow {
			return WaitingRow{wire.ReadTransfer(reader), readSigner(reader)}
		}),
		IsGroup: reader.ReadBool(),
	}
	if reader.ReadBool() {
		entry.Group = action.GroupID(wire.ReadHash(reader))
	}
	entry.isQueued, entry.Account, entry.NeededBalance = reader.ReadBool(), types.AccountID(reader.ReadUvarint()), types.Amount(reader.ReadUvarint())
	return entry
}

func (t *trade) appendTo(buffer []byte) []byte {
	buffer = codec.AppendList(append(buffer, t.key[:]...), t.posts, func(post *tradePost, buffer []byte) []byte {
		return append(append(buffer, post.id[:]...), post.payloadHash[:]...)
	})
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, t.sequence), uint64(t.deadline))
	return codec.AppendList(appendPosition(appendPosition(buffer, t.end), t.firstRow), t.holders, func(firm *types.FirmID, buffer []byte) []byte {
		return binary.BigEndian.AppendUint16(buffer, uint16(*firm))
	})
}

func readTrade(reader *codec.Reader) *trade {
	return &trade{
		key: wire.ReadHash(reader),
		posts: codec.ReadList(reader, math.MaxUint8, func(reader *codec.Reader) tradePost {
			return tradePost{action.GroupID(wire.ReadHash(reader)), wire.ReadHash(reader)}
		}),
		sequence: reader.ReadUvarint(), deadline: types.Time(reader.ReadUvarint()), end: readPosition(reader), firstRow: readPosition(reader),
		holders: codec.ReadList(reader, types.MaxGroupTransfers, func(reader *codec.Reader) types.FirmID { return types.FirmID(reader.ReadUint16()) }),
	}
}
