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

func TestOnlyASocketThatSendsNothingIsStalled(t *testing.T) {
	var kernel kernelQueue
	// After an idle minute, the socket sends one byte in each half of maxUnsentTime.
	now := time.Minute
	for sentBytes := range 10 {
		now += maxUnsentTime / 2
		if kernel.addSample(now, 1000, 1000-sentBytes, time.Minute); kernel.isStalled() {
			t.Fatalf("the socket is stalled after it has sent %d bytes", sentBytes)
		}
	}
	if kernel.addSample(now+maxUnsentTime, 1000, 991, time.Minute); !kernel.isStalled() {
		t.Errorf("the socket is not stalled after %v without progress", maxUnsentTime)
	}
}
