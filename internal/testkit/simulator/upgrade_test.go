package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// attestInProtocol3 returns the batch of bundle with attestations of its own, by the same validators.
func (c *cluster) attestInProtocol3(bundle *types.Bundle) *types.Batch {
	batch, attestations := bundle.Batches[0], slices.Clone(bundle.Attestations)
	if len(attestations) == 0 {
		attestations = []types.Attestation{{Firm: bundle.GetFirm(), NodeKey: bundle.EntryNode}}
	}
	for index, attestation := range attestations {
		nodeKey := modelchain.GetNodeKey(c.findNode(attestation.NodeKey).identity)
		attestations[index].Signature = nodeKey.Sign(attestation.GetSignatureCheck(c.chain.ID, batch.ID).Message)
	}
	return modelchain.Must(batch.WithAttestations(attestations...))
}

// storeVotedChain gives the nodes the blocks below endHeight, of which the first schedules stop. Some lack the last ones.
func (c *cluster) storeVotedChain(stop *action.ScheduleStop, endHeight types.Height) {
	state, keys := c.chain.NewState(), keySet(1<<len(c.config.powers)-1).getKeys()
	enactment := c.newEnactment(action.Changes{stop}, nil, 0)
	firstSlice := types.NewBundleSlice([]*types.Bundle{enactment})
	if c.config.protocol == types.Protocol3 {
		firstSlice = chaintest.NewLegacySlice([]*types.Batch{c.attestInProtocol3(enactment)})
	}
	var blocks []servedBlock
	for body := []*types.Slice{firstSlice}; state.GetView().GetHeight() < endHeight; body = nil {
		view := state.GetView()
		block := types.NewBlock(view.Context, view.Context.ParentTime+1, uint16(view.GetProposer(0)), body, nil, nil)
		result := modelchain.Must(state.ExecuteBlock(block))
		state.Commit(result)
		commit := c.chain.SignStatement(block.Header.GetStatement(types.Precommit, 0), view.Validators, keys...).GetCertificate()
		blocks = append(blocks, newServedBlock(result, commit))
		c.checkView(c.nodes[0], view)
		c.resetPace()
	}
	// The view of endHeight records the commit of the last stored block, which is no part of this run's pace.
	c.checkView(c.nodes[0], state.GetView())
	c.resetPace()
	for _, holder := range c.nodes {
		log, blockCount := modelchain.Must(store.Open(holder.disk, dataDirectory, holder.getStoreOptions())), len(blocks)
		if holder != c.getHonestNodes()[0] && c.drawChance(0.25) {
			blockCount, holder.wasEverDamaged = c.Random.IntN(blockCount), true
		}
		for _, stored := range blocks[:blockCount] {
			modelchain.Must(0, log.AppendBlock(stored.block))
			modelchain.Must(0, log.AppendCommit(store.Commit{Header: stored.block.Header, Certificate: stored.commit, NextContext: stored.nextContext, Results: stored.results}))
		}
		modelchain.Must(0, log.Close())
	}
}

func TestRandomFaultsAcrossTheUpgradeToProtocol4(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range *seedCount / 6 {
		scheduler := simnet.NewScheduler(seed)
		config, stopHeight := drawConfig(scheduler), types.Height(3+seed%6)
		config.protocol = types.Protocol3
		c := newCluster(scheduler, config, getScriptTrace())
		c.storeVotedChain(&action.ScheduleStop{Height: stopHeight, Upgrade: types.Protocol4Upgrade}, stopHeight)
		if result := c.runSteps(seed, (*cluster).runRandomFaults); result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		} else if view := c.commits.views[stopHeight+1]; !c.canFork() && view.Protocol != types.Protocol4 {
			t.Errorf("seed %d: the height after the stop at %d has protocol %d, expected 4", seed, stopHeight, view.Protocol)
		}
	}
}

func TestRandomFaultsAcrossTheUpgradeToProtocol5(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range *seedCount / 6 {
		scheduler := simnet.NewScheduler(seed)
		config, stopHeight := drawConfig(scheduler), types.Height(3+seed%2) // Every run passes these heights.
		config.protocol = types.Protocol4
		c := newCluster(scheduler, config, getScriptTrace())
		c.storeVotedChain(&action.ScheduleStop{Height: stopHeight, Upgrade: types.Protocol5Upgrade}, 3)
		if result := c.runSteps(seed, (*cluster).runRandomFaults); result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		} else if view := c.commits.views[stopHeight+1]; !c.canFork() && view.Protocol != types.Protocol5 {
			t.Errorf("seed %d: the height after the stop at %d has protocol %d, expected 5", seed, stopHeight, view.Protocol)
		}
	}
}

// The ledger model checks every outcome and balance on both sides of the stop.
func TestOpenInstructionsCrossTheUpgradeToProtocol5UnderRandomFaults(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCount, loadedCount := *seedCount/10, uint64(0)
	for seed := range runCount {
		scheduler := simnet.NewScheduler(seed)
		config, stopHeight := drawConfig(scheduler), types.Height(7+seed%4)
		config.protocol, config.parameters.ReferenceWindow = types.Protocol4, settlementReferenceWindow
		c := newCluster(scheduler, config, getScriptTrace())
		c.storeVotedChain(&action.ScheduleStop{Height: stopHeight, Upgrade: types.Protocol5Upgrade}, 3)
		isLoaded := false
		var watchStop func()
		watchStop = func() {
			for _, watched := range c.getHonestNodes() {
				if watched.replica != nil {
					instructions, height := watched.replica.State.GetInstructions()
					isLoaded = isLoaded || (height == stopHeight && instructions.HasOpenInstructions())
				}
			}
			c.Schedule(50*time.Millisecond, watchStop)
		}
		watchStop()
		if result := c.runSteps(seed, (*cluster).runSettlement); result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		} else if view := c.commits.views[stopHeight+1]; view != nil && !c.canFork() && view.Protocol != types.Protocol5 {
			t.Errorf("seed %d: the height after the stop at %d has protocol %d, expected 5", seed, stopHeight, view.Protocol)
		}
		if isLoaded {
			loadedCount++
		}
	}
	if t.Logf("%d of %d runs passed the stop with open instructions", loadedCount, runCount); 4*loadedCount < runCount {
		t.Error("expected at least a quarter of the runs to do so")
	}
}
