package types_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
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
		// Hashing spreads the indexes like random draws. This bound also applies to any later expectedCounts.
		mean := firmCount / float64(nodeCount)
		maxDeviation := 3 * math.Sqrt(mean*(1-1/float64(nodeCount)))
		if float64(slices.Max(indexCounts)) > mean+maxDeviation || float64(slices.Min(indexCounts)) < mean-maxDeviation {
			t.Fatalf("the nodes of a firm keep %v indexes, expected each within %.0f of %.0f", indexCounts, maxDeviation, mean)
		}
	}
}

func TestEveryFirmOfAValidatorSetKeepsEveryIndex(t *testing.T) {
	for firmCount := 1; firmCount <= 50; firmCount++ {
		genesis := chaintest.NewFixture(chaintest.Options{FirmCount: firmCount, ValidatorCount: 5 * firmCount / 2}).Genesis
		for indexedFirm := range types.FirmID(firmCount + 1) { // The last one has no validator.
			copyCounts, expectedCounts := make([]int, firmCount), make([]int, firmCount)
			for _, validator := range genesis.Validators.GetValidators() {
				operator, _ := genesis.FindFirm(validator.Firm)
				if operator == indexedFirm || expectedCounts[operator] == 0 {
					expectedCounts[operator]++
				}
				if genesis.Validators.GetIndexNode(&validator, operator).IsAssigned(indexedFirm) {
					copyCounts[operator]++
				}
			}
			if !slices.Equal(copyCounts, expectedCounts) || slices.Min(copyCounts) == 0 {
				t.Fatalf("the firms keep %v copies of the index of firm %d, expected %v", copyCounts, indexedFirm, expectedCounts)
			}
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
