package index

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
)

const (
	// defaultUnreadableTimeout is how long a database must stay unreadable, on a disk that otherwise works, before it is replaced.
	defaultUnreadableTimeout = 30 * time.Second
	// unreadableSuffix and a time follow the path of a database that is kept until its replacement is complete.
	unreadableSuffix = ".unreadable-"
)

// GetFailure returns why the database is closed, or nil. Waiting for the log to catch up is no failure.
func (x *Index) GetFailure() error {
	if failure := x.failure.Load(); failure != nil && !errors.Is(*failure, errLogBehind) {
		return *failure
	}
	return nil
}

// closeFailedDatabase closes a database that is damaged or has failed, and returns the cause.
func (x *Index) closeFailedDatabase() error {
	if x.database == nil || x.monitor.getFailure() == nil {
		return nil
	}
	cause := x.monitor.getFailure()
	x.failure.Store(&cause)
	_ = x.closeDatabase() // Its unflushed heights are indexed again.
	return cause
}

// repairDatabase makes one attempt to open the closed database, or to replace it.
func (x *Index) repairDatabase() error {
	err := x.openOrReplaceDatabase()
	x.failure.Store(&err)
	return err
}

// openOrReplaceDatabase deletes a database only on proof that its content is wrong. One that cannot be read for
// unreadableTimeout, for another cause than a lack of resources or rights, is moved aside if the disk passes every probe meanwhile.
func (x *Index) openOrReplaceDatabase() error {
	unreadableSince := x.unreadableSince
	x.unreadableSince = time.Time{}
	if err := x.lockDirectory(); err != nil {
		return err
	}
	if failure := x.failure.Load(); failure != nil && errors.Is(*failure, errLogBehind) {
		if err := x.checkLastBlock(); errors.Is(err, errLogBehind) {
			return err
		}
	}
	if err := x.probeDisk(); err != nil {
		return err
	}
	err := x.reopenDatabase()
	switch {
	case err == nil || errors.Is(err, errLogBehind) || isResourceExhausted(err) || errors.Is(err, fs.ErrPermission):
		return err
	case errors.Is(err, errOtherIdentity) || errors.Is(err, errOtherBranch) || x.monitor.isDamaged.Load() || (pebble.IsCorruptionError(err) && !isIOError(err)):
		return x.replaceDatabase(err, os.RemoveAll)
	case unreadableSince.IsZero():
		x.unreadableSince = time.Now()
		return err
	case time.Since(unreadableSince) < x.config.unreadableTimeout:
		x.unreadableSince = unreadableSince
		return err
	default:
		return x.replaceDatabase(err, func(path string) error {
			return os.Rename(path, fmt.Sprint(path, unreadableSuffix, time.Now().UnixNano()))
		})
	}
}

// reopenDatabase first repeats what made the previous database fail, because opening does not read every table.
func (x *Index) reopenDatabase() error {
	if x.monitor.isDamaged.Load() {
		return errors.New("the database is damaged")
	}
	if read := x.monitor.failedRead.Load(); read != nil {
		if err := read.retry(x.fileSystem); err != nil {
			return err
		}
	}
	return x.openDatabase()
}

func (x *Index) replaceDatabase(cause error, discard func(path string) error) error {
	x.config.Logger.Warn("rebuilding the index", "directory", x.config.Directory, "cause", cause)
	if err := discard(x.getDatabasePath()); err != nil {
		return err
	}
	return x.openDatabase()
}

// removeUnreadableDatabases must follow the completion of the index.
func (x *Index) removeUnreadableDatabases() {
	files, err := os.ReadDir(x.config.Directory)
	for _, file := range files {
		if path := filepath.Join(x.config.Directory, file.Name()); strings.HasPrefix(path, x.getDatabasePath()+unreadableSuffix) {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	if err != nil {
		x.config.Logger.Warn("cannot delete an unreadable index that has been replaced", "error", err)
	}
}

func (x *Index) lockDirectory() (err error) {
	if x.lock != nil {
		return nil
	}
	if err := (vfs.OS{}).CreateDirectory(x.config.Directory); err != nil {
		return err
	}
	x.lock, err = (vfs.OS{}).Lock(filepath.Join(x.config.Directory, "LOCK"))
	return err
}

// probeDisk writes, syncs, reads and deletes a small file, and syncs the directory of the database. A pebble.Open
// that fails on a write leaks a goroutine with a ticker, so it must not be retried while the disk is full.
func (x *Index) probeDisk() error {
	const probeBytes = 64 << 10
	if err := x.fileSystem.MkdirAll(x.config.Directory, 0o700); err != nil {
		return err
	}
	path := filepath.Join(x.config.Directory, "probe")
	file, err := x.fileSystem.Create(path, pebblevfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, probeBytes))
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = (&failedRead{path: path, length: probeBytes}).retry(x.fileSystem)
	}
	if err = errors.Join(err, x.fileSystem.Remove(path)); err != nil {
		return err
	}
	if directory, err := x.fileSystem.OpenDir(x.getDatabasePath()); err == nil { // Opening the database reports other errors.
		return errors.Join(directory.Sync(), directory.Close())
	}
	return nil
}
