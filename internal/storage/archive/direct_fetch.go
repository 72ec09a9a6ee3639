package archive

import (
	"cmp"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A missing height that the node would prune at once goes from a peer directly into the archive. Backfill runs downwards and
// archiving upwards, so the log would otherwise have to hold the whole history first.

// SelectBackfillHeights returns missing without the heights that the archiver fetches itself. It keeps a gap that is shorter
// than a segment, so that the repair of the log does not depend on the archive. It is safe for concurrent use.
func (a *Archiver) SelectBackfillHeights(missing store.RangeSet) store.RangeSet {
	var skipped store.RangeSet
	lastDirectHeight := a.getLastDirectHeight()
	for _, gap := range missing {
		if gap.Last = min(gap.Last, lastDirectHeight); gap.Last+1 >= gap.First+a.getSegmentHeights() {
			skipped = append(skipped, gap)
		}
	}
	return missing.Subtract(skipped)
}

// GetFetchedHeight returns the highest height that the archiver has fetched from a peer, or 0.
func (a *Archiver) GetFetchedHeight() types.Height { return types.Height(a.fetchedHeight.Load()) }

func (a *Archiver) getSegmentHeights() types.Height {
	return types.Height(cmp.Or(a.manifestSegmentHeights.Load(), a.Settings.SegmentHeights))
}

// getLastDirectHeight returns the end of the last segment that need not pass through the log, or 0.
func (a *Archiver) getLastDirectHeight() types.Height {
	height, err := a.getLastUnneededHeight()
	if err != nil || a.FetchBlock == nil || a.FindBlockHash == nil {
		return 0
	}
	return height - height%a.getSegmentHeights()
}

// hasBlockHashes reports whether FindBlockHash identifies the node's own blocks up to lastHeight.
func (a *Archiver) hasBlockHashes(lastHeight types.Height) bool {
	return a.FindBlockHash != nil && !a.FindBlockHash(lastHeight).IsZero()
}

// canFetchDirectly reports whether peers may supply the heights of a new segment that the log lacks.
func (a *Archiver) canFetchDirectly(heights store.Range) bool {
	return heights.Last <= a.getLastDirectHeight() && a.hasBlockHashes(heights.Last)
}
