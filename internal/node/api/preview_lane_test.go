package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/fairshare"
)

func TestLongPreviewDelaysOnlyItsOwnFirm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		arbiter, startTime := fairshare.New(newShareConfig(4, 1024)), time.Now()
		runPreview := func(firm string) (delay time.Duration) {
			turn, err := arbiter.OpenAccount(fairshare.Tenant{Name: firm}, "address", "connection").WaitForTurn(t.Context(), previewLane, 0, false)
			if err != nil {
				t.Fatal(err)
			}
			defer turn.End(0)
			delay = time.Since(startTime)
			time.Sleep(time.Second)
			return delay
		}
		runPreview("busy")
		if delay := runPreview("other"); delay != 2*time.Second {
			t.Errorf("the preview of another firm starts after %v, expected 2s", delay)
		}
		if delay := runPreview("busy"); delay != 50*time.Second {
			t.Errorf("the next preview of the same firm starts after %v, expected 50s", delay)
		}
	})
}
