package replica

import (
	"encoding/binary"
	"errors"

	"github.com/zuvaro-exchange-union/zuvaro/internal/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// saveSnapshotIfDue saves the state in the background. The node key staggers the heights, so few
// validators pay for a snapshot at once.
func (r *Replica) saveSnapshotIfDue(height types.Height) {
	key := r.config.NodeKey.GetPublicKey()
	if r.isSavingSnapshot || (height+types.Height(binary.BigEndian.Uint32(key[:])))%r.config.SnapshotInterval != 0 {
		return
	}
	r.isSavingSnapshot = true
	r.loop.RunInBackground(func() {
		snapshot := r.State.CaptureSnapshot()
		if err := r.Store.SaveSnapshot(snapshot.GetHeight(), snapshot); err != nil {
			r.config.Logger.Warn("snapshot was not saved", "height", snapshot.GetHeight(), "error", err)
		}
	}, func() { r.isSavingSnapshot = false })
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
