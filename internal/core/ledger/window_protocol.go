package ledger

import (
	"sort"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// GetLastProtocol1Height returns the highest height of Protocol1 that has entries in the window, or 0.
// Up to that height, FindReference and execution find only identical references.
func (l *Ledger) GetLastProtocol1Height() types.Height {
	heights := l.window.heights
	count := sort.Search(len(heights), func(index int) bool {
		return heights[index].entries.hasKeyAt(0, new(getProtocol2Marker(heights[index].height)))
	})
	if count == 0 {
		return 0
	}
	return heights[count-1].height
}
