package types_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const indexOperator = 7

// listAssignedNodes returns the numbers of those among nodeCount validators of indexOperator that keep the index of firm.
func listAssignedNodes(firm types.FirmID, nodeCount int) (numbers []int) {
	var names []string
	for number := range nodeCount {
		names = append(names, fmt.Sprintf("v%03d", number))
	}
	for number, name := range names {
		node := types.IndexNode{Firm: indexOperator, Name: name, SiblingNames: slices.Delete(slices.Clone(names), number, number+1)}
		if node.IsAssigned(firm) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

func TestAnIndexIsOnEveryOwnNodeAndOnOneNodeOfEachOtherFirm(t *testing.T) {
	const firmCount = 4000
	for nodeCount := 1; nodeCount <= 8; nodeCount++ {
		indexCounts := make([]int, nodeCount)
		for firm := range types.FirmID(firmCount) {
			numbers, expectedCount := listAssignedNodes(firm, nodeCount), 1
			if firm == indexOperator {
				expectedCount = nodeCount
			}
			if len(numbers) != expectedCount {
				t.Fatalf("%d of %d nodes index firm %d, expected %d", len(numbers), nodeCount, firm, expectedCount)
			}
			indexCounts[numbers[0]]++
		}
		if 4*slices.Max(indexCounts) > 5*slices.Min(indexCounts) {
			t.Fatalf("the nodes of a firm keep %v indexes", indexCounts)
		}
	}
}

func TestAJoiningValidatorMovesIndexesOnlyToItself(t *testing.T) {
	for firm := range types.FirmID(200) {
		if before, after := listAssignedNodes(firm, 4), listAssignedNodes(firm, 5); before[0] != after[0] && after[0] != 4 {
			t.Errorf("the index of firm %d moves from node %d to node %d", firm, before[0], after[0])
		}
	}
}
