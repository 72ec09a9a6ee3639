package mempool

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
)

func TestBacklogIsOfferedOnlyInPartAndHidesNoQuietFirm(t *testing.T) {
	cluster, backlog, quiet := newVotingCluster(t), newBatches(1, 0, 0, 1000, 1), newBatches(2, 0, 0, 1, 1)
	for _, node := range cluster.nodes {
		node.firmCount = 2 // The backlog is within its firm's share.
	}
	cluster.commitBlock()
	cluster.submitBatches(cluster.getNode(1), backlog...)
	cluster.scheduler.RunFor(200 * time.Millisecond)
	cluster.submitBatches(cluster.getNode(1), quiet...)
	cluster.scheduler.RunFor(800 * time.Millisecond)
	for index, node := range cluster.nodes {
		if count := node.statistics.OfferedBatches; count > overlay.TreeCount*maxExaminedBatches {
			t.Errorf("validator %d has offered %d batches, expected at most %d", index, count, overlay.TreeCount*maxExaminedBatches)
		}
	}
	if count := cluster.countRefusals(backlog...); count != 7 {
		t.Errorf("%d validators refuse the omission of the quiet firm's batch, expected 7", count)
	}
}
