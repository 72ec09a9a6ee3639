package overlay

import (
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

func TestFalseRootsAreDoubtful(t *testing.T) {
	cluster := newCluster(40, simnet.NewGlobalTopology(), locateInFourSites)
	node := cluster.nodes[cluster.ids[0]]
	trueCount := len(node.GetTopology().Roots[0])
	for range 60 {
		for _, id := range cluster.ids[27:] {
			node.HandleMessage(id, []byte{messageVersion, 0xff, 0})
		}
		cluster.scheduler.RunFor(refreshInterval / 10)
	}
	if count := len(node.GetTopology().PlausibleRoots[0]); count > 2*trueCount {
		t.Errorf("an entry node sends each batch to %d roots, of which %d are true", count, trueCount)
	}
}

func TestNoTrueRootIsDoubtful(t *testing.T) {
	for name, topology := range map[string]*simnet.Topology{"regional": simnet.NewRegionalTopology(), "global": simnet.NewGlobalTopology()} {
		cluster := newCluster(40, topology, locateInFourSites)
		for index, id := range cluster.ids {
			if doubtful := slices.Concat(cluster.nodes[id].GetTopology().DoubtfulRoots[:]...); len(doubtful) > 0 {
				t.Errorf("%s: validator %d doubts %d true roots", name, index, len(doubtful))
			}
		}
	}
}
