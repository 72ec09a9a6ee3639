package index

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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
				requireNoError(t, f.index.Close())
				if x, err := Open(f.config); err == nil {
					requireNoError(t, x.Close())
				} else if !errors.Is(err, syscall.ENOSPC) {
					t.Fatalf("Open returned %v, expected ENOSPC", err)
				}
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
