package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestBackfillIsStalledOnlyWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tracker backfillTracker
		for index, sample := range []struct {
			missingCount                 types.Height
			isSuspended, expectedStalled bool
		}{{0, false, false}, {9, false, false}, {8, false, false}, {8, true, false}, {8, false, true}, {9, false, true}, {7, false, false}, {0, false, false}} {
			time.Sleep(backfillStallTime + time.Second)
			if tracker.observeMissingCount(sample.missingCount, sample.isSuspended); tracker.isStalled() != sample.expectedStalled {
				t.Errorf("isStalled returns %t after sample %d, %+v", tracker.isStalled(), index, sample)
			}
		}
	})
}
