package store

import (
	"bytes"
	"errors"
	"maps"
	"strings"
	"syscall"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/records"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func readAllFiles(t *testing.T, fileSystem *crashfs.FS) map[string]string {
	t.Helper()
	contents := map[string]string{}
	for _, path := range fileSystem.ListFiles() {
		data, err := vfs.ReadFile(fileSystem, path)
		requireNoError(t, err)
		contents[path] = string(data)
	}
	return contents
}

// failReads makes the reads of failingPath that reach firstOffset fail with EIO.
func failReads(fileSystem *crashfs.FS, failingPath string, firstOffset int64) {
	fileSystem.SetReadFault(func(path string, offset, length int64) error {
		if path == failingPath && offset+length > firstOffset {
			return syscall.EIO
		}
		return nil
	})
}

func TestUnreadableLastSegmentFailsOpenAndChangesNoFile(t *testing.T) {
	for _, lastHeight := range []types.Height{1, 5} {
		for _, firstOffset := range []int64{0, 500} {
			fileSystem := createSyncedLog(t, lastHeight)
			expected, paths := readAllFiles(t, fileSystem), fileSystem.ListFiles()
			failReads(fileSystem, paths[len(paths)-1], firstOffset)
			_, err := Open(fileSystem, testDirectory, Options{})
			requireError(t, err, syscall.EIO)
			if fileSystem.SetReadFault(nil); !maps.Equal(readAllFiles(t, fileSystem), expected) {
				t.Fatalf("read errors from byte %d on changed the files of %d heights", firstOffset, lastHeight)
			}
			requireDurable(t, openStore(t, fileSystem, smallSegmentBytes), progress{lastHeight, lastHeight})
		}
	}
}

func TestOpenRetriesFailedReads(t *testing.T) {
	fileSystem, readCount := createSyncedLog(t, 5), 0
	fileSystem.SetReadFault(func(string, int64, int64) error {
		if readCount++; readCount%2 == 1 {
			return syscall.EIO
		}
		return nil
	})
	requireDurable(t, openStore(t, fileSystem, smallSegmentBytes), progress{5, 5})
}

func TestUnreadableCandidateFailsOpen(t *testing.T) {
	fileSystem, block := crashfs.New(), getTestChain()[1].Block
	store := openStore(t, fileSystem, 1)
	requireNoError(t, errors.Join(store.AppendBlock(block), store.Close()))
	failReads(fileSystem, store.log.getSegmentPath(1), 0)
	_, err := Open(fileSystem, testDirectory, Options{})
	requireError(t, err, syscall.EIO)
}

func TestUnreadableCandidateIsKeptAndWrittenAgain(t *testing.T) {
	fileSystem, block := crashfs.New(), getTestChain()[1].Block
	store := openStore(t, fileSystem, 1)
	requireNoError(t, errors.Join(store.AppendBlock(block), store.Sync()))
	readCandidate := func() error {
		_, err := store.ReadCandidate(block.Header.GetHash())
		return err
	}
	failReads(fileSystem, store.log.getSegmentPath(1), 0)
	requireError(t, readCandidate(), syscall.EIO)
	fileSystem.SetReadFault(nil)
	requireNoError(t, readCandidate())
	failReads(fileSystem, store.log.getSegmentPath(1), 0)
	requireNoError(t, errors.Join(store.AppendBlock(block), readCandidate()))
}

func TestHeightThatWasUnreadableIsStoredAgainAtTheNextOpen(t *testing.T) {
	fileSystem := createSyncedLog(t, 8)
	store := openStore(t, fileSystem, smallSegmentBytes)
	failReads(fileSystem, store.log.getSegmentPath(1), 0)
	requireError(t, readAndCompare(t, store, 1), ErrDamaged)
	requireRanges(t, store.GetMissingHeights(), Range{1, 1})
	fileSystem.SetReadFault(nil)
	requireNoError(t, errors.Join(appendHeights(store, 16, &progress{}), store.Close())) // A checkpoint records the missing height.
	requireDurable(t, openStore(t, fileSystem, smallSegmentBytes), progress{16, 16})
}

func TestUnreadableEpochProofIsReportedAndReplaced(t *testing.T) {
	fileSystem := crashfs.New()
	store, proof := openStore(t, fileSystem, 0), &types.EpochProof{Header: getTestChain()[2].Header}
	requireNoError(t, store.AppendEpochProof(proof))
	failReads(fileSystem, store.getHeightPath(epochDirectoryName, proof.Header.Context.Height, epochProofSuffix), 0)
	if proofs, err := store.GetEpochProofs(); err != nil || len(proofs) != 0 || store.GetDamageCount() != 1 {
		t.Fatalf("GetEpochProofs returned %d proofs and %v, with damage count %d", len(proofs), err, store.GetDamageCount())
	}
	requireNoError(t, store.AppendEpochProof(proof))
}

func TestDamagedSegmentWhoseSuccessorIsTornSurvivesAPowerLossDuringRecovery(t *testing.T) {
	original := crashfs.New()
	store := openStore(t, original, smallSegmentBytes)
	damagedOffset := store.log.size + records.HeaderSize
	requireNoError(t, errors.Join(store.AppendBlock(getTestChain()[3].Block), store.AppendVotingState(make([]byte, smallSegmentBytes))))
	requireNoError(t, errors.Join(store.AppendVotingState(getVotingState(1)), store.Sync()))
	requireNoError(t, errors.Join(original.SyncDirectory("data/log"), original.CorruptByte(store.log.getSegmentPath(1), damagedOffset)))
	for crashIndex, isComplete := 1, false; !isComplete; crashIndex++ {
		fileSystem := original.CrashLosingUnsynced()
		fileSystem.CrashAtWrite(crashIndex)
		_, err := Open(fileSystem, testDirectory, Options{})
		isComplete = err == nil
		for seed := range uint64(40) {
			store = openStore(t, fileSystem.Crash(seed), smallSegmentBytes)
			if state := store.GetVotingState(); store.GetDamageCount() == 0 || (state != nil && !bytes.Equal(state, getVotingState(1))) {
				t.Fatalf("crash at write %d with seed %d: voting state is %q and damage count is %d", crashIndex, seed, state, store.GetDamageCount())
			}
		}
	}
}

func TestLostEndOfASealedSegmentIsReportedAndNoOlderVotingStateReturns(t *testing.T) {
	fileSystem := crashfs.New()
	store := openStore(t, fileSystem, smallSegmentBytes)
	requireNoError(t, errors.Join(store.AppendVotingState(getVotingState(1)), store.Sync()))
	keptSize := store.log.size
	requireNoError(t, errors.Join(store.AppendVotingState(make([]byte, smallSegmentBytes)), store.Sync(), fileSystem.SyncDirectory("data/log")))
	fileSystem = fileSystem.CrashLosingUnsynced()
	file, err := fileSystem.OpenForWriting(store.log.getSegmentPath(1))
	requireNoError(t, err)
	requireNoError(t, errors.Join(file.Truncate(keptSize), file.Sync()))
	requireVotingStateDropped(t, fileSystem)
}

func TestSnapshotAboveTheTipProvesALossAndIsKept(t *testing.T) {
	fileSystem := createSyncedLog(t, 8)
	store := openStore(t, fileSystem, smallSegmentBytes)
	requireNoError(t, errors.Join(store.SaveSnapshot(8, strings.NewReader("state")), store.Close()))
	for segment := uint32(2); segment <= store.log.segment; segment++ {
		requireNoError(t, fileSystem.Remove(store.log.getSegmentPath(segment)))
	}
	requireVotingStateDropped(t, fileSystem)
	_, err := vfs.ReadFile(fileSystem, store.getSnapshotPath(RegularSnapshot, 8)+orphanedSnapshotSuffix)
	requireNoError(t, err)
}

// requireVotingStateDropped checks that the first Open reports damage, and that no Open returns a voting state.
func requireVotingStateDropped(t *testing.T, fileSystem *crashfs.FS) {
	t.Helper()
	for openCount := range 2 {
		store := openStore(t, fileSystem, smallSegmentBytes)
		if state := store.GetVotingState(); state != nil || (openCount == 0 && store.GetDamageCount() == 0) {
			t.Fatalf("after %d earlier recoveries the voting state is %q and the damage count is %d", openCount, state, store.GetDamageCount())
		}
		requireNoError(t, store.Close())
	}
}
