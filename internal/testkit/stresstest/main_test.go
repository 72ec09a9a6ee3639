package stresstest

import (
	"errors"
	"os"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/scenario"
)

const (
	validatorNiceValue = 10
	// autogroupWriteInterval is the kernel's rate limit for unprivileged writes to any autogroup.
	autogroupWriteInterval = 100 * time.Millisecond
)

// TestMain lets the test binary serve as the validators' executable.
func TestMain(m *testing.M) {
	if !scenario.IsNodeProcess() {
		m.Run()
		return
	}
	go lowerSchedulingPriority()
	if scenario.RunNodeProcess() != nil {
		os.Exit(1)
	}
}

// lowerSchedulingPriority makes a validator yield the CPU to the test process, which runs every client and proxy.
// At equal priority that process gets a sixth of saturated cores, and the backlog of its open-loop load grows.
// A failure only makes the test slower.
func lowerSchedulingPriority() {
	// The validator leads its own process group, which selects all of its threads.
	_ = syscall.Setpriority(syscall.PRIO_PGRP, 0, validatorNiceValue)
	// It also leads its own session. Linux with autogroups compares sessions by a separate nice value.
	for errors.Is(os.WriteFile("/proc/self/autogroup", []byte(strconv.Itoa(validatorNiceValue)), 0), syscall.EAGAIN) {
		time.Sleep(autogroupWriteInterval)
	}
}
