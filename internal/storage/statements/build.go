package statements

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/prefetch"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// archiveReadDepth is the number of archived blocks that a backfill reads at once.
const archiveReadDepth = 4

func decodeBlock(committed *store.Committed, err error) (block, error) {
	if err != nil {
		return block{}, err
	}
	results, err := ledger.DecodeResults(committed.Block, committed.Results)
	return block{&committed.Header, results}, err
}

// addNextCommit extends the live buffer. It leaves to the backfill what it has fallen far behind on, or cannot read from the log.
func (x *Index) addNextCommit(context.Context) (hasMore bool, err error) {
	height, committedHeight := x.live.heights.Last+1, types.Height(x.committedHeight.Load())
	switch {
	case x.isBufferFull(&x.live) || x.live.omitsAny(x.config.IndexesFirm) || x.hasLiveHeightUpTo(types.Height(x.flushHeight.Load())):
		return true, x.flushLiveBuffer(height)
	case height > committedHeight:
		return false, nil
	case committedHeight-height > types.Height(x.limits.bufferHeightCount):
		return true, x.flushLiveBuffer(committedHeight)
	}
	slot := &x.recentBlocks[height%recentBlockCount]
	next := slot.Load()
	if next != nil && next.header.Context.Height == height {
		slot.CompareAndSwap(next, nil)
	} else if stored, err := decodeBlock(x.config.Store.ReadCommitted(height)); err == nil {
		next = &stored
	} else {
		return true, x.flushLiveBuffer(height + 1)
	}
	x.changeCoverage(func() { x.live.addBlock(*next, &x.config) })
	return true, nil
}

func (x *Index) hasLiveHeightUpTo(height types.Height) bool {
	return len(x.live.times) > 0 && x.live.heights.First <= height
}

// FlushThrough returns once no height up to lastHeight, which the log is about to prune, is indexed only in memory.
func (x *Index) FlushThrough(ctx context.Context, lastHeight types.Height) error {
	if x.config.IsPruned {
		return nil
	}
	x.flushHeight.Store(uint64(lastHeight))
	for {
		x.mutex.RLock()
		isBuffered, changed := x.hasLiveHeightUpTo(lastHeight), x.changed
		x.mutex.RUnlock()
		if !isBuffered {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// flushLiveBuffer replaces the live buffer with a file, and continues at nextHeight. After an error, its heights are left to the backfill.
func (x *Index) flushLiveBuffer(nextHeight types.Height) (err error) {
	var written *file
	if len(x.live.times) > 0 {
		x.changeCoverage(x.live.sortEntries)
		written, err = x.writeBuffer(&x.live)
	}
	x.changeCoverage(func() {
		if x.live.reset(nextHeight); written != nil {
			x.insertFile(written)
		}
	})
	return err
}

// verifyFiles compares the last block of each loaded file with the store. Files can outlive their log, and the chain can then
// have other blocks at their heights. A file's parent hash verifies its predecessor, so adjacent files need one read together.
// A file whose last height the store lacks stays unused until it has it.
func (x *Index) verifyFiles() (err error) {
	fullHistory := x.config.Store.GetFullHistory()
	storedHeights, blockHashes := fullHistory.GetRanges(), map[types.Height]types.Hash{}
	for _, f := range slices.Backward(x.getFiles()) {
		if last := f.heights.Last; !f.isVerified.Load() {
			hash, isKnown := blockHashes[last]
			if f.source == nil || last < x.GetFirstKeptHeight() || (!isKnown && (err != nil || !storedHeights.Contains(last))) {
				continue
			}
			if !isKnown {
				var commit *store.Commit
				if commit, err = fullHistory.ReadCommit(last); err != nil {
					continue
				}
				hash = commit.Header.GetHash()
			}
			if hash != f.lastHash {
				x.config.Logger.Warn("a statement file is of other blocks than the log has, and will be rebuilt", "file", f.path)
				err = errors.Join(err, x.removeFiles(f))
				continue
			}
			x.changeCoverage(func() { f.isVerified.Store(true) })
		}
		blockHashes[f.heights.First-1] = f.parentHash
	}
	return err
}

// findUnindexedHeights returns the stored heights below the live buffer that need a new file.
func (x *Index) findUnindexedHeights() store.RangeSet {
	x.mutex.RLock()
	files, liveHeight := x.files, x.live.heights.First
	x.mutex.RUnlock()
	storedHeights := x.config.Store.GetFullHistory().GetRanges()
	heights := storedHeights.Subtract(store.RangeSet{{Last: x.GetFirstKeptHeight() - 1}, {First: liveHeight, Last: max(liveHeight, storedHeights.GetLastRange().Last)}})
	for _, f := range files {
		// The verification of a file that waits for the archive is far cheaper than its rebuild.
		if x.isComplete(f) || (f.source != nil && !f.isVerified.Load() && storedHeights.Contains(f.heights.Last)) {
			heights.RemoveRange(f.heights)
		}
	}
	return heights
}

// CountPendingHeights returns the number of stored heights that wait to be indexed or rebuilt.
func (x *Index) CountPendingHeights() (count types.Height) {
	for _, heights := range x.findUnindexedHeights() {
		count += heights.Last - heights.First + 1
	}
	return count
}

// backfillHeights indexes the highest unindexed heights, at most as many as a buffer holds. A height that it cannot read
// is retried after all others.
func (x *Index) backfillHeights(ctx context.Context) (hasMore bool, err error) {
	err = x.verifyFiles()
	heights := x.findUnindexedHeights().Subtract(x.skippedHeights).GetLastRange()
	if heights.First == 0 || ctx.Err() != nil {
		x.skippedHeights = nil
		return false, err
	}
	heights.First = heights.Last - min(heights.Last-heights.First, types.Height(x.limits.bufferHeightCount-1))
	depth := 1
	if prunedHeight := x.config.Store.GetPrunedHeight(); heights.Last <= prunedHeight {
		depth = archiveReadDepth
	} else {
		heights.First = max(heights.First, prunedHeight+1) // The log's heights wait for no archive.
	}
	return true, x.indexStoredHeights(ctx, heights, depth)
}

func (x *Index) indexStoredHeights(ctx context.Context, heights store.Range, readDepth int) error {
	var pending buffer
	pending.reset(heights.First)
	flushPending := func() error {
		if len(pending.times) == 0 {
			return nil
		}
		pending.sortEntries()
		written, err := x.writeBuffer(&pending)
		if err == nil {
			x.addFile(written)
		}
		pending.reset(pending.heights.Last + 1)
		return err
	}
	for stored, err := range prefetch.ReadInOrder(ctx, int(heights.Last-heights.First+1), readDepth, func(_ context.Context, offset int) (block, error) {
		return decodeBlock(x.config.Store.GetFullHistory().ReadCommitted(heights.First + types.Height(offset)))
	}) {
		if height := pending.heights.Last + 1; err != nil {
			x.skippedHeights.AddRange(store.Range{First: height, Last: height})
			return errors.Join(fmt.Errorf("read height %d: %w", height, err), flushPending())
		}
		if pending.addBlock(stored, &x.config); x.isBufferFull(&pending) {
			if err := flushPending(); err != nil {
				return err
			}
		}
	}
	return flushPending()
}
