package main

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestThreadsDoNotKeepTheDefaultTimerSlack(t *testing.T) {
	const defaultSlackNs = 50_000
	slackNs, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	if err != nil {
		t.Skipf("the kernel does not report the timer slack: %v", err)
	}
	if slackNs == defaultSlackNs {
		t.Errorf("timer slack is the kernel's default of %d ns", slackNs)
	}
}
