package index

import (
	"encoding/binary"
	"encoding/hex"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const lastLevel = 6

var prefilledCount = flag.Int("prefilled", 0, "number of references that BenchmarkPrefill writes")

// BenchmarkPrefill writes random references of 32 bytes straight into the lowest free level of the index in -directory,
// as compactions would. Run it for each level from the last, and the other benchmarks continue that index. Run it with -benchtime 1x.
func BenchmarkPrefill(b *testing.B) {
	const bytesPerReference, levelRatio = 54, 6
	f := newFixture(b, Scope{AllFirms: true})
	f.reopenIndex(f.applyBenchmarkFlags)
	x := f.index
	x.closeFilterFiles() // The cleaner would delete the filter files of tables that are not ingested yet.
	depth := 1
	for levelBytes := int(x.options.LBaseMaxBytes); levelBytes < *prefilledCount*bytesPerReference && depth < lastLevel; levelBytes *= levelRatio {
		depth++
	}
	referencesPerTable := int(x.options.TargetFileSizes[depth]) / bytesPerReference
	var writers errgroup.Group
	writers.SetLimit(runtime.GOMAXPROCS(0))
	for first := 0; first < *prefilledCount; first += referencesPerTable {
		writers.Go(func() error {
			path := filepath.Join(x.getDatabasePath(), fmt.Sprintf("%d.ingest", first))
			if err := writeSortedReferences(x, path, first, min(first+referencesPerTable, *prefilledCount)); err != nil {
				return err
			}
			return x.database.Ingest(b.Context(), []string{path})
		})
	}
	requireNoError(b, writers.Wait())
}

// writeSortedReferences draws one reference from each of the intervals first to end-1, of prefilledCount equal ones.
func writeSortedReferences(x *Index, path string, first, end int) error {
	file := chaintest.Must(x.options.FS.Create(path, pebblevfs.WriteCategoryUnspecified))
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), x.options.MakeWriterOptions(lastLevel, x.database.TableFormat()))
	width, key := math.MaxUint64/uint64(*prefilledCount), appendReferenceKey(nil, 0, "")
	var number, value []byte
	for index := first; index < end; index++ {
		number = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(number[:0], uint64(index)*width+rand.Uint64N(width)), rand.Uint64())
		key = hex.AppendEncode(key[:referencePrefixBytes], number)
		value = appendUse(value[:0], types.Position{Height: 1 + rand.N[types.Height](1<<20), Index: rand.Uint32N(1 << 14)}, types.ReferenceQuery{})
		if err := writer.Merge(key, value); err != nil {
			return err
		}
	}
	return writer.Close()
}

// BenchmarkUncachedLookups times calls of 50 unused references on the index in -directory. An index that is far larger
// than the memory has no page in the page cache. Run it with -benchtime 1x.
func BenchmarkUncachedLookups(b *testing.B) {
	const callCount = 50
	f := newFixture(b, Scope{AllFirms: true})
	f.reopenIndex(f.applyBenchmarkFlags)
	waitUntilIdle(f.index)
	evictPages := func() {
		for _, path := range chaintest.Must(filepath.Glob(filepath.Join(f.index.getDatabasePath(), "*"))) {
			if file, err := os.Open(path); err == nil {
				requireNoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
				requireNoError(b, file.Close())
			}
		}
	}
	measureCalls := func(name string, prepareCall func()) {
		sample := missSample{callSize: 50}
		for range callCount {
			prepareCall()
			sample.measureCall(b, f.index, func() string { return drawHexReference(rand.Uint64) })
		}
		fmt.Printf("%s: %v\n", name, &sample)
	}
	for _, path := range chaintest.Must(filepath.Glob(filepath.Join(f.index.getDatabasePath(), "*.filter"))) {
		chaintest.Must(os.ReadFile(path))
	}
	measureCalls("warm-up", func() {})
	measureCalls("filters in the page cache", func() {})
	measureCalls("no page cache", evictPages)
}
