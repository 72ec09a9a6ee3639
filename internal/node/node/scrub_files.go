package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// fileScrubber checks the epoch proofs and snapshots of a store, and repairs them from the node's memory.
type fileScrubber struct {
	snapshots      history.StoredSnapshots
	state          *chain.State
	getEpochProofs func() []*types.EpochProof
	// previousHeights are those of the snapshots at the previous pass.
	previousHeights []types.Height
}

// scrubFiles performs one pass. It skips the snapshots that are newer than the previous pass,
// which a running chain soon replaces.
func (f *fileScrubber) scrubFiles(ctx context.Context) error {
	heights, err := f.snapshots.Store.ListAllSnapshots()
	for _, height := range heights {
		if slices.Contains(f.previousHeights, height) && ctx.Err() == nil {
			err = errors.Join(err, f.scrubSnapshot(ctx, height))
		}
	}
	f.previousHeights = heights
	for _, proof := range f.getEpochProofs() {
		err = errors.Join(err, f.snapshots.Store.RepairEpochProof(proof))
	}
	return err
}

// scrubSnapshot saves the current state if the snapshot of height is unusable. It removes that only if it was read and is invalid.
func (f *fileScrubber) scrubSnapshot(ctx context.Context, height types.Height) error {
	blockStore := f.snapshots.Store
	commit, err := blockStore.ReadCommit(height)
	if err != nil {
		return fmt.Errorf("check the snapshot of height %d: %w", height, err)
	}
	if blockStore.HasAuthenticSnapshot(commit.NextContext) {
		return nil
	}
	if _, err = f.snapshots.ReadSnapshot(ctx, commit.NextContext); err == nil || errors.Is(err, store.ErrNotFound) {
		return nil
	}
	blockStore.ReportDamage(fmt.Errorf("snapshot of height %d: %w", height, err))
	_, isFileError := errors.AsType[*fs.PathError](err)
	if !isFileError {
		if err := blockStore.RemoveSnapshot(height); err != nil {
			return err
		}
	}
	snapshot := f.state.CaptureSnapshot()
	return blockStore.SaveSnapshot(snapshot.GetHeight(), store.CancelableSnapshot{Context: ctx, Snapshot: snapshot})
}
