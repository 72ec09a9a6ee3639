// Package index finds a firm's transfers by reference and by account. It is a Pebble database that is derived from the
// store by a goroutine of its own, so it never delays consensus and is rebuilt when it is lost or damaged.
// Every answer states the heights that it covers.
package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// commitQueueLength bounds the blocks that wait in memory. Others are read back from the store.
	commitQueueLength = 4
	// closeTimeout bounds the wait for a disk that does not respond.
	closeTimeout = 10 * time.Second
)

var (
	// ErrFirmNotIndexed means that the firm is outside the Scope of this index.
	ErrFirmNotIndexed = errors.New("this node does not index the firm")
	// ErrUnavailable means that the index is closed, has failed or is being recreated.
	ErrUnavailable = errors.New("the index is unavailable")
)

// Config configures an index.
type Config struct {
	// Directory is created if necessary and locked.
	Directory string
	Store     *store.Store
	Genesis   *types.Genesis
	// Scope selects the firms. An added firm is backfilled while the others stay available.
	Scope Scope
	// FindAccount, if set, adds the entries of the accounts of the selected firms, which statements need.
	// It is chain.State.GetAccount. A change from or to nil rebuilds the index, as then does a change of scope.
	FindAccount func(types.AccountID) (types.Account, bool)
	// CacheBytes bounds the block cache, which is allocated as it is used. The default is DefaultCacheBytes.
	CacheBytes int64
	// Logger may be nil.
	Logger *slog.Logger
	// fileSystem, if set, replaces that of the operating system in tests.
	fileSystem pebblevfs.FS
	// sleep, if set, replaces time.Sleep between attempts to open the database in tests.
	sleep func(time.Duration)
}

// Index is an open index. It is safe for concurrent use.
type Index struct {
	config Config
	// firms does not change after Open.
	firms      *firmSet
	lock       io.Closer
	fileSystem pebblevfs.FS
	commits    chan *chain.Result

	stopWorker context.CancelFunc
	workerDone chan struct{}
	closeError error
	isCorrupt  atomic.Bool
	buffer     referenceBuffer
	// unflushedHeightCount belongs to the worker.
	unflushedHeightCount int

	// databaseMutex is held for reading during a lookup, and for writing to replace the database.
	databaseMutex    sync.RWMutex
	database         *pebble.DB
	monitor          *databaseMonitor
	options          *pebble.Options
	closeFilterFiles func()
	lookupSlots      chan struct{}

	coverageMutex   sync.Mutex
	coverage        *coverage
	coverageChanged chan struct{}
}

// Open opens or creates the index and starts to add the heights of the store that it lacks.
func Open(config Config) (*Index, error) {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	config.CacheBytes = cmp.Or(config.CacheBytes, DefaultCacheBytes)
	if config.sleep == nil {
		config.sleep = time.Sleep
	}
	x := &Index{
		fileSystem: cmp.Or(config.fileSystem, pebblevfs.Default),
		config:     config, lookupSlots: make(chan struct{}, maxConcurrentLookups),
		commits: make(chan *chain.Result, commitQueueLength), workerDone: make(chan struct{}), coverageChanged: make(chan struct{}),
	}
	if err := x.lockAndOpenDatabase(); err != nil {
		return nil, fmt.Errorf("open index %s: %w", config.Directory, err)
	}
	ctx, stopWorker := context.WithCancel(context.Background())
	x.stopWorker = stopWorker
	go func() {
		defer close(x.workerDone)
		x.runWorker(ctx)
		x.closeError = errors.Join(x.flushAndCloseDatabase(), x.lock.Close())
	}()
	return x, nil
}

// Close stops indexing and saves the progress. Call it before closing the store.
func (x *Index) Close() error {
	x.stopWorker()
	select {
	case <-x.workerDone:
		return x.closeError
	case <-time.After(closeTimeout):
		return fmt.Errorf("close index %s: writes did not finish within %v", x.config.Directory, closeTimeout)
	}
}

// HandleCommit indexes a committed block, which is already in the store. It never blocks.
func (x *Index) HandleCommit(result *chain.Result) {
	select {
	case x.commits <- result:
	default:
	}
}

// IndexesFirm reports whether firm is in the index's scope.
func (x *Index) IndexesFirm(firm types.FirmID) bool { return x.firms.contains(firm) }

// GetCoverage returns the highest run of consecutive heights that are indexed for every firm, or the zero
// Range. It starts at height 1 unless the index is being rebuilt, or the store or a firm is being backfilled.
func (x *Index) GetCoverage() store.Range { return x.getCoverage().heights.GetLastRange() }

// WaitUntilCovered waits until the coverage ends at height or above, or returns the error of ctx.
func (x *Index) WaitUntilCovered(ctx context.Context, height types.Height) error {
	for {
		x.coverageMutex.Lock()
		lastHeight, coverageChanged := x.coverage.heights.GetLastRange().Last, x.coverageChanged
		x.coverageMutex.Unlock()
		if lastHeight >= height {
			return nil
		}
		select {
		case <-coverageChanged:
		case <-x.workerDone:
			return ErrUnavailable
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (x *Index) getCoverage() *coverage {
	x.coverageMutex.Lock()
	defer x.coverageMutex.Unlock()
	return x.coverage
}

func (x *Index) setCoverage(current *coverage) {
	x.coverageMutex.Lock()
	defer x.coverageMutex.Unlock()
	x.coverage = current
	close(x.coverageChanged)
	x.coverageChanged = make(chan struct{})
}

// readFirm calls read with an iterator that sees at least the heights that it returns.
func (x *Index) readFirm(firm types.FirmID, options *pebble.IterOptions, read func(*pebble.Iterator) error) (store.Range, error) {
	return x.useDatabase(firm, func() error { return x.readKeys(options, read) })
}

// useDatabase calls read while the database cannot be replaced, and returns the firm's coverage before the call.
func (x *Index) useDatabase(firm types.FirmID, read func() error) (store.Range, error) {
	if !x.IndexesFirm(firm) {
		return store.Range{}, fmt.Errorf("firm %d: %w", firm, ErrFirmNotIndexed)
	}
	x.databaseMutex.RLock()
	defer x.databaseMutex.RUnlock()
	if x.database == nil {
		return store.Range{}, ErrUnavailable
	}
	covered := x.getCoverage().getFirmHeights(firm).GetLastRange()
	if err := cmp.Or(read(), x.monitor.getFailure()); err != nil {
		return store.Range{}, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return covered, nil
}

// readKeys must be called within useDatabase.
func (x *Index) readKeys(options *pebble.IterOptions, read func(*pebble.Iterator) error) error {
	iterator, err := x.database.NewIter(options)
	if err != nil {
		return err
	}
	return errors.Join(read(iterator), iterator.Close())
}
