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

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// commitQueueLength bounds the blocks that wait in memory. Others are read back from the store.
	commitQueueLength = 4
	// openTimeout and closeTimeout bound the wait for a disk that does not respond.
	openTimeout  = 10 * time.Second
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
	// Scope selects the firms until SetScope. An added firm is backfilled while the others stay available.
	Scope Scope
	// FindAccount, if set, adds the entries of the accounts of the selected firms, which statements need.
	// It is chain.State.GetAccount. A change from or to nil rebuilds the index.
	FindAccount func(types.AccountID) (types.Account, bool)
	// CacheBytes bounds the block cache, which is allocated as it is used. The default is DefaultCacheBytes.
	CacheBytes int64
	// Logger may be nil.
	Logger *slog.Logger
	// fileSystem, if set, replaces that of the operating system in tests.
	fileSystem pebblevfs.FS
	// retryInterval and unreadableTimeout, if set, replace idleInterval and defaultUnreadableTimeout in tests.
	retryInterval, unreadableTimeout time.Duration
}

// Index is an open index. It is safe for concurrent use.
type Index struct {
	config   Config
	identity []byte
	// firms are those of appliedScope, which the worker updates from requestedScope.
	firms          atomic.Pointer[firmSet]
	requestedScope atomic.Pointer[Scope]
	fileSystem     pebblevfs.FS
	commits        chan *chain.Result

	stopWorker context.CancelFunc
	workerDone chan struct{}
	closeError error
	// failure is the cause for which the database is closed.
	failure atomic.Pointer[error]
	buffer  referenceBuffer

	// These fields belong to the worker.
	lock                 io.Closer
	appliedScope         *Scope
	lastBlock            indexedBlock
	skipped              skippedHeights
	unreadableSince      time.Time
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

// Open opens or creates the index and starts to add the heights of the store that it lacks. It fails only if
// another process has the directory. After any other error the index is unavailable, and is opened in the background.
func Open(config Config) (*Index, error) {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	config.CacheBytes = cmp.Or(config.CacheBytes, DefaultCacheBytes)
	config.retryInterval, config.unreadableTimeout = cmp.Or(config.retryInterval, idleInterval), cmp.Or(config.unreadableTimeout, defaultUnreadableTimeout)
	x := &Index{
		fileSystem: cmp.Or(config.fileSystem, pebblevfs.Default),
		config:     config, lookupSlots: make(chan struct{}, maxConcurrentLookups),
		commits: make(chan *chain.Result, commitQueueLength), workerDone: make(chan struct{}), coverageChanged: make(chan struct{}),
		appliedScope: &config.Scope, coverage: new(coverage), monitor: newDatabaseMonitor(config.Logger),
	}
	x.identity = x.computeIdentity(identityTag, nil)
	x.requestedScope.Store(x.appliedScope)
	x.firms.Store(config.Scope.getFirmSet(new(firmSet)))
	if err := x.lockDirectory(); errors.Is(err, vfs.ErrLocked) {
		return nil, fmt.Errorf("open index %s: %w", config.Directory, err)
	}
	ctx, stopWorker := context.WithCancel(context.Background())
	x.stopWorker = stopWorker
	firstAttemptDone := make(chan struct{})
	go func() {
		defer close(x.workerDone)
		_ = x.repairDatabase() // The worker retries, and logs the error.
		close(firstAttemptDone)
		x.runWorker(ctx)
		if x.closeError = x.flushAndCloseDatabase(); x.lock != nil {
			x.closeError = errors.Join(x.closeError, x.lock.Close())
		}
	}()
	select {
	case <-firstAttemptDone:
	case <-time.After(openTimeout):
	}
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
func (x *Index) IndexesFirm(firm types.FirmID) bool { return x.firms.Load().contains(firm) }

// GetCoverage returns the highest run of consecutive heights that are indexed for every firm, or the zero
// Range. It starts at height 1 unless the index is being rebuilt, or the store or a firm is being backfilled.
func (x *Index) GetCoverage() store.Range { return x.getCoverage().heights.GetLastRange() }

// GetExtendedHeight returns the height up to which FindReferences finds all uses of firm under types.ExtendedReferenceRule.
func (x *Index) GetExtendedHeight(firm types.FirmID) types.Height {
	group := x.getCoverage().getFirmGroup(firm)
	if heights := group.heights.Subtract(group.unextendedHeights); heights.Contains(1) {
		return heights[0].Last
	}
	return 0
}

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
	covered := x.getCoverage().getFirmGroup(firm).heights.GetLastRange()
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
