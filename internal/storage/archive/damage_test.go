package archive

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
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
