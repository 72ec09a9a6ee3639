package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/records"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// resumeAndCheck recovers fileSystem, appends up to lastHeight, and recovers once more.
func resumeAndCheck(t *testing.T, fileSystem *crashfs.FS, durable progress, lastHeight types.Height) {
	t.Helper()
	store := openStore(t, fileSystem, smallSegmentBytes)
	requireDurable(t, store, durable)
	requireNoError(t, appendHeights(store, lastHeight, &durable))
	requireDurable(t, openStore(t, fileSystem.CrashLosingUnsynced(), smallSegmentBytes), durable)
}

func TestCrashAtEveryWriteLosesNothingSynced(t *testing.T) {
	for crashIndex, isComplete := 1, false; !isComplete; crashIndex++ {
		fileSystem := crashfs.New()
		fileSystem.CrashAtWrite(crashIndex)
		var durable progress
		store, err := Open(fileSystem, testDirectory, Options{SegmentBytes: smallSegmentBytes})
		isComplete = err == nil && appendHeights(store, 10, &durable) == nil
		resumeAndCheck(t, fileSystem.Clone(), durable, 14)
		for seed := range uint64(12) {
			resumeAndCheck(t, fileSystem.Crash(seed+uint64(crashIndex)<<8), durable, 14)
		}
	}
}

func TestRepeatedCrashesIncludingDuringRecovery(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		fileSystem := crashfs.New()
		var durable progress
		for durable.committedHeight < 20 {
			fileSystem.CrashAtWrite(1 + random.IntN(25))
			store, err := Open(fileSystem, testDirectory, Options{SegmentBytes: smallSegmentBytes})
			if err == nil {
				durable.committedHeight = max(durable.committedHeight, store.GetTip()) // Open makes what it keeps durable.
				requireDurable(t, store, durable)
				err = appendHeights(store, testChainLength, &durable)
			}
			requireError(t, err, crashfs.ErrCrashed)
			if random.IntN(2) == 0 {
				fileSystem = fileSystem.Clone()
			} else {
				fileSystem = fileSystem.Crash(random.Uint64())
			}
		}
		resumeAndCheck(t, fileSystem, durable, 25)
	}
}

func TestUnsyncedTailCutAtEveryByteRecovers(t *testing.T) {
	fileSystem := crashfs.New()
	store := openStore(t, fileSystem, 0)
	var durable progress
	requireNoError(t, appendHeights(store, 1, &durable))
	next := getTestChain()[2]
	requireNoError(t, errors.Join(store.AppendBlock(next.Block), store.AppendVotingState(getVotingState(2)), store.AppendCommit(next.Commit)))
	for size := store.log.syncedSize; size <= store.log.size; size++ {
		clone := fileSystem.Clone()
		file, err := clone.OpenForWriting(store.log.getSegmentPath(1))
		requireNoError(t, err)
		requireNoError(t, file.Truncate(size))
		resumeAndCheck(t, clone, durable, 3)
	}
}

// requireRepairable checks that every height is either correct or reported, and repairs the store.
func requireRepairable(t *testing.T, fileSystem *crashfs.FS, lastHeight types.Height) {
	t.Helper()
	store := openStore(t, fileSystem, smallSegmentBytes)
	if state := store.GetVotingState(); state != nil && !bytes.Equal(state, getVotingState(lastHeight)) {
		t.Fatalf("voting state is %q, which is not the latest", state)
	} else if state == nil && store.GetDamageCount() == 0 {
		t.Fatal("the voting state was lost without a report")
	}
	for height := types.Height(1); height <= lastHeight; height++ {
		_, _ = store.CheckHeight(height)
		missingHeights := store.GetMissingHeights()
		if err := readAndCompare(t, store, height); err != nil {
			requireError(t, err, ErrNotFound)
			if store.GetDamageCount() == 0 || (height <= store.GetTip() && !missingHeights.Contains(height)) {
				t.Fatalf("height %d was lost without a report: %v", height, err)
			}
		}
	}
	for _, missing := range store.GetMissingHeights() {
		for height := missing.First; height <= missing.Last; height++ {
			requireNoError(t, store.Backfill(getTestChain()[height]))
		}
	}
	requireNoError(t, appendHeights(store, lastHeight+4, &progress{}))
	store = openStore(t, fileSystem.CrashLosingUnsynced(), smallSegmentBytes)
	for height := types.Height(1); height <= lastHeight+4; height++ {
		requireNoError(t, readAndCompare(t, store, height))
	}
}

func createSyncedLog(t testing.TB, lastHeight types.Height) *crashfs.FS {
	fileSystem := crashfs.New()
	store := openStore(t, fileSystem, smallSegmentBytes)
	requireNoError(t, errors.Join(appendHeights(store, lastHeight, &progress{}), store.Close()))
	return fileSystem
}

func TestDamageToAnySyncedByteIsReportedAndRepairable(t *testing.T) {
	stride := 1
	if testing.Short() {
		stride = 23
	}
	for _, lastHeight := range []types.Height{1, 5} {
		fileSystem := createSyncedLog(t, lastHeight)
		for _, path := range fileSystem.ListFiles() {
			data, err := vfs.ReadFile(fileSystem, path)
			requireNoError(t, err)
			for offset := 0; offset < len(data); offset += stride {
				clone := fileSystem.Clone()
				requireNoError(t, clone.CorruptByte(path, int64(offset)))
				requireRepairable(t, clone, lastHeight)
			}
		}
	}
}

func TestDamagedSegmentWhoseSuccessorIsTornSurvivesAnotherPowerLoss(t *testing.T) {
	fileSystem := crashfs.New()
	store := openStore(t, fileSystem, smallSegmentBytes)
	damagedOffset := store.log.size + records.HeaderSize
	requireNoError(t, errors.Join(store.AppendVotingState(make([]byte, smallSegmentBytes)), store.AppendVotingState(getVotingState(1)), store.Sync()))
	requireNoError(t, errors.Join(fileSystem.SyncDirectory("data/log"), fileSystem.CorruptByte(store.log.getSegmentPath(1), damagedOffset)))
	for openCount := range 2 {
		fileSystem = fileSystem.CrashLosingUnsynced()
		if state := openStore(t, fileSystem, smallSegmentBytes).GetVotingState(); !bytes.Equal(state, getVotingState(1)) {
			t.Fatalf("voting state is %q after %d earlier recoveries, expected %q", state, openCount, getVotingState(1))
		}
	}
}

func TestCandidateThatWasDamagedInASealedSegmentIsWrittenAgain(t *testing.T) {
	fileSystem, block := crashfs.New(), getTestChain()[1].Block
	store := openStore(t, fileSystem, 1)
	damagedOffset := store.log.size + records.HeaderSize
	requireNoError(t, errors.Join(store.AppendBlock(block), store.Close()))
	requireNoError(t, errors.Join(fileSystem.SyncDirectory("data/log"), fileSystem.CorruptByte(store.log.getSegmentPath(1), damagedOffset)))
	store = openStore(t, fileSystem, 1)
	requireNoError(t, errors.Join(store.AppendBlock(block), store.Sync()))
	_, err := openStore(t, fileSystem.CrashLosingUnsynced(), 1).ReadCandidate(block.Header.GetHash())
	requireNoError(t, err)
}

func TestMissingOrTruncatedSealedSegmentIsReportedAndRepairable(t *testing.T) {
	fileSystem := createSyncedLog(t, 12)
	paths := fileSystem.ListFiles()
	for _, path := range paths[:len(paths)-1] {
		clone := fileSystem.Clone()
		requireNoError(t, errors.Join(clone.Remove(path), clone.SyncDirectory("data/log")))
		requireRepairable(t, clone, 12)
		clone = fileSystem.Clone()
		requireNoError(t, vfs.WriteFileAtomically(clone, path, nil))
		requireRepairable(t, clone, 12)
	}
}

func TestSegmentOfAnotherLogIsRefused(t *testing.T) {
	fileSystem := createSyncedLog(t, 1)
	requireNoError(t, vfs.WriteFileAtomically(fileSystem, "data/log/0000000002-00000000000000ff.segment", nil))
	for range 2 { // A failed Open releases the lock.
		if _, err := Open(fileSystem, testDirectory, Options{}); err == nil || errors.Is(err, vfs.ErrLocked) {
			t.Fatalf("Open returned %v", err)
		}
	}
}

func TestWriteErrorsAreStickyUntilReopened(t *testing.T) {
	for freeBytes := int64(0); freeBytes < 6000; freeBytes += 97 {
		t.Run(fmt.Sprint(freeBytes), func(t *testing.T) {
			fileSystem := createSyncedLog(t, 2)
			store := openStore(t, fileSystem, smallSegmentBytes)
			expected := error(syscall.ENOSPC)
			if freeBytes == 0 {
				expected = syscall.EIO
				fileSystem.SetSyncError(expected)
			} else {
				fileSystem.SetCapacity(fileSystem.GetUsedBytes() + freeBytes)
			}
			durable := progress{2, 2}
			requireError(t, appendHeights(store, 20, &durable), expected)
			fileSystem.SetSyncError(nil)
			fileSystem.SetCapacity(0)
			requireError(t, store.Sync(), expected)
			requireError(t, store.AppendVotingState([]byte{1}), expected)
			requireError(t, store.Close(), expected)
			resumeAndCheck(t, fileSystem, durable, 10)
		})
	}
}

func FuzzOpenSegment(f *testing.F) {
	fileSystem := createSyncedLog(f, 2)
	path := fileSystem.ListFiles()[0]
	data, err := vfs.ReadFile(fileSystem, path)
	requireNoError(f, err)
	f.Add(data)
	f.Add(data[:len(data)/2])
	f.Add(data[100:])
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzbounds.Enforce(t, len(data))
		clone := fileSystem.Clone()
		requireNoError(t, vfs.WriteFileAtomically(clone, path, data))
		store := openStore(t, clone, 0)
		for height := range store.GetTip() {
			_ = readAndCompare(t, store, height+1)
		}
	})
}

func FuzzDecodeRecordPayloads(f *testing.F) {
	store := openStore(f, createSyncedLog(f, 8), 0)
	committed := getTestChain()[2]
	f.Add(store.state.encodeCheckpoint())
	f.Add((&storedCommit{Commit: committed.Commit}).encode())
	f.Add((&storedBlock{manifest: committed.Block.GetManifest(), sliceLocations: make([]location, 2)}).encode())
	f.Add(storedConfirm{height: 2, aggregate: *committed.Confirm}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzbounds.Enforce(t, len(data))
		requireCanonical(t, data, readCheckpoint, (*logState).encodeCheckpoint)
		requireCanonical(t, data, readStoredCommit, (*storedCommit).encode)
		requireCanonical(t, data, readStoredBlock, (*storedBlock).encode)
		requireCanonical(t, data, readStoredConfirm, storedConfirm.encode)
	})
}

func requireCanonical[T any](t *testing.T, data []byte, read func(*codec.Reader) T, encode func(T) []byte) {
	if value, err := codec.Decode(data, read); err == nil && !bytes.Equal(encode(value), data) {
		t.Fatalf("%T has two encodings", value)
	}
}
