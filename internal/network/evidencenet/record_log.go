package evidencenet

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
)

// A record is its payload length (4 bytes), the CRC-32C of version and payload (4), the version (1)
// and the payload.
const (
	recordVersion     = 1
	recordHeaderBytes = 9
	// maxBufferedBytes bounds what a log keeps in memory while its disk refuses writes.
	maxBufferedBytes = 64 << 20
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// recordLog is an append-only file of checksummed records. The file is created by the first write.
type recordLog struct {
	fileSystem vfs.FS
	path       string
	file       vfs.File
	// writtenBytes is the length of the file's valid prefix; buffer holds the records after it.
	writtenBytes      int64
	buffer            []byte
	isEntryUnsynced   bool
	isContentUnsynced bool
}

// openRecordLog calls visit with each record up to the first damaged one, and cuts the file there.
func openRecordLog(fileSystem vfs.FS, path string, visit func(offset int64, payload []byte) error) (*recordLog, error) {
	log := &recordLog{fileSystem: fileSystem, path: path}
	file, err := fileSystem.OpenForWriting(path)
	if errors.Is(err, fs.ErrNotExist) {
		return log, nil
	} else if err != nil {
		return nil, err
	}
	// An earlier process may have exited before its sync.
	log.file, log.isEntryUnsynced, log.isContentUnsynced = file, true, true
	if err := log.recoverRecords(visit); err != nil {
		return nil, errors.Join(fmt.Errorf("read %s: %w", path, err), file.Close())
	}
	return log, nil
}

func (l *recordLog) recoverRecords(visit func(offset int64, payload []byte) error) error {
	size, err := l.file.GetSize()
	if err != nil {
		return err
	}
	reader := bufio.NewReaderSize(io.NewSectionReader(l.file, 0, size), 64<<10)
	for l.writtenBytes < size {
		payload, err := readRecord(reader, size-l.writtenBytes)
		if errors.Is(err, errDamagedRecord) {
			return l.file.Truncate(l.writtenBytes)
		} else if err != nil {
			return err
		}
		if err := visit(l.writtenBytes, payload); err != nil {
			return err
		}
		l.writtenBytes += int64(recordHeaderBytes + len(payload))
	}
	return nil
}

var errDamagedRecord = errors.New("record is truncated or fails its checksum")

func readRecord(reader io.Reader, remainingBytes int64) ([]byte, error) {
	var header [recordHeaderBytes - 1]byte
	if remainingBytes < recordHeaderBytes {
		return nil, errDamagedRecord
	}
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, err
	}
	length := int64(binary.BigEndian.Uint32(header[:]))
	if length > remainingBytes-recordHeaderBytes {
		return nil, errDamagedRecord
	}
	content := make([]byte, 1+length)
	if _, err := io.ReadFull(reader, content); err != nil {
		return nil, err
	}
	if crc32.Checksum(content, checksumTable) != binary.BigEndian.Uint32(header[4:]) {
		return nil, errDamagedRecord
	}
	if content[0] != recordVersion {
		return nil, fmt.Errorf("record has format version %d, expected %d", content[0], recordVersion)
	}
	return content[1:], nil
}

func appendRecord(buffer, payload []byte) []byte {
	checksum := crc32.Update(crc32.Checksum([]byte{recordVersion}, checksumTable), checksumTable, payload)
	buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, uint32(len(payload))), checksum)
	return append(append(buffer, recordVersion), payload...)
}

// add buffers a record and returns its offset. It reports false, dropping the record, if the buffer is full.
func (l *recordLog) add(payload []byte) (offset int64, isAdded bool) {
	if len(l.buffer) >= maxBufferedBytes {
		return 0, false
	}
	offset = l.getSize()
	l.buffer = appendRecord(l.buffer, payload)
	return offset, true
}

func (l *recordLog) getSize() int64 { return l.writtenBytes + int64(len(l.buffer)) }

// read returns the payload of the record at offset, written or not.
func (l *recordLog) read(offset int64) ([]byte, error) {
	if offset >= l.writtenBytes {
		return readRecord(bytes.NewReader(l.buffer[offset-l.writtenBytes:]), l.getSize()-offset)
	}
	return readRecord(io.NewSectionReader(l.file, offset, l.writtenBytes-offset), l.writtenBytes-offset)
}

// flush writes the buffer without a sync. After an error the next call writes the same range again.
func (l *recordLog) flush() error {
	if len(l.buffer) == 0 {
		return nil
	}
	if l.file == nil {
		file, err := l.fileSystem.Create(l.path)
		if err != nil {
			return err
		}
		l.file, l.isEntryUnsynced = file, true
	}
	if _, err := l.file.WriteAt(l.buffer, l.writtenBytes); err != nil {
		return err
	}
	l.writtenBytes, l.buffer, l.isContentUnsynced = l.getSize(), nil, true
	return nil
}

// sync makes all records durable.
func (l *recordLog) sync() error {
	if err := l.flush(); err != nil || !l.isContentUnsynced {
		return err
	}
	err := l.file.Sync()
	if err == nil && l.isEntryUnsynced {
		err = l.fileSystem.SyncDirectory(filepath.Dir(l.path))
	}
	if err == nil {
		l.isContentUnsynced, l.isEntryUnsynced = false, false
	}
	return err
}

// replace atomically replaces all records.
func (l *recordLog) replace(payloads [][]byte) error {
	var content []byte
	for _, payload := range payloads {
		content = appendRecord(content, payload)
	}
	if l.file != nil {
		_ = l.file.Close() // Its content is obsolete.
	}
	// Unless the new file is in place and open, the next flush creates it from the buffer.
	l.file, l.writtenBytes, l.buffer, l.isContentUnsynced = nil, 0, content, false
	if err := vfs.WriteFileAtomically(l.fileSystem, l.path, content); err != nil {
		return err
	}
	file, err := l.fileSystem.OpenForWriting(l.path)
	if err == nil {
		l.file, l.writtenBytes, l.buffer = file, int64(len(content)), nil
	}
	return err
}

func (l *recordLog) close() error {
	err := l.flush()
	if l.file != nil {
		err = errors.Join(err, l.file.Close())
	}
	return err
}
