package replica

import (
	"bufio"
	"errors"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// loadBaseState returns the commit that authenticates the loaded snapshot, or nil for the genesis state.
func (r *Replica) loadBaseState(replayHeight types.Height) (*store.Commit, error) {
	heights, err := r.Store.ListAllSnapshots()
	if err != nil {
		return nil, err
	}
	for _, height := range slices.Backward(heights) {
		commit, err := r.loadSnapshot(height, replayHeight)
		if err == nil {
			return commit, nil
		}
		r.config.Logger.Warn("removing an unusable snapshot", "height", height, "error", err)
		if err := r.Store.RemoveSnapshot(height); err != nil {
			return nil, err
		}
	}
	accountsFile, err := r.config.OpenAccountsFile()
	if err != nil {
		return nil, err
	}
	r.State, err = chain.NewState(r.config.Genesis, accountsFile, r.config.Scheme)
	return nil, errors.Join(err, accountsFile.Close())
}

func (r *Replica) loadSnapshot(height, replayHeight types.Height) (*store.Commit, error) {
	commit, err := r.Store.ReadCommit(height)
	if err != nil {
		return nil, err
	}
	file, err := r.Store.OpenSnapshot(height)
	if err != nil {
		return nil, err
	}
	if replayHeight <= height {
		replayHeight = 0
	}
	state, err := chain.RestoreReplayBase(r.config.Genesis, bufio.NewReader(file), r.config.Scheme, commit.NextContext, replayHeight)
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	r.State, r.snapshots.replayBytes, r.snapshots.snapshotBytes = state, 0, file.Size()
	return commit, nil
}
