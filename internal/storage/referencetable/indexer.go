package referencetable

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// radixBits of the keys are sorted in each of two passes.
	radixBits = 11
	// pairBatchSize is the number of pairs that a pairSource returns at once, so that they stay in the CPU cache.
	pairBatchSize = 512
)

// sortBuffers is the scratch space of one caller of buildTable.
type sortBuffers struct{ packedPairs, spare []uint64 }

// sortPairs sorts packedPairs, and removes repeated ones.
func (b *sortBuffers) sortPairs() {
	const groupShift = 64 - 2*radixBits
	values := b.packedPairs
	b.spare = slices.Grow(b.spare[:0], len(values))[:len(values)]
	var offsets [2][1 << radixBits]uint32
	for _, value := range values {
		offsets[0][value>>groupShift%(1<<radixBits)]++
		offsets[1][value>>(64-radixBits)]++
	}
	source, destination := values, b.spare
	for pass := range offsets {
		passOffsets, shift, sum := &offsets[pass], (groupShift+pass*radixBits)&63, uint32(0)
		for digit, count := range passOffsets {
			passOffsets[digit], sum = sum, sum+count
		}
		for _, value := range source {
			offset := &passOffsets[value>>shift%(1<<radixBits)]
			destination[*offset] = value
			*offset++
		}
		source, destination = destination, source
	}
	for index := 1; index < len(values); index++ {
		if values[index] >= values[index-1] {
			continue
		}
		start, end, group := index-1, index+1, values[index]>>groupShift
		for start > 0 && values[start-1]>>groupShift == group {
			start--
		}
		for end < len(values) && values[end]>>groupShift == group {
			end++
		}
		if end-start == 2 {
			values[start], values[index] = values[index], values[start]
		} else {
			slices.Sort(values[start:end])
		}
		index = end - 1
	}
	b.packedPairs = slices.Compact(values)
}

// packedSource is the pairSource of sorted packed pairs.
type packedSource struct {
	packedPairs []uint64
	firstPage   uint64
	buffer      [pairBatchSize]pair
}

func (s *packedSource) readPairs() ([]pair, error) {
	pairs := s.buffer[:min(len(s.buffer), len(s.packedPairs))]
	for index, packed := range s.packedPairs[:len(pairs)] {
		pairs[index] = pair{key: packed >> pageOffsetBits, page: packed&pageOffsetMask + s.firstPage}
	}
	s.packedPairs = s.packedPairs[len(pairs):]
	return pairs, nil
}

// findHashBefore returns the authentic chain hash before page, which starts a table or the recent set, or is the last held one.
func (l *firmLog) findHashBefore(state *logState, page int64, heldEnd referencelog.Digest) (types.Hash, error) {
	if index := slices.IndexFunc(state.tables, func(t *table) bool { return t.pages.first == page }); index >= 0 {
		return state.tables[index].startHash, nil
	}
	if state.recent != nil && state.recent.firstPage == page {
		return state.recent.startHash, nil
	}
	_, hash, err := l.readPairs(nil, pageRange{page, heldEnd.Length/pageSize + 1}, heldEnd, heldEnd.Hash)
	return hash, err
}

// buildTable writes the table of pages, which are full and held in state.
func (l *firmLog) buildTable(ctx context.Context, state *logState, pages pageRange, buffers *sortBuffers) (_ *table, err error) {
	defer func() { l.reportForeignPages(err, state.resetCount) }()
	heldEnd, _ := state.findHeldEnd(pages.first * pageSize)
	endHash, err := l.findHashBefore(state, pages.end, heldEnd)
	if err != nil {
		return nil, err
	}
	var startHash types.Hash
	buffers.packedPairs = slices.Grow(buffers.packedPairs[:0], int(pages.getCount()*pageSize/referencelog.EntrySize))
	if buffers.packedPairs, startHash, err = l.readPairs(buffers.packedPairs, pages, heldEnd, endHash); err != nil {
		return nil, err
	}
	buffers.sortPairs()
	source := &packedSource{packedPairs: buffers.packedPairs, firstPage: uint64(pages.first)}
	return l.files.createTable(ctx, newTable(rand.Uint64(), pages, startHash, int64(len(source.packedPairs))), source, l.usesFilters())
}

func (d *directory) createTable(ctx context.Context, created *table, source pairSource, hasFilter bool) (*table, error) {
	path := d.getPath(created.getFileName())
	file, err := d.fileSystem.Create(path)
	if err != nil {
		return nil, err
	}
	if hasFilter {
		filtering := d.newFilteringSource(created, source)
		created.filter.Store(new(filtering.filter)) // A pointer into filtering would keep its sources in memory.
		source = filtering
	}
	if err := errors.Join(writeTable(ctx, created, file, source), file.Close()); err != nil {
		return nil, errors.Join(err, vfs.RemoveIfExists(d.fileSystem, path))
	}
	d.keepOpen(created)
	return created, nil
}

// installTable puts created in place of inputs. It discards created instead if the log has lost one of inputs, has another
// table with some of those pages, or was emptied since resetCount. It requires writeMutex.
func (l *firmLog) installTable(created *table, inputs []*table, resetCount int) {
	overlaps := func(other *table) bool {
		return other.pages.first < created.pages.end && created.pages.first < other.pages.end
	}
	kept := slices.DeleteFunc(slices.Clone(l.tables), func(other *table) bool { return slices.Contains(inputs, other) })
	if resetCount != l.resetCount || len(kept)+len(inputs) != len(l.tables) || slices.ContainsFunc(kept, overlaps) {
		l.files.discardTables(created)
		return
	}
	kept = append(kept, created)
	slices.SortFunc(kept, func(left, right *table) int { return cmp.Compare(left.pages.first, right.pages.first) })
	l.changeState(func() { l.tables = kept })
	l.files.discardTables(inputs...)
}

// listUnindexedPages returns the parts of pages that are in no table.
func (s *logState) listUnindexedPages(pages pageRange) (parts []pageRange) {
	for _, t := range s.tables {
		if part := (pageRange{pages.first, min(t.pages.first, pages.end)}); part.getCount() > 0 {
			parts = append(parts, part)
		}
		pages.first = max(pages.first, t.pages.end)
	}
	if pages.getCount() > 0 {
		parts = append(parts, pages)
	}
	return parts
}

// flushRecent moves the full pages of the recent set into a table.
func (l *firmLog) flushRecent(ctx context.Context) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.recent == nil {
		return nil
	}
	for _, pages := range l.listUnindexedPages(pageRange{l.recent.firstPage, l.head.getPage()}) {
		created, err := l.buildTable(ctx, &l.logState, pages, new(sortBuffers))
		if err != nil {
			return err
		}
		l.installTable(created, nil, l.resetCount)
	}
	return l.replaceRecent(l.head.getPage())
}

// selectPagesToIndex returns up to chunkPageCount held pages that are in no table and not in memory. They end where
// findHashBefore has a hash. While a gap shrinks it returns only that many, and only from above the gap.
func (s *logState) selectPagesToIndex(chunkPageCount int64) pageRange {
	held, minCount := pageRange{}, int64(1)
	if s.recent != nil {
		held.end = s.recent.firstPage
	} else if s.gap != nil && s.gap.end != s.gap.target.Digest {
		held, minCount = pageRange{s.gap.end.Length / pageSize, s.gap.target.getPage()}, chunkPageCount
	}
	for _, pages := range s.listUnindexedPages(held) {
		if pages.getCount() >= minCount {
			return pageRange{max(pages.end-chunkPageCount, pages.first), pages.end}
		}
	}
	return pageRange{}
}

// indexPages builds one table of pages that were imported, or whose table was damaged. It reports whether there were any.
func (l *firmLog) indexPages(ctx context.Context, chunkPageCount int64, buffers *sortBuffers) (isChanged bool, err error) {
	state := l.getState()
	pages := state.selectPagesToIndex(chunkPageCount)
	if pages.getCount() == 0 {
		return false, nil
	}
	created, err := l.buildTable(ctx, &state, pages, buffers)
	if err != nil {
		return false, err
	}
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.installTable(created, nil, state.resetCount)
	return true, nil
}

// runIndexing updates a filter, or repairs or indexes a part of the first log that needs it.
func (t *Tables) runIndexing(ctx context.Context, buffers *sortBuffers) (isChanged bool, err error) {
	if t.updateFilters(ctx) {
		return true, nil
	}
	for _, log := range t.listActiveLogs() {
		isRepaired, repairErr := t.repairLog(log)
		if isRepaired {
			return true, nil
		}
		isIndexed, indexErr := log.indexPages(ctx, t.config.limits.chunkPageCount, buffers)
		if isIndexed {
			return true, nil
		}
		err = errors.Join(err, repairErr, indexErr)
	}
	if len(t.ListGaps()) == 0 {
		*buffers = sortBuffers{}
	}
	return false, err
}

// boundRecentSets flushes the largest recent sets until all together are within their limit.
func (t *Tables) boundRecentSets(ctx context.Context) error {
	for {
		var largest *firmLog
		var largestCount, totalCount int
		for _, log := range t.listLogs() {
			log.mutex.RLock()
			if recent := log.recent; recent != nil && recent.firstPage < log.head.getPage() {
				// A page whose entries all have one key is one pair, so pages are bounded too.
				count := max(recent.count, int(log.head.getPage()-recent.firstPage)*minPairsPerPage)
				if totalCount += count; count > largestCount {
					largest, largestCount = log, count
				}
			}
			log.mutex.RUnlock()
		}
		if totalCount <= t.config.limits.maxRecentCount {
			return nil
		}
		if err := largest.flushRecent(ctx); err != nil {
			return err
		}
		t.wakeWorkers()
	}
}

// minPairsPerPage is what a page counts at least toward the limit of the recent sets.
const minPairsPerPage = 1024
