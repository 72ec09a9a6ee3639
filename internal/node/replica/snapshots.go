package replica

import (
	"cmp"
	"encoding/binary"
	"errors"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// snapshotPauseFactor is the ratio of the pause after a chunk to the time of its write, so a snapshot
	// takes at most a third of the disk's time and of one core. journal/log-sync.md has the measurements.
	snapshotPauseFactor = 2
	// maxSnapshotPause applies after a stall of the disk or the process.
	maxSnapshotPause = 2 * time.Second

	// snapshotOffsetCount is the number of heights in one Config.SnapshotInterval at which validators save regular snapshots.
	snapshotOffsetCount = 40
	// Restart snapshots divide Config.SnapshotInterval into restartSnapshotDivisor parts. One is saved only if the
	// blocks since the last snapshot have minReplayBytes, and that snapshot is at most maxWriteAmplification times
	// as large as they are. journal/restart-time.md has the measurements.
	restartSnapshotDivisor = 4
	minReplayBytes         = 16 << 20
	maxWriteAmplification  = 3
	// A restart snapshot is canceled once its chunks have taken restartSnapshotSlack more than maxRestartChunkTime
	// each, because commits then need the disk or the processor.
	maxRestartChunkTime  = 25 * time.Millisecond
	restartSnapshotSlack = 250 * time.Millisecond
)

// snapshotSchedule decides at which heights snapshots are saved.
type snapshotSchedule struct {
	// isSaving keeps a slow disk from accumulating snapshots in memory. It defers a regular snapshot through isRegularDue.
	isSaving, isRegularDue bool
	// replayBytes is the size of the blocks since the last snapshot was begun, and snapshotBytes that of the last complete one.
	replayBytes, snapshotBytes int64
	ignoresReplayBytes         bool
}

func (s *snapshotSchedule) addBlock(block *types.Block) {
	for _, slice := range block.Slices {
		s.replayBytes += int64(len(slice.Bytes))
	}
}

// beginDueSnapshot returns the kind of snapshot to save at phase, which counts the heights of one interval from 0.
func (s *snapshotSchedule) beginDueSnapshot(phase, interval types.Height) (kind store.SnapshotKind, isDue bool) {
	s.isRegularDue = s.isRegularDue || phase == 0
	isRestartDue := phase*restartSnapshotDivisor%interval < restartSnapshotDivisor &&
		(s.ignoresReplayBytes || s.replayBytes >= max(minReplayBytes, s.snapshotBytes/maxWriteAmplification))
	if s.isSaving || (!s.isRegularDue && !isRestartDue) {
		return "", false
	}
	if kind = store.RestartSnapshot; s.isRegularDue {
		kind = store.RegularSnapshot
	}
	s.isSaving, s.isRegularDue, s.replayBytes = true, false, 0
	return kind, true
}

// snapshotSave is a snapshot in progress. Background work and the loop use it in turns.
type snapshotSave struct {
	kind       store.SnapshotKind
	writer     *store.SnapshotWriter
	chunkCount int64
	writeTime  time.Duration
}

// saveSnapshotIfDue saves the state after block in the background. The node key staggers the heights, so few
// validators pay for a snapshot at once, but leaves each snapshot several holders.
func (r *Replica) saveSnapshotIfDue(block *types.Block) {
	r.snapshots.addBlock(block)
	key, interval := r.config.NodeKey.GetPublicKey(), r.config.SnapshotInterval
	offset := types.Height(binary.BigEndian.Uint32(key[:])) % interval
	offset -= offset % max(interval/snapshotOffsetCount, 1)
	if kind, isDue := r.snapshots.beginDueSnapshot((block.GetHeight()+offset)%interval, interval); isDue {
		r.writeSnapshotChunks(&snapshotSave{kind: kind})
	}
}

// writeSnapshotChunks writes the remaining chunks of save in the background, with a pause after each.
func (r *Replica) writeSnapshotChunks(save *snapshotSave) {
	var hasMore bool
	var err error
	var elapsed time.Duration
	r.loop.RunInBackground(func() {
		if save.writer == nil {
			snapshot := r.State.CaptureSnapshot()
			save.writer = r.Store.BeginSnapshot(save.kind, snapshot.GetHeight(), snapshot)
		}
		if save.kind == store.RestartSnapshot && save.writeTime > restartSnapshotSlack+time.Duration(save.chunkCount)*maxRestartChunkTime {
			save.writer.Cancel()
		}
		startTime := r.loop.GetMonotonicTime()
		hasMore, err = save.writer.WriteChunk()
		elapsed = r.loop.GetMonotonicTime() - startTime
	}, func() {
		save.chunkCount, save.writeTime, r.snapshots.isSaving = save.chunkCount+1, save.writeTime+elapsed, hasMore
		switch {
		case hasMore:
			r.loop.PostAfter(min(snapshotPauseFactor*elapsed, maxSnapshotPause), func() { r.writeSnapshotChunks(save) })
			return
		case err == nil:
			r.snapshots.snapshotBytes = save.chunkCount * cmp.Or(r.config.Store.SnapshotChunkBytes, vfs.ChunkBytes)
		case !errors.Is(err, store.ErrSnapshotCanceled):
			r.config.Logger.Warn("snapshot was not saved", "error", err)
		}
		r.config.Logger.Debug("snapshot ended", "kind", save.kind, "chunk_count", save.chunkCount, "write_time", save.writeTime, "error", err)
	})
}

// stageSnapshot writes the file of installSnapshot, which would block the consensus loop.
func (r *Replica) stageSnapshot(state *chain.State) {
	r.stagingErr = r.Store.StageSnapshot(store.CancelableSnapshot{Context: r.config.Context, Snapshot: state.CaptureSnapshot()})
}

// installSnapshot replaces the state with one that state sync has verified.
func (r *Replica) installSnapshot(state *chain.State, commit store.Commit, checkTip func(*types.Context) error, done func(error)) {
	r.postStep(func() {
		height := commit.GetHeight()
		if height < r.view.GetHeight() {
			done(nil)
			return
		}
		if err := checkTip(&r.view.Context); err != nil {
			done(err)
			return
		}
		if err := r.config.Context.Err(); err != nil {
			done(err)
			return
		}
		r.config.Logger.Info("installing a snapshot", "height", height) // From the next step on, the node raises the alarm of its gap.
		if r.haltOnError(r.stagingErr) || r.haltOnError(r.Store.ResetTip(commit)) || r.haltOnError(r.Store.SaveStagedSnapshot(height)) {
			done(r.counters.HaltCause)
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
