package overlay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

func TestFalseRootIsDropped(t *testing.T) {
	cluster := newCluster(40, simnet.NewGlobalTopology(), locateInFourSites)
	node := cluster.nodes[cluster.ids[0]]
	trueCount := len(node.GetTopology().Roots[0])
	for range 60 {
		for _, id := range cluster.ids[27:] {
			node.HandleMessage(id, []byte{messageVersion, 0xff, 0})
		}
		cluster.scheduler.RunFor(refreshInterval / 10)
	}
	var violation error
	if count := len(node.GetTopology().Roots[0]); count > 2*trueCount {
		violation = fmt.Errorf("an entry node sends each batch to %d roots, of which %d are true", count, trueCount)
	}
	knownissue.ExpectFailure(t, "faulty-relays-waste-bandwidth", violation)
}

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
	var violation error
	for _, id := range cluster.ids {
		for tree, parent := range cluster.nodes[id].GetTopology().Parents {
			if relay := cluster.nodes[parent]; relay != nil && !slices.Contains(relay.GetTopology().Children[tree], id) {
				violation = fmt.Errorf("a parent with %d children refuses an honest one in tree %d", len(relay.GetTopology().Children[tree]), tree)
			}
		}
	}
	knownissue.ExpectFailure(t, "honest-child-refused", violation)
}
