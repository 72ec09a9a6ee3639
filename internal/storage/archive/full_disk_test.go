package archive

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
)

func TestFullDiskIsPrunedAcrossAGapWithoutTheTreeOfBlockHashes(t *testing.T) {
	writer := createArchivedNode(t, nil)
	requireNoError(t, writer.fileSystem.CorruptByte(getSegmentPath(firstSegment), 40))
	reader, _ := writer.openReadOnlyNode(t, writer)
	findBlockHash := reader.syncState().archiver.FindBlockHash
	reader.archiver.FindBlockHash = nil
	requireNoError(t, reader.archiver.ArchiveAndPrune(t.Context()))
	reader.requirePrunedHeight(0)

	reader.archiver.IsDiskFull = true
	requireNoError(t, reader.archiver.ArchiveAndPrune(t.Context()))
	reader.requirePrunedHeight(testPrunedHeight)
	if hash, err := reader.store.FindNextContextHash(firstSegment.Last); err != nil || !hash.IsZero() {
		t.Errorf("the store takes the unproven context %s as its own, with error %v", hash, err)
	}

	reader.archiver.IsDiskFull, reader.archiver.FindBlockHash = false, findBlockHash
	reader.runFor(t, 5*time.Second)
	reader.requireLostHeights(firstSegment)
}

func TestFullDiskIsPrunedAlthoughTheArchiveEndsInAGapOfTheLog(t *testing.T) {
	writer := getTestChain().openNode(t, crashfs.New(), nil, testSettings).syncState()
	writer.archiver.IsDiskFull = true
	requireNoError(t, writer.archiver.ArchiveAndPrune(t.Context()))
	var violation error
	if prunedHeight := writer.store.GetPrunedHeight(); prunedHeight != testPrunedHeight {
		violation = fmt.Errorf("the pruned height is %d, expected %d", prunedHeight, testPrunedHeight)
	}
	knownissue.ExpectFailure(t, "full-disk-with-unarchived-gap-needs-space", violation)

	chaintest.Must(writer.rebuildFrom(createArchivedNode(t, nil)))
	writer = writer.cloneNode()
	writer.archiver.IsDiskFull = true
	requireNoError(t, writer.archiver.ArchiveAndPrune(t.Context()))
	writer.requirePrunedHeight(testPrunedHeight)
}

func TestFullDiskIsPrunedAlthoughItsLastSnapshotWasNotSaved(t *testing.T) {
	writer := getTestChain().openNode(t, crashfs.New(), nil, testSettings).appendHeights(16)
	for height := writer.store.GetTip() + 1; height <= testTip; height++ {
		requireNoError(t, errors.Join(writer.heights[height].AppendTo(writer.store), writer.store.Sync()))
	}
	writer.archiver.IsDiskFull = true
	requireNoError(t, writer.archiver.ArchiveAndPrune(t.Context()))
	var violation error
	if prunedHeight := writer.store.GetPrunedHeight(); prunedHeight < testPrunedHeight {
		violation = fmt.Errorf("the pruned height is %d, expected at least %d", prunedHeight, testPrunedHeight)
	}
	knownissue.ExpectFailure(t, "catch-up-refills-pruned-disk-before-snapshot", violation)

	requireNoError(t, writer.store.SaveSnapshot(27, writer.snapshots[27]))
	requireNoError(t, writer.archiver.ArchiveAndPrune(t.Context()))
	writer.requirePrunedHeight(testPrunedHeight)
}
