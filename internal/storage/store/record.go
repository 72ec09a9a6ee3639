package store

import (
	"encoding/binary"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/records"
)

type recordKind = records.Kind

const (
	// checkpointRecord starts every segment with the state that the earlier segments produce.
	checkpointRecord recordKind = iota + 1
	// indexRecord ends a sealed segment with the locations of its heights.
	indexRecord
	_ // records.SyncMark
	votingStateRecord
	sliceRecord
	blockRecord
	commitRecord
	confirmRecord
	pruneRecord
)

// location is the position and payload length of a record. Segments are numbered from 1, so the zero
// value means no record.
type location struct {
	segment uint32
	length  uint32
	offset  int64
}

const locationSize = 16

func (l location) isSet() bool { return l.segment != 0 }

func (l location) getEndOffset() int64 { return l.offset + records.HeaderSize + int64(l.length) }

func (l location) appendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, l.segment), l.length)
	return binary.BigEndian.AppendUint64(buffer, uint64(l.offset))
}

func readLocation(reader *codec.Reader) location {
	return location{segment: reader.ReadUint32(), length: reader.ReadUint32(), offset: int64(reader.ReadUint64())}
}
