package store

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Range is the heights from First to Last, inclusive.
type Range struct {
	First, Last types.Height
}

// Contains reports whether height is in the range.
func (r Range) Contains(height types.Height) bool { return r.First <= height && height <= r.Last }

// RangeSet is a set of heights as ascending ranges that neither overlap nor touch.
type RangeSet []Range

// findOverlap returns the bounds of the elements that overlap heights.
func (s RangeSet) findOverlap(heights Range) (start, end int) {
	return sort.Search(len(s), func(index int) bool { return s[index].Last >= heights.First }),
		sort.Search(len(s), func(index int) bool { return s[index].First > heights.Last })
}

// Contains reports whether height is in the set.
func (s RangeSet) Contains(height types.Height) bool {
	start, end := s.findOverlap(Range{height, height})
	return start < end
}

// AddRange inserts heights, which start at 1 or above.
func (s *RangeSet) AddRange(heights Range) {
	start, end := s.findOverlap(Range{heights.First - 1, heights.Last + 1})
	if start < end {
		heights = Range{min(heights.First, (*s)[start].First), max(heights.Last, (*s)[end-1].Last)}
	}
	*s = slices.Replace(*s, start, end, heights)
}

// RemoveRange deletes heights.
func (s *RangeSet) RemoveRange(heights Range) {
	start, end := s.findOverlap(heights)
	if start >= end {
		return
	}
	var remainders []Range
	if first := (*s)[start].First; first < heights.First {
		remainders = append(remainders, Range{first, heights.First - 1})
	}
	if last := (*s)[end-1].Last; last > heights.Last {
		remainders = append(remainders, Range{heights.Last + 1, last})
	}
	*s = slices.Replace(*s, start, end, remainders...)
}

// Subtract returns the heights of s that are not in other.
func (s RangeSet) Subtract(other RangeSet) RangeSet {
	difference := slices.Clone(s)
	for _, heights := range other {
		difference.RemoveRange(heights)
	}
	return difference
}

// GetLastRange returns the highest range, or the zero Range if the set is empty.
func (s RangeSet) GetLastRange() Range {
	if len(s) == 0 {
		return Range{}
	}
	return s[len(s)-1]
}

// AppendTo appends the encoding.
func (s RangeSet) AppendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(s)))
	for _, heights := range s {
		buffer = heights.appendTo(buffer)
	}
	return buffer
}

// ReadRangeSet reads a range set.
func ReadRangeSet(reader *codec.Reader) (set RangeSet) {
	for range reader.ReadCount(math.MaxInt32, 16) {
		set = append(set, readRange(reader, set.GetLastRange().Last))
	}
	return set
}

func appendHeight(buffer []byte, height types.Height) []byte {
	return binary.BigEndian.AppendUint64(buffer, uint64(height))
}

func (r Range) appendTo(buffer []byte) []byte {
	return appendHeight(appendHeight(buffer, r.First), r.Last)
}

// readRange reads a non-empty range above previousHeight.
func readRange(reader *codec.Reader, previousHeight types.Height) Range {
	heights := Range{First: types.ReadHeight(reader), Last: types.ReadHeight(reader)}
	if heights.First <= previousHeight || heights.Last < heights.First {
		reader.Fail("range %d to %d is empty or not above height %d", heights.First, heights.Last, previousHeight)
	}
	return heights
}

// ListUnconfirmedHeights returns, in ascending order, the heights for which ReadConfirm has no certificate or fails.
// For a height with a confirm record it reads only the index entry.
func (s *Store) ListUnconfirmedHeights(heights Range) (unconfirmed []types.Height) {
	reader := &logReader{log: s.log}
	defer reader.close()
	for height := heights.First; height <= heights.Last; height++ {
		s.mutex.Lock()
		reference, _ := s.state.index.findEntry(height)
		s.mutex.Unlock()
		if entry, err := reader.readEntry(reference); err == nil && entry.confirm.isSet() {
			continue
		}
		if confirm, _ := s.ReadConfirm(height); confirm == nil {
			unconfirmed = append(unconfirmed, height)
		}
	}
	return unconfirmed
}
