package referencetable

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestMergedTablesEqualAMapForSkewedKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for name, newKey := range map[string]func() uint64{
		"uniform":   func() uint64 { return random.Uint64N(1 << keyBits) },
		"one key":   func() uint64 { return 1 << 40 },
		"both ends": func() uint64 { return (random.Uint64N(2000) - 1000) % (1 << keyBits) },
		"any scale": func() uint64 { return random.Uint64N(2 << random.UintN(keyBits)) },
	} {
		files := &directory{fileSystem: crashfs.New(), path: testDirectory, maxFilterBytes: 1 << 20}
		requireNoError(t, files.fileSystem.CreateDirectory(testDirectory))
		expected, firstPage := map[uint64][]int64{0: nil, 1<<keyBits - 1: nil}, int64(1<<31)
		var tables []*table
		for _, pairCount := range []int{6000, 1, 300, 2000, 2, 40, 1000} {
			buffers, pages := new(sortBuffers), pageRange{firstPage, firstPage + int64(pairCount)/7 + 1}
			for range pairCount {
				key, offset := newKey(), random.Int64N(pages.getCount())
				buffers.packedPairs = append(buffers.packedPairs, key<<pageOffsetBits|uint64(offset))
				if expected[key] = append(expected[key], firstPage+offset); offset%8 == 0 {
					expected[key^1] = slices.Clip(expected[key^1]) // This also looks up a key that is probably absent.
				}
			}
			buffers.sortPairs()
			source := &packedSource{packedPairs: buffers.packedPairs, firstPage: uint64(firstPage)}
			tables, firstPage = append(tables, chaintest.Must(files.createTable(t.Context(), newTable(random.Uint64(), pages, types.Hash{}, int64(len(source.packedPairs))), source, false))), pages.end
		}
		merged := chaintest.Must(files.writeMergedTable(t.Context(), tables, true, nil))
		if name != "uniform" {
			merged.filter.Store(new(merged.getFilter().halveFilter(merged.pairCount)))
		}
		for key, pages := range expected {
			var actual []int64
			for _, match := range chaintest.Must(files.searchTable(t.Context(), merged, []uint64{key})) {
				actual = append(actual, int64(match.page))
			}
			slices.Sort(pages)
			if slices.Sort(actual); !slices.Equal(actual, slices.Compact(pages)) {
				t.Fatalf("%s: key %x has %d pages, expected %d", name, key, len(actual), len(pages))
			}
		}
	}
}

// simulateMerges returns how often each pair is written, and the most tables that remain after the merges of a flush.
func simulateMerges(flushCount int) (writeCount float64, maxCount int) {
	state := &logState{head: cursor{isVerified: true}, recent: new(recentSet)}
	settings := &limits{maxRecentCount: 1 << 20, maxFanIn: 32}
	for flush := range int64(flushCount) {
		state.tables, state.recent.firstPage = append(state.tables, &table{pages: pageRange{flush, flush + 1}, pairCount: 1 << 19}), flush+1
		writeCount++
		for class := 0; class < mergeClassCount; class++ {
			if inputs := state.selectMerge(class, maxTableCount, settings); len(inputs) > 0 {
				merged, start := &table{pages: pageRange{inputs[0].pages.first, inputs[len(inputs)-1].pages.end}, pairCount: sumPairs(inputs)}, slices.Index(state.tables, inputs[0])
				state.tables, writeCount, class = slices.Replace(state.tables, start, start+len(inputs), merged), writeCount+float64(merged.pages.getCount()), -1
			}
		}
		maxCount = max(maxCount, len(state.tables))
	}
	return writeCount / float64(flushCount), maxCount
}

func TestMergesKeepThreeTablesWithFewWrites(t *testing.T) {
	// The binomial transform with three tables writes each pair about 0.75 * (6 * flushCount)^(1/3) times.
	for flushCount, maxWriteCount := range map[int]float64{20: 5, 4000: 28, 200_000: 100} {
		writeCount, tableCount := simulateMerges(flushCount)
		t.Logf("%d flushes: %.1f writes", flushCount, writeCount)
		if writeCount > maxWriteCount || tableCount > maxTableCount {
			t.Errorf("%d flushes write each pair %.1f times in up to %d tables, expected at most %.0f and %d", flushCount, writeCount, tableCount, maxWriteCount, maxTableCount)
		}
	}
}

func TestLongMergeOfTheOldestTablesLeavesThreeTables(t *testing.T) {
	state := &logState{head: cursor{isVerified: true}, recent: &recentSet{firstPage: 5}}
	for page, pairCount := range []int64{1 << 36, 1 << 33, 1 << 22, 1 << 19, 1 << 19} {
		state.tables = append(state.tables, &table{pages: pageRange{int64(page), int64(page) + 1}, pairCount: pairCount, isMerging: page < 2})
	}
	if inputs := state.selectMerge(0, maxTableCount, &limits{maxRecentCount: 1 << 20, maxFanIn: 32}); !slices.Equal(inputs, state.tables[2:]) {
		t.Errorf("the merge has %d inputs, expected the last 3", len(inputs))
	}
}

func TestMergeOfManyTablesFailsAtADamagedBlock(t *testing.T) {
	disk := crashfs.New()
	files := &directory{fileSystem: disk, path: testDirectory}
	requireNoError(t, disk.CreateDirectory(testDirectory))
	var tables []*table
	for page := range int64(8) {
		source := &packedSource{firstPage: uint64(page)}
		for key := range uint64(1 << 16) {
			source.packedPairs = append(source.packedPairs, key<<48)
		}
		tables = append(tables, chaintest.Must(files.createTable(t.Context(), newTable(uint64(page), pageRange{page, page + 1}, types.Hash{}, 1<<16), source, false)))
	}
	requireNoError(t, disk.CorruptByte(files.getPath(tables[5].getFileName()), 200*blockSize))
	if _, err := files.writeMergedTable(t.Context(), tables, false, nil); !errors.Is(err, errDamaged) || len(disk.ListFiles()) != len(tables) {
		t.Errorf("error = %v with the files %v, expected %v and no new file", err, disk.ListFiles(), errDamaged)
	}
}
