// Package referencetable finds the uses of a firm's references. It keeps the firm's reference log, which is the same on every node
// and so can be served and fetched as it is, and tables that map a fingerprint to its pages in that log.
//
// All of it is derived data. Goroutines of its own build it from commits, blocks and imported shards, so it never delays consensus.
// Every read is checked, and every answer states the height that it covers. journal/reference-tables.md explains the design.
package referencetable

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

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// DefaultCacheBytes holds the keys of the last million entries in one third, and the filters of 64 million in the others.
	DefaultCacheBytes = 96 << 20
	// bytesPerRecentPair covers a slot in a recent set that has just grown, and the sort that flushes it.
	bytesPerRecentPair = 32
	// commitQueueLength bounds the blocks that wait in memory. Others are read back from the store.
	commitQueueLength = 4
	// openTimeout and closeTimeout bound the wait for a disk that does not respond.
	openTimeout  = 10 * time.Second
	closeTimeout = 10 * time.Second
	// catchUpTimeout bounds the delay of the node's start by the heights that a crash has lost.
	catchUpTimeout = 500 * time.Millisecond
)

var (
	// ErrFirmNotIndexed means that the firm is outside the Scope.
	ErrFirmNotIndexed = errors.New("this node does not index the firm")
	// ErrUnavailable means that the tables are closed, or that a read has failed.
	ErrUnavailable = errors.New("the reference tables are unavailable")
)

// Config configures Tables.
type Config struct {
	FS vfs.FS
	// Directory is created if necessary and locked.
	Directory string
	Store     *store.Store
	State     *chain.State
	// History confirms probable duplicates.
	History *history.History
	// Scope selects the firms until SetScope. An added firm is fetched while the others stay available.
	Scope Scope
	// CacheBytes bounds the memory for the entries that are not yet in a table, and for filters. The default is DefaultCacheBytes.
	CacheBytes int64
	// FormerIndex, which Close closes, GetAvailableDiskBytes and Logger may be nil.
	FormerIndex           FormerIndex
	GetAvailableDiskBytes func() uint64
	Logger                *slog.Logger

	// limits, if set, replace the defaults in tests.
	limits limits
}

type limits struct {
	// maxRecentCount bounds the pairs of all recent sets, apart from their open pages.
	maxRecentCount int
	maxFilterBytes int64
	// chunkPageCount imported pages are sorted at once, in 16 bytes for each entry.
	chunkPageCount int64
	// maxFanIn tables are merged at once during an import.
	maxFanIn                                    int
	segmentSize                                 int64
	importPause, confirmTimeout, catchUpTimeout time.Duration
}

// Tables holds the reference logs and tables of one node. It is safe for concurrent use.
type Tables struct {
	config Config
	files  *directory
	scope  atomic.Pointer[Scope]
	// Only the follower replaces tip and logs.
	tip  atomic.Pointer[chainTip]
	logs atomic.Pointer[logSet]

	commits         chan *chain.Result
	announcedHeight atomic.Uint64
	damageCount     atomic.Int64
	// followFailure and saveFailure are the last errors of the follower and of saveManifest.
	followFailure, saveFailure atomic.Pointer[error]

	// saveRequests holds a channel for the result of each waiting SaveProgress.
	saveRequests chan chan<- error

	stopWorkers context.CancelFunc
	workersDone chan struct{}
	closeError  error
	// workSignal wakes the workers, and coverageSignal the callers of WaitForCoverage.
	workSignal, coverageSignal signal

	// archiveSlots has a channel of capacity maxFirmArchiveReads for each firm that has needed the archive.
	archiveSlots sync.Map

	// These belong to the goroutine that loads or saves the manifest.
	lock            io.Closer
	savedManifest   []byte
	unreadableSince time.Time
}

func newTables(config Config) *Tables {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.CacheBytes = cmp.Or(config.CacheBytes, DefaultCacheBytes)
	config.limits = cmp.Or(config.limits, limits{
		maxRecentCount: int(min(config.CacheBytes/3/bytesPerRecentPair, 1<<28)), maxFilterBytes: config.CacheBytes / 3 * 2,
		chunkPageCount: 1024, maxFanIn: 32, segmentSize: 1 << 30,
		importPause: importPause, confirmTimeout: confirmTimeout, catchUpTimeout: catchUpTimeout,
	})
	t := &Tables{
		config: config, commits: make(chan *chain.Result, commitQueueLength), workersDone: make(chan struct{}),
		saveRequests: make(chan chan<- error, 1),
		files: &directory{
			fileSystem: vfs.RecreatingFS{FS: config.FS}, path: config.Directory, segmentSize: config.limits.segmentSize, maxFilterBytes: config.limits.maxFilterBytes,
			unsyncedNames: map[string]struct{}{},
		},
	}
	t.scope.Store(&config.Scope)
	t.tip.Store(new(chainTip))
	t.logs.Store(new(logSet))
	return t
}

// Open opens or creates the tables, and adds the last heights of the store if a crash has lost them. It fails only if
// another process has the directory. After any other error nothing is covered, and it retries in the background.
func Open(config Config) (*Tables, error) {
	t := newTables(config)
	if err := t.lockDirectory(); errors.Is(err, vfs.ErrLocked) {
		return nil, errors.Join(fmt.Errorf("open reference tables %s: %w", config.Directory, err), t.closeFiles())
	}
	ctx, stopWorkers := context.WithCancel(context.Background())
	t.stopWorkers = stopWorkers
	loaded, caughtUp := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(t.workersDone)
		t.closeError = t.runWorkers(ctx, sync.OnceFunc(func() { close(loaded) }), sync.OnceFunc(func() { close(caughtUp) }))
	}()
	select {
	case <-loaded:
	case <-time.After(openTimeout):
	}
	select {
	case <-caughtUp:
	case <-time.After(t.config.limits.catchUpTimeout):
	}
	return t, nil
}

// Close stops the workers and saves the progress. Call it before closing the store.
func (t *Tables) Close() error {
	t.stopWorkers()
	select {
	case <-t.workersDone:
		return t.closeError
	case <-time.After(closeTimeout):
		return fmt.Errorf("close reference tables %s: writes did not finish within %v", t.config.Directory, closeTimeout)
	}
}

// GetFailure returns why the tables cannot be opened, extended or saved, or nil.
func (t *Tables) GetFailure() error {
	for _, failure := range []*error{t.followFailure.Load(), t.saveFailure.Load()} {
		if failure != nil && *failure != nil {
			return *failure
		}
	}
	return nil
}

// SaveProgress makes the heights durable that the tables have added so far.
func (t *Tables) SaveProgress(ctx context.Context) error {
	result, requests := make(chan error, 1), t.saveRequests
	for {
		select {
		case requests <- result:
			requests = nil
			t.wakeWorkers()
		case err := <-result:
			return err
		case <-t.workersDone:
			return ErrUnavailable
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// GetDamageCount returns how often damage has been found since Open.
func (t *Tables) GetDamageCount() int64 { return t.damageCount.Load() }

// GetCoverage returns the height up to which a lookup finds every use of firm. It is 0 while the firm's log has a gap.
func (t *Tables) GetCoverage(firm types.FirmID) types.Height {
	return t.viewFirm(firm, nil).coveredHeight
}

// GetLowestCoverage returns the lowest GetCoverage of the indexed firms, or the last height if there is none.
func (t *Tables) GetLowestCoverage() types.Height {
	height := t.getTip().height
	directory, _ := t.config.State.GetDirectory()
	for firm := range types.FirmID(len(directory.Firms)) {
		if t.IndexesFirm(firm) {
			height = min(height, t.GetCoverage(firm))
		}
	}
	return height
}

// GetIndexedRange returns the heights that are covered for every indexed firm, or the zero Range.
func (t *Tables) GetIndexedRange() store.Range {
	height := t.GetLowestCoverage()
	return store.Range{First: min(height, 1), Last: height}
}

// WaitForCoverage waits until GetCoverage of firm is at least height, or returns the error of ctx.
func (t *Tables) WaitForCoverage(ctx context.Context, firm types.FirmID, height types.Height) error {
	return t.waitUntil(ctx, func() bool { return t.GetCoverage(firm) >= height })
}

// WaitUntilCovered is WaitForCoverage for all indexed firms.
func (t *Tables) WaitUntilCovered(ctx context.Context, height types.Height) error {
	return t.waitUntil(ctx, func() bool { return t.GetLowestCoverage() >= height })
}

func (t *Tables) waitUntil(ctx context.Context, isDone func() bool) error {
	for {
		changed := t.coverageSignal.getChannel()
		if isDone() {
			return nil
		}
		select {
		case <-changed:
		case <-t.workersDone:
			return ErrUnavailable
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
