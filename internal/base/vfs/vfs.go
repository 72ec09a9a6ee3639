// Package vfs is the file system interface of every component that stores data. Production uses OS;
// tests and the simulator use an in-memory implementation that can crash.
//
// The durability model is that of POSIX: file content survives a power loss only after File.Sync, and
// a created, renamed or removed name only after FS.SyncDirectory.
package vfs

import (
	"errors"
	"io"
)

// ErrLocked is returned by FS.Lock when another owner holds the lock.
var ErrLocked = errors.New("locked by another process")

// FS is a file system. It is safe for concurrent use. An error for a missing path matches
// fs.ErrNotExist, and one for a full disk matches syscall.ENOSPC.
type FS interface {
	// Create creates the file at path, or truncates it, and opens it for reading and writing.
	Create(path string) (File, error)
	// Open opens an existing file for reading.
	Open(path string) (File, error)
	// OpenForWriting opens an existing file for reading and writing.
	OpenForWriting(path string) (File, error)
	// Remove removes the file at path. Open handles stay usable.
	Remove(path string) error
	// Rename atomically replaces newPath with the file at oldPath, which is in the same directory.
	Rename(oldPath, newPath string) error
	// CreateDirectory creates the directory at path and its missing parents, durably.
	CreateDirectory(path string) error
	// ListDirectory returns the sorted names of the entries of the directory at path.
	ListDirectory(path string) ([]string, error)
	// SyncDirectory makes the entries of the directory at path durable.
	SyncDirectory(path string) error
	// Lock takes an exclusive lock on the file at path until Close or the end of the process.
	Lock(path string) (io.Closer, error)
}

// File is an open file. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// GetSize returns the length of the file in bytes.
	GetSize() (int64, error)
	// Truncate sets the length of the file to size.
	Truncate(size int64) error
	// Sync makes the content and the length durable. After an error the durability of all earlier
	// writes is unknown, even if a later call succeeds.
	Sync() error
	// StartWriteback is a hint to start writing a range to the disk, so that a later Sync is shorter.
	// It guarantees nothing; Sync reports any failure.
	StartWriteback(offset, length int64)
	// StartReadahead is a hint to start reading a range into the page cache, so that the reads of several ranges overlap.
	StartReadahead(offset, length int64)
	// Preallocate is a hint to reserve disk blocks for a range. It does not change the length.
	Preallocate(offset, length int64)
}
