package client

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestWaitingRowIsNotStartedShortlyBeforeItsDeadline(t *testing.T) {
	const timeout, rowCount = 20 * time.Second, 100
	for releaseDelay, expectedStartedCount := range map[time.Duration]int{14 * time.Second: rowCount, 16 * time.Second: 0} {
		synctest.Test(t, func(t *testing.T) {
			queue, startedCount, failedCount := newFirmQueue(nil, new(uplink), 1), 0, 0
			d := &dispatcher{
				lifetime: t.Context(), options: &Options{MaxBatch: rowCount, Timeout: timeout}, queues: []*firmQueue{queue},
				getLinger: func() (delay, burstDelay time.Duration) { return time.Millisecond, 0 },
				startJob:  func(entries []*entry, _ jobKind) { startedCount += len(entries) },
				failEntries: func(entries []*entry, cause error) {
					if errors.Is(cause, ErrTimeout) {
						failedCount += len(entries)
					}
				},
			}
			queue.commits.activeWork.Store(defaultWindowWork)
			for range rowCount {
				if err := d.addEntry(&entry{rows: make([]row, 1), queue: queue}); err != nil {
					t.Fatal(err)
				}
			}
			time.Sleep(releaseDelay)
			queue.commits.activeWork.Store(0)
			time.Sleep(timeout - releaseDelay)
			if synctest.Wait(); startedCount != expectedStartedCount || startedCount+failedCount != rowCount {
				t.Errorf("after %s, %d rows started and %d timed out, expected %d of %d to start", releaseDelay, startedCount, failedCount, expectedStartedCount, rowCount)
			}
		})
	}
}

func TestOneNodeCannotLowerTheWindowThatAnotherNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window, first, second := &newFirmQueue(nil, nil, 1).commits, new(node), new(node)
		expectLimit := func(n *node, claim types.Work, expected int64) {
			t.Helper()
			if window.recordClaim(n, claim); window.getLimit() != expected {
				t.Errorf("after a claim of %d the limit is %d, expected %d", claim, window.getLimit(), expected)
			}
		}
		expectLimit(first, 1<<64-1, maxWindowWork*5/4)
		expectLimit(first, 4000, 5000)
		expectLimit(second, 0, 5000)
		time.Sleep(2 * windowClaimLifetime)
		expectLimit(second, 0, minWindowWork)
	})
}

func TestSignedBatchesWaitAfterTheWindowHasShrunk(t *testing.T) {
	queue := newFirmQueue(nil, nil, 1)
	queue.commits.recordClaim(new(node), 800)
	var batches []*outgoingBatch
	for range 10 {
		batches = append(batches, &outgoingBatch{entries: []*entry{{queue: queue}}, work: 400})
	}
	batches[0].setAttempt(new(attempt))
	if count := len(queue.commits.selectFittingBatches(batches[1:])); count != 2 {
		t.Errorf("%d batches may be sent, expected 2", count)
	}
	if batches[0].setAttempt(nil); queue.commits.sentWork.Load() != 0 {
		t.Errorf("sentWork is %d without an attempt", queue.commits.sentWork.Load())
	}
}

// newCountingDispatcher returns a dispatcher with two queues and a linger of an hour, which counts the entries that it starts.
func newCountingDispatcher(t *testing.T, startedCount *int) *dispatcher {
	return &dispatcher{
		lifetime: t.Context(), options: &Options{MaxBatch: 1, Timeout: time.Minute},
		queues:    []*firmQueue{newFirmQueue(nil, new(uplink), 1), newFirmQueue(nil, new(uplink), 1)},
		getLinger: func() (delay, burstDelay time.Duration) { return time.Hour, time.Hour },
		startJob:  func(entries []*entry, _ jobKind) { *startedCount += len(entries) },
	}
}

func TestRowThatIsAddedDuringAFlushDoesNotLinger(t *testing.T) {
	startedCount := 0
	d := newCountingDispatcher(t, &startedCount)
	resume := d.suspendLinger()
	_ = d.addEntry(&entry{rows: make([]row, 1), queue: d.queues[0]})
	resume()
	if _ = d.addEntry(&entry{rows: make([]row, 1), queue: d.queues[0]}); startedCount != 1 {
		t.Errorf("%d rows have started, expected only the first", startedCount)
	}
	d.endLinger()
}

func TestRowsOfABusyFirmDoNotEndTheLingerOfAnother(t *testing.T) {
	startedCount := 0
	d := newCountingDispatcher(t, &startedCount)
	d.queues[1].uploads.limit = 1 << 20
	for index := range 1 + maxJobBatches {
		_ = d.addEntry(&entry{rows: make([]row, 1), queue: d.queues[min(index, 1)]})
	}
	if startedCount != maxJobBatches || len(d.queues[0].lingering) != 1 {
		t.Errorf("%d rows have started and %d of the quiet firm linger, expected %d and 1", startedCount, len(d.queues[0].lingering), maxJobBatches)
	}
	d.endLinger()
}

func TestBusyFirmLingersUntilItsRowsFillAnInitialWindow(t *testing.T) {
	for name, testCase := range map[string]struct {
		rowSpacing, burstDelay time.Duration
		expectedCount          int
	}{
		"the rows fill the window":     {rowSpacing: time.Millisecond, burstDelay: minBurstDelay, expectedCount: burstRowCount},
		"they fill it before the time": {rowSpacing: minBurstDelay / 1000, burstDelay: minBurstDelay, expectedCount: 1001},
		"the chain is behind":          {rowSpacing: time.Millisecond, burstDelay: 500 * time.Millisecond, expectedCount: 501},
	} {
		synctest.Test(t, func(t *testing.T) {
			startedCount := 0
			d := newCountingDispatcher(t, &startedCount)
			d.options.MaxBatch, d.queues[0].uploads.limit = 50, 1<<20
			d.getLinger = func() (delay, burstDelay time.Duration) { return time.Hour, testCase.burstDelay }
			for startedCount == 0 {
				_ = d.addEntry(&entry{rows: make([]row, 1), queue: d.queues[0]})
				time.Sleep(testCase.rowSpacing)
			}
			if d.endLinger(); startedCount != testCase.expectedCount {
				t.Errorf("%s: the first job has %d rows, expected %d", name, startedCount, testCase.expectedCount)
			}
		})
	}
}
