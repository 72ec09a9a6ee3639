package api

import (
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
)

func TestHandshakeFloodDelaysNoOtherCallerOfItsAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const floodCount = 400
		arbiter := newShares(ServerConfig{Logger: slog.New(slog.DiscardHandler)})
		runHandshake := func(number int) {
			c := &connection{shares: arbiter, address: "127.0.0.1/32", name: fmt.Sprint(number), lifetime: t.Context(), tenant: anonymousTenant}
			if err := c.chargeWork(handshakeCost); err != nil {
				t.Error(err)
			}
		}
		var flood sync.WaitGroup
		defer flood.Wait()
		for number := range floodCount {
			flood.Go(func() { runHandshake(number) })
		}
		synctest.Wait()
		startTime := time.Now()
		var violation error
		if runHandshake(floodCount); time.Since(startTime) > 10*handshakeCost {
			violation = fmt.Errorf("a handshake waited %s behind %d others", time.Since(startTime), floodCount)
		}
		knownissue.ExpectFailure(t, "resources-not-shared-by-firm", violation)
	})
}
