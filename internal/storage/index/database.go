package index

import (
	"cmp"
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
)

// formatVersion must rise with every change of keys or values; an index of another version is rebuilt.
const formatVersion = 4

// databaseFormat avoids the columnar blocks of later formats, which cost half as much CPU again to compact.
const databaseFormat = pebble.FormatVirtualSSTables

// The first byte of a key names its table.
const (
	// coverageTable has one key, whose value is the identity of the index, its last block and its indexed heights.
	coverageTable = 'c'
	// scopeTable has one key, whose value is the firms of the scope and those of each group of the coverage.
	scopeTable = 's'
	// referenceTable maps firm || folded reference to a list of uses.
	referenceTable = 'r'
	// entryTable maps account || height to the change of the balance, the block time and the entries.
	entryTable = 'e'
	// changeTable maps account || height/bucketHeights to the change of the balance.
	changeTable = 'n'
)

// journal/reference-index.md has the measurements behind these values.
const (
	// memtableBytes applies with entries. Otherwise the memtables hold only the coverage.
	memtableBytes         = 16 << 20
	coverageMemtableBytes = 256 << 10
	l0CompactionThreshold = 16
	// indexBlockBytes keeps the top index block of a large table, which every lookup loads, to about the same size.
	indexBlockBytes = 16 << 10
	// DefaultCacheBytes holds the filters of maxSublevels ingested tables, and the top index blocks of the others.
	DefaultCacheBytes = 32 << 20
	// The worker waits beyond maxMemtableBytes or at maxSublevels sublevels of L0, and checks again after writeStallDelay.
	// Pebble starts a flush by size, so a limit on the number of memtables could wait for none.
	maxMemtableBytes = 2 * memtableBytes
	maxSublevels     = 48
	writeStallDelay  = 10 * time.Millisecond
)

// getMaxOpenFiles bounds the open tables, and separately the open filter files, to an eighth of the process's limit.
func getMaxOpenFiles() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // An error leaves the lower bound.
	return int(min(max(limit.Cur/8, 128), 1<<16))
}

// newDatabaseOptions disables the write-ahead log: the store is that log. After a crash, the flushed
// coverage has exactly the heights of the flushed entries, and no height whose references are missing.
func (x *Index) newDatabaseOptions(monitor *databaseMonitor, filters *filterFiles) *pebble.Options {
	memtableSize := int64(coverageMemtableBytes)
	if x.IndexesEntries() {
		memtableSize = memtableBytes
	}
	options := &pebble.Options{
		DisableWAL: true, Merger: tableMerger, Logger: monitor, MaxOpenFiles: getMaxOpenFiles(), FS: filters.fileSystem,
		FormatMajorVersion: databaseFormat,
		// Pebble subtracts its memtables from the cache: one mutable, one flushing and one that iterators hold.
		CacheSize: x.config.CacheBytes + 3*memtableSize, MemTableSize: uint64(memtableSize),
		L0CompactionThreshold: l0CompactionThreshold, LBaseMaxBytes: 256 << 20,
		// A lookup pays for each table that it enters, and far more for one that is not open. With these
		// sizes, which count from the highest level below L0, the tables of a trillion references can all be open.
		TargetFileSizes: [...]int64{16 << 20, 64 << 20, 128 << 20, 256 << 20, 1 << 30, 1 << 30, 1 << 30},
		// waitForWriteCapacity replaces Pebble's write stalls, which no error or cancellation ends.
		MemTableStopWritesThreshold: 1 << 10, L0StopWritesThreshold: math.MaxInt32,
		// A lookup checks every sublevel of L0, so a second compaction starts when they accumulate.
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, 2 },
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				monitor.Errorf("%s", info)
				monitor.isDamaged.Store(true)
				monitor.fail(info.Details)
			},
			BackgroundError: func(err error) {
				monitor.fail(err)
				time.Sleep(writeStallDelay) // Pebble retries at once until the worker closes it.
			},
		},
	}
	options.Experimental.FileCacheShards = 1
	options.Experimental.ReadSamplingMultiplier = -1 // Lookups of new references must not start compactions.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = filterPolicy{files: filters, writesFiles: level > 0}
		if level > 0 {
			options.Levels[level].IndexBlockSize = indexBlockBytes
		}
	}
	options.EnsureDefaults()
	return options
}

// getDatabasePath names the format version, so that a new one is built beside the database of the previous release.
func (x *Index) getDatabasePath() string {
	return filepath.Join(x.config.Directory, "pebble-"+strconv.Itoa(formatVersion))
}

// removeProtocol1Database must follow a block of Protocol2, after which no earlier release can use the data directory.
func (x *Index) removeProtocol1Database() {
	if err := os.RemoveAll(filepath.Join(x.config.Directory, "pebble")); err != nil {
		x.config.Logger.Warn("cannot delete the index of an earlier release", "error", err)
	}
}

func isTableFile(path string) bool { return filepath.Ext(path) == ".sst" }

// removeEmptyLogs deletes the write-ahead logs that Pebble creates although they are disabled. It would
// replay and flush them in Open, which retries a failing flush without end.
func (x *Index) removeEmptyLogs() (err error) {
	files, _ := os.ReadDir(x.getDatabasePath()) // pebble.Open creates a missing directory, and reports other errors.
	for _, file := range files {
		if filepath.Ext(file.Name()) == ".log" {
			err = errors.Join(err, os.Remove(filepath.Join(x.getDatabasePath(), file.Name())))
		}
	}
	return err
}

func (x *Index) openDatabase() error {
	monitor := newDatabaseMonitor(x.config.Logger)
	x.monitor = monitor // Lookups do not read it while the database is closed.
	if err := x.removeEmptyLogs(); err != nil {
		return err
	}
	guardedFileSystem := readGuard{FS: directorySyncGuard{FS: x.fileSystem, monitor: monitor}, monitor: monitor}
	filters := newFilterFiles(x.getDatabasePath(), errorfs.Wrap(guardedFileSystem, errorfs.InjectorFunc(monitor.checkOperation)), monitor)
	options := x.newDatabaseOptions(monitor, filters)
	database, err := pebble.Open(x.getDatabasePath(), options)
	if err != nil {
		return errors.Join(err, monitor.getFailure())
	}
	current, err := x.loadCoverage(database)
	if err = errors.Join(err, monitor.getFailure()); err != nil {
		return errors.Join(err, database.Close())
	}
	x.databaseMutex.Lock()
	defer x.databaseMutex.Unlock()
	x.database, x.options, x.closeFilterFiles = database, options, filters.startCleaner()
	x.setCoverage(current)
	return nil
}

// waitForWriteCapacity waits until flushes and compactions have caught up, or returns why they will not.
func (x *Index) waitForWriteCapacity(ctx context.Context) error {
	for {
		metrics := x.database.Metrics()
		if metrics.MemTable.Size <= maxMemtableBytes && metrics.Levels[0].Sublevels < maxSublevels {
			return nil
		}
		if err := cmp.Or(wait.ForDelay(ctx, writeStallDelay), x.monitor.getFailure()); err != nil {
			return err
		}
	}
}

// flushAndCloseDatabase only logs a failure of the database, because that loses no more than progress.
func (x *Index) flushAndCloseDatabase() error {
	if x.database == nil {
		return nil
	}
	if flushed, err := x.saveProgress(); err == nil {
		select {
		case <-flushed:
		case <-x.monitor.failure.Done():
		}
	}
	if failure := x.monitor.getFailure(); failure != nil {
		x.config.Logger.Error("the index could not save its progress", "error", failure)
	}
	if err := x.closeDatabase(); x.monitor.getFailure() == nil {
		return err
	}
	return nil
}

func (x *Index) closeDatabase() error {
	x.databaseMutex.Lock()
	defer x.databaseMutex.Unlock()
	x.setCoverage(new(coverage))
	x.buffer.clearRecords()
	database := x.database
	if x.database = nil; database == nil {
		return nil
	}
	defer x.closeFilterFiles()
	x.monitor.isClosing.Store(true)
	return database.Close()
}
