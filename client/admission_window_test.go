package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAdmissionWindowFollowsTheAdmissionRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var window admissionWindow
		var startedCount, canceledCount atomic.Int64
		ctx, cancel := context.WithCancel(t.Context())
		for range 10 {
			go func() {
				if err := window.acquireRows(ctx, maxRoundRows); err == nil {
					startedCount.Add(1)
				} else if errors.Is(err, context.Canceled) {
					canceledCount.Add(1)
				}
			}()
		}
		expectStartedCount := func(expected int64) {
			t.Helper()
			if synctest.Wait(); startedCount.Load() != expected {
				t.Errorf("%d rounds have started, expected %d", startedCount.Load(), expected)
			}
		}
		expectStartedCount(2)
		window.recordAdmission(2 * maxRoundRows)
		window.addRows(-2 * maxRoundRows)
		expectStartedCount(2 + 4)
		time.Sleep(time.Minute)
		window.addRows(-4 * maxRoundRows)
		expectStartedCount(2 + 4 + 2)
		cancel()
		if synctest.Wait(); canceledCount.Load() != 2 || window.rowCount != 2*maxRoundRows || window.getQueueingDelay() != 0 {
			t.Errorf("%d rounds were canceled and %d rows remain, expected 2 and %d", canceledCount.Load(), window.rowCount, 2*maxRoundRows)
		}
	})
}
