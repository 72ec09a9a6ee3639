package index

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

var errWritesStopped = errors.New("writes are stopped after an error of the database")

// databaseMonitor is the pebble.Logger of one open database, and records its first failure. From then on it
// rejects every change of the files, so that they stay as after a crash, and the worker opens them again.
type databaseMonitor struct {
	logger *slog.Logger
	// failure ends with the first error as its cause.
	failure context.Context
	fail    context.CancelCauseFunc
	// isClosing fails the writes of tables, because Pebble's Close waits for compactions, which can exceed closeTimeout.
	isClosing atomic.Bool
	// isDamaged is set once a checksum or the format proves that a file is damaged.
	isDamaged atomic.Bool
	// failedRead is the first read that returned an I/O error, or nil.
	failedRead atomic.Pointer[failedRead]
}

func newDatabaseMonitor(logger *slog.Logger) *databaseMonitor {
	failure, fail := context.WithCancelCause(context.Background())
	return &databaseMonitor{logger: logger, failure: failure, fail: fail}
}

func (m *databaseMonitor) getFailure() error { return context.Cause(m.failure) }

// recordRead fails the database if err, the result of read, is an I/O error.
func (m *databaseMonitor) recordRead(read failedRead, err error) {
	if isIOError(err) && !isResourceExhausted(err) {
		m.failedRead.CompareAndSwap(nil, &read)
		m.fail(err)
	}
}

// checkOperation lets syncs pass: they change no content, and Pebble panics if that of a directory returns an error.
func (m *databaseMonitor) checkOperation(operation errorfs.Op) error {
	switch operation.Kind {
	case errorfs.OpFileSync, errorfs.OpFileClose:
	default:
		isAborted := operation.Kind == errorfs.OpFileWrite && m.isClosing.Load() && isTableFile(operation.Path)
		if isAborted || (operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && m.getFailure() != nil) {
			return errWritesStopped
		}
	}
	return nil
}

func (m *databaseMonitor) Infof(format string, arguments ...any) {
	m.logger.Debug("index database", "detail", fmt.Sprintf(format, arguments...))
}

func (m *databaseMonitor) Errorf(format string, arguments ...any) {
	m.logger.Error("index database error", "detail", fmt.Sprintf(format, arguments...))
}

// Fatalf is called when a write of the manifest fails. Pebble then returns the error and leaves its
// state in memory undefined, which is harmless once nothing reads or writes through it.
func (m *databaseMonitor) Fatalf(format string, arguments ...any) {
	m.fail(fmt.Errorf(format, arguments...))
}

// isIOError reports whether a system call has failed for another cause than a missing file.
func isIOError(err error) bool {
	errno, isErrno := errors.AsType[syscall.Errno](err)
	return isErrno && errno != syscall.ENOENT
}

// isResourceExhausted reports whether err is a lack of space, file descriptors or memory, which says nothing about the files.
func isResourceExhausted(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains([]syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM}, errno)
}
