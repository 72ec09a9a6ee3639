package index

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"

	"github.com/cespare/xxhash/v2"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"
)

const filterFileNameFormat = "%016x.filter"

var errLineChecksum = errors.New("the checksum of the line does not match")

// filterFileID names a filter file. It is random and not zero.
type filterFileID uint64

// filterFiles stores the filter lines of one open database, in one file for each table, beside the tables.
// A file that is missing or damaged excludes no key, so it costs time but never changes an answer.
type filterFiles struct {
	directory  string
	fileSystem pebblevfs.FS
	monitor    *databaseMonitor
	openFiles  *lru.Cache[filterFileID, *os.File]
	warnOnce   sync.Once
}

func newFilterFiles(directory string, fileSystem pebblevfs.FS, monitor *databaseMonitor) *filterFiles {
	// NewWithEvict fails only for a size below 1. A read that races with Close finishes or returns os.ErrClosed.
	openFiles, _ := lru.NewWithEvict(getMaxOpenFiles(), func(_ filterFileID, file *os.File) { _ = file.Close() })
	return &filterFiles{directory: directory, fileSystem: fileSystem, monitor: monitor, openFiles: openFiles}
}

func (f *filterFiles) getPath(id filterFileID) string {
	return filepath.Join(f.directory, fmt.Sprintf(filterFileNameFormat, id))
}

// computeLineChecksum includes id and lineIndex, so that a line of another file or offset does not pass.
func computeLineChecksum(id filterFileID, lineIndex int, line []byte) uint32 {
	return uint32(xxhash.Sum64(line[:lineBitmapBytes])) + uint32(id) + uint32(lineIndex)
}

// readLine reports whether it has read an intact line.
func (f *filterFiles) readLine(id filterFileID, lineIndex int, line *[lineBytes]byte) bool {
	file, err := f.openFile(id)
	if err == nil {
		_, err = file.ReadAt(line[:], int64(lineIndex)*lineBytes)
	}
	if err == nil && binary.BigEndian.Uint32(line[lineBitmapBytes:]) != computeLineChecksum(id, lineIndex, line[:]) {
		err = errLineChecksum
	}
	if err != nil && !errors.Is(err, os.ErrClosed) {
		f.warnOnce.Do(func() {
			f.monitor.logger.Warn("an index filter is unreadable, so lookups read its table instead", "path", f.getPath(id), "line", lineIndex, "error", err)
		})
	}
	return err == nil
}

func (f *filterFiles) openFile(id filterFileID) (*os.File, error) {
	if file, isOpen := f.openFiles.Get(id); isOpen {
		return file, nil
	}
	file, err := os.Open(f.getPath(id))
	if err != nil {
		return nil, err
	}
	if otherFile, isOpen, _ := f.openFiles.PeekOrAdd(id, file); isOpen {
		return otherFile, file.Close()
	}
	return file, nil
}

// filterFileWriter writes one filter file, and keeps its first error.
type filterFileWriter struct {
	id      filterFileID
	file    pebblevfs.File
	monitor *databaseMonitor
	err     error
}

func (f *filterFiles) createFile() *filterFileWriter {
	w := &filterFileWriter{id: filterFileID(cmp.Or(rand.Uint64(), 1)), monitor: f.monitor}
	w.file, w.err = f.fileSystem.Create(f.getPath(w.id), pebblevfs.WriteCategoryUnspecified)
	return w
}

// writeLines sets the checksums of lines, which start at the index firstLine, and appends them.
func (w *filterFileWriter) writeLines(firstLine int, lines []byte) {
	for index := range len(lines) / lineBytes {
		line := lines[index*lineBytes:]
		binary.BigEndian.PutUint32(line[lineBitmapBytes:], computeLineChecksum(w.id, firstLine+index, line))
	}
	if w.err == nil {
		_, w.err = w.file.Write(lines)
	}
}

// finishFile syncs and closes the file. A pebble.FilterWriter cannot return an error, so one becomes a failure
// of the database, which then does not keep the table.
func (w *filterFileWriter) finishFile() filterFileID {
	if w.file != nil {
		w.err = cmp.Or(w.err, w.file.SyncData(), w.file.Close())
	}
	if w.err != nil {
		w.monitor.fail(w.err)
	}
	return w.id
}
