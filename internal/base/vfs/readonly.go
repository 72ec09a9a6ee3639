package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
)

// ReadOnlyOS is OS, but discards every write, so that the store's recovery changes no file. It still takes locks.
type ReadOnlyOS struct{}

// Open implements FS.
func (ReadOnlyOS) Open(path string) (File, error) {
	file, err := OS{}.Open(path)
	return readOnlyFile{file}, err
}

// ListDirectory implements FS.
func (ReadOnlyOS) ListDirectory(path string) ([]string, error) {
	names, err := OS{}.ListDirectory(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil // CreateDirectory would have made it.
	}
	return names, err
}

// Create implements FS.
func (f ReadOnlyOS) Create(string) (File, error) { return f.Open(os.DevNull) }

// OpenForWriting implements FS.
func (f ReadOnlyOS) OpenForWriting(path string) (File, error) { return f.Open(path) }

// Remove implements FS.
func (ReadOnlyOS) Remove(string) error { return nil }

// Rename implements FS.
func (ReadOnlyOS) Rename(string, string) error { return nil }

// CreateDirectory implements FS.
func (ReadOnlyOS) CreateDirectory(string) error { return nil }

// SyncDirectory implements FS.
func (ReadOnlyOS) SyncDirectory(string) error { return nil }

// Lock implements FS.
func (ReadOnlyOS) Lock(path string) (io.Closer, error) { return OS{}.Lock(path) }

type readOnlyFile struct{ File }

func (readOnlyFile) WriteAt(data []byte, _ int64) (int, error) { return len(data), nil }
func (readOnlyFile) Truncate(int64) error                      { return nil }
func (readOnlyFile) Sync() error                               { return nil }
func (readOnlyFile) StartWriteback(int64, int64)               {}
func (readOnlyFile) Preallocate(int64, int64)                  {}
