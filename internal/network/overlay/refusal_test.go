package overlay

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

// One site has half of the validators, and the others are spread over 39.
func TestEveryHonestChildIsAcceptedAtSitesOfUnequalSize(t *testing.T) {
	const validatorCount, siteCount = 200, 40
	topology := &simnet.Topology{UplinkBytesPerSecond: 1e9, RoundTrips: make([][]time.Duration, siteCount)}
	for from := range siteCount {
		topology.RoundTrips[from] = make([]time.Duration, siteCount)
		for to := range siteCount {
			topology.RoundTrips[from][to] = time.Duration(1+20*min(from, 1)+20*min(to, 1)) * time.Millisecond
		}
		topology.RoundTrips[from][from] = time.Millisecond
	}
	cluster := newCluster(validatorCount, topology, func(index int) simnet.Location {
		return simnet.Location{Site: index % 2 * (1 + index/2%(siteCount-1)), Machine: index}
	})
	for _, id := range cluster.ids {
		for tree, parent := range cluster.nodes[id].GetTopology().Parents {
			if relay := cluster.nodes[parent]; relay != nil && !slices.Contains(relay.GetTopology().Children[tree], id) {
				t.Errorf("a parent with %d children refuses an honest one in tree %d", len(relay.GetTopology().Children[tree]), tree)
			}
		}
	}
	if rootCount, _, _ := cluster.checkTrees(t); rootCount > maxSiteCount {
		t.Errorf("a tree has %d roots, expected at most %d", rootCount, maxSiteCount)
	}
}

func TestOnlyAParentsRefusalMovesAChildAndOnlyForItsPeriod(t *testing.T) {
	cluster := newCluster(40, simnet.NewLocalTopology(), locateInFourSites)
	node := cluster.nodes[cluster.ids[slices.IndexFunc(cluster.ids, func(id transport.PeerID) bool { return cluster.nodes[id].GetTopology().RootTrees == 0 })]]
	parents := node.GetTopology().Parents
	for _, id := range cluster.ids {
		if id != parents[0] {
			node.HandleMessage(id, []byte{refusalKind, 1})
		}
	}
	node.HandleMessage(parents[0], []byte{refusalKind, 1})
	cluster.scheduler.RunFor(time.Second)
	if moved := node.GetTopology(); moved.Parents[0] == parents[0] || moved.RootTrees != 0 || !slices.Equal(moved.Parents[1:], parents[1:]) {
		t.Fatal("expected another parent in tree 0, and in no other tree")
	}
	if cluster.scheduler.RunFor(refusalPeriod + time.Second); node.GetTopology().Parents != parents {
		t.Errorf("the parent has not returned after %v", refusalPeriod)
	}
}
