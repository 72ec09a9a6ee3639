package mempool

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestCopyWithNewAttestationsReplacesOneWhoseAttestationsNoLongerCount(t *testing.T) {
	cluster, fixture := newCluster(t, 8, 0), &chaintest.Fixture{ChainID: testChainID}
	batch := newBatches(0, 0, 0, 1, 1)[0]
	stale, fresh := fixture.AttestBatch(batch, 0, 0), fixture.AttestBatch(batch, 0, 4)
	chaintest.Must(0, cluster.nodes[1].Submit(stale))
	cluster.scheduler.RunFor(100 * time.Millisecond)
	for _, node := range cluster.nodes {
		node.config.CheckBatch = func(checked *types.Batch) error {
			if checked.Attestations[0] == stale.Attestations[0] {
				return chain.ErrUnattested
			}
			return nil
		}
	}
	chaintest.Must(0, cluster.nodes[1].Submit(fresh))
	cluster.scheduler.RunFor(100 * time.Millisecond)
	proposer := cluster.nodes[cluster.nodes[0].getView(cluster.validators).GetProposer(0)]
	if taken := proposer.TakeBatches(1, 0, unlimited, unlimited); len(taken) != 1 || taken[0].Attestations[0] != fresh.Attestations[0] {
		t.Errorf("the proposer takes %d batches, expected only the copy with the new attestation", len(taken))
	}
}

func TestStoredCopyWithOtherAttestationsDoesNotSuppressAnOffer(t *testing.T) {
	cluster, fixture := newVotingCluster(t), &chaintest.Fixture{ChainID: testChainID}
	batch := newBatches(1, 0, 0, 1, 1)[0]
	relayed, unrelayed := fixture.AttestBatch(batch, 0, 0), fixture.AttestBatch(batch, 0, 4)
	for index, node := range cluster.nodes {
		if index != cluster.getNode(1) {
			node.admitBatches([]receivedBatch{{Batch: broadcast.NewBatch(unrelayed.Bytes), sender: new(sourceQueue), tree: noTree, decoded: unrelayed}})
		}
	}
	cluster.submitBatches(cluster.getNode(1), relayed)
	cluster.scheduler.RunFor(time.Second)
	if count := cluster.countRefusals(); count != 7 || cluster.countRefusals(relayed) != 0 || cluster.countRefusals(unrelayed) != 0 {
		t.Errorf("%d validators refuse the omission, expected 7, or some refuse a block with one of the copies", count)
	}
}
