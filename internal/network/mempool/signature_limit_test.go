package mempool

import (
	"testing"
	"time"
)

func TestBlockThatIsFullBySignaturesOmitsNothing(t *testing.T) {
	const maxSignatures = 255
	cluster, backlog := newVotingCluster(t), newBatches(1, 0, 0, 2*maxSignatures, 1)
	for _, node := range cluster.nodes {
		round := node.round
		round.MaxBlockSignatures = maxSignatures
		node.EnterRound(round)
	}
	cluster.submitBatches(cluster.getNode(1), backlog...)
	cluster.scheduler.RunFor(time.Second)
	if count := cluster.countRefusals(backlog[maxSignatures:]...); count != 0 || cluster.countRefusals() == 0 {
		t.Errorf("%d validators refuse a block with %d signatures, or none refuses an empty one", count, maxSignatures)
	}
}
