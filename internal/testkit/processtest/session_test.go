package processtest

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
)

// A node in the session of "go test" gets too little processor time to follow the other nodes on a machine with two cores.
func TestCommandHasItsOwnSession(t *testing.T) {
	command := devnettest.NewCommand(t, "--help")
	requireNoError(t, command.Start())
	sessionID, err := unix.Getsid(command.Process.Pid)
	requireNoError(t, command.Wait())
	if err != nil || sessionID != command.Process.Pid {
		t.Errorf("the session ID is %d with error %v, expected the process ID %d", sessionID, err, command.Process.Pid)
	}
}
