package referencetable

import (
	"context"
	"math/bits"
)

const (
	// A filter has up to maxFilterBits for each pair, which pass 4% of the absent keys, and at least minFilterBits, which pass half.
	maxFilterBits = 8
	minFilterBits = 2
	// The length of a new filter is a multiple of filterAlignment, so that it can be halved down to minFilterBits.
	filterAlignment = 2 * maxFilterBits / minFilterBits
)

// keyFilter is a Bloom filter of the keys of a table, in memory. It saves most reads of the small tables, each of which costs over a
// microsecond even in the page cache. A key has three bits in one word, and words are in the order of the keys. An empty filter passes all keys.
type keyFilter []uint64

// newKeyFilter returns a filter of at most maxBytes, or an empty one if that is too little.
func newKeyFilter(pairCount, maxBytes int64) keyFilter {
	wordCount := min(pairCount*maxFilterBits/64+filterAlignment, maxBytes/8) / filterAlignment * filterAlignment
	if wordCount*64 < pairCount*minFilterBits {
		return nil
	}
	return make(keyFilter, wordCount)
}

func (f keyFilter) locateKey(key uint64) (word *uint64, mask uint64) {
	index, _ := bits.Mul64(key<<(64-keyBits), uint64(len(f)))
	return &f[index], 1<<(key&63) | 1<<(key>>6&63) | 1<<(key>>12&63)
}

// selectKeys returns those of keys that the table may have. It has no branch on a word, so that the cache misses overlap.
func (f keyFilter) selectKeys(keys []uint64) []uint64 {
	if len(f) == 0 {
		return keys
	}
	selected := make([]uint64, len(keys))
	for index, key := range keys {
		word, mask := f.locateKey(key)
		selected[index] = mask &^ *word
	}
	count := 0
	for index, key := range keys {
		if selected[index] == 0 {
			selected[count], count = key, count+1
		}
	}
	return selected[:count]
}

// halveFilter returns the filter of the same keys in half as many words, or an empty one if that is too small for pairCount.
func (f keyFilter) halveFilter(pairCount int64) keyFilter {
	if len(f)%2 != 0 || int64(len(f))/2*64 < pairCount*minFilterBits {
		return nil
	}
	halved := make(keyFilter, len(f)/2)
	for index := range halved {
		halved[index] = f[2*index] | f[2*index+1]
	}
	return halved
}

// filteringSource adds the pairs of a source to filter.
type filteringSource struct {
	source pairSource
	filter keyFilter
}

func (s *filteringSource) readPairs() ([]pair, error) {
	pairs, err := s.source.readPairs()
	for index := 0; index < len(pairs) && len(s.filter) > 0; index++ {
		word, mask := s.filter.locateKey(pairs[index].key)
		*word |= mask
	}
	return pairs, err
}

func (t *table) getFilter() keyFilter {
	if filter := t.filter.Load(); filter != nil {
		return *filter
	}
	return nil
}

// usesFilters is false while the tables of an import are still being built or merged.
func (l *firmLog) usesFilters() bool {
	state := l.getState()
	return state.isComplete() && len(state.tables) <= 2*maxTableCount
}

// newFilteringSource leaves half of the memory for filters to the other tables.
func (d *directory) newFilteringSource(t *table, source pairSource) *filteringSource {
	return &filteringSource{source: source, filter: newKeyFilter(t.pairCount, d.maxFilterBytes/2)}
}

// loadFilter builds the filter of a table that was imported, or is from before Open. After an error the table has none.
func (d *directory) loadFilter(ctx context.Context, t *table) error {
	t.filter.Store(new(keyFilter))
	file, err := d.openTable(t)
	if err != nil {
		return err
	}
	defer releaseTable(t, file)
	source := d.newFilteringSource(t, newTableScanner(t, file))
	for hasPairs := len(source.filter) > 0; hasPairs; {
		pairs, err := source.readPairs()
		if hasPairs = len(pairs) > 0; err != nil || ctx.Err() != nil {
			return err
		}
	}
	t.filter.Store(new(source.filter))
	return nil
}

// updateFilters halves the largest filter if all together exceed their limit, and otherwise loads that of the smallest table that needs it.
func (t *Tables) updateFilters(ctx context.Context) (isChanged bool) {
	var largest, smallestUnloaded *table
	var totalBytes int64
	for _, log := range t.listLogs() {
		for _, filtered := range log.getState().tables {
			if totalBytes += 8 * int64(len(filtered.getFilter())); largest == nil || len(filtered.getFilter()) > len(largest.getFilter()) {
				largest = filtered
			}
			if filtered.filter.Load() == nil && log.usesFilters() && (smallestUnloaded == nil || filtered.pairCount < smallestUnloaded.pairCount) {
				smallestUnloaded = filtered
			}
		}
	}
	switch {
	case totalBytes > t.files.maxFilterBytes:
		largest.filter.Store(new(largest.getFilter().halveFilter(largest.pairCount)))
	case smallestUnloaded == nil:
		return false
	case totalBytes+smallestUnloaded.pairCount*minFilterBits/8 > t.files.maxFilterBytes:
		smallestUnloaded.filter.Store(new(keyFilter))
	default:
		_ = t.files.loadFilter(ctx, smallestUnloaded) // The table is now suspect, or a merge has replaced it.
	}
	return true
}
