package overlay

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
)

const largeSetSize = transport.MaxDirectFanout + 44

func newLargeCluster(t *testing.T) *testCluster {
	t.Parallel()
	cluster := newCluster(largeSetSize, simnet.NewLocalTopology(), func(index int) simnet.Location { return simnet.Location{Machine: index} })
	cluster.scheduler.RunFor(time.Second)
	return cluster
}

func (c *testCluster) countPeersToldOfLag(id transport.PeerID) (count int) {
	for _, each := range c.nodes[id].peers {
		if each.sent.isLagging {
			count++
		}
	}
	return count
}

func TestLaggingValidatorsOfALargeSetTellFewPeers(t *testing.T) {
	slowtest.SkipIfShort(t)
	cluster := newLargeCluster(t)
	for _, laggingCount := range []int{largeSetSize / 3, largeSetSize} {
		for _, id := range cluster.ids[:laggingCount] {
			cluster.nodes[id].ReportLag()
		}
		cluster.scheduler.RunFor(3 * time.Second)
		toldCount := 0
		for _, id := range cluster.ids {
			toldCount += cluster.countPeersToldOfLag(id)
		}
		if rootCount, depth, _ := cluster.checkTrees(t); rootCount > 1 || depth > 4 || toldCount > 24*laggingCount {
			t.Errorf("with %d lagging validators, a tree has %d roots and %d hops, and they have told %d peers", laggingCount, rootCount, depth, toldCount)
		}
	}
}

func TestNewRootOfALargeSetTellsItsPeersAtAPace(t *testing.T) {
	cluster := newLargeCluster(t)
	_, root := cluster.nodes[cluster.ids[0]].getRanked(0, 0)
	_, successor := cluster.nodes[cluster.ids[0]].getRanked(0, 1)
	countInformedPeers := func() (count int) {
		for _, id := range cluster.ids {
			if cluster.nodes[id].getPeer(successor.id).received.rootTrees.Contains(0) {
				count++
			}
		}
		return count
	}
	cluster.nodes[successor.id].AvoidParent(root.id)
	if cluster.scheduler.RunFor(200 * time.Millisecond); countInformedPeers() == 0 || countInformedPeers() > largeSetSize/3 {
		t.Errorf("%d peers know the new root after 200 ms, expected 1 to %d", countInformedPeers(), largeSetSize/3)
	}
	if cluster.scheduler.RunFor(2 * time.Second); countInformedPeers() != largeSetSize-1 {
		t.Errorf("%d peers know the new root after 2.2 s, expected all %d", countInformedPeers(), largeSetSize-1)
	}
}
