// Package statements finds the entries of an account. For each account and block it keeps the indexes of the outcomes and
// the change of the balance, but no copy of a row, in immutable checksummed files that it merges as they accumulate.
//
// It is derived from the store by goroutines of its own, so it never delays consensus, and it rebuilds what is lost or
// damaged. A read covers every height that it was asked for, or fails. journal/statement-lists.md explains the design.
package statements

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// recentBlockCount bounds the commits that wait in memory. Others are read back from the log.
	recentBlockCount = 4
	// idleInterval is the delay before a worker notices a change of the store or of the selected firms.
	idleInterval = 250 * time.Millisecond
	// A worker's delay after consecutive errors doubles from idleInterval to maxRetryDelay.
	maxRetryDelay = 30 * time.Second
	// closeTimeout bounds the wait for a disk that does not respond.
	closeTimeout = 10 * time.Second
)

// Config configures an index.
type Config struct {
	FileSystem vfs.FS
	// Directory is created if necessary. Only one index at a time may use it.
	Directory string
	Store     *store.Store
	// IndexesFirm selects the owners of the indexed accounts. It may change: an added firm is backfilled while the others stay available.
	IndexesFirm func(types.FirmID) bool
	// FindOwners is chain.State.FindOwners.
	FindOwners func(owners []int32, ids []types.AccountID)
	// IsPruned drops the heights that the log has pruned. Otherwise they are kept, and rebuilt from the archive.
	IsPruned bool

	// The remaining fields are optional.
	Logger *slog.Logger
	// GetAvailableDiskBytes defers a merge that could fill the disk.
	GetAvailableDiskBytes func() uint64
}

// limits are smaller in tests.
type limits struct {
	pageBytes int
	// A buffer becomes a file at either count. They bound its memory, and what is indexed again after a crash.
	bufferEntryCount, bufferHeightCount int
	// mergeFileCount files of one tier become one file of the next.
	mergeFileCount int
}

var defaultLimits = limits{pageBytes: defaultPageBytes, bufferEntryCount: 1 << 18, bufferHeightCount: 512, mergeFileCount: 16}

// Index is an open index. It is safe for concurrent use.
type Index struct {
	config Config
	limits limits

	recentBlocks    [recentBlockCount]atomic.Pointer[block]
	committedHeight atomic.Uint64
	commitSignal    chan struct{}
	// flushHeight is the highest height that FlushThrough has asked for.
	flushHeight        atomic.Uint64
	lastSequenceNumber atomic.Uint64
	stopWorkers        context.CancelFunc
	workersDone        chan struct{}

	// skippedHeights, which the backfill could not read, belongs to its worker.
	skippedHeights store.RangeSet

	mutex sync.RWMutex
	// files is sorted by rising first height, then by falling last height. It is replaced, never changed.
	files []*file
	// live has the newest heights. Only the worker of commits changes it, and reads it without mutex.
	live buffer
	// changed is closed and replaced when files or live covers more.
	changed chan struct{}
}

// Open opens or creates the index, and starts to add the heights of the store that it lacks, newest first.
// It rebuilds a file that it cannot read.
func Open(config Config) *Index {
	x := loadIndex(config, defaultLimits)
	x.startWorkers()
	return x
}

func loadIndex(config Config, limits limits) *Index {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	x := &Index{config: config, limits: limits, commitSignal: make(chan struct{}, 1), workersDone: make(chan struct{}), changed: make(chan struct{})}
	x.live.reset(config.Store.GetTip() + 1)
	names, err := config.FileSystem.ListDirectory(config.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		config.Logger.Error("the statement files cannot be listed, and will be rebuilt", "error", err.Error())
	}
	for _, name := range names {
		if err := x.loadFile(name); err != nil {
			config.Logger.Error("a statement file is unreadable, and will be rebuilt", "file", name, "error", err.Error())
		}
	}
	return x
}

func (x *Index) loadFile(name string) error {
	path := filepath.Join(x.config.Directory, name)
	if strings.HasSuffix(name, vfs.TemporarySuffix) {
		return x.config.FileSystem.Remove(path)
	}
	var heights store.Range
	var sequenceNumber uint64
	if count, _ := fmt.Sscanf(name, fileNameFormat, &heights.First, &heights.Last, &sequenceNumber); count != 3 ||
		name != fmt.Sprintf(fileNameFormat, heights.First, heights.Last, sequenceNumber) {
		return nil
	}
	x.lastSequenceNumber.Store(max(x.lastSequenceNumber.Load(), sequenceNumber))
	opened, err := openFile(x.config.FileSystem, path, heights)
	x.addFile(opened)
	return err
}

func (x *Index) startWorkers() {
	ctx, cancel := context.WithCancel(context.Background())
	x.stopWorkers = cancel
	var workers sync.WaitGroup
	workers.Go(func() { x.runWorker(ctx, x.commitSignal, x.addNextCommit) })
	workers.Go(func() { x.runWorker(ctx, nil, x.backfillHeights) })
	workers.Go(func() { x.runWorker(ctx, nil, x.compactFiles) })
	go func() {
		defer close(x.workersDone)
		workers.Wait()
		if err := x.flushLiveBuffer(x.live.heights.Last + 1); err != nil {
			x.config.Logger.Error("the newest statements were not saved, and will be rebuilt", "error", err.Error())
		}
		x.detachFiles(func(*file) bool { return true })
	}()
}

// runWorker repeats runStep until ctx ends. Without more work, it waits for signal or for the next interval.
func (x *Index) runWorker(ctx context.Context, signal <-chan struct{}, runStep func(context.Context) (hasMore bool, err error)) {
	for delay := idleInterval; ctx.Err() == nil; {
		hasMore, err := runStep(ctx)
		if err != nil && ctx.Err() == nil {
			x.config.Logger.Error("indexing of statements failed and will be retried", "error", err.Error())
			delay = min(2*delay, maxRetryDelay)
		} else if delay = idleInterval; hasMore {
			continue
		}
		select {
		case <-ctx.Done():
		case <-signal:
		case <-time.After(delay):
		}
	}
}

// Close stops indexing and saves the progress. Call it before closing the store.
func (x *Index) Close() error {
	x.stopWorkers()
	select {
	case <-x.workersDone:
		return nil
	case <-time.After(closeTimeout):
		return fmt.Errorf("close statements %s: writes did not finish within %v", x.config.Directory, closeTimeout)
	}
}

// HandleCommit indexes a committed block, which is already in the store. It never blocks.
func (x *Index) HandleCommit(result *chain.Result) {
	height := result.Block.GetHeight()
	x.recentBlocks[height%recentBlockCount].Store(&block{&result.Block.Header, result.Results})
	x.committedHeight.Store(uint64(height))
	select {
	case x.commitSignal <- struct{}{}:
	default:
	}
}

// GetFirstKeptHeight returns the height below which the index neither keeps nor serves anything.
func (x *Index) GetFirstKeptHeight() types.Height {
	if x.config.IsPruned {
		return x.config.Store.GetPrunedHeight() + 1
	}
	return 1
}

// changeCoverage runs change under the lock, and wakes the waiting readers.
func (x *Index) changeCoverage(change func()) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	change()
	close(x.changed)
	x.changed = make(chan struct{})
}

func (x *Index) getFiles() []*file {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.files
}

func (x *Index) addFile(added *file) { x.changeCoverage(func() { x.insertFile(added) }) }

// insertFile requires the lock.
func (x *Index) insertFile(added *file) {
	index, _ := slices.BinarySearchFunc(x.files, added.heights, func(f *file, heights store.Range) int {
		return cmp.Or(cmp.Compare(f.heights.First, heights.First), cmp.Compare(heights.Last, f.heights.Last))
	})
	x.files = slices.Insert(slices.Clone(x.files), index, added)
}

// detachFiles ends the use of the selected files, and returns them.
func (x *Index) detachFiles(isSelected func(*file) bool) (detached []*file) {
	x.mutex.Lock()
	x.files = slices.DeleteFunc(slices.Clone(x.files), func(f *file) bool {
		if isSelected(f) {
			detached = append(detached, f)
		}
		return slices.Contains(detached, f)
	})
	x.mutex.Unlock()
	for _, f := range detached {
		f.releaseReference()
	}
	return detached
}

// removeFiles needs no sync: a file that comes back after a crash is removed again.
func (x *Index) removeFiles(removed ...*file) (err error) {
	for _, f := range x.detachFiles(func(f *file) bool { return slices.Contains(removed, f) }) {
		err = errors.Join(err, vfs.RemoveIfExists(x.config.FileSystem, f.path))
	}
	return err
}

// isComplete reports whether f needs no rebuild.
func (x *Index) isComplete(f *file) bool {
	return f.isVerified.Load() && !f.isDamaged.Load() && !f.omitsAny(x.config.IndexesFirm)
}

// reportDamage marks f for a rebuild unless cause is nil, and returns the error of the read.
func (x *Index) reportDamage(f *file, cause error) error {
	if cause == nil {
		return nil
	}
	if !f.isDamaged.Swap(true) {
		x.config.Logger.Error("a statement file is damaged, and will be rebuilt", "file", f.path, "error", cause.Error())
	}
	return fmt.Errorf("the statements of heights %d to %d are damaged, and %w", f.heights.First, f.heights.Last, ErrPending)
}
