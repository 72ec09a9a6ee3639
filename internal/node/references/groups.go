package references

import (
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// PostedRow is a row of a posted group that is not withdrawn. That of an expired group stays used, so that a refusal is final.
type PostedRow struct {
	Group *ledger.PendingGroup
	State ledger.GroupState
	query types.ReferenceQuery
	// position is that of the row's outcome, or zero unless the group has settled.
	position types.Position
}

// PostedRows holds the rows of one firm's posted groups in the state, by their terms. The reference window
// has none of them, and the index can be behind, or be of an earlier release.
type PostedRows struct {
	rowsByTerms map[uint64][]PostedRow
	// height is the last one whose groups are included.
	height types.Height
	// mayLackRows says that the state may have evicted a group that the index lacks.
	mayLackRows bool
}

// ListPostedRows returns the rows of the groups that firm has posted.
func ListPostedRows(state *chain.State, firm types.FirmID) PostedRows {
	directory, view := state.GetDirectory()
	rows := PostedRows{height: view.GetHeight() - 1}
	if int(firm) >= len(directory.Firms) || len(directory.Firms[firm].Groups) == 0 {
		return rows
	}
	groups := directory.Firms[firm].Groups
	rows.rowsByTerms, rows.mayLackRows = map[uint64][]PostedRow{}, len(groups) == ledger.MaxFirmGroups
	for _, group := range groups {
		groupState := group.GetState(view.Context.ParentTime)
		if groupState == ledger.GroupWithdrawn {
			continue
		}
		for index, groupRow := range group.Rows {
			transfer := groupRow.GetTransfer(group.Reference)
			row := PostedRow{Group: group, State: groupState, query: transfer.GetReferenceQuery()}
			if groupState == ledger.GroupSettled {
				row.position = types.Position{Height: group.End.Height, Index: group.End.Index + 1 + uint32(index)}
			}
			rows.rowsByTerms[row.query.Terms] = append(rows.rowsByTerms[row.query.Terms], row)
		}
	}
	return rows
}

// IsEmpty reports whether there is no row.
func (r PostedRows) IsEmpty() bool { return len(r.rowsByTerms) == 0 }

// FindRow returns the first row that has the terms of query, and its reference or a lookalike.
func (r PostedRows) FindRow(query types.ReferenceQuery) (PostedRow, bool) {
	for _, row := range r.rowsByTerms[query.Terms] {
		if query.IsDuplicateOf(row.query) {
			return row, true
		}
	}
	return PostedRow{}, false
}
