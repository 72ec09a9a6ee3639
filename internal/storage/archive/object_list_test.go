package archive

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// createNodeWithEveryObjectKind returns a writer with the segments up to height 20, a snapshot among and one above them, and shards.
func createNodeWithEveryObjectKind(t *testing.T, logs memoryLogs) *testNode {
	n := getTestChain().openNode(t, crashfs.New(), nil, testSettings)
	n.archiver.ReferenceLogs = logs
	for _, lastHeight := range []types.Height{16, 28} {
		requireNoError(t, n.appendHeights(lastHeight).archiver.ArchiveAndPrune(t.Context()))
	}
	return n.connectPeers(n.testChain)
}

func TestScrubVerifyAndRebuildCoverEveryObject(t *testing.T) {
	slowtest.SkipIfShort(t)
	id := referencelog.ID{Firm: 1}
	logs := memoryLogs{id: generateLog(id, 30)[:referencelog.ShardSize]}
	source := createNodeWithEveryObjectKind(t, logs)
	repairs := map[string]func(*testNode){
		"scrub": func(n *testNode) {
			n.archiver.Scrub = ScrubSchedule{BytesPerSecond: 1 << 30, PassInterval: time.Hour}
			n.runFor(t, time.Minute)
		},
		"rebuild": func(n *testNode) { chaintest.Must(n.rebuildFrom(source)) },
	}
	for _, path := range source.fileSystem.ListFiles() {
		name, isObject := strings.CutPrefix(path, "archive/")
		if !isObject || strings.HasPrefix(name, lockFileName) {
			continue
		}
		for repairName, repair := range repairs {
			n := createNodeWithEveryObjectKind(t, logs)
			requireNoError(t, writeSmallObject(t.Context(), n.bucket, name, ReplaceObject, []byte("damaged")))
			if _, err := Verify(t.Context(), n.getSource(), VerifyOptions{ToHeight: 20}); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), name) {
				t.Errorf("the verification of a damaged %s returned %v", name, err)
			}
			repair(n)
			if _, err := Verify(t.Context(), n.getSource(), VerifyOptions{ToHeight: 20}); err != nil {
				t.Errorf("after the %s of a damaged %s: %v", repairName, name, err)
			}
			if repairName == "scrub" && n.store.GetDamageCount() == 0 {
				t.Errorf("the scrub has raised no alarm for %s", name)
			}
		}
	}
}

func TestScrubReportsAShardOfAFirmThatTheWriterDoesNotIndex(t *testing.T) {
	id := referencelog.ID{Firm: 1}
	n := createNodeWithEveryObjectKind(t, memoryLogs{id: generateLog(id, 30)[:referencelog.ShardSize]}).cloneNode()
	n.archiver.Scrub = ScrubSchedule{BytesPerSecond: 1 << 30, PassInterval: time.Hour}
	if n.runFor(t, time.Minute); n.store.GetDamageCount() != 0 {
		t.Fatal("the scrub has reported an intact shard")
	}
	requireNoError(t, n.fileSystem.CorruptByte("archive/"+getShardName(id, 0), 99))
	if n.runFor(t, time.Minute); n.store.GetDamageCount() == 0 {
		t.Fatal("the scrub has not reported the damaged shard")
	}
}

func TestObjectIDSurvivesItsEncoding(t *testing.T) {
	for _, id := range []objectID{
		{kind: segmentObject, index: 1<<kindShift - 1}, {kind: genesisObject},
		{kind: shardObject, index: 1<<legacyShift - 1, log: referencelog.ID{Firm: 65535}}, {kind: shardObject, log: referencelog.ID{Firm: 2, IsLegacy: true}},
	} {
		if encoded := id.encode(); encoded > types.MaxExactInteger || decodeObjectID(encoded) != id {
			t.Errorf("%+v is encoded as %d, which decodes as %+v", id, encoded, decodeObjectID(encoded))
		}
	}
}

func TestVerifyToAHeightChecksTheLegacyShards(t *testing.T) {
	id := referencelog.ID{Firm: 1, IsLegacy: true}
	generated := &testChain{Generator: historygen.New(historygen.Options{Protocol: types.Protocol3}), heights: []*historygen.Height{nil}}
	for range 3 {
		generated.heights = append(generated.heights, generated.CommitBatches())
	}
	n := generated.openNode(t, crashfs.New(), nil, Settings{SegmentHeights: 1}).appendHeights(3)
	n.archiver.ReferenceLogs = memoryLogs{id: generateLog(id, 1)}
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	chaintest.Must(Verify(t.Context(), n.getSource(), VerifyOptions{ToHeight: 1}))
	requireNoError(t, n.fileSystem.Remove("archive/"+getShardName(id, 0)))
	if _, err := Verify(t.Context(), n.getSource(), VerifyOptions{ToHeight: 1}); !errors.Is(err, errMissingObject) {
		t.Fatalf("the verification returned %v, expected %v", err, errMissingObject)
	}
}
