package replica_test

import (
	"errors"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// newStoppedCluster returns four validators that have never run, with a genesis of protocol.
func newStoppedCluster(t *testing.T, protocol types.ProtocolVersion) *testCluster {
	cluster := newTestCluster(t, 4)
	cluster.cutPower(0, 1, 2, 3)
	cluster.fixture.Genesis.Version = uint8(protocol)
	cluster.fixture.ChainID = cluster.fixture.Genesis.GetChainID()
	for _, node := range cluster.nodes {
		node.disk = crashfs.New()
		chaintest.Must(0, replica.CreateSignerRecord(node.disk, "data", store.Options{LogID: 1}))
	}
	return cluster
}

const protocol4StopHeight = 8

func (c *testCluster) commitStop(state *chain.State, upgrade string, stopHeight types.Height) *chain.Result {
	proposal := c.fixture.NewProposal("stop", nil, &action.ScheduleStop{Height: stopHeight, Upgrade: upgrade})
	batch := c.fixture.SignAction(chaintest.GetSigners(0)[0], state.GetView().GetHeight()-1, upgrade, proposal)
	return chaintest.CommitBatches(state, c.fixture.AttestBatch(batch, 0, 0))
}

// buildProtocol3Chain returns the blocks up to tip that release 0.4.0 commits with the stop's name in completed_upgrades.
func (c *testCluster) buildProtocol3Chain(tip int) []*chain.Result {
	state := c.fixture.NewState()
	results := []*chain.Result{c.commitStop(state, "protocol-4-march", protocol4StopHeight)}
	for len(results) < tip {
		results = append(results, chaintest.CommitBlock(state, chaintest.NewBlock(state.GetView(), nil).WithReport(nil)))
	}
	return results
}

func (c *testCluster) startNodes(indexes ...int) {
	for _, index := range indexes {
		c.start(index)
	}
}

func (c *testCluster) expectProtocol4(index int) {
	c.t.Helper()
	c.waitUntil(time.Minute, "the node is not in protocol 4", func() bool { return c.nodes[index].replica.State.GetView().Protocol == types.Protocol4 })
	c.settleTransfer(index, time.Minute)
}

// countVotes counts the proposals, prevotes, precommits and timeouts that the validator at index sends from now on.
func (c *testCluster) countVotes(index int) *int {
	voteCount, sender := new(int), chaintest.GetNodeKey(modelscheme.Key(index)).GetPublicKey()
	c.network.Intercept = func(message *simnet.Message) bool {
		if message.Channel == transport.Consensus && message.From.ID == sender {
			decoded, _ := consensus.DecodeMessage(message.Payload)
			_, isProposal := decoded.(*consensus.ProposalMessage)
			if vote, isVote := decoded.(*consensus.VoteMessage); isProposal || (isVote && vote.Vote.Type != types.Confirm) {
				*voteCount++
			}
		}
		return true
	}
	return voteCount
}

func TestChainMovesToProtocol4AcrossAPowerCutAtAnyTime(t *testing.T) {
	slowtest.SkipIfShort(t)
	for cutTime := time.Duration(0); cutTime < 6*time.Second; cutTime += 130 * time.Millisecond {
		cluster := newStoppedCluster(t, types.Protocol3)
		storeResults(t, cluster.buildProtocol3Chain(protocol4StopHeight-1), cluster.nodes[:2])
		cluster.startNodes(0, 1, 2)
		cluster.scheduler.RunFor(cutTime)
		cluster.cutPower(0, 1, 2)
		cluster.startNodes(1, 2, 3) // The quorum needs validator 3, which is at genesis.
		cluster.expectProtocol4(3)
		if block := chaintest.Must(cluster.nodes[1].replica.Store.ReadCommitted(protocol4StopHeight)).Block; !block.Report.IsUpgradeMarker() || len(block.Slices) > 0 {
			t.Fatalf("the block at the stop has the report %v and %d slices, expected the marker and none", block.Report, len(block.Slices))
		}
	}
}

func TestBelowTheStopValidatorsConfirmAndServeBlocksButDoNotVote(t *testing.T) {
	const tip = protocol4StopHeight - 2
	cluster := newStoppedCluster(t, types.Protocol3)
	storeResults(t, cluster.buildProtocol3Chain(tip), cluster.nodes[:1])
	voteCount := cluster.countVotes(0)
	cluster.startNodes(0, 1, 2, 3)
	cluster.scheduler.RunFor(time.Minute)
	if late := cluster.nodes[3]; *voteCount > 0 || late.confirmed != tip || late.replica.Store.GetTip() != tip {
		t.Fatalf("after %d votes, height %d is committed and %d confirmed, expected no vote and height %d", *voteCount, late.replica.Store.GetTip(), late.confirmed, tip)
	}
}

func TestChainThatPassedItsStopUnmarkedUpgradesAtTheNextOne(t *testing.T) {
	cluster := newStoppedCluster(t, types.Protocol3)
	results, state := cluster.buildProtocol3Chain(protocol4StopHeight+1), cluster.fixture.NewState()
	for _, result := range results {
		chaintest.CommitBlock(state, result.Block)
	}
	secondVote := cluster.commitStop(state, "protocol-4-april", state.GetView().GetHeight()+1)
	storeResults(t, append(results, secondVote), cluster.nodes[:1]) // It replays the unmarked block, and the others fetch it.
	cluster.startNodes(0, 1, 2)
	cluster.expectProtocol4(2)
	if header := chaintest.Must(cluster.nodes[0].replica.Store.ReadCommit(secondVote.Block.GetHeight() + 1)).Header; header.Context != secondVote.NextView.Context {
		t.Fatalf("the context at the second stop is %+v, expected that of protocol 3", header.Context)
	}
}

func TestValidatorWithAnUnmarkedLockAtTheStopSignsNothing(t *testing.T) {
	cluster := newStoppedCluster(t, types.Protocol3)
	results := cluster.buildProtocol3Chain(protocol4StopHeight)
	parent, unmarked, locked := results[protocol4StopHeight-2], results[protocol4StopHeight-1], cluster.nodes[3]
	storeResults(t, results[:protocol4StopHeight-1], cluster.nodes)
	context := &unmarked.View.Context
	record := (&consensus.VotingState{
		Position: consensus.Position{Height: protocol4StopHeight}, ContextHash: context.GetHash(), ParentTime: context.ParentTime,
		Admission: new(chaintest.SignStatement(parent.View, parent.Block.Header.GetStatement(types.Precommit, 0), 0, 1, 2)),
		Lock:      new(chaintest.SignStatement(unmarked.View, unmarked.Block.Header.GetStatement(types.Prevote, 0), 1, 2, 3)),
	}).WithMinValidatorsEpoch(context, unmarked.View.Parameters.EpochLength)
	locked.changeStore(t, func(blockStore *store.Store) error {
		return errors.Join(blockStore.AppendBlock(unmarked.Block), blockStore.AppendVotingState(record.Encode()))
	})
	voteCount := cluster.countVotes(3)
	cluster.startNodes(1, 2, 3)
	cluster.scheduler.RunFor(time.Minute)
	if status := locked.replica.GetStatus(); *voteCount > 0 || !status.HasUnmarkedLock || status.Position.Height != protocol4StopHeight {
		t.Fatalf("the locked validator has sent %d votes and has the status %+v, expected none and an unmarked lock", *voteCount, status)
	}
	cluster.start(0)
	cluster.expectProtocol4(3)
}
