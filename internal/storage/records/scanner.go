package records

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
)

const (
	scanWindowBytes  = 1 << 20
	readAttemptCount = 3
	// PageSize is the unit in which a disk fails and a file is written back.
	PageSize = 4096
)

// Scanner reads the records of one file in order, and finds the next one after invalid bytes.
// The first read error is kept in err; results are meaningless after it. Unreadable bytes may be intact, so they
// count neither as damage nor as a torn tail.
type Scanner struct {
	file         *vfs.Reader
	path         string
	framing      Framing
	window       []byte
	windowOffset int64
	err          error
}

// OpenScanner opens the file at path, whose records have framing.
func OpenScanner(fileSystem vfs.FS, path string, framing Framing) (*Scanner, error) {
	file, err := vfs.OpenReader(fileSystem, path)
	return &Scanner{file: file, path: path, framing: framing}, err
}

// Close closes the file, and returns the first read error too.
func (s *Scanner) Close() error { return errors.Join(s.err, s.file.Close()) }

// IsFirstRecordIntact reports whether the file starts with a valid record.
func (s *Scanner) IsFirstRecordIntact() bool {
	header, isValid := s.readHeader(0)
	if isValid {
		_, isValid = s.readPayload(header)
	}
	return isValid
}

// readBytes returns up to length bytes at offset, which are valid until the next call.
func (s *Scanner) readBytes(offset, length int64) []byte {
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
		if err := ReadWithRetries(s.file, s.window, offset); err != nil {
			s.err = fmt.Errorf("the log is unreadable from byte %d on, and was left unchanged: %w", offset, err)
			return nil
		}
	}
	return s.window[offset-s.windowOffset:][:length]
}

// ReadWithRetries fills data from offset, and tries again after syscall.EIO.
func ReadWithRetries(file io.ReaderAt, data []byte, offset int64) (err error) {
	for range readAttemptCount {
		if _, err = file.ReadAt(data, offset); !errors.Is(err, syscall.EIO) {
			break
		}
	}
	return err
}

func (s *Scanner) readHeader(offset int64) (header Header, isValid bool) {
	return s.framing.parseHeader(s.readBytes(offset, HeaderSize), offset)
}

func (s *Scanner) readPayload(header Header) (payload []byte, isValid bool) {
	payload = s.readBytes(header.Offset+HeaderSize, int64(header.Length))
	return payload, header.matchesPayload(payload)
}

// findHeader returns the first valid header at or after offset. Payloads cannot imitate one, because
// those who supply them do not know the log ID.
func (s *Scanner) findHeader(offset int64) (header Header, isFound bool) {
	marker := binary.BigEndian.AppendUint64(nil, s.framing.LogID)
	for {
		data := s.readBytes(offset, PageSize)
		if len(data) < HeaderSize {
			return Header{}, false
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
func (s *Scanner) isProvenSynced(offset int64) bool {
	header, isFound := s.findHeader(offset)
	for isFound && header.SyncedSize <= offset {
		header, isFound = s.findHeader(header.GetEndOffset())
	}
	return isFound
}
