package devnet

import (
	"context"
	"os/exec"
	"sync"
	"testing"
)

func TestReservedPortsStayFreeAndCannotBeReservedAgain(t *testing.T) {
	const portCount = portsPerBlock + 1
	basePort, err := ReservePorts(portCount)
	if err != nil {
		t.Fatal(err)
	}
	if err := checkPortsAreFree(basePort, portCount); err != nil {
		t.Errorf("a node cannot listen on a reserved port: %v", err)
	}
	for _, port := range []int{basePort, basePort + portsPerBlock} {
		if reserveRange(port, 1) == nil {
			t.Errorf("port %d was reserved twice", port)
		}
	}
	if _, err := ReservePorts(firstEphemeralPort); err == nil {
		t.Errorf("%d ports were reserved, expected an error", firstEphemeralPort)
	}
}

func TestPortCheckLeavesNoListenerInAStartingProcess(t *testing.T) {
	basePort, err := ReservePorts(portsPerBlock)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var starters sync.WaitGroup
	defer starters.Wait()
	defer cancel()
	for range 4 {
		starters.Go(func() {
			for ctx.Err() == nil {
				_ = exec.CommandContext(ctx, "true").Run()
			}
		})
	}
	for range 300 {
		if err := checkPortsAreFree(basePort, portsPerBlock); err != nil {
			t.Fatal(err)
		}
	}
}
