package index

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestFilterContainsEveryKeyAndFewOthers(t *testing.T) {
	files := newFilterFiles(t.TempDir(), pebblevfs.Default, newDatabaseMonitor(slog.New(slog.DiscardHandler)))
	defer files.openFiles.Purge()
	makeKey := func(number int) []byte { return fmt.Appendf([]byte{referenceTable}, "%08d", number) }
	for _, policy := range []filterPolicy{{files, false}, {files, true}} {
		writer := policy.NewWriter(pebble.TableFilter)
		for _, keyCount := range []int{0, 1, keysPerPartition, 2*keysPerPartition + 1} {
			writer.AddKey([]byte{coverageTable})
			for index := range keyCount {
				writer.AddKey(makeKey(2*index + 1))
			}
			block, falsePositiveCount := writer.Finish(nil), 0
			for index := range keyCount {
				if !policy.MayContain(pebble.TableFilter, block, makeKey(2*index+1)) {
					t.Fatalf("the filter excludes key %d of %d", index, keyCount)
				}
				if index%8 == 0 && policy.MayContain(pebble.TableFilter, block, makeKey(2*index)) {
					falsePositiveCount++
				}
			}
			if falsePositiveCount > keyCount/8/100 || !policy.MayContain(pebble.TableFilter, block, []byte{coverageTable}) {
				t.Fatalf("the filter has %d false positives in %d lookups, expected at most 1%%, or it excludes the coverage", falsePositiveCount, keyCount/8)
			}
		}
	}
}

func TestKeyRangesExcludeTheNextAscendingReferencesOfEachFirm(t *testing.T) {
	const firmCount, referenceCount = 5, 1000
	var policy filterPolicy
	writer := policy.NewWriter(pebble.TableFilter)
	for firm := types.FirmID(1); firm < firmCount; firm += 2 {
		for index := range referenceCount {
			writer.AddKey(appendReferenceKey(nil, firm, formatNumberedReference(1, index)))
		}
	}
	block := writer.Finish(nil)
	for firm := range types.FirmID(firmCount) {
		for height := range types.Height(3) {
			for index := range referenceCount {
				key := appendReferenceKey(nil, firm, formatNumberedReference(height, index))
				if expected := firm%2 == 1 && height == 1; policy.MayContain(pebble.TableFilter, block, key) != expected {
					t.Fatalf("MayContain(%q) returned %t, expected %t", key, !expected, expected)
				}
			}
		}
	}
}

// A stored filter that is read with another hash or layout excludes used references.
func TestFilterEncodingMatchesItsPolicyName(t *testing.T) {
	writer := filterPolicy{}.NewWriter(pebble.TableFilter)
	for index := range 1000 {
		writer.AddKey(appendReferenceKey(nil, 1, formatNumberedReference(1, index)))
	}
	const expected = "zuvaro.references.v2 223ef71c1bc1536b"
	if actual := fmt.Sprintf("%s %016x", filterPolicyName, xxhash.Sum64(writer.Finish(nil))); actual != expected {
		t.Fatalf("the name and the hash of the filter are %q, expected %q; a new encoding needs a new filterPolicyName", actual, expected)
	}
}

func compactAllTables(t testing.TB, database *pebble.DB) {
	requireNoError(t, database.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
}

// addCompactedHeights adds two heights of 1,000 references, and leaves all references in one table that has a filter file.
func (f *fixture) addCompactedHeights() {
	for range 2 {
		f.addNumberedHeights(1, 1000)
		f.reopenIndex(func() {})
	}
	compactAllTables(f.t, f.index.database)
	f.reopenIndex(func() {})
}

func TestDamagedFilterFileChangesNoAnswer(t *testing.T) {
	f := newFixture(t, Scope{AllFirms: true})
	f.addCompactedHeights()
	path := f.findFiles("*.filter")[0]
	intact := chaintest.Must(os.ReadFile(path))
	withClearedBits := slices.Clone(intact)
	for line := range slices.Chunk(withClearedBits, lineBytes) {
		line[0] = 0
	}
	for _, content := range [][]byte{intact, nil, intact[:len(intact)/2+1], intact[lineBytes:], make([]byte, len(intact)), withClearedBits} {
		requireNoError(t, os.WriteFile(path, content, 0o600))
		requireNoError(t, checkNumberedHeights(f.index, 1, 2, 1000))
	}
	f.reopenIndex(func() { requireNoError(t, os.Remove(path)) })
	requireNoError(t, checkNumberedHeights(f.index, 1, 2, 1000))
}

func TestLookupsOfUnusedReferencesLoadNeitherFiltersNorDataIntoTheCache(t *testing.T) {
	f := newFixture(t, Scope{AllFirms: true})
	f.addCompactedHeights()
	_, err := f.index.readFirm(0, &pebble.IterOptions{UseL6Filters: true}, func(iterator *pebble.Iterator) error {
		iterator.SeekPrefixGE(appendReferenceKey(nil, 0, formatNumberedReference(1, 500)+"-unused"))
		if blockBytes := iterator.Stats().InternalStats.BlockBytes; blockBytes > 1000 {
			return fmt.Errorf("the lookup loaded %d bytes of blocks, expected at most 1000", blockBytes)
		}
		return nil
	})
	requireNoError(t, err)
}

func TestCleanerDeletesOnlyFilterFilesThatNoTableCanUse(t *testing.T) {
	f := newFixture(t, Scope{AllFirms: true})
	f.addCompactedHeights()
	unusedPaths := f.findFiles("*.filter")
	f.addCompactedHeights()
	allPaths := f.findFiles("*.filter")
	cleaner := filterCleaner{files: newFilterFiles(f.index.getDatabasePath(), pebblevfs.Default, f.index.monitor)}

	unfinishedTable := filepath.Join(f.index.getDatabasePath(), "999999.sst")
	requireNoError(t, os.WriteFile(unfinishedTable, make([]byte, 4096), 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if err := cleaner.removeUnusedFiles(ctx); !errors.Is(err, context.DeadlineExceeded) || !slices.Equal(f.findFiles("*.filter"), allPaths) {
		t.Fatalf("with an unfinished table, the cleaner returned %v and left %v of %v", err, f.findFiles("*.filter"), allPaths)
	}

	requireNoError(t, os.Remove(unfinishedTable))
	expected := slices.DeleteFunc(allPaths, func(path string) bool { return slices.Contains(unusedPaths, path) })
	for range 2 {
		requireNoError(t, cleaner.removeUnusedFiles(t.Context()))
		if actual := f.findFiles("*.filter"); len(actual) != 1 || !slices.Equal(actual, expected) {
			t.Fatalf("the filter files are %v, expected %v", actual, expected)
		}
	}
}

func TestTableIsNotKeptIfItsFilterFileCannotBeWritten(t *testing.T) {
	f, disk := newFixture(t, Scope{AllFirms: true}), &fullDisk{pattern: ".filter"}
	disk.isFull.Store(true)
	f.config.fileSystem = errorfs.Wrap(pebblevfs.Default, errorfs.InjectorFunc(disk.checkOperation))
	for range 2 {
		f.addNumberedHeights(1, 1000)
		f.reopenIndex(func() {})
	}
	requireNoError(t, errors.Join(f.index.Close(), f.index.openDatabase()))
	compactionErr := f.index.database.Compact(t.Context(), []byte{referenceTable}, sentinelKey, false)
	if failure := f.index.monitor.getFailure(); compactionErr == nil || !errors.Is(failure, syscall.ENOSPC) {
		t.Fatalf("the compaction returned %v and the failure is %v, expected ENOSPC", compactionErr, failure)
	}
	_ = f.index.closeDatabase()
	f.reopenIndex(func() { disk.isFull.Store(false) })
	requireNoError(t, checkNumberedHeights(f.index, 1, 2, 1000))
}

// Earlier releases use Pebble's filter policy. Each ignores the filters of the other.
func TestDatabaseStaysCompleteWhenTheFilterPolicyChanges(t *testing.T) {
	f := newFixture(t, Scope{AllFirms: true})
	f.addCompactedHeights()
	f.addNumberedHeights(1, 1000)
	f.reopenIndex(func() {
		options := &pebble.Options{Merger: tableMerger, Logger: f.index.monitor}
		options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
		database := chaintest.Must(pebble.Open(f.index.getDatabasePath(), options))
		compactAllTables(t, database)
		requireNoError(t, database.Close())
	})
	requireNoError(t, checkNumberedHeights(f.index, 1, 3, 1000))
	f.addCompactedHeights()
	requireNoError(t, checkNumberedHeights(f.index, 1, 5, 1000))
}
