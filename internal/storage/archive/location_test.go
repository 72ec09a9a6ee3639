package archive

import (
	"context"
	"io"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
)

func TestDamagedManifestAndGenesisAreRepairedOnlyByANodeOfTheirChain(t *testing.T) {
	for _, isGenesisMissing := range []bool{false, true} {
		n := createArchivedNode(t, nil)
		for _, name := range []string{manifestName, genesisName} {
			requireNoError(t, writeSmallObject(t.Context(), n.bucket, name, ReplaceObject, []byte("{")))
		}
		err := generateChain(2).openNode(t, crashfs.New(), n.bucket, testSettings).archiver.ArchiveAndPrune(t.Context())
		if content := chaintest.Must(readSmallObject(t.Context(), n.bucket, genesisName)); err == nil || string(content) != "{" {
			t.Fatalf("a node of another chain has adopted the archive, with the error %v", err)
		}
		if isGenesisMissing {
			requireNoError(t, n.fileSystem.Remove("archive/"+genesisName))
		}
		n = n.cloneNode()
		requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
		n.requireArchived()
	}
}

// switchingBucket replaces Bucket with next when the object triggerName is opened, as a mount does.
type switchingBucket struct {
	Bucket
	next        Bucket
	triggerName string
}

func (b *switchingBucket) OpenObject(ctx context.Context, name string) (*vfs.Reader, error) {
	if name == b.triggerName {
		b.Bucket = b.next
	}
	return b.Bucket.OpenObject(ctx, name)
}

// readOnlyBucket fails the test at each write.
type readOnlyBucket struct {
	Bucket
	t *testing.T
}

func (b *readOnlyBucket) WriteObject(_ context.Context, name string, mode WriteMode, _ func(io.Writer) error) error {
	b.t.Errorf("the node writes %s, expected no write", name)
	return errUnavailable
}

func TestRunningNodeWritesNoObjectToTheArchiveOfAnotherChain(t *testing.T) {
	foreign := generateChain(2).openNode(t, crashfs.New(), nil, testSettings).appendHeights(testTip)
	requireNoError(t, foreign.archiver.ArchiveAndPrune(t.Context()))
	for _, name := range []string{genesisName, getSnapshotName(27), getEpochProofName(1), getSegmentName(store.Range{First: 11, Last: 20})} {
		t.Run(name, func(t *testing.T) {
			own := newFaultyBucket()
			bucket := &switchingBucket{Bucket: own, next: &readOnlyBucket{foreign.bucket, t}, triggerName: name}
			n := getTestChain().openNode(t, crashfs.New(), bucket, testSettings).appendHeights(testTip)
			if err := n.archiver.ArchiveAndPrune(t.Context()); err == nil || bucket.Bucket != bucket.next {
				t.Fatalf("error is %v, expected a failure after the change of the archive", err)
			}
			*bucket = switchingBucket{Bucket: own}
			requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
			n.requireArchived()
		})
	}
}

func TestSegmentsWithoutManifestAndGenesisAreAdoptedOnlyByANodeOfTheirChain(t *testing.T) {
	source, otherChain := createArchivedNode(t, nil), generateChain(2)
	for _, segmentFault := range []string{"intact", "unreadable"} {
		faultsByName := map[string]string{manifestName: "missing", genesisName: "missing"}
		for _, heights := range chaintest.Must(listSegments(t.Context(), source.bucket)) {
			faultsByName[getSegmentName(heights)] = segmentFault
		}
		_, bucket := source.restartWithFaults(t, faultsByName)
		err := otherChain.openNode(t, crashfs.New(), bucket, testSettings).appendHeights(testTip).archiver.ArchiveAndPrune(t.Context())
		if err == nil || bucket.writeCount > 0 {
			t.Errorf("%s segments: the error is %v after %d writes, expected an error and 0", segmentFault, err, bucket.writeCount)
			continue
		}
		bucket.unreadableNames = nil
		n := source.openNode(t, crashfs.New(), bucket, testSettings).appendHeights(testTip)
		requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
		n.requireFullHistory(testTip)
	}
}
