package statements

import (
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	testDirectory    = "statements"
	testAccountCount = 24
)

// testLimits give a short history several levels of pages and several tiers of files.
var testLimits = limits{pageBytes: 24, bufferEntryCount: 40, bufferHeightCount: 6, mergeFileCount: 3}

// testHistory is a store with the plain map that its statements must equal.
type testHistory struct {
	*historygen.Generator
	t testing.TB
	// random draws the ranges of comparisons, and blockRandom the sizes of blocks.
	random, blockRandom *rand.Rand
	store               *store.Store
	// heights[i] is height i+1.
	heights []*historygen.Height
	indexes map[key][]uint32
	changes map[key]int64
	// omittedFirms is a bit mask.
	omittedFirms atomic.Uint32
	isPruned     bool
	// extraBatchCount batches are added to each block.
	extraBatchCount int
}

func newTestHistory(t testing.TB, seed uint64) *testHistory {
	h := &testHistory{
		Generator: historygen.New(historygen.Options{AccountCount: testAccountCount}), t: t,
		random: rand.New(rand.NewPCG(seed, 1)), blockRandom: rand.New(rand.NewPCG(seed, 2)),
		store: chaintest.Must(store.Open(crashfs.New(), "store", store.Options{})), indexes: map[key][]uint32{}, changes: map[key]int64{},
	}
	t.Cleanup(func() { h.check(h.store.Close()) })
	return h
}

func (h *testHistory) check(err error) {
	h.t.Helper()
	if err != nil {
		h.t.Fatal(err)
	}
}

// generateHeight adds a block to the map only. Some blocks are empty, and some transfers have one account on both sides.
func (h *testHistory) generateHeight() *historygen.Height {
	generated := h.CommitBatches(h.GenerateBatches(h.extraBatchCount+h.blockRandom.IntN(3), 1+h.blockRandom.IntN(8))...)
	for index, outcome := range generated.Result.Results.GetOutcomes() {
		for change := range outcome.GetEntries() {
			at := key{change.Account, generated.GetHeight()}
			h.indexes[at], h.changes[at] = slices.Compact(append(h.indexes[at], uint32(index))), h.changes[at]+change.GetChange()
		}
	}
	h.heights = append(h.heights, generated)
	return generated
}

// commitHeights stores count blocks. Unless x is nil, it announces them, and runs the steps of x after each.
func (h *testHistory) commitHeights(x *Index, count int) {
	for range count {
		generated := h.generateHeight()
		if h.check(generated.AppendTo(h.store)); x != nil {
			x.HandleCommit(generated.Result)
			h.check(runSteps(x))
		}
	}
}

// loadIndex returns an index without workers.
func (h *testHistory) loadIndex(disk *crashfs.FS) *Index {
	return loadIndex(Config{
		FileSystem: disk, Directory: testDirectory, Store: h.store, FindOwners: h.State.FindOwners, IsPruned: h.isPruned,
		IndexesFirm: func(firm types.FirmID) bool { return h.omittedFirms.Load()>>firm&1 == 0 },
	}, testLimits)
}

// runSteps does the work of the workers, up to the first error.
func runSteps(x *Index) (err error) {
	for _, runStep := range []func(context.Context) (bool, error){x.addNextCommit, x.backfillHeights, x.compactFiles} {
		for hasMore := true; hasMore && err == nil; {
			hasMore, err = runStep(context.Background())
		}
	}
	return err
}

// compareAccount fails the test if an answer differs from the map, and returns the error of a refusal.
func (h *testHistory) compareAccount(x *Index, id types.AccountID, heights store.Range) error {
	h.t.Helper()
	var expected, actual []Posting
	var expectedChange int64
	for at := (key{id, heights.First}); at.height <= heights.Last; at.height++ {
		if expectedChange += h.changes[at]; h.indexes[at] != nil {
			expected = append(expected, Posting{at.height, h.indexes[at]})
		}
	}
	account := &types.Account{ID: id, Firm: types.FirmID(id % historygen.FirmCount)}
	visitErr := x.VisitPostings(account, heights, func(visited Posting) bool {
		actual = append(actual, visited)
		return true
	})
	if visitErr == nil && !reflect.DeepEqual(actual, expected) {
		h.t.Fatalf("postings of account %d in heights %v = %v, expected %v", id, heights, actual, expected)
	}
	change, sumErr := x.SumChanges(account, heights)
	if sumErr == nil && change != expectedChange {
		h.t.Fatalf("change of account %d in heights %v = %d, expected %d", id, heights, change, expectedChange)
	}
	if time, isFound := x.FindBlockTime(heights.First); isFound && time != h.heights[heights.First-1].Header.Payload.Time {
		h.t.Fatalf("time of height %d = %d, expected %d", heights.First, time, h.heights[heights.First-1].Header.Payload.Time)
	} else if !isFound {
		sumErr = errors.Join(sumErr, ErrPending)
	}
	return errors.Join(visitErr, sumErr)
}

// compareAccounts is compareAccount for each account of the selected firms, in all heights from firstHeight and in a random range of them.
func (h *testHistory) compareAccounts(x *Index, firstHeight types.Height) (err error) {
	h.t.Helper()
	drawHeight := func(first types.Height) types.Height {
		return first + types.Height(h.random.IntN(int(h.GetHeight()-first+1)))
	}
	for id := range types.AccountID(testAccountCount + 1) {
		if first := drawHeight(firstHeight); x.config.IndexesFirm(types.FirmID(id % historygen.FirmCount)) {
			err = errors.Join(err, h.compareAccount(x, id, store.Range{First: firstHeight, Last: h.GetHeight()}),
				h.compareAccount(x, id, store.Range{First: first, Last: drawHeight(first)}))
		}
	}
	return err
}

func (h *testHistory) expectError(err, expected error) {
	h.t.Helper()
	if !errors.Is(err, expected) {
		h.t.Fatalf("error = %v, expected %v", err, expected)
	}
}

// testArchive serves the generated heights for which onRead returns nil.
type testArchive struct {
	store.Archive
	heights []*historygen.Height
	onRead  func(types.Height) error
}

func (a testArchive) ReadCommit(height types.Height) (*store.Commit, error) {
	return &a.heights[height-1].Commit, a.onRead(height)
}

func (a testArchive) ReadCommitted(height types.Height) (*store.Committed, error) {
	return &a.heights[height-1].Committed, a.onRead(height)
}

func (h *testHistory) pruneLog(lastHeight types.Height, onRead func(types.Height) error) {
	h.store.SetArchive(testArchive{heights: h.heights, onRead: onRead})
	h.check(h.store.Prune(lastHeight))
}
