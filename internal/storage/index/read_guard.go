package index

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
)

// failedRead is a read that returned an I/O error.
type failedRead struct {
	path   string
	offset int64
	length int
}

// retry returns the error of the same read, unless the file is gone.
func (r *failedRead) retry(fileSystem pebblevfs.FS) error {
	file, err := fileSystem.Open(r.path)
	if err == nil {
		_, err = file.ReadAt(make([]byte, r.length), r.offset)
		_ = file.Close() // Nothing was written.
	}
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// readGuard tells the monitor which read has failed, and reports the damage of a table's footer at which Pebble panics.
type readGuard struct {
	pebblevfs.FS
	monitor *databaseMonitor
}

func (g readGuard) Open(name string, options ...pebblevfs.OpenOption) (pebblevfs.File, error) {
	file, err := g.FS.Open(name, options...)
	if err != nil {
		g.monitor.recordRead(failedRead{path: name}, err)
		return nil, err
	}
	guarded := guardedFile{File: file, path: name, monitor: g.monitor}
	if isTableFile(name) {
		if err := guarded.checkTableVersion(); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return guarded, nil
}

type guardedFile struct {
	pebblevfs.File
	path    string
	monitor *databaseMonitor
}

func (f guardedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	if err != nil {
		f.monitor.recordRead(failedRead{path: f.path, offset: offset, length: len(buffer)}, err)
	}
	return count, err
}

// checkTableVersion checks the version before the magic number, which no checksum covers in this format.
// Pebble itself reports a table that is too short or has another magic number.
func (f guardedFile) checkTableVersion() error {
	const versionBytes = 4
	magic, expectedVersion := databaseFormat.MaxTableFormat().AsTuple()
	suffix := make([]byte, versionBytes+len(magic))
	info, err := f.Stat()
	if err != nil || info.Size() < int64(len(suffix)) {
		return err
	}
	if _, err := f.ReadAt(suffix, info.Size()-int64(len(suffix))); err != nil {
		return err
	}
	if version := binary.LittleEndian.Uint32(suffix); string(suffix[versionBytes:]) == magic && version != expectedVersion {
		return fmt.Errorf("%w: table %s has format version %d, expected %d", pebble.ErrCorruption, f.path, version, expectedVersion)
	}
	return nil
}
