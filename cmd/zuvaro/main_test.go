package main

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
)

func TestCrashDoesNotExitWithTheStatusOfARefusal(t *testing.T) {
	const childVariable = "ZUVARO_TEST_CRASH_CHILD"
	if os.Getenv(childVariable) != "" {
		abortOnCrash()
		go func() { panic("injected") }()
		select {}
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1", "GOTRACEBACK=")
	err := child.Run()
	if status := child.ProcessState.Sys().(syscall.WaitStatus); status.Signal() != syscall.SIGABRT {
		t.Errorf("the child ended with %v, expected SIGABRT", err)
	}
}
