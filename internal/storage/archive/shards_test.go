package archive

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/referencetable"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// memoryLogs holds reference logs, of which the legacy ones are final.
type memoryLogs map[referencelog.ID][]byte

func (m memoryLogs) ListLogs() (logs []referencetable.LogStatus) {
	for id, data := range m {
		logs = append(logs, referencetable.LogStatus{Log: id, Length: int64(len(data)), IsFinal: id.IsLegacy})
	}
	return logs
}

func (m memoryLogs) ReadShard(id referencelog.ID, start, end int64) ([]byte, error) {
	return m[id][start:end], nil
}

func (n *testNode) requireShards(id referencelog.ID, expected []byte) {
	n.t.Helper()
	var stored []byte
	for index := int64(0); ; index++ {
		shard, err := n.getSource().ReadShard(n.t.Context(), id, index)
		if stored = append(stored, shard...); errors.Is(err, ErrInvalid) {
			break
		}
		requireNoError(n.t, err)
	}
	if !bytes.Equal(stored, expected) {
		n.t.Fatalf("the shards of log %s have %d bytes, which differ from the expected %d", id, len(stored), len(expected))
	}
}

func TestWriterArchivesAndRepairsTheSealedShards(t *testing.T) {
	const shardSize = referencelog.ShardSize
	current, legacy, content := referencelog.ID{Firm: 3}, referencelog.ID{Firm: 3, IsLegacy: true}, bytes.Repeat([]byte("1234567"), shardSize/2)
	logs := memoryLogs{current: content[:shardSize+5], legacy: content[1 : shardSize+9], {Firm: 4}: content[:shardSize-1]}
	n := createArchivedNode(t, nil)
	n.archiver.ReferenceLogs = logs
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	n.requireShards(current, content[:shardSize])
	n.requireShards(legacy, logs[legacy])
	n.requireShards(referencelog.ID{Firm: 4}, nil)

	n, logs[current] = n.cloneNode(), content
	n.archiver.ReferenceLogs, n.archiver.Scrub = logs, ScrubSchedule{BytesPerSecond: 1 << 30, PassInterval: time.Second}
	requireNoError(t, errors.Join(n.fileSystem.CorruptByte("archive/"+getShardName(current, 0), 99), n.fileSystem.Remove("archive/"+getShardName(legacy, 0))))
	n.runFor(t, 40*time.Second) // Over 100 draws among 5 shards miss a given one with a chance of 2e-10.
	n.requireShards(current, content[:3*shardSize])
	n.requireShards(legacy, logs[legacy])
}

func TestVerifyComparesTheShardsWithTheBlocks(t *testing.T) {
	if testing.Short() {
		t.Skip("a shard needs 117,000 transfers")
	}
	generated := &testChain{Generator: historygen.New(historygen.Options{Parameters: types.NewDefaultParameters()}), heights: []*historygen.Height{nil}}
	id, logs, digest := referencelog.ID{}, memoryLogs{}, referencelog.Digest{}
	for extraCount := 0; extraCount < 2; {
		var batches []*types.Batch
		for len(batches) < 8 && digest.Length <= referencelog.ShardSize {
			if batch := generated.GenerateBatches(1, 2000)[0]; batch.Signers[0].Firm == id.Firm {
				batches = append(batches, batch)
			}
		}
		if len(batches) == 0 {
			extraCount++
		}
		height := generated.CommitBatches(batches...)
		entries, _ := height.Result.GetReferenceChanges()
		logs[id], digest = digest.AppendEntries(logs[id], id, height.GetHeight(), entries.GetEntries(id.Firm))
		generated.heights = append(generated.heights, height)
	}
	n := generated.openNode(t, crashfs.New(), nil, Settings{SegmentHeights: 1}).appendHeights(types.Height(len(generated.heights) - 1))
	n.archiver.ReferenceLogs = logs
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	n.requireShards(id, logs[id][:referencelog.ShardSize])
	chaintest.Must(Verify(t.Context(), n.getSource(), VerifyOptions{}))

	requireNoError(t, n.fileSystem.Remove("archive/"+getShardName(id, 0)))
	if _, err := Verify(t.Context(), n.getSource(), VerifyOptions{}); !errors.Is(err, errMissingObject) {
		t.Fatalf("a missing last shard gives %v", err)
	}
	withoutCounts := *n.archiver.manifest
	withoutCounts.ShardCounts = nil
	requireNoError(t, writeManifest(t.Context(), n.bucket, ReplaceObject, withoutCounts))
	chaintest.Must(Verify(t.Context(), n.getSource(), VerifyOptions{}))
	requireNoError(t, writeSmallObject(t.Context(), n.bucket, getShardName(id, 1), CreateObject, nil))
	if _, err := Verify(t.Context(), n.getSource(), VerifyOptions{}); !errors.Is(err, errMissingObject) {
		t.Fatalf("a missing shard below another gives %v", err)
	}

	forged, _ := referencelog.Digest{}.AppendEntries(nil, id, 1, make([]referencelog.Entry, referencelog.ShardSize/referencelog.EntrySize))
	requireNoError(t, writeSmallObject(t.Context(), n.bucket, getShardName(id, 0), ReplaceObject, forged[:referencelog.ShardSize]))
	_, err := Verify(t.Context(), n.getSource(), VerifyOptions{})
	requireInvalidHeight(t, err, types.Height(len(generated.heights)-3))
}

// generateLog returns a log of three sealed shards.
func generateLog(id referencelog.ID, height types.Height) []byte {
	data, _ := referencelog.Digest{}.AppendEntries(nil, id, height, make([]referencelog.Entry, 3*referencelog.ShardSize/referencelog.EntrySize))
	return data[:3*referencelog.ShardSize]
}

func TestRebuildRepairsAShardOrFails(t *testing.T) {
	id := referencelog.ID{Firm: 2, IsLegacy: true}
	own, foreign, source, withoutShards := generateLog(id, 1), generateLog(id, 2), createArchivedNode(t, nil), createArchivedNode(t, nil)
	source.archiver.ReferenceLogs = memoryLogs{id: own}
	requireNoError(t, source.archiver.ArchiveAndPrune(t.Context()))
	for _, test := range []struct {
		index        int64
		content      []byte
		isRepairable bool
	}{
		{0, nil, true}, {1, own[:referencelog.ShardSize], true}, {0, foreign[:referencelog.ShardSize], true},
		{2, []byte("damaged"), true}, {2, foreign[2*referencelog.ShardSize:], false},
	} {
		n, name := source.cloneNode(), getShardName(id, test.index)
		if requireNoError(t, n.fileSystem.Remove("archive/"+name)); test.content != nil {
			requireNoError(t, writeSmallObject(t.Context(), n.bucket, name, CreateObject, test.content))
		}
		_, firstErr := n.rebuildFrom(withoutShards)
		checkErr := chaintest.Must(n.getSource().openArchive(t.Context())).checkUnreplayedShards(t.Context(), id, replayBounds{}, true)
		if _, err := n.rebuildFrom(source); firstErr == nil || !errors.Is(checkErr, ErrInvalid) || (err == nil) != test.isRepairable {
			t.Fatalf("%s: the check gives %v, and the repair %v without shards in the source and %v with them", name, checkErr, firstErr, err)
		}
		if test.isRepairable {
			n.requireShards(id, own)
		}
	}
}

func TestVerifyFindsThatTheLastShardsAreLost(t *testing.T) {
	id := referencelog.ID{Firm: 1}
	logs := memoryLogs{id: generateLog(id, 30)[:2*referencelog.ShardSize]}
	source := createNodeWithEveryObjectKind(t, logs)
	for name, repair := range map[string]func(*testNode){
		"rebuild":                              func(n *testNode) { chaintest.Must(n.rebuildFrom(source)) },
		"rebuild without shards in the source": func(n *testNode) { chaintest.Must(n.rebuildFrom(createArchivedNode(t, nil))) },
		"rebuild with one intact shard in the source": func(n *testNode) {
			partial := source.cloneNode()
			requireNoError(t, partial.fileSystem.CorruptByte("archive/"+getShardName(id, 1), 40))
			chaintest.Must(n.rebuildFrom(partial))
			n.requireShards(id, logs[id][:referencelog.ShardSize])
		},
		"restart": func(n *testNode) {
			n.archiver.ReferenceLogs = logs
			requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
		},
		"scrub without the log": func(n *testNode) {
			n.archiver.Scrub = ScrubSchedule{BytesPerSecond: 1 << 30, PassInterval: time.Hour}
			if n.runFor(t, time.Minute); n.store.GetDamageCount() == 0 {
				t.Error("the scrub has not reported the loss")
			}
		},
	} {
		n := source.cloneNode()
		for index := int64(1); index >= 0; index-- {
			requireNoError(t, n.fileSystem.Remove("archive/"+getShardName(id, index)))
			if _, err := Verify(t.Context(), n.getSource(), VerifyOptions{}); !errors.Is(err, errMissingObject) {
				t.Fatalf("without the shards from %d on, the verification returned %v", index, err)
			}
		}
		repair(n)
		if _, err := Verify(t.Context(), n.getSource(), VerifyOptions{}); err != nil {
			t.Errorf("after the %s: %v", name, err)
		}
	}
}

func TestRebuiltManifestHasTheShardCounts(t *testing.T) {
	id := referencelog.ID{Firm: 1}
	source := createNodeWithEveryObjectKind(t, memoryLogs{id: generateLog(id, 30)[:2*referencelog.ShardSize]})
	n := source.cloneNode()
	requireNoError(t, n.fileSystem.Remove("archive/"+manifestName))
	chaintest.Must(n.rebuildFrom(source))
	requireNoError(t, n.fileSystem.Remove("archive/"+getShardName(id, 1)))
	if _, err := Verify(t.Context(), n.getSource(), VerifyOptions{}); !errors.Is(err, errMissingObject) {
		t.Errorf("without the last shard, the verification returned %v", err)
	}
}

func TestVerifyComparesTheLegacyShardsWithTheBlocks(t *testing.T) {
	generated := &testChain{Generator: historygen.New(historygen.Options{Protocol: types.Protocol3}), heights: []*historygen.Height{nil}}
	id, digest := referencelog.ID{IsLegacy: true}, referencelog.Digest{}
	var own []byte
	for range 4 {
		height := generated.CommitBatches(generated.GenerateBatches(8, 3)...)
		entries := height.Result.Results.ListReferenceEntries(func(firm types.FirmID) bool { return firm == id.Firm }, true)
		if generated.heights = append(generated.heights, height); height.GetHeight() <= 3 {
			own, digest = digest.AppendEntries(own, id, height.GetHeight(), entries.GetEntries(id.Firm))
		}
	}
	n := generated.openNode(t, crashfs.New(), nil, Settings{SegmentHeights: 1}).appendHeights(4)
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	opened, replayed := chaintest.Must(n.getSource().openArchive(t.Context())), replayBounds{firstProtocol: types.Protocol3}
	replayed.lastDigests.FirstHeight = 4
	replayed.legacy = chaintest.Must(opened.computeLegacyDigests(t.Context(), []objectID{{kind: shardObject, log: id}}, replayed, 3))
	forged, _ := referencelog.Digest{}.AppendEntries(nil, id, 1, make([]referencelog.Entry, 5))
	for _, content := range [][]byte{own, forged} {
		requireNoError(t, writeSmallObject(t.Context(), n.bucket, getShardName(id, 0), ReplaceObject, content))
		if err := opened.checkUnreplayedShards(t.Context(), id, replayed, true); errors.Is(err, ErrInvalid) == bytes.Equal(content, own) {
			t.Errorf("a shard of %d bytes gives %v, and the blocks give %d bytes", len(content), err, len(own))
		}
	}
}
