package main

// After each wake-up of an idle process, the Go runtime's monitor thread takes 50 sleeps of 20 us. In a virtual
// machine their timer interrupts and context switches cost a tenth of a validator's CPU. A timer slack of 1 ms,
// the resolution of Go's own timers, removes most of them; see journal/baseline.md. Threads inherit the
// slack, so it must be set before the runtime starts. A value other than the kernel's default is the operator's.

/*
#include <sys/prctl.h>

__attribute__((constructor)) static void setTimerSlack(void) {
	const long defaultSlackNs = 50000, slackNs = 1000000;
	if (prctl(PR_GET_TIMERSLACK) == defaultSlackNs) {
		prctl(PR_SET_TIMERSLACK, slackNs);
	}
}
*/
import "C"
