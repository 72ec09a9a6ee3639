package devnet

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// setBatchScheduling gives the processes that this goroutine starts the policy SCHED_BATCH, until it calls
// restore. Their threads then preempt no other process when they wake. It does nothing if the kernel refuses.
func setBatchScheduling() (restore func()) {
	runtime.LockOSThread()
	original, err := unix.SchedGetAttr(0, 0)
	if err != nil || original.Policy != unix.SCHED_NORMAL {
		return runtime.UnlockOSThread
	}
	setPolicy := func(policy uint32) { _ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: policy, Nice: original.Nice}, 0) }
	setPolicy(unix.SCHED_BATCH)
	return func() {
		setPolicy(unix.SCHED_NORMAL)
		runtime.UnlockOSThread()
	}
}
