package store

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestReopenKeepsEverythingAndLocksTheDirectory(t *testing.T) {
	t.Chdir(t.TempDir())
	var durable progress
	for _, lastHeight := range []types.Height{0, 1, 20, 20, 30} {
		store, err := Open(vfs.OS{}, testDirectory, Options{SegmentBytes: smallSegmentBytes})
		requireNoError(t, err)
		requireDurable(t, store, durable)
		requireNoError(t, appendHeights(store, lastHeight, &durable))
		_, err = Open(vfs.OS{}, testDirectory, Options{})
		requireError(t, err, vfs.ErrLocked)
		requireNoError(t, errors.Join(store.Close(), store.Close()))
		requireError(t, store.AppendVotingState([]byte{1}), ErrClosed)
	}
}

func TestSealedHeightsUseNoMemory(t *testing.T) {
	store := openStore(t, crashfs.New(), 20_000)
	requireNoError(t, appendHeights(store, testChainLength, &progress{}))
	state := store.state
	if len(state.index.activeEntries) > 15 || len(state.index.extents) >= int(store.log.segment) ||
		len(state.candidates)+len(state.pendingSlices) > 0 {
		t.Fatalf("state is %+v after %d segments", state, store.log.segment)
	}
}

func TestAppendsAreIdempotentAndConflictsAreRefused(t *testing.T) {
	fileSystem := crashfs.New()
	store := openStore(t, fileSystem, 0)
	chain := getTestChain()
	requireNoError(t, appendHeights(store, 1, &progress{}))
	requireError(t, store.AppendCommit(chain[2].Commit), ErrNotFound)
	rival := newCommitted(2, 1)
	requireNoError(t, errors.Join(store.AppendBlock(rival.Block), store.AppendBlock(chain[2].Block), store.AppendBlock(chain[3].Block)))

	size := fileSystem.GetUsedBytes()
	requireNoError(t, errors.Join(
		store.AppendBlock(rival.Block), store.AppendSlice(2, rival.Block.Slices[0]), store.AppendCommit(chain[1].Commit),
		store.Backfill(&Committed{Commit: chain[1].Commit, Block: chain[1].Block}),
	))
	if store.AppendCommit(chain[3].Commit) == nil || store.Backfill(chain[2]) == nil || store.ResetTip(chain[0].Commit) == nil {
		t.Fatal("a commit at an invalid height was accepted")
	}
	requireError(t, store.Backfill(newCommitted(1, 1)), ErrConflict)
	if fileSystem.GetUsedBytes() != size {
		t.Fatal("a repeated or refused append changed the log")
	}

	requireNoError(t, store.AppendCommit(chain[2].Commit))
	requireError(t, store.AppendCommit(rival.Commit), ErrConflict)
	_, err := store.ReadCandidate(rival.Header.GetHash())
	requireError(t, err, ErrNotFound)
	requireDurable(t, store, progress{committedHeight: 2})
}

func TestBackfillInAnyOrderClosesTheGapOfStateSync(t *testing.T) {
	for seed := range uint64(20) {
		fileSystem := crashfs.New()
		store := openStore(t, fileSystem, smallSegmentBytes)
		requireNoError(t, appendHeights(store, 5, &progress{}))
		requireNoError(t, store.ResetTip(getTestChain()[30].Commit))
		requireNoError(t, appendHeights(store, 35, &progress{}))
		requireRanges(t, store.GetMissingHeights(), Range{6, 30})
		requireError(t, readAndCompare(t, store, 30), ErrNotFound)
		_, err := store.ReadCommit(30)
		requireNoError(t, err)

		for step, offset := range rand.New(rand.NewPCG(seed, 0)).Perm(25) {
			requireNoError(t, store.Backfill(getTestChain()[6+offset]))
			requireNoError(t, errors.Join(appendHeights(store, types.Height(36+step), &progress{}), store.Sync()))
			if step%7 == 0 {
				fileSystem = fileSystem.Crash(seed)
				store = openStore(t, fileSystem, smallSegmentBytes)
			}
		}
		requireDurable(t, store, progress{committedHeight: 60})
		requireRanges(t, store.GetRanges(), Range{1, 60})
	}
}

func TestLateConfirmReachesASealedHeight(t *testing.T) {
	fileSystem := crashfs.New()
	store := openStore(t, fileSystem, 20_000)
	requireNoError(t, appendHeights(store, 30, &progress{}))
	requireNoError(t, store.AppendConfirm(5, *newAggregate(200)))
	for _, lastHeight := range []types.Height{31, 60} {
		requireNoError(t, appendHeights(store, lastHeight, &progress{}))
		store = openStore(t, fileSystem.Clone(), 20_000)
		for height, expected := range map[types.Height]byte{4: 4, 5: 200, 6: 6} {
			if confirm, err := store.ReadConfirm(height); err != nil || confirm.Signature[0] != expected {
				t.Fatalf("confirm of height %d is %v, error %v", height, confirm, err)
			}
		}
	}
}

func TestConfirmFallsBackToParticipation(t *testing.T) {
	store := openStore(t, crashfs.New(), 0)
	requireNoError(t, store.ResetTip(getTestChain()[1].Commit))
	if confirm, err := store.ReadConfirm(1); confirm != nil || err != nil {
		t.Fatalf("confirm is %v, error %v", confirm, err)
	}
	block := types.NewBlock(types.Context{Height: 2}, 2, 0, nil, nil, newAggregate(7))
	requireNoError(t, errors.Join(store.AppendBlock(block), store.AppendCommit(Commit{Header: block.Header})))
	if confirm, err := store.ReadConfirm(1); err != nil || confirm.Signature[0] != 7 {
		t.Fatalf("confirm is %v, error %v", confirm, err)
	}
}

func TestConcurrentAppendsSyncsAndReads(t *testing.T) {
	fileSystem := crashfs.New()
	store := openStore(t, fileSystem, smallSegmentBytes)
	requireNoError(t, store.ResetTip(getTestChain()[30].Commit))
	var group sync.WaitGroup
	var errs [3]error
	group.Go(func() { errs[0] = appendHeights(store, 60, &progress{}) })
	group.Go(func() {
		for height := 30; height > 0; height-- {
			errs[1] = errors.Join(errs[1], store.Backfill(getTestChain()[height]), store.Sync())
		}
	})
	group.Go(func() {
		for step := range types.Height(600) {
			if _, err := store.ReadCommitted(step % 60); !errors.Is(err, ErrNotFound) {
				errs[2] = errors.Join(errs[2], err)
			}
		}
	})
	group.Wait()
	requireNoError(t, errors.Join(errs[:]...))
	requireDurable(t, openStore(t, fileSystem.CrashLosingUnsynced(), smallSegmentBytes), progress{60, 60})
}

// openStoreWithTip returns a new store in which snapshots up to tip have their commit.
func openStoreWithTip(t *testing.T, fileSystem vfs.FS, tip types.Height) *Store {
	t.Helper()
	store := openStore(t, fileSystem, 0)
	requireNoError(t, store.ResetTip(getTestChain()[tip].Commit))
	return store
}

func TestSnapshotsKeepTheNewestAndSurviveACrashAtEveryWrite(t *testing.T) {
	for crashIndex, isComplete := 1, false; !isComplete; crashIndex++ {
		fileSystem := crashfs.New()
		store := openStoreWithTip(t, fileSystem, 4)
		requireNoError(t, errors.Join(store.SaveSnapshot(1, strings.NewReader("a")), store.SaveSnapshot(2, strings.NewReader("aa"))))
		fileSystem.CrashAtWrite(crashIndex)
		isComplete = store.SaveSnapshot(3, strings.NewReader("aaa")) == nil
		fileSystem = fileSystem.Crash(uint64(crashIndex))
		store = openStore(t, fileSystem, 0)
		requireNoError(t, store.SaveSnapshot(4, strings.NewReader("aaaa")))

		heights, err := store.ListSnapshots()
		requireNoError(t, err)
		if len(heights) != 2 || (isComplete && heights[0] != 3) || len(fileSystem.ListFiles()) != 4 { // With the log and the digests.
			t.Fatalf("crash at write %d left %v", crashIndex, fileSystem.ListFiles())
		}
		reader, err := store.OpenSnapshot(heights[0])
		requireNoError(t, errors.Join(err, store.RemoveSnapshot(heights[0])))
		if data, err := io.ReadAll(reader); err != nil || len(data) != int(heights[0]) {
			t.Fatalf("snapshot %d holds %q, error %v", heights[0], data, err)
		}
		_, err = store.OpenSnapshot(heights[0])
		requireError(t, err, ErrNotFound)
	}
}

func TestChunkedSnapshotSurvivesACrashAtEveryWrite(t *testing.T) {
	const content = "abcdefghij"
	saveInChunks := func(store *Store, kind SnapshotKind, height types.Height) (err error) {
		writer := store.BeginSnapshot(kind, height, strings.NewReader(content))
		for hasMore := true; hasMore; {
			hasMore, err = writer.WriteChunk()
		}
		return err
	}
	for _, kind := range []SnapshotKind{RegularSnapshot, RestartSnapshot} {
		for crashIndex, isComplete := 1, false; !isComplete; crashIndex++ {
			fileSystem := crashfs.New()
			store := openStoreWithTip(t, fileSystem, 3)
			store.options.SnapshotChunkBytes = 4
			requireNoError(t, errors.Join(saveInChunks(store, RegularSnapshot, 1), saveInChunks(store, RestartSnapshot, 2)))
			fileSystem.CrashAtWrite(crashIndex)
			isComplete = saveInChunks(store, kind, 3) == nil
			for seed := range uint64(8) {
				store = openStore(t, fileSystem.Crash(seed), 0)
				heights, err := store.ListAllSnapshots()
				if err != nil || len(heights) < 2 || heights[0] != 1 || (isComplete && !slices.Equal(heights, []types.Height{1, 3})) {
					t.Fatalf("crash at write %d of a %s file left the heights %v, error %v", crashIndex, kind, heights, err)
				}
				for _, height := range heights {
					reader, err := store.OpenSnapshot(height)
					requireNoError(t, err)
					if data, err := io.ReadAll(reader); err != nil || string(data) != content {
						t.Fatalf("crash at write %d of a %s file: snapshot %d holds %q, error %v", crashIndex, kind, height, data, err)
					}
				}
			}
		}
	}
}

func TestSnapshotWriterCompletesOrIsCanceled(t *testing.T) {
	content := bytes.Repeat([]byte("abcdefg"), 3*vfs.ChunkBytes/7)
	fileSystem := crashfs.New()
	store := openStoreWithTip(t, fileSystem, 5)
	requireChunk := func(writer *SnapshotWriter, expectsMore bool, expectedErr error) {
		t.Helper()
		if hasMore, err := writer.WriteChunk(); hasMore != expectsMore || !errors.Is(err, expectedErr) {
			t.Fatalf("WriteChunk returned %t and %v, expected %t and %v", hasMore, err, expectsMore, expectedErr)
		}
	}
	beginSnapshot := func(height types.Height) *SnapshotWriter {
		writer := store.BeginSnapshot(RegularSnapshot, height, bytes.NewReader(content))
		requireChunk(writer, true, nil)
		return writer
	}
	replaced, completed := beginSnapshot(1), beginSnapshot(2)
	requireChunk(replaced, false, ErrSnapshotCanceled)
	requireChunk(completed, true, nil)
	requireChunk(completed, false, nil)

	replaced = beginSnapshot(3)
	requireNoError(t, store.SaveSnapshot(4, bytes.NewReader(content)))
	requireChunk(replaced, false, ErrSnapshotCanceled)

	closed := beginSnapshot(5)
	requireNoError(t, store.Close())
	requireChunk(closed, false, ErrSnapshotCanceled)
	if files := fileSystem.ListFiles(); len(files) != 3 {
		t.Errorf("the files are %v, expected one segment and two snapshots", files)
	}
	store = openStore(t, fileSystem.CrashLosingUnsynced(), 0)
	for _, height := range []types.Height{2, 4} {
		reader, err := store.OpenSnapshot(height)
		requireNoError(t, err)
		if data, err := io.ReadAll(reader); err != nil || !bytes.Equal(data, content) {
			t.Errorf("snapshot %d has %d bytes that differ from the %d written, error %v", height, len(data), len(content), err)
		}
	}
}

func TestRestartSnapshotIsReplacedByAnyLaterOneAndEvictsNoRegularOne(t *testing.T) {
	store := openStore(t, crashfs.New(), 0)
	requireHeights := func(list func() ([]types.Height, error), expected ...types.Height) {
		t.Helper()
		if heights, err := list(); err != nil || !slices.Equal(heights, expected) {
			t.Fatalf("the heights are %v with error %v, expected %v", heights, err, expected)
		}
	}
	saveSnapshots := func(kind SnapshotKind, heights ...types.Height) {
		for _, height := range heights {
			_, err := store.BeginSnapshot(kind, height, strings.NewReader("a")).WriteChunk()
			requireNoError(t, err)
		}
	}
	saveSnapshots(RegularSnapshot, 1, 2)
	saveSnapshots(RestartSnapshot, 3, 4)
	requireHeights(store.ListSnapshots, 1, 2)
	requireHeights(store.ListAllSnapshots, 1, 2, 4)
	saveSnapshots(RegularSnapshot, 5)
	requireHeights(store.ListAllSnapshots, 2, 5)
}

func TestEpochProofsAreOrderedAndRepairable(t *testing.T) {
	fileSystem := crashfs.New()
	store := openStore(t, fileSystem, 0)
	appendProofs := func(heights ...types.Height) {
		for _, height := range heights {
			requireNoError(t, store.AppendEpochProof(&types.EpochProof{Header: getTestChain()[height].Header}))
		}
	}
	requireProofs := func(expected ...types.Height) {
		t.Helper()
		proofs, err := store.GetEpochProofs()
		requireNoError(t, err)
		if !slices.EqualFunc(proofs, expected, func(proof *types.EpochProof, height types.Height) bool {
			return bytes.Equal(proof.Header.AppendTo(nil), getTestChain()[height].Header.AppendTo(nil))
		}) {
			t.Fatalf("got %d proofs, expected those of heights %v", len(proofs), expected)
		}
	}
	appendProofs(10, 2, 6, 2)
	fileSystem = fileSystem.CrashLosingUnsynced()
	store = openStore(t, fileSystem, 0)
	requireProofs(2, 6, 10)
	requireNoError(t, fileSystem.CorruptByte(store.getHeightPath(epochDirectoryName, 6, epochProofSuffix), 40))
	requireProofs(2, 10)
	appendProofs(6)
	requireProofs(2, 6, 10)
}

func TestRangeSetMatchesAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var set RangeSet
	model := map[types.Height]bool{}
	for range 5000 {
		first := 1 + random.Uint64N(40)
		heights, isAdded := Range{types.Height(first), types.Height(first + random.Uint64N(6))}, random.IntN(2) == 0
		if isAdded {
			set.AddRange(heights)
		} else {
			set.RemoveRange(heights)
		}
		var expected RangeSet
		for height := range types.Height(50) {
			if heights.Contains(height) {
				model[height] = isAdded
			}
			if model[height] && model[height-1] {
				expected[len(expected)-1].Last = height
			} else if model[height] {
				expected = append(expected, Range{height, height})
			}
		}
		requireRanges(t, set, expected...)
	}
}

func BenchmarkReopenTinyStore(b *testing.B) {
	fileSystem := crashfs.New()
	requireNoError(b, appendHeights(openStore(b, fileSystem, 0), 5, &progress{}))
	for b.Loop() {
		fileSystem = fileSystem.CrashLosingUnsynced()
		openStore(b, fileSystem, 0)
	}
}

func TestSnapshotIsSavedAfterTheRemovalOfItsDirectory(t *testing.T) {
	directory := t.TempDir()
	store, err := Open(vfs.OS{}, directory, Options{})
	requireNoError(t, err)
	defer store.Close()
	requireNoError(t, errors.Join(appendHeights(store, 1, new(progress)), os.RemoveAll(filepath.Join(directory, snapshotDirectoryName))))
	requireNoError(t, store.SaveSnapshot(1, bytes.NewReader([]byte("state"))))
	if heights, err := store.ListSnapshots(); err != nil || len(heights) != 1 {
		t.Fatalf("the snapshots are %v and the error %v, expected one", heights, err)
	}
}
