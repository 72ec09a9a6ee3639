package archive

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxSkippedHeights bounds the outlines that one step holds, and maxConcurrentOutlines its requests.
	maxSkippedHeights     = 1 << 16
	maxConcurrentOutlines = 16
)

// getExpiredHeight returns the end of the last segment that neither the retention, evidence, the duplicate check nor a restart
// needs on the local disk, or 0.
func (a *Archiver) getExpiredHeight() (types.Height, error) {
	retainHeights := a.Settings.GetRetainHeights()
	snapshotHeights, err := a.Store.ListSnapshots()
	if err != nil || retainHeights == 0 || len(snapshotHeights) == 0 {
		return 0, err
	}
	firstNeeded := min(getFirstNeededHeight(a.State, retainHeights), snapshotHeights[0])
	return a.manifest.getSegmentRange(max(firstNeeded, 1)).First - 1, nil
}

// GetPrunableHeight returns the height up to which the node expects to prune without holding the blocks, or 0. Backfill can
// leave those out while the store's pruned height rises. It makes no request.
func (a *Archiver) GetPrunableHeight() types.Height { return types.Height(a.prunableHeight.Load()) }

// GetCheckedHeight returns the prunable height that the node has written or verified last. One segment can take minutes, in which
// a change of it shows that pruning advances.
func (a *Archiver) GetCheckedHeight() types.Height { return types.Height(a.checkedHeight.Load()) }

func (a *Archiver) recordCheckedHeight(height types.Height) {
	if height <= a.GetPrunableHeight() && height > a.Store.GetPrunedHeight() {
		a.checkedHeight.Store(uint64(height))
	}
}

func (a *Archiver) updatePrunableHeight() {
	height, _ := a.getExpiredHeight() // pruneNextSegment reports the error.
	if !a.isWriter {
		height = min(height, a.manifest.LastHeight)
	}
	a.prunableHeight.Store(uint64(height))
}

// getFirstNeededHeight returns the first height that a node with state keeps on its own disk.
func getFirstNeededHeight(state *chain.State, retainHeights uint64) types.Height {
	view := state.GetView()
	keptCount := types.Height(max(retainHeights, view.Parameters.ReferenceWindow))
	return max(1, min(view.GetHeight()-min(view.GetHeight(), keptCount), state.GetEvidenceRegistry().GetFirstUnexpiredHeight()))
}

// pruneNextSegment verifies a segment in full immediately before it gives up a local copy, because the object may have been
// lost or damaged since it was written. Of segments without a local copy it reads only the outlines, and
// verifySkippedSegments the rest.
func (a *Archiver) pruneNextSegment(ctx context.Context) (isPruned bool, err error) {
	heights := a.manifest.getSegmentRange(a.Store.GetPrunedHeight() + 1)
	prunableHeight, err := a.getExpiredHeight()
	if prunableHeight = min(prunableHeight, a.manifest.LastHeight); err != nil || heights.Last > prunableHeight {
		return false, err
	}
	// The segment of another archive is no damage of the node's own.
	if err := a.checkManifestUnchanged(ctx); err != nil {
		return false, err
	}
	lastHeight := types.Height(0)
	if missing := a.Store.GetMissingHeights(); len(missing) > 0 && missing[0].First <= heights.First && missing[0].Last >= heights.Last {
		if !a.IsDiskFull && !a.getOwnBranch().isKnown(heights.Last) { // The tree of block hashes arrives from peers, and backfill goes on meanwhile.
			return false, nil
		}
		if lastHeight, err = a.checkOutlines(ctx, store.Range{First: heights.First, Last: min(missing[0].Last, prunableHeight)}); err != nil {
			return false, err
		}
	}
	if lastHeight == 0 {
		if err := a.ensureSegment(ctx, heights, true); err != nil {
			return false, err
		}
		lastHeight = heights.Last
	} else {
		if err := a.saveSkippedHeights(lastHeight); err != nil {
			return false, err
		}
		a.skipped.last.Store(uint64(lastHeight))
	}
	if a.SyncDerivedData != nil {
		if isSynced, err := a.SyncDerivedData(ctx, lastHeight); !isSynced || err != nil {
			return false, err
		}
	}
	if err := a.checkManifestUnchanged(ctx); err != nil {
		return false, err
	}
	if err := a.Store.Prune(lastHeight); err != nil {
		return false, err
	}
	a.Logger.Info("pruned the block log", "last_height", lastHeight)
	return true, nil
}

// checkOutlines returns the end of the leading segments of heights whose objects are complete and have the node's own block hashes,
// or 0. A full check of the next segment finds the cause if that has failed. On a full disk, a segment whose hash the node lacks counts
// too: checkBranch has accepted the archive, no local copy is given up, and verifySkippedSegments compares it later.
func (a *Archiver) checkOutlines(ctx context.Context, heights store.Range) (lastHeight types.Height, err error) {
	segmentHeights := types.Height(a.manifest.SegmentHeights)
	outlines := make([]*outline, min(heights.Last-heights.First+1, maxSkippedHeights, maxConcurrentOutlines*4*segmentHeights)/segmentHeights)
	var hasUnprovenOutline atomic.Bool
	var group errgroup.Group
	group.SetLimit(maxConcurrentOutlines)
	for index := range outlines {
		group.Go(func() error {
			segment, err := openSegment(ctx, a.Bucket, a.manifest.getSegmentRange(heights.First+types.Height(index)*segmentHeights))
			if err != nil {
				return err
			}
			defer segment.Close()
			read, err := segment.readOutline(a.LightClient)
			if err != nil || read == nil {
				return err
			}
			if ownHash := a.getOwnBranch().findOwnBlockHash(read.heights.Last); ownHash == read.getLastBlockHash() {
				outlines[index] = read
			} else if ownHash.IsZero() && a.IsDiskFull {
				outlines[index] = read
				hasUnprovenOutline.Store(true)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		a.Logger.Debug("cannot read the outline of a segment", "error", err)
	}
	if index := slices.Index(outlines, nil); index >= 0 {
		outlines = outlines[:index]
	}
	var contextHashes []types.Hash
	for _, checked := range outlines {
		for index := range checked.headers {
			contextHashes = append(contextHashes, checked.headers[index].Context.GetHash())
		}
		lastHeight = checked.heights.Last
	}
	if lastHeight == 0 || hasUnprovenOutline.Load() {
		return lastHeight, nil
	}
	return lastHeight, a.Store.SaveNextContextHashes(heights.First-1, contextHashes)
}
