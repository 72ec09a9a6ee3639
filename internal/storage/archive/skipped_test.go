package archive

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
)

func TestWipedNodeCountsASkippedSegmentOnlyAfterItHasVerifiedTheBodies(t *testing.T) {
	writer := createArchivedNode(t, nil).connectPeers(getTestChain())
	requireNoError(t, writer.fileSystem.CorruptByte(getSegmentPath(firstSegment), 40))
	reader, bucket := writer.openReadOnlyNode(t, writer)
	requireNoError(t, reader.syncState().archiver.ArchiveAndPrune(t.Context()))
	reader.requirePrunedHeight(testPrunedHeight)
	reader.requireUncheckedHeights(store.Range{First: 1, Last: testPrunedHeight})

	reader = reader.openNode(t, reader.fileSystem.Crash(0), bucket, reader.archiver.Settings)
	requireNoError(t, reader.archiver.ArchiveAndPrune(t.Context()))
	reader.requireUncheckedHeights(store.Range{First: 1, Last: testPrunedHeight})
	reader.connectWriter(writer)
	reader.runFor(t, 5*time.Second)
	reader.requireUncheckedHeights()
	reader.requireLostHeights(firstSegment)

	requireNoError(t, writer.archiver.ArchiveAndPrune(t.Context()))
	reader.runFor(t, 5*time.Second)
	reader.requireLostHeights()
	reader = reader.openNode(t, reader.fileSystem.Clone(), bucket, reader.archiver.Settings)
	requireNoError(t, reader.archiver.ArchiveAndPrune(t.Context()))
	reader.requireUncheckedHeights()
}

func TestOldSkippedSegmentIsVerifiedAtThePaceOfTheScrub(t *testing.T) {
	writer := createArchivedNode(t, nil)
	requireNoError(t, writer.fileSystem.CorruptByte(getSegmentPath(firstSegment), 40))
	reader, _ := writer.openReadOnlyNode(t, writer)
	reader.archiver.skipped.awaitedCount = 10
	requireNoError(t, reader.syncState().archiver.ArchiveAndPrune(t.Context()))
	reader.requireUncheckedHeights(secondSegment)
	reader.runFor(t, time.Minute)
	reader.requireUncheckedHeights()
	reader.requireLostHeights()
	reader.archiver.Scrub, reader.archiver.manifestPollTime = ScrubSchedule{BytesPerSecond: 1 << 20}, time.Time{}
	reader.runFor(t, time.Minute)
	reader.requireLostHeights(firstSegment)
}

func TestRestoredNodeVerifiesTheHeightsThatItHasLeftInTheArchive(t *testing.T) {
	writer := createArchivedNode(t, nil)
	requireNoError(t, writer.fileSystem.CorruptByte(getSegmentPath(firstSegment), 40))
	n := writer.openNode(t, crashfs.New(), writer.bucket, testSettings)
	requireNoError(t, RecordRestoredLocation(t.Context(), n.archiver.ArchiverConfig))
	_, err := Restore(t.Context(), n.getSource(), n.store, testSettings.GetRetainHeights(), discardLogger)
	requireNoError(t, err)
	n = n.cloneNodeWithBucket()
	n.runFor(t, 5*time.Second)
	n.requireLostHeights(firstSegment)
}
