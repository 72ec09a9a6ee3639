package simulator

import (
	"bytes"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// servedBlock is a block with everything that a sync server says about it.
type servedBlock struct {
	block       *types.Block
	commit      types.Certificate
	results     []byte
	nextContext types.Context
	// validators signed the commit. nextValidators is the next epoch's set, from the cutoff height on.
	validators, nextValidators *types.ValidatorSet
	// executedHash is that of the block in the next context's history root, whichever block is presented.
	executedHash types.Hash
}

// forgeryPlan describes a chain that is real up to lastRealHeight. Unless the adversary is a quorum, only the
// certificates that it copies from the real chain are valid.
type forgeryPlan struct {
	lastRealHeight, snapshotHeight, lastHeight types.Height
	// keepsRealHeaders presents the real blocks and commits, as far as they exist, with the forged results and states.
	keepsRealHeaders bool
	// alteration applies to the context of each height in alteredTimes. A history has one kind, because kinds mask each other.
	alteration   alterationKind
	alteredTimes map[types.Height]types.Time
	// hidesAlterations serves the parent of an altered context with the next context that execution gave.
	hidesAlterations bool
	// servesOnlyBackfill withholds the blocks above a client's tip, whose execution would expose the forgery.
	servesOnlyBackfill bool
	servesConfirms     bool
}

// forgedHistory is what the adversary serves to nodes that synchronize.
type forgedHistory struct {
	*forgeryPlan
	// blocks starts at height 1.
	blocks   []servedBlock
	snapshot []byte
}

// alterationKind is what a forged history changes in the headers that execution would give.
type alterationKind int

const (
	noAlteration alterationKind = iota
	// parentTimeAlteration leaves the parent's own time as it is, and blockTimeAlteration changes both.
	parentTimeAlteration
	blockTimeAlteration
	validatorOrderAlteration
	hashAlteration
	alterationKindCount
)

func newServedBlock(result *chain.Result, commit types.Certificate) servedBlock {
	return servedBlock{result.Block, commit, result.Results.Encode(), result.NextView.Context, result.View.Validators, result.View.NextValidators, result.Block.Header.GetHash()}
}

// listRealBlocks returns the chain below view, and false if it has a block that no replica executed.
func (a *adversary) listRealBlocks(view *schedule.View) ([]servedBlock, bool) {
	blocks, hash := make([]servedBlock, view.GetHeight()-1), view.Context.ParentHash
	for index := range slices.Backward(blocks) {
		if a.realBlocks[hash] == nil {
			return nil, false
		}
		blocks[index] = *a.realBlocks[hash]
		hash = blocks[index].block.Header.Context.ParentHash
	}
	return blocks, true
}

// drawForgery returns a plan for the real chain below view, or nil if that chain is too short.
func (a *adversary) drawForgery(view *schedule.View) *forgeryPlan {
	c, tip := a.cluster, view.GetHeight()-1
	drawHeight := func(count types.Height) types.Height { return types.Height(c.Random.IntN(int(count))) }
	// A quorum mostly extends the chain. Any other adversary can only attach its contents to real certificates.
	isQuorum := view.Validators.IsQuorum(a.keys.sumPower(view.Validators))
	plan := &forgeryPlan{
		lastRealHeight: drawHeight(tip + 1), lastHeight: tip, keepsRealHeaders: !isQuorum || c.drawChance(0.3),
		alteration: alterationKind(c.Random.IntN(int(alterationKindCount))), alteredTimes: map[types.Height]types.Time{},
		hidesAlterations: c.drawChance(0.1), servesOnlyBackfill: c.drawChance(0.7), servesConfirms: c.drawChance(0.2),
	}
	if isQuorum || c.drawChance(0.2) {
		if plan.lastHeight += 2 + drawHeight(8); c.drawChance(0.7) {
			plan.lastRealHeight = tip
		}
	}
	if plan.lastRealHeight+2 > plan.lastHeight {
		return nil
	}
	plan.snapshotHeight = plan.lastHeight - 1 - drawHeight(min(3, plan.lastHeight-1-plan.lastRealHeight))
	for range 1 + c.Random.IntN(2) {
		// These times are before, at and after those that honest validators have signed.
		signedTime := view.Context.ParentTime
		height := plan.lastRealHeight + 2 + drawHeight(plan.lastHeight-plan.lastRealHeight-1)
		plan.alteredTimes[height] = drawElement(c.Scheduler, 1, signedTime-1, signedTime, signedTime+1, signedTime+3_600_000)
	}
	return plan
}

// forgeHistory carries out plan on the real chain below view. It returns nil if that is impossible.
func (a *adversary) forgeHistory(view *schedule.View, plan *forgeryPlan) *forgedHistory {
	realBlocks, isComplete := a.listRealBlocks(view)
	if !isComplete {
		return nil
	}
	history, state := &forgedHistory{forgeryPlan: plan, blocks: slices.Clone(realBlocks[:plan.lastRealHeight])}, a.cluster.chain.NewState()
	for _, served := range history.blocks {
		result, err := state.ExecuteBlock(served.block)
		if err != nil {
			return nil // A replica built this block on a forged snapshot with a real header.
		}
		state.Commit(result)
	}
	for height := plan.lastRealHeight + 1; height <= plan.lastHeight; height++ {
		served, err := a.forgeBlock(state, view.Context.ParentTime+types.Time(height))
		if err != nil {
			return nil
		}
		next := state.GetView()
		if plan.keepsRealHeaders && height < view.GetHeight() {
			served.replaceBlock(realBlocks[height-1].block, realBlocks[height-1].commit, next)
		}
		if forgedTime, isAltered := plan.alteredTimes[height+1]; isAltered {
			if a.alterView(plan.alteration, &served, next, forgedTime); !plan.hidesAlterations {
				served.nextContext = next.Context
			}
		}
		if history.blocks = append(history.blocks, served); height == plan.snapshotHeight {
			var snapshot bytes.Buffer
			modelchain.Must(state.CaptureSnapshot().WriteTo(&snapshot))
			history.snapshot = snapshot.Bytes()
		}
	}
	return history
}

// forgeBlock commits a block after minTime to the adversary's state. It may hold a transfer that no client has made.
func (a *adversary) forgeBlock(state *chain.State, minTime types.Time) (servedBlock, error) {
	c, view := a.cluster, state.GetView()
	var blockSlices []*types.Slice
	if c.drawChance(0.3) {
		blockSlices = append(blockSlices, types.NewBundleSlice([]*types.Bundle{a.cluster.attestBatch(a.forgeBatch(view), 0)}))
	}
	block := types.NewBlock(view.Context, max(view.Context.ParentTime, minTime)+1+types.Time(c.Random.IntN(500)), uint16(view.GetProposer(0)), blockSlices, nil, nil)
	result, err := state.ExecuteBlock(block)
	if err != nil {
		return servedBlock{}, err
	}
	state.Commit(result)
	return newServedBlock(result, a.signCommit(block, view.Validators)), nil
}

func (a *adversary) signCommit(block *types.Block, validators *types.ValidatorSet) types.Certificate {
	return a.cluster.chain.SignStatement(block.Header.GetStatement(types.Precommit, 0), validators, a.keys.getKeys()...).GetCertificate()
}

// replaceBlock presents block as the one that led to the state whose view is next.
func (s *servedBlock) replaceBlock(block *types.Block, commit types.Certificate, next *schedule.View) {
	next.Context.ParentHash, next.Context.ParentTime = block.Header.GetHash(), block.Header.Payload.Time
	s.block, s.commit, s.nextContext = block, commit, next.Context
}

// alterView changes next, the view of the adversary's state after parent.
func (a *adversary) alterView(kind alterationKind, parent *servedBlock, next *schedule.View, forgedTime types.Time) {
	switch context := &next.Context; {
	case kind == parentTimeAlteration:
		context.ParentTime = forgedTime
	case kind == blockTimeAlteration:
		block := *parent.block
		block.Header.Payload.Time = forgedTime
		parent.replaceBlock(&block, a.signCommit(&block, parent.validators), next)
	case kind == validatorOrderAlteration && next.NextValidators != nil:
		// The same bit then means different keys in the two sets.
		validators := slices.Clone(next.NextValidators.GetValidators())
		slices.Reverse(validators)
		next.NextValidators = modelchain.Must(types.NewValidatorSet(validators))
		context.NextValidatorsHash = next.NextValidators.GetHash()
	case kind == hashAlteration:
		drawElement(a.cluster.Scheduler, &context.ParentHash, &context.StateRoot, &context.ResultsRoot, &context.HistoryRoot,
			&context.ValidatorsHash, &context.NextValidatorsHash, &context.ParametersHash)[0]++
	}
}
