package store

import (
	"io"
	"iter"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// SnapshotWriter performs a SaveSnapshot in steps, so that its caller sets the pace.
type SnapshotWriter struct {
	store *Store
	// resume and stop control the coroutine that writes. They and err require store.snapshotMutex.
	resume func() (struct{}, bool)
	stop   func()
	err    error
}

// BeginSnapshot returns a writer that has written nothing yet. BeginSnapshot, SaveSnapshot and Close cancel
// an incomplete writer.
func (s *Store) BeginSnapshot(kind SnapshotKind, height types.Height, snapshot io.WriterTo) *SnapshotWriter {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	s.cancelSnapshot()
	writer := &SnapshotWriter{store: s, err: ErrSnapshotCanceled}
	writer.resume, writer.stop = iter.Pull(func(yield func(struct{}) bool) {
		writer.err = s.writeSnapshot(kind, height, snapshot, func() error {
			if !yield(struct{}{}) {
				return ErrSnapshotCanceled
			}
			return nil
		})
		snapshot = nil // s.cancelSnapshot keeps this closure reachable until the next snapshot.
	})
	s.cancelSnapshot = writer.stop
	return writer
}

// WriteChunk writes and syncs the next Options.SnapshotChunkBytes. Once hasMore is false, err is the result of the save.
func (w *SnapshotWriter) WriteChunk() (hasMore bool, err error) {
	w.store.snapshotMutex.Lock()
	defer w.store.snapshotMutex.Unlock()
	if _, hasMore = w.resume(); hasMore {
		return true, nil
	}
	return false, w.err
}

// Cancel ends an incomplete save with ErrSnapshotCanceled, and removes its file.
func (w *SnapshotWriter) Cancel() {
	w.store.snapshotMutex.Lock()
	defer w.store.snapshotMutex.Unlock()
	w.stop()
}
