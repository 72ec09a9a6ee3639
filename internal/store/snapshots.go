package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/internal/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	snapshotDirectoryName = "snapshots"
	snapshotSuffix        = ".snapshot"
)

// getHeightPath names a file after a height, padded so that names sort by height.
func (s *Store) getHeightPath(directoryName string, height types.Height, suffix string) string {
	return filepath.Join(s.directory, directoryName, fmt.Sprintf("%016d%s", height, suffix))
}

// listHeights returns the ascending heights of the files that getHeightPath named.
func (s *Store) listHeights(directoryName, suffix string) ([]types.Height, error) {
	names, err := s.fileSystem.ListDirectory(filepath.Join(s.directory, directoryName))
	var heights []types.Height
	for _, name := range names {
		stem, hasSuffix := strings.CutSuffix(name, suffix)
		if height, err := strconv.ParseUint(stem, 10, 64); hasSuffix && err == nil {
			heights = append(heights, types.Height(height))
		}
	}
	return heights, err
}

// SaveSnapshot durably stores the state after height and removes all but the newest
// Options.SnapshotCount snapshots. It syncs the log first, so that the commit which authenticates the
// snapshot is durable. It cancels an incomplete SnapshotWriter. A failure to write the snapshot is not sticky.
func (s *Store) SaveSnapshot(height types.Height, snapshot io.WriterTo) error {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	s.cancelSnapshot()
	return s.writeSnapshot(height, snapshot, func() error { return nil })
}

// SnapshotWriter performs a SaveSnapshot in steps, so that its caller sets the pace.
type SnapshotWriter struct {
	store  *Store
	resume func() (struct{}, bool)
	err    error
}

// BeginSnapshot returns a writer that has written nothing yet. BeginSnapshot, SaveSnapshot and Close cancel
// an incomplete writer and remove its file.
func (s *Store) BeginSnapshot(height types.Height, snapshot io.WriterTo) *SnapshotWriter {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	s.cancelSnapshot()
	writer := &SnapshotWriter{store: s, err: ErrSnapshotCanceled}
	writer.resume, s.cancelSnapshot = iter.Pull(func(yield func(struct{}) bool) {
		writer.err = s.writeSnapshot(height, snapshot, func() error {
			if !yield(struct{}{}) {
				return ErrSnapshotCanceled
			}
			return nil
		})
		snapshot = nil // s.cancelSnapshot keeps this closure reachable until the next snapshot.
	})
	return writer
}

// WriteChunk writes and syncs the next vfs.ChunkBytes. Once hasMore is false, err is the result of the save.
func (w *SnapshotWriter) WriteChunk() (hasMore bool, err error) {
	w.store.snapshotMutex.Lock()
	defer w.store.snapshotMutex.Unlock()
	if _, hasMore = w.resume(); hasMore {
		return true, nil
	}
	return false, w.err
}

// writeSnapshot requires s.snapshotMutex, except during afterChunk.
func (s *Store) writeSnapshot(height types.Height, snapshot io.WriterTo, afterChunk func() error) error {
	if err := s.Sync(); err != nil {
		return err
	}
	err := s.removeSnapshots(snapshotSuffix+vfs.TemporarySuffix, 0)
	if err == nil {
		err = vfs.WriteAtomicallyInChunks(s.fileSystem, s.getHeightPath(snapshotDirectoryName, height, snapshotSuffix), func(writer io.Writer) error {
			_, err := snapshot.WriteTo(writer)
			return err
		}, afterChunk)
	}
	if err == nil {
		err = s.removeSnapshots(snapshotSuffix, s.options.SnapshotCount)
	}
	if err != nil {
		return fmt.Errorf("save snapshot of height %d: %w", height, err)
	}
	return nil
}

func (s *Store) removeSnapshots(suffix string, keptCount int) error {
	heights, err := s.listHeights(snapshotDirectoryName, suffix)
	for _, height := range heights[:max(0, len(heights)-keptCount)] {
		err = errors.Join(err, vfs.RemoveIfExists(s.fileSystem, s.getHeightPath(snapshotDirectoryName, height, suffix)))
	}
	if err == nil && len(heights) > keptCount {
		err = s.fileSystem.SyncDirectory(filepath.Join(s.directory, snapshotDirectoryName))
	}
	return err
}

// ListSnapshots returns the ascending heights of the stored snapshots.
func (s *Store) ListSnapshots() ([]types.Height, error) {
	return s.listHeights(snapshotDirectoryName, snapshotSuffix)
}

// OpenSnapshot opens the snapshot of height, or returns ErrNotFound. The reader stays valid when the
// snapshot is removed. A snapshot has no checksum: the caller compares the state with a commit's context.
func (s *Store) OpenSnapshot(height types.Height) (*vfs.Reader, error) {
	reader, err := vfs.OpenReader(s.fileSystem, s.getHeightPath(snapshotDirectoryName, height, snapshotSuffix))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("snapshot of height %d is %w", height, ErrNotFound)
	}
	return reader, err
}

// RemoveSnapshot removes the snapshot of height, for example because it failed verification.
func (s *Store) RemoveSnapshot(height types.Height) error {
	return vfs.RemoveIfExists(s.fileSystem, s.getHeightPath(snapshotDirectoryName, height, snapshotSuffix))
}
