package archive

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var prunedHeights = store.Range{First: 1, Last: testPrunedHeight}

// A node's /readyz passes its history check while no height is unchecked or lost.
func (n *testNode) requireUncheckedHeights(expected ...store.Range) {
	n.t.Helper()
	if unchecked := n.archiver.ListUncheckedHeights(); !slices.Equal(unchecked, expected) {
		n.t.Fatalf("unchecked heights are %v, expected %v", unchecked, expected)
	}
}

func TestPrunedHeightsAreUncheckedUntilTheArchiveAnswers(t *testing.T) {
	for _, hasAnsweredBefore := range []bool{false, true} {
		n, bucket := createArchivedNode(t, nil).restartWithUnreadable()
		if n.requireUncheckedHeights(prunedHeights); hasAnsweredBefore {
			requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
			n.requireUncheckedHeights()
		}
		bucket.hasOutage = true
		requireNoError(t, n.fileSystem.Remove(getSegmentPath(firstSegment)))
		n.runFor(t, time.Minute)
		n.requireUncheckedHeights(prunedHeights)
		n.requireLostHeights()

		bucket.hasOutage, n.archiver.Scrub = false, ScrubSchedule{}
		n.runFor(t, time.Second)
		n.requireUncheckedHeights()
		n.requireLostHeights(firstSegment)
	}
}

// failingListBucket lists no object while err is set.
type failingListBucket struct {
	Bucket
	err error
}

func (b *failingListBucket) ListObjects(ctx context.Context, directory string) ([]string, error) {
	if b.err != nil {
		return nil, b.err
	}
	return b.Bucket.ListObjects(ctx, directory)
}

func TestFailedListingIsRetriedAndDoesNotStopArchiving(t *testing.T) {
	bucket := &failingListBucket{Bucket: newFaultyBucket(), err: errUnavailable}
	n := getTestChain().openNode(t, crashfs.New(), bucket.Bucket, testSettings).appendHeights(16)
	n.requireUncheckedHeights()
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	n.requireUncheckedHeights()

	n = n.openNode(t, n.fileSystem.Clone(), bucket, testSettings).appendHeights(testTip)
	n.runFor(t, time.Minute)
	if _, err := Verify(t.Context(), n.getSource(), VerifyOptions{}); !errors.Is(err, errUnavailable) {
		t.Fatalf("without a listing of the shards, the verification returned %v", err)
	}
	n.bucket = bucket.Bucket
	n.requireArchived()
	n.requireUncheckedHeights(prunedHeights)
	bucket.err = nil
	n.runFor(t, time.Second)
	n.requireUncheckedHeights()
}

// ZuvaroArchiveFailing needs an increase of the failure count in every 10 minutes.
func TestSilentArchiveCountsAFailureInEveryAlertWindow(t *testing.T) {
	bucket := &switchingBucket{Bucket: newFaultyBucket()}
	n := getTestChain().openNode(t, crashfs.New(), bucket, testSettings).appendHeights(16)
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	n.appendHeights(testTip).archiver.Scrub = ScrubSchedule{BytesPerSecond: 1 << 20}
	synctest.Test(t, func(t *testing.T) {
		bucket.Bucket = openPipeBucket(t, func(*http.Request, io.Writer) bool { return true })
		go n.archiver.Run(t.Context())
		for range 10 {
			previousCount := n.archiver.GetFailureCount()
			if time.Sleep(6 * time.Minute); n.archiver.GetFailureCount() == previousCount || len(n.archiver.ListUncheckedHeights()) == 0 {
				t.Fatalf("6 minutes after %d failures there are %d, and the unchecked heights are %v",
					previousCount, n.archiver.GetFailureCount(), n.archiver.ListUncheckedHeights())
			}
		}
	})
}

func TestArchiverWithABacklogArchivesANewSnapshot(t *testing.T) {
	n := getTestChain().openNode(t, crashfs.New(), nil, testSettings).appendHeights(22)
	// The chain advances while the segment of unconfirmedHeight is written.
	n.archiver.RequestConfirm = func(types.Height) { n.appendHeights(testTip).archiver.RequestConfirm = nil }
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	if snapshots := n.archiver.manifest.Snapshots; len(snapshots) != 2 {
		t.Fatalf("the snapshots at height %d are %v, expected two", n.archiver.GetArchivedHeight(), snapshots)
	}
	n.requireArchived()
}
