package replica

import (
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// postAt runs event as a step if height is still the current one.
func (r *Replica) postAt(height types.Height, event func()) {
	r.postStep(func() {
		if height == r.view.GetHeight() {
			event()
		}
	})
}

func (r *Replica) handlePart(part broadcast.Part) {
	r.assembler.HandlePart(part)
	if !part.IsPulled {
		r.postStep(func() { r.machine.HandleStreamedPart(consensus.Position{Height: part.Height, Round: part.Round}) })
	}
}

func (r *Replica) handleBuilt(position consensus.Position, slices []*types.Slice, evidence []types.Evidence) {
	r.postAt(position.Height, func() {
		if r.view.IsProtocol4Due {
			slices = nil
		}
		blockTime := max(r.loop.GetWallTime(), r.view.Context.ParentTime+1)
		// The builder has omitted the actions that expire by the block's due time, but it can finish later than that.
		if deadline := r.State.GetDeadlineFinder().FindSlicesDeadline(slices); deadline > r.view.Context.ParentTime {
			blockTime = min(blockTime, deadline-1)
		}
		block := types.NewBlock(r.view.Context, blockTime, uint16(r.view.GetProposer(position.Round)), slices, evidence, r.machine.GetParticipation())
		if r.view.IsUpgradeDue() {
			block = block.WithUpgradeMarker()
		} else {
			block = block.WithReport(r.machine.GetScheduleReport())
		}
		r.machine.HandleBuiltBlock(position.Round, block.GetManifest())
	})
}

func (r *Replica) handleChecked(header *types.Header, block *types.Block, check consensus.BlockCheck) {
	r.postAt(header.Context.Height, func() {
		payloadHash := header.Payload.GetHash()
		if check.Err != nil {
			if !r.view.IsStopped { // A stopped node refuses every block, without judging it.
				r.config.Logger.Warn("invalid block", "height", header.Context.Height, "error", check.Err)
			}
			if r.height.decision != nil && r.height.decision.PayloadHash == payloadHash {
				r.haltOnError(fmt.Errorf("%w: %w", consensus.ErrInvalidCertifiedBlock, check.Err))
			}
			r.machine.HandleCheckedBlock(payloadHash, check)
			return
		}
		r.reportStage(StageChecked, header.Payload.Time)
		r.height.blocks[payloadHash] = block
		r.machine.HandleCheckedBlock(payloadHash, check)
		// The prevote leaves first; the Merkle roots are computed while the votes travel.
		r.runEffects()
		r.assembler.Execute(header.Context.Height, payloadHash)
	})
}

func (r *Replica) handleExecuted(result *chain.Result) {
	r.postAt(result.Block.GetHeight(), func() {
		if result.View == r.view { // adoptProtocol replaces the view within a height.
			r.height.results[result.Block.Header.Payload.GetHash()] = result
		}
	})
}
