package replica

import (
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// snapshotPauseFactor is the ratio of the pause after a chunk to the time of its write, so a snapshot
	// takes at most a third of the disk's time and of one core. journal/log-sync.md has the measurements.
	snapshotPauseFactor = 2
	// maxSnapshotPause applies after a stall of the disk or the process.
	maxSnapshotPause = 2 * time.Second
)

// saveSnapshotIfDue saves the state in the background. The node key staggers the heights, so few
// validators pay for a snapshot at once.
func (r *Replica) saveSnapshotIfDue(height types.Height) {
	key := r.config.NodeKey.GetPublicKey()
	if r.isSavingSnapshot || (height+types.Height(binary.BigEndian.Uint32(key[:])))%r.config.SnapshotInterval != 0 {
		return
	}
	r.isSavingSnapshot = true
	r.writeSnapshotChunks(sync.OnceValue(func() *store.SnapshotWriter {
		snapshot := r.State.CaptureSnapshot()
		return r.Store.BeginSnapshot(snapshot.GetHeight(), snapshot)
	}))
}

// writeSnapshotChunks writes the remaining chunks in the background, with a pause after each.
func (r *Replica) writeSnapshotChunks(getWriter func() *store.SnapshotWriter) {
	var hasMore bool
	var err error
	var elapsed time.Duration
	r.loop.RunInBackground(func() {
		writer := getWriter()
		startTime := r.loop.GetMonotonicTime()
		hasMore, err = writer.WriteChunk()
		elapsed = r.loop.GetMonotonicTime() - startTime
	}, func() {
		if r.isSavingSnapshot = hasMore; hasMore {
			r.loop.PostAfter(min(snapshotPauseFactor*elapsed, maxSnapshotPause), func() { r.writeSnapshotChunks(getWriter) })
		} else if err != nil {
			r.config.Logger.Warn("snapshot was not saved", "error", err)
		}
	})
}

// installSnapshot replaces the state with one that state sync has verified.
func (r *Replica) installSnapshot(state *chain.State, commit store.Commit, done func(error)) {
	r.postStep(func() {
		height := commit.GetHeight()
		if height < r.view.GetHeight() {
			done(nil)
			return
		}
		if err := r.Store.ResetTip(commit); r.haltOnError(err) || r.haltOnError(r.Store.SaveSnapshot(height, state.CaptureSnapshot())) {
			done(errors.Join(err, r.counters.HaltCause))
			return
		}
		r.State.Replace(state)
		r.baseHeight = height
		r.config.Logger.Info("installed a snapshot", "height", height)
		r.height.waiters = append(r.height.waiters, done)
		r.enterHeight(new(commit.Header.GetCommit(commit.Certificate)))
		if r.config.Hooks.OnSnapshot != nil {
			r.config.Hooks.OnSnapshot(height)
		}
	})
}
