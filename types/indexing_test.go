package types_test

import (
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestEveryGenesisFirmHasAndKeepsThreeIndexes(t *testing.T) {
	for firmCount := 1; firmCount <= 50; firmCount++ {
		expectedCount := min(3, firmCount)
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
}
