package broadcast

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

func TestRootsPullBeforeTheDelayThatTheyHaveLearnedFromOtherTrees(t *testing.T) {
	cluster := newCluster(t, 96, simnet.NewRegionalTopology())
	for _, node := range cluster.nodes {
		node.puller.delay = maxPullDelay
	}
	cluster.expectParts(150*time.Millisecond, cluster.publishSlice(0, 0, cluster.newBundles(12, 1000)))
}
