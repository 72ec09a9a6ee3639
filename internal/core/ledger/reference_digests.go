package ledger

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// windowsPerShard makes a shard about an hour long with the default parameters. No vote changes the reference window.
	windowsPerShard = 32
	// instructionEndBit is set in the outcome index of the entry for the end of a posted group.
	instructionEndBit = 1 << 31
)

// ReferenceDigests commit the state to every use of a reference from types.Protocol4 on, so that a firm's entries from any
// source can be checked against a certified context. docs/formats.md defines them. They are immutable.
type ReferenceDigests struct {
	// FirstHeight is the lowest height that they cover, or 0 before any block of types.Protocol4.
	FirstHeight types.Height
	// Firms is indexed by types.FirmID, and ends at the last firm with an entry.
	Firms []FirmDigest
}

// FirmDigest covers the entries of one firm. A hash of nothing is zero.
type FirmDigest struct {
	// Sealed chains the hashes of the completed shards that have an entry.
	Sealed types.Hash
	// Open chains the entries of each height of the current shard.
	Open types.Hash
}

// GetShardLength returns the number of heights in a shard. A shard ends at each multiple of it.
func GetShardLength(parameters *types.Parameters) types.Height {
	return types.Height(windowsPerShard * parameters.ReferenceWindow)
}

// GetReferenceDigests returns the digests of the committed blocks.
func (l *Ledger) GetReferenceDigests() ReferenceDigests { return l.digests }

// addBlock returns the digests after the block of view, which added windowEntries and has results.
func (d ReferenceDigests) addBlock(view *schedule.View, windowEntries entryList, results *Results) ReferenceDigests {
	if view.Protocol < types.Protocol4 {
		return d
	}
	height := view.GetHeight()
	if d.Firms = slices.Clone(d.Firms); d.FirstHeight == 0 {
		d.FirstHeight = height
	}
	for firm, entries := range listShardEntries(windowEntries, results) {
		if firm == len(d.Firms) {
			d.Firms = append(d.Firms, FirmDigest{})
		}
		if len(entries) > 0 {
			d.Firms[firm].Open = extendDigest("zuvaro/reference-entries/v1", d.Firms[firm].Open, height, crypto.HashBytes(entries))
		}
	}
	if height%GetShardLength(&view.Parameters) == 0 {
		for firm, digest := range d.Firms {
			if !digest.Open.IsZero() {
				d.Firms[firm] = FirmDigest{Sealed: extendDigest("zuvaro/reference-shards/v1", digest.Sealed, height, digest.Open)}
			}
		}
	}
	return d
}

func extendDigest(tag string, digest types.Hash, height types.Height, added types.Hash) types.Hash {
	return crypto.HashTagged(tag, append(binary.BigEndian.AppendUint64(digest[:], uint64(height)), added[:]...))
}

// shardEntries holds the concatenated entries of one block, by firm.
type shardEntries [][]byte

func (s *shardEntries) addEntry(key *windowKey, outcomeIndex uint32) {
	firm := int(binary.BigEndian.Uint16(key[:]))
	for firm >= len(*s) {
		*s = append(*s, nil)
	}
	entries := append(append((*s)[firm], key[2:spellingOffset+2]...), key[termsOffset:termsOffset+2]...)
	(*s)[firm] = binary.BigEndian.AppendUint32(entries, outcomeIndex)
}

func listShardEntries(windowEntries entryList, results *Results) (entries shardEntries) {
	for entry := 1; entry < windowEntries.getCount(); entry++ { // Entry 0 is the protocol marker.
		if key := windowEntries.getKey(entry); !key.isBatchKey() {
			entries.addEntry(key, windowEntries.getOutcomeIndex(entry))
		}
	}
	for _, index := range slices.Sorted(maps.Keys(results.effects)) {
		if row := results.effects[index]; row.Kind == types.TransferOutcome && row.GroupIndex == 0 {
			query := types.ReferenceQuery{Reference: row.Transfer.Reference, Terms: types.ActionTerms}
			entries.addEntry(new(getRowKey(types.Protocol4, row.Firm, query)), instructionEndBit|uint32(index))
		}
	}
	return entries
}

// appendTo appends nothing for a directory before types.Protocol4.
func (d ReferenceDigests) appendTo(buffer []byte, directory *Directory) []byte {
	if directory.Protocol < types.Protocol4 {
		return buffer
	}
	return codec.AppendList(binary.BigEndian.AppendUint64(buffer, uint64(d.FirstHeight)), d.Firms, func(digest *FirmDigest, buffer []byte) []byte {
		return append(append(buffer, digest.Sealed[:]...), digest.Open[:]...)
	})
}

func readReferenceDigests(reader *codec.Reader, directory *Directory) ReferenceDigests {
	if directory.Protocol < types.Protocol4 {
		return ReferenceDigests{}
	}
	return ReferenceDigests{FirstHeight: types.ReadHeight(reader), Firms: codec.ReadList(reader, maxFirms, func(reader *codec.Reader) FirmDigest {
		return FirmDigest{Sealed: types.ReadHash(reader), Open: types.ReadHash(reader)}
	})}
}
