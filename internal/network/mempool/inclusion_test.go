package mempool

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const testFirmCount = 40

// newVotingCluster returns a cluster that has just entered a height whose block is due in a second.
func newVotingCluster(t *testing.T) *testCluster {
	cluster := newCluster(t, 8, 0)
	for _, node := range cluster.nodes {
		node.firmCount = testFirmCount
	}
	cluster.commitBlock()
	return cluster
}

// countRefusals proposes batches now, and returns how many of the other validators refuse the block.
func (c *testCluster) countRefusals(batches ...*types.Batch) (refusalCount int) {
	block := &types.Block{Header: types.Header{Context: types.Context{Height: c.nodes[0].height + 1}}, Slices: []*types.Slice{{Batches: batches}}}
	var delay time.Duration
	for _, node := range c.nodes {
		delay = max(delay, node.HandleProposal(block.GetHeight()))
	}
	c.scheduler.RunFor(delay)
	for _, node := range c.nodes {
		if node.OmitsTransfers(block) {
			refusalCount++
		}
	}
	return refusalCount
}

func TestBlockThatOmitsAnOverdueBatchIsRefusedWheneverItIsProposed(t *testing.T) {
	for _, proposalTime := range []time.Duration{550 * time.Millisecond, 850 * time.Millisecond, time.Second, 1400 * time.Millisecond} {
		for age, expectedCount := range map[time.Duration]int{550 * time.Millisecond: 7, 100 * time.Millisecond: 0} {
			cluster, batches := newVotingCluster(t), newBatches(1, 0, 0, 2, 10)
			cluster.scheduler.RunFor(proposalTime - age)
			cluster.submitBatches(cluster.getNode(1), batches...)
			cluster.scheduler.RunFor(age)
			if count := cluster.countRefusals(batches[0]); count != expectedCount || cluster.countRefusals(batches...) != 0 {
				t.Errorf("after %v, %d validators refuse the omission of a batch that is %v old, or some refuse the whole block", proposalTime, count, age)
			}
		}
	}
}

func TestHonestProposerGetsABatchThatWasShownOnlyToOthers(t *testing.T) {
	cluster, batches := newVotingCluster(t), newBatches(1, 0, 0, 20, 10)
	proposer := cluster.nodes[cluster.getNode(0)]
	cluster.isDropped = func(message *simnet.Message) bool {
		return message.To == proposer.endpoint && message.Channel != transport.Overlay
	}
	cluster.submitBatches(cluster.getNode(1), batches...)
	cluster.scheduler.RunFor(700 * time.Millisecond)
	cluster.isDropped = func(message *simnet.Message) bool { return message.Channel == transport.Mempool }
	cluster.scheduler.RunFor(300 * time.Millisecond)
	taken := proposer.TakeBatches(proposer.height+1, 0, unlimited, unlimited)
	if len(taken) == 0 || cluster.countRefusals(taken...) != 0 || cluster.countRefusals() == 0 {
		t.Errorf("the block of the %d batches that the proposer has is refused, or an empty one is not", len(taken))
	}
}

func TestOmissionOfAnInvalidBatchOrBeyondAShareIsAccepted(t *testing.T) {
	cluster, flood := newVotingCluster(t), newBatches(1, 0, 0, 10, 1000)
	forged := bytes.Clone(newBatches(2, 0, 0, 1, 1)[0].Bytes)
	forged[len(forged)-40] ^= 1
	for _, node := range cluster.nodes {
		for _, encoded := range [][]byte{forged, newBatches(unauthorizedFirm, 0, 0, 1, 1)[0].Bytes} {
			if batch := broadcast.NewBatch(encoded); node.overlay.GetTopology().RootTrees.Contains(batch.Key.GetTree()) {
				node.broadcast.Relay(batch.Key.GetTree(), []broadcast.Batch{batch})
			}
		}
	}
	cluster.submitBatches(cluster.getNode(1), flood...)
	cluster.scheduler.RunFor(time.Second)
	shareCount := int(types.NewDefaultParameters().MaxBlockBytes) / testFirmCount / getCost(flood[0])
	if cluster.countRefusals(flood[:shareCount]...) != 0 || cluster.countRefusals(flood[:1]...) == 0 {
		t.Errorf("a block with %d of a firm's batches is refused, or one with a single batch is not", shareCount)
	}
}

func TestRuleEndsWithItsLastRound(t *testing.T) {
	cluster := newVotingCluster(t)
	cluster.submitBatches(cluster.getNode(1), newBatches(1, 0, 0, 1, 1)...)
	cluster.runUntilIdle()
	for round := types.Round(1); round <= schedule.FirstUnfilteredRound; round++ {
		for _, node := range cluster.nodes {
			node.EnterRound(Round{Height: 2, Number: round, Proposer: cluster.nodes[0].endpoint.ID, MaxBlockBytes: 16 << 20, FirmCount: testFirmCount})
		}
		if count := cluster.countRefusals(); (count == 0) != (round == schedule.FirstUnfilteredRound) {
			t.Errorf("%d validators refuse an empty block in round %d", count, round)
		}
	}
}

func TestBatchThatEveryRootDropsBindsTheProposerWithinHalfASecond(t *testing.T) {
	cluster, batches := newVotingCluster(t), newBatches(1, 0, 0, 1, 10)
	cluster.isDropped = func(message *simnet.Message) bool {
		// The second byte of both messages is their tree.
		return message.Channel == transport.Mempool || (message.Channel == transport.Broadcast && message.Payload[1] != byte(noTree))
	}
	entryIndex := slices.IndexFunc(cluster.nodes, func(node *testNode) bool {
		return !node.overlay.GetTopology().RootTrees.Contains(broadcast.NewBatch(batches[0].Bytes).Key.GetTree()) && node != cluster.nodes[cluster.getNode(0)]
	})
	cluster.scheduler.RunFor(480 * time.Millisecond)
	cluster.submitBatches(entryIndex, batches...)
	cluster.scheduler.RunFor(520 * time.Millisecond)
	if count := cluster.countRefusals(); count != 7 {
		t.Errorf("%d validators refuse the omission, expected 7", count)
	}
}

func TestBlockThatIsDueAtOnceAnswersForTheOffersOfThePreviousHeight(t *testing.T) {
	cluster, batches := newVotingCluster(t), newBatches(1, 0, 0, 2, 10)
	cluster.submitBatches(cluster.getNode(1), batches...)
	cluster.runUntilIdle()
	for _, node := range cluster.nodes {
		node.isDueAtOnce = true
	}
	cluster.commitBlock()
	// Neither this height's proposer nor the previous one has made an offer.
	if count := cluster.countRefusals(batches[0]); count < 6 || cluster.countRefusals(batches...) != 0 {
		t.Errorf("%d validators refuse the omission, expected at least 6, or some refuse the whole block", count)
	}
}

func TestLaggingProposerKeepsAnOfferedBatchThatArrivesAfterItsNextCommit(t *testing.T) {
	cluster, batches := newCluster(t, 8, 0), newBatches(1, 0, 0, 1, 10)
	view := cluster.nodes[0].getView(cluster.validators)
	proposer := cluster.nodes[view.PredictNextProposer(0)]
	// A proposer takes the batches of a root without a request.
	voter := cluster.nodes[slices.IndexFunc(cluster.nodes, func(node *testNode) bool {
		return node != proposer && node.overlay.GetTopology().RootTrees == 0
	})]
	cluster.isDropped = func(message *simnet.Message) bool {
		if message.Channel == transport.Broadcast && message.From == proposer.endpoint && proposer.height == 0 {
			cluster.scheduler.Schedule(0, func() { proposer.commitBlock(cluster.validators) })
		}
		return false
	}
	voter.broadcast.Announce(broadcast.Announcement{{broadcast.NewBatch(batches[0].Bytes)}})
	cluster.runUntilIdle()
	if taken := proposer.TakeBatches(2, 0, unlimited, unlimited); proposer.height != 1 || len(taken) != 1 {
		t.Errorf("at height %d the proposer takes %d batches, expected 1 and 1", proposer.height, len(taken))
	}
}
