package store

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	snapshotDirectoryName = "snapshots"
	// orphanedSnapshotSuffix marks a snapshot of a height that the log has lost. It is kept for an auditor, and never read.
	orphanedSnapshotSuffix = ".orphaned"
)

// SnapshotKind is the suffix of a snapshot's file name. All kinds have the same format.
type SnapshotKind string

const (
	// RegularSnapshot is kept long enough for peers, the archive and queries to use it.
	RegularSnapshot SnapshotKind = ".snapshot"
	// RestartSnapshot only shortens the next start. Any later snapshot replaces it.
	RestartSnapshot SnapshotKind = ".restart"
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

// SaveSnapshot durably stores the state after height as a RegularSnapshot and removes all but the newest
// Options.SnapshotCount snapshots. The new one stays in any case, because the higher ones may be damaged.
// It syncs the log first, so that the commit which authenticates the
// snapshot is durable. It cancels an incomplete SnapshotWriter. A failure to write the snapshot is not sticky.
func (s *Store) SaveSnapshot(height types.Height, snapshot io.WriterTo) error {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	s.cancelSnapshot()
	return s.writeSnapshot(RegularSnapshot, height, snapshot, func() error { return nil })
}

// writeSnapshot requires s.snapshotMutex, except during afterChunk.
func (s *Store) writeSnapshot(kind SnapshotKind, height types.Height, snapshot io.WriterTo, afterChunk func() error) error {
	if err := s.Sync(); err != nil {
		return err
	}
	err := errors.Join(s.removeSnapshots(RegularSnapshot+vfs.TemporarySuffix, 0), s.removeSnapshots(RestartSnapshot+vfs.TemporarySuffix, 0))
	hasher := sha256.New()
	if err == nil {
		err = vfs.WriteAtomicallyInChunks(s.fileSystem, s.getSnapshotPath(kind, height), func(writer io.Writer) error {
			_, err := snapshot.WriteTo(io.MultiWriter(writer, hasher))
			return err
		}, s.options.SnapshotChunkBytes, afterChunk)
	}
	if err == nil {
		s.recordSavedSnapshot(height, types.Hash(hasher.Sum(nil)))
	}
	if err == nil && kind == RestartSnapshot {
		err = s.removeSnapshots(RestartSnapshot, 1, height)
	} else if err == nil {
		err = s.removeReplacedSnapshots(height)
	}
	if err != nil {
		return fmt.Errorf("save snapshot of height %d: %w", height, err)
	}
	return nil
}

// removeReplacedSnapshots follows the save of a RegularSnapshot of height.
func (s *Store) removeReplacedSnapshots(height types.Height) error {
	return errors.Join(s.removeSnapshots(RegularSnapshot, s.options.SnapshotCount, height), s.removeSnapshots(RestartSnapshot, 0))
}

func (s *Store) getSnapshotPath(kind SnapshotKind, height types.Height) string {
	return s.getHeightPath(snapshotDirectoryName, height, string(kind))
}

// removeSnapshots keeps the keptCount highest files, and those of keptHeights.
func (s *Store) removeSnapshots(suffix SnapshotKind, keptCount int, keptHeights ...types.Height) error {
	heights, err := s.listHeights(snapshotDirectoryName, string(suffix))
	for _, height := range heights[:max(0, len(heights)-keptCount)] {
		if !slices.Contains(keptHeights, height) {
			err = errors.Join(err, vfs.RemoveIfExists(s.fileSystem, s.getSnapshotPath(suffix, height)))
		}
	}
	if err == nil && len(heights) > keptCount {
		err = s.fileSystem.SyncDirectory(filepath.Join(s.directory, snapshotDirectoryName))
	}
	return err
}

// ListSnapshots returns the ascending heights of the regular snapshots.
func (s *Store) ListSnapshots() ([]types.Height, error) {
	return s.listHeights(snapshotDirectoryName, string(RegularSnapshot))
}

// ListAllSnapshots returns the ascending heights of the snapshots of both kinds.
func (s *Store) ListAllSnapshots() ([]types.Height, error) {
	regularHeights, regularErr := s.ListSnapshots()
	heights, err := s.listHeights(snapshotDirectoryName, string(RestartSnapshot))
	heights = append(heights, regularHeights...)
	slices.Sort(heights)
	return heights, errors.Join(regularErr, err)
}

// OpenSnapshot opens the snapshot of height, of either kind, or returns ErrNotFound. The reader stays valid when
// the snapshot is removed. A snapshot has no checksum: the caller compares the state with a commit's context.
func (s *Store) OpenSnapshot(height types.Height) (*vfs.Reader, error) {
	for _, kind := range []SnapshotKind{RegularSnapshot, RestartSnapshot} {
		if reader, err := vfs.OpenReader(s.fileSystem, s.getSnapshotPath(kind, height)); !errors.Is(err, fs.ErrNotExist) {
			return reader, err
		}
	}
	return nil, fmt.Errorf("snapshot of height %d is %w", height, ErrNotFound)
}

// RemoveSnapshot removes the snapshot that OpenSnapshot opens for height, for example because it failed verification.
func (s *Store) RemoveSnapshot(height types.Height) error {
	if err := s.fileSystem.Remove(s.getSnapshotPath(RegularSnapshot, height)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return vfs.RemoveIfExists(s.fileSystem, s.getSnapshotPath(RestartSnapshot, height))
}

// retireOrphanedSnapshots handles the snapshots above the tip. Each was saved after a sync of its commit, so it
// proves that the log has lost synced records, which may include a later voting state.
func (s *Store) retireOrphanedSnapshots() error {
	for _, kind := range []SnapshotKind{RegularSnapshot, RestartSnapshot} {
		heights, err := s.listHeights(snapshotDirectoryName, string(kind))
		if err != nil {
			return err
		}
		for _, height := range heights {
			if height <= s.state.tip {
				continue
			}
			path := s.getSnapshotPath(kind, height)
			s.reportDamage(fmt.Errorf("the log ends at height %d, below the snapshot %s", s.state.tip, path))
			if err := errors.Join(s.AppendVotingState(nil), s.Sync()); err != nil {
				return err
			}
			if err := errors.Join(s.fileSystem.Rename(path, path+orphanedSnapshotSuffix), s.fileSystem.SyncDirectory(filepath.Dir(path))); err != nil {
				return err
			}
		}
	}
	return nil
}
