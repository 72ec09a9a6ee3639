package store

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// snapshotDigestsFileName is the file with a digest of the context and the bytes of each snapshot that the node has written or
// authenticated. A copy of such a snapshot can be checked without the memory of a second state. A lost entry costs only that memory.
const snapshotDigestsFileName = "snapshot-digests"

func computeSnapshotDigest(context types.Context, contentHash types.Hash) types.Hash {
	contextHash := context.GetHash()
	return crypto.HashTagged("zuvaro/snapshot-digest/v1", slices.Concat(contextHash[:], contentHash[:]))
}

// RecordAuthenticSnapshot records that the bytes whose SHA-256 is contentHash are the snapshot of the state with context.
func (s *Store) RecordAuthenticSnapshot(context types.Context, contentHash types.Hash) {
	s.digestMutex.Lock()
	defer s.digestMutex.Unlock()
	path, digest := filepath.Join(s.directory, snapshotDigestsFileName), computeSnapshotDigest(context, contentHash)
	file, err := s.fileSystem.OpenForWriting(path)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = s.fileSystem.Create(path)
	}
	if err != nil {
		return
	}
	defer file.Close()
	if size, err := file.GetSize(); err == nil {
		_, _ = file.WriteAt(digest[:], size-size%crypto.HashSize) // It overwrites a torn entry.
	}
}

// IsAuthenticSnapshot reports whether RecordAuthenticSnapshot has had these arguments. Every save of a snapshot calls that.
func (s *Store) IsAuthenticSnapshot(context types.Context, contentHash types.Hash) bool {
	file, err := vfs.OpenReader(s.fileSystem, filepath.Join(s.directory, snapshotDigestsFileName))
	if err != nil {
		return false
	}
	defer file.Close()
	reader, expected := bufio.NewReaderSize(file, 1<<16), computeSnapshotDigest(context, contentHash)
	for digest := (types.Hash{}); digest != expected; {
		if _, err := io.ReadFull(reader, digest[:]); err != nil {
			return false
		}
	}
	return true
}

// recordSavedSnapshot follows the save of the node's own state after height.
func (s *Store) recordSavedSnapshot(height types.Height, contentHash types.Hash) {
	if commit, err := s.ReadCommit(height); err == nil {
		s.RecordAuthenticSnapshot(commit.NextContext, contentHash)
	}
}

// HasAuthenticSnapshot reports whether the stored snapshot of the state with context is readable, and passes IsAuthenticSnapshot.
func (s *Store) HasAuthenticSnapshot(context types.Context) bool {
	file, err := s.OpenSnapshot(context.Height - 1)
	if err != nil {
		return false
	}
	defer file.Close()
	hasher := sha256.New()
	_, err = io.Copy(hasher, file)
	return err == nil && s.IsAuthenticSnapshot(context, types.Hash(hasher.Sum(nil)))
}
