package index

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// skipIntervalCount retry intervals separate two attempts at a skipped height while other heights remain.
const skipIntervalCount = 10

// skippedHeights holds the heights that the worker has failed to read, so that they delay no others.
type skippedHeights struct {
	heights   store.RangeSet
	retryTime time.Time
}

// selectHeight returns the result of findHeight without the skipped heights, unless their retry is due or no other remains.
func (s *skippedHeights) selectHeight(findHeight func(excluded store.RangeSet) types.Height) types.Height {
	height := findHeight(nil)
	if s.heights.Contains(height) && time.Now().Before(s.retryTime) {
		if otherHeight := findHeight(s.heights); otherHeight != 0 {
			return otherHeight
		}
		s.heights = nil // The next pass tries each again.
	}
	return height
}

// addHeight records a failed read. A failed retry postpones the next one by delay.
func (s *skippedHeights) addHeight(height types.Height, delay time.Duration) {
	if s.heights.Contains(height) {
		s.retryTime = time.Now().Add(delay)
	}
	s.heights.AddRange(store.Range{First: height, Last: height})
}
