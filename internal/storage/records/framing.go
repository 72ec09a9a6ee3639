// Package records is the framing and the recovery of every append-only log of a node: checksummed
// records, after which a scan tells a torn tail from damage to synced bytes, and resumes behind the damage.
package records

import (
	"encoding/binary"
	"hash/crc32"
)

// HeaderSize is the size of: log ID (8), kind (1), payload length (4), synced size of the file (8),
// payload checksum (4), header checksum (4).
const HeaderSize = 29

// Kind is the type of a record. Each log defines its own, apart from SyncMark.
type Kind uint8

// SyncMark is an empty record that follows a sync. Its header proves that the bytes before it were
// durable, which tells damage to them from a torn write.
const SyncMark Kind = 3

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

// Framing identifies one file of a log. LogID marks its records, so it must be unknown to whoever
// supplies their payloads.
type Framing struct {
	LogID   uint64
	Segment uint32
}

// Header describes one record.
type Header struct {
	Offset int64
	Length uint32
	Kind   Kind
	// SyncedSize is the size of the file that was durable when the record was written.
	SyncedSize      int64
	payloadChecksum uint32
}

// GetEndOffset returns the offset after the record.
func (h Header) GetEndOffset() int64 { return h.Offset + HeaderSize + int64(h.Length) }

func (h Header) matchesPayload(payload []byte) bool {
	return len(payload) == int(h.Length) && ComputeChecksum(payload) == h.payloadChecksum
}

// computeHeaderChecksum covers the record's position, so a record is valid only where it was written.
func (f Framing) computeHeaderChecksum(fields []byte, offset int64) uint32 {
	return crc32.Update(f.Segment<<16^uint32(offset), castagnoliTable, fields)
}

// AppendRecord appends the record that is to be written at offset, when syncedSize bytes of the file are durable.
func (f Framing) AppendRecord(buffer []byte, offset, syncedSize int64, kind Kind, payload []byte) []byte {
	start := len(buffer)
	buffer = append(binary.BigEndian.AppendUint64(buffer, f.LogID), byte(kind))
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(buffer, uint32(len(payload))), uint64(syncedSize))
	buffer = binary.BigEndian.AppendUint32(buffer, ComputeChecksum(payload))
	return append(binary.BigEndian.AppendUint32(buffer, f.computeHeaderChecksum(buffer[start:], offset)), payload...)
}

// parseHeader parses the start of data, which was read at offset.
func (f Framing) parseHeader(data []byte, offset int64) (header Header, isValid bool) {
	if len(data) < HeaderSize || binary.BigEndian.Uint64(data) != f.LogID || binary.BigEndian.Uint32(data[25:]) != f.computeHeaderChecksum(data[:25], offset) {
		return Header{}, false
	}
	return Header{
		Offset: offset, Kind: Kind(data[8]), Length: binary.BigEndian.Uint32(data[9:]),
		SyncedSize: int64(binary.BigEndian.Uint64(data[13:])), payloadChecksum: binary.BigEndian.Uint32(data[21:]),
	}, true
}

// ParseRecord returns the payload of data if that is exactly one intact record of kind, written at offset.
func (f Framing) ParseRecord(data []byte, offset int64, kind Kind) (payload []byte, isValid bool) {
	header, isValid := f.parseHeader(data, offset)
	if !isValid || header.Kind != kind || !header.matchesPayload(data[HeaderSize:]) {
		return nil, false
	}
	return data[HeaderSize:], true
}
