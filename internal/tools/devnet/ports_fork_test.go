package devnet

import (
	"context"
	"os/exec"
	"sync"
	"testing"
)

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
