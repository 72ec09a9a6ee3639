package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// meteredBucket counts the bytes that are read from segments.
type meteredBucket struct {
	Bucket
	byteCount atomic.Int64
}

func (b *meteredBucket) OpenObject(ctx context.Context, name string) (*vfs.Reader, error) {
	object, err := b.Bucket.OpenObject(ctx, name)
	if err != nil || !bytes.HasPrefix([]byte(name), []byte("segments/")) {
		return object, err
	}
	return &vfs.Reader{SectionReader: io.NewSectionReader(meteredObject{b, object}, 0, object.Size()), Closer: object}, nil
}

type meteredObject struct {
	bucket *meteredBucket
	object io.ReaderAt
}

func (o meteredObject) ReadAt(buffer []byte, offset int64) (int, error) {
	o.bucket.byteCount.Add(int64(len(buffer)))
	return o.object.ReadAt(buffer, offset)
}

// openReadOnlyNode returns a node of c with an empty store, which fails the test if it writes to the archive of writer.
func (c *testChain) openReadOnlyNode(t *testing.T, writer *testNode) (*testNode, *meteredBucket) {
	settings, bucket := testSettings, &meteredBucket{Bucket: &readOnlyBucket{writer.bucket, t}}
	settings.Writer = "writer"
	return c.openNode(t, crashfs.New(), bucket, settings), bucket
}

// syncState gives an empty store what a state sync to height 26 gives, and the later heights.
func (n *testNode) syncState() *testNode {
	requireNoError(n.t, n.store.ResetTip(n.heights[26].Commit))
	n.archiver.FindBlockHash = func(height types.Height) types.Hash { return n.heights[height].Header.GetHash() }
	n.store.SetArchive(n.archiver.NewReader(n.t.Context()))
	return n.appendHeights(testTip)
}

func (n *testNode) requirePrunedHeight(expected types.Height) {
	n.t.Helper()
	if actual := n.store.GetPrunedHeight(); actual != expected {
		n.t.Fatalf("the pruned height is %d, expected %d", actual, expected)
	}
}

func TestReadOnlyNodePrunesOnlyWhatTheWriterHasArchived(t *testing.T) {
	writer := getTestChain().openNode(t, crashfs.New(), nil, testSettings)
	reader, _ := writer.openReadOnlyNode(t, writer)
	if err := reader.appendHeights(testTip).archiver.ArchiveAndPrune(t.Context()); !errors.Is(err, errMissingObject) {
		t.Fatalf("before the writer has started, the error is %v", err)
	}
	for _, step := range []struct{ writerTip, expected types.Height }{{5, 0}, {16, 10}, {testTip, testPrunedHeight}} {
		requireNoError(t, writer.appendHeights(step.writerTip).archiver.ArchiveAndPrune(t.Context()))
		reader.archiver.manifestPollTime = time.Time{}
		requireNoError(t, reader.archiver.ArchiveAndPrune(t.Context()))
		reader.requirePrunedHeight(step.expected)
	}
	reader.requireArchived()
}

func TestReadOnlyNodeAcceptsOtherCertificatesOfTheSameBlocks(t *testing.T) {
	writer := createArchivedNode(t, nil)
	reader, _ := writer.openReadOnlyNode(t, writer)
	reader.appendHeights(testTip)
	requireNoError(t, errors.Join(reader.store.AppendConfirm(unconfirmedHeight, *reader.omittedConfirm), reader.archiver.ArchiveAndPrune(t.Context())))
	reader.requireArchived()
}

func TestReadOnlyNodeKeepsTheHeightsOfADamagedSegmentUntilTheWriterRepairsIt(t *testing.T) {
	writer := createArchivedNode(t, nil).connectPeers(getTestChain())
	reader, _ := writer.openReadOnlyNode(t, writer)
	reader.connectWriter(writer)
	requireNoError(t, writer.fileSystem.CorruptByte(getSegmentPath(secondSegment), 40))
	if err := reader.appendHeights(testTip).archiver.ArchiveAndPrune(t.Context()); !errors.Is(err, ErrInvalid) || reader.store.GetDamageCount() != 1 {
		t.Fatalf("the error is %v and the damage count %d", err, reader.store.GetDamageCount())
	}
	reader.requirePrunedHeight(firstSegment.Last)
	requireNoError(t, errors.Join(writer.archiver.ArchiveAndPrune(t.Context()), reader.archiver.ArchiveAndPrune(t.Context())))
	reader.requireArchived()
}

func TestReadOnlyNodeNeitherScrubsNorOverlooksALostArchive(t *testing.T) {
	writer := createArchivedNode(t, nil)
	reader, bucket := writer.openReadOnlyNode(t, writer)
	requireNoError(t, reader.appendHeights(testTip).archiver.ArchiveAndPrune(t.Context()))
	bucket.byteCount.Store(0)
	reader.archiver.Scrub, reader.archiver.manifestPollTime = ScrubSchedule{BytesPerSecond: 1 << 20, PassInterval: time.Minute}, time.Time{}
	if reader.runFor(t, 10*time.Minute); bucket.byteCount.Load() != 0 {
		t.Fatalf("the node has read %d bytes of segments", bucket.byteCount.Load())
	}
	requireNoError(t, writer.fileSystem.Remove("archive/"+manifestName))
	reader.archiver.manifestPollTime = time.Time{}
	reader.runFor(t, time.Second)
	reader.requireLostHeights(store.Range{First: 1, Last: testPrunedHeight})
}

func TestReadOnlyNodeReportsAWriterThatAddsNothing(t *testing.T) {
	writer := getTestChain().openNode(t, crashfs.New(), nil, testSettings)
	requireNoError(t, writer.appendHeights(16).archiver.ArchiveAndPrune(t.Context()))
	reader, _ := writer.openReadOnlyNode(t, writer)
	if reader.appendHeights(30).runFor(t, 5*time.Minute); reader.archiver.GetStall() != nil || reader.archiver.GetFailureCount() != 0 {
		t.Fatalf("with one segment due the stall is %v after %d failures", reader.archiver.GetStall(), reader.archiver.GetFailureCount())
	}
	reader, _ = writer.openReadOnlyNode(t, writer)
	if reader.appendHeights(testTip).runFor(t, 5*time.Minute); reader.archiver.GetStall() == nil || reader.archiver.GetFailureCount() != 5 {
		t.Fatalf("with three segments due the stall is %v after %d failures", reader.archiver.GetStall(), reader.archiver.GetFailureCount())
	}
	requireNoError(t, writer.appendHeights(testTip).archiver.ArchiveAndPrune(t.Context()))
	reader.archiver.manifestPollTime = time.Time{}
	reader.runFor(t, time.Second)
	requireNoError(t, reader.archiver.GetStall())
}

func TestNodePrunesNothingAgainstAnArchiveOfAnotherBranch(t *testing.T) {
	other := getOtherBranch().openNode(t, crashfs.New(), nil, testSettings)
	requireNoError(t, other.appendHeights(testTip).archiver.ArchiveAndPrune(t.Context()))
	for _, isWiped := range []bool{false, true} {
		reader, _ := getTestChain().openReadOnlyNode(t, other)
		if isWiped {
			reader.syncState()
		}
		if err := reader.appendHeights(testTip).archiver.ArchiveAndPrune(t.Context()); !isOtherBranch(err) {
			t.Fatalf("the error is %v, expected another branch", err)
		}
		reader.requirePrunedHeight(0)
	}
}

func TestWipedNodeSkipsOldSegmentsByTheirOutlines(t *testing.T) {
	writer := createArchivedNode(t, nil)
	reader, bucket := writer.openReadOnlyNode(t, writer)
	reader.syncState()
	requireNoError(t, errors.Join(reader.archiver.refreshManifest(t.Context()), reader.archiver.checkBranch(t.Context())))
	bucket.byteCount.Store(0)
	requireNoError(t, reader.archiver.ArchiveAndPrune(t.Context()))
	reader.requirePrunedHeight(testPrunedHeight)
	for height := types.Height(1); height <= testPrunedHeight; height++ {
		if header := chaintest.Must(reader.store.GetFullHistory().ReadHeader(height)); *header != reader.heights[height].Header {
			t.Fatalf("height %d has another header", height)
		}
	}
	expected := int64(0)
	for _, heights := range []store.Range{firstSegment, secondSegment} {
		segment := chaintest.Must(openSegment(t.Context(), writer.bucket, heights))
		expected += 2 * (segment.outlineFrame.length + tableHeadSize + 10*frameInfoSize + trailerSize)
	}
	if actual := bucket.byteCount.Load(); actual != expected {
		t.Fatalf("the node has read %d bytes, expected the %d of two tables and outlines, twice", actual, expected)
	}
}

func TestWipedNodeSkipsNoSegmentThatIsMissingTruncatedOrOfAnotherBranch(t *testing.T) {
	other := getOtherBranch().openNode(t, crashfs.New(), nil, testSettings)
	requireNoError(t, other.appendHeights(testTip).archiver.ArchiveAndPrune(t.Context()))
	path := getSegmentPath(secondSegment)
	for name, damage := range map[string]func(*testNode) error{
		"missing": func(writer *testNode) error { return writer.fileSystem.Remove(path) },
		"truncated": func(writer *testNode) error {
			return vfs.WriteFileAtomically(writer.fileSystem, path, chaintest.Must(vfs.ReadFile(writer.fileSystem, path))[1:])
		},
		"foreign": func(writer *testNode) error { writer.copyObjectFrom(other, path); return nil },
	} {
		writer := createArchivedNode(t, nil)
		requireNoError(t, damage(writer))
		reader, _ := writer.openReadOnlyNode(t, writer)
		if err := reader.syncState().archiver.ArchiveAndPrune(t.Context()); err == nil || reader.store.GetPrunedHeight() != firstSegment.Last {
			t.Errorf("with a %s segment the error is %v and the pruned height %d", name, err, reader.store.GetPrunedHeight())
		}
	}
}

func TestNewHeightsArePrunedBeforeANewArchiveHasCaughtUp(t *testing.T) {
	n := getTestChain().openNode(t, crashfs.New(), nil, testSettings).connectPeers(getTestChain())
	requireNoError(t, n.store.ResetTip(n.heights[10].Commit))
	requireNoError(t, n.appendHeights(testTip).archiver.ArchiveAndPrune(t.Context()))
	if ranges := n.store.GetRanges(); ranges.Contains(testPrunedHeight) {
		t.Fatalf("the log holds heights %v, expected none up to %d", ranges, testPrunedHeight)
	}
	n.requireArchived()
}

// interleavingBucket calls interleave before its write with number writeIndex, after all of the writer's checks.
type interleavingBucket struct {
	Bucket
	writeIndex int
	interleave func()
}

func (b *interleavingBucket) WriteObject(ctx context.Context, name string, mode WriteMode, writeContent func(io.Writer) error) error {
	if b.writeIndex--; b.writeIndex == 0 {
		b.interleave()
	}
	return b.Bucket.WriteObject(ctx, name, mode, writeContent)
}

func TestLateWriterDestroysNothingThatAnotherHasPruned(t *testing.T) {
	otherLength := testSettings
	otherLength.SegmentHeights = 7
	for name, late := range map[string]struct {
		chain    *testChain
		settings Settings
	}{"other branch": {getOtherBranch(), testSettings}, "other segment length": {getTestChain(), otherLength}} {
		// These writes create the archive.
		for writeIndex := 1; writeIndex <= 3; writeIndex++ {
			first := getTestChain().openNode(t, crashfs.New(), nil, testSettings).appendHeights(testTip)
			bucket := &interleavingBucket{Bucket: first.bucket, writeIndex: writeIndex}
			bucket.interleave = func() { requireNoError(t, first.archiver.ArchiveAndPrune(t.Context())) }
			second := late.chain.openNode(t, crashfs.New(), bucket, late.settings).appendHeights(testTip)
			_ = second.archiver.ArchiveAndPrune(t.Context())
			t.Logf("%s, write %d", name, writeIndex)
			first.requireArchived()
		}
	}
}

func TestLateWriterKeepsTheSegmentThatAnotherHasPruned(t *testing.T) {
	for writeIndex := 1; ; writeIndex++ {
		first := getTestChain().openNode(t, crashfs.New(), nil, testSettings)
		requireNoError(t, first.archiver.ArchiveAndPrune(t.Context()))
		// Every segment that the second writer stores is damaged.
		bucket := &interleavingBucket{Bucket: &faultyBucket{Bucket: first.bucket, corruptsWrites: true}, writeIndex: writeIndex}
		bucket.interleave = func() {
			first = first.openNode(t, first.fileSystem.Clone(), first.bucket, testSettings).appendHeights(testTip)
			requireNoError(t, first.archiver.ArchiveAndPrune(t.Context()))
		}
		second := first.openNode(t, crashfs.New(), bucket, testSettings).appendHeights(testTip)
		if _ = second.archiver.ArchiveAndPrune(t.Context()); bucket.writeIndex > 0 {
			return
		}
		first.requireFullHistory(testTip)
		requireNoError(t, first.openNode(t, first.fileSystem.Clone(), first.bucket, testSettings).archiver.ArchiveAndPrune(t.Context()))
		first.requireArchived()
	}
}

func TestScrubPassEndsAtItsByteLimitAndTheNextOneResumes(t *testing.T) {
	n := createArchivedNode(t, nil).cloneNode()
	for height := types.Height(1); height < 30; height += 10 {
		requireNoError(t, n.fileSystem.CorruptByte(getSegmentPath(store.Range{First: height, Last: height + 9}), 40))
	}
	n.connectPeers(n.testChain).archiver.Scrub = ScrubSchedule{BytesPerSecond: 1 << 20, MaxPassBytes: 1, PassInterval: time.Hour}
	if n.runFor(t, 30*time.Minute); n.store.GetDamageCount() > 1 {
		t.Fatalf("one pass has found %d damaged segments, expected at most 1", n.store.GetDamageCount())
	}
	if n.runFor(t, 150*time.Minute); n.store.GetDamageCount() != 3 {
		t.Fatalf("four passes have found %d damaged segments, expected 3", n.store.GetDamageCount())
	}
	n.requireArchived()
}

func TestUploadThatLastsForHoursIsReportedAsAStall(t *testing.T) {
	n := getTestChain().openNode(t, crashfs.New(), nil, testSettings)
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	var stall error
	n.archiver.lag.progressTime = time.Time{} // Run has another clock.
	n.archiver.Bucket = &interleavingBucket{Bucket: n.bucket, writeIndex: 1, interleave: func() {
		time.Sleep(busyStallTimeout + 5*stallReportInterval)
		if stall = n.archiver.GetStall(); n.archiver.GetFailureCount() < 4 {
			t.Errorf("%d failures were counted during the upload, expected one in each of the last minutes", n.archiver.GetFailureCount())
		}
	}}
	if n.appendHeights(testTip).runFor(t, 20*time.Minute); stall == nil || n.archiver.GetStall() != nil {
		t.Fatalf("the stall is %v during the upload and %v after it, expected an error only during it", stall, n.archiver.GetStall())
	}
}

// Backfill leaves out those heights, so the writer would wait for them, and then store its whole backlog.
func TestWipedWriterResumesAnArchiveThatEndsBelowTheRetention(t *testing.T) {
	earlier := getTestChain().openNode(t, crashfs.New(), nil, testSettings)
	requireNoError(t, earlier.appendHeights(12).archiver.ArchiveAndPrune(t.Context()))
	n := earlier.openNode(t, crashfs.New(), earlier.bucket, testSettings).connectPeers(getTestChain()).syncState()
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	if n.requirePrunedHeight(testPrunedHeight); n.archiver.GetCheckedHeight() < testPrunedHeight {
		t.Fatalf("the checked height is %d, expected at least %d", n.archiver.GetCheckedHeight(), testPrunedHeight)
	}
}
