package ledger

import (
	"cmp"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// MaxBlockExpiries bounds the groups whose expiry one block records. Further ones wait for the next block.
const MaxBlockExpiries = 512

// expireGroups starts the results with the rows of the groups whose deadline the parent's time has reached. The earliest
// deadline is first, so no later post delays a group.
func (e *Execution) expireGroups() {
	var dueGroups []*PendingGroup
	for index := range e.directory.Firms {
		for _, group := range e.directory.Firms[index].Groups {
			if group.IsExpiryDue(e.view.Context.ParentTime) {
				dueGroups = append(dueGroups, group)
			}
		}
	}
	slices.SortStableFunc(dueGroups, func(left, right *PendingGroup) int { return cmp.Compare(left.Deadline, right.Deadline) })
	for _, due := range dueGroups[:min(len(dueGroups), MaxBlockExpiries)] {
		expired := *due
		expired.state, expired.End = GroupExpired, types.Position{Height: e.view.GetHeight(), Index: uint32(e.results.GetOutcomeCount())}
		e.appendGroupRows(&expired, types.StatusExpired)
		e.detachDirectory()
		firm := &e.directory.Firms[due.ID.GetPoster()]
		firm.Groups = slices.Clone(firm.Groups)
		firm.Groups[slices.Index(firm.Groups, due)] = expired.seal()
	}
}

// IsExpiryDue reports whether the group has expired for a block whose parent has parentTime, and no block has recorded that.
func (g *PendingGroup) IsExpiryDue(parentTime types.Time) bool {
	return g.state == GroupPending && (parentTime >= g.Deadline || g.isExpiredByUpgrade)
}

// expireGroupsAtUpgrade ends the pending groups that could pay twice in Protocol4. The following blocks record that as they do any expiry.
//
// One from before Protocol3 ends, since a lookalike of one of its rows may have executed. Of the firms that have posted the same
// rows, only the one with the latest deadline, and then the lowest id, keeps its groups; checkMirroredPosts says why.
func (d *Directory) expireGroupsAtUpgrade() {
	getRowsKey := func(group *PendingGroup) string {
		return string((&action.PostGroup{Rows: sortRows(slices.Clone(group.Rows))}).AppendTo(nil))
	}
	latestByRows := map[string]*PendingGroup{}
	for firmIndex := range d.Firms {
		for _, group := range d.Firms[firmIndex].Groups {
			if group.state != GroupPending || !group.areRowsChecked {
				continue
			}
			if key := getRowsKey(group); latestByRows[key] == nil || group.Deadline > latestByRows[key].Deadline {
				latestByRows[key] = group
			}
		}
	}
	for firmIndex := range d.Firms {
		groups := slices.Clone(d.Firms[firmIndex].Groups)
		for index, group := range groups {
			if group.state == GroupPending && (!group.areRowsChecked || latestByRows[getRowsKey(group)].ID.GetPoster() != group.ID.GetPoster()) {
				expired := *group
				expired.isExpiredByUpgrade = true
				groups[index] = expired.seal()
			}
		}
		d.Firms[firmIndex].Groups = groups
	}
}

// isEvictable reports whether a new post may replace group. From Protocol3 on, the rows of an expired group must have their outcomes first.
func (e *Execution) isEvictable(group *PendingGroup) bool {
	return group.state != GroupPending || (e.view.Protocol < types.Protocol3 && group.IsExpiryDue(e.view.Context.ParentTime))
}
