package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// replayRetention is how long a replayed state stays in memory after its last use.
	replayRetention = time.Minute
	// snapshotTimeout bounds loading a snapshot. The load outlasts the call that started it, because it
	// cannot be resumed.
	snapshotTimeout = 10 * time.Minute
)

// ReplayConfig holds the dependencies of a Replayer.
type ReplayConfig struct {
	Genesis          *types.Genesis
	Scheme           types.Scheme
	OpenAccountsFile func() (io.ReadCloser, error)
	Snapshots        []SnapshotSource
}

// Replayer rebuilds past states from the nearest earlier snapshot, or from genesis. It holds at most
// one state, which is as large as the node's own, and serves one caller at a time.
type Replayer struct {
	config  ReplayConfig
	history *History
	// lock guards state and expiry.
	lock   chan struct{}
	state  *chain.State
	expiry *time.Timer
}

// NewReplayer returns a replayer that reads blocks from the store of history.
func NewReplayer(history *History, config ReplayConfig) *Replayer {
	return &Replayer{config: config, history: history, lock: make(chan struct{}, 1)}
}

// ProveAccount returns the proof of an account after the committed block of height, or nil if the
// account did not exist. When ctx ends first it returns ErrBehind, and a later call continues the replay.
func (r *Replayer) ProveAccount(ctx context.Context, id types.AccountID, height types.Height) (proof *types.AccountProof, err error) {
	err = r.ReadState(ctx, height, func(state *chain.State) { proof, _, _ = state.ProveAccount(id) })
	return proof, err
}

// ReadState calls read with the state after the committed block of height. read must not keep or change it.
func (r *Replayer) ReadState(ctx context.Context, height types.Height, read func(*chain.State)) error {
	_, expected, err := r.history.GetCommit(height)
	if err != nil {
		return err
	}
	select {
	case r.lock <- struct{}{}:
		defer r.releaseLock()
	case <-ctx.Done():
		return fmt.Errorf("the state of height %d is %w: another replay is running", height, ErrBehind)
	}
	if err := r.loadBaseState(ctx, height); err != nil {
		return err
	}
	if err := r.replayBlocks(ctx, height); err != nil {
		return err
	}
	if r.state.GetView().Context != *expected {
		r.state = nil
		return fmt.Errorf("the replayed state of height %d differs from the committed one", height)
	}
	read(r.state)
	return nil
}

func (r *Replayer) releaseLock() {
	if r.expiry == nil {
		r.expiry = time.AfterFunc(replayRetention, r.dropState)
	} else {
		r.expiry.Reset(replayRetention)
	}
	<-r.lock
}

func (r *Replayer) dropState() {
	select {
	case r.lock <- struct{}{}:
		r.state = nil
		<-r.lock
	default: // The caller that holds the lock restarts the timer.
	}
}

// getNextHeight returns the first height that the state has not executed.
func (r *Replayer) getNextHeight() types.Height { return r.state.GetView().GetHeight() }

// loadBaseState sets state to the latest available one that is not above height.
func (r *Replayer) loadBaseState(ctx context.Context, height types.Height) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), snapshotTimeout)
	defer cancel()
	if r.state != nil && r.getNextHeight() > height+1 {
		r.state = nil
	}
	for _, snapshot := range r.listSnapshots(ctx, height) {
		if r.state != nil && snapshot.height < r.getNextHeight() {
			return nil
		}
		// A snapshot that was just removed or is damaged only makes the replay longer.
		if state, err := r.readSnapshot(ctx, snapshot); err == nil {
			r.state = state
			return nil
		}
	}
	if r.state != nil {
		return nil
	}
	file, err := r.config.OpenAccountsFile()
	if err != nil {
		return err
	}
	r.state, err = chain.NewState(r.config.Genesis, file, r.config.Scheme)
	return errors.Join(err, file.Close())
}

type storedSnapshot struct {
	source SnapshotSource
	height types.Height
}

// listSnapshots returns the snapshots up to maxHeight, the latest first. It skips a source that fails.
func (r *Replayer) listSnapshots(ctx context.Context, maxHeight types.Height) []storedSnapshot {
	var snapshots []storedSnapshot
	for _, source := range r.config.Snapshots {
		heights, _ := source.ListSnapshots(ctx)
		for _, height := range heights {
			if height <= maxHeight {
				snapshots = append(snapshots, storedSnapshot{source, height})
			}
		}
	}
	slices.SortStableFunc(snapshots, func(left, right storedSnapshot) int { return cmp.Compare(right.height, left.height) })
	return snapshots
}

func (r *Replayer) readSnapshot(ctx context.Context, snapshot storedSnapshot) (*chain.State, error) {
	_, expected, err := r.history.GetCommit(snapshot.height)
	if err != nil {
		return nil, err
	}
	return snapshot.source.ReadSnapshot(ctx, *expected)
}

func (r *Replayer) replayBlocks(ctx context.Context, lastHeight types.Height) error {
	for height := r.getNextHeight(); height <= lastHeight; height++ {
		if ctx.Err() != nil {
			return fmt.Errorf("the state of height %d is %w: the replay is at height %d and continues with the next call", lastHeight, ErrBehind, height-1)
		}
		committed, err := r.history.config.Store.ReadCommitted(height)
		if err != nil {
			return convertStoreError(height, err)
		}
		r.state.AdoptCommittedProtocol(committed.NextContext)
		result, err := r.state.ExecuteBlock(committed.Block)
		if err != nil {
			return fmt.Errorf("replay block %d: %w", height, err)
		}
		r.state.Commit(result)
	}
	return nil
}
