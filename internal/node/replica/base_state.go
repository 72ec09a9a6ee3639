package replica

import (
	"bufio"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// loadBaseState returns the commit that authenticates the loaded snapshot, or nil for the genesis state.
// It removes a snapshot only if that was read and is invalid.
func (r *Replica) loadBaseState(replayHeight types.Height) (*store.Commit, error) {
	heights, err := r.Store.ListAllSnapshots()
	if err != nil {
		return nil, err
	}
	for _, height := range slices.Backward(heights) {
		commit, err := r.Store.ReadCommit(height)
		if err == nil {
			err = r.loadSnapshot(commit, replayHeight)
		}
		_, isFileError := errors.AsType[*fs.PathError](err)
		switch {
		case err == nil:
			return commit, nil
		case errors.Is(err, chain.ErrOtherChain) && r.LightClient.VerifyCommit(&commit.Header, commit.Certificate) != nil:
			// Damage to the snapshot's chain id would leave the certificate valid.
			return nil, fmt.Errorf("data directory %s does not belong to this genesis file: %w", r.config.DataDirectory, err)
		case errors.Is(err, store.ErrNotFound), errors.Is(err, syscall.EIO): // The snapshot may be intact.
			r.config.Logger.Warn("skipping a snapshot", "height", height, "error", err)
		case commit == nil || isFileError:
			return nil, fmt.Errorf("load the snapshot of height %d: %w", height, err)
		default:
			r.config.Logger.Warn("removing an unusable snapshot", "height", height, "error", err)
			if err := r.Store.RemoveSnapshot(height); err != nil {
				return nil, err
			}
		}
	}
	accountsFile, err := r.config.OpenAccountsFile()
	if err != nil {
		return nil, err
	}
	r.State, err = chain.NewState(r.config.Genesis, accountsFile, r.scheme)
	return nil, errors.Join(err, accountsFile.Close())
}

func (r *Replica) loadSnapshot(commit *store.Commit, replayHeight types.Height) error {
	file, err := r.Store.OpenSnapshot(commit.GetHeight())
	if err != nil {
		return err
	}
	if replayHeight <= commit.GetHeight() {
		replayHeight = 0
	}
	state, err := chain.RestoreReplayBase(r.config.Genesis, bufio.NewReader(file), r.scheme, commit.NextContext, replayHeight)
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	r.State, r.snapshots.replayBytes, r.snapshots.snapshotBytes = state, 0, file.Size()
	return nil
}
