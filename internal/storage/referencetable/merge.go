package referencetable

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

const (
	// maxTableCount tables index a complete log that still grows. Each costs a lookup one read. One more follows
	// the inputs of a running merge if these reach the limit, and holds only what was flushed during that merge.
	maxTableCount = 3
	// mergeClassCount merges can run at once, each of its own class of sizes, so that a long one delays no short one.
	// The first class ends at 1<<minClassBits pairs, and each further one is 1<<classStepBits times as large.
	mergeClassCount = 3
	minClassBits    = 24
	classStepBits   = 6
	// reservedDiskBytes must remain free during a merge, because a full disk stops the node.
	reservedDiskBytes = 256 << 20
)

func sumPairs(tables []*table) (pairCount int64) {
	for _, t := range tables {
		pairCount += t.pairCount
	}
	return pairCount
}

func getMergeClass(pairCount int64) (class int) {
	for class < mergeClassCount-1 && pairCount >= 1<<(minClassBits+class*classStepBits) {
		class++
	}
	return class
}

// getBinomialRank returns the m for which pairCount is m^depth/depth! flushes. Merging a table into its predecessor when their ranks meet
// writes each pair the fewest times for a fixed number of tables, as in the binomial transform of Bentley and Saxe.
func getBinomialRank(pairCount int64, depth int, flushCount float64) float64 {
	return math.Pow(math.Gamma(float64(depth+1))*float64(pairCount)/flushCount, 1/float64(depth))
}

// selectMerge returns adjacent tables to merge, of the class of sizes, or none. It keeps a complete log at maxCount tables.
func (s *logState) selectMerge(class, maxCount int, limits *limits) []*table {
	// A running merge splits the tables, as does a part that is not indexed.
	isComplete := s.isComplete()
	for start, end := 0, 0; start < len(s.tables); start = max(end, start+1) {
		for end = start; end < len(s.tables) && !s.tables[end].isMerging && (end == start || s.tables[end-1].pages.end == s.tables[end].pages.first); {
			end++
		}
		candidates := [][]*table{selectSimilarTables(s.tables[start:end], limits.maxFanIn)}
		if isComplete && end == len(s.tables) {
			candidates = append(candidates, selectNewestTables(s.tables[start:], max(maxCount-start, 1), limits))
		}
		for _, inputs := range candidates {
			if len(inputs) > 1 && getMergeClass(sumPairs(inputs)) == class {
				return inputs
			}
		}
	}
	return nil
}

// selectSimilarTables returns the first count adjacent tables of which none dominates. It bounds the tables during an import,
// which then writes each pair once for each factor of count.
func selectSimilarTables(tables []*table, count int) []*table {
	for ; len(tables) >= count; tables = tables[1:] {
		pairCount := sumPairs(tables[:count])
		if !slices.ContainsFunc(tables[:count], func(t *table) bool { return t.pairCount > 2*pairCount/int64(count) }) {
			return tables[:count]
		}
	}
	return nil
}

// selectNewestTables returns the merge that keeps tables, which end a log, at maxCount.
func selectNewestTables(tables []*table, maxCount int, limits *limits) []*table {
	if len(tables) > maxCount {
		start := maxCount - 1
		for start > 0 && sumPairs(tables[start:]) >= tables[start-1].pairCount {
			start--
		}
		return selectSmallestTables(tables[start:], 4*limits.maxFanIn)
	}
	flushCount := float64(limits.maxRecentCount) / 2
	for index := 1; index < len(tables) && len(tables) == maxCount; index++ {
		if depth := maxCount - index; getBinomialRank(tables[index].pairCount, depth, flushCount) > getBinomialRank(tables[index-1].pairCount, depth+1, flushCount) {
			return tables[index-1 : index+1]
		}
	}
	return nil
}

// selectSmallestTables returns the up to count adjacent tables with the fewest pairs.
func selectSmallestTables(tables []*table, count int) []*table {
	smallest := tables[:min(count, len(tables))]
	for ; len(tables) >= count; tables = tables[1:] {
		if sumPairs(tables[:count]) < sumPairs(smallest) {
			smallest = tables[:count]
		}
	}
	return smallest
}

// runMerge performs one merge of class, and reports whether there was one.
func (t *Tables) runMerge(ctx context.Context, class int) (isChanged bool, err error) {
	for _, log := range t.listActiveLogs() {
		maxCount := maxTableCount
		if log.id.IsLegacy && t.getTip().isAtLegacyEnd(log.getState().head) { // It never grows again.
			maxCount = 1
		}
		isMerged, mergeErr := log.mergeTables(ctx, class, maxCount, &t.config)
		if isMerged {
			return true, nil
		}
		err = errors.Join(err, mergeErr)
	}
	return false, err
}

func (l *firmLog) mergeTables(ctx context.Context, class, maxCount int, config *Config) (isMerged bool, err error) {
	setMerging := func(tables []*table, isMerging bool) {
		for _, input := range tables {
			input.isMerging = isMerging
		}
	}
	l.writeMutex.Lock()
	inputs, resetCount := l.selectMerge(class, maxCount, &config.limits), l.resetCount
	setMerging(inputs, true)
	l.writeMutex.Unlock()
	if len(inputs) == 0 {
		return false, nil
	}
	created, err := l.files.writeMergedTable(ctx, inputs, l.usesFilters(), config.GetAvailableDiskBytes)
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if setMerging(inputs, false); err != nil {
		return false, fmt.Errorf("merge %d tables of reference log %s: %w", len(inputs), l.name, err)
	}
	l.installTable(created, inputs, resetCount)
	return true, nil
}

func (d *directory) writeMergedTable(ctx context.Context, inputs []*table, hasFilter bool, getAvailableDiskBytes func() uint64) (*table, error) {
	sources, byteCount := make([]pairSource, len(inputs)), uint64(0)
	for index, input := range inputs {
		file, err := d.openTable(input)
		if err != nil {
			return nil, err
		}
		defer releaseTable(input, file)
		sources[index], byteCount = newTableScanner(input, file), byteCount+uint64(input.blockCount*blockSize)
	}
	if byteCount > syncIntervalBytes && getAvailableDiskBytes != nil {
		if availableBytes := getAvailableDiskBytes(); availableBytes < byteCount+reservedDiskBytes {
			return nil, fmt.Errorf("the disk has %d free bytes, and the merge needs %d", availableBytes, byteCount+reservedDiskBytes)
		}
	}
	source := newMergedSource(inputs, sources)
	if root, isMerged := source.(*mergedSource); isMerged && len(inputs) > 2*maxTableCount {
		// After an import, lookups read every input until the merge ends, so it uses three cores.
		for side := range root.sources {
			background := startBackgroundSource(root.sources[side])
			defer background.stopReading()
			root.sources[side] = background
		}
	}
	pages := pageRange{inputs[0].pages.first, inputs[len(inputs)-1].pages.end}
	return d.createTable(ctx, newTable(rand.Uint64(), pages, inputs[0].startHash, sumPairs(inputs)), source, hasFilter)
}

// backgroundSource reads a source ahead on a goroutine of its own.
type backgroundSource struct {
	filled, free chan []pair
	current      []pair
	// err is set before filled is closed.
	err error
}

func startBackgroundSource(source pairSource) *backgroundSource {
	const bufferCount, bufferSize = 4, 32 * pairBatchSize
	s := &backgroundSource{filled: make(chan []pair, bufferCount), free: make(chan []pair, bufferCount)}
	for range bufferCount {
		s.free <- make([]pair, 0, bufferSize)
	}
	go func() {
		defer close(s.filled)
		for buffer := range s.free {
			for hasMore := true; hasMore && len(buffer) <= bufferSize-pairBatchSize; {
				var pairs []pair
				pairs, s.err = source.readPairs()
				buffer, hasMore = append(buffer, pairs...), len(pairs) > 0
			}
			if s.err != nil || len(buffer) == 0 {
				return
			}
			s.filled <- buffer
		}
	}()
	return s
}

func (s *backgroundSource) readPairs() ([]pair, error) {
	if s.current != nil {
		s.free <- s.current[:0]
	}
	if s.current = <-s.filled; s.current == nil {
		return nil, s.err
	}
	return s.current, nil
}

// stopReading returns once the goroutine has ended.
func (s *backgroundSource) stopReading() {
	close(s.free)
	for range s.filled {
	}
}

// mergedSource merges two sources.
type mergedSource struct {
	sources [2]pairSource
	unread  [2][]pair
	buffer  [pairBatchSize]pair
}

// newMergedSource returns a tree over the sources of tables, in which the pairs of a large table pass few nodes.
func newMergedSource(tables []*table, sources []pairSource) pairSource {
	if len(sources) == 1 {
		return sources[0]
	}
	split := 1
	for split < len(tables)-1 && sumPairs(tables[:split]) < sumPairs(tables[split+1:]) {
		split++
	}
	return &mergedSource{sources: [2]pairSource{newMergedSource(tables[:split], sources[:split]), newMergedSource(tables[split:], sources[split:])}}
}

func (s *mergedSource) readPairs() (_ []pair, err error) {
	for count := 0; count < len(s.buffer); {
		for side := range s.unread {
			if len(s.unread[side]) == 0 {
				if s.unread[side], err = s.sources[side].readPairs(); err != nil {
					return nil, err
				}
			}
		}
		for side, rest := range s.unread {
			if len(s.unread[1-side]) > 0 {
				continue
			}
			if count > 0 {
				return s.buffer[:count], nil
			}
			s.unread[side] = nil
			return rest, nil
		}
		leftCount, rightCount := mergePairs(s.buffer[count:], s.unread[0], s.unread[1])
		s.unread[0], s.unread[1], count = s.unread[0][leftCount:], s.unread[1][rightCount:], count+leftCount+rightCount
	}
	return s.buffer[:], nil
}

// mergePairs fills output until it or one input ends. It has no branch on the keys, whose order is unpredictable.
func mergePairs(output, left, right []pair) (leftCount, rightCount int) {
	for index := 0; index < len(output) && uint(leftCount) < uint(len(left)) && uint(rightCount) < uint(len(right)); index++ {
		first, second := left[leftCount], right[rightCount]
		mask := uint64(int64(second.key-first.key) >> 63)
		output[index] = pair{key: first.key ^ (first.key^second.key)&mask, page: first.page ^ (first.page^second.page)&mask}
		leftCount, rightCount = leftCount+1+int(mask), rightCount-int(mask)
	}
	return leftCount, rightCount
}
