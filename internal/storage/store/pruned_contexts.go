package store

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/records"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// prunedContextsFileName is the file that has, at the offset of each pruned height, the hash of that height's next
	// context. That context names the block, so the hash tells this node's branch from any other that a quorum has certified.
	prunedContextsFileName = "pruned-contexts"
	contextEntrySize       = crypto.HashSize + 4
)

// FindNextContextHash returns the hash of the context after height on this node's branch, or the zero hash if the store
// does not know it.
func (s *Store) FindNextContextHash(height types.Height) (types.Hash, error) {
	commit, err := s.ReadCommit(height)
	if err == nil {
		return commit.NextContext.GetHash(), nil
	}
	if errors.Is(err, ErrNotFound) {
		if commit, err = s.ReadCommit(height + 1); err == nil {
			return commit.Header.Context.GetHash(), nil
		}
	}
	if !errors.Is(err, ErrNotFound) {
		return types.Hash{}, err
	}
	return s.readContextEntry(height), nil
}

// readContextEntry returns the zero hash for an entry that is absent, damaged or of an earlier log.
func (s *Store) readContextEntry(height types.Height) types.Hash {
	file, err := s.fileSystem.Open(filepath.Join(s.directory, prunedContextsFileName))
	if err != nil {
		return types.Hash{}
	}
	defer file.Close()
	var entry [contextEntrySize]byte
	_, err = file.ReadAt(entry[:], int64(height)*contextEntrySize)
	if hash := types.Hash(entry[:]); err == nil && binary.BigEndian.Uint32(entry[crypto.HashSize:]) == s.computeEntryChecksum(height, hash) {
		return hash
	}
	return types.Hash{}
}

func (s *Store) computeEntryChecksum(height types.Height, hash types.Hash) uint32 {
	return records.ComputeChecksum(binary.BigEndian.AppendUint64(appendHeight(hash[:], height), s.log.id))
}

// SaveNextContextHashes durably stores what FindNextContextHash returns for the heights from firstHeight on, once they are
// pruned. It must not run concurrently with itself.
func (s *Store) SaveNextContextHashes(firstHeight types.Height, hashes []types.Hash) error {
	var entries []byte
	for index, hash := range hashes {
		entries = binary.BigEndian.AppendUint32(append(entries, hash[:]...), s.computeEntryChecksum(firstHeight+types.Height(index), hash))
	}
	path := filepath.Join(s.directory, prunedContextsFileName)
	file, err := s.fileSystem.OpenForWriting(path)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = s.fileSystem.Create(path)
	}
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(entries, int64(firstHeight)*contextEntrySize); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close(), s.fileSystem.SyncDirectory(s.directory))
}
