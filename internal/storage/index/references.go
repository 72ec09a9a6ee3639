package index

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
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

// A seek that takes minDiskSeekTime has read the disk or was preempted. After maxSlowSeeks of them in a row the filters
// are not in the page cache, and a call continues with up to maxDiskReaders iterators, so that their reads overlap.
const (
	minDiskSeekTime = 100 * time.Microsecond
	maxSlowSeeks    = 3
	maxDiskReaders  = 16
)

// FindReferences returns the position of the first outcome that answers each of the firm's queries, in
// their order. A zero position means that there is none in the covered heights; a position
// that is found may lie outside them. Calls beyond maxConcurrentLookups wait until ctx ends.
func (x *Index) FindReferences(ctx context.Context, firm types.FirmID, queries []types.ReferenceQuery) ([]types.Position, store.Range, error) {
	lookups := newLookups(firm, queries)
	order := make([]*lookup, len(lookups))
	for index := range order {
		order[index] = &lookups[index]
	}
	// Ascending seeks reuse the iterator's open files and blocks.
	slices.SortFunc(order, func(left, right *lookup) int { return bytes.Compare(left.key, right.key) })
	search := unextendedSearch{firm: firm, queries: queries, candidates: map[types.Position][]int{}}
	covered, err := x.useDatabase(firm, func() error {
		select {
		case x.lookupSlots <- struct{}{}:
			defer func() { <-x.lookupSlots }()
		case <-ctx.Done():
			return ctx.Err()
		}
		// A height that gains its keys during the lookups must still be searched.
		search.heights = x.getCoverage().getFirmGroup(firm).unextendedHeights
		// References move from the buffer to the database, so the buffer must be read first.
		x.buffer.findUses(lookups)
		if err := x.seekAllReferences(ctx, order); err != nil {
			return err
		}
		return search.findCandidates(ctx, x)
	})
	if err != nil {
		return nil, store.Range{}, err
	}
	positions := make([]types.Position, len(queries))
	for index := range lookups {
		position := &positions[lookups[index].queryIndex]
		*position = cmp.Or(*position, lookups[index].getPosition())
	}
	return positions, covered, search.fillPositions(ctx, x.config.Store.GetFullHistory(), positions)
}

// seekAllReferences adds the uses in the database to lookups, which are in the ascending order of their keys.
func (x *Index) seekAllReferences(ctx context.Context, lookups []*lookup) error {
	for len(lookups) > 0 {
		chunk := lookups[:min(len(lookups), referencesPerIterator)]
		finishedCount, err := x.seekReferences(ctx, chunk, maxSlowSeeks)
		if err != nil {
			return err
		}
		if lookups = lookups[finishedCount:]; finishedCount < len(chunk) {
			break
		}
	}
	var readers errgroup.Group
	readers.SetLimit(maxDiskReaders)
	for chunk := range slices.Chunk(lookups, min(len(lookups)/maxDiskReaders+1, referencesPerIterator)) {
		readers.Go(func() error {
			_, err := x.seekReferences(ctx, chunk, math.MaxInt)
			return err
		})
	}
	return readers.Wait()
}

// seekReferences serves lookups with one iterator, and stops early after slowSeekLimit slow seeks in a row.
func (x *Index) seekReferences(ctx context.Context, lookups []*lookup, slowSeekLimit int) (finishedCount int, err error) {
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	err = x.readKeys(&pebble.IterOptions{UseL6Filters: true}, func(iterator *pebble.Iterator) (err error) {
		for slowSeekCount := 0; finishedCount < len(lookups) && slowSeekCount < slowSeekLimit; finishedCount++ {
			current, start := lookups[finishedCount], time.Now()
			if iterator.SeekPrefixGE(current.key) {
				err = current.addUses(iterator.Value())
			}
			if err = cmp.Or(iterator.Error(), err); err != nil {
				return err
			}
			if slowSeekCount++; time.Since(start) < minDiskSeekTime {
				slowSeekCount = 0
			}
		}
		return nil
	})
	return finishedCount, err
}

const (
	// referencePrefixBytes is the table byte and the firm.
	referencePrefixBytes = 3
	maxReferenceKeyBytes = referencePrefixBytes + lookalike.MaxFoldedLength
)

func isReferenceKey(key []byte) bool {
	return len(key) >= referencePrefixBytes && key[0] == referenceTable
}

func appendReferenceKey(buffer []byte, firm types.FirmID, reference string) []byte {
	return lookalike.AppendFolded(appendFormKey(buffer, firm, nil), reference)
}

func appendFormKey(buffer []byte, firm types.FirmID, form []byte) []byte {
	return append(binary.BigEndian.AppendUint16(append(buffer, referenceTable), uint16(firm)), form...)
}

func appendPosition(buffer []byte, position types.Position) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(position.Height)), uint64(position.Index))
}

func readPosition(reader *codec.Reader) types.Position {
	return types.Position{Height: types.Height(reader.ReadUvarint()), Index: uint32(reader.ReadUvarint())}
}

func decodePosition(value []byte) types.Position { return readPosition(codec.NewReader(value)) }

// tableMerger sums the values of changeTable, and joins the uses of a folded reference. Heights are indexed in
// any order, and merging needs no read.
var tableMerger = &pebble.Merger{
	Name: "zuvaro.tables",
	Merge: func(key, value []byte) (pebble.ValueMerger, error) {
		if key[0] == changeTable {
			return new(changeSum(readChange(value))), nil
		}
		list := useListPool.Get().(*useList)
		list.value = append(list.buffer[:0], value...)
		return list, nil
	},
}

// useListPool saves an allocation for every key of every flush and compaction.
var useListPool = sync.Pool{New: func() any { return new(useList) }}

type useList struct {
	value  []byte
	buffer [32]byte
}

// MergeNewer skips the uses of a height that was indexed again after a crash.
func (l *useList) MergeNewer(value []byte) error {
	if !bytes.Equal(l.value, value) {
		l.value = append(l.value, value...)
	}
	return nil
}

func (l *useList) MergeOlder(value []byte) error { return l.MergeNewer(value) }

func (l *useList) Finish(bool) ([]byte, io.Closer, error) { return l.value, l, nil }

// Close is called by Pebble once it no longer uses the value of Finish.
func (l *useList) Close() error {
	useListPool.Put(l)
	return nil
}
