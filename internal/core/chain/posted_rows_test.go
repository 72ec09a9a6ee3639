package chain

import (
	"fmt"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func newGroupWithAmounts(reference string, amounts ...types.Amount) *ledger.PendingGroup {
	group := &ledger.PendingGroup{Reference: reference}
	for _, amount := range amounts {
		group.Rows = append(group.Rows, action.GroupRow{Debit: 1, Credit: 2, Amount: amount})
	}
	return group
}

func getFirstRowQuery(group *ledger.PendingGroup) types.ReferenceQuery {
	return new(group.Rows[0].GetTransfer(group.Reference)).GetReferenceQuery()
}

// Each comparison of two spellings allocates, so the allocations count the comparisons without a clock.
func TestCostOfFindRowDoesNotGrowWithThePostedRows(t *testing.T) {
	var groups []*ledger.PendingGroup
	for index := range ledger.MaxFirmGroups {
		groups = append(groups, newGroupWithAmounts(fmt.Sprint("group-", index), 1, 1))
	}
	query := getFirstRowQuery(newGroupWithAmounts("überweisung-1", 1))
	countAllocations := func(rows PostedRows) float64 { return testing.AllocsPerRun(10, func() { rows.FindRow(query) }) }
	if actual, baseline := countAllocations(newPostedRows(groups)), countAllocations(newPostedRows(groups[:1])); actual > 2*baseline {
		t.Errorf("FindRow allocates %v times with %d groups, and %v times with one", actual, len(groups), baseline)
	}
}

func TestFindRowReturnsTheFirstDuplicate(t *testing.T) {
	references := []string{"lø-1", "LO-1", "ło-1", "lo-2", "O´Brien", "OBrien", "O'Brien", "007", "7"}
	for start := range references {
		var groups []*ledger.PendingGroup
		for _, reference := range references[start:] {
			groups = append(groups, newGroupWithAmounts(reference, 1))
		}
		rows := newPostedRows(groups)
		for _, reference := range references {
			for _, amount := range []types.Amount{1, 2} {
				query := getFirstRowQuery(newGroupWithAmounts(reference, amount))
				var expected *ledger.PendingGroup
				for _, group := range groups {
					if posted := getFirstRowQuery(group); expected == nil && posted.Terms == query.Terms && query.IsDuplicateOf(posted) {
						expected = group
					}
				}
				if row, isFound := rows.FindRow(query); row.Group != expected || isFound != (expected != nil) {
					t.Errorf("FindRow(%q, amount %d) in %q = %v, expected %v", reference, amount, references[start:], row.Group, expected)
				}
			}
		}
	}
}
