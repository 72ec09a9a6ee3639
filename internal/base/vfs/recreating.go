package vfs

import (
	"errors"
	"io/fs"
	"path/filepath"
)

// RecreatingFS is an FS for files that can be rebuilt. It treats a directory that was removed while the process runs as an empty one.
type RecreatingFS struct{ FS }

// Create implements FS.
func (r RecreatingFS) Create(path string) (File, error) {
	file, err := r.FS.Create(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return file, err
	}
	if err := r.CreateDirectory(filepath.Dir(path)); err != nil {
		return nil, err
	}
	return r.FS.Create(path)
}

// ListDirectory implements FS.
func (r RecreatingFS) ListDirectory(path string) ([]string, error) {
	names, err := r.FS.ListDirectory(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// SyncDirectory implements FS.
func (r RecreatingFS) SyncDirectory(path string) error {
	if err := r.FS.SyncDirectory(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return r.CreateDirectory(path)
}
