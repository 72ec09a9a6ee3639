package node

import (
	"context"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
)

const (
	loadSampleInterval = 250 * time.Millisecond
	// A sample above maxBackgroundLoad halves the spare share, and any other raises it by one of spareShareSteps.
	maxBackgroundLoad = 0.85
	spareShareSteps   = 8
	spareShareScale   = 1 << 10
	// systemSampleCount samples after a transfer include the other processes, which costs 0.3 ms each on 32 cores.
	systemSampleCount = 20
)

// spareCapacity decides how much of its rates the transfer of history may use. It is safe for concurrent use.
type spareCapacity struct {
	// scaledShare is in units of 1/spareShareScale.
	scaledShare atomic.Int64
	// remainingSystemSamples is reset by each transfer.
	remainingSystemSamples atomic.Int64
	// isCongested, once set, reports whether the payments that this node admits commit late.
	isCongested atomic.Pointer[func() bool]
}

func (c *spareCapacity) getShare() float64 { return float64(c.scaledShare.Load()) / spareShareScale }

// useShare is getShare for a transfer.
func (c *spareCapacity) useShare() float64 {
	c.remainingSystemSamples.Store(systemSampleCount)
	return c.getShare()
}

func (c *spareCapacity) observeLoad(load float64) {
	if isCongested := c.isCongested.Load(); load > maxBackgroundLoad || (isCongested != nil && (*isCongested)()) {
		c.scaledShare.Store(c.scaledShare.Load() / 2)
	} else {
		c.scaledShare.Store(min(c.scaledShare.Load()+spareShareScale/spareShareSteps, spareShareScale))
	}
}

// followLoad samples the processors until ctx ends. The load is the higher of the process's use of its own limit, and, during
// a transfer, the use of its processors by all processes.
func (c *spareCapacity) followLoad(ctx context.Context) {
	for previous := readProcessorTimes(); wait.ForDelay(ctx, loadSampleInterval) == nil; {
		current := readProcessorTimes()
		if c.remainingSystemSamples.Add(-1) >= 0 {
			current.idleSeconds, current.totalSeconds = readSystemTimes()
		}
		load := (current.processTime - previous.processTime).Seconds() / current.sampleTime.Sub(previous.sampleTime).Seconds() / float64(runtime.GOMAXPROCS(0))
		if totalSeconds := current.totalSeconds - previous.totalSeconds; totalSeconds > 0 && previous.totalSeconds > 0 {
			load = max(load, 1-(current.idleSeconds-previous.idleSeconds)/totalSeconds)
		}
		c.observeLoad(load)
		previous = current
	}
}

type processorTimes struct {
	sampleTime  time.Time
	processTime time.Duration
	// idleSeconds and totalSeconds are summed over the processors that the process may use. Both are 0 if that is unknown.
	idleSeconds, totalSeconds float64
}

func readProcessorTimes() processorTimes {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return processorTimes{sampleTime: time.Now(), processTime: time.Duration(usage.Utime.Nano() + usage.Stime.Nano())}
}
