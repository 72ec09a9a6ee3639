package referencetable

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
)

// maxOpenTables bounds the tables that keep a file descriptor. The files of logs are open only during a call.
const maxOpenTables = 256

// directory holds the files of all logs. It is safe for concurrent use.
type directory struct {
	fileSystem vfs.FS
	path       string
	// segmentSize is the size of each file of a log.
	segmentSize int64
	// maxFilterBytes bounds the filters of all tables.
	maxFilterBytes int64
	openTableCount atomic.Int64

	mutex sync.Mutex
	// unsyncedNames are the segments that were written since the last manifest.
	unsyncedNames map[string]struct{}
	// obsoleteNames are the files to delete once a manifest without them is durable, and obsoleteBytes is their size.
	obsoleteNames []string
	obsoleteBytes int64
}

func (d *directory) getPath(name string) string { return filepath.Join(d.path, name) }

func getSegmentName(logName string, segment int64) string {
	return fmt.Sprintf("firm-%s.%d.log", logName, segment)
}

// visitSegments calls visit for each part of data, which is at offset of a log, that lies in one segment.
func (d *directory) visitSegments(logName string, offset int64, data []byte, visit func(name string, offset int64, part []byte) error) error {
	for len(data) > 0 {
		count := min(int64(len(data)), d.segmentSize-offset%d.segmentSize)
		if err := visit(getSegmentName(logName, offset/d.segmentSize), offset%d.segmentSize, data[:count]); err != nil {
			return err
		}
		offset, data = offset+count, data[count:]
	}
	return nil
}

func (d *directory) readLog(logName string, offset int64, data []byte) error {
	return d.visitSegments(logName, offset, data, func(name string, offset int64, part []byte) error {
		file, err := d.fileSystem.Open(d.getPath(name))
		if err != nil {
			return err
		}
		defer file.Close()
		_, err = file.ReadAt(part, offset)
		return err
	})
}

// writeLog requires the writeMutex of the log.
func (d *directory) writeLog(logName string, offset int64, data []byte) error {
	return d.visitSegments(logName, offset, data, func(name string, offset int64, part []byte) error {
		file, err := d.fileSystem.OpenForWriting(d.getPath(name))
		if errors.Is(err, fs.ErrNotExist) {
			file, err = d.fileSystem.Create(d.getPath(name))
		}
		if err != nil {
			return err
		}
		if _, err = file.WriteAt(part, offset); len(part) >= referencelog.ShardSize/4 {
			file.StartWriteback(offset, int64(len(part)))
		}
		d.markUnsynced(name)
		return errors.Join(err, file.Close())
	})
}

func (d *directory) markUnsynced(names ...string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, name := range names {
		d.unsyncedNames[name] = struct{}{}
	}
}

// syncFile ignores a missing file, which a read reports as damage.
func (d *directory) syncFile(name string) error {
	file, err := d.fileSystem.OpenForWriting(d.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// keepOpen gives t a file descriptor if one is free. It must precede the installation of t.
func (d *directory) keepOpen(t *table) {
	if d.openTableCount.Add(1) <= maxOpenTables {
		if file, err := d.fileSystem.Open(d.getPath(t.getFileName())); err == nil { // openTable reports the error.
			t.file = file
			return
		}
	}
	d.openTableCount.Add(-1)
}

// openTable returns the file of t, which the caller must pass to releaseTable.
func (d *directory) openTable(t *table) (vfs.File, error) {
	if t.file != nil {
		return t.file, nil
	}
	file, err := d.fileSystem.Open(d.getPath(t.getFileName()))
	if err != nil {
		t.suspectBlock.Store(1)
	}
	return file, err
}

func releaseTable(t *table, file vfs.File) {
	if t.file == nil {
		_ = file.Close() // Nothing was written.
	}
}

// closeTable makes the reads of t fail that are in progress. A lookup then starts again with the tables that replace it.
func (d *directory) closeTable(t *table) {
	if t.file != nil {
		_ = t.file.Close() // Nothing was written.
		d.openTableCount.Add(-1)
	}
}

// discardTables must follow the removal of tables from their log.
func (d *directory) discardTables(tables ...*table) {
	for _, t := range tables {
		d.closeTable(t)
		d.discardFile(t.getFileName(), t.blockCount*blockSize)
	}
}

func (d *directory) discardFile(name string, size int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.obsoleteNames, d.obsoleteBytes = append(d.obsoleteNames, name), d.obsoleteBytes+size
}

func (d *directory) getObsoleteBytes() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.obsoleteBytes
}

// isContentLost reports whether err proves that stored bytes are wrong or absent.
func isContentLost(err error) bool {
	return slices.ContainsFunc([]error{errDamaged, referencelog.ErrInvalid, io.EOF, io.ErrUnexpectedEOF, fs.ErrNotExist}, func(cause error) bool { return errors.Is(err, cause) })
}

// isMediaError reports whether the disk has failed to read. Other errors, as a lack of file descriptors or rights, say nothing about the files.
func isMediaError(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return errno == syscall.EIO || errno == syscall.EBADMSG
}
