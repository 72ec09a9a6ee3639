// Package referencelog is the format of a firm's reference log: an append-only byte stream with one entry for each use
// of a reference. It is a fixed function of the blocks, and a hash chain through it lets a node check any range of pages
// against the hash at the end of that range. docs/formats.md defines it.
package referencelog

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// PageSize is the unit of checking. A page has the chain hash before it, fragments, zeros, and the chain hash after it.
	PageSize = 16 << 10
	// ShardSize is the unit of transfer and of archiving. A shard is sealed once the log extends beyond it.
	ShardSize = 1 << 20
	// FingerprintBits is the width of Entry.Fingerprint.
	FingerprintBits = 47
	// TagBits is the width of Entry.Spelling and of Entry.Terms.
	TagBits = 12
	// EntrySize is the size of an entry whose index follows that of the previous one.
	EntrySize = 9

	tagMask          = 1<<TagBits - 1
	explicitIndexBit = 1 << 16
	maxEntrySize     = EntrySize + binary.MaxVarintLen32
	lengthSize       = 2
	// minFragmentSpace is the free space below which a page gets no further fragment.
	minFragmentSpace = lengthSize + binary.MaxVarintLen64 + maxEntrySize
	bodyEnd          = PageSize - crypto.HashSize
	// endBit is set in Entry.Index for the end of a posted group.
	endBit = 1 << 31
)

// ID names a log. A firm's legacy log has the heights before types.Protocol4, to which the state does not commit.
type ID struct {
	Firm     types.FirmID
	IsLegacy bool
}

// String returns a name that is usable in a path.
func (id ID) String() string {
	if id.IsLegacy {
		return fmt.Sprintf("%d-legacy", id.Firm)
	}
	return fmt.Sprintf("%d", id.Firm)
}

// AppendTo appends the encoding.
func (id ID) AppendTo(buffer []byte) []byte {
	return codec.AppendBool(binary.BigEndian.AppendUint16(buffer, uint16(id.Firm)), id.IsLegacy)
}

// ReadID reads an ID.
func ReadID(reader *codec.Reader) ID {
	return ID{Firm: types.FirmID(reader.ReadUint16()), IsLegacy: reader.ReadBool()}
}

// Digest commits to the first Length bytes of a log. That of an empty log is zero.
type Digest struct {
	Length int64
	Hash   types.Hash
}

// AppendTo appends the encoding.
func (d Digest) AppendTo(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint64(buffer, uint64(d.Length)), d.Hash[:]...)
}

// ReadDigest reads a Digest.
func ReadDigest(reader *codec.Reader) Digest {
	length := reader.ReadUint64()
	if length > math.MaxInt64/2 {
		reader.Fail("reference log has length %d", length)
		return Digest{}
	}
	return Digest{Length: int64(length), Hash: types.ReadHash(reader)}
}

// Entry is one folded form of one use of a reference, or the end of a posted group.
type Entry struct {
	// Fingerprint identifies the folded form.
	Fingerprint uint64
	// Index is that of the outcome. Only GetIndex and IsEnd read it once MarkAsEnd was called.
	Index uint32
	// Spelling and Terms tell the uses of one folded form apart.
	Spelling, Terms uint16
}

// MarkAsEnd returns e as the entry for the end of a posted group.
func (e Entry) MarkAsEnd() Entry {
	e.Index |= endBit
	return e
}

// IsEnd reports whether e is the entry for the end of a posted group.
func (e Entry) IsEnd() bool { return e.Index&endBit != 0 }

// GetIndex returns the index of the outcome.
func (e Entry) GetIndex() uint32 { return e.Index &^ endBit }

// AppendEntries appends to buffer the bytes by which the entries of height extend the log with digest d, and returns the new digest.
func (d Digest) AppendEntries(buffer []byte, id ID, height types.Height, entries []Entry) ([]byte, Digest) {
	return d.AppendEntriesByPage(buffer, id, height, entries, func(int64, []Entry) {})
}

// AppendEntriesByPage is AppendEntries with a call of visit for the entries that go into each page.
func (d Digest) AppendEntriesByPage(buffer []byte, id ID, height types.Height, entries []Entry, visit func(page int64, entries []Entry)) ([]byte, Digest) {
	for len(entries) > 0 {
		start := len(buffer)
		if freeCount := bodyEnd - int(d.Length%PageSize); freeCount < minFragmentSpace {
			buffer = append(append(append(buffer, make([]byte, freeCount)...), d.Hash[:]...), d.Hash[:]...)
		} else if d.Length == 0 {
			buffer = append(buffer, d.Hash[:]...)
		}
		d.Length, start = d.Length+int64(len(buffer)-start), len(buffer)
		var count int
		buffer, count = appendFragment(buffer, bodyEnd-int(d.Length%PageSize), height, entries)
		visit(d.Length/PageSize, entries[:count])
		d, entries = d.addFragment(id, buffer[start:]), entries[count:]
	}
	return buffer, d
}

// appendFragment appends as many of entries as are sure to fit in freeCount bytes.
func appendFragment(buffer []byte, freeCount int, height types.Height, entries []Entry) (_ []byte, count int) {
	start, nextIndex := len(buffer), uint32(0)
	buffer = binary.AppendUvarint(append(buffer, 0, 0), uint64(height))
	for ; count < len(entries) && len(buffer)-start+maxEntrySize <= freeCount; count++ {
		entry := &entries[count]
		word := entry.Fingerprint<<(64-FingerprintBits) | uint64(entry.Spelling)<<4 | uint64(entry.Terms>>8)
		if entry.Index == nextIndex {
			buffer = append(binary.BigEndian.AppendUint64(buffer, word), byte(entry.Terms))
		} else {
			buffer = append(binary.BigEndian.AppendUint64(buffer, word|explicitIndexBit), byte(entry.Terms))
			buffer = binary.AppendUvarint(buffer, uint64(entry.Index<<1|entry.Index>>31))
		}
		nextIndex = entry.GetIndex() + 1
	}
	binary.BigEndian.PutUint16(buffer[start:], uint16(len(buffer)-start))
	return buffer, count
}

func (d Digest) addFragment(id ID, fragment []byte) Digest {
	var buffer [2*crypto.HashSize + 16]byte
	fragmentHash := crypto.HashBytes(fragment)
	preimage := append(d.AppendTo(id.AppendTo(buffer[:0])), fragmentHash[:]...)
	return Digest{Length: d.Length + int64(len(fragment)), Hash: crypto.HashTagged("zuvaro/reference-log/v1", preimage)}
}
