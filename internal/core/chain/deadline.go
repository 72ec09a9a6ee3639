package chain

import (
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Batches execute before their block's time is known, so they compare deadlines with the parent's time. A deadline
// after that is open. The methods below keep a block from settling anything whose open deadline has passed.

// findBatchDeadline returns the earliest open deadline of batch, or 0.
func (s *State) findBatchDeadline(batch *types.Batch) types.Time {
	if batch.Deadline == 0 && batch.Kind != types.ActionBatch {
		return 0
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.ledger.FindOpenDeadline(batch, s.GetView().Context.ParentTime)
}

func (s *State) findSlicesDeadline(slices []*types.Slice) (earliest types.Time) {
	for _, slice := range slices {
		for _, batch := range slice.Batches {
			earliest = ledger.GetEarlierDeadline(earliest, s.findBatchDeadline(batch))
		}
	}
	return earliest
}

// IsDeferred reports whether the proposer of a next block with blockTime omits batch, because its deadline is too near.
// A later block takes it, as expired if the deadline has passed by then.
func (s *State) IsDeferred(batch *types.Batch, blockTime types.Time) bool {
	deadline := s.findBatchDeadline(batch)
	if deadline == 0 {
		return false
	}
	view := s.GetView()
	return deadline <= ledger.GetHorizon(view, max(blockTime, view.Context.ParentTime+1))
}

// ChooseBlockTime returns the time of a next block with slices, none of whose batches is deferred. It is clockTime, unless
// that is not after the parent's time, or the proposer has been delayed beyond a deadline in slices.
func (s *State) ChooseBlockTime(slices []*types.Slice, clockTime types.Time) types.Time {
	if deadline := s.findSlicesDeadline(slices); deadline != 0 {
		clockTime = min(clockTime, deadline-1)
	}
	return max(clockTime, s.GetView().Context.ParentTime+1)
}

// FindOpenDeadline returns the earliest deadline of anything that block, the next one, can settle, or 0.
func (s *State) FindOpenDeadline(block *types.Block) types.Time {
	horizon := ledger.GetHorizon(s.GetView(), block.Header.Payload.Time)
	return ledger.GetEarlierDeadline(s.findSlicesDeadline(block.Slices), s.GetWaitingSet().FindDeadlineAfter(horizon))
}
