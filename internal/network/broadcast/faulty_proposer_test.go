package broadcast

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// enterSecondRound moves every validator to round 1, and returns the proposer of round 0.
func (c *testCluster) enterSecondRound() *testNode {
	if c.getProposer(0) == c.getProposer(1) {
		c.Fatal("rounds 0 and 1 have the same proposer")
	}
	for _, node := range c.nodes {
		node.SetRound(1)
	}
	return c.getProposer(0)
}

func (c *testCluster) findLeaf() *testNode {
	return c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool {
		return node.config.Overlay.GetTopology().RootTrees == 0 && node != c.getProposer(0)
	})]
}

func TestPreviousProposerCannotUseUpTheRebuildBudget(t *testing.T) {
	cluster := newCluster(t, 32, simnet.NewLocalTopology())
	faulty, large, bundles := cluster.enterSecondRound(), cluster.newBundles(1, 100<<10), cluster.newBundles(30, 2000)
	cluster.relayBundles(slices.Concat(large, bundles))
	cluster.scheduler.RunFor(200 * time.Millisecond)
	for _, node := range cluster.nodes {
		node.HandleMessage(faulty.self, newSignedPart(faulty, types.Hash{1}, body{keys: slices.Repeat([]Key{large[0].Key}, 400)}))
	}
	cluster.scheduler.RunFor(time.Millisecond)
	cluster.expectParts(10*time.Millisecond, cluster.publishSlice(1, 0, bundles))
}

func TestPreviousProposerCannotReplaceTheKeysOfASlice(t *testing.T) {
	cluster := newCluster(t, 32, simnet.NewLocalTopology())
	faulty, bundles := cluster.enterSecondRound(), cluster.newBundles(30, 2000)
	part := cluster.publishSlice(1, 0, bundles)
	cluster.scheduler.RunFor(5 * time.Millisecond)
	for _, node := range cluster.nodes {
		node.HandleMessage(faulty.self, newSignedPart(faulty, part.Hash, body{keys: []Key{{1}}}))
	}
	cluster.relayBundles(bundles)
	cluster.expectParts(10*time.Millisecond, part)
}

func TestSliceThatAProposerShowsToOneValidatorBlamesNoParent(t *testing.T) {
	cluster := newCluster(t, 32, simnet.NewLocalTopology())
	victim, proposer := cluster.findLeaf(), cluster.getProposer(0)
	parents := victim.config.Overlay.GetTopology().Parents
	cluster.network.Intercept = func(message *simnet.Message) bool {
		return message.From != proposer.endpoint || message.To == victim.endpoint
	}
	part := cluster.publishSlice(0, 0, cluster.newBundles(30, 2000))
	cluster.scheduler.RunFor(time.Millisecond)
	victim.HandleMessage(proposer.self, newSignedPart(proposer, part.Hash, body{keys: proposer.Service.parts[part.Hash].keys}))
	if cluster.scheduler.RunFor(3 * time.Second); !victim.hasHash(part.Hash) || victim.config.Overlay.GetTopology().Parents != parents {
		t.Errorf("the validator has left an honest parent, or lacks the slice (%v)", !victim.hasHash(part.Hash))
	}
}

func TestSliceThatOnlyOneValidatorGetsAsKeysBlamesNoParent(t *testing.T) {
	cluster := newCluster(t, 32, simnet.NewLocalTopology())
	victim, proposer := cluster.findLeaf(), cluster.getProposer(0)
	parents := victim.config.Overlay.GetTopology().Parents
	cluster.network.Intercept = func(message *simnet.Message) bool {
		return message.From != proposer.endpoint || message.To == victim.endpoint
	}
	part := cluster.publishSlice(0, 0, cluster.newBundles(30, 2000))
	cluster.scheduler.RunFor(time.Millisecond)
	victim.HandleMessage(proposer.self, newSignedPart(proposer, part.Hash, body{keys: proposer.Service.parts[part.Hash].keys}))
	cluster.scheduler.RunFor(500 * time.Millisecond)
	for _, node := range cluster.nodes {
		node.HandleMessage(proposer.self, newSignedPart(proposer, part.Hash, body{data: part.Data}))
	}
	cluster.network.Intercept = nil
	cluster.expectParts(10*time.Millisecond, part)
	cluster.commitParts(part)
	if cluster.scheduler.RunFor(3 * time.Second); victim.config.Overlay.GetTopology().Parents != parents {
		t.Error("the validator has left an honest parent")
	}
}

func TestStoredBundlesAndPartsDoNotRetainTheirMessages(t *testing.T) {
	const messageCount, paddingBytes = 40, 8 * types.MaxBatchBytes
	cluster := newCluster(t, 32, simnet.NewLocalTopology())
	node, proposer := cluster.findLeaf(), cluster.getProposer(0)
	padding := slices.Repeat([][]byte{cluster.newBundles(1, types.MaxBatchBytes)[0].Bytes}, paddingBytes/types.MaxBatchBytes)
	getHeapBytes := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	initialBytes := getHeapBytes()
	for index, bundle := range cluster.newBundles(messageCount, types.MinBatchBytes) {
		signed := &signedPart{streamKey: streamKey{height: 1}, index: uint32(index), hash: types.Hash{byte(index)}, body: body{keys: []Key{bundle.Key}}}
		signed.sign(types.Hash{}, proposer.config.NodeKey)
		content := &message{tree: overlay.Tree(0), bundles: append(padding, bundle.Bytes), signedParts: [][]byte{signed.encoded}}
		node.HandleMessage(node.config.Overlay.GetTopology().Parents[0], content.encode())
		cluster.scheduler.RunFor(10 * time.Millisecond)
	}
	if retainedBytes := getHeapBytes() - initialBytes; retainedBytes > messageCount*paddingBytes/4 || len(node.pool.entries) <= messageCount {
		t.Errorf("%d bundles of %d bytes in all retain %d bytes", len(node.pool.entries), node.pool.byteCount, retainedBytes)
	}
}
