package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/records"
)

const (
	logDirectoryName = "log"
	segmentSuffix    = ".segment"

	// Writeback during the block interval and preallocation shorten the syncs on the critical path;
	// journal/log-sync.md has the measurements.
	writebackBytes     = 32 << 10
	preallocationBytes = 4 << 20
)

// segmentLog appends records to the active segment. Store.mutex guards the fields that change.
type segmentLog struct {
	fileSystem   vfs.FS
	directory    string
	segmentBytes int64
	id           uint64

	file             vfs.File
	segment          uint32
	size             int64
	checkpointSize   int64
	syncedSize       int64
	writebackSize    int64
	preallocatedSize int64
	isDirty          bool // A record that needs durability was appended since the last sync began.
	isNameDurable    bool
	buffer           []byte
	cachedChunks     []location // From the oldest.
	err              error
}

// getSegmentPath puts the log ID in the name, where damage to the content cannot reach it.
func (l *segmentLog) getSegmentPath(segment uint32) string {
	return filepath.Join(l.directory, fmt.Sprintf("%010d-%016x%s", segment, l.id, segmentSuffix))
}

func (l *segmentLog) getFraming(segment uint32) records.Framing {
	return records.Framing{LogID: l.id, Segment: segment}
}

func (l *segmentLog) openScanner(segment uint32) (*records.Scanner, error) {
	return records.OpenScanner(l.fileSystem, l.getSegmentPath(segment), l.getFraming(segment))
}

// listSegments returns the ascending segment numbers and the ID of their log.
func (l *segmentLog) listSegments() (segments []uint32, logID uint64, err error) {
	names, err := l.fileSystem.ListDirectory(l.directory)
	for _, name := range names {
		stem, isSegment := strings.CutSuffix(name, segmentSuffix)
		if !isSegment {
			continue
		}
		numberText, idText, _ := strings.Cut(stem, "-")
		segment, numberErr := strconv.ParseUint(numberText, 10, 32)
		id, idErr := strconv.ParseUint(idText, 16, 64)
		if numberErr != nil || idErr != nil || segment == 0 || (len(segments) > 0 && id != logID) {
			return nil, 0, fmt.Errorf("%s does not belong to the log in %s", name, l.directory)
		}
		segments, logID = append(segments, uint32(segment)), id
	}
	return segments, logID, err
}

// recordError makes the first non-nil err sticky, and returns the sticky error.
func (l *segmentLog) recordError(err error) error {
	if l.err == nil && err != nil {
		l.err = fmt.Errorf("write block log: %w", err)
	}
	return l.err
}

func (l *segmentLog) isFull() bool { return l.size-l.checkpointSize >= l.segmentBytes }

func (l *segmentLog) appendRecord(kind recordKind, payload []byte) (location, error) {
	if l.err != nil {
		return location{}, l.err
	}
	at := location{segment: l.segment, length: uint32(len(payload)), offset: l.size}
	if start := max(l.preallocatedSize, l.size); at.getEndOffset() > start && start < l.segmentBytes {
		l.preallocatedSize = min(at.getEndOffset()+preallocationBytes, l.segmentBytes)
		l.file.Preallocate(start, l.preallocatedSize-start)
	}
	l.buffer = l.getFraming(l.segment).AppendRecord(l.buffer[:0], l.size, l.syncedSize, kind, payload)
	if _, err := l.file.WriteAt(l.buffer, l.size); err != nil {
		return location{}, l.recordError(err)
	}
	l.size = at.getEndOffset()
	l.evictOldChunks(at.offset)
	l.isDirty = l.isDirty || kind != records.SyncMark
	if kind == checkpointRecord {
		l.checkpointSize = l.size
	}
	// The partial last page is left out, so that the next append does not wait for its writeback.
	if start, end := max(l.writebackSize, l.syncedSize), l.size/records.PageSize*records.PageSize; end-start >= writebackBytes {
		l.file.StartWriteback(start, end-start)
		l.writebackSize = end
	}
	return at, nil
}

// syncUnlocked syncs the active segment and appends a sync mark. It releases mutex while it waits for
// the disk; the caller excludes other syncs and rotation.
func (l *segmentLog) syncUnlocked(mutex *sync.Mutex) error {
	size := l.size
	l.isDirty = false
	mutex.Unlock()
	err := l.syncFile()
	mutex.Lock()
	if err != nil {
		return l.recordError(err)
	}
	return l.appendSyncMark(size)
}

func (l *segmentLog) appendSyncMark(syncedSize int64) error {
	l.syncedSize = syncedSize
	_, err := l.appendRecord(records.SyncMark, nil)
	return err
}

func (l *segmentLog) syncFile() error {
	err := l.file.Sync()
	if err == nil && !l.isNameDurable {
		err = l.fileSystem.SyncDirectory(l.directory)
		l.isNameDurable = true
	}
	return err
}

// startNextSegment syncs the active segment first, so only the last segment can have a torn tail.
func (l *segmentLog) startNextSegment() error {
	if err := errors.Join(l.syncFile(), l.closeFile()); err != nil {
		return l.recordError(err)
	}
	return l.createSegment(l.segment + 1)
}

func (l *segmentLog) createSegment(segment uint32) (err error) {
	l.file, err = l.fileSystem.Create(l.getSegmentPath(segment))
	l.segment, l.isNameDurable = segment, false
	l.size, l.syncedSize, l.writebackSize, l.preallocatedSize = 0, 0, 0, 0
	return l.recordError(err)
}

func (l *segmentLog) closeFile() error {
	file := l.file
	if l.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

// logReader reads records by location and needs no lock. It keeps one segment open between reads; the
// store keeps none, so its descriptors do not grow with history and a removed segment frees its space.
type logReader struct {
	log     *segmentLog
	segment uint32
	file    vfs.File
}

func (r *logReader) close() {
	if r.file != nil {
		_ = r.file.Close() // Nothing was written.
		r.file = nil
	}
}

func newDamageError(path string, offset int64) error {
	return fmt.Errorf("%s at byte %d: %w", path, offset, ErrDamaged)
}

// readBytes returns ErrDamaged only for lost or unreadable data, not for a lack of resources such as EMFILE.
func (r *logReader) readBytes(segment uint32, offset int64, length int) (data []byte, err error) {
	if r.file == nil || r.segment != segment {
		r.close()
		r.segment = segment
		r.file, err = r.log.fileSystem.Open(r.log.getSegmentPath(segment))
	}
	if err == nil {
		data = make([]byte, length)
		err = records.ReadWithRetries(r.file, data, offset)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		err = newDamageError(r.log.getSegmentPath(segment), offset)
	}
	return data, convertMediaError(err)
}

// convertMediaError makes syscall.EIO match ErrDamaged too, so that another copy is fetched. The stored
// bytes may still be intact, so no caller removes them.
func convertMediaError(err error) error {
	if errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%w: %w", err, ErrDamaged)
	}
	return err
}

func (r *logReader) readRecord(kind recordKind, at location) ([]byte, error) {
	data, err := r.readBytes(at.segment, at.offset, records.HeaderSize+int(at.length))
	if err != nil {
		return nil, err
	}
	payload, isValid := r.log.getFraming(at.segment).ParseRecord(data, at.offset, kind)
	if !isValid {
		return nil, newDamageError(r.log.getSegmentPath(at.segment), at.offset)
	}
	return payload, nil
}
