package broadcast

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// findChild returns a validator that is no root and no proposer, and has at least four distinct parents.
func (c *testCluster) findChild() *testNode {
	return c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool {
		topology, parents := node.config.Overlay.GetTopology(), map[transport.PeerID]bool{}
		for _, parent := range topology.Parents {
			parents[parent] = true
		}
		return topology.RootTrees == 0 && len(parents) >= 4 && node != c.getProposer(0)
	})]
}

// omitBundles makes the parents of child in trees omit every period-th bundle.
func (c *testCluster) omitBundles(child *testNode, period int, trees ...overlay.Tree) {
	var counts [overlay.TreeCount]int
	c.network.Intercept = func(sent *simnet.Message) bool {
		if sent.Channel == transport.Broadcast && sent.To == child.endpoint && slices.Contains(trees, overlay.Tree(sent.Payload[1])) {
			decoded := chaintest.Must(decodeMessage(sent.Payload))
			isOmitted := func([]byte) bool { counts[decoded.tree]++; return counts[decoded.tree]%period == 0 }
			decoded.bundles, decoded.unverifiedBundles = slices.DeleteFunc(decoded.bundles, isOmitted), slices.DeleteFunc(decoded.unverifiedBundles, isOmitted)
			sent.Payload = decoded.encode()
		}
		return true
	}
}

func TestParentIsLeftOnlyIfItDoesWorseThanTheOthers(t *testing.T) {
	allTrees := []overlay.Tree{0, 1, 2, 3, 4, 5}
	for name, test := range map[string]struct {
		trees []overlay.Tree
		// heightAfterStall counts from 1, and is 0 without a stall.
		period, heightAfterStall int
		isLeft                   bool
	}{
		"one omits a few":              {trees: allTrees[:1], period: 20, isLeft: true},
		"two omit half":                {trees: allTrees[:2], period: 2, isLeft: true},
		"all omit half":                {trees: allTrees, period: 2},
		"all omit everything":          {trees: allTrees, period: 1, isLeft: true},
		"one omits half after a stall": {trees: allTrees[:1], period: 2, heightAfterStall: 1 + stallGraceHeights},
		"one omits all after a stall":  {trees: allTrees[:1], period: 1, heightAfterStall: 1 + stallGraceHeights, isLeft: true},
		"no new bundle after a stall":  {trees: allTrees[:1], period: 1, heightAfterStall: 1},
	} {
		cluster := newCluster(t, 64, simnet.NewLocalTopology())
		if test.heightAfterStall > 0 {
			cluster.scheduler.RunFor(stallIntervals * time.Second)
		}
		for offset := range types.Height(max(test.heightAfterStall, 1)) {
			cluster.enterHeight(2 + offset)
		}
		child := cluster.findChild()
		parent := child.config.Overlay.GetTopology().Parents[0]
		cluster.omitBundles(child, test.period, test.trees...)
		parts := cluster.streamBlock(10)
		cluster.expectParts(300*time.Millisecond, parts...)
		cluster.commitParts(parts...)
		cluster.scheduler.RunFor(time.Second)
		if isLeft := child.config.Overlay.GetTopology().Parents[0] != parent; isLeft != test.isLeft || len(child.audits) > 0 {
			t.Errorf("%s: the parent was left: %t, with %d open audits, expected %t and none", name, isLeft, len(child.audits), test.isLeft)
		}
	}
}

func TestSlowAnswersDoNotMultiplyAPull(t *testing.T) {
	const bundleCount, bundleBytes = 1000, 2000
	cluster := newCluster(t, 64, simnet.NewLocalTopology())
	child, bundles, answerCount := cluster.findChild(), cluster.newBundles(bundleCount, bundleBytes), 0
	cluster.omitBundles(child, 1, 0, 1, 2, 3, 4, 5)
	cluster.relayBundles(bundles)
	cluster.scheduler.RunFor(2 * time.Second)
	cluster.network.Intercept = func(sent *simnet.Message) bool {
		if sent.Channel != transport.Broadcast || sent.To != child.endpoint || overlay.Tree(sent.Payload[1]) != noTree {
			return true
		}
		answerCount += len(chaintest.Must(decodeMessage(sent.Payload)).bundles)
		cluster.network.Deliver(*sent, 700*time.Millisecond)
		return false
	}
	child.puller.meanBundleBytes = bundleBytes
	cluster.expectParts(time.Second, cluster.publishSlice(0, 0, bundles[:bundleCount/2]), cluster.publishSlice(0, 1, bundles[bundleCount/2:]))
	if answerCount > bundleCount*5/4 {
		t.Errorf("%d copies of %d bundles were sent, expected at most a quarter more", answerCount, bundleCount)
	}
}
