package store

import (
	"encoding/binary"
	"maps"
	"slices"
	"sort"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/records"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// heightEntry locates the records of one committed height.
type heightEntry struct {
	commit, confirm location
	// firstSegment is the lowest segment that holds any record of the height.
	firstSegment uint32
}

// heightEntrySize includes a checksum, because entries are read one at a time.
const heightEntrySize = 2*locationSize + 4 + 4

// extent locates the entries of consecutive heights in the index record of a sealed segment.
type extent struct {
	Range
	segment      uint32
	firstSegment uint32
	offset       int64
}

func (e extent) getEntryOffset(height types.Height) int64 {
	return e.offset + int64(height-e.First)*heightEntrySize
}

// heightIndex maps heights to entries: in memory for the active segment, on disk for sealed segments.
type heightIndex struct {
	activeEntries map[types.Height]heightEntry
	// extents is ascending and disjoint. An active entry overrides it.
	extents []extent
}

// entryReference is the result of a lookup in memory; logReader.readEntry resolves it without a lock.
type entryReference struct {
	activeEntry heightEntry
	segment     uint32
	offset      int64
}

func (x *heightIndex) searchExtents(height types.Height) int {
	return sort.Search(len(x.extents), func(index int) bool { return x.extents[index].Last >= height })
}

func (x *heightIndex) findEntry(height types.Height) (reference entryReference, isFound bool) {
	if entry, isActive := x.activeEntries[height]; isActive {
		return entryReference{activeEntry: entry}, true
	}
	if index := x.searchExtents(height); index < len(x.extents) && x.extents[index].Contains(height) {
		return entryReference{segment: x.extents[index].segment, offset: x.extents[index].getEntryOffset(height)}, true
	}
	return entryReference{}, false
}

func (r *logReader) readEntry(reference entryReference) (heightEntry, error) {
	if reference.segment == 0 {
		return reference.activeEntry, nil
	}
	data, err := r.readBytes(reference.segment, reference.offset, heightEntrySize)
	if err != nil {
		return heightEntry{}, err
	}
	reader := codec.NewReader(data)
	entry := heightEntry{commit: readLocation(reader), confirm: readLocation(reader), firstSegment: reader.ReadUint32()}
	if reader.ReadUint32() != records.ComputeChecksum(data[:heightEntrySize-4]) {
		return heightEntry{}, newDamageError(r.log.getSegmentPath(reference.segment), reference.offset)
	}
	return entry, nil
}

// encodeActiveEntries returns the ascending active heights and the payload of their index record.
func (x *heightIndex) encodeActiveEntries() (heights []types.Height, table []byte) {
	heights = slices.Sorted(maps.Keys(x.activeEntries))
	table = make([]byte, 0, len(heights)*heightEntrySize)
	for _, height := range heights {
		entry, start := x.activeEntries[height], len(table)
		table = binary.BigEndian.AppendUint32(entry.confirm.appendTo(entry.commit.appendTo(table)), entry.firstSegment)
		table = binary.BigEndian.AppendUint32(table, records.ComputeChecksum(table[start:]))
	}
	return heights, table
}

// sealActiveEntries replaces the active entries with extents of the index record at table.
func (x *heightIndex) sealActiveEntries(heights []types.Height, table location) {
	for index := 0; index < len(heights); {
		sealed := extent{
			Range: Range{heights[index], heights[index] - 1}, segment: table.segment, firstSegment: table.segment,
			offset: table.offset + records.HeaderSize + int64(index)*heightEntrySize,
		}
		for ; index < len(heights) && heights[index] == sealed.Last+1; index++ {
			sealed.Last++
			sealed.firstSegment = min(sealed.firstSegment, x.activeEntries[sealed.Last].firstSegment)
		}
		x.replaceExtents(sealed.Range, sealed)
	}
	x.activeEntries = map[types.Height]heightEntry{}
}

// replaceExtents removes heights from the extents and inserts replacements in their position.
func (x *heightIndex) replaceExtents(heights Range, replacements ...extent) {
	start, end := x.searchExtents(heights.First), x.searchExtents(heights.Last+1)
	if start < len(x.extents) && x.extents[start].First < heights.First {
		lower := x.extents[start]
		lower.Last = heights.First - 1
		replacements = slices.Insert(replacements, 0, lower)
	}
	if end < len(x.extents) && x.extents[end].First <= heights.Last {
		upper := x.extents[end]
		upper.offset, upper.First = upper.getEntryOffset(heights.Last+1), heights.Last+1
		replacements = append(replacements, upper)
		end++
	}
	x.extents = slices.Replace(x.extents, start, end, replacements...)
}
