package blocksync

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// stallingLoop never completes background work that has set isStalled.
type stallingLoop struct {
	eventloop.Loop
	isStalled bool
}

func (l *stallingLoop) RunInBackground(work, done func()) {
	isStalled := false
	l.Loop.RunInBackground(func() {
		work()
		isStalled, l.isStalled = l.isStalled, false
	}, func() {
		if !isStalled && done != nil {
			done()
		}
	})
}

func TestSilentArchiveOfASourceDelaysNoOtherObject(t *testing.T) {
	cluster, loop := newTestCluster(t, 1, 2, 10), new(stallingLoop)
	server := cluster.startNode(0, func(config *Config) { loop.Loop, config.Loop = config.Loop, loop })
	cluster.extendChain(10, server)
	client := cluster.startNode(1, nil)
	cluster.waitUntil(time.Minute, "catch-up", client.isAtTip)
	cluster.requireNoError(server.store.Prune(5))
	server.store.SetArchive(historygen.SilentArchive(func() { loop.isStalled = true }))
	for range 2 * maxQueuedRequests {
		client.peers.sendMessage(client.peers.getPeer(server.config.Self), &chunkRequest{key: objectKey{kind: blockObject, index: 1}})
	}
	cluster.RunUntil(time.Second, func() bool { return false })
	cluster.extendChain(3, server)
	cluster.waitUntil(time.Minute, "catch-up", client.isAtTip)
}

func TestBlockHashIsKnownForAPrunedHeight(t *testing.T) {
	cluster := newTestCluster(t, 1, 1, 10)
	node := cluster.startNode(0, nil)
	cluster.extendChain(10, node)
	cluster.waitUntil(time.Minute, "the tree", func() bool { return !node.FindBlockHash(10).IsZero() })
	cluster.requireNoError(node.store.Prune(9))
	for _, committed := range cluster.history {
		if hash := node.FindBlockHash(committed.GetHeight()); hash != committed.Header.GetHash() {
			t.Errorf("height %d has the hash %s, expected %s", committed.GetHeight(), hash, committed.Header.GetHash())
		}
	}
	if !node.FindBlockHash(11).IsZero() {
		t.Error("a height above the tip has a hash")
	}
}

func TestBlockIsFetchedWithoutBeingStored(t *testing.T) {
	cluster := newTestCluster(t, 1, 2, 10)
	cluster.extendChain(10, cluster.startNode(0, nil))
	client := cluster.startNode(1, nil)
	cluster.waitUntil(time.Minute, "catch-up", client.isAtTip)
	cluster.requireNoError(client.store.Prune(5))
	var fetched *store.Committed
	client.config.Loop.Post(func() {
		client.backfill.startFetch(3, func(committed *store.Committed, _ error) { fetched = committed })
	})
	cluster.waitUntil(time.Second, "the fetch", func() bool { return fetched != nil })
	if fetched.Header != cluster.history[2].Header || fetched.Confirm == nil || client.store.GetRanges().Contains(3) {
		t.Fatalf("the fetched height is %d, or it lacks its confirm or was stored", fetched.GetHeight())
	}
}

func TestBackfillReadsTheOwnArchiveIfNoPeerSuppliesAHeight(t *testing.T) {
	for _, hasPeers := range []bool{true, false} {
		cluster := newTestCluster(t, 1, 2, 10)
		source := cluster.startNode(0, nil)
		cluster.extendChain(160, source)
		source.saveSnapshot()
		cluster.extendChain(1, source)
		cluster.withholdObjects(func(key objectKey) bool { return key.kind == blockObject && key.index <= 160 })
		node := cluster.startNode(1, nil)
		if cluster.waitUntil(time.Minute, "state sync", node.isAtTip); !hasPeers {
			source.process.Stop()
		}
		node.store.SetArchive(source.store)
		node.requireCompleteHistory()
	}
}

func TestBackfillStoresNoArchivedBlockOfAnotherBranch(t *testing.T) {
	cluster := startSnapshotCluster(t, 1, 10)
	cluster.withholdObjects(func(key objectKey) bool { return key.kind == blockObject && key.index <= 3 })
	_, forked := startForkedNode(t, nil)
	node := cluster.startNode(3, nil)
	node.store.SetArchive(forked.store)
	if cluster.RunFor(3 * time.Minute); !slices.Equal(node.store.GetMissingHeights(), store.RangeSet{{First: 1, Last: 3}}) {
		t.Fatalf("the missing heights are %v, expected 1 to 3", node.store.GetMissingHeights())
	}
}

func TestOwnSilentArchiveDoesNotDelayBackfillFromPeers(t *testing.T) {
	cluster, loop, readCount := startSnapshotCluster(t, 1, 10), new(stallingLoop), 0
	cluster.withholdObjects(func(key objectKey) bool { return key.kind == blockObject && key.index <= 100 && readCount == 0 })
	node := cluster.startNode(3, func(config *Config) { loop.Loop, config.Loop = config.Loop, loop })
	cluster.waitUntil(time.Minute, "the tree of block hashes", func() bool { return !node.FindBlockHash(160).IsZero() })
	node.store.SetArchive(historygen.SilentArchive(func() { loop.isStalled, readCount = true, readCount+1 }))
	if node.requireCompleteHistory(); readCount != 1 {
		t.Fatalf("the archive got %d reads, expected 1", readCount)
	}
}

func TestArchiveReportReachesTheHandlerOfItsRecipient(t *testing.T) {
	cluster := newTestCluster(t, 1, 3, 10)
	nodes := cluster.startNodes(3)
	var reports []uint64
	nodes[0].SetArchiveReportHandler(func(sender transport.PeerID, encodedObject uint64) {
		if sender == nodes[1].config.Self {
			reports = append(reports, encodedObject)
		}
	})
	cluster.RunUntil(time.Second, func() bool { return false })
	nodes[1].SendArchiveReport(nodes[2].config.Self, 1)
	nodes[1].SendArchiveReport(nodes[0].config.Self, types.MaxExactInteger)
	cluster.waitUntil(time.Minute, "the report", func() bool { return slices.Equal(reports, []uint64{types.MaxExactInteger}) })
}
