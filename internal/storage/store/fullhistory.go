package store

import "github.com/zuvaro-exchange-union/zuvaro/types"

// Archive serves the heights that Prune removed. It authenticates what it returns.
type Archive interface {
	ReadCommit(height types.Height) (*Commit, error)
	ReadCommitted(height types.Height) (*Committed, error)
	ReadConfirm(height types.Height) (*types.Aggregate, error)
}

// PartialArchive is an Archive that can read a part of a height for less than the whole.
type PartialArchive interface {
	ReadHeader(height types.Height) (*types.Header, error)
	ReadEncodedBlock(height types.Height) (*EncodedBlock, error)
}

// SetArchive makes FullHistory include the pruned heights.
func (s *Store) SetArchive(archive Archive) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.archive = archive
}

// GetArchive returns the archive, or nil. It can also hold heights that the log has lost.
func (s *Store) GetArchive() Archive {
	archive, _ := s.getArchive()
	return archive
}

// FullHistory reads the log and, for pruned heights, the archive. Unlike the reads of Store, its reads
// can wait for the network, so an event loop must not call them.
type FullHistory struct{ store *Store }

// GetFullHistory returns the view of the store that includes the archive.
func (s *Store) GetFullHistory() FullHistory { return FullHistory{s} }

// ReadCommit is Store.ReadCommit. Results is nil for a pruned height.
func (h FullHistory) ReadCommit(height types.Height) (*Commit, error) {
	return readLocalOrArchived(h.store, height, h.store.ReadCommit, Archive.ReadCommit)
}

// ReadHeader returns the header of height. For consecutive pruned heights it reads far less than ReadCommit.
func (h FullHistory) ReadHeader(height types.Height) (*types.Header, error) {
	archive, prunedHeight := h.store.getArchive()
	if partial, isPartial := archive.(PartialArchive); isPartial && (Range{1, prunedHeight}).Contains(height) {
		return partial.ReadHeader(height)
	}
	commit, err := h.ReadCommit(height)
	if err != nil {
		return nil, err
	}
	return &commit.Header, nil
}

// ReadCommitted is Store.ReadCommitted.
func (h FullHistory) ReadCommitted(height types.Height) (*Committed, error) {
	return readLocalOrArchived(h.store, height, h.store.ReadCommitted, Archive.ReadCommitted)
}

// ReadUndecoded is ReadCommitted for a caller that only encodes the block. Its slices may lack their bundles and batches.
func (h FullHistory) ReadUndecoded(height types.Height) (*Committed, error) {
	readLocal := func(height types.Height) (*Committed, error) { return h.store.readCommitted(height, wrapSlice) }
	return readLocalOrArchived(h.store, height, readLocal, Archive.ReadCommitted)
}

// ReadConfirm is Store.ReadConfirm.
func (h FullHistory) ReadConfirm(height types.Height) (*types.Aggregate, error) {
	return readLocalOrArchived(h.store, height, h.store.ReadConfirm, Archive.ReadConfirm)
}

// FindNextContextHash is Store.FindNextContextHash. It never waits for the archive.
func (h FullHistory) FindNextContextHash(height types.Height) (types.Hash, error) {
	return h.store.FindNextContextHash(height)
}

// GetTip is Store.GetTip.
func (h FullHistory) GetTip() types.Height { return h.store.GetTip() }

// GetPrunedHeight is Store.GetPrunedHeight.
func (h FullHistory) GetPrunedHeight() types.Height { return h.store.GetPrunedHeight() }

// GetRanges is Store.GetRanges. It never waits for the archive.
func (h FullHistory) GetRanges() RangeSet {
	heights := h.store.GetRanges()
	if archive, prunedHeight := h.store.getArchive(); archive != nil && prunedHeight > 0 {
		heights.AddRange(Range{1, prunedHeight})
	}
	return heights
}

func (s *Store) getArchive() (archive Archive, prunedHeight types.Height) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.archive, s.state.prunedHeight
}

// readLocalOrArchived tries the log first, so that a height that is pruned during the read is still found.
func readLocalOrArchived[T any](
	s *Store, height types.Height, readLocal func(types.Height) (*T, error), readArchived func(Archive, types.Height) (*T, error),
) (*T, error) {
	value, err := readLocal(height)
	if archive, prunedHeight := s.getArchive(); value == nil && archive != nil && (Range{1, prunedHeight}).Contains(height) {
		return readArchived(archive, height)
	}
	return value, err
}
