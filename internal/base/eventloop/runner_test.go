package eventloop

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestTasksRunInOrderAndCanceledTimersDoNot(t *testing.T) {
	runner, done := NewRunner(), make(chan struct{})
	var order []int
	runner.Post(func() {
		cancel := runner.PostAfter(0, func() { order = append(order, -1) })
		time.Sleep(10 * time.Millisecond)
		cancel()
		order = append(order, 1)
		runner.RunInBackground(func() {}, func() { order = append(order, 3); close(done) })
	})
	runner.Post(func() { order = append(order, 2) })
	runner.Start()
	<-done
	runner.Stop()
	if !slices.Equal(order, []int{1, 2, 3}) {
		t.Errorf("order is %v", order)
	}
}

func TestOnlyPeerWorkIsDroppedFromAFullQueue(t *testing.T) {
	runner, done := NewRunner(), make(chan struct{})
	acceptedCount := 0
	for runner.TryPost(func() {}) {
		acceptedCount++
	}
	runner.Post(func() { close(done) })
	runner.Start()
	<-done
	runner.Stop()
	if acceptedCount != maxQueuedTasks || runner.TryPost(func() {}) {
		t.Errorf("%d tasks were accepted, or one is accepted after Stop", acceptedCount)
	}
}

func TestBackgroundJobsNeverWaitForEachOtherAndStopEndsTheirGoroutines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runner, doneCount := NewRunner(), 0
		runner.Start()
		for round := 1; round <= 3; round++ {
			for range 2 * maxIdleWorkers {
				runner.RunInBackground(func() { time.Sleep(time.Second) }, func() { doneCount++ })
			}
			time.Sleep(time.Second)
			if synctest.Wait(); doneCount != 2*maxIdleWorkers*round || len(runner.idleWorkers) != maxIdleWorkers {
				t.Errorf("round %d: %d jobs are done and %d workers idle", round, doneCount, len(runner.idleWorkers))
			}
		}
		runner.RunInBackground(func() { time.Sleep(time.Second) }, nil)
		runner.Stop()
	})
}
