package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"syscall"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
)

const scanWindowBytes = 1 << 20

// segmentScanner reads the records of one segment in order, and finds the next one after invalid bytes.
// The first read error is kept in err; results are meaningless after it.
type segmentScanner struct {
	file         *vfs.Reader
	logID        uint64
	segment      uint32
	window       []byte
	windowOffset int64
	err          error
}

func (l *segmentLog) openScanner(segment uint32) (*segmentScanner, error) {
	file, err := vfs.OpenReader(l.fileSystem, l.getSegmentPath(segment))
	return &segmentScanner{file: file, logID: l.id, segment: segment}, err
}

// readBytes returns up to length bytes at offset, which are valid until the next call.
func (s *segmentScanner) readBytes(offset, length int64) []byte {
	length = min(length, s.file.Size()-offset)
	if length <= 0 || s.err != nil {
		return nil
	}
	if offset < s.windowOffset || offset+length > s.windowOffset+int64(len(s.window)) {
		windowSize := min(max(length, scanWindowBytes), s.file.Size()-offset)
		if int64(cap(s.window)) < windowSize {
			s.window = make([]byte, windowSize)
		}
		s.window, s.windowOffset = s.window[:windowSize], offset
		if s.fillWindow(); s.err != nil {
			return nil
		}
	}
	return s.window[offset-s.windowOffset:][:length]
}

// fillWindow reads an unreadable page as zeros, so that a media error is handled like other damage.
func (s *segmentScanner) fillWindow() {
	for start := 0; start < len(s.window); {
		count, err := s.file.ReadAt(s.window[start:], s.windowOffset+int64(start))
		if !errors.Is(err, syscall.EIO) {
			s.err = err
			return
		}
		start += count
		end := min(len(s.window), start+pageSize-int((s.windowOffset+int64(start))%pageSize))
		clear(s.window[start:end])
		start = end
	}
}

func (s *segmentScanner) readHeader(offset int64) (header recordHeader, isValid bool) {
	return parseRecordHeader(s.readBytes(offset, recordHeaderSize), s.logID, s.segment, offset)
}

func (s *segmentScanner) readPayload(header recordHeader) (payload []byte, isValid bool) {
	payload = s.readBytes(header.offset+recordHeaderSize, int64(header.length))
	return payload, len(payload) == int(header.length) && computeChecksum(payload) == header.payloadChecksum
}

// findHeader returns the first valid header at or after offset. Payloads cannot imitate one, because
// those who supply them do not know the log ID.
func (s *segmentScanner) findHeader(offset int64) (header recordHeader, isFound bool) {
	marker := binary.BigEndian.AppendUint64(nil, s.logID)
	for {
		data := s.readBytes(offset, pageSize)
		if len(data) < recordHeaderSize {
			return recordHeader{}, false
		}
		index := bytes.Index(data, marker)
		if index < 0 {
			offset += int64(len(data) - len(marker) + 1)
			continue
		}
		if header, isValid := s.readHeader(offset + int64(index)); isValid {
			return header, true
		}
		offset += int64(index) + 1
	}
}

// isProvenSynced reports whether a later header shows that the byte at offset had been synced.
func (s *segmentScanner) isProvenSynced(offset int64) bool {
	header, isFound := s.findHeader(offset)
	for isFound && header.syncedSize <= offset {
		header, isFound = s.findHeader(header.getEndOffset())
	}
	return isFound
}
