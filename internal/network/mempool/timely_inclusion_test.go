package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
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

// requireRefusal checks that enough of the 8 validators refuse a block to keep it from a quorum.
func requireRefusal(t *testing.T, refusalCount int) {
	t.Helper()
	if refusalCount < 3 {
		t.Errorf("%d validators refuse the omission, expected at least 3", refusalCount)
	}
}

func TestLargeDroppedBatchBindsTheProposer(t *testing.T) {
	cluster, batches := newVotingCluster(t), newBatches(1, 0, 0, 2, 3500)
	if share := int(types.NewDefaultParameters().MaxBlockBytes) / testFirmCount; 2*getCost(batches[0]) > share {
		t.Fatalf("the batches cost %d bytes, expected at most a firm's share of %d", 2*getCost(batches[0]), share)
	}
	cluster.dropTreeMessages(nil)
	requireRefusal(t, cluster.countRefusalsAtPromisedAge(cluster.findLeafEntry(batches[0]), batches...))
}

func TestDroppedBatchThatOnlyItsEntryNodeSeesInASliceBindsTheProposer(t *testing.T) {
	cluster, batches := newVotingCluster(t), newBatches(1, 0, 0, 1, 10)
	entryIndex := cluster.findLeafEntry(batches[0])
	cluster.dropTreeMessages(nil)
	cluster.scheduler.Schedule(time.Second-promisedAge+100*time.Millisecond, func() { cluster.nodes[entryIndex].MarkIncluded(2, types.NewSlice(batches)) })
	requireRefusal(t, cluster.countRefusalsAtPromisedAge(entryIndex, batches[0]))
}

func TestLargeBatchBindsABlockThatIsDueAtOnce(t *testing.T) {
	cluster := newVotingCluster(t)
	cluster.submitBatches(cluster.getNode(1), newBatches(1, 0, 0, 1, 1000)...)
	cluster.runUntilIdle()
	requireRefusal(t, cluster.countRefusalsOfNextBlock())
}

// The parent changes who is absent, demoted or convicted, so the offers have gone to another validator.
func TestUnpredictedProposerOfABlockThatIsDueAtOnceAnswersForOlderBatches(t *testing.T) {
	cluster := newVotingCluster(t)
	cluster.submitBatches(cluster.getNode(1), newBatches(1, 0, 0, 1, 10)...)
	for _, node := range cluster.nodes {
		round := node.round
		round.NextProposer = round.Proposer
		node.EnterRound(round)
	}
	cluster.runUntilIdle()
	requireRefusal(t, cluster.countRefusalsOfNextBlock())
}

func TestBatchThatOnlyItsEntryNodeSeesEchoedAndInASliceBindsTheProposer(t *testing.T) {
	cluster, batches := newVotingCluster(t), newBatches(1, 0, 0, 1, 10)
	entryIndex := cluster.findLeafEntry(batches[0])
	cluster.dropTreeMessages(cluster.nodes[entryIndex].endpoint)
	cluster.scheduler.Schedule(time.Second-promisedAge+200*time.Millisecond, func() { cluster.nodes[entryIndex].MarkIncluded(2, types.NewSlice(batches)) })
	// A quorum is 6, and may include the proposer.
	if count := cluster.countRefusalsAtPromisedAge(entryIndex, batches[0]); count < 5 {
		t.Errorf("%d validators refuse the omission, expected at least 5", count)
	}
}

func TestBatchAdmittedAfterTheStrictRoundsBindsTheNextBlockThatIsDueAtOnce(t *testing.T) {
	cluster := newVotingCluster(t)
	for _, node := range cluster.nodes {
		round := node.round
		round.Number = schedule.FirstUnfilteredRound
		node.EnterRound(round)
	}
	cluster.submitBatches(cluster.getNode(1), newBatches(1, 0, 0, 1, 10)...)
	cluster.runUntilIdle()
	requireRefusal(t, cluster.countRefusalsOfNextBlock())
}

// The proposer has not waited for the offers of a validator that committed late, nor for any in protocol 2.
func TestUnpredictedProposerAnswersOnlyForOffersThatItHasAwaited(t *testing.T) {
	for _, changeRound := range []func(*Round){
		func(round *Round) { round.CommitDelay = 300 * time.Millisecond }, func(round *Round) { round.Protocol = types.Protocol2 },
	} {
		cluster := newVotingCluster(t)
		cluster.submitBatches(cluster.getNode(1), newBatches(1, 0, 0, 1, 10)...)
		for _, node := range cluster.nodes {
			round := node.round
			round.NextProposer, node.changeRound = round.Proposer, changeRound
			node.EnterRound(round)
		}
		cluster.runUntilIdle()
		if count := cluster.countRefusalsOfNextBlock(); count != 0 {
			t.Errorf("%d validators refuse the block of %+v, expected 0", count, cluster.nodes[0].round)
		}
	}
}
