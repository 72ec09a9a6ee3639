package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
)

// badSectorBucket fails each read of an object in unreadableNames until that is written again, and every read during an outage.
type badSectorBucket struct {
	Bucket
	unreadableNames []string
	hasOutage       bool
	writeCount      int
}

type failingObject struct{}

func (failingObject) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func (b *badSectorBucket) OpenObject(ctx context.Context, name string) (*vfs.Reader, error) {
	object, err := b.Bucket.OpenObject(ctx, name)
	if err == nil && (b.hasOutage || slices.Contains(b.unreadableNames, name)) {
		object.SectionReader = io.NewSectionReader(failingObject{}, 0, object.Size())
	}
	return object, err
}

func (b *badSectorBucket) WriteObject(ctx context.Context, name string, mode WriteMode, writeContent func(io.Writer) error) error {
	err := b.Bucket.WriteObject(ctx, name, mode, writeContent)
	if err == nil {
		b.writeCount++
		b.unreadableNames = slices.DeleteFunc(b.unreadableNames, func(other string) bool { return other == name })
	}
	return err
}

// restartWithUnreadable returns a copy of n that scrubs from its start.
func (n *testNode) restartWithUnreadable(names ...string) (*testNode, *badSectorBucket) {
	fileSystem := n.fileSystem.Clone()
	bucket := &badSectorBucket{Bucket: DirectoryBucket{FileSystem: fileSystem, Path: "archive"}, unreadableNames: names}
	restarted := n.openNode(n.t, fileSystem, bucket, testSettings)
	restarted.archiver.Scrub = ScrubSchedule{BytesPerSecond: 1 << 20, PassInterval: time.Hour}
	return restarted, bucket
}

func TestUnreadableObjectIsReplacedAndStopsNeitherArchivingNorPruning(t *testing.T) {
	settings := testSettings
	settings.RetainHeights = 0
	source := getTestChain().openNode(t, crashfs.New(), nil, settings).appendHeights(33)
	requireNoError(t, source.archiver.ArchiveAndPrune(t.Context()))
	for _, name := range []string{
		getSegmentName(firstSegment), getSegmentName(store.Range{First: 21, Last: 30}), getEpochProofName(1), manifestName, genesisName, accountsName,
	} {
		n, bucket := source.restartWithUnreadable(name)
		if err := n.appendHeights(testTip).archiver.ArchiveAndPrune(t.Context()); err != nil || len(bucket.unreadableNames) > 0 {
			t.Fatalf("%s: the error is %v, and %v are unreadable", name, err, bucket.unreadableNames)
		}
		n.requireArchived()
	}
}

func TestUnreadableSegmentIsKeptUntilPeersSupplyItAndStopsNoScrub(t *testing.T) {
	n, bucket := createArchivedNode(t, nil).restartWithUnreadable(getSegmentName(secondSegment))
	original := chaintest.Must(vfs.ReadFile(n.fileSystem, getSegmentPath(secondSegment)))
	requireNoError(t, n.fileSystem.CorruptByte(getSegmentPath(firstSegment), 40))
	n.runFor(t, time.Minute)
	n.requireLostHeights(store.Range{First: 1, Last: 20})
	if !bytes.Equal(original, chaintest.Must(vfs.ReadFile(n.fileSystem, getSegmentPath(secondSegment)))) || bucket.writeCount > 0 {
		t.Fatal("the archive was changed without a whole copy")
	}
	if _, err := n.store.GetFullHistory().ReadCommitted(11); !errors.Is(err, store.ErrDamaged) {
		t.Fatalf("the read returned %v, expected ErrDamaged", err)
	}
	requireNoError(t, n.connectPeers(getOtherBranch(), n.testChain, n.testChain).archiver.ArchiveAndPrune(t.Context()))
	n.requireLostHeights()
	n.requireArchived()
}

func TestReadErrorStartsTheRepairOfASegment(t *testing.T) {
	n, _ := createArchivedNode(t, nil).restartWithUnreadable(getSegmentName(secondSegment))
	if _, err := n.store.GetFullHistory().ReadCommitted(11); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the read returned %v, expected EIO", err)
	}
	requireNoError(t, n.connectPeers(n.testChain).archiver.ArchiveAndPrune(t.Context()))
	n.requireArchived()
}

func TestUnreadableSnapshotStaysListedAndStopsNoScrub(t *testing.T) {
	n, bucket := createArchivedNode(t, nil).restartWithUnreadable(getSnapshotName(15), getSnapshotName(27))
	requireNoError(t, n.store.RemoveSnapshot(27))
	if n.runFor(t, time.Minute); n.store.GetDamageCount() != 2 || bucket.writeCount > 0 {
		t.Fatalf("the damage count is %d after %d writes, expected 2 and 0", n.store.GetDamageCount(), bucket.writeCount)
	}
}

func TestUnreadableLastSnapshotIsWrittenAgainFromTheLocalOne(t *testing.T) {
	n, _ := createArchivedNode(t, nil).restartWithUnreadable(getSnapshotName(27))
	n.runFor(t, time.Minute)
	n.requireArchived()
	n.requireSnapshots(15, 27)
}

func TestUnreadableLastSnapshotIsFollowedByANewerOneWithinTheInterval(t *testing.T) {
	source := getTestChain().openNode(t, crashfs.New(), nil, testSettings).appendHeights(22)
	requireNoError(t, source.archiver.ArchiveAndPrune(t.Context()))
	n, _ := source.restartWithUnreadable(getSnapshotName(15))
	n.archiver.Settings.SnapshotIntervalHeights = 1000
	n.appendHeights(testTip).runFor(t, time.Minute)
	n.requireSnapshots(15, 27)
}

func TestRestoreUsesTheSnapshotBeforeAnUnreadableOne(t *testing.T) {
	_, bucket := createArchivedNode(t, nil).restartWithUnreadable(getSnapshotName(27))
	n := getTestChain().openNode(t, crashfs.New(), bucket, testSettings)
	if report, err := Restore(t.Context(), n.getSource(), n.store, 0, discardLogger); err != nil || report.SnapshotHeight != 15 || report.LastHeight != testArchivedHeight {
		t.Fatalf("the report is %+v and the error %v, expected the snapshot of height 15", report, err)
	}
}

func TestUnreadableAccountsObjectIsNotReplacedByADamagedFile(t *testing.T) {
	n, bucket := createArchivedNode(t, nil).restartWithUnreadable(accountsName)
	n.archiver.OpenAccountsFile = func() (*vfs.Reader, error) { return vfs.OpenReader(n.fileSystem, "archive/"+genesisName) }
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	if n.store.GetDamageCount() != 1 || bucket.writeCount > 0 {
		t.Fatalf("the damage count is %d after %d writes, expected 1 and 0", n.store.GetDamageCount(), bucket.writeCount)
	}
}

func TestReadErrorsOfTheWholeArchiveAreNoDamage(t *testing.T) {
	n, bucket := createArchivedNode(t, nil).restartWithUnreadable()
	requireNoError(t, n.connectPeers(n.testChain).archiver.ArchiveAndPrune(t.Context()))
	bucket.hasOutage = true
	if _, err := n.store.GetFullHistory().ReadCommitted(11); err == nil || errors.Is(err, store.ErrDamaged) {
		t.Fatalf("the read returned %v, expected an error other than ErrDamaged", err)
	}
	n.runFor(t, 5*time.Minute)
	if n.requireLostHeights(); n.store.GetDamageCount() != 0 || bucket.writeCount > 0 || n.archiver.GetFailureCount() == 0 {
		t.Fatalf("the damage count is %d after %d writes and %d failures", n.store.GetDamageCount(), bucket.writeCount, n.archiver.GetFailureCount())
	}
}
