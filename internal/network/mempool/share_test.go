package mempool

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func attestBatches(batches []*types.Batch, attestationCount int) (attested []*types.Batch) {
	for _, batch := range batches {
		attestations := []types.Attestation{types.NewAttestation(testChainID, batch.ID, batch.Signers[0].Firm, testKey)}
		attested = append(attested, chaintest.Must(batch.WithAttestations(slices.Repeat(attestations, attestationCount)...)))
	}
	return attested
}

func TestPaddingUsesNoShareOfACensoredFirm(t *testing.T) {
	committed := newBatches(1, 0, 1, 10, 1000)
	for name, padding := range map[string][]*types.Batch{
		"copies":       slices.Repeat(newBatches(1, 0, 2, 1, 1), 2000),
		"inadmissible": committed,
		"attestations": attestBatches(newBatches(1, 0, 3, 50, 1), testFirmCount-1),
	} {
		cluster, censored := newVotingCluster(t), attestBatches(newBatches(1, 0, 0, 1, 1), 1)
		for _, node := range cluster.nodes {
			for _, batch := range committed {
				node.committed[batch.ID] = true
			}
			node.MarkIncluded(2, &types.Slice{Batches: padding})
		}
		cluster.submitBatches(cluster.getNode(1), censored...)
		cluster.scheduler.RunFor(time.Second)
		if count := cluster.countRefusals(padding...); count != 7 || cluster.countRefusals(slices.Concat(padding, censored)...) != 0 {
			t.Errorf("padding %q: %d validators refuse the omission, expected 7, or some refuse the whole block", name, count)
		}
	}
}

func TestFirmWithManyAttestationsGetsNoFullBlockRefused(t *testing.T) {
	const maxBlockBytes = 1 << 20
	cluster := newCluster(t, 8, 0)
	for _, node := range cluster.nodes {
		node.firmCount, node.changeRound = 4, func(round *Round) { round.MaxBlockBytes = maxBlockBytes }
	}
	cluster.commitBlock()
	proposer := cluster.nodes[cluster.getNode(0)]
	cluster.submitBatches(cluster.getNode(1), attestBatches(newBatches(1, 0, 0, 25, 1), 39)...)
	cluster.submitBatches(cluster.getNode(2), attestBatches(newBatches(1, 0, 1, 25, 1), 39)...)
	cluster.scheduler.RunFor(200 * time.Millisecond)
	taken := proposer.TakeBatches(2, 0, maxBlockBytes/5, unlimited)
	cluster.submitBatches(cluster.getNode(3), attestBatches(newBatches(1, 0, 2, 1, 1), 1)...)
	cluster.scheduler.RunFor(800 * time.Millisecond)
	taken = append(taken, proposer.TakeBatches(2, 0, maxBlockBytes/5, unlimited)...)
	if count := cluster.countRefusals(taken...); count != 0 || len(taken) > 50 {
		t.Errorf("%d validators refuse a block with %d of 51 batches, expected none, and a backlog", count, len(taken))
	}
}

func TestSizeOfABlockDoesNotVoidEveryOffer(t *testing.T) {
	findViolation := func(padding []*types.Batch) error {
		cluster := newVotingCluster(t)
		cluster.submitBatches(cluster.getNode(1), newBatches(1, 0, 0, 1, 1)...)
		cluster.scheduler.RunFor(time.Second)
		if count := cluster.countRefusals(padding...); count != 7 {
			return fmt.Errorf("%d validators refuse the omission of a batch that is a second old, expected 7", count)
		}
		return nil
	}
	if err := findViolation(slices.Repeat(newBatches(2, 0, 0, 1, 1000), 40)); err != nil {
		t.Error(err)
	}
	knownissue.ExpectFailure(t, "large-block-omits-timely-batch", findViolation(newBatches(2, 0, 0, 40, 1000)))
}
