package index

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// referenceTable maps firm || folded reference to a list of uses. A use is a position, then the low tagBytes of the
	// XXH64 of the reference, then those of the terms, in little-endian order.
	referenceTable = 'r'
	tagBytes       = 5
	// resolutionTable maps firm || reference to a position.
	resolutionTable = 'f'
	// keyPrefixBytes is the table byte and the firm.
	keyPrefixBytes = 3
	// A call uses one iterator for each minReaderKeys keys, and at most maxReaders, so that their reads of the disk overlap.
	minReaderKeys = 16
	maxReaders    = 16
)

func isReferenceKey(key []byte) bool { return len(key) >= keyPrefixBytes && key[0] == referenceTable }

func getKey(table byte, firm types.FirmID, text string) []byte {
	return append(binary.BigEndian.AppendUint16([]byte{table}, uint16(firm)), text...)
}

func readPosition(reader *codec.Reader) types.Position {
	return types.Position{Height: types.Height(reader.ReadUvarint()), Index: uint32(reader.ReadUvarint())}
}

func getTag(hash uint64) []byte { return binary.LittleEndian.AppendUint64(nil, hash)[:tagBytes] }

// lookup selects the answer to one query among the uses under one key.
type lookup struct {
	key        []byte
	queryIndex int
	// These are the lowest positions, or zero.
	identicalPosition, lookalikePosition types.Position
}

func lowerPosition(lowest *types.Position, position types.Position) {
	if lowest.Height == 0 || position.Compare(*lowest) < 0 {
		*lowest = position
	}
}

func (l *lookup) addUses(query types.ReferenceQuery, value []byte) error {
	ownSpelling, ownTerms, reader := getTag(xxhash.Sum64String(query.Reference)), getTag(query.Terms), codec.NewReader(value)
	for reader.GetRemainingCount() > 0 && reader.GetError() == nil {
		if position, spelling, terms := readPosition(reader), reader.ReadFixed(tagBytes), reader.ReadFixed(tagBytes); bytes.Equal(spelling, ownSpelling) {
			lowerPosition(&l.identicalPosition, position)
		} else if query.Terms != 0 && bytes.Equal(terms, ownTerms) {
			lowerPosition(&l.lookalikePosition, position)
		}
	}
	return reader.GetError()
}

// FindReferences returns the position of the first outcome that answers each of the firm's queries, or a zero position.
func (x *Index) FindReferences(ctx context.Context, firm types.FirmID, queries []types.ReferenceQuery) ([]types.Position, error) {
	var lookups []lookup
	for index, query := range queries {
		forms := lookalike.ListFoldedForms(query.Reference)
		for _, form := range slices.Compact(forms[:]) {
			lookups = append(lookups, lookup{key: getKey(referenceTable, firm, form), queryIndex: index})
		}
	}
	// Ascending seeks reuse the iterator's open files and blocks.
	slices.SortFunc(lookups, func(left, right lookup) int { return bytes.Compare(left.key, right.key) })
	var readers errgroup.Group
	for chunk := range slices.Chunk(lookups, max(len(lookups)/maxReaders+1, minReaderKeys)) {
		readers.Go(func() error {
			return x.readKeys(func(iterator *pebble.Iterator) (err error) {
				for index := 0; index < len(chunk) && err == nil; index++ {
					if iterator.SeekPrefixGE(chunk[index].key) {
						err = chunk[index].addUses(queries[chunk[index].queryIndex], iterator.Value())
					}
					err = cmp.Or(iterator.Error(), err, ctx.Err())
				}
				return err
			})
		})
	}
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	identical, lookalikes := make([]types.Position, len(queries)), make([]types.Position, len(queries))
	for _, found := range lookups {
		if found.identicalPosition.Height != 0 {
			lowerPosition(&identical[found.queryIndex], found.identicalPosition)
		} else if found.lookalikePosition.Height != 0 {
			lowerPosition(&lookalikes[found.queryIndex], found.lookalikePosition)
		}
	}
	for index := range identical {
		identical[index] = cmp.Or(identical[index], lookalikes[index])
	}
	return identical, nil
}

// FindResolution returns the position of the outcome that supersedes the interim outcome of the firm's reference, or a zero position.
func (x *Index) FindResolution(firm types.FirmID, reference string) (position types.Position, err error) {
	key := getKey(resolutionTable, firm, reference)
	err = x.readKeys(func(iterator *pebble.Iterator) (err error) {
		if iterator.SeekGE(key) && bytes.Equal(iterator.Key(), key) {
			position, err = codec.Decode(iterator.Value(), readPosition)
		}
		return err
	})
	return position, err
}

// useMerger joins the uses of a folded reference. No other merged table is read.
var useMerger = &pebble.Merger{
	Name:  "zuvaro.tables",
	Merge: func(_, value []byte) (pebble.ValueMerger, error) { return new(useList(bytes.Clone(value))), nil },
}

type useList []byte

func (l *useList) MergeNewer(value []byte) error {
	*l = append(*l, value...)
	return nil
}

func (l *useList) MergeOlder(value []byte) error { return l.MergeNewer(value) }

func (l *useList) Finish(bool) ([]byte, io.Closer, error) { return *l, nil, nil }
