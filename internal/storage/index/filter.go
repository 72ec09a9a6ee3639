package index

import (
	"bytes"
	"encoding/binary"
	"sort"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
)

// A table's filter is a blocked Bloom filter of its reference keys: all bits of a key are in one line. It has
// partitions of consecutive keys of one firm. The table's filter block is
//
//	lines, unless they are in a file || first and last key of each partition || partition records || partition count (4) || file ID (8)
//
// A partition record is the offsets in the block of its first key, its last key and the end of that, then its first line
// and its line count, of 4 bytes each.
// The file ID is 0 if the lines are in the block. An empty block excludes no key.
const (
	// Pebble ignores filters of another name than filterPolicyName.
	filterPolicyName = "zuvaro.references.v2"
	// A line is lineBitmapBytes of bits, and a checksum if it is in a file.
	lineBytes       = 64
	lineBitmapBytes = 60
	probeCount      = 6

	partitionRecordBytes = 20
	filterTrailerBytes   = 12
)

// The fields of a partition record.
const (
	firstKeyField = iota
	lastKeyField
	keysEndField
	firstLineField
	lineCountField
)

// filterPolicy is a pebble.FilterPolicy. Pebble loads a filter block whole, which costs far more than it saves
// once the filters outgrow the cache. So the lines of large levels are in files, from which a lookup reads only one.
type filterPolicy struct{ files *filterFiles }

func (filterPolicy) Name() string { return filterPolicyName }

// NewWriter is never called, because the database is read-only.
func (filterPolicy) NewWriter(pebble.FilterType) pebble.FilterWriter { return nil }

// MayContain returns false only if the key ranges or an intact line exclude key. Pebble has verified the checksum of block.
func (p filterPolicy) MayContain(_ pebble.FilterType, block, key []byte) bool {
	if len(block) == 0 || !isReferenceKey(key) {
		return true
	}
	firstLine, lineCount := findPartition(block, key)
	if lineCount == 0 {
		return false
	}
	hash := xxhash.Sum64(key)
	lineIndex := firstLine + selectLine(hash, lineCount)
	var line [lineBytes]byte
	if fileID := getFilterFileID(block); fileID == 0 {
		line = [lineBytes]byte(block[lineIndex*lineBytes:])
	} else if !p.files.readLine(fileID, lineIndex, &line) {
		return true
	}
	for range probeCount {
		if index, mask := selectNextBit(&hash); line[index]&mask == 0 {
			return false
		}
	}
	return true
}

func getFilterFileID(block []byte) filterFileID {
	if len(block) == 0 {
		return 0
	}
	return filterFileID(binary.BigEndian.Uint64(block[len(block)-8:]))
}

// findPartition returns the lines of the first partition whose key range includes key, or no lines.
func findPartition(block, key []byte) (firstLine, lineCount int) {
	recordsEnd := len(block) - filterTrailerBytes
	partitionCount := int(binary.BigEndian.Uint32(block[recordsEnd:]))
	records := block[recordsEnd-partitionCount*partitionRecordBytes:]
	readField := func(index, field int) int {
		return int(binary.BigEndian.Uint32(records[index*partitionRecordBytes+4*field:]))
	}
	index := sort.Search(partitionCount, func(index int) bool {
		return bytes.Compare(key, block[readField(index, lastKeyField):readField(index, keysEndField)]) <= 0
	})
	if index == partitionCount || bytes.Compare(key, block[readField(index, firstKeyField):readField(index, lastKeyField)]) < 0 {
		return 0, 0
	}
	return readField(index, firstLineField), readField(index, lineCountField)
}

func selectLine(hash uint64, lineCount int) int { return int((hash >> 32) * uint64(lineCount) >> 32) }

// selectNextBit advances state, which starts as the hash of a key, and returns a bit of a line.
func selectNextBit(state *uint64) (byteIndex uint64, mask byte) {
	const goldenRatio = 0x9e3779b97f4a7c15
	*state *= goldenRatio
	bit := (*state >> 32) * (8 * lineBitmapBytes) >> 32
	return bit / 8, 1 << (bit % 8)
}
