package client

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestReceiptRequestsKeepEachHeightAtOneNode(t *testing.T) {
	const nodeCount, heightCount = 3, 100
	var rows []*row
	for index := range 5000 {
		// Half of the rows are in one block.
		rows = append(rows, &row{firstUse: types.Position{Height: types.Height(1 + index%2*(index/2%heightCount)), Index: uint32(index)}})
	}
	requests := splitReceiptRequests(slices.Clone(rows), nodeCount)
	for _, request := range requests {
		heights := map[types.Height]bool{}
		for _, r := range request {
			if heights[r.firstUse.Height] = true; r.firstUse.Height%nodeCount != request[0].firstUse.Height%nodeCount {
				t.Fatalf("heights %d and %d share a request", r.firstUse.Height, request[0].firstUse.Height)
			}
		}
		if len(request) > maxReceiptRequestRows || len(heights) > maxReceiptRequestHeights {
			t.Errorf("a request has %d rows of %d heights", len(request), len(heights))
		}
	}
	if rowCount := len(slices.Concat(requests...)); rowCount != len(rows) || len(requests) > 12 {
		t.Errorf("%d requests have %d rows, expected at most 12 with %d", len(requests), rowCount, len(rows))
	}
}

func TestSlowReceiptRequestGoesToOneFurtherNodeASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := &nodePool{minHedgeDelay: 100 * time.Millisecond}
		for range 40 {
			pool.nodes = append(pool.nodes, new(node))
		}
		c, askedCount := &Client{pool: pool}, atomic.Int64{}
		lookup := c.newReceiptRequest(&firm{trustedNodes: pool.nodes}, []*row{{firstUse: types.Position{Height: 1}}})
		lookup.send = func(ctx context.Context, _ *node) ([]Result, error) {
			askedCount.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if _, err := lookup.runPass(ctx, pool); err == nil || askedCount.Load() != 3 {
			t.Errorf("%d silent nodes were asked in 3 s with the result %v, expected 3 and an error", askedCount.Load(), err)
		}
	})
}
