package mempool

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// newForgedBatch returns a batch with an invalid signature, and the root of its tree.
func (c *testCluster) newForgedBatch() (broadcast.Batch, *testNode) {
	forged := bytes.Clone(newBatches(2, 0, 0, 1, 1)[0].Bytes)
	forged[len(forged)-40] ^= 1
	batch := broadcast.NewBatch(forged)
	return batch, c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.overlay.GetTopology().RootTrees.Contains(batch.Key.GetTree()) })]
}

// countChildrenThatVerified returns how many nodes have found an invalid signature, and how many of them are children of root.
func (c *testCluster) countChildrenThatVerified(batch broadcast.Batch, root *testNode) (verifierCount, childCount int) {
	for _, node := range c.nodes {
		if node.statistics.InvalidMessages > 0 {
			if verifierCount++; node.overlay.GetTopology().Parents[batch.Key.GetTree()] == root.endpoint.ID {
				childCount++
			}
		}
	}
	return verifierCount, childCount
}

func TestRootThatRelaysInvalidBatchesIsAvoided(t *testing.T) {
	cluster := newVotingCluster(t)
	batch, root := cluster.newForgedBatch()
	root.broadcast.Relay(batch.Key.GetTree(), []broadcast.Batch{batch})
	cluster.scheduler.RunFor(2 * time.Second)
	if verifierCount, childCount := cluster.countChildrenThatVerified(batch, root); verifierCount == 0 || childCount > 0 {
		t.Errorf("%d of %d validators keep the root that sent them an invalid signature as their parent", childCount, verifierCount)
	}
}

func TestRootThatRelaysTheInvalidBatchOfASliceIsNotAvoided(t *testing.T) {
	cluster := newVotingCluster(t)
	batch, root := cluster.newForgedBatch()
	cluster.nodes[cluster.getNode(0)].broadcast.Publish(2, 0, 0, types.NewSlice([]*types.Batch{chaintest.Must(types.DecodeBatch(batch.Bytes))}).Bytes)
	cluster.runUntilIdle()
	cluster.commitBlock()
	cluster.scheduler.RunFor(2 * time.Second)
	if verifierCount, childCount := cluster.countChildrenThatVerified(batch, root); childCount == 0 || childCount < verifierCount-1 {
		t.Errorf("%d of %d validators keep the honest root as their parent, expected all but that root", childCount, verifierCount)
	}
}
