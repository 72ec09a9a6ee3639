package archive

import (
	"errors"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
)

func (n *testNode) rebuildFrom(sources ...*testNode) (RebuildReport, error) {
	var opened []Source
	for _, source := range sources {
		opened = append(opened, Source{Bucket: source.bucket, Genesis: n.Genesis, Scheme: n.Scheme})
	}
	return Rebuild(n.t.Context(), n.getSource(), opened, discardLogger, func(RebuildReport) {})
}

func (c *testChain) createArchiveWithSegmentHeights(t *testing.T, segmentHeights uint64) *testNode {
	settings := testSettings
	settings.SegmentHeights = segmentHeights
	n := c.openNode(t, crashfs.New(), nil, settings).appendHeights(testTip)
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	return n
}

func TestLostArchiveIsRebuiltFromDamagedOthersWhileItsWriterWaits(t *testing.T) {
	bucket := newFaultyBucket()
	n := createArchivedNode(t, bucket)
	bucket.Bucket = DirectoryBucket{FileSystem: crashfs.New(), Path: "archive"}
	first, second := createArchivedNode(t, nil), n.createArchiveWithSegmentHeights(t, 7)
	requireNoError(t, errors.Join(
		first.fileSystem.CorruptByte(getSegmentPath(secondSegment), 40), first.fileSystem.Remove("archive/"+getEpochProofName(1)),
		first.fileSystem.CorruptByte("archive/"+getSnapshotName(15), 200), first.fileSystem.CorruptByte("archive/"+accountsName, 20),
		second.fileSystem.Remove(getSegmentPath(store.Range{First: 1, Last: 7}))))

	if report, err := n.rebuildFrom(first); err == nil || report.LastHeight != firstSegment.Last {
		t.Fatalf("with one damaged source the report is %+v and the error %v", report, err)
	}
	n.archiver.isManifestStale = true
	if err := n.archiver.ArchiveAndPrune(t.Context()); !errors.Is(err, errEmptyLocation) {
		t.Fatalf("during the rebuild the writer returned %v", err)
	}
	expected := RebuildReport{
		LastHeight: testArchivedHeight, TargetHeight: testArchivedHeight, LastBlockHash: n.heights[testArchivedHeight].Header.GetHash(),
		IntactSegmentCount: 1, WrittenSegmentCount: 3, SnapshotCount: 1,
	}
	if report, err := n.rebuildFrom(first, second); err != nil || report != expected {
		t.Fatalf("the report is %+v and the error %v, expected %+v", report, err, expected)
	}
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	n.requireLostHeights()
	n.requireArchived()
}

func TestRebuildContinuesAfterAFailureAtAnyRequest(t *testing.T) {
	source := createArchivedNode(t, nil)
	for failureIndex := int64(1); ; failureIndex += 3 * int64(getFaultStride()) {
		bucket := newFaultyBucket()
		bucket.failureIndex.Store(failureIndex)
		n := source.openNode(t, crashfs.New(), bucket, testSettings)
		_, firstErr := n.rebuildFrom(source)
		bucket.failureIndex.Store(0)
		if firstErr != nil {
			chaintest.Must(n.rebuildFrom(source))
		}
		if report := chaintest.Must(Verify(t.Context(), n.getSource(), VerifyOptions{})); report.LastHeight != testArchivedHeight || report.SnapshotCount != 2 {
			t.Fatalf("after a failure at request %d the report is %+v", failureIndex, report)
		}
		if firstErr == nil {
			return
		}
	}
}

func TestRebuildWritesNothingToAnIntactArchiveOrThatOfAnotherChain(t *testing.T) {
	source, intact, foreign := createArchivedNode(t, nil), createArchivedNode(t, nil), generateChain(2).createArchiveWithSegmentHeights(t, 10)
	chaintest.Must(source.openNode(t, crashfs.New(), &readOnlyBucket{intact.bucket, t}, testSettings).rebuildFrom(source))
	for range 2 {
		if _, err := source.openNode(t, crashfs.New(), &readOnlyBucket{foreign.bucket, t}, testSettings).rebuildFrom(source); err == nil {
			t.Fatal("the rebuild has accepted the archive of another chain")
		}
		requireNoError(t, vfs.RemoveIfExists(foreign.fileSystem, "archive/"+manifestName))
	}
}

func TestRebuildJoinsNoTwoBranches(t *testing.T) {
	n := createArchivedNode(t, nil)
	requireNoError(t, n.fileSystem.Remove(getSegmentPath(secondSegment)))
	if _, err := n.rebuildFrom(getOtherBranch().createArchiveWithSegmentHeights(t, 10)); err == nil || !strings.Contains(err.Error(), "two branches") {
		t.Fatalf("the error is %v, expected two branches", err)
	}
	if _, err := openSegment(t.Context(), n.bucket, secondSegment); !errors.Is(err, errMissingObject) {
		t.Fatalf("opening the segment returned %v, expected none", err)
	}
}
