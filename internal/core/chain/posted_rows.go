package chain

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// PostedRow is a row of a posted group that is not withdrawn. That of an expired group stays used, so that a refusal is final.
type PostedRow struct {
	Group *ledger.PendingGroup
	// Position is that of the row's outcome, or zero unless the group has settled.
	Position types.Position
}

// PostedRows holds the rows of one firm's posted groups in the state, by their terms. The reference window
// has none of them, and the index can be behind, or be of an earlier release. It is immutable.
type PostedRows struct {
	groups []*ledger.PendingGroup
	rows   []PostedRow
	// indexesByTerms holds the index in rows of the first row with given terms and a given folded form of its reference.
	indexesByTerms map[uint64]map[string]int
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
	rows := PostedRows{groups: groups, indexesByTerms: map[uint64]map[string]int{}}
	for _, group := range groups {
		groupState := group.GetState(0)
		if groupState == ledger.GroupWithdrawn {
			continue
		}
		forms := lookalike.ListFoldedForms(group.Reference)
		for index, groupRow := range group.Rows {
			transfer := groupRow.GetTransfer(group.Reference)
			row := PostedRow{Group: group}
			if groupState == ledger.GroupSettled {
				row.Position = types.Position{Height: group.End.Height, Index: group.End.Index + 1 + uint32(index)}
			}
			rows.addRow(row, transfer.GetTerms(), forms)
		}
	}
	return rows
}

func (r *PostedRows) addRow(row PostedRow, terms uint64, forms [2]string) {
	if r.indexesByTerms[terms] == nil {
		r.indexesByTerms[terms] = map[string]int{}
	}
	for _, form := range forms {
		if _, isKnown := r.indexesByTerms[terms][form]; !isKnown {
			r.indexesByTerms[terms][form] = len(r.rows)
		}
	}
	r.rows = append(r.rows, row)
}

// IsEmpty reports whether there is no row.
func (r PostedRows) IsEmpty() bool { return len(r.rows) == 0 }

// MayLackRows reports whether the state may have evicted a group.
func (r PostedRows) MayLackRows() bool { return len(r.groups) == ledger.MaxFirmGroups }

// FindRow returns the first row that has the terms of query, and its reference or a lookalike.
func (r PostedRows) FindRow(query types.ReferenceQuery) (PostedRow, bool) {
	if r.indexesByTerms[query.Terms] == nil {
		return PostedRow{}, false
	}
	return r.findRowByForms(lookalike.ListFoldedForms(query.Reference), query.Terms)
}

func (r PostedRows) findRowByForms(forms [2]string, terms uint64) (PostedRow, bool) {
	indexesByForm, firstIndex := r.indexesByTerms[terms], len(r.rows)
	for _, form := range forms {
		if index, isPosted := indexesByForm[form]; isPosted {
			firstIndex = min(firstIndex, index)
		}
	}
	if firstIndex == len(r.rows) {
		return PostedRow{}, false
	}
	return r.rows[firstIndex], true
}
