package mempool

import (
	"testing"
	"time"
)

func TestOnlyABusyNodeThatRepeatedlyTrailsTheQuorumLags(t *testing.T) {
	for name, test := range map[string]struct {
		delay, busyTime time.Duration
		heightCount     int
		expected        bool
	}{
		"slow processors":     {300 * time.Millisecond, 900 * time.Millisecond, 2, true},
		"one slow height":     {300 * time.Millisecond, 900 * time.Millisecond, 1, false},
		"late data":           {300 * time.Millisecond, 400 * time.Millisecond, 4, false},
		"as busy as the rest": {20 * time.Millisecond, 900 * time.Millisecond, 4, false},
	} {
		var detector lagDetector
		for index := range test.heightCount {
			commitTime := time.Duration(index+1) * time.Second
			detector.decisionTime = commitTime - test.delay
			detector.addCommit(commitTime, test.busyTime)
		}
		if detector.isLagging() != test.expected {
			t.Errorf("%s: isLagging is %v", name, !test.expected)
		}
	}
}
