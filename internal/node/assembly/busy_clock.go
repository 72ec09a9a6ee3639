package assembly

import (
	"sync/atomic"
	"time"
)

// busyClock sums the time in which the assembler has any work in progress, waits for a processor included.
type busyClock struct {
	workCount int
	// since is the last change of workCount.
	since time.Duration
	total atomic.Int64
}

func (c *busyClock) addWork(now time.Duration, count int) {
	if c.workCount > 0 {
		c.total.Add(int64(now - c.since))
	}
	c.workCount, c.since = c.workCount+count, now
}

// startWork and endWork run on the loop.
func (a *Assembler) startWork() (endWork func()) {
	a.busy.addWork(a.config.Loop.GetMonotonicTime(), 1)
	return func() { a.busy.addWork(a.config.Loop.GetMonotonicTime(), -1) }
}

// GetBusyTime returns how long the assembler has verified and executed since its start. It does not use the loop.
func (a *Assembler) GetBusyTime() time.Duration { return time.Duration(a.busy.total.Load()) }
