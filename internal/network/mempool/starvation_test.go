package mempool

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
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
	var violation error
	if !slices.ContainsFunc(taken, func(batch *types.Batch) bool { return batch.ID == group.ID }) {
		violation = errors.New("the block has later batches of the firm, and omits the group")
	}
	knownissue.ExpectFailure(t, "backlog-starves-own-groups", violation)
}
