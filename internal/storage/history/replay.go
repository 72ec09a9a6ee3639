package history

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/prefetch"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	// replayRetention is how long a replayed state stays in memory after its last use.
	replayRetention = time.Minute
	// snapshotTimeout bounds loading a snapshot. The load outlasts the call that started it, because it
	// cannot be resumed.
	snapshotTimeout = 10 * time.Minute
	// listTimeout bounds the listing of one source's snapshots.
	listTimeout = 5 * time.Second
	// A replay reads this many blocks ahead of the one that it applies.
	logReadDepth     = 2
	archiveReadDepth = 8
)

// ReplayConfig holds the dependencies of a Replayer.
type ReplayConfig struct {
	Genesis          *types.Genesis
	Scheme           types.Scheme
	OpenAccountsFile func() (io.ReadCloser, error)
	// Snapshots starts with the source of the newest ones. A later source is used only if the earlier ones have none that fits.
	Snapshots []SnapshotSource
}

// Replayer rebuilds past states from the nearest earlier snapshot, or from genesis. It holds at most two states, each as
// large as the node's own. The oldest unfinished replay keeps one while its caller goes on asking, so it always ends. All
// other heights share the second, so none waits for it.
type Replayer struct {
	store Store
	// mutex guards shared and reserved, and the height and reservedUntil of each.
	mutex            sync.Mutex
	shared, reserved *replay
}

// replay is one state, and serves one caller at a time.
type replay struct {
	config  ReplayConfig
	history *History
	// height is that of the last call. reservedUntil is zero if that call has reached it.
	height        types.Height
	reservedUntil time.Time
	// reachedHeight is the last executed height, for error messages.
	reachedHeight atomic.Uint64

	// lock guards the remaining fields.
	lock  chan struct{}
	state *chain.State
	// pending, unless it is nil, has to reach pendingHeight before state is usable.
	pending       *chain.Replay
	pendingHeight types.Height
	expiry        *time.Timer
}

// NewReplayer returns a replayer that reads blocks from the store of history.
func NewReplayer(history *History, config ReplayConfig) *Replayer {
	newReplay := func() *replay { return &replay{config: config, history: history, lock: make(chan struct{}, 1)} }
	return &Replayer{store: history.config.Store, shared: newReplay(), reserved: newReplay()}
}

// ProveAccount returns the proof of an account after the committed block of height, or nil if the
// account did not exist. When ctx ends first it returns ErrBehind, and a later call continues the replay.
func (r *Replayer) ProveAccount(ctx context.Context, id types.AccountID, height types.Height) (proof *types.AccountProof, err error) {
	err = r.ReadState(ctx, height, func(state *chain.State) { proof, _, _ = state.ProveAccount(id) })
	return proof, err
}

// ReadState calls read with the state after the committed block of height. read must not keep or change it.
func (r *Replayer) ReadState(ctx context.Context, height types.Height, read func(*chain.State)) error {
	selected, err := r.lockReplay(ctx, height)
	if err != nil {
		return err
	}
	// A snapshot or a silent archive can outlast the call. The goroutine then releases the lock.
	result := make(chan error)
	go func() {
		select {
		case result <- selected.advanceState(ctx, height):
		case <-ctx.Done():
			selected.releaseLock()
		}
	}()
	select {
	case err = <-result:
		defer selected.releaseLock()
	case <-ctx.Done():
		err = ctx.Err()
	}
	r.endCall(selected, height, err == nil)
	if err == nil {
		read(selected.state)
	} else if ctx.Err() != nil {
		return fmt.Errorf("the state of height %d is %w: the replay is at height %d and continues with the next call", height, ErrBehind, selected.reachedHeight.Load())
	}
	return err
}

// RebuildEpochProof adds the proof of cutoffHeight to lightClient. A header has only the hash of a new validator
// set, so that takes a replay.
func (r *Replayer) RebuildEpochProof(ctx context.Context, lightClient *verify.LightClient, cutoffHeight types.Height) error {
	commit, err := r.store.ReadCommit(cutoffHeight)
	if err != nil {
		return err
	}
	proof := &types.EpochProof{Header: commit.Header, Commit: commit.Certificate}
	if cutoff := &commit.Header.Context; cutoff.NextValidatorsHash != cutoff.ValidatorsHash {
		err := r.ReadState(ctx, cutoffHeight-1, func(state *chain.State) { proof.NextValidators = state.GetView().NextValidators })
		if err != nil {
			return err
		}
	}
	return lightClient.AddEpochProof(proof)
}

func (r *Replayer) selectReplay(height types.Height) *replay {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.reserved.height == height && r.reserved.isUnfinished() {
		return r.reserved
	}
	return r.shared
}

func (r *Replayer) lockReplay(ctx context.Context, height types.Height) (*replay, error) {
	for {
		selected := r.selectReplay(height)
		select {
		case selected.lock <- struct{}{}:
		case <-ctx.Done():
			if r.isReplaying(selected, height) {
				r.endCall(selected, height, false)
			}
			return nil, fmt.Errorf("the state of height %d is %w: an earlier call's replay is still running", height, ErrBehind)
		}
		if r.selectReplay(height) == selected { // It may have been reserved during the wait.
			return selected, nil
		}
		selected.releaseLock()
	}
}

func (r *Replayer) isReplaying(selected *replay, height types.Height) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return selected.height == height && selected.isUnfinished()
}

// endCall reserves an unfinished replay unless another is reserved, and ends the reservation of a finished one.
func (r *Replayer) endCall(used *replay, height types.Height, isFinished bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	used.height, used.reservedUntil = height, time.Time{}
	if !isFinished {
		used.reservedUntil = time.Now().Add(replayRetention)
	}
	if !r.reserved.isUnfinished() && (r.shared.isUnfinished() || used == r.reserved) {
		r.shared, r.reserved = r.reserved, r.shared
	}
}

func (r *replay) isUnfinished() bool { return time.Now().Before(r.reservedUntil) }

// advanceState sets state to that after height.
func (r *replay) advanceState(ctx context.Context, height types.Height) error {
	_, expected, err := r.history.GetCommit(height)
	if err != nil {
		return err
	}
	if err := r.loadBaseState(ctx, height); err != nil {
		return err
	}
	if err := r.replayBlocks(ctx, height); err != nil {
		return err
	}
	if r.state.GetView().Context != *expected {
		r.setState(nil)
		return fmt.Errorf("the replayed state of height %d differs from the committed one", height)
	}
	return nil
}

func (r *replay) releaseLock() {
	if r.expiry == nil {
		r.expiry = time.AfterFunc(replayRetention, r.dropState)
	} else {
		r.expiry.Reset(replayRetention)
	}
	<-r.lock
}

func (r *replay) dropState() {
	select {
	case r.lock <- struct{}{}:
		r.setState(nil)
		<-r.lock
	default: // The caller that holds the lock restarts the timer.
	}
}

func (r *replay) setState(state *chain.State) { r.state, r.pending = state, nil }

// getNextHeight returns the first height that the state has not executed.
func (r *replay) getNextHeight() types.Height { return r.state.GetView().GetHeight() }

// loadBaseState sets state to the latest available one that is not above height.
func (r *replay) loadBaseState(ctx context.Context, height types.Height) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), snapshotTimeout)
	defer cancel()
	if r.state != nil && (r.getNextHeight() > height+1 || (r.pending != nil && r.pendingHeight > height)) {
		r.setState(nil)
	}
	for _, source := range r.config.Snapshots {
		for _, snapshotHeight := range slices.Backward(listSnapshots(ctx, source, height)) {
			if r.state != nil && snapshotHeight < r.getNextHeight() {
				return nil
			}
			// A snapshot that was just removed or is damaged only makes the replay longer.
			if state, err := r.readSnapshot(ctx, source, snapshotHeight); err == nil {
				r.setState(state)
				return nil
			}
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

// listSnapshots returns the ascending heights up to maxHeight, or none if source fails.
func listSnapshots(ctx context.Context, source SnapshotSource, maxHeight types.Height) []types.Height {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	heights, _ := source.ListSnapshots(ctx)
	return slices.DeleteFunc(heights, func(height types.Height) bool { return height > maxHeight })
}

func (r *replay) readSnapshot(ctx context.Context, source SnapshotSource, height types.Height) (*chain.State, error) {
	_, expected, err := r.history.GetCommit(height)
	if err != nil {
		return nil, err
	}
	return source.ReadSnapshot(ctx, *expected)
}

// replayBlocks applies the stored results, which is several times faster than executing the blocks. The state root then checks them all.
func (r *replay) replayBlocks(ctx context.Context, lastHeight types.Height) error {
	for r.pending != nil || r.getNextHeight() <= lastHeight {
		if r.pending == nil {
			r.pending, r.pendingHeight = r.state.BeginReplay(lastHeight), lastHeight
		}
		if err := r.applyPendingBlocks(ctx); err != nil {
			return err
		}
		err := r.pending.Finish()
		if r.pending = nil; err != nil {
			r.setState(nil)
			return fmt.Errorf("replay to height %d: %w", r.pendingHeight, err)
		}
	}
	return nil
}

func (r *replay) applyPendingBlocks(ctx context.Context) error {
	firstHeight, depth := r.getNextHeight(), logReadDepth
	if r.reachedHeight.Store(uint64(firstHeight - 1)); firstHeight <= r.history.GetPrunedHeight() {
		depth = archiveReadDepth
	}
	for committed, err := range prefetch.ReadInOrder(ctx, int(r.pendingHeight+1-firstHeight), depth, func(_ context.Context, offset int) (*store.Committed, error) {
		return r.history.config.Store.ReadCommitted(firstHeight + types.Height(offset))
	}) {
		height := r.getNextHeight()
		if err != nil {
			return convertStoreError(height, err)
		}
		if _, err := r.pending.ApplyBlock(committed.Block, committed.Results, committed.NextContext); err != nil {
			r.setState(nil)
			return fmt.Errorf("replay block %d: %w", height, err)
		}
		r.reachedHeight.Store(uint64(height))
	}
	return nil
}
