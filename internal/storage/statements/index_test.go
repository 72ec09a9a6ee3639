package statements

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestAnswersEqualAPlainMapWhileFilesAreWrittenAndMerged(t *testing.T) {
	h, disk := newTestHistory(t, 1), crashfs.New()
	x := h.loadIndex(disk)
	for range 150 {
		h.commitHeights(x, 1)
		h.check(h.compareAccounts(x, 1))
	}
	if first := x.files[0]; len(x.files) > 8 || len(disk.ListFiles()) != len(x.files) || x.getTier(first) < 3 || first.accounts.depth < 3 {
		t.Errorf("the files are %q, the first of tier %d and depth %d; expected few, and at least 3 and 3", disk.ListFiles(), x.getTier(first), first.accounts.depth)
	}
}

func TestCrashAtAnyWriteGivesNoWrongAnswerAndIsRepaired(t *testing.T) {
	slowtest.SkipIfShort(t)
	h := newTestHistory(t, 2)
	h.commitHeights(nil, 40)
	for writeCount := 1; ; writeCount++ {
		disk := crashfs.New()
		disk.CrashAtWrite(writeCount)
		// The first half is backfilled, and the live buffer reads the second from the log.
		x := h.loadIndex(disk)
		x.live.reset(21)
		for _, generated := range h.heights[20:] {
			x.HandleCommit(generated.Result)
			_ = runSteps(x) // The disk reports the crash.
		}
		if !disk.IsCrashed() {
			if writeCount < 50 {
				t.Errorf("the run has only %d writes", writeCount)
			}
			return
		}
		for _, restarted := range []*crashfs.FS{disk.Clone(), disk.Crash(uint64(writeCount))} {
			x = h.loadIndex(restarted)
			h.check(x.verifyFiles())
			_ = h.compareAccounts(x, 1) // Any answer must be right.
			h.check(errors.Join(runSteps(x), h.compareAccounts(x, 1)))
			if len(restarted.ListFiles()) != len(x.files) {
				t.Fatalf("after a crash at write %d, the files are %q, of which %d are in use", writeCount, restarted.ListFiles(), len(x.files))
			}
		}
	}
}

func TestEveryDamagedByteIsRefusedAndRebuilt(t *testing.T) {
	slowtest.SkipIfShort(t)
	h, intact := newTestHistory(t, 3), crashfs.New()
	h.commitHeights(nil, 2)
	h.check(runSteps(h.loadIndex(intact)))
	for _, path := range intact.ListFiles() {
		for offset := range int64(len(chaintest.Must(vfs.ReadFile(intact, path)))) {
			disk := intact.Clone()
			h.check(disk.CorruptByte(path, offset))
			x := h.loadIndex(disk)
			h.check(x.verifyFiles())
			for height := range h.GetHeight() {
				x.FindBlockTime(height + 1)
			}
			_ = h.compareAccounts(x, 1) // The damage may be in a page that no account needs.
			h.check(errors.Join(runSteps(x), h.compareAccounts(x, 1)))
			if slices.Contains(disk.ListFiles(), path) {
				t.Fatalf("%s with damage at byte %d was not replaced", path, offset)
			}
		}
	}
}

func TestTruncatedOrMissingFileIsAGap(t *testing.T) {
	h, intact := newTestHistory(t, 4), crashfs.New()
	h.commitHeights(nil, 40)
	h.check(runSteps(h.loadIndex(intact)))
	for _, path := range intact.ListFiles() {
		data := chaintest.Must(vfs.ReadFile(intact, path))
		for _, length := range []int{-1, 0, 3, len(data) / 2, len(data) - 1} {
			disk := intact.Clone()
			if h.check(disk.Remove(path)); length >= 0 {
				h.check(vfs.WriteFileAtomically(disk, path, data[:length]))
			}
			x := h.loadIndex(disk)
			h.check(x.verifyFiles())
			h.expectError(h.compareAccounts(x, 1), ErrPending)
			h.check(errors.Join(runSteps(x), h.compareAccounts(x, 1)))
		}
	}
}

func TestMergeCopiesNoDamage(t *testing.T) {
	h, disk := newTestHistory(t, 5), crashfs.New()
	x := h.loadIndex(disk)
	h.commitHeights(x, 6)
	h.check(disk.CorruptByte(x.files[0].path, 1))
	h.commitHeights(nil, 40)
	x.HandleCommit(h.heights[45].Result)
	h.expectError(runSteps(x), ErrPending)
	h.check(errors.Join(runSteps(x), h.compareAccounts(x, 1)))
}

func TestFullDiskDelaysOnlyTheHeightsThatItCouldNotStore(t *testing.T) {
	h, disk := newTestHistory(t, 6), crashfs.New()
	x := h.loadIndex(disk)
	h.commitHeights(x, 20)
	disk.SetCapacity(disk.GetUsedBytes() + 10)
	h.commitHeights(nil, 10)
	x.HandleCommit(h.heights[29].Result)
	h.expectError(runSteps(x), syscall.ENOSPC)
	h.expectError(h.compareAccounts(x, 1), ErrPending)
	h.check(h.compareAccount(x, 0, x.files[0].heights))
	disk.SetCapacity(0)
	h.check(errors.Join(runSteps(x), h.compareAccounts(x, 1)))

	x.config.GetAvailableDiskBytes = func() uint64 { return 1 }
	fileCount := len(x.files)
	if h.commitHeights(x, 60); len(x.files) < fileCount+10 {
		t.Errorf("%d files became %d, expected no merge without free space", fileCount, len(x.files))
	}
}

func TestAddedFirmIsBackfilledWhileTheOthersStayAvailable(t *testing.T) {
	h, disk := newTestHistory(t, 7), crashfs.New()
	h.omittedFirms.Store(0b0110)
	x, all := h.loadIndex(disk), store.Range{First: 1, Last: 51}
	h.commitHeights(x, 51)
	h.check(h.compareAccounts(x, 1))
	h.expectError(h.compareAccount(x, 1, all), ErrNotKept)
	h.omittedFirms.Store(0b0100)
	_ = h.compareAccounts(x, 1) // The live buffer lacks the firm too.
	chaintest.Must(x.addNextCommit(t.Context()))
	for x.CountPendingHeights() > 0 {
		h.expectError(h.compareAccount(x, 1, all), ErrPending)
		h.check(h.compareAccount(x, 0, all))
		chaintest.Must(x.backfillHeights(t.Context()))
		chaintest.Must(x.compactFiles(t.Context()))
	}
	h.check(errors.Join(runSteps(x), h.compareAccounts(x, 1)))
	if slices.ContainsFunc(x.files, func(f *file) bool { return slices.Contains(f.omittedFirms, 1) }) {
		t.Errorf("a file without firm 1 remains among %q", disk.ListFiles())
	}
}

// Rows are skipped only after the first chunk of a block has shown which firms are omitted.
func TestLargeBlocksKeepTheCreditsFromOmittedFirms(t *testing.T) {
	h := newTestHistory(t, 7)
	h.extraBatchCount = filterChunkLength
	h.omittedFirms.Store(0b0110)
	x := h.loadIndex(crashfs.New())
	h.commitHeights(x, 4)
	h.check(h.compareAccounts(x, 1))
	h.expectError(h.compareAccount(x, 1, store.Range{First: 1, Last: 4}), ErrNotKept)
}

func TestPrunedIndexStaysBounded(t *testing.T) {
	h, disk := newTestHistory(t, 8), crashfs.New()
	h.isPruned = true
	x := h.loadIndex(disk)
	const retainedCount = 40
	h.commitHeights(x, retainedCount)
	for range 60 {
		h.commitHeights(x, 5)
		prunedHeight := h.GetHeight() - retainedCount
		h.pruneLog(prunedHeight, func(height types.Height) error {
			t.Errorf("height %d was read from the archive", height)
			return store.ErrNotFound
		})
		h.check(errors.Join(runSteps(x), h.compareAccounts(x, prunedHeight+1)))
		h.expectError(h.compareAccount(x, 0, store.Range{First: prunedHeight, Last: h.GetHeight()}), ErrNotKept)
		if first := x.files[0].heights.First; first+retainedCount < prunedHeight || len(disk.ListFiles()) != len(x.files) {
			t.Fatalf("with the log pruned to height %d, the files are %q", prunedHeight, disk.ListFiles())
		}
	}
}

func TestUnprunedIndexIsRebuiltFromTheArchiveAndThenNeedsNone(t *testing.T) {
	h, disk := newTestHistory(t, 9), crashfs.New()
	h.commitHeights(nil, 60)
	var unreadableHeight atomic.Uint64
	unreadableHeight.Store(20)
	h.pruneLog(50, func(height types.Height) error {
		if uint64(height) == unreadableHeight.Load() {
			return syscall.EIO
		}
		return nil
	})
	x := h.loadIndex(disk)
	h.expectError(runSteps(x), syscall.EIO)
	h.check(errors.Join(runSteps(x), h.compareAccounts(x, 21), h.compareAccount(x, 0, store.Range{First: 1, Last: 19})))
	h.expectError(h.compareAccounts(x, 1), ErrPending)
	unreadableHeight.Store(0)
	h.check(errors.Join(runSteps(x), h.compareAccounts(x, 1)))

	h.pruneLog(50, func(types.Height) error { return syscall.EIO })
	x = h.loadIndex(disk)
	h.check(errors.Join(runSteps(x), h.compareAccounts(x, 1)))
}

func TestFilesOfAnotherBranchAreNeverRead(t *testing.T) {
	lost, disk := newTestHistory(t, 10), crashfs.New()
	lost.commitHeights(lost.loadIndex(disk), 40)
	h := newTestHistory(t, 11)
	x := h.loadIndex(disk)
	for range 45 {
		h.commitHeights(x, 1)
		h.check(h.compareAccounts(x, 1))
	}
	if slices.ContainsFunc(x.files, func(f *file) bool { return !f.isVerified.Load() }) {
		t.Errorf("a file of the other branch remains among %q", disk.ListFiles())
	}
}

func TestFilesThatOutliveTheirLogAreUsedAgainAndMergeWithOverlappingOnes(t *testing.T) {
	slowtest.SkipIfShort(t)
	for heightCount := 10; heightCount < 60; heightCount += 7 {
		lost, disk := newTestHistory(t, 12), crashfs.New()
		lost.commitHeights(nil, heightCount)
		lost.check(runSteps(lost.loadIndex(disk)))
		h := newTestHistory(t, 12)
		x := h.loadIndex(disk)
		for range heightCount + 30 {
			h.commitHeights(x, 1)
			h.check(h.compareAccounts(x, 1))
		}
	}
}

func TestHeightsThatTheStoreLacksAreRefused(t *testing.T) {
	h := newTestHistory(t, 13)
	x := h.loadIndex(crashfs.New())
	h.commitHeights(x, 4)
	for range 3 {
		h.generateHeight()
	}
	h.check(h.store.ResetTip(h.heights[6].Commit))
	h.commitHeights(x, 4)
	h.check(h.compareAccounts(x, 8))
	h.expectError(h.compareAccounts(x, 7), ErrNotKept)
	h.expectError(x.WaitUntilCovered(t.Context(), 0, store.Range{First: 1, Last: 11}), ErrNotKept)
}

func TestWorkersServeConcurrentReadersAndCloseSavesEverything(t *testing.T) {
	h, disk := newTestHistory(t, 14), crashfs.New()
	const heightCount = 200
	for range heightCount {
		h.generateHeight()
	}
	x := h.loadIndex(disk)
	x.startWorkers()
	var committer sync.WaitGroup
	committer.Go(func() {
		for _, generated := range h.heights {
			if err := generated.AppendTo(h.store); err != nil {
				t.Error(err)
			}
			x.HandleCommit(generated.Result)
		}
	})
	for heights := (store.Range{First: 1, Last: 1}); heights.Last <= heightCount; heights.Last++ {
		h.check(x.WaitUntilCovered(t.Context(), types.FirmID(heights.Last%4), heights))
		h.check(h.compareAccount(x, types.AccountID(heights.Last%testAccountCount), heights))
	}
	committer.Wait()
	h.check(x.Close())
	x = h.loadIndex(disk.CrashLosingUnsynced())
	h.check(errors.Join(x.verifyFiles(), h.compareAccounts(x, 1)))
}

func TestFlushedHeightsSurviveAPowerLoss(t *testing.T) {
	h, disk := newTestHistory(t, 15), crashfs.New()
	x := h.loadIndex(disk)
	h.commitHeights(x, 1)
	x.startWorkers()
	defer x.Close()
	h.check(x.FlushThrough(t.Context(), 1))
	restarted := h.loadIndex(disk.Clone().CrashLosingUnsynced())
	h.check(errors.Join(restarted.verifyFiles(), h.compareAccounts(restarted, 1)))
}
