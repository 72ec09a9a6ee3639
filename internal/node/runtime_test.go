package node

import "testing"

func TestGCPercentFollowsAllocationWithinItsLimits(t *testing.T) {
	for name, testCase := range map[string]struct {
		allocatedBytes []uint64
		liveBytes      uint64
		expected       int
	}{
		"before the first collection": {[]uint64{0, 0}, 0, minGCPercent},
		"steady":                      {[]uint64{45e6, 45e6}, 150e6, 30},
		"large state":                 {[]uint64{45e6, 45e6}, 800e6, minGCPercent},
		"burst":                       {[]uint64{45e6, 300e6}, 150e6, burstGCPercent},
		"after a burst":               {[]uint64{300e6, 45e6}, 150e6, 30},
		"sustained":                   {[]uint64{180e6, 240e6}, 300e6, 60},
		"overload":                    {[]uint64{900e6, 900e6}, 300e6, maxGCPercent},
	} {
		if actual := computeGCPercent(testCase.allocatedBytes, testCase.liveBytes); actual != testCase.expected {
			t.Errorf("%s: percentage is %d, expected %d", name, actual, testCase.expected)
		}
	}
}
