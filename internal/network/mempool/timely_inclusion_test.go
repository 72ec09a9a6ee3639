package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// promisedAge is the age at which a batch binds a proposer on links without delay.
const promisedAge = 500 * time.Millisecond

// findLeafEntry returns a node that is not the proposer, nor a relay of batch.
func (c *testCluster) findLeafEntry(batch *types.Batch) int {
	return slices.IndexFunc(c.nodes, func(node *testNode) bool {
		topology, tree := node.overlay.GetTopology(), broadcast.NewBatch(batch.Bytes).Key.GetTree()
		return !topology.RootTrees.Contains(tree) && len(topology.Children[tree]) == 0 && node != c.nodes[c.getNode(0)]
	})
}

// dropTreeMessages lets the trees deliver to recipient alone, which may be nil.
func (c *testCluster) dropTreeMessages(recipient *simnet.Endpoint) {
	c.isDropped = func(message *simnet.Message) bool {
		return message.Channel == transport.Broadcast && message.Payload[1] != byte(noTree) && message.To != recipient
	}
}

// countRefusalsAtPromisedAge submits batches promisedAge before the block of a new height is due, and proposes an empty block.
func (c *testCluster) countRefusalsAtPromisedAge(entryIndex int, batches ...*types.Batch) int {
	c.scheduler.RunFor(time.Second - promisedAge)
	c.submitBatches(entryIndex, batches...)
	c.scheduler.RunFor(promisedAge)
	return c.countRefusals()
}

// countRefusalsOfNextBlock commits an empty block, and proposes another that is due at once. Neither block's proposer has made an offer.
func (c *testCluster) countRefusalsOfNextBlock() int {
	for _, node := range c.nodes {
		node.isDueAtOnce = true
	}
	c.commitBlock()
	return c.countRefusals()
}

func TestBatchThatARootEchoesOnlyToItsEntryNodeBindsTheProposer(t *testing.T) {
	cluster, batch := newVotingCluster(t), newBatches(1, 0, 0, 1, 10)[0]
	entryIndex := cluster.findLeafEntry(batch)
	cluster.dropTreeMessages(cluster.nodes[entryIndex].endpoint)
	if count := cluster.countRefusalsAtPromisedAge(entryIndex, batch); count != 7 {
		t.Errorf("%d validators refuse the omission, expected 7", count)
	}
}

func TestSlowEchoesOfEarlierBatchesDoNotPostponeAnAnnouncement(t *testing.T) {
	cluster, batch := newVotingCluster(t), newBatches(1, 0, 0, 1, 10)[0]
	entryIndex := cluster.findLeafEntry(batch)
	cluster.nodes[entryIndex].forwarder.echoTime = 290 * time.Millisecond
	cluster.dropTreeMessages(nil)
	if count := cluster.countRefusalsAtPromisedAge(entryIndex, batch); count != 7 {
		t.Errorf("%d validators refuse the omission, expected 7", count)
	}
}

// A faulty proposer delays the decision of its backdated block, so that the next block is due as its height begins.
func TestBatchAdmittedAfterAProposalBindsTheNextBlockThatIsDueAtOnce(t *testing.T) {
	for _, proposalTime := range []time.Duration{10 * time.Millisecond, time.Second} {
		for _, admissionDelay := range []time.Duration{0, 2 * time.Second} {
			cluster, batch := newVotingCluster(t), newBatches(1, 0, 0, 1, 10)[0]
			cluster.scheduler.RunFor(proposalTime)
			cluster.countRefusals()
			cluster.scheduler.RunFor(admissionDelay)
			cluster.submitBatches(cluster.getNode(1), batch)
			cluster.scheduler.RunFor(promisedAge)
			if count := cluster.countRefusalsOfNextBlock(); count < 6 {
				t.Errorf("%d validators refuse the omission of a batch admitted %v after a proposal at %v, expected at least 6", count, admissionDelay, proposalTime)
			}
		}
	}
}

func TestOffersOfALostRoundBindTheNextHeight(t *testing.T) {
	cluster := newVotingCluster(t)
	cluster.submitBatches(cluster.getNode(1), newBatches(1, 0, 0, 1, 10)...)
	cluster.runUntilIdle()
	for _, node := range cluster.nodes {
		round := node.round
		round.Number++
		node.EnterRound(round)
	}
	if count := cluster.countRefusalsOfNextBlock(); count < 6 {
		t.Errorf("%d validators refuse the omission, expected at least 6", count)
	}
}

// Only a block that was proposed before it was due answers for later batches, and only once its parts have been missing that long.
func TestEarlyBlockWithLatePartsCountsAsCutWhenTheyArrive(t *testing.T) {
	for _, test := range []struct {
		proposalTime, partsDelay time.Duration
		expectedCount            int
	}{{0, promisedAge, 7}, {0, 250 * time.Millisecond, 0}, {time.Second, promisedAge, 0}} {
		cluster := newVotingCluster(t)
		cluster.scheduler.RunFor(test.proposalTime)
		cluster.countRefusals()
		cluster.submitBatches(cluster.getNode(1), newBatches(1, 0, 0, 1, 10)...)
		cluster.scheduler.RunFor(test.partsDelay)
		if count := cluster.countRefusals(); count != test.expectedCount {
			t.Errorf("%+v: %d validators refuse the omission", test, count)
		}
	}
}
