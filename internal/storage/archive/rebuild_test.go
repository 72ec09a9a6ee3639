package archive

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
	"github.com/zuvaro-exchange-union/zuvaro/types"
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

func TestRebuildFailsIfTheStorageChangesASegment(t *testing.T) {
	source, bucket := createArchivedNode(t, nil), newFaultyBucket()
	bucket.corruptsWrites = true
	if report, err := source.openNode(t, crashfs.New(), bucket, testSettings).rebuildFrom(source); !errors.Is(err, errChecksum) || report.LastHeight != 0 {
		t.Fatalf("the report is %+v and the error %v, expected no height and %v", report, err, errChecksum)
	}
}

// The source's frames are compressed at another level, so a frame of the target equals one of them only if it is a copy.
func TestRebuildCopiesOnlyAuthenticFramesOfOneHeightWithoutPadding(t *testing.T) {
	generator := historygen.New(historygen.Options{})
	var generated []*historygen.Height
	for _, batchCount := range []int{8, 8, 8, 1, 8, 8, 1} {
		generated = append(generated, generator.CommitBatches(generator.GenerateBatches(batchCount, 500)...))
	}
	const paddedHeight, forgedHeight, smallHeight = 2, 3, 4
	source, intact, heights := archiveHeights(t, generator, generated...), archiveHeights(t, generator, generated...), store.Range{First: 1, Last: 6}
	encoder := chaintest.Must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest)))
	paddingEncoder := chaintest.Must(zstd.NewWriter(nil, zstd.WithEncoderPadding(1<<20)))
	sourceHeights := map[types.Hash]types.Height{}
	requireNoError(t, source.bucket.WriteObject(t.Context(), getSegmentName(heights), ReplaceObject, func(writer io.Writer) error {
		return writeSegment(writer, heights, func(height types.Height) (*entry, error) {
			archived := chaintest.Must(readStoredEntry(source.store, height))
			if height == forgedHeight {
				archived.encodedBlock[len(archived.encodedBlock)/2] ^= 1
			}
			if archived.frame = encoder.EncodeAll(archived.appendTo(nil), nil); height == paddedHeight {
				archived.frame = paddingEncoder.EncodeAll(archived.appendTo(nil), nil)
			}
			sourceHeights[crypto.HashBytes(archived.frame)] = height
			return archived, nil
		})
	}))
	n := source.openNode(t, crashfs.New(), nil, testSettings)
	if report, err := n.rebuildFrom(source); !errors.Is(err, ErrInvalid) || report.LastHeight != 0 {
		t.Fatalf("with only the forged source the report is %+v and the error %v", report, err)
	}
	for _, frame := range chaintest.Must(openSegment(t.Context(), intact.bucket, heights)).frames[:paddedHeight] {
		requireNoError(t, intact.fileSystem.CorruptByte(getSegmentPath(heights), frame.offset+10))
	}
	chaintest.Must(n.rebuildFrom(source, intact))
	chaintest.Must(Verify(t.Context(), n.getSource(), VerifyOptions{}))
	var copiedHeights []types.Height
	for _, frame := range chaintest.Must(openSegment(t.Context(), n.bucket, heights)).frames {
		if height, isCopy := sourceHeights[frame.hash]; isCopy {
			copiedHeights = append(copiedHeights, height)
		}
	}
	if !slices.Contains(copiedHeights, 1) || slices.Contains(copiedHeights, paddedHeight) || slices.Contains(copiedHeights, smallHeight) {
		t.Errorf("the frames of the heights %v were copied, expected 1, and neither %d nor %d", copiedHeights, paddedHeight, smallHeight)
	}
}

func TestRebuildNeedsOnlyTheSegmentsOfASource(t *testing.T) {
	generated := generateChainWithPowers(1, map[types.Height]types.Power{3: 7})
	for _, name := range []string{manifestName, getEpochProofName(0), getEpochProofName(1)} {
		source, n := generated.createArchiveWithSegmentHeights(t, 10), generated.openNode(t, crashfs.New(), nil, testSettings)
		requireNoError(t, source.fileSystem.Remove("archive/"+name))
		if _, err := n.rebuildFrom(source); err != nil {
			t.Fatalf("without %s: %v", name, err)
		}
		chaintest.Must(Verify(t.Context(), n.getSource(), VerifyOptions{ToHeight: testArchivedHeight}))
	}
}

func TestRebuildWritesWhileTheWriterFetchesTheSameSegment(t *testing.T) {
	source, n := createArchivedNode(t, nil), createArchivedNode(t, nil)
	requireNoError(t, n.fileSystem.Remove(getSegmentPath(firstSegment)))
	err := n.bucket.WriteObject(t.Context(), getSegmentName(firstSegment), CreateObject, func(writer io.Writer) error {
		_, writeErr := writer.Write(make([]byte, 1<<16))
		_, err := n.rebuildFrom(source)
		return errors.Join(writeErr, err)
	})
	if !errors.Is(err, fs.ErrExist) {
		t.Fatalf("the later write returned %v, expected %v", err, fs.ErrExist)
	}
	n.requireArchived()
}

func TestRepeatedMergeOfTheManifestKeepsTheSnapshotsOfTheWriter(t *testing.T) {
	writer := getTestChain().openNode(t, crashfs.New(), nil, testSettings)
	requireNoError(t, writer.appendHeights(16).archiver.ArchiveAndPrune(t.Context()))
	r := &rebuilder{logger: discardLogger}
	requireNoError(t, r.openArchives(t.Context(), writer.getSource(), []Source{writer.cloneNode().getSource()}))
	requireNoError(t, r.rebuildSegments(t.Context(), func(RebuildReport) {}))
	requireNoError(t, writer.appendHeights(testTip).archiver.ArchiveAndPrune(t.Context()))
	requireNoError(t, errors.Join(r.mergeManifest(t.Context()), r.mergeManifest(t.Context())))
	actual, expected := chaintest.Must(ReadManifest(t.Context(), writer.bucket, writer.ChainID)), writer.archiver.manifest
	if !slices.Equal(actual.Snapshots, expected.Snapshots) {
		t.Errorf("the manifest lists the snapshots %v, expected %v", actual.Snapshots, expected.Snapshots)
	}
}
