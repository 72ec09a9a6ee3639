package client

import (
	"context"
	"iter"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxReceiptRequestRows keeps a GetReceipts response near one megabyte.
	maxReceiptRequestRows = 1024
	// maxReceiptRequestBlocks bounds the work of one request, which a timeout would discard: the node reads each
	// block, and the client verifies it. The blocks of all requests in flight fit in maxCachedBlocks.
	maxReceiptRequestBlocks = 32
	// maxReceiptRequests bounds the GetReceipts requests in flight, which read a node's disk.
	maxReceiptRequests = 16
	// A request takes one of those slots for each receiptSlotRows rows, so that all responses together cross a slow link in seconds.
	receiptSlotRows = 256
	// receiptQueueTime is the time allowed for a node's queue of blocks to read.
	receiptQueueTime = time.Second
	// receiptRowTime and receiptBlockTime are the time allowed for each row and each block of a request. The second
	// includes the wait while the client verifies the blocks of the other requests.
	receiptRowTime   = time.Millisecond
	receiptBlockTime = 100 * time.Millisecond
)

// splitReceiptRequests yields the items of each GetReceipts request. items must ascend by height.
func splitReceiptRequests[T any](items []T, getHeight func(T) types.Height) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for len(items) > 0 {
			count := 1
			for blockCount := 1; count < min(len(items), maxReceiptRequestRows); count++ {
				if getHeight(items[count]) != getHeight(items[count-1]) {
					if blockCount++; blockCount > maxReceiptRequestBlocks {
						break
					}
				}
			}
			if !yield(items[:count]) {
				return
			}
			items = items[count:]
		}
	}
}

// receiptQueue admits the GetReceipts requests in order.
type receiptQueue struct {
	slots *semaphore.Weighted
	// progressTime is when a request last succeeded.
	progressTime atomic.Pointer[time.Time]
}

// fetchReceipts gets and verifies the outcome at the firstUse of each of f's rows. Their timeout starts at startTime,
// or when the request ahead of them succeeded: a backlog that outlasts the timeout would outlast it in every rerun.
func (c *Client) fetchReceipts(ctx context.Context, startTime time.Time, f *firm, rows []*row) ([]Result, error) {
	slotCount := int64(len(rows)+receiptSlotRows-1) / receiptSlotRows
	if c.receipts.slots.Acquire(ctx, slotCount) != nil {
		return nil, context.Cause(ctx)
	}
	defer c.receipts.slots.Release(slotCount)
	if progressTime := c.receipts.progressTime.Load(); progressTime != nil && progressTime.After(startTime) {
		startTime = *progressTime
	}
	ctx, cancel := context.WithDeadlineCause(ctx, startTime.Add(c.options.Timeout), ErrTimeout)
	defer cancel()
	results, err := c.newReceiptRequest(f, rows).fetchAnswer(ctx, c.pool)
	if err == nil {
		c.receipts.progressTime.Store(new(time.Now()))
	}
	return results, err
}
