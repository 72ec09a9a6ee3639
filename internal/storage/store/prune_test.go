package store

import (
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestDiskUseLevelsOffWithPruning(t *testing.T) {
	fileSystem := crashfs.New()
	store := openStore(t, fileSystem, smallSegmentBytes)
	var durable progress
	for height := types.Height(10); height <= testChainLength; height++ {
		requireNoError(t, errors.Join(appendHeights(store, height, &durable), store.Prune(height-5)))
		requireDurable(t, store, durable)
		if usedBytes := fileSystem.GetUsedBytes(); usedBytes > 6*smallSegmentBytes {
			t.Fatalf("the log has %d bytes at height %d", usedBytes, height)
		}
	}
	requireRanges(t, store.GetRanges(), Range{56, 60})
	requireError(t, readAndCompare(t, store, 55), ErrNotFound)
	if store.Prune(testChainLength) == nil {
		t.Fatal("the tip was pruned")
	}
}

func TestPruneKeepsALockedBlockOfAnOldSegment(t *testing.T) {
	fileSystem := createSyncedLog(t, 10)
	store := openStore(t, fileSystem, smallSegmentBytes)
	requireNoError(t, store.AppendBlock(getTestChain()[11].Block))
	for range 4 {
		requireNoError(t, errors.Join(store.AppendVotingState(make([]byte, smallSegmentBytes)), store.Sync()))
	}
	requireNoError(t, errors.Join(store.AppendVotingState(getVotingState(11)), store.Prune(9)))
	resumeAndCheck(t, fileSystem.Clone(), progress{lockedHeight: 11, committedHeight: 10}, 12)
}

func TestCrashAtEveryWriteOfPruneKeepsRetainedHeights(t *testing.T) {
	for lastHeight := types.Height(15); lastHeight < 19; lastHeight++ {
		for crashIndex, isComplete := 1, false; !isComplete; crashIndex++ {
			fileSystem := createSyncedLog(t, lastHeight)
			store := openStore(t, fileSystem, smallSegmentBytes)
			fileSystem.CrashAtWrite(crashIndex)
			isComplete = store.Prune(12) == nil
			for seed := range uint64(5) {
				resumeAndCheck(t, fileSystem.Crash(seed), progress{lastHeight, lastHeight}, 20)
			}
		}
	}
}

// createBackfilledLog returns the log of a state sync to height 40, in which every four older heights follow a new one, up to 50.
func createBackfilledLog(t *testing.T) (*crashfs.FS, *Store) {
	fileSystem := crashfs.New()
	store := openStore(t, fileSystem, smallSegmentBytes)
	requireNoError(t, store.ResetTip(getTestChain()[40].Commit))
	for height := types.Height(40); height > 0; height-- {
		requireNoError(t, errors.Join(store.Backfill(getTestChain()[height]), store.Sync()))
		if height%4 == 0 {
			requireNoError(t, appendHeights(store, store.GetTip()+1, new(progress)))
		}
	}
	return fileSystem, store
}

func TestPruningFreesTheSegmentsOfBackfilledHeights(t *testing.T) {
	fileSystem, store := createBackfilledLog(t)
	initialBytes, durable := fileSystem.GetUsedBytes(), progress{}
	for step := range types.Height(10) {
		requireNoError(t, errors.Join(appendHeights(store, 51+step, &durable), store.Prune(4*step+4)))
		requireDurable(t, openStore(t, fileSystem.Clone(), smallSegmentBytes), durable)
	}
	if usedBytes := fileSystem.GetUsedBytes(); usedBytes > initialBytes*4/5 {
		t.Fatalf("the log has %d bytes for 20 heights, and had %d for 50", usedBytes, initialBytes)
	}
}

// A node that a full disk has halted appends no heights, so no segment fills up by itself.
func TestCompactedSegmentIsRemovedWithoutFurtherHeights(t *testing.T) {
	fileSystem, store := createBackfilledLog(t)
	requireNoError(t, store.Close())
	store = openStore(t, fileSystem, 100*smallSegmentBytes)
	initialBytes := fileSystem.GetUsedBytes()
	for lastHeight := types.Height(4); lastHeight <= 40; lastHeight += 4 {
		requireNoError(t, store.Prune(lastHeight))
		requireDurable(t, openStore(t, fileSystem.Clone(), smallSegmentBytes), progress{50, 50})
	}
	if usedBytes := fileSystem.GetUsedBytes(); usedBytes > initialBytes*3/5 {
		t.Fatalf("the log has %d bytes for 10 heights, and had %d for 50", usedBytes, initialBytes)
	}
}

func TestDiskWithoutSpaceForCopiesIsPruned(t *testing.T) {
	fileSystem, store := createBackfilledLog(t)
	initialBytes := fileSystem.GetUsedBytes()
	capacity := initialBytes + smallSegmentBytes/7 // That holds the ten prune records, and no copy of a height beside them.
	store.options.GetAvailableBytes = func() uint64 { return uint64(capacity - fileSystem.GetUsedBytes()) }
	fileSystem.SetCapacity(capacity)
	for lastHeight := types.Height(4); lastHeight <= 40; lastHeight += 4 {
		requireNoError(t, store.Prune(lastHeight))
	}
	// That is the least that a node's reserve releases.
	capacity += store.options.GetMaxCompactionBytes()
	fileSystem.SetCapacity(capacity)
	requireNoError(t, store.Prune(40))
	requireDurable(t, openStore(t, fileSystem.Clone(), smallSegmentBytes), progress{50, 50})
	if usedBytes := fileSystem.GetUsedBytes(); usedBytes > initialBytes*3/5 {
		t.Fatalf("the log has %d bytes for 10 heights, and had %d for 50", usedBytes, initialBytes)
	}
}

func TestCrashAtEveryWriteOfACompactionKeepsRetainedHeights(t *testing.T) {
	base, _ := createBackfilledLog(t)
	for crashIndex, isComplete := 1, false; !isComplete; crashIndex++ {
		fileSystem := base.Clone()
		store := openStore(t, fileSystem, smallSegmentBytes)
		fileSystem.CrashAtWrite(crashIndex)
		isComplete = true
		for lastHeight := types.Height(4); lastHeight <= 36; lastHeight += 4 {
			isComplete = isComplete && store.Prune(lastHeight) == nil
		}
		for seed := range uint64(2) {
			requireDurable(t, openStore(t, fileSystem.Crash(seed), smallSegmentBytes), progress{50, 50})
		}
	}
}
