package history

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestNextCommitDoesNotStandInWhileTheConfirmCanBeCollected(t *testing.T) {
	for name, test := range map[string]struct {
		changeView    func(*schedule.View)
		expectedError error
	}{
		"same validators":  {func(*schedule.View) {}, ErrBehind},
		"other validators": {func(view *schedule.View) { view.Context.ValidatorsHash[0]++ }, nil},
		"prunable height":  {func(view *schedule.View) { view.Context.Height = types.Height(view.Parameters.ReferenceWindow) + 2 }, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			chain := newTestChain(t)
			running := chain.newHistory(0)
			for range 2 {
				running.HandleCommit(chain.commitBlock(t), types.Certificate{})
			}
			view := &schedule.View{Context: chain.state.GetView().Context, Parameters: chain.state.GetView().Parameters}
			test.changeView(view)
			for _, history := range []*History{running, chain.newHistory(0)} {
				history.config.GetView = func() *schedule.View { return view }
				ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
				if _, err := history.WaitForConfirmation(ctx, 1); !errors.Is(err, test.expectedError) {
					t.Errorf("%s: WaitForConfirmation returned %v, expected %v", name, err, test.expectedError)
				}
				cancel()
			}
		})
	}
}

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

func TestNextCommitDoesNotStandInBeforeTheFirstRequestsAreUnanswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := newTestChain(t)
		history := chain.newHistory(0)
		for range 2 {
			history.HandleCommit(chain.commitBlock(t), types.Certificate{})
		}
		time.Sleep(time.Minute)
		// A second reader calls this while the first still reads the store.
		if history.FindSuccessor(1) != nil {
			t.Error("the next commit stands in although the store has not been read")
		}
		time.AfterFunc(time.Second/2, func() { history.HandleConfirm(1, types.Aggregate{}) })
		if confirmation, err := history.WaitForConfirmation(t.Context(), 1); err != nil || confirmation.Successor != nil {
			t.Errorf("WaitForConfirmation = %+v, %v, expected the certificate that answers its request", confirmation, err)
		}
	})
}

func TestTimeWithoutTheBlockDoesNotCountAsAWaitForItsConfirm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := newTestChain(t)
		history := New(Config{Store: chain, Height: 2, RequestConfirm: func(types.Height) {}})
		history.FindConfirm(1)
		time.Sleep(time.Minute)
		history.FindConfirm(1)
		// The blocks arrive as by backfill, without a call of HandleCommit or HandleConfirm.
		chain.commitBlock(t)
		chain.commitBlock(t)
		if history.FindSuccessor(1) != nil {
			t.Error("the next commit stands in as soon as the block has arrived")
		}
		time.Sleep(time.Minute)
		history.FindConfirm(1)
		appendErr := chain.AppendConfirm(1, testConfirm)
		confirmation, err := history.WaitForConfirmation(t.Context(), 1)
		if err = errors.Join(appendErr, err); err != nil || confirmation.Successor != nil {
			t.Errorf("WaitForConfirmation returned error %v or the next commit, expected the stored certificate", err)
		}
	})
}
