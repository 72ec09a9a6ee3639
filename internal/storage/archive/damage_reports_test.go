package archive

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
)

func (n *testNode) connectWriter(writer *testNode) *testNode {
	n.archiver.ReportToWriter = func(encodedObject uint64) {
		writer.archiver.HandleDamageReport(crypto.Ed25519PublicKey{1}, encodedObject)
	}
	return n
}

func TestWriterThatKeepsItsLogRepairsWhatAReaderReports(t *testing.T) {
	settings := testSettings
	settings.RetainHeights = 0
	for name, damage := range map[string]func(*testNode) error{
		"lost segment": func(writer *testNode) error { return writer.fileSystem.Remove(getSegmentPath(firstSegment)) },
		"damaged outline": func(writer *testNode) error {
			segment := chaintest.Must(openSegment(t.Context(), writer.bucket, firstSegment))
			return writer.fileSystem.CorruptByte(getSegmentPath(firstSegment), segment.outlineFrame.offset+5)
		},
		"lost epoch proof": func(writer *testNode) error { return writer.fileSystem.Remove("archive/" + getEpochProofName(0)) },
		"lost manifest":    func(writer *testNode) error { return writer.fileSystem.Remove("archive/" + manifestName) },
	} {
		t.Run(name, func(t *testing.T) {
			writer := getTestChain().openNode(t, crashfs.New(), nil, settings).appendHeights(testTip)
			requireNoError(t, errors.Join(writer.archiver.ArchiveAndPrune(t.Context()), damage(writer)))
			reader, _ := writer.openReadOnlyNode(t, writer)
			if err := reader.connectWriter(writer).appendHeights(testTip).archiver.ArchiveAndPrune(t.Context()); !errors.Is(err, ErrInvalid) {
				t.Fatalf("the reader returned %v, expected %v", err, ErrInvalid)
			}
			writer.runFor(t, 5*time.Second)
			requireNoError(t, reader.archiver.ArchiveAndPrune(t.Context()))
			reader.requireArchived()
		})
	}
}

func TestWriterThatKeepsItsLogListsItsSegmentsAtAStart(t *testing.T) {
	settings := testSettings
	settings.RetainHeights = 0
	n := getTestChain().openNode(t, crashfs.New(), nil, settings).appendHeights(testTip)
	requireNoError(t, errors.Join(n.archiver.ArchiveAndPrune(t.Context()), n.fileSystem.Remove(getSegmentPath(secondSegment))))
	n = n.openNode(t, n.fileSystem.Clone(), nil, settings)
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	chaintest.Must(Verify(t.Context(), n.getSource(), VerifyOptions{}))
}

func TestReaderGetsAShardOrSnapshotRepaired(t *testing.T) {
	id := referencelog.ID{Firm: 1}
	logs, writer := memoryLogs{id: generateLog(id, 50)}, createArchivedNode(t, nil)
	writer.archiver.ReferenceLogs = logs
	requireNoError(t, errors.Join(writer.archiver.ArchiveAndPrune(t.Context()), writer.fileSystem.Remove("archive/"+getShardName(id, 0)),
		writer.fileSystem.CorruptByte("archive/"+getShardName(id, 2), 99), writer.fileSystem.CorruptByte("archive/"+getSnapshotName(15), 200)))
	reader, _ := writer.openReadOnlyNode(t, writer)
	source := reader.connectWriter(writer).archiver.Source
	for index := range int64(4) {
		_, _ = source.ReadShard(t.Context(), id, index)
	}
	if _, err := source.ReadSnapshot(t.Context(), writer.heights[15].NextContext); err == nil || len(writer.archiver.reports.reports) != 3 {
		t.Fatalf("the read returned %v, and the reports are %v, expected three", err, writer.archiver.reports.reports)
	}
	requireNoError(t, writer.archiver.ArchiveAndPrune(t.Context()))
	writer.requireShards(id, logs[id])
	writer.requireArchived()
}

func TestFalseReportsDelayOnlyTheirSenders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue reportQueue
		faulty, honest := crypto.Ed25519PublicKey{1}, crypto.Ed25519PublicKey{2}
		for index := range uint64(100) {
			queue.addReport(damageReport{faulty, objectID{kind: segmentObject, index: index}})
		}
		queue.addReport(damageReport{honest, objectID{kind: genesisObject}})
		queue.recordResult(faulty, false, time.Second)
		if report, _ := queue.takeReport(); report.sender != honest || len(queue.reports) != maxReportsPerSender {
			t.Fatalf("the first report is %+v, and %d remain", report, len(queue.reports))
		}
		_, isEarly := queue.takeReport()
		time.Sleep(falseReportDelayFactor * time.Second)
		if _, isFound := queue.takeReport(); isEarly || !isFound {
			t.Fatalf("a report is due before the delay: %v, and after it: %v", isEarly, isFound)
		}
	})
}
