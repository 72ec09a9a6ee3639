package store

import (
	"errors"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// AppendSlice appends a slice of a block of height that is still being streamed, and starts writing it
// to the disk. It is optional: it leaves less for AppendBlock and the following Sync to write.
// It is idempotent by height and slice hash.
func (s *Store) AppendSlice(height types.Height, slice *types.Slice) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if height <= s.state.tip {
		return s.log.err
	}
	_, err := s.appendSlice(height, slice)
	return err
}

func (s *Store) appendSlice(height types.Height, slice *types.Slice) (location, error) {
	key := sliceKey{height: height, hash: slice.Hash}
	if stored, isStored := s.state.pendingSlices[key]; isStored {
		return stored, s.log.err
	}
	stored, err := s.log.appendRecord(sliceRecord, slice.Bytes)
	if err == nil {
		s.state.pendingSlices[key] = stored
	}
	return stored, err
}

// AppendBlock appends a block, which is a candidate until its height is committed. It is idempotent by
// block hash.
func (s *Store) AppendBlock(block *types.Block) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, err := s.appendBlock(block)
	return err
}

func (s *Store) appendBlock(block *types.Block) (candidate, error) {
	if existing, isStored := s.state.findCandidate(block.Header.GetHash()); isStored && !existing.needsRewrite {
		return existing, s.log.err
	}
	stored := storedBlock{manifest: block.GetManifest(), evidence: block.Evidence}
	for _, slice := range block.Slices {
		sliceLocation, err := s.appendSlice(block.GetHeight(), slice)
		if err != nil {
			return candidate{}, err
		}
		stored.sliceLocations = append(stored.sliceLocations, sliceLocation)
	}
	blockLocation, err := s.log.appendRecord(blockRecord, stored.encode())
	if err != nil {
		return candidate{}, err
	}
	return s.state.addCandidate(&block.Header, blockLocation, stored.sliceLocations), nil
}

// AppendCommit commits the candidate that commit names, at the height after the tip or at a missing
// height. It does nothing if that block is already committed, and returns ErrConflict if another is.
func (s *Store) AppendCommit(commit Commit) error {
	return s.appendCommit(&commit, func() (candidate, error) {
		if height := commit.GetHeight(); height > s.state.tip+1 {
			return candidate{}, fmt.Errorf("append commit of height %d: the tip is %d", height, s.state.tip)
		}
		body, isStored := s.state.findCandidate(commit.Header.GetHash())
		if !isStored {
			return candidate{}, fmt.Errorf("append commit of height %d: its block is %w", commit.GetHeight(), ErrNotFound)
		}
		return body, nil
	})
}

// ResetTip raises the tip to a commit whose block the node lacks, after state sync. ReadCommit returns
// that commit; its height and those that it skips are missing until Backfill. It never lowers the tip.
func (s *Store) ResetTip(commit Commit) error {
	return s.appendCommit(&commit, func() (candidate, error) { return candidate{}, nil })
}

// Backfill stores a height up to the tip that is missing or damaged, in any order. Like the Append
// methods it needs Sync for durability. It returns ErrConflict as AppendCommit does.
func (s *Store) Backfill(committed *Committed) error {
	height := committed.GetHeight()
	if committed.Block.Header != committed.Header {
		return fmt.Errorf("backfill height %d: the block does not have the header of the commit", height)
	}
	err := s.appendCommit(&committed.Commit, func() (candidate, error) {
		if height > s.state.tip {
			return candidate{}, fmt.Errorf("backfill height %d: the tip is %d", height, s.state.tip)
		}
		return s.appendBlock(committed.Block)
	})
	if err == nil && committed.Confirm != nil {
		err = s.AppendConfirm(height, *committed.Confirm)
	}
	return err
}

// appendCommit calls getBody under s.mutex, unless the height is already stored.
func (s *Store) appendCommit(commit *Commit, getBody func() (candidate, error)) error {
	height := commit.GetHeight()
	if height == 0 {
		return errors.New("append commit: the height is 0")
	}
	existing, err := s.ReadCommit(height)
	switch {
	case err == nil && existing.Header != commit.Header:
		return fmt.Errorf("block %s at height %d %w", commit.Header.GetHash(), height, ErrConflict)
	case err != nil && !errors.Is(err, ErrNotFound):
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.log.err != nil || height <= s.state.prunedHeight || s.state.storedHeights.Contains(height) {
		return s.log.err
	}
	body, err := getBody()
	if err != nil {
		return err
	}
	return s.appendCommitRecord(commit, body)
}

// appendCommitRecord requires s.mutex.
func (s *Store) appendCommitRecord(commit *Commit, body candidate) error {
	commitLocation, err := s.log.appendRecord(commitRecord, (&storedCommit{Commit: *commit, block: body.block}).encode())
	if err == nil {
		s.state.addCommit(commit.GetHeight(), commitLocation, body)
	}
	return err
}

// AppendConfirm appends the confirm certificate of a committed height; the latest one wins. It does
// nothing for a height whose commit the store lacks, because a confirm can be collected again.
func (s *Store) AppendConfirm(height types.Height, confirm types.Aggregate) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.appendConfirm(height, confirm)
}

// appendConfirm requires s.mutex.
func (s *Store) appendConfirm(height types.Height, confirm types.Aggregate) error {
	confirmLocation, err := s.log.appendRecord(confirmRecord, storedConfirm{height: height, aggregate: confirm}.encode())
	if err != nil {
		return err
	}
	if err := s.addConfirm(height, confirmLocation); !errors.Is(err, ErrDamaged) {
		return err
	}
	return nil
}

// addConfirm makes the entry of height active again if it is sealed. It requires s.mutex.
func (s *Store) addConfirm(height types.Height, confirm location) error {
	reference, isFound := s.state.index.findEntry(height)
	if !isFound {
		return nil
	}
	reader := &logReader{log: s.log}
	defer reader.close()
	entry, err := reader.readEntry(reference)
	if errors.Is(err, ErrDamaged) {
		s.markMissing(height, err)
	}
	if err == nil {
		entry.confirm = confirm
		s.state.index.activeEntries[height] = entry
	}
	return err
}
