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
	// Hashing spreads the indexes like random draws, so these are within three standard deviations of the mean.
	for _, expectedCounts := range [][]int{
		{4000}, {1970, 2030}, {1297, 1331, 1372}, {963, 1007, 1003, 1027}, {771, 812, 800, 834, 783},
		{638, 682, 669, 706, 657, 648}, {561, 596, 577, 607, 557, 545, 557}, {488, 514, 505, 528, 492, 478, 498, 497},
	} {
		nodeCount := len(expectedCounts)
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
		if !slices.Equal(indexCounts, expectedCounts) {
			t.Fatalf("the nodes of a firm keep %v indexes, expected %v", indexCounts, expectedCounts)
		}
	}
}

// Data directories and the nodes of other releases rely on the assignment.
func TestIndexAssignmentIsFixed(t *testing.T) {
	// Digit i is the first node that keeps the index of firm i.
	for nodeCount, expected := range map[int]string{
		2: "10101100100101011001001110101101101011101",
		5: "23103400120404013403232220101202333234324",
		8: "65703400170464016505232220676272737534624",
	} {
		actual := ""
		for firm := range types.FirmID(len(expected)) {
			actual += fmt.Sprint(listAssignedNodes(firm, nodeCount)[0])
		}
		if actual != expected {
			t.Errorf("%d nodes have the assignment %s, expected %s", nodeCount, actual, expected)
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
