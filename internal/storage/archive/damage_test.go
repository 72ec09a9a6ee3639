package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
)

func TestKnownDamageOutlastsARestartUntilItIsRepaired(t *testing.T) {
	n, _ := createArchivedNode(t, nil).restartWithUnreadable()
	requireNoError(t, n.fileSystem.CorruptByte(getSegmentPath(firstSegment), 40))
	n.runFor(t, time.Minute)
	n = n.cloneNode()
	n.requireLostHeights(firstSegment)
	requireNoError(t, n.connectPeers(n.testChain).archiver.ArchiveAndPrune(t.Context()))
	n.requireArchived()
	n.cloneNode().requireLostHeights()
}

func TestGapBelowTheEndOfARebuiltManifestIsLostUntilItIsRepaired(t *testing.T) {
	n := createArchivedNode(t, nil)
	requireNoError(t, n.fileSystem.Remove(getSegmentPath(firstSegment)))
	requireNoError(t, n.fileSystem.Remove("archive/"+manifestName))
	n = n.cloneNode()
	n.runFor(t, time.Second)
	n.requireLostHeights(firstSegment)
	requireNoError(t, n.connectPeers(n.testChain).archiver.ArchiveAndPrune(t.Context()))
	n.requireLostHeights()
	n.requireArchived()
}

// deletedBucket opens no object while err is set.
type deletedBucket struct {
	Bucket
	err error
}

func (b *deletedBucket) OpenObject(ctx context.Context, name string) (*vfs.Reader, error) {
	if b.err != nil {
		return nil, b.err
	}
	return b.Bucket.OpenObject(ctx, name)
}

func TestPrunedHeightsAreLostWhileTheBucketDoesNotExist(t *testing.T) {
	for _, cause := range []error{errMissingBucket, minio.ErrorResponse{Code: minio.NoSuchBucket}} {
		bucket := &deletedBucket{Bucket: newFaultyBucket()}
		n := createArchivedNode(t, bucket)
		n.archiver.Scrub, bucket.err = ScrubSchedule{BytesPerSecond: 1 << 20, PassInterval: time.Hour}, cause
		n.runFor(t, time.Second)
		n.requireLostHeights(store.Range{First: 1, Last: testPrunedHeight})
		bucket.err = nil
		n.runFor(t, time.Second)
		n.requireLostHeights()
	}
}

func TestManifestWithADamagedVersionNumberIsRebuilt(t *testing.T) {
	n := createArchivedNode(t, nil)
	content := chaintest.Must(readSmallObject(t.Context(), n.bucket, manifestName))
	content[bytes.IndexByte(content, '1')] = '3' // The version is the first member.
	requireNoError(t, writeSmallObject(t.Context(), n.bucket, manifestName, ReplaceObject, content))
	n = n.cloneNode()
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	n.requireArchived()
}

func TestEveryMissingSegmentIsLostBeforeTheFirstIsRepaired(t *testing.T) {
	for name, startDetection := range map[string]func(*testNode) *testNode{
		"start": (*testNode).cloneNode,
		"read": func(n *testNode) *testNode {
			_, _ = n.store.GetFullHistory().ReadCommit(1)
			return n
		},
		"scrub": func(n *testNode) *testNode {
			n.archiver.Scrub = ScrubSchedule{BytesPerSecond: 1} // It reaches one segment.
			return n
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := createArchivedNode(t, nil)
			requireNoError(t, n.fileSystem.Remove(getSegmentPath(firstSegment)))
			requireNoError(t, n.fileSystem.Remove(getSegmentPath(store.Range{First: firstSegment.Last + 1, Last: testPrunedHeight})))
			n = startDetection(n)
			n.runFor(t, time.Second)
			n.requireLostHeights(store.Range{First: 1, Last: testPrunedHeight})
			requireNoError(t, n.connectPeers(n.testChain).archiver.ArchiveAndPrune(t.Context()))
			n.requireLostHeights()
			n.requireArchived()
		})
	}
}

var objectFaults = []string{"flipped", "missing", "unreadable", "intact"}

// restartWithFaults applies one of objectFaults to each named object of a copy of n. A flipped genesis still decodes.
func (n *testNode) restartWithFaults(t *testing.T, faultsByName map[string]string) (*testNode, *badSectorBucket) {
	restarted, bucket := n.restartWithUnreadable()
	restarted.t = t
	for name, fault := range faultsByName {
		switch fault {
		case "flipped":
			content := chaintest.Must(readSmallObject(t.Context(), bucket, name))
			offset := len(content) / 2
			if name == genesisName {
				offset = bytes.Index(content, []byte(n.Genesis.AccountsHash.String()))
				offset += bytes.IndexAny(content[offset:], "0123456789")
			}
			content[offset] ^= 1
			requireNoError(t, writeSmallObject(t.Context(), bucket.Bucket, name, ReplaceObject, content))
		case "missing":
			requireNoError(t, restarted.fileSystem.Remove("archive/"+name))
		case "unreadable":
			bucket.unreadableNames = append(bucket.unreadableNames, name)
		}
	}
	return restarted, bucket
}

// runFaultCombinations calls check for each state of the manifest and the genesis, with each fault of one of names.
func runFaultCombinations(t *testing.T, names []string, check func(t *testing.T, faultsByName map[string]string)) {
	for _, name := range names {
		for _, fault := range objectFaults[:3] {
			for _, manifestFault := range objectFaults {
				for _, genesisFault := range objectFaults {
					faultsByName := map[string]string{name: fault, manifestName: manifestFault, genesisName: genesisFault}
					t.Run(fmt.Sprint(faultsByName), func(t *testing.T) { check(t, faultsByName) })
				}
			}
		}
	}
}

func TestRepairDependsOnNoSingleObject(t *testing.T) {
	slowtest.SkipIfShort(t)
	source := createArchivedNode(t, nil)
	names := []string{accountsName, getSegmentName(firstSegment), getSegmentName(store.Range{First: 31, Last: 40}), getEpochProofName(1), getSnapshotName(27)}
	runFaultCombinations(t, names, func(t *testing.T, faultsByName map[string]string) {
		n, bucket := source.restartWithFaults(t, faultsByName)
		n.connectPeers(n.testChain).runFor(t, time.Minute)
		if faultsByName[manifestName] == "missing" && faultsByName[genesisName] == "missing" { // As under a mount point.
			if n.requireLostHeights(store.Range{First: 1, Last: testPrunedHeight}); bucket.writeCount > 0 {
				t.Fatalf("%d objects were written, expected 0", bucket.writeCount)
			}
			return
		}
		n.requireLostHeights()
		n.requireArchived()
	})
}

func TestRestoreNeedsNeitherManifestNorGenesisNorTheLastSnapshot(t *testing.T) {
	source := createArchivedNode(t, nil)
	runFaultCombinations(t, []string{getSnapshotName(27)}, func(t *testing.T, faultsByName map[string]string) {
		_, bucket := source.restartWithFaults(t, faultsByName)
		n := source.openNode(t, crashfs.New(), bucket, testSettings)
		if report, err := Restore(t.Context(), n.getSource(), n.store, 0, discardLogger); err != nil || report.SnapshotHeight != 15 {
			t.Fatalf("the report is %+v and the error %v, expected the snapshot of height 15", report, err)
		}
		n.requireFullHistory(testArchivedHeight)
	})
}

func TestRestoreNeedsNoUnreadableSegmentThatTheLogHas(t *testing.T) {
	n, _ := createArchivedNode(t, nil).restartWithUnreadable(getSegmentName(store.Range{First: 31, Last: 40}))
	_, err := Restore(t.Context(), n.getSource(), n.store, 5, discardLogger)
	requireNoError(t, err)
}

func TestRebuiltManifestListsAnUnreadableSnapshot(t *testing.T) {
	n, bucket := createArchivedNode(t, nil).restartWithFaults(t, map[string]string{manifestName: "flipped", getSnapshotName(15): "unreadable"})
	n.runFor(t, time.Minute)
	bucket.unreadableNames = nil
	n.requireArchived()
	n.requireSnapshots(15, 27)
}

func TestManifestIsRebuiltWithoutAnyAccountsFile(t *testing.T) {
	n := createArchivedNode(t, nil)
	for _, faultsByName := range []map[string]string{{manifestName: "flipped", accountsName: "flipped"}, nil} {
		n, _ = n.restartWithFaults(t, faultsByName)
		n.archiver.OpenAccountsFile = func() (*vfs.Reader, error) { return nil, errUnavailable }
		requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
		n.requireFullHistory(testTip)
	}
	n = n.cloneNode()
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	n.requireArchived()
}

func TestPrunedHeightsAreLostWhileTheRebuildOfTheManifestFails(t *testing.T) {
	n, _ := createArchivedNode(t, nil).restartWithFaults(t, map[string]string{manifestName: "flipped"})
	bucket := &faultyBucket{Bucket: n.bucket}
	bucket.failureIndex.Store(3) // Requests 1 and 2 open and read the manifest.
	n.archiver.Bucket = bucket
	n.runFor(t, time.Second)
	n.requireLostHeights(store.Range{First: 1, Last: testPrunedHeight})
	bucket.failureIndex.Store(0)
	n.runFor(t, time.Second)
	n.requireLostHeights()
}

func TestDamagedArchiveOfAnotherChainIsNotAdoptedAtTheRecordedLocation(t *testing.T) {
	source, otherChain := createArchivedNode(t, nil), generateChain(2)
	runFaultCombinations(t, []string{getSegmentName(firstSegment)}, func(t *testing.T, faultsByName map[string]string) {
		_, bucket := source.restartWithFaults(t, faultsByName)
		archiver := otherChain.openNode(t, crashfs.New(), bucket, testSettings).archiver
		requireNoError(t, archiver.recordLocation())
		if err := archiver.ArchiveAndPrune(t.Context()); err == nil || bucket.writeCount > 0 {
			t.Fatalf("the error is %v after %d writes, expected an error and 0", err, bucket.writeCount)
		}
	})
}

func TestEveryFlippedBitOfTheManifestIsDamageOrHasNoEffect(t *testing.T) {
	n := createArchivedNode(t, nil)
	original := chaintest.Must(readSmallObject(t.Context(), n.bucket, manifestName))
	for bitIndex := range 8 * len(original) {
		content := slices.Clone(original)
		content[bitIndex/8] ^= 1 << (bitIndex % 8)
		manifest, err := decodeManifest(content, n.ChainID)
		if !errors.Is(err, errDamagedManifest) && (err != nil || manifest.computeChecksum() != n.archiver.manifestChecksum) {
			t.Fatalf("bit %d: the manifest is %+v and the error %v", bitIndex, manifest, err)
		}
	}
}

func TestRestoreNeedsNoManifestAfterAnInterruptionAtAnyRequest(t *testing.T) {
	source := getTestChain().openNode(t, crashfs.New(), nil, testSettings).appendHeights(22)
	for failureIndex := int64(1); ; failureIndex++ {
		fileSystem := crashfs.New()
		bucket := &faultyBucket{Bucket: DirectoryBucket{FileSystem: fileSystem, Path: "archive"}}
		bucket.failureIndex.Store(failureIndex)
		if source.openNode(t, source.fileSystem.Clone(), bucket, testSettings).archiver.ArchiveAndPrune(t.Context()) == nil {
			return
		}
		if segments := chaintest.Must(listSegments(t.Context(), bucket)); len(segments) > 0 {
			requireNoError(t, fileSystem.Remove("archive/"+manifestName))
			n := source.openNode(t, crashfs.New(), bucket.Bucket, testSettings)
			if report, err := Restore(t.Context(), n.getSource(), n.store, 0, discardLogger); err != nil || report.LastHeight != segments[len(segments)-1].Last {
				t.Fatalf("request %d: the report is %+v and the error %v, expected the heights of %v", failureIndex, report, err, segments)
			}
		}
	}
}
