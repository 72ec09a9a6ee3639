package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

var (
	firstSegment  = store.Range{First: 1, Last: 10}
	secondSegment = store.Range{First: 11, Last: 20}
)

// getOtherBranch returns a certified history of the test chain that differs from height 2 on.
var getOtherBranch = sync.OnceValue(func() *testChain {
	other := &testChain{
		Generator: historygen.New(historygen.Options{Parameters: getTestChain().Genesis.Parameters}), heights: []*historygen.Height{nil},
	}
	for height := 1; height <= int(testTip); height++ {
		other.heights = append(other.heights, other.CommitBatches(other.GenerateBatches(height%2, 3)...))
	}
	return other
})

func getSegmentPath(heights store.Range) string { return "archive/" + getSegmentName(heights) }

// connectPeers lets the archiver fetch from each of chains in turn.
func (n *testNode) connectPeers(chains ...*testChain) *testNode {
	var callCount atomic.Int64
	n.archiver.FetchBlock = func(_ context.Context, height types.Height) (*store.Committed, error) {
		return &chains[int(callCount.Add(1))%len(chains)].heights[height].Committed, nil
	}
	return n
}

func (n *testNode) requireLostHeights(expected ...store.Range) {
	n.t.Helper()
	if lost := n.archiver.ListLostHeights(); !slices.Equal(lost, expected) {
		n.t.Fatalf("lost heights are %v, expected %v", lost, expected)
	}
}

// runFor runs the archiver for duration of simulated time.
func (n *testNode) runFor(t *testing.T, duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		n.archiver.Run(ctx)
	})
}

func (n *testNode) copyObjectFrom(source *testNode, path string) {
	requireNoError(n.t, vfs.WriteFileAtomically(n.fileSystem, path, chaintest.Must(vfs.ReadFile(source.fileSystem, path))))
}

func TestFailedReadOfAPrunedHeightIsReportedAndRepairedFromPeers(t *testing.T) {
	n := createArchivedNode(t, nil)
	requireNoError(t, n.fileSystem.CorruptByte(getSegmentPath(secondSegment), 40))
	if _, err := n.store.GetFullHistory().ReadCommitted(11); !errors.Is(err, store.ErrDamaged) {
		t.Fatalf("the read returned %v, expected ErrDamaged", err)
	}
	for range 2 {
		if err := n.archiver.ArchiveAndPrune(t.Context()); err == nil || n.store.GetDamageCount() != 1 {
			t.Fatalf("without peers, the error is %v and the damage count %d, expected an error and 1", err, n.store.GetDamageCount())
		}
	}
	n.requireLostHeights(secondSegment)
	requireNoError(t, n.connectPeers(getOtherBranch(), n.testChain, n.testChain).archiver.ArchiveAndPrune(t.Context()))
	n.requireLostHeights()
	n.requireArchived()
}

func TestSegmentThatNoPeerHasDelaysNeitherOtherRepairsNorArchiving(t *testing.T) {
	n := getTestChain().openNode(t, crashfs.New(), nil, testSettings)
	requireNoError(t, n.appendHeights(33).archiver.ArchiveAndPrune(t.Context()))
	requireNoError(t, errors.Join(n.fileSystem.Remove(getSegmentPath(firstSegment)), n.fileSystem.Remove(getSegmentPath(secondSegment))))
	n.appendHeights(testTip).archiver.Scrub = ScrubSchedule{BytesPerSecond: 1 << 20, PassInterval: time.Hour}
	n.archiver.FetchBlock = func(_ context.Context, height types.Height) (*store.Committed, error) {
		if time.Sleep(time.Second); firstSegment.Contains(height) {
			return nil, errUnavailable
		}
		return &n.heights[height].Committed, nil
	}
	n.runFor(t, 10*time.Minute)
	if n.requireLostHeights(firstSegment); n.archiver.GetArchivedHeight() != testArchivedHeight || n.archiver.GetFailureCount() == 0 {
		t.Fatalf("archived height is %d after %d failures", n.archiver.GetArchivedHeight(), n.archiver.GetFailureCount())
	}
}

func TestScrubRepairsObjectsThatNobodyReads(t *testing.T) {
	n := createArchivedNode(t, nil).cloneNode()
	requireNoError(t, errors.Join(n.fileSystem.CorruptByte(getSegmentPath(firstSegment), 40), n.fileSystem.Remove(getSegmentPath(secondSegment)),
		n.fileSystem.CorruptByte("archive/"+getEpochProofName(1), 50), n.fileSystem.CorruptByte("archive/"+getSnapshotName(15), 200)))
	n.connectPeers(n.testChain).archiver.Scrub = ScrubSchedule{BytesPerSecond: 1 << 20, StartDelay: time.Minute, PassInterval: time.Hour}
	n.runFor(t, 2*time.Minute)
	if n.requireArchived(); n.store.GetDamageCount() != 4 {
		t.Fatalf("the damage count is %d, expected 4", n.store.GetDamageCount())
	}
}

func TestUnmountedArchiveIsLostButNotRepaired(t *testing.T) {
	location := &mountPoint{DirectoryBucket{FileSystem: crashfs.New(), Path: "archive"}}
	n := createArchivedNode(t, location).connectPeers(getTestChain())
	mounted, emptyFileSystem := location.Bucket, crashfs.New()
	location.Bucket = DirectoryBucket{FileSystem: emptyFileSystem, Path: "archive"}
	_, readErr := n.store.GetFullHistory().ReadCommitted(1)
	err := errors.Join(n.archiver.ArchiveAndPrune(t.Context()), n.archiver.ArchiveAndPrune(t.Context()))
	if readErr == nil || !errors.Is(err, errEmptyLocation) || len(emptyFileSystem.ListFiles()) > 0 {
		t.Fatalf("errors are %v and %v, and the mount point has %v", readErr, err, emptyFileSystem.ListFiles())
	}
	n.requireLostHeights(store.Range{First: 1, Last: testPrunedHeight})
	location.Bucket = mounted
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	n.requireLostHeights()
}

func TestNewArchiveOfAPrunedNodeIsFilledFromPeers(t *testing.T) {
	for _, segmentHeights := range []uint64{10, 8} {
		n, settings := createArchivedNode(t, nil), testSettings
		settings.Location, settings.SegmentHeights = "new", segmentHeights
		n = n.openNode(t, n.fileSystem.Clone(), DirectoryBucket{FileSystem: crashfs.New(), Path: "new"}, settings)
		if n.archiver.ArchiveAndPrune(t.Context()) == nil {
			t.Fatal("archiving without peers succeeded")
		}
		n.requireLostHeights(store.Range{First: 1, Last: testPrunedHeight})
		requireNoError(t, n.connectPeers(n.testChain).archiver.ArchiveAndPrune(t.Context()))
		n.requireLostHeights()
		n.requireFullHistory(testTip)
		chaintest.Must(Verify(t.Context(), n.getSource(), VerifyOptions{ToHeight: testArchivedHeight}))
	}
}

func TestLostManifestIsRebuiltFromTheNamesOfTheObjects(t *testing.T) {
	source, settings := createArchivedNode(t, nil), testSettings
	expected := chaintest.Must(ReadManifest(t.Context(), source.bucket, source.ChainID))
	settings.SegmentHeights = 25
	for name, loseManifest := range map[string]func(*testNode) error{
		"missing": func(n *testNode) error { return n.fileSystem.Remove("archive/" + manifestName) },
		"damaged": func(n *testNode) error { return n.fileSystem.CorruptByte("archive/"+manifestName, 60) },
		"empty, of another length": func(n *testNode) error {
			return writeManifest(t.Context(), n.bucket, ReplaceObject, Manifest{Version: formatVersion, ChainID: n.ChainID, SegmentHeights: 25})
		},
	} {
		n := source.openNode(t, source.fileSystem.Clone(), nil, settings)
		requireNoError(t, errors.Join(loseManifest(n), n.archiver.ArchiveAndPrune(t.Context())))
		if actual := chaintest.Must(ReadManifest(t.Context(), n.bucket, n.ChainID)); actual.Checksum != expected.Checksum {
			t.Fatalf("%s: the manifest is %+v, expected %+v", name, actual, expected)
		}
		n.requireArchived()
	}
}

func TestManifestOfALaterVersionIsNotReplaced(t *testing.T) {
	n := createArchivedNode(t, nil).cloneNode()
	content := fmt.Sprintf(`{"new_member": 1, "version": %d}`, upgradedManifestVersion+1)
	requireNoError(t, writeSmallObject(t.Context(), n.bucket, manifestName, ReplaceObject, []byte(content)))
	if err := n.archiver.ArchiveAndPrune(t.Context()); err == nil || string(chaintest.Must(readSmallObject(t.Context(), n.bucket, manifestName))) != content {
		t.Fatalf("the error is %v, or the manifest was replaced", err)
	}
}

func TestPruningFirstArchivesAConfirmThatWasCollectedLater(t *testing.T) {
	settings := testSettings
	settings.RetainHeights = 0
	n := getTestChain().openNode(t, crashfs.New(), nil, settings).appendHeights(testTip)
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	result := n.heights[unconfirmedHeight].Result
	confirm := chaintest.SignStatement(result.View, result.View.Context.GetConfirmStatement(&result.NextView.Context), 1, 2, 3).Aggregate
	requireNoError(t, errors.Join(n.store.AppendConfirm(unconfirmedHeight, confirm), n.store.Sync()))
	n = n.cloneNode()
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	archived, err := n.store.GetFullHistory().ReadConfirm(unconfirmedHeight)
	if archived == nil || n.store.GetPrunedHeight() != testPrunedHeight || n.store.GetDamageCount() != 0 {
		t.Fatalf("the confirm is %v (%v), the pruned height %d and the damage count %d", archived, err, n.store.GetPrunedHeight(), n.store.GetDamageCount())
	}
}

func createArchiveOfOtherBranch(t *testing.T) *testNode {
	other := getOtherBranch().openNode(t, crashfs.New(), nil, testSettings).appendHeights(25)
	requireNoError(t, other.archiver.ArchiveAndPrune(t.Context()))
	return other
}

func TestArchiveOfAnotherBranchIsNeitherUsedNorChanged(t *testing.T) {
	other := createArchiveOfOtherBranch(t)
	sizeBefore := other.fileSystem.GetUsedBytes()
	n := getTestChain().openNode(t, crashfs.New(), other.bucket, testSettings).appendHeights(testTip)
	var foreign *verify.CommitProof
	n.archiver.OnForeignCommit = func(commit *verify.CommitProof) { foreign = commit }
	err := n.archiver.ArchiveAndPrune(t.Context())
	if !isOtherBranch(err) || !n.archiver.HasOtherBranch() || foreign == nil || n.store.GetPrunedHeight()+n.archiver.GetArchivedHeight() != 0 {
		t.Fatalf("the error is %v, the reported commit %v and the pruned height %d", err, foreign, n.store.GetPrunedHeight())
	}
	if other.fileSystem.GetUsedBytes() != sizeBefore {
		t.Fatal("the archive was changed")
	}
	if _, err := Restore(t.Context(), n.getSource(), n.store, 0, discardLogger); !isOtherBranch(err) {
		t.Fatalf("Restore returned %v", err)
	}
}

func TestNodeWithAGapDoesNotPruneBeforeItCanCompareItsArchive(t *testing.T) {
	n := getTestChain().openNode(t, crashfs.New(), createArchiveOfOtherBranch(t).bucket, testSettings)
	requireNoError(t, n.store.ResetTip(n.heights[26].Commit))
	if requireNoError(t, n.appendHeights(testTip).archiver.ArchiveAndPrune(t.Context())); n.store.GetPrunedHeight() != 0 {
		t.Fatalf("the pruned height is %d", n.store.GetPrunedHeight())
	}
}

func TestPrunedSegmentThatWasReplacedByAnotherBranchIsNotServed(t *testing.T) {
	other := createArchiveOfOtherBranch(t)
	for _, hasLostHashes := range []bool{false, true} {
		n := createArchivedNode(t, nil)
		if hasLostHashes { // As after an upgrade or a restore. The scrub derives them again.
			requireNoError(t, n.fileSystem.Remove("data/pruned-contexts"))
			n.archiver.Scrub = ScrubSchedule{BytesPerSecond: 1 << 20, PassInterval: time.Minute}
			n.runFor(t, 90*time.Second)
		}
		n = n.openNode(t, n.fileSystem.CrashLosingUnsynced(), nil, testSettings).connectPeers(n.testChain)
		n.copyObjectFrom(other, getSegmentPath(firstSegment))
		if _, err := n.store.GetFullHistory().ReadCommitted(5); !isOtherBranch(err) {
			t.Fatalf("the read returned %v", err)
		}
		if err := n.archiver.ArchiveAndPrune(t.Context()); !isOtherBranch(err) || !n.archiver.HasOtherBranch() {
			t.Fatalf("archiving returned %v", err)
		}
		requireNoError(t, errors.Join(n.fileSystem.Remove(getSegmentPath(firstSegment)), n.archiver.ArchiveAndPrune(t.Context())))
		if n.requireArchived(); n.archiver.HasOtherBranch() {
			t.Fatal("the alarm has outlasted the repair")
		}
	}
}

func TestRestoredNodeServesNoOtherBranchBeforeItsFirstScrub(t *testing.T) {
	source := createArchivedNode(t, nil)
	n := source.openNode(t, crashfs.New(), source.bucket, testSettings)
	n.requireRestored(5, 27)
	source.copyObjectFrom(createArchiveOfOtherBranch(t), getSegmentPath(firstSegment))
	n.archiver.FindBlockHash = func(height types.Height) types.Hash { return n.heights[height].Header.GetHash() }
	reader := n.archiver.NewReader(t.Context())
	chaintest.Must(reader.ReadCommitted(11))
	if _, err := reader.ReadCommitted(5); !isOtherBranch(err) {
		t.Fatalf("the read returned %v", err)
	}
}

func TestGapThatBackfillDoesNotCloseIsAFailure(t *testing.T) {
	n := getTestChain().openNode(t, crashfs.New(), nil, testSettings).appendHeights(12)
	requireNoError(t, n.store.ResetTip(n.heights[14].Commit))
	if n.appendHeights(testTip).runFor(t, 2*backfillTimeout); n.archiver.GetFailureCount() == 0 {
		t.Fatal("no failure was counted")
	}
}

func TestRestoreRebuildsTheSnapshotOfAPrunedStore(t *testing.T) {
	settings := testSettings
	settings.SnapshotIntervalHeights = 1000
	source := getTestChain().openNode(t, crashfs.New(), nil, settings).appendHeights(testTip)
	requireNoError(t, source.archiver.ArchiveAndPrune(t.Context()))
	damaged, lost := source.cloneNode(), source.cloneNode()
	requireNoError(t, errors.Join(damaged.fileSystem.CorruptByte("data/snapshots/0000000000000027.snapshot", 200), lost.store.RemoveSnapshot(27)))
	for n, expectedHeight := range map[*testNode]types.Height{damaged: 27, lost: testPrunedHeight + 1} {
		report := chaintest.Must(Restore(t.Context(), n.getSource(), n.store, 5, discardLogger))
		if report.SnapshotHeight != expectedHeight {
			t.Fatalf("the report is %+v, expected a snapshot of height %d", report, expectedHeight)
		}
		snapshots := history.StoredSnapshots{Store: n.store, Genesis: n.Genesis, Scheme: n.Scheme}
		chaintest.Must(snapshots.ReadSnapshot(t.Context(), n.heights[expectedHeight].NextContext))
	}
	n := source.cloneNode()
	requireNoError(t, errors.Join(n.store.RemoveSnapshot(27), n.fileSystem.Remove(getSegmentPath(firstSegment))))
	if _, err := Restore(t.Context(), n.getSource(), n.store, 5, discardLogger); err == nil {
		t.Fatal("Restore succeeded although nothing leads to the log")
	}
}

func TestRestoreNeedsNoManifest(t *testing.T) {
	source := createArchivedNode(t, nil)
	requireNoError(t, source.fileSystem.Remove("archive/"+manifestName))
	source.openNode(t, crashfs.New(), source.bucket, testSettings).requireRestored(0, 27)
}
