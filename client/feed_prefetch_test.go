package client

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

func TestPrefetchedFeedPageAnswersOnlyItsRequestAndIsNeverCurrent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var prefetcher feedPrefetcher
		var callCount atomic.Int64
		// Height h has a full page, and the chain ends at height 3.
		call := prefetcher.wrapCall(t.Context(), new(node), func(_ context.Context, request *zuvarov1.ReadFeedRequest) (*zuvarov1.ReadFeedResponse, error) {
			callCount.Add(1)
			height := request.GetCursor().GetHeight()
			if height > 3 {
				return &zuvarov1.ReadFeedResponse{NextCursor: request.GetCursor(), IsCurrent: true}, nil
			}
			return &zuvarov1.ReadFeedResponse{
				FeedBlocks: []*zuvarov1.FeedBlock{{Outcomes: make([][]byte, zuvarov1.MaxPageSize)}}, NextCursor: &zuvarov1.Position{Height: height + 1}, IsCurrent: height == 3,
			}, nil
		})
		for index, step := range []struct {
			height, nextHeight uint64
			isCurrent          bool
			callCount          int64
		}{{1, 2, false, 2}, {1, 2, false, 4}, {2, 3, false, 5}, {3, 4, false, 6}, {4, 4, true, 7}} {
			response, err := call(t.Context(), &zuvarov1.ReadFeedRequest{Cursor: &zuvarov1.Position{Height: step.height}, PageSize: zuvarov1.MaxPageSize})
			synctest.Wait()
			if err != nil || response.GetNextCursor().GetHeight() != step.nextHeight || response.GetIsCurrent() != step.isCurrent || callCount.Load() != step.callCount {
				t.Errorf("step %d has the cursor %v and is_current = %t after %d calls (error: %v), expected %+v",
					index, response.GetNextCursor(), response.GetIsCurrent(), callCount.Load(), err, step)
			}
		}
	})
}
