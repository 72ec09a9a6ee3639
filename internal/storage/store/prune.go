package store

import (
	"errors"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// GetPrunedHeight returns the height up to which history is only in the archive, or 0.
func (s *Store) GetPrunedHeight() types.Height {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state.prunedHeight
}

// Prune forgets the heights up to lastHeight, which is below the tip and which the caller has verified
// in the archive, and removes the segments that hold nothing else. Pruned heights are not missing.
// Calling it again completes an interrupted removal.
func (s *Store) Prune(lastHeight types.Height) error {
	firstNeededSegment, err := s.appendPruneRecord(lastHeight)
	if err == nil {
		err = s.Sync()
	}
	if err != nil {
		return err
	}
	segments, _, err := s.log.listSegments()
	for _, segment := range segments {
		if segment < firstNeededSegment {
			err = errors.Join(err, vfs.RemoveIfExists(s.fileSystem, s.log.getSegmentPath(segment)))
		}
	}
	return err
}

func (s *Store) appendPruneRecord(lastHeight types.Height) (firstNeededSegment uint32, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if lastHeight >= s.state.tip {
		return 0, fmt.Errorf("prune up to height %d: the tip is %d", lastHeight, s.state.tip)
	}
	if _, err := s.log.appendRecord(pruneRecord, appendHeight(nil, lastHeight)); err != nil {
		return 0, err
	}
	s.state.pruneHeights(lastHeight)
	// Recovery falls back to the previous segment if the checkpoint of the active one is damaged.
	return s.state.getFirstNeededSegment(s.log.segment - 1), nil
}

// getFirstNeededSegment returns the lowest segment that the state refers to, or limit if that is lower.
func (s *logState) getFirstNeededSegment(limit uint32) uint32 {
	for _, sealed := range s.index.extents {
		limit = min(limit, sealed.firstSegment)
	}
	for _, entry := range s.index.activeEntries {
		limit = min(limit, entry.firstSegment)
	}
	for _, stored := range s.candidates {
		limit = min(limit, stored.firstSegment)
	}
	for _, slice := range s.pendingSlices {
		limit = min(limit, slice.segment)
	}
	return limit
}
