package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// skippedFileName is the file in the data directory that holds skippedHeights.last.
	skippedFileName = "archive-skipped"
	// skippedFileFormat has the version and the height.
	skippedFileFormat = "1 %d\n"
	// minAwaitedHeights is about a day of blocks.
	minAwaitedHeights = 100_000
	// maxVerificationTime bounds the delay of the other tasks by verifySkippedSegments, except for its last segment.
	maxVerificationTime = 4 * checkInterval
)

// skippedHeights are the pruned heights of which the node has checked at most the outlines. Its former disk may have held the last intact copy
// of one, so it verifies them afterwards, downwards.
type skippedHeights struct {
	// The heights from 1 to last are unverified.
	last atomic.Uint64
	// savedHeight is the height in the file.
	savedHeight types.Height
	// The last awaitedCount pruned heights count as unchecked meanwhile. That covers a former disk whose pruning had stopped for a whole
	// retention, and keeps the recovery time independent of the age of the chain. The older ones are verified at the rate of the scrub.
	awaitedCount types.Height
	// dueTime is when the next older segment may be read.
	dueTime time.Time
}

func (a *Archiver) getSkippedPath() string { return filepath.Join(a.DataDirectory, skippedFileName) }

// loadSkippedHeights takes every pruned height as skipped if the file is damaged.
func (a *Archiver) loadSkippedHeights() {
	a.skipped.awaitedCount = types.Height(max(a.Settings.GetRetainHeights(), minAwaitedHeights))
	data, err := vfs.ReadFile(a.FileSystem, a.getSkippedPath())
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	if _, scanErr := fmt.Sscanf(string(data), skippedFileFormat, &a.skipped.savedHeight); err != nil || scanErr != nil {
		a.skipped.savedHeight = types.MaxExactInteger
	}
	a.skipped.last.Store(uint64(min(a.skipped.savedHeight, a.Store.GetPrunedHeight())))
}

func (a *Archiver) saveSkippedHeights(lastHeight types.Height) error {
	if lastHeight == a.skipped.savedHeight {
		return nil
	}
	err := vfs.WriteFileAtomically(a.FileSystem, a.getSkippedPath(), fmt.Appendf(nil, skippedFileFormat, lastHeight))
	if err == nil {
		a.skipped.savedHeight = lastHeight
	}
	return err
}

// getLastSkippedHeight returns 0 if no pruned height is unverified.
func (a *Archiver) getLastSkippedHeight(prunedHeight types.Height) types.Height {
	return min(types.Height(a.skipped.last.Load()), prunedHeight)
}

// listAwaitedHeights returns the skipped heights that count as unchecked.
func (a *Archiver) listAwaitedHeights(prunedHeight types.Height) store.RangeSet {
	awaited := store.Range{First: 1 + prunedHeight - min(prunedHeight, a.skipped.awaitedCount), Last: a.getLastSkippedHeight(prunedHeight)}
	if awaited.First > awaited.Last {
		return nil
	}
	return store.RangeSet{awaited}
}

// verifySkippedSegments checks the segments that are due, until one ends after duration. It leaves a damaged one to repairNextSegment.
func (a *Archiver) verifySkippedSegments(ctx context.Context, duration time.Duration) (err error) {
	prunedHeight := a.Store.GetPrunedHeight()
	if !a.isBranchChecked || a.isManifestStale {
		return nil
	}
	a.throttle.markWorkStart()
	height := a.getLastSkippedHeight(prunedHeight)
	for startTime := time.Now(); height > 0 && height <= a.manifest.LastHeight && time.Since(startTime) <= duration; {
		heights := a.manifest.getSegmentRange(height)
		if len(a.listAwaitedHeights(prunedHeight)) == 0 {
			if a.Scrub.BytesPerSecond == 0 || time.Now().Before(a.skipped.dueTime) {
				break
			}
			byteCount := max(getObjectSize(ctx, a.Bucket, getSegmentName(heights)), minScrubCostBytes)
			a.skipped.dueTime = time.Now().Add(ratelimit.GetCost(byteCount, a.Scrub.BytesPerSecond))
		}
		if err = a.checkArchivedSegment(ctx, heights); err != nil && !a.problems.listHeights().Contains(height) {
			break
		}
		err, height = nil, heights.First-1
		a.skipped.last.Store(uint64(height))
	}
	return errors.Join(err, a.saveSkippedHeights(height))
}
