package mempool

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestSliceThatNamesBundlesInTheRootsInboxesNeedsNoPull(t *testing.T) {
	cluster, backlog := newSlowCluster(t), newBundles(1, 0, 0, 200, 1000)
	cluster.submitBundles(cluster.findLeaf(), backlog...)
	cluster.scheduler.RunFor(1500 * time.Millisecond)
	proposer, slice := cluster.getNode(0), types.NewBundleSlice(backlog[len(backlog)-12:])
	proposer.broadcast.PublishSlice(proposer.height+1, 0, 0, slice)
	cluster.scheduler.RunFor(20 * time.Millisecond)
	for index, node := range cluster.nodes {
		if node != proposer && node.partCount != 1 {
			t.Errorf("node %d has %d slices before its first pull, expected 1", index, node.partCount)
		}
	}
}

func TestFirmGetsOnePartOfAWindowThroughAnyNumberOfEntryNodes(t *testing.T) {
	const limit = 1000
	used := usage{costs: map[origin]types.Work{}}
	single := origin{entryFirm: "own", firm: 0}
	used.addEntry(&entry{origin: single, cost: 300})
	for _, name := range []string{"a", "b", "c", "d", "e", "f", "g", "h"} {
		used.addEntry(&entry{origin: origin{entryFirm: name, firm: 1}, cost: 100})
	}
	hasSpace := used.newSpaceTest(limit, make(firmWeights, 2))
	for owner, expected := range map[origin]bool{single: true, {entryFirm: "a", firm: 1}: false, {entryFirm: "new", firm: 1}: true} {
		if hasSpace(owner) != expected {
			t.Errorf("%+v has space: %t, expected %t", owner, !expected, expected)
		}
	}
}

func TestBacklogOfThePoolLimitsDirectCopiesToOne(t *testing.T) {
	cluster, bundles, copyCount := newSlowCluster(t), newBundles(2, 0, 0, 20, 10), 0
	cluster.submitBundles(cluster.getNode(2), newBundles(1, 0, 0, 200, 1000)...)
	cluster.runInterval()
	cluster.commitBlock()
	entry, proposer := cluster.getNode(1), cluster.getNode(0)
	cluster.isDropped = func(message *simnet.Message) bool {
		if message.Channel == transport.Mempool && message.From == entry.endpoint && message.To == proposer.endpoint && overlay.Tree(message.Payload[1]) == noTree {
			decoded, _ := decodeForwardMessage(message.Payload)
			copyCount += len(decoded.bundles)
		}
		return false
	}
	cluster.submitBundles(entry, bundles...)
	if cluster.runInterval(); copyCount != 1 {
		t.Errorf("the entry node sent the proposer %d bundles, expected 1", copyCount)
	}
}

func TestBundlesThatExpiredAtTheRootsAreAllSentAgain(t *testing.T) {
	cluster, bundles := newSlowCluster(t), newBundles(1, 0, 0, 240, 100)
	entry := cluster.findLeaf()
	cluster.isDropped = func(message *simnet.Message) bool { return message.Channel == transport.Mempool }
	cluster.submitBundles(entry, bundles...)
	cluster.scheduler.RunFor(broadcast.PoolLifetime + time.Second)
	for range broadcast.PoolLifetimeHeights {
		cluster.commitBlock()
	}
	earlierCount := entry.statistics.ForwardedBundles
	cluster.commitBlock()
	if cluster.scheduler.RunFor(200 * time.Millisecond); int(entry.statistics.ForwardedBundles-earlierCount) < len(bundles)*9/10 {
		t.Errorf("%d of %d bundles were sent again", entry.statistics.ForwardedBundles-earlierCount, len(bundles))
	}
}
