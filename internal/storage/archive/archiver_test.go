package archive

import (
	"context"
	"errors"
	"io"
	"path"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestPruningFreesSpaceAndKeepsEveryHeightReadable(t *testing.T) {
	n := getTestChain().openNode(t, crashfs.New(), newFaultyBucket(), testSettings).appendHeights(testTip)
	sizeBefore := n.fileSystem.GetUsedBytes()
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	n.requireArchived()
	if size := n.fileSystem.GetUsedBytes(); size > sizeBefore*3/4 {
		t.Fatalf("the data directory has %d bytes, and had %d", size, sizeBefore)
	}
	if _, err := n.store.ReadCommit(1); !errors.Is(err, store.ErrNotFound) {
		t.Fatalf("a local read of a pruned height returned %v", err)
	}
}

func TestPruningWaitsUntilTheDerivedDataIsSynced(t *testing.T) {
	n, syncedHeight := getTestChain().openNode(t, crashfs.New(), newFaultyBucket(), testSettings).appendHeights(testTip), types.Height(0)
	n.archiver.SyncDerivedData = func(_ context.Context, lastHeight types.Height) (bool, error) { return lastHeight <= syncedHeight, nil }
	for _, syncedHeight = range []types.Height{0, 10} {
		if requireNoError(t, n.archiver.ArchiveAndPrune(t.Context())); n.store.GetPrunedHeight() != syncedHeight {
			t.Fatalf("the pruned height is %d, expected the synced height %d", n.store.GetPrunedHeight(), syncedHeight)
		}
	}
}

func TestPruningKeepsWhatIsStillNeeded(t *testing.T) {
	for name, test := range map[string]struct {
		chain         *testChain
		retainHeights uint64
		hasNoSnapshot bool
		expected      types.Height
	}{
		"no retention":       {chain: getTestChain()},
		"retention":          {chain: getTestChain(), retainHeights: 24, expected: 10},
		"huge retention":     {chain: getTestChain(), retainHeights: 1 << 63},
		"unexpired evidence": {chain: generateChain(28), retainHeights: 1, expected: 10},
		"no snapshot":        {chain: getTestChain(), retainHeights: 1, hasNoSnapshot: true},
	} {
		settings := testSettings
		settings.RetainHeights = int64(test.retainHeights)
		n := test.chain.openNode(t, crashfs.New(), nil, settings).appendHeights(testTip)
		if test.hasNoSnapshot {
			requireNoError(t, n.store.RemoveSnapshot(27))
		}
		requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
		if actual := n.store.GetPrunedHeight(); actual != test.expected || n.archiver.GetArchivedHeight() != testArchivedHeight {
			t.Errorf("%s: pruned height is %d, expected %d; archived height is %d", name, actual, test.expected, n.archiver.GetArchivedHeight())
		}
	}
}

func TestCrashAtEveryWriteLosesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	start := getTestChain().openNode(t, crashfs.New(), nil, testSettings).appendHeights(testTip)
	for crashIndex, isComplete := 1, false; !isComplete; crashIndex += getFaultStride() {
		n := start.cloneNode()
		n.fileSystem.CrashAtWrite(crashIndex)
		isComplete = n.archiver.ArchiveAndPrune(t.Context()) == nil
		for _, fileSystem := range []*crashfs.FS{n.fileSystem.Clone(), n.fileSystem.Crash(uint64(crashIndex)), n.fileSystem.CrashLosingUnsynced()} {
			restarted := n.openNode(t, fileSystem, nil, testSettings)
			restarted.requireFullHistory(testTip)
			requireNoError(t, restarted.archiver.ArchiveAndPrune(t.Context()))
			restarted.requireArchived()
		}
	}
}

func TestOutageAtEveryRequestLosesNothingAndIsNotCalledDamage(t *testing.T) {
	slowtest.SkipIfShort(t)
	start := getTestChain().openNode(t, crashfs.New(), nil, testSettings).appendHeights(testTip)
	for failureIndex, isComplete := int64(1), false; !isComplete; failureIndex += int64(getFaultStride()) {
		bucket := newFaultyBucket()
		bucket.failureIndex.Store(failureIndex)
		n := start.openNode(t, start.fileSystem.Clone(), bucket, testSettings)
		err := n.archiver.ArchiveAndPrune(t.Context())
		if isComplete = err == nil; !isComplete && (!errors.Is(err, errUnavailable) || errors.Is(err, ErrInvalid)) {
			t.Fatalf("an outage from request %d gave %v", failureIndex, err)
		}
		bucket.failureIndex.Store(0)
		n.requireFullHistory(testTip)
		requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
		n.requireArchived()
	}
}

func TestStorageThatCorruptsWritesCausesNoPruning(t *testing.T) {
	bucket := newFaultyBucket()
	bucket.corruptsWrites = true
	n := getTestChain().openNode(t, crashfs.New(), bucket, testSettings).appendHeights(testTip)
	requireInvalidHeight(t, n.archiver.ArchiveAndPrune(t.Context()), 1)
	if n.store.GetPrunedHeight()+n.archiver.GetArchivedHeight() != 0 {
		t.Fatal("an unreadable segment was recorded or pruned")
	}
	bucket.corruptsWrites = false
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	n.requireArchived()
}

func TestObjectsDamagedAfterArchivingAreRewrittenBeforePruning(t *testing.T) {
	settings := testSettings
	settings.RetainHeights = 0
	n := getTestChain().openNode(t, crashfs.New(), nil, settings).appendHeights(testTip)
	requireNoError(t, errors.Join(n.archiver.ArchiveAndPrune(t.Context()),
		n.fileSystem.CorruptByte("archive/"+getSegmentName(store.Range{First: 1, Last: 10}), 100),
		n.fileSystem.Remove("archive/"+getSegmentName(store.Range{First: 11, Last: 20})),
		n.fileSystem.CorruptByte("archive/"+getEpochProofName(1), 50), n.fileSystem.Remove("archive/"+accountsName)))
	n = n.cloneNode()
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	n.requireArchived()
}

func TestLostManifestIsRebuiltAndAForeignOneIsRefused(t *testing.T) {
	n := createArchivedNode(t, nil)
	requireNoError(t, n.fileSystem.Remove("archive/"+manifestName))
	n = n.cloneNode()
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	n.requireArchived()

	other := generateChain(28).openNode(t, crashfs.New(), n.bucket, testSettings).appendHeights(testTip)
	if err := other.archiver.ArchiveAndPrune(t.Context()); !errors.Is(err, ErrInvalid) {
		t.Fatalf("archiving to the archive of another chain returned %v", err)
	}
	n.requireArchived()
}

func TestArchiverWaitsForBackfill(t *testing.T) {
	n := getTestChain().openNode(t, crashfs.New(), nil, testSettings).appendHeights(12)
	requireNoError(t, n.store.ResetTip(n.heights[14].Commit))
	requireNoError(t, n.appendHeights(testTip).archiver.ArchiveAndPrune(t.Context()))
	if height := n.archiver.GetArchivedHeight(); height != 10 {
		t.Fatalf("archived height is %d, expected 10", height)
	}
	requireNoError(t, errors.Join(n.store.Backfill(&n.heights[14].Committed), n.store.Backfill(&n.heights[13].Committed)))
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	n.requireArchived()
}

func TestRunRetriesAndCollectsMissingConfirms(t *testing.T) {
	bucket := newFaultyBucket()
	bucket.failureIndex.Store(1)
	n := getTestChain().openNode(t, crashfs.New(), bucket, testSettings).appendHeights(testTip)
	n.archiver.RequestConfirm = func(height types.Height) {
		result := n.heights[height].Result
		statement := result.View.Context.GetConfirmStatement(&result.NextView.Context)
		if err := n.store.AppendConfirm(height, chaintest.SignStatement(result.View, statement, 1, 2, 3).Aggregate); err != nil {
			t.Error(err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	go func() {
		defer cancel()
		for n.archiver.GetArchivedHeight() < testArchivedHeight && wait.ForDelay(ctx, time.Millisecond) == nil {
			if n.archiver.GetFailureCount() > 0 {
				bucket.failureIndex.Store(0)
			}
		}
	}()
	n.archiver.Run(ctx)
	if confirm, err := NewReader(t.Context(), bucket, n.ChainID, n.LightClient).ReadConfirm(unconfirmedHeight); confirm == nil {
		t.Fatalf("height %d has no archived confirm; error %v", unconfirmedHeight, err)
	}
}

// mountPoint is a location whose content can be exchanged.
type mountPoint struct{ Bucket }

func TestLateMountLosesNeitherSnapshotsNorHeights(t *testing.T) {
	for _, hasArchivedHere := range []bool{false, true} {
		n := getTestChain().openNode(t, crashfs.New(), nil, testSettings).appendHeights(16)
		requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
		if !hasArchivedHere {
			requireNoError(t, n.fileSystem.Remove("data/"+locationFileName))
		}
		mounted, location := n.bucket, &mountPoint{DirectoryBucket{FileSystem: crashfs.New(), Path: "empty"}}
		n.archiver = NewArchiver(n.archiver.ArchiverConfig)
		n.archiver.Bucket = location
		if err := n.archiver.loadManifest(t.Context()); (err != nil) != hasArchivedHere {
			t.Fatalf("reading the empty mount point returned %v", err)
		}
		location.Bucket = mounted
		if err := n.appendHeights(testTip).archiver.ArchiveAndPrune(t.Context()); err != nil {
			if !errors.Is(err, errManifestChanged) {
				t.Fatal(err)
			}
			requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
		}
		if manifest := chaintest.Must(ReadManifest(t.Context(), mounted, n.ChainID)); len(manifest.Snapshots) != 2 || manifest.LastHeight != 40 {
			t.Errorf("the manifest is %+v, expected both snapshots and 40 heights", manifest)
		}
	}
}

// snapshotObservingBucket calls onSnapshot before it writes a snapshot.
type snapshotObservingBucket struct {
	Bucket
	onSnapshot func()
}

func (b *snapshotObservingBucket) WriteObject(ctx context.Context, name string, mode WriteMode, writeContent func(io.Writer) error) error {
	if path.Dir(name) == path.Dir(getSnapshotName(1)) {
		b.onSnapshot()
	}
	return b.Bucket.WriteObject(ctx, name, mode, writeContent)
}

func TestSnapshotsDoNotStarveSegments(t *testing.T) {
	fileSystem := crashfs.New()
	bucket := &snapshotObservingBucket{Bucket: DirectoryBucket{FileSystem: fileSystem, Path: "archive"}}
	n := getTestChain().openNode(t, fileSystem, bucket, testSettings).appendHeights(22)
	var archivedHeights []types.Height
	bucket.onSnapshot = func() { // The next snapshot becomes due during the upload.
		archivedHeights = append(archivedHeights, n.appendHeights(testTip).archiver.GetArchivedHeight())
	}
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	if snapshots := n.archiver.manifest.Snapshots; len(archivedHeights) != 2 || archivedHeights[1] < snapshots[0].Height {
		t.Fatalf("snapshots were written at the archived heights %v, expected the second at %d or above", archivedHeights, snapshots[0].Height)
	}
}

func TestSuspendedWriterWritesNoSegmentAndPrunesNothing(t *testing.T) {
	n, isSuspended := getTestChain().openNode(t, crashfs.New(), nil, testSettings).appendHeights(testTip), true
	n.archiver.IsSuspended, n.archiver.Scrub = func() bool { return isSuspended }, ScrubSchedule{BytesPerSecond: 1 << 20}
	n.runFor(t, 10*time.Second)
	if segments, err := listSegments(t.Context(), n.bucket); err != nil || len(segments) > 0 {
		t.Fatalf("the segments are %v and the error %v, expected none", segments, err)
	}
	n.requirePrunedHeight(0)
	isSuspended = false
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	n.requireArchived()
}
