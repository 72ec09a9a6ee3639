// Package index reads the Pebble database in which release 0.4.0 indexed references. It answers while package
// referencetable converts the heights before protocol 4, and is then deleted. It never changes the database.
package index

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// namePrefix starts the name of the database of each release, and databaseName is that of 0.3.0 and 0.4.0.
	namePrefix   = "pebble"
	databaseName = "pebble-4"
	// cacheBytes holds the filters of the top level, and the top index blocks of the other tables.
	cacheBytes = 32 << 20
)

var errUnusable = errors.New("the index of an earlier release is damaged or deleted")

// Index implements referencetable.FormerIndex. It is safe for concurrent use.
type Index struct {
	directory string
	logger    *slog.Logger
	filters   *filterFiles
	// groups is nil if there is no usable database.
	groups atomic.Pointer[[]firmGroup]

	// mutex is held for reading during a lookup, and for writing to close database.
	mutex    sync.RWMutex
	database *pebble.DB
}

// Open returns the index in directory, or nil if no earlier release has left one. An index that is unreadable, or that was
// built from other blocks than blockStore has, covers nothing.
func Open(directory string, chainID types.Hash, blockStore *store.Store, logger *slog.Logger) *Index {
	x := &Index{directory: directory, logger: logger, filters: newFilterFiles(filepath.Join(directory, databaseName))}
	if len(x.listDatabases()) == 0 {
		return nil
	}
	groups, err := x.openDatabase(chainID, blockStore)
	if err != nil {
		logger.Info("the index of an earlier release is of no use, so references are checked here only after the conversion", "cause", errors.Join(err, x.Close()).Error())
		return x
	}
	x.groups.Store(&groups)
	return x
}

func (x *Index) listDatabases() (paths []string) {
	entries, _ := os.ReadDir(x.directory) // The reference tables report an unusable directory.
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), namePrefix) {
			paths = append(paths, filepath.Join(x.directory, entry.Name()))
		}
	}
	return paths
}

// getMaxOpenFiles bounds the open tables, and separately the open filter files, to an eighth of the process's limit.
func getMaxOpenFiles() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // An error leaves the lower bound.
	return int(min(max(limit.Cur/8, 128), 1<<16))
}

func (x *Index) openDatabase(chainID types.Hash, blockStore *store.Store) (_ []firmGroup, err error) {
	options := &pebble.Options{
		ReadOnly: true, DisableWAL: true, Merger: useMerger, Logger: databaseLogger{x.logger}, MaxOpenFiles: getMaxOpenFiles(), CacheSize: cacheBytes,
		FS: footerGuard{pebblevfs.Default}, Filters: map[string]pebble.FilterPolicy{filterPolicyName: filterPolicy{x.filters}},
		// By default Pebble ends the process. The failing read returns the error too.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	}
	if x.database, err = pebble.Open(x.filters.directory, options); err != nil {
		return nil, err
	}
	return readGroups(x.database, chainID, blockStore)
}

// GetCoverage returns the height up to which the index has all uses of firm, with their extended spellings.
func (x *Index) GetCoverage(firm types.FirmID) types.Height {
	if groups := x.groups.Load(); groups != nil {
		for _, group := range *groups {
			if group.firms.Contains(int(firm)) {
				return group.coveredHeight
			}
		}
	}
	return 0
}

// readKeys calls read with an iterator. After damage or an error of the disk, the index covers nothing.
func (x *Index) readKeys(read func(*pebble.Iterator) error) error {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if x.database == nil {
		return errUnusable
	}
	iterator, err := x.database.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err == nil {
		err = errors.Join(read(iterator), iterator.Close())
	}
	if (pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO)) && x.groups.Swap(nil) != nil {
		x.logger.Warn("the index of an earlier release is damaged, so references are checked here only after the conversion", "error", err.Error())
	}
	return err
}

// Close closes the database. It is idempotent.
func (x *Index) Close() error {
	x.groups.Store(nil)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	database := x.database
	if x.database = nil; database == nil {
		return nil
	}
	defer x.filters.openFiles.Purge()
	return database.Close()
}

// Remove closes the database, and deletes those of all earlier releases.
func (x *Index) Remove() error {
	err := x.Close()
	for _, path := range x.listDatabases() {
		x.logger.Info("deleting the index of an earlier release, which has been converted", "path", path)
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

// databaseLogger is a pebble.Logger that never ends the process.
type databaseLogger struct{ logger *slog.Logger }

func (l databaseLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("index of an earlier release", "detail", fmt.Sprintf(format, arguments...))
}

func (l databaseLogger) Errorf(format string, arguments ...any) {
	l.logger.Warn("index of an earlier release", "detail", fmt.Sprintf(format, arguments...))
}

func (l databaseLogger) Fatalf(format string, arguments ...any) { l.Errorf(format, arguments...) }

// footerGuard reports the damage of a table's format version, which no checksum covers and at which Pebble panics.
type footerGuard struct{ pebblevfs.FS }

func (g footerGuard) Open(name string, options ...pebblevfs.OpenOption) (pebblevfs.File, error) {
	file, err := g.FS.Open(name, options...)
	if err != nil || filepath.Ext(name) != ".sst" {
		return file, err
	}
	if err := checkTableVersion(file, name); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// checkTableVersion leaves it to Pebble to report a table that is too short or has another magic number.
func checkTableVersion(file pebblevfs.File, name string) error {
	const versionBytes = 4
	magic, expectedVersion := pebble.FormatVirtualSSTables.MaxTableFormat().AsTuple()
	suffix := make([]byte, versionBytes+len(magic))
	info, err := file.Stat()
	if err != nil || info.Size() < int64(len(suffix)) {
		return err
	}
	if _, err := file.ReadAt(suffix, info.Size()-int64(len(suffix))); err != nil {
		return err
	}
	if version := binary.LittleEndian.Uint32(suffix); string(suffix[versionBytes:]) == magic && version != expectedVersion {
		return fmt.Errorf("%w: table %s has format version %d, expected %d", pebble.ErrCorruption, name, version, expectedVersion)
	}
	return nil
}
