package store

import (
	"errors"
	"fmt"
	"math"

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
// Calling it again completes an interrupted removal. It must not run concurrently with itself.
func (s *Store) Prune(lastHeight types.Height) error {
	mixedSegments, err := s.removePrunedSegments(lastHeight)
	mixedSegments, s.deferredSegments = append(mixedSegments, s.deferredSegments...), nil
	// Each compacted segment is removed before the next is copied, because a full disk has space for few copies.
	for _, mixed := range mixedSegments {
		isCompacted, compactErr := s.compactSegment(mixed)
		if isCompacted {
			_, compactErr = s.removePrunedSegments(lastHeight)
		}
		err = errors.Join(err, compactErr)
	}
	return err
}

// removePrunedSegments returns the segments that remain and may need compaction.
func (s *Store) removePrunedSegments(lastHeight types.Height) ([]mixedSegment, error) {
	needed, mixedSegments, err := s.appendPruneRecord(lastHeight)
	if err == nil {
		err = s.Sync()
	}
	if err != nil {
		return nil, err
	}
	segments, _, err := s.log.listSegments()
	for _, segment := range segments {
		if !needed.Contains(types.Height(segment)) {
			err = errors.Join(err, vfs.RemoveIfExists(s.fileSystem, s.log.getSegmentPath(segment)))
		}
	}
	return mixedSegments, err
}

// appendPruneRecord returns the numbers of the segments that must stay, and those among them that may need compaction.
func (s *Store) appendPruneRecord(lastHeight types.Height) (needed RangeSet, mixedSegments []mixedSegment, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if lastHeight >= s.state.tip {
		return nil, nil, fmt.Errorf("prune up to height %d: the tip is %d", lastHeight, s.state.tip)
	}
	if _, err := s.log.appendRecord(pruneRecord, appendHeight(nil, lastHeight)); err != nil {
		return nil, nil, err
	}
	mixedSegments = s.state.listMixedSegments(lastHeight)
	s.state.pruneHeights(lastHeight)
	return s.state.listNeededSegments(s.log.segment), mixedSegments, nil
}

// listNeededSegments returns the numbers of the segments that the state refers to. A height can have records in each segment from
// its firstSegment to that of its entry.
func (s *logState) listNeededSegments(activeSegment uint32) (needed RangeSet) {
	// Recovery falls back to the previous segment if the checkpoint of the active one is damaged.
	firstUnsealed := max(activeSegment-1, 1)
	for _, entry := range s.index.activeEntries {
		firstUnsealed = min(firstUnsealed, entry.firstSegment)
	}
	for _, stored := range s.candidates {
		firstUnsealed = min(firstUnsealed, stored.firstSegment)
	}
	for _, slice := range s.pendingSlices {
		firstUnsealed = min(firstUnsealed, slice.segment)
	}
	needed.AddRange(Range{types.Height(firstUnsealed), math.MaxUint32})
	for _, sealed := range s.index.extents {
		needed.AddRange(Range{types.Height(sealed.firstSegment), types.Height(sealed.segment)})
	}
	return needed
}
