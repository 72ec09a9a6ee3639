package ledger

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// FindDeadline returns the time from which batch gets StatusExpired, if it is an action with a deadline.
func (d *Directory) FindDeadline(batch *types.Batch) (deadline types.Time, isFound bool) {
	if batch.Kind != types.ActionBatch {
		return 0, false
	}
	decoded, err := action.DecodeInProtocol(batch.Action, d.Protocol)
	if err != nil {
		return 0, false
	}
	var id action.GroupID
	switch decoded := decoded.(type) {
	case *action.Enact:
		return decoded.Proposal.Deadline, true
	case *action.PostGroup:
		return decoded.Deadline, true
	case *action.ApproveGroup:
		id = decoded.Group
	default:
		return 0, false
	}
	groups, index := d.findGroup(id)
	if index < 0 {
		return 0, false
	}
	return groups[index].Deadline, true
}

// FindOpenDeadline returns the earliest deadline of the actions in blockSlices that is after parentTime, or 0.
func (d *Directory) FindOpenDeadline(blockSlices []*types.Slice, parentTime types.Time) (earliest types.Time) {
	for _, slice := range blockSlices {
		for _, batch := range slice.Batches {
			deadline, isFound := d.FindDeadline(batch)
			if isFound && deadline > parentTime && (earliest == 0 || deadline < earliest) {
				earliest = deadline
			}
		}
	}
	return earliest
}

// findGroup returns the groups of the poster of id, and the index of id among them or -1.
func (d *Directory) findGroup(id action.GroupID) (groups []*PendingGroup, index int) {
	if int(id.GetPoster()) < len(d.Firms) {
		groups = d.Firms[id.GetPoster()].Groups
	}
	return groups, slices.IndexFunc(groups, func(group *PendingGroup) bool { return group.ID == id })
}
