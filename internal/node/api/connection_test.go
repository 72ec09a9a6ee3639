package api

import (
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// measureHandshakeDelay returns the time that a handshake from address waits behind floodCount from 127.0.0.1.
func measureHandshakeDelay(t *testing.T, address string, floodCount int) (delay time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		arbiter := newShares(ServerConfig{Logger: slog.New(slog.DiscardHandler)})
		runHandshake := func(address string, number int) {
			c := &connection{shares: arbiter, address: address, name: fmt.Sprint(number), lifetime: t.Context(), tenant: anonymousTenant}
			if err := c.chargeWork(handshakeCost); err != nil {
				t.Error(err)
			}
		}
		var flood sync.WaitGroup
		defer flood.Wait()
		for number := range floodCount {
			flood.Go(func() { runHandshake("127.0.0.1/32", number) })
		}
		synctest.Wait()
		startTime := time.Now()
		runHandshake(address, floodCount)
		delay = time.Since(startTime)
	})
	return delay
}

func TestHandshakeFloodDelaysNoOtherAddress(t *testing.T) {
	for _, floodCount := range []int{400, maxConnections - 1} {
		if delay := measureHandshakeDelay(t, "127.0.0.2/32", floodCount); delay > 10*time.Millisecond {
			t.Errorf("a handshake waited %s behind %d of another address, expected at most 10ms", delay, floodCount)
		}
		if delay := measureHandshakeDelay(t, "127.0.0.1/32", floodCount); delay > time.Duration(floodCount)*time.Millisecond {
			t.Errorf("a handshake waited %s behind %d of its address, expected at most 1ms for each", delay, floodCount)
		}
	}
}
