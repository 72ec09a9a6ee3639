package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestAdmittedRowsOccupyTheWindowAgainWhenTheirReceiptsAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{genesis: &types.Genesis{Parameters: types.NewDefaultParameters()}, chain: newChainTracker(nil, nil), pool: new(nodePool)}
		batch := &outgoingBatch{entries: []*entry{{rows: make([]row, 3)}}, rowCount: 3}
		batch.attempt = &attempt{node: new(node), batches: []*outgoingBatch{batch}, startTime: time.Now(), hasAnswered: true}
		d := &delivery{job: &job{Client: c}, batches: batch.attempt.batches, attempts: []*attempt{batch.attempt}}
		for _, expected := range []int{0, 3} {
			time.Sleep(c.getReceiptTimeout())
			if d.abandonStalledAttempts(); c.window.rowCount != expected {
				t.Errorf("the window holds %d rows, expected %d", c.window.rowCount, expected)
			}
		}
		if d.markDone(batch); c.window.rowCount != 0 {
			t.Errorf("the window holds %d rows after the receipt, expected 0", c.window.rowCount)
		}
	})
}

func TestAdmissionWindowFollowsTheAdmissionRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := admissionWindow{idleRowCount: minWindowRows}
		var startedCount, canceledCount atomic.Int64
		ctx, cancel := context.WithCancel(t.Context())
		for range 10 {
			go func() {
				if err := window.acquireRows(ctx, maxJobRows); err == nil {
					startedCount.Add(1)
				} else if errors.Is(err, context.Canceled) {
					canceledCount.Add(1)
				}
			}()
		}
		expectStartedCount := func(expected int64) {
			t.Helper()
			if synctest.Wait(); startedCount.Load() != expected {
				t.Errorf("%d jobs have started, expected %d", startedCount.Load(), expected)
			}
		}
		expectStartedCount(2)
		window.recordAdmission(2 * maxJobRows)
		window.addRows(-2 * maxJobRows)
		expectStartedCount(2 + 4)
		time.Sleep(time.Minute)
		window.addRows(-4 * maxJobRows)
		expectStartedCount(2 + 4 + 2)
		cancel()
		if synctest.Wait(); canceledCount.Load() != 2 || window.rowCount != 2*maxJobRows {
			t.Errorf("%d jobs were canceled and %d rows remain, expected 2 and %d", canceledCount.Load(), window.rowCount, 2*maxJobRows)
		}
	})
}
