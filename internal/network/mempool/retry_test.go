package mempool

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestFirstRetryPassesOverATreeThatHasDeliveredNothing(t *testing.T) {
	cluster, bundle := newCluster(t, 8, 0), newBundles(1, 0, 0, 1, 1)[0]
	cluster.commitBlock()
	var silentTrees overlay.TreeSet
	for offset := range 2 {
		silentTrees.Add(broadcast.NewBundle(bundle.Bytes).Key.GetTree().Add(offset))
	}
	cluster.isDropped = func(message *simnet.Message) bool {
		return message.Channel == transport.Mempool && silentTrees.Contains(overlay.Tree(message.Payload[1]))
	}
	entry := cluster.findLeaf()
	cluster.submitBundles(entry, newBundles(1, 0, 1, 40, 1)...)
	cluster.runInterval()
	cluster.submitBundles(entry, bundle)
	sent := entry.store.entries[encodeBundles(bundle)[0].Key].submission
	if !cluster.scheduler.RunUntil(5*time.Second, func() bool { return sent.echo.height > 0 }) {
		t.Fatal("no tree has delivered the bundle")
	}
	if sent.attemptCount > 2 {
		t.Errorf("the bundle took %d attempts and %v, expected 2 attempts", sent.attemptCount, cluster.scheduler.GetTime()-sent.submitted.time)
	}
}

func TestRootThatIsOneHeightBehindDropsNoBundle(t *testing.T) {
	cluster, bundles := newCluster(t, 8, 1<<20), newBundles(1, 1, 0, 10, 1000)
	root := cluster.findRoot(0)
	for _, bundle := range bundles {
		cluster.findLeaf().sendBundles(0, encodeBundles(bundle), root.endpoint.ID)
		cluster.scheduler.RunFor(50 * time.Millisecond)
	}
	if count := int(root.statistics.ReceivedBundles); count != len(bundles) {
		t.Errorf("the root stored %d bundles, expected %d", count, len(bundles))
	}
}

func TestBundlesThatTheProposerLacksAreCopiedBehindStreamedOnes(t *testing.T) {
	cluster := newCluster(t, 8, 0)
	cluster.commitBlock()
	entry, proposer, bundles := cluster.findLeaf(), cluster.getNode(0), newBundles(1, 0, 0, 60, 500)
	if entry == proposer {
		t.Fatal("the entry node is the proposer, expected another validator")
	}
	isLost := map[broadcast.Key]bool{}
	var streamed []broadcast.Key
	for index, bundle := range encodeBundles(bundles...) {
		if isLost[bundle.Key] = index%5 == 3; !isLost[bundle.Key] {
			streamed = append(streamed, bundle.Key)
		}
	}
	cluster.isDropped = func(message *simnet.Message) bool {
		if message.Channel == transport.Mempool && message.To == proposer.endpoint && overlay.Tree(message.Payload[1]) == noTree {
			for _, bundle := range chaintest.Must(decodeForwardMessage(message.Payload)).bundles {
				if !isLost[bundle.Key] {
					t.Error("a streamed bundle was sent to the proposer")
				}
				isLost[bundle.Key] = false
			}
		}
		return false
	}
	cluster.submitBundles(entry, bundles...)
	entry.HandleStreamedSlice(entry.view.GetHeight(), 0, types.Hash{1}, streamed)
	cluster.scheduler.RunFor(400 * time.Millisecond)
	if slices.Contains(slices.Collect(maps.Values(isLost)), true) {
		t.Error("the proposer was not sent a bundle that later ones have overtaken")
	}
}

func TestBacklogThatATreeHasLostIsSentAgain(t *testing.T) {
	cluster := newSlowCluster(t)
	entry, bundles := cluster.findLeaf(), newBundles(1, 0, 0, 240, 100)
	cluster.isDropped = func(message *simnet.Message) bool { return message.Channel == transport.Mempool }
	cluster.submitBundles(entry, bundles...)
	cluster.scheduler.RunFor(minBacklogIntervals * time.Second)
	if cluster.isDropped = nil; !entry.hasBacklog(entry.forwarder.queues[0]) {
		t.Fatal("the entry node has no backlog")
	}
	for range 8 {
		cluster.commitBlock(cluster.buildBlock()...)
	}
	if byteCount := entry.GetStatistics().SubmittedBytes; byteCount > 0 {
		t.Errorf("%d of %d bundles wait after 8 blocks, expected 0", byteCount/len(bundles[0].Bytes), len(bundles))
	}
}
