package client

import (
	"context"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

// feedPrefetcher requests the next page of a backlog before the previous one is verified, so that node and client work at once.
// It holds at most one page.
type feedPrefetcher struct {
	pending atomic.Pointer[prefetchedPage]
}

// prefetchedPage is one request in the background. Closing done publishes response, which is nil after an error.
type prefetchedPage struct {
	node     *node
	request  *zuvarov1.ReadFeedRequest
	done     chan struct{}
	response *zuvarov1.ReadFeedResponse
}

type feedCall func(context.Context, *zuvarov1.ReadFeedRequest) (*zuvarov1.ReadFeedResponse, error)

// wrapCall adds prefetching to call, which asks n. lifetime ends a request in the background.
func (f *feedPrefetcher) wrapCall(lifetime context.Context, n *node, call feedCall) feedCall {
	return func(ctx context.Context, request *zuvarov1.ReadFeedRequest) (response *zuvarov1.ReadFeedResponse, err error) {
		if response = f.takePage(ctx, n, request); response == nil {
			response, err = call(ctx, request)
		}
		if err == nil && hasBacklog(request, response) {
			page := &prefetchedPage{node: n, request: proto.CloneOf(request), done: make(chan struct{})}
			page.request.Cursor = response.GetNextCursor()
			f.pending.Store(page)
			go func() {
				defer close(page.done)
				ctx, cancel := context.WithTimeout(lifetime, targetPageTime)
				defer cancel()
				page.response, _ = call(ctx, page.request) // The call that needs the page asks again.
			}()
		}
		return response, err
	}
}

// takePage returns the prefetched answer of n to request if it has entries, and otherwise nil.
func (f *feedPrefetcher) takePage(ctx context.Context, n *node, request *zuvarov1.ReadFeedRequest) *zuvarov1.ReadFeedResponse {
	page := f.pending.Load()
	if page == nil || page.node != n || !proto.Equal(page.request, request) || !f.pending.CompareAndSwap(page, nil) {
		return nil
	}
	select {
	case <-page.done:
	case <-ctx.Done():
		return nil
	}
	if len(page.response.GetFeedBlocks()) == 0 {
		return nil
	}
	page.response.IsCurrent = false // The node said so before this call began.
	return page.response
}

// hasBacklog requires the largest page size. A default page reaches it only on a fast link, where a further download delays nothing.
func hasBacklog(request *zuvarov1.ReadFeedRequest, response *zuvarov1.ReadFeedResponse) bool {
	outcomeCount := 0
	for _, block := range response.GetFeedBlocks() {
		outcomeCount += len(block.GetOutcomes())
	}
	return request.GetPageSize() == zuvarov1.MaxPageSize && outcomeCount >= zuvarov1.MaxPageSize/2 && !response.GetIsCurrent()
}
