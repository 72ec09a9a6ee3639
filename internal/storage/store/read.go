package store

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ReadCandidate returns the uncommitted block with blockHash, or ErrNotFound.
func (s *Store) ReadCandidate(blockHash types.Hash) (*types.Block, error) {
	s.mutex.Lock()
	stored, isStored := s.state.findCandidate(blockHash)
	s.mutex.Unlock()
	if !isStored {
		return nil, fmt.Errorf("candidate %s is %w", blockHash, ErrNotFound)
	}
	reader := &logReader{log: s.log}
	defer reader.close()
	block, err := reader.readBlock(stored.block, decodeSlice)
	if errors.Is(err, ErrDamaged) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.reportDamage(err)
		s.state.removeCandidate(blockHash)
		if stored.needsRewrite = true; errors.Is(err, syscall.EIO) && stored.height > s.state.tip { // A later read may succeed.
			s.state.candidates = append(s.state.candidates, stored)
		}
		clear(s.state.pendingSlices)
	}
	return block, err
}

// ReadCommit returns the commit of height without reading the block, or ErrNotFound. A read may see a
// commit before it is durable.
func (s *Store) ReadCommit(height types.Height) (commit *Commit, err error) {
	err = s.readHeight(height, func(_ *logReader, _ heightEntry, stored *storedCommit) error {
		commit = &stored.Commit
		return nil
	})
	return commit, err
}

// ReadCommitted returns the block and certificates of height, or ErrNotFound. A height that turns out
// to be damaged gives ErrDamaged and becomes missing.
func (s *Store) ReadCommitted(height types.Height) (*Committed, error) {
	return s.readCommitted(height, decodeSlice)
}

// sliceReader makes a slice of its bytes and their hash.
type sliceReader func(data []byte, hash types.Hash) (*types.Slice, error)

func decodeSlice(data []byte, hash types.Hash) (*types.Slice, error) {
	return types.ReadSlice(codec.NewReader(data), hash)
}

func wrapSlice(data []byte, hash types.Hash) (*types.Slice, error) {
	return &types.Slice{Bytes: data, Hash: hash}, nil
}

func (s *Store) readCommitted(height types.Height, readSlice sliceReader) (*Committed, error) {
	var committed Committed
	err := s.readHeight(height, func(reader *logReader, _ heightEntry, stored *storedCommit) (err error) {
		if !stored.block.isSet() {
			return fmt.Errorf("its block is %w", ErrNotFound)
		}
		committed.Commit = stored.Commit
		committed.Block, err = reader.readBlock(stored.block, readSlice)
		return err
	})
	if err == nil {
		committed.Confirm, err = s.ReadConfirm(height)
	}
	if err != nil {
		return nil, err
	}
	return &committed, nil
}

// ReadConfirm returns the confirm certificate of height, or nil if the store has none. Without a
// readable confirm record it uses the participation data of the next block.
func (s *Store) ReadConfirm(height types.Height) (confirm *types.Aggregate, err error) {
	err = s.readHeight(height, func(reader *logReader, entry heightEntry, _ *storedCommit) error {
		if !entry.confirm.isSet() {
			return nil
		}
		stored, err := decodeRecord(reader, confirmRecord, entry.confirm, readStoredConfirm)
		if err == nil {
			confirm = &stored.aggregate
		}
		return err
	})
	if confirm == nil && (err == nil || errors.Is(err, ErrNotFound)) {
		confirm, err = s.readParticipation(height + 1)
	}
	if errors.Is(err, ErrNotFound) {
		err = nil
	}
	return confirm, err
}

func (s *Store) readParticipation(height types.Height) (participation *types.Aggregate, err error) {
	err = s.readHeight(height, func(reader *logReader, _ heightEntry, commit *storedCommit) error {
		if !commit.block.isSet() {
			return nil
		}
		stored, err := decodeRecord(reader, blockRecord, commit.block, readStoredBlock)
		if err == nil {
			participation = stored.manifest.Participation
		}
		return err
	})
	return participation, err
}

// CheckHeight reads every record of height and verifies its checksum, so that damage makes the height
// missing, and a missing height that proves intact is stored again. It decodes no slice, and returns the number of bytes read.
func (s *Store) CheckHeight(height types.Height) (byteCount int64, err error) {
	err = s.readHeight(height, func(reader *logReader, entry heightEntry, commit *storedCommit) error {
		checkRecords := func(kind recordKind, locations ...location) (err error) {
			for _, at := range locations {
				if err == nil && at.isSet() {
					_, err = reader.readRecord(kind, at)
					byteCount += int64(at.length)
				}
			}
			return err
		}
		byteCount = int64(entry.commit.length) + int64(commit.block.length)
		if err := checkRecords(confirmRecord, entry.confirm); err != nil || !commit.block.isSet() {
			return err
		}
		block, err := decodeRecord(reader, blockRecord, commit.block, readStoredBlock)
		if err != nil {
			return err
		}
		if err := checkRecords(sliceRecord, block.sliceLocations...); err != nil {
			return err
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if height > s.state.prunedHeight {
			s.state.storedHeights.AddRange(Range{height, height})
		}
		return nil
	})
	return byteCount, err
}

// readHeight calls visit with the commit of height, and marks the height missing on any damage.
func (s *Store) readHeight(height types.Height, visit func(*logReader, heightEntry, *storedCommit) error) error {
	s.mutex.Lock()
	reference, isFound := s.state.index.findEntry(height)
	s.mutex.Unlock()
	if !isFound {
		return fmt.Errorf("height %d is %w", height, ErrNotFound)
	}
	reader := &logReader{log: s.log}
	defer reader.close()
	var commit *storedCommit
	entry, err := reader.readEntry(reference)
	if err == nil {
		commit, err = decodeRecord(reader, commitRecord, entry.commit, readStoredCommit)
	}
	if err == nil {
		err = visit(reader, entry, commit)
	}
	if err == nil {
		return nil
	}
	if errors.Is(err, ErrDamaged) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if current, _ := s.state.index.findEntry(height); current == reference { // Not repaired meanwhile.
			s.markMissing(height, err)
		}
	}
	return fmt.Errorf("read height %d: %w", height, err)
}

// markMissing requires s.mutex.
func (s *Store) markMissing(height types.Height, cause error) {
	if s.state.storedHeights.Contains(height) {
		s.state.storedHeights.RemoveRange(Range{height, height})
		s.reportDamage(fmt.Errorf("height %d: %w", height, cause))
	}
}

func decodeRecord[T any](reader *logReader, kind recordKind, at location, read func(*codec.Reader) T) (value T, err error) {
	payload, err := reader.readRecord(kind, at)
	if err != nil {
		return value, err
	}
	return codec.Decode(payload, read)
}

func (r *logReader) readBlock(at location, readSlice sliceReader) (*types.Block, error) {
	stored, err := decodeRecord(r, blockRecord, at, readStoredBlock)
	if err != nil {
		return nil, err
	}
	block := &types.Block{
		Header: stored.manifest.Header, Evidence: stored.evidence, Participation: stored.manifest.Participation, Report: stored.manifest.Report,
		Slices: make([]*types.Slice, len(stored.sliceLocations)),
	}
	for index, sliceLocation := range stored.sliceLocations {
		data, err := r.readRecord(sliceRecord, sliceLocation)
		if err != nil {
			return nil, err
		}
		if block.Slices[index], err = readSlice(data, stored.manifest.SliceHashes[index]); err != nil {
			return nil, err
		}
	}
	return block, nil
}
