package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// RestoreReport describes a restored store.
type RestoreReport struct {
	// FirstHeight to LastHeight are on the local disk. Lower heights are read from the archive.
	FirstHeight types.Height `json:"first_height"`
	LastHeight  types.Height `json:"last_height"`
	// SnapshotHeight is 0 if the node replays from the genesis.
	SnapshotHeight types.Height `json:"snapshot_height"`
}

// CopyAccountsFile writes the archived accounts file to writer. After an error the output is invalid.
func CopyAccountsFile(ctx context.Context, source Source, writer io.Writer) error {
	_, err := copyAccountsFile(ctx, source.Bucket, source.Genesis, types.Hash{}, writer)
	return err
}

// Restore fills the store of a stopped node from the archive alone: the epoch proofs, the newest valid
// snapshot, and the heights above the store's tip. With a retainHeights above 0, an empty store gets
// only the heights that pruning would keep. Restore never writes a voting state, so a validator rejoins
// as after the loss of its disk. Calling it again continues an interrupted restore.
func Restore(ctx context.Context, source Source, blockStore *store.Store, retainHeights uint64, logger *slog.Logger) (RestoreReport, error) {
	opened, err := source.openArchive(ctx)
	if isReadError(err) {
		opened.manifest, err = source.readOwnManifest(ctx, source.Genesis.GetChainID())
	}
	if isManifestLost(err) {
		logger.Warn("restoring from the names of the objects", "error", err)
		opened.manifest = &Manifest{ChainID: source.Genesis.GetChainID()}
		if listErr := addListedObjects(ctx, source, opened.manifest); listErr != nil || opened.manifest.LastHeight > 0 {
			err = listErr
		}
	} else if err == nil {
		err = opened.addUnlistedObjects(ctx, logger)
	}
	if err != nil {
		return RestoreReport{}, err
	}
	if err := opened.loadEpochProofs(ctx, logger); err != nil {
		return RestoreReport{}, err
	}
	if err := opened.checkContinuesStore(ctx, blockStore); err != nil {
		return RestoreReport{}, err
	}
	for _, proof := range opened.lightClient.GetEpochProofs() {
		if err := blockStore.AppendEpochProof(proof); err != nil {
			return RestoreReport{}, err
		}
	}
	state, err := opened.loadNewestSnapshot(ctx, logger)
	if err != nil {
		return RestoreReport{}, err
	}
	var report RestoreReport
	firstHeight := types.Height(1)
	if state != nil {
		report.SnapshotHeight = state.GetView().GetHeight() - 1
		if retainHeights > 0 {
			firstHeight = getFirstNeededHeight(state, retainHeights)
		}
	}
	if err := opened.importHeights(ctx, blockStore, firstHeight); err != nil {
		return RestoreReport{}, err
	}
	if prunedHeight := blockStore.GetPrunedHeight(); prunedHeight > 0 && report.SnapshotHeight <= prunedHeight {
		report.SnapshotHeight, err = opened.rebuildSnapshot(ctx, blockStore)
	} else if state != nil {
		err = blockStore.SaveSnapshot(report.SnapshotHeight, state.CaptureSnapshot())
	}
	report.FirstHeight, report.LastHeight = blockStore.GetPrunedHeight()+1, blockStore.GetTip()
	return report, errors.Join(err, blockStore.Sync())
}

// checkContinuesStore fails if the archive lacks a pruned height, or differs from the store at their last common height
// or the one after it, whose segment can be the only intact one.
func (a *openArchive) checkContinuesStore(ctx context.Context, blockStore *store.Store) error {
	if prunedHeight := blockStore.GetPrunedHeight(); a.manifest.LastHeight < prunedHeight {
		return fmt.Errorf("the archive ends at height %d, and the data directory is pruned up to height %d", a.manifest.LastHeight, prunedHeight)
	}
	stored := blockStore.GetRanges()
	stored.RemoveRange(store.Range{First: a.manifest.LastHeight + 1, Last: types.MaxExactInteger})
	tip := blockStore.GetTip()
	for _, height := range []types.Height{min(tip, a.manifest.LastHeight), stored.GetLastRange().Last, min(tip+1, a.manifest.LastHeight)} {
		if height == 0 || tip == 0 {
			continue
		}
		// Damage matters only to a height that has to be imported.
		err := a.checkObject(ctx, getSegmentName(a.manifest.getSegmentRange(height)), func() error {
			commit, err := a.newReader(ctx).RequireBranchOf(blockStore).ReadCommit(height)
			if err != nil || height <= tip {
				return err
			}
			expected, err := blockStore.FindNextContextHash(tip)
			if !expected.IsZero() && commit.Header.Context.GetHash() != expected {
				return newSegmentError(a.manifest.getSegmentRange(height), height, newOtherBranchError(commit))
			}
			return err
		})
		if err != nil && !errors.Is(err, ErrInvalid) {
			return err
		}
	}
	return nil
}

// rebuildSnapshot gives a pruned store a valid snapshot, which the node needs because it does not replay from its archive.
func (a *openArchive) rebuildSnapshot(ctx context.Context, blockStore *store.Store) (types.Height, error) {
	heights, err := blockStore.ListSnapshots()
	if err != nil {
		return 0, err
	}
	height := slices.Max(append(heights, blockStore.GetPrunedHeight()+1))
	blockStore.SetArchive(a.newReader(ctx).RequireBranchOf(blockStore))
	replayer := a.newReplayer(ctx, history.Config{Store: blockStore.GetFullHistory(), Height: blockStore.GetTip()},
		history.StoredSnapshots{Store: blockStore, Genesis: a.Genesis, Scheme: a.Scheme}, a.Source)
	var snapshot *chain.Snapshot
	if err := replayer.ReadState(ctx, height, func(state *chain.State) { snapshot = state.CaptureSnapshot() }); err != nil {
		return 0, fmt.Errorf("no archived snapshot is above the pruned heights, and their replay failed: %w", err)
	}
	return height, blockStore.SaveSnapshot(height, snapshot)
}

func (a *openArchive) newReplayer(ctx context.Context, config history.Config, snapshots ...history.SnapshotSource) *history.Replayer {
	return history.NewReplayer(history.New(config), history.ReplayConfig{
		Genesis: a.Genesis, Scheme: a.Scheme, Snapshots: snapshots,
		OpenAccountsFile: func() (io.ReadCloser, error) {
			var file bytes.Buffer
			return io.NopCloser(&file), CopyAccountsFile(ctx, a.Source, &file)
		},
	})
}

// loadNewestSnapshot returns nil if the archive has no valid, readable snapshot of an archived height.
func (a *openArchive) loadNewestSnapshot(ctx context.Context, logger *slog.Logger) (*chain.State, error) {
	for _, info := range slices.Backward(a.manifest.Snapshots) {
		if info.Height > a.manifest.LastHeight {
			continue
		}
		var state *chain.State
		err := a.checkObject(ctx, getSnapshotName(info.Height), func() (err error) {
			state, err = a.loadSnapshot(ctx, info)
			return err
		})
		if !errors.Is(err, ErrInvalid) {
			return state, err
		}
		logger.Warn("skipping an invalid snapshot", "error", err)
	}
	return nil, nil
}

// newReader returns a reader that uses a.manifest, which the bucket may lack.
func (a *openArchive) newReader(ctx context.Context) *Reader {
	reader := NewReader(ctx, a.Bucket, a.manifest.ChainID, a.lightClient)
	reader.manifest.Store(a.manifest)
	return reader
}

// importHeights stores the archived heights from firstHeight on that the store lacks.
func (a *openArchive) importHeights(ctx context.Context, blockStore *store.Store, firstHeight types.Height) error {
	if len(blockStore.GetRanges()) == 0 && firstHeight > blockStore.GetPrunedHeight()+1 {
		first, err := a.newReader(ctx).ReadCommitted(firstHeight)
		if err == nil {
			err = blockStore.ResetTip(first.Commit)
		}
		if err == nil {
			err = blockStore.Prune(firstHeight - 1) // The store holds no block, so this deletes none.
		}
		if err != nil {
			return err
		}
	}
	if blockStore.GetPrunedHeight() >= a.manifest.LastHeight {
		return nil
	}
	archived := store.RangeSet{{First: blockStore.GetPrunedHeight() + 1, Last: a.manifest.LastHeight}}
	if err := a.importConfirms(ctx, blockStore, archived[0]); err != nil {
		return err
	}
	for _, absent := range archived.Subtract(blockStore.GetRanges()) {
		for height := absent.First; height <= absent.Last; {
			segment := a.manifest.getSegmentRange(height)
			err := visitHeights(ctx, a.Bucket, a.lightClient, segment, height, func(committed *store.Committed) error {
				return importHeight(blockStore, committed)
			})
			if err := errors.Join(err, blockStore.Sync()); err != nil {
				return err
			}
			height = segment.Last + 1
		}
	}
	return nil
}

// importConfirms completes the stored heights among heights. A crash can separate a commit from its confirm certificate.
func (a *openArchive) importConfirms(ctx context.Context, blockStore *store.Store, heights store.Range) error {
	reader := a.newReader(ctx).RequireBranchOf(blockStore)
	for _, height := range blockStore.ListUnconfirmedHeights(heights) {
		var confirm *types.Aggregate
		err := a.checkObject(ctx, getSegmentName(a.manifest.getSegmentRange(height)), func() (err error) {
			confirm, err = reader.ReadConfirm(height)
			return err
		})
		if err == nil && confirm != nil {
			err = blockStore.AppendConfirm(height, *confirm)
		}
		if err != nil && !errors.Is(err, ErrInvalid) {
			return err
		}
	}
	return nil
}

func importHeight(blockStore *store.Store, committed *store.Committed) error {
	if committed.GetHeight() <= blockStore.GetTip() {
		return blockStore.Backfill(committed)
	}
	err := errors.Join(blockStore.AppendBlock(committed.Block), blockStore.AppendCommit(committed.Commit))
	if err == nil && committed.Confirm != nil {
		err = blockStore.AppendConfirm(committed.GetHeight(), *committed.Confirm)
	}
	return err
}

var errDiscontinuousSegment = fmt.Errorf("%w: the block does not follow the previous height", ErrInvalid)

// addUnlistedObjects extends a.manifest to the last valid segment that continues it, and then by the unlisted snapshots. A manifest
// is older than the segments after a crash between the two writes, and in a copy that was made while the node archived.
// Damage below that segment has the same effect as with a current manifest.
func (a *openArchive) addUnlistedObjects(ctx context.Context, logger *slog.Logger) error {
	// a.lightClient must not learn the epoch proofs of a segment that is left out.
	lightClient, err := verify.NewLightClient(a.Genesis, a.Scheme)
	if err != nil {
		return err
	}
	listedHeight, storedHeight, extended := a.manifest.LastHeight, a.findLastStoredHeight(ctx, logger), *a.manifest
	candidate := &openArchive{Source: a.Source, manifest: &extended, lightClient: lightClient}
	var nextErr error // The error of the segment after a.manifest.LastHeight.
	for err == nil || (extended.LastHeight < storedHeight && candidate.canVerifyLaterSegments(ctx, err, logger)) {
		heights := extended.getSegmentRange(extended.LastHeight + 1)
		extended.LastHeight = heights.Last
		err = a.checkObject(ctx, getSegmentName(heights), func() error { return candidate.checkLastSegment(ctx, heights, logger) })
		if nextErr = cmp.Or(nextErr, err); err == nil {
			a.manifest.LastHeight, nextErr = heights.Last, nil
		} else if !errors.Is(err, ErrInvalid) {
			return err
		}
	}
	// A node reads each segment back before it writes the next, so only the last one may never have been valid.
	if storedHeight > extended.getSegmentRange(a.manifest.LastHeight+1).Last {
		return fmt.Errorf("%w; the archive has segments up to height %d: repair it, or move those above height %d aside",
			nextErr, storedHeight, a.manifest.LastHeight)
	}
	if storedHeight > a.manifest.LastHeight || !errors.Is(nextErr, errMissingObject) {
		logger.Warn("skipping an invalid segment above the manifest's last height", "error", nextErr)
	}
	if a.manifest.LastHeight == listedHeight {
		return nil
	}
	if err := addListedObjects(ctx, a.Source, &extended); err != nil {
		logger.Warn("cannot list the snapshots that the manifest lacks", "error", err)
	}
	a.manifest.Snapshots = extended.Snapshots
	return nil
}

// findLastStoredHeight returns the end of the last segment object that a.manifest could list, or 0 without a listing.
func (a *openArchive) findLastStoredHeight(ctx context.Context, logger *slog.Logger) (lastHeight types.Height) {
	segments, err := listSegments(ctx, a.Bucket)
	if err != nil {
		logger.Warn("cannot list the segments that the manifest lacks", "error", err)
	}
	for _, heights := range segments {
		if heights == a.manifest.getSegmentRange(heights.First) {
			lastHeight = max(lastHeight, heights.Last)
		}
	}
	return lastHeight
}

// canVerifyLaterSegments reports whether a later segment can continue a.manifest, whose last one has failed with segmentErr.
func (a *openArchive) canVerifyLaterSegments(ctx context.Context, segmentErr error, logger *slog.Logger) bool {
	return !errors.Is(segmentErr, errDiscontinuousSegment) && a.loadEpochProofs(ctx, logger) == nil
}

// checkLastSegment fails unless the segment of heights, which ends a.manifest, is authentic and on the branch of the one before it,
// if that is intact.
func (a *openArchive) checkLastSegment(ctx context.Context, heights store.Range, logger *slog.Logger) error {
	segment, err := openSegment(ctx, a.Bucket, heights) // Usually it is missing, and no epoch proof has to be verified.
	if err != nil {
		return err
	}
	defer segment.Close()
	if err := a.loadEpochProofs(ctx, logger); err != nil {
		return err
	}
	return visitHeights(ctx, a.Bucket, a.lightClient, heights, heights.First, func(committed *store.Committed) error {
		if heights.First == 1 || committed.GetHeight() != heights.First {
			return nil
		}
		var parent *store.Commit
		err := a.checkObject(ctx, getSegmentName(a.manifest.getSegmentRange(heights.First-1)), func() (err error) {
			parent, err = a.newReader(ctx).ReadCommit(heights.First - 1)
			return err
		})
		if errors.Is(err, ErrInvalid) { // Damage matters only to a height that has to be imported.
			return nil
		}
		if err == nil && parent.NextContext != committed.Block.Header.Context {
			return newSegmentError(heights, heights.First, errDiscontinuousSegment)
		}
		return err
	})
}
