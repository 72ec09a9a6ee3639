package store

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/records"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// recovery replays the log from the newest intact checkpoint, which is normally in the last segment.
type recovery struct {
	*Store
	segments []uint32
	// droppedExtents holds the extents whose segment no longer exists.
	droppedExtents []extent
	// damagedRegions holds the invalid bytes that were found in synced data.
	damagedRegions []damagedRegion
	// replayed, checkpointSize and lastRecordKind describe the segment that was replayed last. The kind is never a sync mark.
	replayed       records.Extent
	checkpointSize int64
	lastRecordKind recordKind
}

type damagedRegion struct {
	segment    uint32
	start, end int64
}

func (s *Store) recoverLog() error {
	segments, logID, err := s.log.listSegments()
	if err != nil {
		return err
	}
	if len(segments) == 0 {
		return s.createLog(1)
	}
	s.log.id = logID
	startIndex, err := s.findLastCheckpoint(segments)
	if err != nil {
		return err
	}
	r := &recovery{Store: s, segments: segments}
	var previous recovery
	for index := startIndex; index < len(segments); index++ {
		if index > startIndex && segments[index] != segments[index-1]+1 {
			s.state.votingState = nil
			s.reportDamage(fmt.Errorf("segment %s is missing", s.log.getSegmentPath(segments[index]-1)))
		}
		previous = *r
		if err := r.replaySegment(segments[index], index == len(segments)-1); err != nil {
			return err
		}
	}
	lastSegment := segments[len(segments)-1]
	switch {
	case r.replayed.Size > 0:
		err = r.resumeSegment(lastSegment)
	case len(segments) > 1: // The last segment was created, but its checkpoint never became durable.
		err = previous.resumeBeforeTornSegment(segments[len(segments)-2], lastSegment)
	default:
		if lastSegment > 1 {
			s.reportDamage(fmt.Errorf("the segments before %s are missing", s.log.getSegmentPath(lastSegment)))
		}
		if err := s.fileSystem.Remove(s.log.getSegmentPath(lastSegment)); err != nil {
			return err
		}
		return s.createLog(lastSegment)
	}
	if err != nil {
		return err
	}
	return s.dropDamagedCandidates(segments[startIndex])
}

// resumeBeforeTornSegment resumes segment and removes tornSegment. Until segment ends with a durable sync mark,
// tornSegment is the only proof that damaged bytes in it had been synced. Without damage the removal comes
// first, because a torn mark in a segment that is not the last would count as damage.
func (r *recovery) resumeBeforeTornSegment(segment, tornSegment uint32) error {
	removeTornSegment := func() error {
		if err := r.fileSystem.Remove(r.log.getSegmentPath(tornSegment)); err != nil {
			return err
		}
		return r.fileSystem.SyncDirectory(r.log.directory)
	}
	if r.damageCount > 0 {
		if err := r.resumeSegment(segment); err != nil {
			return err
		}
		return removeTornSegment()
	}
	if err := removeTornSegment(); err != nil {
		return err
	}
	return r.resumeSegment(segment)
}

// dropDamagedCandidates reads the candidates that have bytes before firstReplayedSegment. AppendBlock does
// not write a candidate again, so a new lock or a commit would otherwise rely on a damaged copy.
func (s *Store) dropDamagedCandidates(firstReplayedSegment uint32) error {
	for _, stored := range slices.Clone(s.state.candidates) {
		if stored.firstSegment >= firstReplayedSegment {
			continue
		}
		if _, err := s.ReadCandidate(stored.hash); isReadFailure(err) {
			return err
		}
	}
	return nil
}

// restoreIntactHeights reads the missing heights whose records are indexed. A transient read error of an
// earlier process may have marked them, and no peer need have another copy.
func (s *Store) restoreIntactHeights() {
	var indexed RangeSet
	for _, sealed := range s.state.index.extents {
		indexed.AddRange(sealed.Range)
	}
	for _, height := range slices.Sorted(maps.Keys(s.state.index.activeEntries)) {
		indexed.AddRange(Range{height, height})
	}
	for _, missing := range indexed.Subtract(s.state.storedHeights) {
		for height := missing.First; height <= missing.Last; height++ {
			_, _ = s.CheckHeight(height) // A height that fails stays missing.
		}
	}
}

// isReadFailure reports whether err is an error that proves no damage.
func isReadFailure(err error) bool {
	return errors.Is(err, syscall.EIO) || (err != nil && !errors.Is(err, ErrDamaged))
}

func (s *Store) createLog(segment uint32) error {
	for s.log.id == 0 {
		if s.log.id = s.options.LogID; s.log.id == 0 {
			var random [8]byte
			_, _ = rand.Read(random[:]) // It never fails.
			s.log.id = binary.BigEndian.Uint64(random[:])
		}
	}
	if err := s.log.createSegment(segment); err != nil {
		return err
	}
	_, err := s.log.appendRecord(checkpointRecord, s.state.encodeCheckpoint())
	return err
}

// findLastCheckpoint returns the index of the last segment with an intact checkpoint, or else 0.
func (s *Store) findLastCheckpoint(segments []uint32) (int, error) {
	for index := len(segments) - 1; index > 0; index-- {
		scanner, err := s.log.openScanner(segments[index])
		if err != nil {
			return 0, err
		}
		isValid := scanner.IsFirstRecordIntact()
		if err := scanner.Close(); err != nil || isValid {
			return index, err
		}
	}
	return 0, nil
}

func (r *recovery) replaySegment(segment uint32, isLast bool) error {
	scanner, err := r.log.openScanner(segment)
	if err != nil {
		return err
	}
	r.checkpointSize, r.lastRecordKind = 0, 0
	r.replayed, err = scanner.Replay(isLast, func(header records.Header, payload []byte) error {
		return r.applyRecord(header.Kind, location{segment: segment, length: header.Length, offset: header.Offset}, payload)
	}, func(damage records.Damage) {
		if damage.Kind == 0 || damage.Kind == votingStateRecord {
			r.state.votingState = nil
		}
		r.reportDamage(newDamageError(r.log.getSegmentPath(segment), damage.Start))
		r.damagedRegions = append(r.damagedRegions, damagedRegion{segment: segment, start: damage.Start, end: damage.End})
	})
	if err := errors.Join(err, scanner.Close()); err != nil {
		return err
	}
	if !isLast && r.lastRecordKind != indexRecord {
		r.state.votingState = nil
		if !r.isDamaged(location{segment: segment, offset: r.replayed.Size - 1}) {
			r.reportDamage(fmt.Errorf("the end of the sealed segment %s is missing", r.log.getSegmentPath(segment)))
		}
	}
	return nil
}

func (r *recovery) isDamaged(at location) bool {
	return slices.ContainsFunc(r.damagedRegions, func(region damagedRegion) bool {
		return region.segment == at.segment && region.start <= at.offset && at.offset < region.end
	})
}

func (r *recovery) applyRecord(kind recordKind, at location, payload []byte) error {
	if kind != records.SyncMark {
		r.lastRecordKind = kind
	}
	switch kind {
	case checkpointRecord:
		r.checkpointSize = at.getEndOffset()
		return applyDecoded(payload, readCheckpoint, r.loadCheckpoint)
	case votingStateRecord:
		r.state.votingState = append([]byte(nil), payload...)
	case blockRecord:
		return applyDecoded(payload, readStoredBlock, func(block *storedBlock) {
			if !slices.ContainsFunc(block.sliceLocations, r.isDamaged) {
				r.state.addCandidate(&block.manifest.Header, at, block.sliceLocations)
			}
		})
	case commitRecord:
		return applyDecoded(payload, readStoredCommit, func(commit *storedCommit) {
			body, _ := r.state.findCandidate(commit.Header.GetHash())
			if body.block != commit.block {
				body = candidate{}
			}
			r.state.addCommit(commit.GetHeight(), at, body)
		})
	case confirmRecord:
		confirm, err := codec.Decode(payload, readStoredConfirm)
		if err != nil {
			return err
		}
		if err := r.addConfirm(confirm.height, at); isReadFailure(err) {
			return err
		}
	case pruneRecord:
		return applyDecoded(payload, types.ReadHeight, func(height types.Height) { r.state.pruneHeights(height) })
	case indexRecord, records.SyncMark, sliceRecord:
	default:
		return fmt.Errorf("unknown record kind %d", kind)
	}
	return nil
}

func applyDecoded[T any](payload []byte, read func(*codec.Reader) T, apply func(T)) error {
	value, err := codec.Decode(payload, read)
	if err == nil {
		apply(value)
	}
	return err
}

// loadCheckpoint installs state, in which the heights of sealed segments that no longer exist are missing.
func (r *recovery) loadCheckpoint(state *logState) {
	r.state = state
	state.index.extents = slices.DeleteFunc(state.index.extents, func(sealed extent) bool {
		if _, exists := slices.BinarySearch(r.segments, sealed.segment); exists {
			return false
		}
		state.storedHeights.RemoveRange(sealed.Range)
		r.droppedExtents = append(r.droppedExtents, sealed)
		return true
	})
}

// reportMissingSegments omits the segments that a later record pruned or that were backfilled.
func (r *recovery) reportMissingSegments() {
	for _, sealed := range r.droppedExtents {
		if sealed.Last > r.state.prunedHeight && !r.state.storedHeights.Contains(sealed.Last) {
			r.reportDamage(fmt.Errorf("segment %s with heights %d to %d is missing", r.log.getSegmentPath(sealed.segment), sealed.First, sealed.Last))
		}
	}
}

// resumeSegment cuts the torn tail of segment and makes the rest durable.
func (r *recovery) resumeSegment(segment uint32) (err error) {
	r.reportMissingSegments()
	log := r.log
	if log.file, err = r.fileSystem.OpenForWriting(log.getSegmentPath(segment)); err != nil {
		return err
	}
	log.segment, log.size, log.checkpointSize = segment, r.replayed.Size, r.checkpointSize
	if err := log.file.Truncate(log.size); err != nil {
		return err
	}
	if err := records.RewriteUnsynced(log.file, r.replayed); err != nil {
		return err
	}
	if err := log.syncFile(); err != nil {
		return err
	}
	if err := log.appendSyncMark(log.size); err != nil || r.damageCount == 0 {
		return err
	}
	if r.state.votingState == nil { // The next Open may not see the damage, and must not return an older state.
		if _, err := log.appendRecord(votingStateRecord, nil); err != nil {
			return err
		}
	}
	// The mark may be the only proof that the damaged bytes had been synced. Without it, the next Open
	// would discard them and all later records as a torn tail.
	return log.syncFile()
}
