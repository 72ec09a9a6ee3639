package index

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
	lru "github.com/hashicorp/golang-lru/v2"
)

const filterFileNameFormat = "%016x.filter"

// filterFileID names a filter file. It is random and not zero.
type filterFileID uint64

// filterFiles reads the filter lines of one open database, in one file for each table, beside the tables.
// A file that is missing or damaged excludes no key, so it costs time but never changes an answer.
type filterFiles struct {
	directory string
	openFiles *lru.Cache[filterFileID, *os.File]
}

func newFilterFiles(directory string) *filterFiles {
	// NewWithEvict fails only for a size below 1. A read that races with Close finishes or returns os.ErrClosed.
	openFiles, _ := lru.NewWithEvict(getMaxOpenFiles(), func(_ filterFileID, file *os.File) { _ = file.Close() })
	return &filterFiles{directory: directory, openFiles: openFiles}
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
	return err == nil && binary.BigEndian.Uint32(line[lineBitmapBytes:]) == computeLineChecksum(id, lineIndex, line[:])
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
