package store

import (
	"errors"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxCompactedPercent of a segment may still be needed for it to be compacted. See journal/log-compaction.md.
const maxCompactedPercent = 75

// maxCompactionSlackBytes must stay free beside the copies, for the checkpoint that seals them.
const maxCompactionSlackBytes = 1 << 20

// GetMaxCompactionBytes returns the free space that the compaction of one full segment can need.
func (o Options) GetMaxCompactionBytes() int64 {
	return o.SegmentBytes*maxCompactedPercent/100 + o.getCompactionSlackBytes()
}

func (o Options) getCompactionSlackBytes() int64 {
	return min(maxCompactionSlackBytes, o.SegmentBytes/4)
}

// deferIfDiskIsFull leaves mixed to a later Prune if its copies would fail the log, and with it the pruning of all other segments.
func (s *Store) deferIfDiskIsFull(mixed mixedSegment) (isDeferred bool) {
	getAvailableBytes := s.options.GetAvailableBytes
	if getAvailableBytes == nil || getAvailableBytes() >= uint64(mixed.copyBytes+s.options.getCompactionSlackBytes()) {
		return false
	}
	s.deferredSegments = append(s.deferredSegments, mixed)
	return true
}

// mixedSegment is a sealed segment with pruned heights, and with retainedHeights that will not be pruned soon. Backfill writes
// those: it appends old heights between the newest ones.
type mixedSegment struct {
	segment         uint32
	retainedHeights RangeSet
	// copyBytes is their size, or 0 before it is known.
	copyBytes int64
}

// listMixedSegments returns the segments from which pruning up to lastHeight removes heights, without those from which the
// next step of that length would remove more.
func (s *logState) listMixedSegments(lastHeight types.Height) (mixedSegments []mixedSegment) {
	nextLastHeight := lastHeight + max(lastHeight, s.prunedHeight+1) - s.prunedHeight
	retained := map[uint32]RangeSet{}
	var segments []uint32
	for _, sealed := range s.index.extents {
		heights, hasPrunedHeight := retained[sealed.segment]
		if !hasPrunedHeight && sealed.First <= lastHeight {
			hasPrunedHeight, retained[sealed.segment], segments = true, nil, append(segments, sealed.segment)
		}
		if hasPrunedHeight && sealed.Last > lastHeight {
			retained[sealed.segment] = append(heights, sealed.Range)
		}
	}
	slices.Sort(segments)
	for _, segment := range segments {
		if heights := retained[segment]; len(heights) > 0 && heights[0].First > nextLastHeight {
			mixedSegments = append(mixedSegments, mixedSegment{segment: segment, retainedHeights: heights})
		}
	}
	return mixedSegments
}

// compactSegment appends the retained heights of a segment again and seals the copies, unless they fill most of it.
// A height that is unreadable is left to backfill.
func (s *Store) compactSegment(mixed mixedSegment) (isCompacted bool, err error) {
	file, err := vfs.OpenReader(s.fileSystem, s.log.getSegmentPath(mixed.segment))
	if err != nil {
		return false, nil //nolint:nilerr // The reads of its heights report that.
	}
	maxCopyBytes := file.Size() * maxCompactedPercent / 100
	if err := file.Close(); err != nil || s.deferIfDiskIsFull(mixed) {
		return false, err
	}
	byteCounts := map[types.Height]int64{}
	mixed.copyBytes = 0
	for _, heights := range mixed.retainedHeights {
		for height := heights.First; height <= heights.Last; height++ {
			byteCounts[height], _ = s.CheckHeight(height)
			if mixed.copyBytes += byteCounts[height]; mixed.copyBytes > maxCopyBytes {
				return false, nil
			}
		}
	}
	if s.deferIfDiskIsFull(mixed) {
		return false, nil
	}
	unsyncedBytes := int64(0)
	for _, heights := range mixed.retainedHeights {
		for height := heights.First; height <= heights.Last && err == nil; height++ {
			err = s.rewriteHeight(height)
			if unsyncedBytes += byteCounts[height]; unsyncedBytes >= vfs.ChunkBytes { // A vote's sync then waits for little else.
				unsyncedBytes, err = 0, errors.Join(err, s.Sync())
			}
		}
	}
	if err = errors.Join(err, s.Sync()); err == nil {
		err = s.sealActiveSegment()
	}
	return err == nil, err
}

// sealActiveSegment starts the next segment although the active one is not full.
func (s *Store) sealActiveSegment() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.log.err != nil {
		return s.log.err
	}
	if err := s.log.file.Truncate(s.log.size); err != nil { // Releases the preallocated blocks.
		return s.log.recordError(err)
	}
	return s.rotateSegment()
}

// rewriteHeight appends the records of a sealed height as Backfill would. It does nothing if the height is active, or changes meanwhile.
func (s *Store) rewriteHeight(height types.Height) error {
	s.mutex.Lock()
	reference, _ := s.state.index.findEntry(height)
	s.mutex.Unlock()
	committed, err := s.readCommitted(height, wrapSlice)
	if errors.Is(err, ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current, _ := s.state.index.findEntry(height); current != reference || reference.segment == 0 {
		return nil
	}
	body, err := s.appendBlock(committed.Block)
	if err == nil {
		err = s.appendCommitRecord(&committed.Commit, body)
	}
	if err == nil && committed.Confirm != nil {
		err = s.appendConfirm(height, *committed.Confirm)
	}
	return err
}
