package ledger

import (
	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// GetHorizon returns the latest deadline that a block with blockTime leaves to a later block. It is blockTime, plus the
// time by which the height has lasted longer than two intervals. So the longer a height takes, the longer its next
// proposal may take before a deadline in it is overdue, and deadlines cannot stall the chain.
func GetHorizon(view *schedule.View, blockTime types.Time) types.Time {
	return blockTime + blockTime - min(blockTime, view.Context.ParentTime+2*types.Time(view.Parameters.BlockIntervalMs))
}

// GetEarlierDeadline returns the earlier of two deadlines, of which 0 means none.
func GetEarlierDeadline(left, right types.Time) types.Time {
	if left == 0 || right == 0 {
		return max(left, right)
	}
	return min(left, right)
}

// FindOpenDeadline returns the earliest deadline after parentTime on which the execution of batch depends, or 0.
func (l *Ledger) FindOpenDeadline(batch *types.Batch, parentTime types.Time) (earliest types.Time) {
	addDeadline := func(deadline types.Time) {
		if deadline > parentTime {
			earliest = GetEarlierDeadline(earliest, deadline)
		}
	}
	if addDeadline(batch.Deadline); batch.Kind != types.ActionBatch {
		return earliest
	}
	decoded, err := action.Decode(batch.Action)
	if err != nil {
		return 0
	}
	switch decoded := decoded.(type) {
	case *action.Enact:
		addDeadline(decoded.Proposal.Deadline)
	case *action.PostGroupV1:
		addDeadline(decoded.Deadline)
	case *action.PostGroup:
		addDeadline(decoded.Deadline)
		if matching := l.waiting.findTrade(decoded.GetTradeKey(batch.ActionReference)); matching != nil && !matching.isSettled() {
			addDeadline(matching.deadline)
		}
	case *action.ApproveGroup:
		if group := l.directory.FindGroup(decoded.Group); group != nil {
			addDeadline(group.EffectiveDeadline)
		}
	}
	return earliest
}

// FindDeadlineAfter returns the earliest deadline of an entry after horizon, or 0. A block with that horizon settles
// no entry with an earlier one.
func (s *WaitingSet) FindDeadlineAfter(horizon types.Time) types.Time {
	key, _ := s.byDeadline.findCeiling(treeKey{high: uint64(horizon) + 1})
	return types.Time(key.high)
}
