package overlay

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

func TestLaggingValidatorsBecomeLeavesUpToHalfOfASite(t *testing.T) {
	cluster := newCluster(80, simnet.NewGlobalTopology(), locateInFourSites)
	for _, id := range cluster.ids {
		cluster.nodes[id].ReportLag()
		cluster.scheduler.RunFor(50 * time.Millisecond)
	}
	cluster.scheduler.RunFor(time.Second)
	if rootCount, _, _ := cluster.checkTrees(t); rootCount != simnet.SiteCount {
		t.Errorf("a tree has %d roots, expected %d", rootCount, simnet.SiteCount)
	}
	laggingCount := 0
	for index, id := range cluster.ids {
		topology := cluster.nodes[id].GetTopology()
		if !topology.IsLagging {
			continue
		}
		laggingCount++
		children := slices.Concat(topology.Children[:]...)
		for _, child := range children {
			if !cluster.nodes[child].GetTopology().IsLagging || !cluster.nodes[id].IsOnMachine(child) {
				t.Errorf("lagging validator %d has a child that keeps up, or is on another machine", index)
			}
		}
		if topology.RootTrees != 0 {
			t.Errorf("lagging validator %d is a root", index)
		}
	}
	if laggingCount != len(cluster.ids)/2 {
		t.Errorf("%d validators lag, expected %d", laggingCount, len(cluster.ids)/2)
	}
	if cluster.scheduler.RunFor(lagPeriod + time.Second); cluster.nodes[cluster.ids[0]].GetTopology().IsLagging {
		t.Errorf("a validator still lags after %v", lagPeriod)
	}
}

func TestDetachedValidatorsHaveNoRoleUntilTheyReturn(t *testing.T) {
	cluster := newCluster(80, simnet.NewGlobalTopology(), locateInFourSites)
	// One site is detached altogether, and every third of the other validators.
	isDetached := map[transport.PeerID]bool{}
	for index, id := range cluster.ids {
		if isDetached[id] = index%3 == 1 || id == cluster.ids[0] || cluster.nodes[id].IsAtSite(cluster.ids[0]); isDetached[id] {
			cluster.nodes[id].SetDetached(true)
		} else if index%3 == 0 {
			cluster.nodes[id].ReportLag()
		}
	}
	cluster.scheduler.RunFor(2 * time.Second)
	for index, id := range cluster.ids {
		topology := cluster.nodes[id].GetTopology()
		neighbours := slices.Concat(topology.Parents[:], slices.Concat(topology.Children[:]...), slices.Concat(topology.Roots[:]...))
		if topology.IsValidator() == isDetached[id] || slices.ContainsFunc(neighbours, func(other transport.PeerID) bool { return isDetached[other] }) {
			t.Errorf("validator %d is in a tree although it is detached, in none although it is not, or has a detached neighbour", index)
		}
	}
	for _, id := range cluster.ids {
		cluster.nodes[id].SetDetached(false)
	}
	cluster.scheduler.RunFor(2 * time.Second)
	if rootCount, _, _ := cluster.checkTrees(t); rootCount != simnet.SiteCount {
		t.Errorf("a tree has %d roots, expected %d", rootCount, simnet.SiteCount)
	}
}
