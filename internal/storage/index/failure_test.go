package index

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// fullDisk fails the creation and the writes of the files whose path contains pattern, while isFull is set.
type fullDisk struct {
	pattern      string
	isFull       atomic.Bool
	failureCount atomic.Int64
}

func (d *fullDisk) checkOperation(operation errorfs.Op) error {
	needsSpace := operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpFileWrite
	if !d.isFull.Load() || !needsSpace || !strings.Contains(operation.Path, d.pattern) {
		return nil
	}
	d.failureCount.Add(1)
	return syscall.ENOSPC
}

func TestFullDiskStopsOnlyTheIndexUntilSpaceReturns(t *testing.T) {
	for _, pattern := range []string{"", "MANIFEST-", ".sst"} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprint(pattern, isRestarted), func(t *testing.T) {
				t.Parallel()
				f, disk := newFixture(t, Scope{AllFirms: true}), &fullDisk{pattern: pattern}
				f.commitHeights(5)
				f.requireComplete()
				f.reopenIndex(func() {
					f.config.fileSystem = errorfs.Wrap(pebblevfs.Default, errorfs.InjectorFunc(disk.checkOperation))
				})
				disk.isFull.Store(true)
				for deadline := time.Now().Add(30 * time.Second); disk.failureCount.Load() < 3; time.Sleep(10 * time.Millisecond) {
					f.commitHeights(1)
					if err := f.compareReferences(); (err != nil && !errors.Is(err, ErrUnavailable)) || time.Now().After(deadline) {
						t.Fatalf("a lookup returned %v after %d failed writes", err, disk.failureCount.Load())
					}
				}
				if !isRestarted {
					disk.isFull.Store(false)
					f.requireComplete()
					return
				}
				f.reopenIndex(func() {})
				requireNoError(t, f.index.Close())
				disk.isFull.Store(false)
				fullStore := f.reopenWithoutHistory(f.config.Scope)
				if coverage := f.index.GetCoverage(); coverage.First != 1 || coverage.Last < 5 {
					t.Fatalf("coverage is %v, expected the 5 heights that were saved", coverage)
				}
				f.reopenIndex(func() { f.config.Store = fullStore })
				f.requireComplete()
			})
		}
	}
}

func TestLackOfFileDescriptorsDoesNotDiscardTheIndex(t *testing.T) {
	f := newFixture(t, Scope{AllFirms: true})
	f.commitHeights(5)
	f.requireComplete()
	f.reopenWithoutHistory(f.config.Scope)
	requireNoError(t, f.index.Close())
	exhausted := f.config
	exhausted.fileSystem = errorfs.Wrap(pebblevfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate {
			return syscall.EMFILE
		}
		return nil
	}))
	exhausted.retryInterval, exhausted.unreadableTimeout = time.Millisecond, time.Nanosecond
	f.index = chaintest.Must(Open(exhausted))
	if err := f.index.GetFailure(); !errors.Is(err, syscall.EMFILE) {
		t.Fatalf("GetFailure returned %v, expected EMFILE", err)
	}
	f.reopenIndex(func() {})
	f.requireLastHeights(map[types.FirmID]types.Height{0: 5})
}

func TestCoverageIsTrueUnderRandomWriteErrorsAndChangesOfScope(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, random := newFixture(t, Scope{}), rand.New(rand.NewPCG(seed, 0))
			// The write that takes remainingWriteCount to zero fails.
			var remainingWriteCount atomic.Int64
			f.config.fileSystem = errorfs.Wrap(pebblevfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				isWrite := slices.Contains([]errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSyncData}, operation.Kind)
				if isWrite && remainingWriteCount.Add(-1) == 0 {
					return syscall.ENOSPC
				}
				return nil
			}))
			reopenIndex := func() {
				if err := f.index.Close(); !errors.Is(err, syscall.ENOSPC) {
					requireNoError(t, err)
				}
				remainingWriteCount.Store(0)
				f.index = chaintest.Must(Open(f.config))
			}
			for range 12 {
				f.config.Scope.ExtraFirms = slices.DeleteFunc([]types.FirmID{0, 1, 2, 3}, func(types.FirmID) bool { return random.IntN(3) == 0 })
				reopenIndex()
				remainingWriteCount.Store(random.Int64N(16))
				for range random.IntN(4) {
					f.commitHeights(random.IntN(8))
					if err := f.compareReferences(); !errors.Is(err, ErrUnavailable) {
						requireNoError(t, err)
					}
				}
			}
			reopenIndex()
			f.commitHeights(1)
			f.requireComplete()
		})
	}
}

func TestCloseAbortsACompaction(t *testing.T) {
	f := newFixture(t, Scope{AllFirms: true})
	var blockedMonitor atomic.Pointer[databaseMonitor]
	compactionStarted := make(chan struct{})
	f.config.fileSystem = errorfs.Wrap(pebblevfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileWrite || !isTableFile(operation.Path) {
			return nil
		}
		if monitor := blockedMonitor.Swap(nil); monitor != nil {
			for close(compactionStarted); !monitor.isClosing.Load(); {
				time.Sleep(time.Millisecond)
			}
		}
		return nil
	}))
	for range 2 {
		f.addNumberedHeights(1, 1000)
		f.reopenIndex(func() {})
	}
	blockedMonitor.Store(f.index.monitor)
	database, compactionErrors := f.index.database, make(chan error, 1)
	go func() { compactionErrors <- database.Compact(t.Context(), []byte{referenceTable}, sentinelKey, false) }()
	<-compactionStarted
	f.reopenIndex(func() {})
	if err := <-compactionErrors; !errors.Is(err, errWritesStopped) {
		t.Fatalf("the compaction returned %v, expected %v", err, errWritesStopped)
	}
	requireNoError(t, checkNumberedHeights(f.index, 1, 2, 1000))
}

func TestRetriesOnAFullDiskLeakNoGoroutines(t *testing.T) {
	const retryCount = 40
	f, disk := newFixture(t, Scope{AllFirms: true}), new(fullDisk)
	f.reopenIndex(func() {
		f.config.fileSystem = errorfs.Wrap(pebblevfs.Default, errorfs.InjectorFunc(disk.checkOperation))
	})
	requireNoError(t, f.index.Close())
	disk.isFull.Store(true)
	goroutineCount := runtime.NumGoroutine()
	for range retryCount {
		if err := f.index.repairDatabase(); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("repairDatabase returned %v, expected ENOSPC", err)
		}
	}
	if leakedCount := runtime.NumGoroutine() - goroutineCount; leakedCount > retryCount/2 {
		t.Fatalf("%d retries left %d goroutines", retryCount, leakedCount)
	}
}

func TestOneFailedOperationDuringOpenDoesNotDiscardTheIndex(t *testing.T) {
	f := newFixture(t, Scope{AllFirms: true})
	f.commitHeights(5)
	f.requireComplete()
	f.reopenWithoutHistory(f.config.Scope)
	for failingIndex, hasFailed := int64(1), true; hasFailed; failingIndex++ {
		var operationCount atomic.Int64
		f.reopenIndex(func() {
			f.config.retryInterval = time.Millisecond
			f.config.fileSystem = errorfs.Wrap(pebblevfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind != errorfs.OpFileClose && operationCount.Add(1) == failingIndex {
					return syscall.EIO
				}
				return nil
			}))
		})
		hasFailed = operationCount.Add(1<<32)-1<<32 >= failingIndex
		f.waitForCoverage(1)
	}
}

func TestFailedDirectorySyncStopsOnlyTheIndex(t *testing.T) {
	f := newFixture(t, Scope{AllFirms: true})
	var remainingFailureCount atomic.Int64
	f.config.retryInterval = time.Millisecond
	f.reopenIndex(func() {
		f.config.fileSystem = errorfs.Wrap(pebblevfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync && strings.HasPrefix(filepath.Base(operation.Path), "pebble-") && remainingFailureCount.Add(-1) >= 0 {
				return syscall.EIO
			}
			return nil
		}))
	})
	for failureCount := range int64(4) {
		remainingFailureCount.Store(failureCount + 1)
		f.commitHeights(3)
		f.requireComplete()
		f.reopenIndex(func() {})
	}
	f.requireComplete()
	if remainingFailureCount.Load() >= 0 {
		t.Error("not every sync has failed")
	}
}
