package index

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func formatNumberedReference(height types.Height, index int) string {
	return fmt.Sprintf("%06d-%06d", height, index)
}

// addNumberedHeights indexes referenceCount ascending references at each of the next heightCount heights.
func (f *fixture) addNumberedHeights(heightCount, referenceCount int) {
	for range heightCount {
		height, index := f.index.GetCoverage().Last+1, -1
		requireNoError(f.t, addDrawnHeight(f.t.Context(), f.index, height, referenceCount, func() string { index++; return formatNumberedReference(height, index) }))
	}
}

// checkNumberedHeights looks up all references of the heights from first to last, and one unused reference of each.
func checkNumberedHeights(x *Index, first, last types.Height, referenceCount int) error {
	for height := first; height <= last; height++ {
		references := make([]string, referenceCount+1)
		for index := range references {
			references[index] = formatNumberedReference(height, index)
		}
		positions, _, err := x.FindReferences(context.Background(), 0, getExactQueries(references))
		if err != nil {
			return err
		}
		for index, actual := range positions {
			var expected types.Position
			if index < referenceCount {
				expected = types.Position{Height: height, Index: uint32(index)}
			}
			if actual != expected {
				return fmt.Errorf("reference %q is at %v, expected %v", references[index], actual, expected)
			}
		}
	}
	return nil
}

func (f *fixture) findFiles(pattern string) []string {
	return chaintest.Must(filepath.Glob(filepath.Join(f.index.getDatabasePath(), pattern)))
}

func TestLookupsMissNoReferenceThatMovesToTheDatabase(t *testing.T) {
	for _, findAccount := range []func(types.AccountID) (types.Account, bool){nil, func(types.AccountID) (types.Account, bool) { return types.Account{}, true }} {
		f := newFixture(t, Scope{AllFirms: true})
		f.reopenIndex(func() { f.config.FindAccount = findAccount })
		ctx, cancel := context.WithCancel(t.Context())
		var readers sync.WaitGroup
		for range maxConcurrentLookups {
			readers.Go(func() {
				for ctx.Err() == nil {
					last := f.index.GetCoverage().Last
					if err := checkNumberedHeights(f.index, max(last, 1), last, 200); err != nil {
						t.Error(err)
						return
					}
				}
			})
		}
		f.addNumberedHeights(10*minFlushIntervalHeights, 200)
		cancel()
		readers.Wait()
		requireNoError(t, checkNumberedHeights(f.index, 1, 10*minFlushIntervalHeights, 200))
	}
}

func TestLowestPositionWinsBetweenTheBufferAndTheDatabase(t *testing.T) {
	for _, heights := range [][2]types.Height{{1, 2}, {2, 1}} {
		f := newFixture(t, Scope{AllFirms: true})
		for _, height := range heights {
			f.reopenIndex(func() {})
			requireNoError(t, addDrawnHeight(t.Context(), f.index, height, 1, func() string { return formatNumberedReference(1, 0) }))
		}
		requireNoError(t, checkNumberedHeights(f.index, 1, 1, 1))
	}
}

func TestSmallTablesOfAscendingReferencesAreCompacted(t *testing.T) {
	const ingestCount = minFlushIntervalHeights - 1 // A flushed coverage would overlap the tables too.
	f := newFixture(t, Scope{AllFirms: true})
	for range ingestCount {
		f.addNumberedHeights(1, 1)
		requireNoError(t, f.index.ingestReferences())
	}
	for deadline := time.Now().Add(30 * time.Second); f.index.database.Metrics().Total().TablesCount >= ingestCount; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("all %d ingested tables remain, expected a compaction", ingestCount)
		}
	}
}

func TestIngestFileThatACrashLeftDoesNotOverwriteItsTable(t *testing.T) {
	f := newFixture(t, Scope{AllFirms: true})
	f.addNumberedHeights(1, 10)
	f.reopenIndex(func() {
		requireNoError(t, os.Link(f.findFiles("*.sst")[0], filepath.Join(f.index.getDatabasePath(), ingestFileName)))
	})
	f.addNumberedHeights(1, 10)
	f.reopenIndex(func() {})
	requireNoError(t, checkNumberedHeights(f.index, 1, 2, 10))
}

// The file system is cloned before each of its changes, alternately with and without its unsynced data.
func TestCoveredReferencesSurviveAPowerLossAtEveryWrite(t *testing.T) {
	const heightCount, referenceCount = 2 * minFlushIntervalHeights, 3
	f, memory, random := newFixture(t, Scope{AllFirms: true}), pebblevfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	var mutex sync.Mutex
	var clones []pebblevfs.FS
	f.reopenIndex(func() {
		f.config.fileSystem = errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				clones = append(clones, memory.CrashClone(pebblevfs.CrashCloneCfg{UnsyncedDataPercent: 100 * (len(clones) % 2), RNG: random}))
			}
			return nil
		}))
	})
	f.addNumberedHeights(heightCount, referenceCount)
	requireNoError(t, f.index.Close())
	for _, clone := range append(clones, memory) {
		f.reopenIndex(func() { f.config.fileSystem = clone })
		requireNoError(t, checkNumberedHeights(f.index, 1, f.index.GetCoverage().Last, referenceCount))
	}
	if last := f.index.GetCoverage().Last; last != heightCount {
		t.Fatalf("the coverage after Close ends at %d, expected %d", last, heightCount)
	}
}
