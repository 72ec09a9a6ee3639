package types_test

import (
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestEveryGenesisFirmHasAndKeepsSixIndexes(t *testing.T) {
	for firmCount := 1; firmCount <= 50; firmCount++ {
		expectedCount := min(6, firmCount)
		indexCounts := make([]int, firmCount)
		for firm := range types.FirmID(firmCount) {
			firms := types.GetIndexingFirms(firm, firmCount)
			if len(firms) != expectedCount || firms[0] != firm {
				t.Fatalf("firm %d of %d is indexed by %v", firm, firmCount, firms)
			}
			for _, indexingFirm := range firms {
				indexCounts[indexingFirm]++
			}
		}
		if slices.Max(indexCounts) != expectedCount {
			t.Fatalf("index counts of %d firms are %v", firmCount, indexCounts)
		}
	}
	// Data directories and client configs rely on the order.
	if firms := types.GetIndexingFirms(0, 40); !slices.Equal(firms, []types.FirmID{0, 13, 26, 6, 19, 32}) {
		t.Fatalf("firm 0 of 40 is indexed by %v", firms)
	}
}

func TestAnIndexIsOnEveryOwnNodeAndOnOneNodeOfEachOtherIndexingFirm(t *testing.T) {
	const firmCount, operator = 40, 7
	for nodeCount := 1; nodeCount <= 8; nodeCount++ {
		indexCounts := make([]int, nodeCount)
		for firm := range types.FirmID(firmCount + 1) {
			copyCount, expectedCount := 0, 0
			for rank := range nodeCount {
				if (types.IndexNode{Firm: operator, Rank: rank, NodeCount: nodeCount}).IsAssigned(firm, firmCount) {
					copyCount++
					indexCounts[rank]++
				}
			}
			if firm == operator {
				expectedCount = nodeCount
			} else if slices.Contains(types.GetIndexingFirms(firm, firmCount), operator) {
				expectedCount = 1
			}
			if copyCount != expectedCount {
				t.Fatalf("%d of %d nodes index firm %d, expected %d", copyCount, nodeCount, firm, expectedCount)
			}
		}
		if slices.Max(indexCounts)-slices.Min(indexCounts) > 1 {
			t.Fatalf("the nodes of a firm keep %v indexes", indexCounts)
		}
	}
}
