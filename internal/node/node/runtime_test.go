package node

import "testing"

func TestGCPercentFollowsAllocationWithinItsLimits(t *testing.T) {
	for _, testCase := range []struct {
		allocatedBytes, liveBytes uint64
		expected                  int
	}{{0, 0, minGCPercent}, {1 << 20, 0, maxGCPercent}, {45e6, 150e6, 30}, {20e6, 800e6, minGCPercent}, {400e6, 300e6, maxGCPercent}} {
		if actual := computeGCPercent(testCase.allocatedBytes, testCase.liveBytes); actual != testCase.expected {
			t.Errorf("%d allocated and %d live bytes give %d percent, expected %d", testCase.allocatedBytes, testCase.liveBytes, actual, testCase.expected)
		}
	}
}
