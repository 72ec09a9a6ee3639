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
