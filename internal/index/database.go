package index

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/vfs"
)

// formatVersion must rise with every change of keys or values; an index of another version is rebuilt.
const formatVersion = 3

// The first byte of a key names its table.
const (
	// coverageTable has one key, whose value is the identity of the index and its indexed heights.
	coverageTable = 'c'
	// referenceTable maps firm || reference to a position.
	referenceTable = 'r'
	// entryTable maps account || height to the change of the balance, the block time and the entries.
	entryTable = 'e'
	// changeTable maps account || height/bucketHeights to the change of the balance.
	changeTable = 'n'
)

// journal/reference-index.md has the measurements behind these values.
const (
	memtableBytes = 16 << 20
	// DefaultCacheBytes holds the Bloom filters of about 25 million references.
	DefaultCacheBytes = 64 << 20
	// maxTableBytesPerCacheByte is the ratio up to which the filters, which are at most a twentieth of
	// the reference table, leave room in the cache for other blocks.
	maxTableBytesPerCacheByte = 16
	// backgroundErrorDelay slows Pebble's retries of a failing flush or compaction.
	backgroundErrorDelay = 200 * time.Millisecond
)

var errOtherIdentity = errors.New("the index has another format version, chain or scope")

// newDatabaseOptions disables the write-ahead log: the store is that log. Each batch carries the
// coverage, so after a crash the flushed keys and the flushed coverage agree.
func (x *Index) newDatabaseOptions() *pebble.Options {
	logger := databaseLogger{x.config.Logger}
	options := &pebble.Options{
		DisableWAL: true, Merger: tableMerger, Logger: logger, MaxOpenFiles: 1000,
		// The columnar blocks of later formats cost half as much CPU again to compact.
		FormatMajorVersion: pebble.FormatVirtualSSTables,
		// Pebble subtracts its memtables from the cache: one mutable, one flushing and one that iterators hold.
		CacheSize: x.config.CacheBytes + 3*memtableBytes, MemTableSize: memtableBytes,
		L0CompactionThreshold: 8, L0StopWritesThreshold: 100, LBaseMaxBytes: 256 << 20,
		// A lookup checks every sublevel of L0, so a second compaction starts when they accumulate.
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, 2 },
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				logger.Errorf("%s", info)
				x.isCorrupt.Store(true)
			},
			BackgroundError: func(err error) {
				logger.Errorf("%v", err)
				time.Sleep(backgroundErrorDelay)
			},
		},
	}
	options.Experimental.FileCacheShards = 1
	options.Experimental.ReadSamplingMultiplier = -1 // Lookups of new references must not start compactions.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
	}
	return options
}

func (x *Index) getIdentity() crypto.Hash {
	chainID := x.config.Genesis.GetChainID()
	return crypto.HashTagged("zuvaro/index/v1", append(append(codec.AppendBool([]byte{formatVersion}, x.IndexesEntries()), chainID[:]...), x.firms[:]...))
}

func (x *Index) openOrRecreateDatabase() error {
	if err := (vfs.OS{}).CreateDirectory(x.config.Directory); err != nil {
		return err
	}
	lock, err := vfs.OS{}.Lock(filepath.Join(x.config.Directory, "LOCK"))
	if err != nil {
		return err
	}
	x.lock, x.identity = lock, x.getIdentity()
	if err = x.openDatabase(); err != nil {
		err = x.recreateDatabase(err)
	}
	if err != nil {
		return errors.Join(err, lock.Close())
	}
	return nil
}

func (x *Index) getDatabasePath() string { return filepath.Join(x.config.Directory, "pebble") }

func (x *Index) openDatabase() error {
	database, err := pebble.Open(x.getDatabasePath(), x.newDatabaseOptions())
	if err != nil {
		return err
	}
	heights, err := x.readIndexedHeights(database)
	if err != nil {
		return errors.Join(err, database.Close())
	}
	x.databaseMutex.Lock()
	defer x.databaseMutex.Unlock()
	x.database = database
	x.setIndexedHeights(heights)
	x.updateFilterUse()
	return nil
}

// updateFilterUse stops lookups from using the Bloom filters of the last level once they outgrow the
// cache: loading a filter costs far more than reading the one data block that it would save.
func (x *Index) updateFilterUse() {
	tableBytes, err := x.database.EstimateDiskUsage([]byte{referenceTable}, []byte{referenceTable + 1})
	x.usesLastLevelFilters.Store(err == nil && int64(tableBytes) <= maxTableBytesPerCacheByte*x.config.CacheBytes)
}

func (x *Index) readIndexedHeights(database *pebble.DB) (store.RangeSet, error) {
	value, closer, err := database.Get([]byte{coverageTable})
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	encodedHeights, hasIdentity := bytes.CutPrefix(value, x.identity[:])
	if !hasIdentity {
		return nil, errOtherIdentity
	}
	return codec.Decode(encodedHeights, store.ReadRangeSet)
}

func (x *Index) recreateDatabase(cause error) error {
	x.config.Logger.Warn("rebuilding the index", "directory", x.config.Directory, "cause", cause)
	_ = x.closeDatabase() // Its content is discarded.
	if err := os.RemoveAll(x.getDatabasePath()); err != nil {
		return err
	}
	x.isCorrupt.Store(false)
	return x.openDatabase()
}

func (x *Index) flushDatabase() error {
	if x.database == nil || x.unflushedHeightCount == 0 {
		return nil
	}
	return x.database.Flush()
}

func (x *Index) closeDatabase() error {
	x.databaseMutex.Lock()
	defer x.databaseMutex.Unlock()
	x.setIndexedHeights(nil)
	database := x.database
	if x.database = nil; database == nil {
		return nil
	}
	return database.Close()
}

// databaseLogger adapts slog to pebble.Logger.
type databaseLogger struct{ logger *slog.Logger }

func (l databaseLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("index database", "detail", fmt.Sprintf(format, arguments...))
}

func (l databaseLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("index database error", "detail", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble calls it when its state on disk is unknown.
func (l databaseLogger) Fatalf(format string, arguments ...any) {
	panic("index database: " + fmt.Sprintf(format, arguments...))
}
