package index

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// An open iterator keeps flushed memtables alive, and Pebble subtracts those from the block cache. With
// many long iterators the cache shrinks to nothing, every seek loads a whole Bloom filter, and iterators
// live longer still. These two limits break that cycle; see journal/reference-index.md.
const (
	maxConcurrentLookups  = 4
	referencesPerIterator = 512
)

// FindReferences returns the position of the first outcome that uses each of the firm's references, in
// their order. A zero position means that the reference is unused in the covered heights; a position
// that is found may lie outside them. Calls beyond maxConcurrentLookups wait until ctx ends.
func (x *Index) FindReferences(ctx context.Context, firm types.FirmID, references []string) ([]types.Position, store.Range, error) {
	order := make([]int, len(references))
	for index := range order {
		order[index] = index
	}
	// Ascending seeks reuse the iterator's open files and blocks.
	slices.SortFunc(order, func(left, right int) int { return strings.Compare(references[left], references[right]) })
	var positions []types.Position
	covered, err := x.useDatabase(firm, func() error {
		select {
		case x.lookupSlots <- struct{}{}:
			defer func() { <-x.lookupSlots }()
		case <-ctx.Done():
			return ctx.Err()
		}
		// References move from the buffer to the database, so the buffer must be read first.
		positions = x.buffer.findPositions(firm, references)
		for chunk := range slices.Chunk(order, referencesPerIterator) {
			if err := ctx.Err(); err != nil {
				return err
			}
			if err := x.seekReferences(firm, references, chunk, positions); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, store.Range{}, err
	}
	return positions, covered, nil
}

// seekReferences lowers positions to those of the database, at indexes, which are in the ascending order of their references.
func (x *Index) seekReferences(firm types.FirmID, references []string, indexes []int, positions []types.Position) error {
	return x.readKeys(&pebble.IterOptions{UseL6Filters: true}, func(iterator *pebble.Iterator) (err error) {
		var key []byte
		for _, index := range indexes {
			key = appendReferenceKey(key[:0], firm, references[index])
			if iterator.SeekPrefixGE(key) {
				var stored types.Position
				stored, err = codec.Decode(iterator.Value(), readPosition)
				if positions[index].Height == 0 || stored.Compare(positions[index]) < 0 {
					positions[index] = stored
				}
			}
			if err = cmp.Or(iterator.Error(), err); err != nil {
				return err
			}
		}
		return nil
	})
}

const (
	// referencePrefixBytes is the table byte and the firm.
	referencePrefixBytes = 3
	maxReferenceKeyBytes = referencePrefixBytes + types.MaxReferenceLength
)

func isReferenceKey(key []byte) bool {
	return len(key) >= referencePrefixBytes && key[0] == referenceTable
}

func appendReferenceKey(buffer []byte, firm types.FirmID, reference string) []byte {
	return append(binary.BigEndian.AppendUint16(append(buffer, referenceTable), uint16(firm)), reference...)
}

func appendPosition(buffer []byte, position types.Position) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(position.Height)), uint64(position.Index))
}

func readPosition(reader *codec.Reader) types.Position {
	return types.Position{Height: types.Height(reader.ReadUvarint()), Index: uint32(reader.ReadUvarint())}
}

func decodePosition(value []byte) types.Position { return readPosition(codec.NewReader(value)) }

// tableMerger sums the values of changeTable, and keeps the lowest position of a reference. A client
// that skips the history check can use a reference again after the window, and heights are indexed in
// any order; merging needs no read.
var tableMerger = &pebble.Merger{
	Name: "zuvaro.tables",
	Merge: func(key, value []byte) (pebble.ValueMerger, error) {
		if key[0] == changeTable {
			return new(changeSum(readChange(value))), nil
		}
		first := firstPositionPool.Get().(*firstPosition)
		first.value = append(first.buffer[:0], value...)
		return first, nil
	},
}

// firstPositionPool saves an allocation for every key of every flush and compaction.
var firstPositionPool = sync.Pool{New: func() any { return new(firstPosition) }}

type firstPosition struct {
	value  []byte
	buffer [16]byte
}

func (f *firstPosition) MergeNewer(value []byte) error {
	if decodePosition(value).Compare(decodePosition(f.value)) < 0 {
		f.value = bytes.Clone(value)
	}
	return nil
}

func (f *firstPosition) MergeOlder(value []byte) error { return f.MergeNewer(value) }

func (f *firstPosition) Finish(bool) ([]byte, io.Closer, error) { return f.value, f, nil }

// Close is called by Pebble once it no longer uses the value of Finish.
func (f *firstPosition) Close() error {
	firstPositionPool.Put(f)
	return nil
}
