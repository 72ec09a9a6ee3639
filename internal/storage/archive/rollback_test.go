package archive

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
)

func TestVerifyFindsThatAnArchiveWasRolledBack(t *testing.T) {
	n := getTestChain().openNode(t, crashfs.New(), nil, testSettings).appendHeights(11)
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	olderCopy := n.getSource()
	olderCopy.Bucket = DirectoryBucket{FileSystem: n.fileSystem.Clone(), Path: "archive"}
	requireNoError(t, n.appendHeights(testTip).archiver.ArchiveAndPrune(t.Context()))
	latest := chaintest.Must(Verify(t.Context(), n.getSource(), VerifyOptions{}))

	_, err := Verify(t.Context(), olderCopy, VerifyOptions{ToHeight: latest.LastHeight})
	requireInvalidHeight(t, err, 11)
	older := chaintest.Must(Verify(t.Context(), olderCopy, VerifyOptions{}))
	segmentDuration := time.Duration(testSettings.SegmentHeights*olderCopy.Genesis.Parameters.BlockIntervalMs) * time.Millisecond
	if older.LastBlockTime != n.heights[older.LastHeight].Header.Payload.Time || older.MaxExpectedAge != time.Hour+2*segmentDuration {
		t.Errorf("the older copy has the report %+v, expected the time of its last block and an age of an hour and two segments", older)
	}
}
