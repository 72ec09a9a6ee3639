package overlay

import (
	"fmt"
	"testing"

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
