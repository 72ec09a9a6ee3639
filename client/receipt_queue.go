package client

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxReceiptRequestRows is large, because each request costs the node a read of its whole blocks.
	maxReceiptRequestRows = zuvarov1.MaxReceiptPositions
	// maxReceiptRequestBlocks bounds the work of one request, which a timeout would discard: the node reads each
	// block, and the client verifies it. The blocks of all requests in flight fit in maxCachedBlocks.
	maxReceiptRequestBlocks = 32
	// maxReceiptRequests bounds the GetReceipts requests in flight, which read a node's disk.
	maxReceiptRequests = 16
	// A request takes one of those slots for each receiptSlotRows rows, so that all responses together cross a slow link in seconds.
	receiptSlotRows = 1024
	// receiptQueueTime is the time allowed for a node's queue of blocks to read.
	receiptQueueTime = time.Second
	// receiptRowTime and receiptBlockTime are the time allowed for each row and each block of a request. The second
	// includes the wait while the client verifies the blocks of the other requests.
	receiptRowTime   = 250 * time.Microsecond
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

// receiptQueue admits the GetReceipts requests in order. A node reads a whole block for one receipt, so each request
// takes along the waiting rows of its blocks. The work for a row then falls as a backlog grows.
type receiptQueue struct {
	slots *semaphore.Weighted

	mutex sync.Mutex
	// waitingRows has the rows that no request has taken, and behind those some that one has.
	waitingRows map[firmHeight][]*queuedReceipt
	// progressTime is when a request last succeeded.
	progressTime time.Time
}

type firmHeight struct {
	firm   *firm
	height types.Height
}

// queuedReceipt is a row that waits for the outcome at its firstUse. Closing done publishes result.
type queuedReceipt struct {
	*row
	// done is that of the request which has taken the row, or nil.
	done   chan struct{}
	result Result
}

func (q *queuedReceipt) getKey() firmHeight { return firmHeight{q.firm, q.firstUse.Height} }

func (q *receiptQueue) addRows(rows []*row) []*queuedReceipt {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queued := make([]*queuedReceipt, len(rows))
	for index, r := range rows {
		queued[index] = &queuedReceipt{row: r}
		q.waitingRows[queued[index].getKey()] = append(q.waitingRows[queued[index].getKey()], queued[index])
	}
	return queued
}

// takeRows takes those of own that still wait, and then others of their blocks, up to maxRowCount in all. It returns
// them by ascending position, and the time of the latest progress.
func (q *receiptQueue) takeRows(own []*queuedReceipt, maxRowCount int, done chan struct{}) (taken []*queuedReceipt, progressTime time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	keys := map[firmHeight]bool{}
	for _, queued := range own {
		if queued.done == nil {
			queued.done, taken, keys[queued.getKey()] = done, append(taken, queued), true
		}
	}
	for key := range keys {
		waiting := q.waitingRows[key]
		for ; len(waiting) > 0 && (waiting[0].done != nil || len(taken) < maxRowCount); waiting[0], waiting = nil, waiting[1:] {
			if waiting[0].done == nil {
				waiting[0].done, taken = done, append(taken, waiting[0])
			}
		}
		q.waitingRows[key] = waiting
		if len(q.waitingRows[key]) == 0 {
			delete(q.waitingRows, key)
		}
	}
	slices.SortFunc(taken, func(a, b *queuedReceipt) int { return a.firstUse.Compare(b.firstUse) })
	return taken, q.progressTime
}

// fetchReceipts returns the verified outcome at the firstUse of each of f's rows, or StatusUnknown. Their timeout starts
// at startTime, or when a request ahead of them succeeded: a backlog that outlasts it would outlast it in every rerun.
func (c *Client) fetchReceipts(startTime time.Time, f *firm, rows []*row) []Result {
	own, slotCount, done := c.receipts.addRows(rows), countReceiptSlots(len(rows)), make(chan struct{})
	c.receipts.acquireSlots(slotCount)
	taken, progressTime := c.receipts.takeRows(own, slotCount*receiptSlotRows, done)
	deadline := slices.MaxFunc([]time.Time{startTime, progressTime}, time.Time.Compare).Add(c.options.Timeout)
	var err error
	if len(taken) > 0 {
		err = c.requestReceipts(deadline, f, taken)
	}
	if c.receipts.slots.Release(int64(slotCount)); err != nil {
		// The client verifies one response at a time, so the requests that succeeded during the first pass were ahead of it too.
		c.retryReceipts(slices.MaxFunc([]time.Time{deadline, c.receipts.getProgressTime().Add(c.options.Timeout)}, time.Time.Compare), f, taken, err)
	}
	close(done)
	results := make([]Result, len(own))
	for index, queued := range own {
		<-queued.done
		results[index] = queued.result
	}
	return results
}

func (q *receiptQueue) getProgressTime() time.Time {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.progressTime
}

func countReceiptSlots(rowCount int) int { return (rowCount + receiptSlotRows - 1) / receiptSlotRows }

func (q *receiptQueue) acquireSlots(count int) {
	_ = q.slots.Acquire(context.Background(), int64(count)) // Every holder of a slot ends with the client.
}

// requestReceipts makes one pass, and sets the result of each of taken if that succeeds.
func (c *Client) requestReceipts(deadline time.Time, f *firm, taken []*queuedReceipt) error {
	ctx, cancel := context.WithDeadlineCause(c.lifetime, deadline, ErrTimeout)
	defer cancel()
	rows := make([]*row, len(taken))
	for index, queued := range taken {
		rows[index] = queued.row
	}
	results, err := c.newReceiptRequest(f, rows).runPass(ctx, c.pool)
	if err != nil {
		return err
	}
	for index, result := range results {
		taken[index].result = result
	}
	c.receipts.mutex.Lock()
	defer c.receipts.mutex.Unlock()
	c.receipts.progressTime = time.Now()
	return nil
}

// failedBlock is the rows of one block, and the error of their last request.
type failedBlock struct {
	rows []*queuedReceipt
	err  error
}

// retryReceipts sets the result of each of taken, whose request has failed with firstErr. A retry of all could fail in the same way.
// So the blocks take turns, each with a request of its own, whose success restarts the timeout. The newest comes first, because
// the oldest are in an archive. Slots are held only during a request, and the wait for them does not count.
func (c *Client) retryReceipts(deadline time.Time, f *firm, taken []*queuedReceipt, firstErr error) {
	var blocks []*failedBlock
	for index, queued := range slices.Backward(taken) {
		if index == 0 || taken[index-1].getKey() != queued.getKey() {
			blocks, taken = append(blocks, &failedBlock{taken[index:], firstErr}), taken[:index]
		}
	}
	isOver := func() bool { return c.lifetime.Err() != nil || !time.Now().Before(deadline) }
	for roundCount := 0; len(blocks) > 0 && !isOver(); roundCount++ {
		_ = wait.ForDelay(c.lifetime, min(getRetryDelay(blocks[0].err, getBackoff(roundCount)), time.Until(deadline))) // isOver reports the end of the client.
		blocks = slices.DeleteFunc(blocks, func(block *failedBlock) bool {
			if isOver() {
				return false
			}
			slotCount, waitTime := countReceiptSlots(len(block.rows)), time.Now()
			c.receipts.acquireSlots(slotCount)
			defer c.receipts.slots.Release(int64(slotCount))
			deadline = deadline.Add(time.Since(waitTime))
			err := c.requestReceipts(deadline, f, block.rows)
			if err == nil {
				deadline = time.Now().Add(c.options.Timeout)
			} else if !isOver() {
				block.err = err
			}
			return err == nil
		})
	}
	for _, block := range blocks {
		err := fmt.Errorf("get the receipt of a used reference: %w", addLastError(cmp.Or(context.Cause(c.lifetime), ErrTimeout), block.err))
		for _, queued := range block.rows {
			queued.result = Result{Status: StatusUnknown, Err: err}
		}
	}
}
