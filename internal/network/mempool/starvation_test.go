package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestGroupIsNotStarvedByLaterBatchesOfItsFirm(t *testing.T) {
	const maxBlockBytes = 256 << 10
	cluster := newCluster(t, 8, 0)
	for _, node := range cluster.nodes {
		node.firmCount, node.changeRound = 4, func(round *Round) { round.MaxBlockBytes = maxBlockBytes }
	}
	cluster.commitBlock()
	group, backlog := attestBatches(newBatches(1, 0, 0, 1, 2), 2)[0], attestBatches(newBatches(1, 0, 1, 100, 100), 1)
	cluster.submitBatches(cluster.getNode(1), group)
	cluster.scheduler.RunFor(200 * time.Millisecond)
	cluster.submitBatches(cluster.getNode(2), backlog...)
	cluster.scheduler.RunFor(800 * time.Millisecond)
	taken := cluster.nodes[cluster.getNode(0)].TakeBatches(2, 0, maxBlockBytes, unlimited)
	if count := cluster.countRefusals(taken...); count != 0 || len(taken) >= len(backlog) {
		t.Fatalf("%d validators refuse a block with %d batches, expected none, and fewer than %d batches", count, len(taken), len(backlog))
	}
	if !slices.ContainsFunc(taken, func(batch *types.Batch) bool { return batch.ID == group.ID }) {
		t.Error("the block has later batches of the firm, and omits the group")
	}
}

// Voters do not count the further attestations of the groups against a batch that has one.
func TestGroupsShareABlockOfAnySizeWithLaterBatchesOfTheirFirm(t *testing.T) {
	const maxBlockBytes = 256 << 10
	for _, test := range []struct{ attestationCount, backlogCount, maxBytes, minGroupCount int }{
		{2, 3, maxBlockBytes / 20, 1}, {2, 3, maxBlockBytes / 2, 10}, {39, 3, maxBlockBytes / 20, 1}, {39, 3, maxBlockBytes / 2, 1},
		{39, 1, maxBlockBytes, 10},
	} {
		cluster := newCluster(t, 8, 0)
		for _, node := range cluster.nodes {
			node.firmCount, node.changeRound = 4, func(round *Round) { round.MaxBlockBytes = maxBlockBytes }
		}
		cluster.commitBlock()
		groups := attestBatches(newBatches(1, 0, 0, 40, 2), test.attestationCount)
		cluster.submitBatches(cluster.getNode(1), groups...)
		cluster.scheduler.RunFor(200 * time.Millisecond)
		for firm := range types.FirmID(test.backlogCount) {
			cluster.submitBatches(cluster.getNode(2+int(firm)), attestBatches(newBatches(1+firm, 0, 1, 100, 20), 1)...)
		}
		cluster.scheduler.RunFor(800 * time.Millisecond)
		taken := cluster.nodes[cluster.getNode(0)].TakeBatches(2, 0, test.maxBytes, unlimited)
		if count := cluster.countRefusals(taken...); count != 0 && test.maxBytes > maxBlockBytes/fullBlockDivisor {
			t.Errorf("%+v: %d validators refuse a full block, expected none", test, count)
		}
		if takenGroups := slices.DeleteFunc(taken, func(batch *types.Batch) bool { return len(batch.Attestations) == 1 }); len(takenGroups) < test.minGroupCount {
			t.Errorf("%+v: the block has %d groups", test, len(takenGroups))
		}
	}
}
