package p2p

import (
	"testing"
	"time"
)

// The socket sends 100 bytes in each interval, and has a backlog of 50 intervals until the writes end.
func TestWaitInTheKernelDoesNotRestartWithEachMark(t *testing.T) {
	var kernel kernelQueue
	for step := range 200 {
		now, writtenBytes := time.Duration(step)*kernelReadInterval, 100*(50+min(step, 150))
		kernel.addSample(now, int64(writtenBytes), writtenBytes-100*step, now)
		if waitTime := kernel.getWaitTime(now); step >= 50 && waitTime < 49*kernelReadInterval {
			t.Fatalf("the wait is %v at step %d, expected about %v", waitTime, step, 50*kernelReadInterval)
		}
	}
	if kernel.addSample(200*kernelReadInterval, 20_000, 0, 0); kernel.getWaitTime(time.Minute) != 0 {
		t.Error("an empty socket has a wait")
	}
}
