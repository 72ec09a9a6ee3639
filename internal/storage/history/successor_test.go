package history

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestNextCommitStandsInOnlyAfterTheConfirmWasAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := newTestChain(t)
		running := chain.newHistory(0)
		running.HandleCommit(chain.commitBlock(t), types.Certificate{})
		running.FindConfirm(1)
		// A stall does not count as waiting, because nobody can sign then.
		time.Sleep(time.Minute)
		next := chain.commitBlock(t)
		running.HandleCommit(next, types.Certificate{})

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for _, test := range []struct {
			history      *History
			expectedWait time.Duration
		}{{running, newHeightConfirmTimeout}, {chain.newHistory(0), unansweredRequestCount * time.Second}} {
			startTime, requestCount := time.Now(), chain.requestCount.Load()
			confirmation, err := test.history.WaitForConfirmation(ctx, 1)
			if err != nil || confirmation.GetLastCommit().Header != next.Block.Header {
				t.Fatalf("WaitForConfirmation = %+v, %v, expected the header of height 2 as the successor", confirmation, err)
			}
			if elapsed := time.Since(startTime); elapsed != test.expectedWait || chain.requestCount.Load() < requestCount+unansweredRequestCount {
				t.Errorf("it returned after %v and %d requests, expected %v", elapsed, chain.requestCount.Load()-requestCount, test.expectedWait)
			}
		}
	})
}
