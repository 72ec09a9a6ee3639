package index

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// diskFault fails the operations that isAffected selects, while isActive is set.
type diskFault struct {
	isActive     atomic.Bool
	failureCount atomic.Int64
}

func (f *fixture) injectFault(err error, isAffected func(errorfs.Op) bool) *diskFault {
	fault := new(diskFault)
	fault.isActive.Store(true)
	f.reopenIndex(func() {
		f.config.retryInterval = time.Millisecond
		f.config.fileSystem = errorfs.Wrap(pebblevfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if !fault.isActive.Load() || !isAffected(operation) {
				return nil
			}
			fault.failureCount.Add(1)
			return err
		}))
	})
	return fault
}

func (f *fixture) listTables() []string {
	return chaintest.Must(filepath.Glob(filepath.Join(f.index.getDatabasePath(), "*.sst")))
}

func TestFailingDiskNeitherFailsTheStartNorDiscardsTheIndex(t *testing.T) {
	for name, testCase := range map[string]struct {
		err   error
		kinds []errorfs.OpKind
	}{
		"syncs fail":   {syscall.EIO, []errorfs.OpKind{errorfs.OpFileSync}},
		"reads fail":   {syscall.EIO, []errorfs.OpKind{errorfs.OpFileRead, errorfs.OpFileReadAt}},
		"disk is full": {syscall.ENOSPC, []errorfs.OpKind{errorfs.OpFileWrite}},
		"read-only":    {syscall.EROFS, []errorfs.OpKind{errorfs.OpCreate}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Scope{AllFirms: true})
			f.commitHeights(5)
			f.requireComplete()
			f.reopenWithoutHistory(f.config.Scope)
			f.config.unreadableTimeout = time.Nanosecond
			fault := f.injectFault(testCase.err, func(operation errorfs.Op) bool { return slices.Contains(testCase.kinds, operation.Kind) })
			waitUntil(t, "many attempts have failed", func() bool { return fault.failureCount.Load() > 50 })
			if err := f.compareReferences(); !errors.Is(err, ErrUnavailable) || !errors.Is(f.index.GetFailure(), testCase.err) {
				t.Fatalf("a lookup returned %v and the failure is %v, expected ErrUnavailable and %v", err, f.index.GetFailure(), testCase.err)
			}
			fault.isActive.Store(false)
			f.requireComplete()
		})
	}
}

func TestUnreadableTableIsKeptUntilItsReplacementIsComplete(t *testing.T) {
	f := newFixture(t, Scope{AllFirms: true})
	f.commitHeights(5)
	f.requireComplete()
	fullStore := f.reopenWithoutHistory(f.config.Scope)
	tables, pattern := f.listTables(), f.index.getDatabasePath()+unreadableSuffix+"*"
	listUnreadableDatabases := func() []string { return chaintest.Must(filepath.Glob(pattern)) }
	// The first table starts with references. Opening the database does not read them.
	isAffected := func(operation errorfs.Op) bool {
		return operation.Kind == errorfs.OpFileReadAt && operation.Path == tables[0] && operation.Offset == 0 && len(listUnreadableDatabases()) == 0
	}
	fault := f.injectFault(syscall.EIO, isAffected)
	waitUntil(t, "many reads have failed", func() bool { return f.compareReferences() != nil && fault.failureCount.Load() > 50 })
	fault.isActive.Store(false)
	f.requireComplete()

	f.config.unreadableTimeout = 20 * time.Millisecond
	f.injectFault(syscall.EIO, isAffected)
	waitUntil(t, "the database is replaced", func() bool { return f.compareReferences() == nil && len(listUnreadableDatabases()) == 1 })
	if _, err := os.Stat(filepath.Join(listUnreadableDatabases()[0], filepath.Base(tables[0]))); err != nil {
		t.Fatalf("the unreadable table is not kept: %v", err)
	}
	f.reopenIndex(func() { f.config.Store, f.config.fileSystem = fullStore, nil })
	f.requireComplete()
	waitUntil(t, "the unreadable database is deleted", func() bool { return len(listUnreadableDatabases()) == 0 })
}

func TestTableWithAnotherFormatVersionIsRebuilt(t *testing.T) {
	const versionOffsetFromEnd = 12
	f := newFixture(t, Scope{AllFirms: true})
	f.commitHeights(5)
	f.requireComplete()
	for _, isFirstTable := range []bool{true, false} {
		f.reopenIndex(func() {
			tables := f.listTables()
			path := tables[len(tables)-1]
			if isFirstTable {
				path = tables[0]
			}
			data := chaintest.Must(os.ReadFile(path))
			data[len(data)-versionOffsetFromEnd] ^= 1
			requireNoError(t, os.WriteFile(path, data, 0o600))
		})
		waitUntil(t, "the index answers", func() bool { return f.compareReferences() == nil })
		f.requireComplete()
	}
}

func TestIndexThatIsAheadOfTheLogAnswersOnlyForTheSameBlocks(t *testing.T) {
	f := newFixture(t, Scope{AllFirms: true})
	f.commitHeights(10)
	f.requireComplete()
	fullStore := f.config.Store
	copyHeights := func(first, last types.Height) {
		for height := first; height <= last; height++ {
			committed := chaintest.Must(fullStore.ReadCommitted(height))
			requireNoError(t, errors.Join(f.config.Store.AppendBlock(committed.Block), f.config.Store.AppendCommit(committed.Commit)))
		}
	}
	f.reopenIndex(func() {
		f.config.Store, f.config.retryInterval = chaintest.Must(store.Open(crashfs.New(), "data", store.Options{})), time.Millisecond
		copyHeights(1, 4)
	})
	if err := f.compareReferences(); !errors.Is(err, ErrUnavailable) || f.index.GetFailure() != nil {
		t.Fatalf("a lookup returned %v and the failure is %v, expected ErrUnavailable and none", err, f.index.GetFailure())
	}
	tables := f.listTables()
	copyHeights(5, 10)
	f.requireComplete()
	if !slices.Contains(f.listTables(), tables[0]) {
		t.Fatal("the index of the same blocks was rebuilt")
	}

	other := newFixture(t, Scope{AllFirms: true})
	other.commitHeights(1, other.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 1, "other")))
	other.commitHeights(11)
	requireNoError(t, f.index.Close())
	other.reopenIndex(func() { other.config.Directory = f.config.Directory })
	other.requireComplete()
}
