package evidencenet

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/records"
)

const (
	// dataRecord is the kind of every record with a payload. Another payload format needs another kind.
	dataRecord records.Kind = 1
	// maxBufferedBytes bounds what a log keeps in memory while its disk refuses writes.
	maxBufferedBytes = 64 << 20
)

// errDamaged means that stored bytes failed their checksum or, together with syscall.EIO, are unreadable.
var errDamaged = errors.New("damaged on disk")

// recordLog is one append-only file with the framing and the recovery of the block log. The file is
// created by the first write.
type recordLog struct {
	directory *logDirectory
	name      string
	framing   records.Framing
	file      vfs.File
	// written is the file's valid part; buffer holds the records after it.
	written records.Extent
	buffer  []byte
	// isReplacing is set while buffer holds a whole file that is to replace the current one.
	isReplacing bool
	// isDirty is set if a record is not known to be durable, and needsRewrite if a sync may have failed on it.
	isDirty, needsRewrite, isNameDurable bool
	// hasLostRecords is set once a sync has failed or a record was dropped or damaged, until the next replace.
	hasLostRecords bool
	hasLegacyFile  bool
}

type recordLocation struct {
	offset int64
	length int
}

// recordVisitor takes the content of a log that is opened.
type recordVisitor struct {
	visitRecord func(at recordLocation, payload []byte) error
	// visitDamage may be nil. It is called at each position where records are lost.
	visitDamage func()
}

func (l *recordLog) getPath() string { return l.directory.getPath(l.name, l.framing.LogID) }

func (l *recordLog) handleDamage(path string, offset int64, visitor recordVisitor) {
	l.hasLostRecords = true
	if l.directory.reportDamage(fmt.Errorf("%s at byte %d: %w", path, offset, errDamaged)); visitor.visitDamage != nil {
		visitor.visitDamage()
	}
}

// recoverFile visits every intact record, and cuts only a torn tail.
func (l *recordLog) recoverFile(visitor recordVisitor) error {
	fileSystem, hasDamage := l.directory.config.FS, false
	scanner, err := records.OpenScanner(fileSystem, l.getPath(), l.framing)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	l.written, err = scanner.Replay(true, func(header records.Header, payload []byte) error {
		if header.Kind == records.SyncMark {
			return nil
		} else if header.Kind != dataRecord {
			return fmt.Errorf("record has kind %d, expected %d", header.Kind, dataRecord)
		}
		return visitor.visitRecord(recordLocation{offset: header.Offset, length: len(payload)}, bytes.Clone(payload))
	}, func(damage records.Damage) {
		hasDamage = true
		if damage.Kind == records.SyncMark {
			l.handleDamage(l.getPath(), damage.Start, recordVisitor{})
		} else {
			l.handleDamage(l.getPath(), damage.Start, visitor)
		}
	})
	if err := errors.Join(err, scanner.Close()); err != nil {
		return err
	}
	if l.file, err = fileSystem.OpenForWriting(l.getPath()); err != nil {
		return err
	}
	// An earlier process may have exited before its sync. After damage, the next sync mark may be the only
	// proof that the damaged bytes had been synced.
	l.isDirty, l.needsRewrite = hasDamage || l.written.Size > l.written.SyncedSize+records.HeaderSize, true
	if err := l.file.Truncate(l.written.Size); err != nil || !hasDamage {
		return err
	}
	if err = l.sync(); err == nil {
		err = l.file.Sync()
	}
	l.directory.reportDiskError("sync damaged log", err)
	return nil
}

func (l *recordLog) getSize() int64 { return l.written.Size + int64(len(l.buffer)) }

func (l *recordLog) appendRecord(kind records.Kind, syncedSize int64, payload []byte) recordLocation {
	at := recordLocation{offset: l.getSize(), length: len(payload)}
	l.buffer = l.framing.AppendRecord(l.buffer, at.offset, syncedSize, kind, payload)
	return at
}

// add buffers a record. It reports false, dropping the record, if the buffer is full.
func (l *recordLog) add(payload []byte) (at recordLocation, isAdded bool) {
	if len(l.buffer) >= maxBufferedBytes {
		l.hasLostRecords = true
		return recordLocation{}, false
	}
	l.isDirty = true
	return l.appendRecord(dataRecord, l.written.SyncedSize, payload), true
}

// read returns the payload of a record, written or not.
func (l *recordLog) read(at recordLocation) ([]byte, error) {
	data := make([]byte, records.HeaderSize+at.length)
	if at.offset >= l.written.Size {
		copy(data, l.buffer[at.offset-l.written.Size:])
	} else if err := records.ReadWithRetries(l.file, data, at.offset); errors.Is(err, syscall.EIO) {
		return nil, fmt.Errorf("%w: %w", err, errDamaged)
	} else if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	payload, isValid := l.framing.ParseRecord(data, at.offset, dataRecord)
	if !isValid {
		return nil, fmt.Errorf("%s at byte %d: %w", l.getPath(), at.offset, errDamaged)
	}
	return payload, nil
}

// flush writes the buffer without a sync. After an error the next call writes the same range again.
func (l *recordLog) flush() error {
	if len(l.buffer) == 0 {
		return nil
	}
	var err error
	if fileSystem := l.directory.config.FS; l.isReplacing {
		if err = vfs.WriteFileAtomically(fileSystem, l.getPath(), l.buffer); err == nil {
			l.file, err = fileSystem.OpenForWriting(l.getPath())
		}
	} else if l.file == nil {
		l.file, err = fileSystem.Create(l.getPath())
	}
	if err != nil {
		l.file = nil
		return err
	}
	if l.isReplacing {
		l.written.SyncedSize, l.isReplacing, l.isNameDurable, l.isDirty = l.getSize(), false, true, false
	} else if _, err := l.file.WriteAt(l.buffer, l.written.Size); err != nil {
		return err
	}
	l.written.Size, l.buffer = l.getSize(), nil
	return nil
}

// sync makes all records durable, and then removes the file of the earlier format if it may.
func (l *recordLog) sync() error {
	if err := l.flush(); err != nil {
		return err
	}
	if l.isDirty {
		if err := l.syncFile(); err != nil {
			l.needsRewrite, l.hasLostRecords = true, true
			return err
		}
		l.written.SyncedSize, l.isDirty, l.needsRewrite, l.isNameDurable = l.written.Size, false, false, true
		l.appendRecord(records.SyncMark, l.written.SyncedSize, nil)
		if err := l.flush(); err != nil {
			return err
		}
	}
	return l.removeLegacyFile()
}

func (l *recordLog) syncFile() error {
	if l.needsRewrite {
		if err := records.RewriteUnsynced(l.file, l.written); err != nil {
			return err
		}
	}
	if err := l.file.Sync(); err != nil || l.isNameDurable {
		return err
	}
	return l.directory.config.FS.SyncDirectory(l.directory.path)
}

// replace atomically replaces all records. After an error the old file remains, and the next flush tries again.
func (l *recordLog) replace(payloads [][]byte) (locations []recordLocation, err error) {
	if l.file != nil {
		_ = l.file.Close() // Its content is obsolete.
	}
	l.file, l.written, l.buffer, l.isReplacing, l.hasLostRecords = nil, records.Extent{}, nil, true, false
	for _, payload := range payloads {
		locations = append(locations, l.appendRecord(dataRecord, 0, payload))
	}
	l.appendRecord(records.SyncMark, l.getSize(), nil) // The file gets its name only after its sync.
	return locations, l.sync()
}

// saveLatest writes payload without a sync, to a log of which only the last record counts.
func (l *recordLog) saveLatest(payload []byte) error {
	const maxLogBytes = 64 << 10
	if l.hasLostRecords || l.getSize() > int64(maxLogBytes+4*len(payload)) {
		_, err := l.replace([][]byte{payload})
		return err
	}
	l.add(payload)
	return l.flush()
}

// close syncs the log, so that later damage to it is not taken for a torn write.
func (l *recordLog) close() error {
	err := l.sync()
	if l.file != nil {
		err = errors.Join(err, l.file.Close())
	}
	return err
}
