package vfs

import (
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

// Sync uses fdatasync, which omits timestamps but includes the length.
func (f osFile) Sync() error {
	for {
		err := unix.Fdatasync(int(f.Fd()))
		if err == nil {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return &fs.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
		}
	}
}

// StartWriteback passes no WAIT flag, so it does not consume a writeback error that Sync must report.
func (f osFile) StartWriteback(offset, length int64) {
	_ = unix.SyncFileRange(int(f.Fd()), offset, length, unix.SYNC_FILE_RANGE_WRITE)
}

// StartReadahead may run concurrently with Close. It ignores errors, which ReadAt reports.
func (f osFile) StartReadahead(offset, length int64) {
	if connection, err := f.SyscallConn(); err == nil {
		_ = connection.Control(func(descriptor uintptr) { _ = unix.Fadvise(int(descriptor), offset, length, unix.FADV_WILLNEED) })
	}
}

// Preallocate ignores errors: some file systems lack fallocate, and WriteAt reports a full disk.
func (f osFile) Preallocate(offset, length int64) {
	_ = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

// evictFromPageCache is a hint to free the pages of a synced range, so that the next write reuses them.
// journal/log-sync.md has the measurement.
func evictFromPageCache(file File, offset, length int64) {
	if opened, isOSFile := file.(osFile); isOSFile {
		_ = unix.Fadvise(int(opened.Fd()), offset, length, unix.FADV_DONTNEED)
	}
}
