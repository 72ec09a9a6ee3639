package ledger

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Snapshot is an immutable copy of a ledger, without what can be recomputed.
type Snapshot struct {
	saltSeed  crypto.Seed
	directory *Directory
	// records shares the memory of a live ledger, whose commits write balance and isClosed. balances has
	// their captured values, with isClosed as closedBit.
	records      []accountRecord
	balances     []types.Amount
	heights      []heightEntries
	digests      ReferenceDigests
	instructions *InstructionSet
}

const closedBit = types.MaxAmount + 1

// CaptureSnapshot copies the balances, 8 bytes each, and shares everything else.
func (l *Ledger) CaptureSnapshot() *Snapshot {
	records := l.accounts.records
	balances := make([]types.Amount, len(records))
	for index := range records {
		balances[index] = records[index].balance | closedBit*types.Amount(toInteger(records[index].isClosed))
	}
	return &Snapshot{
		saltSeed: l.saltSeed, directory: l.directory, records: records, balances: balances, heights: l.window.heights, digests: l.digests, instructions: l.instructions,
	}
}

func (s *Snapshot) getRecord(index int) accountRecord {
	shared, balance := &s.records[index], s.balances[index]
	return accountRecord{id: shared.id, firm: shared.firm, assetIndex: shared.assetIndex, balance: balance &^ closedBit, isClosed: balance >= closedBit}
}

// GetAccounts returns all accounts, open and closed, in leaf order, without their reservations.
func (s *Snapshot) GetAccounts() []types.Account {
	return listAccounts(len(s.records), s.getRecord, s.directory.Assets)
}

// DeriveSaltSeed returns a new secret from the ledger's salt seed and the public value label.
func (s *Snapshot) DeriveSaltSeed(label types.Hash) crypto.Seed {
	return crypto.Seed(crypto.HashTagged("zuvaro/successor-salts/v1", slices.Concat(s.saltSeed[:], label[:])))
}

// Write writes the snapshot. The caller's Flush reports errors.
func (s *Snapshot) Write(writer *bufio.Writer) {
	header := codec.AppendList(s.directory.AppendTo(slices.Clone(s.saltSeed[:])), s.heights, func(block *heightEntries, buffer []byte) []byte {
		return binary.BigEndian.AppendUint64(buffer, uint64(block.height))
	})
	WriteSection(writer, s.digests.appendTo(header, s.directory))
	if s.directory.Protocol >= types.Protocol4 {
		s.instructions.write(writer)
	}
	writeRecords(writer, len(s.records), s.getRecord)
	for _, block := range s.heights {
		WriteSection(writer, block.entries)
	}
}

// ReadSnapshot rebuilds a ledger from what Snapshot.Write wrote. Every byte affects GetRoots, which
// the caller must authenticate before any other use. If replayHeight is 0, the next use is IndexWindow.
// Otherwise it is a Replay to that height, and the window lacks the keys that will have expired.
func ReadSnapshot(reader io.Reader, replayHeight types.Height) (*Ledger, error) {
	content, err := DecodeSection(reader, readSnapshotHeader)
	if err != nil {
		return nil, err
	}
	if content.instructions = new(InstructionSet); content.directory.Protocol >= types.Protocol4 {
		if content.instructions, err = readInstructionSet(reader, content.directory); err != nil {
			return nil, err
		}
	}
	if content.records, err = readRecords(reader, len(content.directory.Assets)); err != nil {
		return nil, err
	}
	for index := range content.heights {
		block := &content.heights[index]
		if block.entries, err = readSection(reader); err != nil {
			return nil, err
		}
		if len(block.entries) == 0 || len(block.entries)%entrySize != 0 {
			return nil, fmt.Errorf("%w: references of height %d have %d bytes", types.ErrMalformed, block.height, len(block.entries))
		}
		if block.hash = crypto.HashBytes(block.entries); replayHeight > 0 && hasExpiredAt(replayHeight, block.height, content.directory) {
			block.entries = nil
		}
	}
	return assembleLedger(content)
}

func readSnapshotHeader(reader *codec.Reader) *Snapshot {
	content := new(Snapshot)
	reader.ReadInto(content.saltSeed[:])
	if content.directory = ReadDirectory(reader); content.directory == nil {
		return nil
	}
	content.heights = codec.ReadList(reader, int(content.directory.Parameters.ReferenceWindow), func(reader *codec.Reader) heightEntries {
		return heightEntries{height: types.ReadHeight(reader)}
	})
	content.digests = readReferenceDigests(reader, content.directory)
	return content
}
