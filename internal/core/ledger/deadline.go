package ledger

import (
	"math/bits"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// getRowExpiryTime returns the latest deadline with which a row of the block of view is expired. The margin covers the time of every
// block that is not late, so that a batch with many near deadlines is not deferred from each block to the next.
func getRowExpiryTime(view *schedule.View) types.Time {
	return view.Context.ParentTime + 2*types.Time(view.Parameters.BlockIntervalMs)
}

// GetHorizon returns the latest deadline of the instructions that a block with blockTime does not settle. It is blockTime, plus the
// delay by which the height has lasted longer than two intervals, doubled for each clock drift in that delay. So the longer a height takes,
// the longer its next proposal may take before a deadline in it is overdue, by any clock, and deadlines cannot stall the chain.
func GetHorizon(view *schedule.View, blockTime types.Time) types.Time {
	const timeBits = 53
	delay := blockTime - min(blockTime, getRowExpiryTime(view))
	doublingCount := uint64(delay) / max(view.Parameters.MaxClockDriftMs, view.Parameters.BlockIntervalMs)
	if doublingCount+uint64(bits.Len64(uint64(delay))) > timeBits {
		return types.MaxExactInteger
	}
	return blockTime + delay<<doublingCount
}

// GetEarlierDeadline returns the earlier of two deadlines, of which 0 means none.
func GetEarlierDeadline(left, right types.Time) types.Time {
	if left == 0 || right == 0 {
		return max(left, right)
	}
	return min(left, right)
}

// DeadlineFinder finds the deadlines that the batches of the block of View compare with the parent's time. It is immutable.
type DeadlineFinder struct {
	View         *schedule.View
	Directory    *Directory
	Instructions *InstructionSet
}

// FindOpenDeadline returns the earliest deadline of batches that execution treats as not reached, or 0. The block's time must be below it.
func (f DeadlineFinder) FindOpenDeadline(batches []*types.Batch) (earliest types.Time) {
	for _, batch := range batches {
		if batch.Kind == types.ActionBatch {
			if deadline := f.findActionDeadline(batch.Action); deadline > f.View.Context.ParentTime {
				earliest = GetEarlierDeadline(earliest, deadline)
			}
			continue
		}
		for row := 0; !batch.HasOnlyPlainRows() && row < len(batch.Transfers); row++ {
			if deadline := batch.Transfers[row].Options.GetFields().Deadline; deadline > getRowExpiryTime(f.View) {
				earliest = GetEarlierDeadline(earliest, deadline)
			}
		}
	}
	return earliest
}

// FindSlicesDeadline is FindOpenDeadline for the batches of blockSlices.
func (f DeadlineFinder) FindSlicesDeadline(blockSlices []*types.Slice) (earliest types.Time) {
	for _, slice := range blockSlices {
		earliest = GetEarlierDeadline(earliest, f.FindOpenDeadline(slice.Batches))
	}
	return earliest
}

// FindDeadlineAfter returns the earliest deadline after horizon of a queued instruction, or 0. A closing step with that horizon settles
// none with an earlier one.
func (s *InstructionSet) FindDeadlineAfter(horizon types.Time) (earliest types.Time) {
	for firm := range getIndexedFirms(&s.deadlines) {
		if entry, isFound := s.deadlines.findEntry(getFirmKey(firm, uint64(horizon)+1, 0), 0); isFound && entry.key.getFirm() == firm {
			earliest = GetEarlierDeadline(earliest, types.Time(entry.key.getValue()))
		}
	}
	return earliest
}

// findActionDeadline returns the time from which the action with payload gets StatusExpired, or 0 if it has none or can take effect
// only in the closing step.
func (f DeadlineFinder) findActionDeadline(payload []byte) types.Time {
	decoded, err := action.DecodeInProtocol(payload, f.Directory.Protocol)
	if err != nil {
		return 0
	}
	switch decoded := decoded.(type) {
	case *action.Enact:
		return decoded.Proposal.Deadline
	case *action.PostGroup:
		return decoded.Deadline
	case *action.ApproveGroup:
		if groups, index := f.Directory.findGroup(decoded.Group); index >= 0 {
			return groups[index].Deadline
		}
		if instruction := f.Instructions.findByID(decoded.Group); instruction != nil && instruction.Kind == PostedGroupInstruction {
			return instruction.Deadline
		}
	}
	return 0
}

func (d *Directory) getGroups(poster types.FirmID) []*PendingGroup {
	if int(poster) >= len(d.Firms) {
		return nil
	}
	return d.Firms[poster].Groups
}

// findGroup returns the groups of the poster of id, and the index of id among them or -1.
func (d *Directory) findGroup(id action.GroupID) (groups []*PendingGroup, index int) {
	groups = d.getGroups(id.GetPoster())
	return groups, slices.IndexFunc(groups, func(group *PendingGroup) bool { return group.ID == id })
}

// findGroupByReference returns the group that poster has posted with reference, or nil.
func (d *Directory) findGroupByReference(poster types.FirmID, reference string) *PendingGroup {
	groups := d.getGroups(poster)
	if index := slices.IndexFunc(groups, func(group *PendingGroup) bool { return group.Reference == reference }); index >= 0 {
		return groups[index]
	}
	return nil
}
