package store

import (
	"io"
	"iter"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// SnapshotWriter performs a SaveSnapshot in steps, so that its caller sets the pace.
type SnapshotWriter struct {
	store *Store
	// resume and stop control the coroutine that writes. They, err and byteCount require store.snapshotMutex.
	resume func() (struct{}, bool)
	stop   func()
	err    error
	// byteCount is the size of the snapshot, once it is encoded.
	byteCount int64
}

// BeginSnapshot returns a writer that has written nothing yet. BeginSnapshot, SaveSnapshot and Close cancel
// an incomplete writer.
func (s *Store) BeginSnapshot(kind SnapshotKind, height types.Height, snapshot io.WriterTo) *SnapshotWriter {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	s.cancelSnapshot()
	writer := &SnapshotWriter{store: s, err: ErrSnapshotCanceled}
	writer.resume, writer.stop = iter.Pull(func(yield func(struct{}) bool) {
		writer.byteCount, writer.err = s.writeSnapshot(kind, height, snapshot, func() error {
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

// GetByteCount returns the size of a snapshot whose last chunk is written.
func (w *SnapshotWriter) GetByteCount() int64 {
	w.store.snapshotMutex.Lock()
	defer w.store.snapshotMutex.Unlock()
	return w.byteCount
}

// Cancel ends an incomplete save with ErrSnapshotCanceled, and removes its file.
func (w *SnapshotWriter) Cancel() {
	w.store.snapshotMutex.Lock()
	defer w.store.snapshotMutex.Unlock()
	w.stop()
}
