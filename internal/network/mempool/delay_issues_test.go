package mempool

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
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
	var violation error
	if sent.attemptCount > 2 {
		violation = fmt.Errorf("the bundle took %d attempts and %v, expected 2 attempts", sent.attemptCount, cluster.scheduler.GetTime()-sent.submitted.time)
	}
	knownissue.ExpectFailure(t, "failed-validator-delays-receipts", violation)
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

func TestSilentRelayIsNoParentAMinuteLater(t *testing.T) {
	cluster := newCluster(t, 8, 0)
	child := cluster.findLeaf().overlay
	parent := child.GetTopology().Parents[0]
	child.AvoidParent(parent)
	cluster.scheduler.RunFor(time.Minute)
	var violation error
	if child.GetTopology().Parents[0] == parent {
		violation = errors.New("the avoided relay is the parent again")
	}
	knownissue.ExpectFailure(t, "faulty-validator-delays-blocks", violation)
}
