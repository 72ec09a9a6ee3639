package chain

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// PostedRow is a row of a posted group that is not withdrawn. That of an expired group stays used, so that a refusal is final.
type PostedRow struct {
	Group *ledger.PendingGroup
	query types.ReferenceQuery
	// Position is that of the row's outcome, or zero unless the group has settled.
	Position types.Position
}

// PostedRows holds the rows of one firm's posted groups in the state, by their terms. The reference window
// has none of them, and the index can be behind, or be of an earlier release. It is immutable.
type PostedRows struct {
	groups      []*ledger.PendingGroup
	rowsByTerms map[uint64][]PostedRow
}

// ListPostedRows returns the rows of the groups that firm has posted up to height.
func (s *State) ListPostedRows(firm types.FirmID) (rows PostedRows, height types.Height) {
	directory, view := s.GetDirectory()
	height = view.GetHeight() - 1
	if int(firm) >= len(directory.Firms) || len(directory.Firms[firm].Groups) == 0 {
		return rows, height
	}
	groups := directory.Firms[firm].Groups
	if cached, isCached := s.postedRowsByFirm.Load(firm); isCached && slices.Equal(cached.(PostedRows).groups, groups) {
		return cached.(PostedRows), height
	}
	rows = newPostedRows(groups)
	s.postedRowsByFirm.Store(firm, rows)
	return rows, height
}

func newPostedRows(groups []*ledger.PendingGroup) PostedRows {
	rows := PostedRows{groups: groups, rowsByTerms: map[uint64][]PostedRow{}}
	for _, group := range groups {
		groupState := group.GetState(0)
		if groupState == ledger.GroupWithdrawn {
			continue
		}
		for index, groupRow := range group.Rows {
			transfer := groupRow.GetTransfer(group.Reference)
			row := PostedRow{Group: group, query: transfer.GetReferenceQuery()}
			if groupState == ledger.GroupSettled {
				row.Position = types.Position{Height: group.End.Height, Index: group.End.Index + 1 + uint32(index)}
			}
			rows.rowsByTerms[row.query.Terms] = append(rows.rowsByTerms[row.query.Terms], row)
		}
	}
	return rows
}

// IsEmpty reports whether there is no row.
func (r PostedRows) IsEmpty() bool { return len(r.rowsByTerms) == 0 }

// MayLackRows reports whether the state may have evicted a group.
func (r PostedRows) MayLackRows() bool { return len(r.groups) == ledger.MaxFirmGroups }

// FindRow returns the first row that has the terms of query, and its reference or a lookalike.
func (r PostedRows) FindRow(query types.ReferenceQuery) (PostedRow, bool) {
	for _, row := range r.rowsByTerms[query.Terms] {
		if query.IsDuplicateOf(row.query) {
			return row, true
		}
	}
	return PostedRow{}, false
}
