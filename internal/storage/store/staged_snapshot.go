package store

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// stagedSnapshotName has no height, because a snapshot above the tip would prove that the log has lost records.
	stagedSnapshotName = "staged"
	// stagedChunkFactor enlarges the chunks of a staged snapshot. Its node is far behind, so no vote waits for the disk.
	stagedChunkFactor = 32
)

func (s *Store) getStagedSnapshotPath() string {
	return filepath.Join(s.directory, snapshotDirectoryName, stagedSnapshotName)
}

// StageSnapshot durably writes a snapshot whose commit the log does not have yet. It blocks no other method.
func (s *Store) StageSnapshot(snapshot io.WriterTo) error {
	return vfs.WriteAtomicallyInChunks(s.fileSystem, s.getStagedSnapshotPath(), func(writer io.Writer) error {
		hasher := sha256.New()
		_, err := snapshot.WriteTo(io.MultiWriter(writer, hasher))
		s.stagedHash.Store(new(types.Hash(hasher.Sum(nil))))
		return err
	}, stagedChunkFactor*s.options.SnapshotChunkBytes, func() error { return nil })
}

// SaveStagedSnapshot is SaveSnapshot for the snapshot of the last StageSnapshot, in a time that does not depend on its size.
func (s *Store) SaveStagedSnapshot(height types.Height) error {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	s.cancelSnapshot()
	if err := s.Sync(); err != nil {
		return err
	}
	path := s.getSnapshotPath(RegularSnapshot, height)
	err := s.fileSystem.Rename(s.getStagedSnapshotPath(), path)
	if err == nil {
		err = s.fileSystem.SyncDirectory(filepath.Dir(path))
	}
	if contentHash := s.stagedHash.Swap(nil); err == nil && contentHash != nil {
		s.recordSavedSnapshot(height, *contentHash)
	}
	if err == nil {
		err = s.removeReplacedSnapshots(height)
	}
	if err != nil {
		return fmt.Errorf("save snapshot of height %d: %w", height, err)
	}
	return nil
}

// DiscardStagedSnapshot frees the space of a staged snapshot, complete or not. It must not run during StageSnapshot.
func (s *Store) DiscardStagedSnapshot() error {
	path := s.getStagedSnapshotPath()
	return errors.Join(vfs.RemoveIfExists(s.fileSystem, path), vfs.RemoveIfExists(s.fileSystem, path+vfs.TemporarySuffix))
}

// CancelableSnapshot is a snapshot whose writing fails once Context has ended.
type CancelableSnapshot struct {
	Context  context.Context
	Snapshot io.WriterTo
}

// WriteTo implements io.WriterTo.
func (c CancelableSnapshot) WriteTo(writer io.Writer) (int64, error) {
	return c.Snapshot.WriteTo(cancelableWriter{c.Context.Err, writer})
}

type cancelableWriter struct {
	getCause func() error
	writer   io.Writer
}

func (w cancelableWriter) Write(data []byte) (writtenCount int, err error) {
	for err == nil && writtenCount < len(data) {
		if err = w.getCause(); err == nil {
			var count int
			count, err = w.writer.Write(data[writtenCount:min(len(data), writtenCount+vfs.ChunkBytes)])
			writtenCount += count
		}
	}
	return writtenCount, err
}
