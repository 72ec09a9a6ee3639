package api

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// maxQueueingDelay is the longest wait for a slot. A caller that waits longer resends, which adds to the load.
	maxQueueingDelay = time.Second
	// minWorkSlots lets other calls proceed on a small machine while some read the disk.
	minWorkSlots = 4
)

// workQueue runs a few calls at a time in order of arrival, and sheds the excess before any work is spent on it.
type workQueue struct {
	name  string
	slots *semaphore.Weighted
}

func newWorkQueue(name string) *workQueue {
	return &workQueue{name: name, slots: semaphore.NewWeighted(int64(max(minWorkSlots, runtime.GOMAXPROCS(0))))}
}

// runWork returns the error of work, or codeOverloaded without calling it.
func (q *workQueue) runWork(ctx context.Context, work func() error) error {
	if !q.slots.TryAcquire(1) {
		startTime := time.Now()
		ctx, cancel := context.WithTimeout(ctx, maxQueueingDelay)
		defer cancel()
		if q.slots.Acquire(ctx, 1) != nil {
			return newError(codeOverloaded, "%s did not start within %v", q.name, time.Since(startTime).Round(time.Millisecond))
		}
	}
	defer q.slots.Release(1)
	return work()
}
