package store

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// logVersion is the version of all records of a segment, and is stored in its checkpoint.
const logVersion = 1

// logState is what replaying the log produces. Appending and recovery change it through the same methods.
type logState struct {
	tip           types.Height
	prunedHeight  types.Height
	votingState   []byte
	storedHeights RangeSet
	index         heightIndex
	candidates    []candidate
	// pendingSlices lets a block refer to slices that were appended before it. It is not recovered.
	pendingSlices map[sliceKey]location
}

type sliceKey struct {
	height types.Height
	hash   types.Hash
}

// candidate is a stored block that no commit names yet. The zero value is the absent body of a commit.
type candidate struct {
	height       types.Height
	hash         types.Hash
	block        location
	firstSegment uint32
	// needsRewrite is set after a failed read, and is not stored.
	needsRewrite bool
}

func newLogState() *logState {
	return &logState{
		index:         heightIndex{activeEntries: map[types.Height]heightEntry{}},
		pendingSlices: map[sliceKey]location{},
	}
}

func (s *logState) findCandidate(hash types.Hash) (found candidate, isFound bool) {
	for _, stored := range s.candidates {
		if stored.hash == hash {
			return stored, true
		}
	}
	return candidate{}, false
}

func (s *logState) addCandidate(header *types.Header, block location, sliceLocations []location) candidate {
	added := candidate{height: header.Context.Height, hash: header.GetHash(), block: block, firstSegment: block.segment}
	for _, slice := range sliceLocations {
		added.firstSegment = min(added.firstSegment, slice.segment)
	}
	s.removeCandidate(added.hash)
	s.candidates = append(s.candidates, added)
	return added
}

func (s *logState) removeCandidate(hash types.Hash) {
	s.candidates = slices.DeleteFunc(s.candidates, func(stored candidate) bool { return stored.hash == hash })
}

// discardCandidates drops the candidates and pending slices of heights.
func (s *logState) discardCandidates(heights Range) {
	s.candidates = slices.DeleteFunc(s.candidates, func(stored candidate) bool { return heights.Contains(stored.height) })
	maps.DeleteFunc(s.pendingSlices, func(key sliceKey, _ location) bool { return heights.Contains(key.height) })
}

func (s *logState) addCommit(height types.Height, commit location, body candidate) {
	entry := heightEntry{commit: commit, firstSegment: commit.segment}
	if body.block.isSet() {
		entry.firstSegment = body.firstSegment
		s.storedHeights.AddRange(Range{height, height})
	} else {
		s.storedHeights.RemoveRange(Range{height, height})
	}
	s.index.activeEntries[height] = entry
	if height > s.tip {
		s.tip = height
		s.discardCandidates(Range{1, height})
	} else {
		s.discardCandidates(Range{height, height})
	}
}

func (s *logState) pruneHeights(lastHeight types.Height) {
	pruned := Range{1, lastHeight}
	s.prunedHeight = max(s.prunedHeight, lastHeight)
	s.storedHeights.RemoveRange(pruned)
	s.discardCandidates(pruned)
	s.index.replaceExtents(pruned)
	maps.DeleteFunc(s.index.activeEntries, func(height types.Height, _ heightEntry) bool { return height <= lastHeight })
}

// encodeCheckpoint requires that there is no active entry.
func (s *logState) encodeCheckpoint() []byte {
	buffer := codec.AppendBytes(appendHeight(appendHeight([]byte{logVersion}, s.tip), s.prunedHeight), s.votingState)
	buffer = binary.AppendUvarint(s.storedHeights.AppendTo(buffer), uint64(len(s.index.extents)))
	for _, sealed := range s.index.extents {
		buffer = binary.BigEndian.AppendUint32(sealed.appendTo(buffer), sealed.segment)
		buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(buffer, sealed.firstSegment), uint64(sealed.offset))
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(s.candidates)))
	for _, stored := range s.candidates {
		buffer = stored.block.appendTo(append(appendHeight(buffer, stored.height), stored.hash[:]...))
		buffer = binary.BigEndian.AppendUint32(buffer, stored.firstSegment)
	}
	return buffer
}

func readCheckpoint(reader *codec.Reader) *logState {
	reader.ExpectVersion("block log", logVersion)
	state := newLogState()
	state.tip, state.prunedHeight = types.ReadHeight(reader), types.ReadHeight(reader)
	state.votingState = append([]byte(nil), reader.ReadBytes(math.MaxInt32)...)
	state.storedHeights = ReadRangeSet(reader)
	var previous Range
	for range reader.ReadCount(math.MaxInt32, 32) {
		previous = readRange(reader, previous.Last)
		state.index.extents = append(state.index.extents, extent{
			Range: previous, segment: reader.ReadUint32(), firstSegment: reader.ReadUint32(), offset: int64(reader.ReadUint64()),
		})
	}
	for range reader.ReadCount(math.MaxInt32, 60) {
		state.candidates = append(state.candidates, candidate{
			height: types.ReadHeight(reader), hash: types.ReadHash(reader), block: readLocation(reader), firstSegment: reader.ReadUint32(),
		})
	}
	return state
}
