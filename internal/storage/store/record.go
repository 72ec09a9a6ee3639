package store

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
)

type recordKind uint8

const (
	// checkpointRecord starts every segment with the state that the earlier segments produce.
	checkpointRecord recordKind = iota + 1
	// indexRecord ends a sealed segment with the locations of its heights.
	indexRecord
	// syncMarkRecord is empty and follows a sync. Its header proves that the bytes before it were
	// durable, which tells damage to them from a torn write.
	syncMarkRecord
	votingStateRecord
	sliceRecord
	blockRecord
	commitRecord
	confirmRecord
	pruneRecord
)

// recordHeaderSize is the size of: log ID (8), kind (1), payload length (4), synced size of the
// segment (8), payload checksum (4), header checksum (4).
const recordHeaderSize = 29

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

// location is the position and payload length of a record. Segments are numbered from 1, so the zero
// value means no record.
type location struct {
	segment uint32
	length  uint32
	offset  int64
}

const locationSize = 16

func (l location) isSet() bool { return l.segment != 0 }

func (l location) getEndOffset() int64 { return l.offset + recordHeaderSize + int64(l.length) }

func (l location) appendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, l.segment), l.length)
	return binary.BigEndian.AppendUint64(buffer, uint64(l.offset))
}

func readLocation(reader *codec.Reader) location {
	return location{segment: reader.ReadUint32(), length: reader.ReadUint32(), offset: int64(reader.ReadUint64())}
}

type recordHeader struct {
	location
	kind            recordKind
	syncedSize      int64
	payloadChecksum uint32
}

// computeHeaderChecksum covers the record's position, so a record is valid only where it was written.
func computeHeaderChecksum(fields []byte, segment uint32, offset int64) uint32 {
	return crc32.Update(segment<<16^uint32(offset), castagnoliTable, fields)
}

func (h recordHeader) appendTo(buffer []byte, logID uint64) []byte {
	start := len(buffer)
	buffer = append(binary.BigEndian.AppendUint64(buffer, logID), byte(h.kind))
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(buffer, h.length), uint64(h.syncedSize))
	buffer = binary.BigEndian.AppendUint32(buffer, h.payloadChecksum)
	return binary.BigEndian.AppendUint32(buffer, computeHeaderChecksum(buffer[start:], h.segment, h.offset))
}

// parseRecordHeader parses the start of data, which was read at offset of segment.
func parseRecordHeader(data []byte, logID uint64, segment uint32, offset int64) (header recordHeader, isValid bool) {
	if len(data) < recordHeaderSize || binary.BigEndian.Uint64(data) != logID ||
		binary.BigEndian.Uint32(data[25:]) != computeHeaderChecksum(data[:25], segment, offset) {
		return recordHeader{}, false
	}
	return recordHeader{
		location: location{segment: segment, length: binary.BigEndian.Uint32(data[9:]), offset: offset},
		kind:     recordKind(data[8]), syncedSize: int64(binary.BigEndian.Uint64(data[13:])),
		payloadChecksum: binary.BigEndian.Uint32(data[21:]),
	}, true
}
