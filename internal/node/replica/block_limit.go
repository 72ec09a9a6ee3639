package replica

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/flowcontrol"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// flowState feeds the block limiter with the outcome of each round's proposal.
type flowState struct {
	limiter flowcontrol.BlockLimiter
	// parentCosts holds each firm's part of the recent blocks.
	parentCosts map[types.FirmID]int
	// round is the current one, which began at enteredAt. proposedAt is 0 until its proposer's block is proposed.
	round                 consensus.EnterRound
	enteredAt, proposedAt time.Duration
	// certifiedAt is 0 until the height has a commit certificate. A slow node commits long after the quorum.
	certifiedAt time.Duration
	// isBusy is read off the loop.
	isBusy atomic.Bool
	// busyTime is that of the assembler at enteredAt.
	busyTime time.Duration
	// firmPowers is indexed by firm id.
	firmPowers []types.Power
}

// recordProposal does not count the time for which an early proposal waits.
func (r *Replica) recordProposal() {
	if r.flow.proposedAt == 0 {
		r.flow.proposedAt = max(r.loop.GetMonotonicTime(), r.flow.round.DueAt)
	}
}

func (r *Replica) recordCertificate(commit *types.SignedStatement) {
	if r.certified.Store(commit); commit != nil && r.flow.certifiedAt == 0 {
		r.flow.certifiedAt = r.loop.GetMonotonicTime()
	}
}

func (r *Replica) addBlockSample(cost, broadCost int, isLost bool) {
	flow := &r.flow
	if flow.proposedAt == 0 || flow.round.Position.Height != r.view.GetHeight() {
		return
	}
	flow.limiter.AddSample(r.view, flowcontrol.BlockSample{
		Cost: cost, BroadCost: broadCost, Round: flow.round.Position.Round, BusyTime: r.assembler.GetBusyTime() - flow.busyTime, IsLost: isLost,
		StreamTime: flow.proposedAt - flow.enteredAt, DecisionTime: max(cmp.Or(flow.certifiedAt, r.loop.GetMonotonicTime())-flow.proposedAt, 0), QuorumRoundTrip: flow.round.QuorumRoundTrip,
	})
	flow.isBusy.Store(flow.limiter.IsBusy())
	flow.proposedAt = 0
}

// recordCommittedCost precedes the change of r.view.
func (r *Replica) recordCommittedCost(block *types.Block) {
	firmCosts, totalCost := flowcontrol.SumFirmCosts(block.Slices)
	r.flow.parentCosts = flowcontrol.AverageFirmCosts(r.flow.parentCosts, firmCosts)
	broadCost := flowcontrol.GetBroadCost(firmCosts, r.flow.firmPowers)
	r.addBlockSample(totalCost, broadCost, false)
	r.Broadcast.RecordBroadCost(broadCost)
	r.config.Shares.RecordLoad(min(totalCost, int(r.view.Parameters.MaxBlockBytes)), r.view.Parameters.GetBlockInterval())
}

// allocateRound ends the previous round, which is lost if it has the same height, and divides the block of the next.
func (r *Replica) allocateRound(next consensus.EnterRound) flowcontrol.Allocation {
	r.addBlockSample(r.Mempool.GetStreamedCost(), 0, true)
	r.flow.round, r.flow.enteredAt, r.flow.proposedAt, r.flow.certifiedAt = next, r.loop.GetMonotonicTime(), 0, 0
	directory, _ := r.State.GetDirectory()
	firmPowers := make([]types.Power, len(directory.Firms))
	for _, validator := range r.view.Validators.GetValidators() {
		if firm, isFound := directory.FindFirm(validator.Firm); isFound {
			firmPowers[firm.ID] += validator.Power
		}
	}
	r.flow.firmPowers, r.flow.busyTime = firmPowers, r.assembler.GetBusyTime()
	limit := r.flow.limiter.GetLimit(&r.view.Parameters)
	if r.config.WrapBlockLimit != nil {
		limit = r.config.WrapBlockLimit(limit)
	}
	return flowcontrol.NewAllocation(limit, firmPowers, r.flow.parentCosts)
}

// isTooCostly reports whether a few firms have more of block than an honest proposer gives them, which crowds the others out as an
// omission does. The margin covers rounding, and a last slice that the builder has discarded.
func (r *Replica) isTooCostly(block *types.Block) bool {
	allocation := r.Mempool.GetAllocation()
	firmCosts, totalCost := flowcontrol.SumFirmCosts(block.Slices)
	return totalCost > allocation.GetAcceptableCost(firmCosts, &r.view.Parameters, 1)+types.MaxSliceBytes
}
