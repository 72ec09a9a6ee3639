package store

import (
	"slices"
	"sort"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Range is the heights from First to Last, inclusive.
type Range struct {
	First, Last types.Height
}

// Contains reports whether height is in the range.
func (r Range) Contains(height types.Height) bool { return r.First <= height && height <= r.Last }

// rangeSet is a set of heights as ascending ranges that neither overlap nor touch.
type rangeSet []Range

// findOverlap returns the bounds of the elements that overlap heights.
func (s rangeSet) findOverlap(heights Range) (start, end int) {
	return sort.Search(len(s), func(index int) bool { return s[index].Last >= heights.First }),
		sort.Search(len(s), func(index int) bool { return s[index].First > heights.Last })
}

func (s rangeSet) contains(height types.Height) bool {
	start, end := s.findOverlap(Range{height, height})
	return start < end
}

// addRange requires heights.First >= 1.
func (s *rangeSet) addRange(heights Range) {
	start, end := s.findOverlap(Range{heights.First - 1, heights.Last + 1})
	if start < end {
		heights = Range{min(heights.First, (*s)[start].First), max(heights.Last, (*s)[end-1].Last)}
	}
	*s = slices.Replace(*s, start, end, heights)
}

func (s *rangeSet) removeRange(heights Range) {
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

// getGaps returns the parts of heights that are not in the set.
func (s rangeSet) getGaps(heights Range) []Range {
	if heights.First > heights.Last {
		return nil
	}
	gaps := rangeSet{heights}
	for _, stored := range s {
		gaps.removeRange(stored)
	}
	return gaps
}
