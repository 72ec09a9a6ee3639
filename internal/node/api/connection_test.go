package api

import (
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestHandshakeFloodDelaysNoOtherAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const floodCount = 400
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
		if runHandshake("127.0.0.2/32", floodCount); time.Since(startTime) > 10*handshakeCost {
			t.Errorf("a handshake waited %s behind %d others", time.Since(startTime), floodCount)
		}
	})
}
