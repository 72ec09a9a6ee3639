// Package crashfs is a deterministic in-memory vfs.FS that models power loss and disk faults.
//
// A typical test runs a component until a fault fires, replaces the file system with the result of
// Crash, and opens the component again.
package crashfs

import (
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
)

// FS is an in-memory file system. It is safe for concurrent use.
type FS struct {
	mutex       sync.Mutex
	directories map[string]*directory
	locks       map[string]bool
	faults      faults
}

var _ vfs.FS = (*FS)(nil)

// directory holds the visible entries, the durable entries and the changes between the two.
type directory struct {
	entries        map[string]*inode
	durableEntries map[string]*inode
	changes        []directoryChange
}

// directoryChange atomically removes removedName and links addedName to file. Either may be empty.
type directoryChange struct {
	removedName string
	addedName   string
	file        *inode
}

func (c directoryChange) applyTo(entries map[string]*inode) {
	delete(entries, c.removedName)
	if c.addedName != "" {
		entries[c.addedName] = c.file
	}
}

func newDirectory() *directory {
	return &directory{entries: map[string]*inode{}, durableEntries: map[string]*inode{}}
}

func (d *directory) applyChange(change directoryChange) {
	change.applyTo(d.entries)
	d.changes = append(d.changes, change)
}

// New returns an empty file system.
func New() *FS {
	return &FS{directories: map[string]*directory{}, locks: map[string]bool{}}
}

func newPathError(operation, path string, err error) error {
	return &fs.PathError{Op: operation, Path: path, Err: err}
}

// findParent returns the directory and the base name of path, and its file if it exists.
func (f *FS) findParent(path string) (*directory, string, *inode) {
	parent, name := f.directories[filepath.Dir(path)], filepath.Base(path)
	if parent == nil {
		return nil, name, nil
	}
	return parent, name, parent.entries[name]
}

// Create implements vfs.FS.
func (f *FS) Create(path string) (vfs.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.faults.countWrite(); err != nil {
		return nil, newPathError("create", path, err)
	}
	parent, name, file := f.findParent(path)
	switch {
	case parent == nil:
		return nil, newPathError("create", path, fs.ErrNotExist)
	case file == nil:
		file = &inode{}
		parent.applyChange(directoryChange{addedName: name, file: file})
	default:
		file.truncate(0)
	}
	return &handle{fileSystem: f, file: file, path: path, isWritable: true}, nil
}

// Open implements vfs.FS.
func (f *FS) Open(path string) (vfs.File, error) { return f.openExisting(path, false) }

// OpenForWriting implements vfs.FS.
func (f *FS) OpenForWriting(path string) (vfs.File, error) { return f.openExisting(path, true) }

func (f *FS) openExisting(path string, isWritable bool) (vfs.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.faults.isCrashed {
		return nil, newPathError("open", path, ErrCrashed)
	}
	_, _, file := f.findParent(path)
	if file == nil {
		return nil, newPathError("open", path, fs.ErrNotExist)
	}
	return &handle{fileSystem: f, file: file, path: path, isWritable: isWritable}, nil
}

// Remove implements vfs.FS.
func (f *FS) Remove(path string) error { return f.moveEntry("remove", path, "") }

// Rename implements vfs.FS.
func (f *FS) Rename(oldPath, newPath string) error {
	if filepath.Dir(oldPath) != filepath.Dir(newPath) {
		return newPathError("rename", newPath, fs.ErrInvalid)
	}
	return f.moveEntry("rename", oldPath, filepath.Base(newPath))
}

func (f *FS) moveEntry(operation, path, newName string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.faults.countWrite(); err != nil {
		return newPathError(operation, path, err)
	}
	parent, name, file := f.findParent(path)
	if file == nil {
		return newPathError(operation, path, fs.ErrNotExist)
	}
	parent.applyChange(directoryChange{removedName: name, addedName: newName, file: file})
	return nil
}

// CreateDirectory implements vfs.FS.
func (f *FS) CreateDirectory(path string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.faults.isCrashed {
		return newPathError("mkdir", path, ErrCrashed)
	}
	for path = filepath.Clean(path); f.directories[path] == nil; path = filepath.Dir(path) {
		f.directories[path] = newDirectory()
	}
	return nil
}

// ListDirectory implements vfs.FS.
func (f *FS) ListDirectory(path string) ([]string, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.faults.isCrashed {
		return nil, newPathError("list", path, ErrCrashed)
	}
	path = filepath.Clean(path)
	listed := f.directories[path]
	if listed == nil {
		return nil, newPathError("list", path, fs.ErrNotExist)
	}
	names := slices.Collect(maps.Keys(listed.entries))
	for otherPath := range f.directories {
		if otherPath != path && filepath.Dir(otherPath) == path {
			names = append(names, filepath.Base(otherPath))
		}
	}
	slices.Sort(names)
	return names, nil
}

// SyncDirectory implements vfs.FS.
func (f *FS) SyncDirectory(path string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.faults.countSync(); err != nil {
		return newPathError("sync", path, err)
	}
	synced := f.directories[filepath.Clean(path)]
	if synced == nil {
		return newPathError("sync", path, fs.ErrNotExist)
	}
	for _, change := range synced.changes {
		change.applyTo(synced.durableEntries)
	}
	synced.changes = nil
	return nil
}

// Lock implements vfs.FS. It creates no file.
func (f *FS) Lock(path string) (io.Closer, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	path = filepath.Clean(path)
	if f.locks[path] {
		return nil, newPathError("lock", path, vfs.ErrLocked)
	}
	f.locks[path] = true
	return fileLock{f, path}, nil
}

type fileLock struct {
	fileSystem *FS
	path       string
}

func (l fileLock) Close() error {
	l.fileSystem.mutex.Lock()
	defer l.fileSystem.mutex.Unlock()
	delete(l.fileSystem.locks, l.path)
	return nil
}
