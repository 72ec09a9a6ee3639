package devnet

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestBatchSchedulingIsSetAndRestored(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if attributes, err := unix.SchedGetAttr(0, 0); err != nil || attributes.Policy != unix.SCHED_NORMAL {
		t.Skipf("scheduling attributes are %+v (%v), expected SCHED_NORMAL", attributes, err)
	}
	requirePolicy := func(expected uint32) {
		if attributes, err := unix.SchedGetAttr(0, 0); err != nil || attributes.Policy != expected {
			t.Errorf("scheduling attributes are %+v (%v), expected policy %d", attributes, err, expected)
		}
	}
	restore := setBatchScheduling()
	requirePolicy(unix.SCHED_BATCH)
	restore()
	requirePolicy(unix.SCHED_NORMAL)
}
