package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxCheckWorkers bounds the reference checks of one firm that are in flight.
	maxCheckWorkers = 8
	// maxCheckBackoff is the longest delay between the passes of a firm whose checks fail.
	maxCheckBackoff = 250 * time.Millisecond
)

// checkQueue merges the reference checks of one firm, so that the number of requests depends on the
// response time and not on the backlog. While checks fail, one worker retries one call for all of them.
type checkQueue struct {
	lookUp func(ctx context.Context, transfers []types.Transfer, minHeight types.Height) (*indexAnswer, error)
	// pendingErr explains a timeout before any lookup has failed: one silent node keeps a lookup open for passTimeout.
	pendingErr error
	// uploads, if set, limits how many calls one lookup merges.
	uploads *uploadWindow

	mutex       sync.Mutex
	calls       []*checkCall
	workerCount int
	// failureCount consecutive lookups have failed. lastErr is the error of the latest, or a refusal in an open lookup.
	failureCount int
	lastErr      error
	// refusalCount counts those refusals. A lookup does not overwrite one that arrived while it was open.
	refusalCount atomic.Uint64
}

// checkCall is a queued check. Closing done publishes answer and err.
type checkCall struct {
	ctx       context.Context
	transfers []types.Transfer
	minHeight types.Height

	done   chan struct{}
	answer indexAnswer
	err    error
}

// fetchAnswer waits until a lookup decides the reference of at least one of transfers or fails for good, or until ctx ends.
// lifetime bounds the lookups, which serve other callers too.
func (q *checkQueue) fetchAnswer(ctx, lifetime context.Context, transfers []types.Transfer, minHeight types.Height) (*indexAnswer, error) {
	call := &checkCall{ctx: ctx, transfers: transfers, minHeight: minHeight, done: make(chan struct{})}
	q.mutex.Lock()
	q.calls = append(q.calls, call)
	q.startWorker(lifetime)
	q.mutex.Unlock()
	select {
	case <-call.done:
		return &call.answer, call.err
	case <-ctx.Done():
		q.mutex.Lock()
		defer q.mutex.Unlock()
		return nil, joinCause(ctx, cmp.Or(q.lastErr, q.pendingErr))
	}
}

// recordRefusal sets lastErr while the lookup with lookupCtx is still open, so that a silent node does not hide err.
func (q *checkQueue) recordRefusal(lookupCtx context.Context, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if lookupCtx.Err() == nil {
		q.lastErr = err
		q.refusalCount.Add(1)
	}
}

// getWorkerLimit and startWorker require the mutex.
func (q *checkQueue) getWorkerLimit() int {
	if q.failureCount > 0 {
		return 1
	}
	return maxCheckWorkers
}

func (q *checkQueue) startWorker(lifetime context.Context) {
	if q.workerCount < q.getWorkerLimit() {
		q.workerCount++
		go func() {
			for calls := q.takeCalls(lifetime); len(calls) > 0; calls = q.takeCalls(lifetime) {
				_ = wait.ForDelay(lifetime, q.serveCalls(lifetime, calls)) // takeCalls checks lifetime.
			}
		}()
	}
}

// takeCalls returns the calls of the worker's next lookup. If it returns none, the worker must exit.
func (q *checkQueue) takeCalls(lifetime context.Context) (calls []*checkCall) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	mayContinue := q.workerCount <= q.getWorkerLimit() && lifetime.Err() == nil
	for referenceCount := 0; mayContinue && len(q.calls) > 0; q.calls[0], q.calls = nil, q.calls[1:] {
		if call := q.calls[0]; call.ctx.Err() == nil {
			if referenceCount += len(call.transfers); len(calls) > 0 && (referenceCount > q.getReferenceLimit() || q.failureCount > 0) {
				q.startWorker(lifetime)
				break
			}
			calls = append(calls, call)
		}
	}
	if len(calls) == 0 {
		q.workerCount--
	}
	return calls
}

// serveCalls answers calls from one lookup, or queues them again and returns the delay before the retry.
func (q *checkQueue) serveCalls(lifetime context.Context, calls []*checkCall) (retryDelay time.Duration) {
	var transfers []types.Transfer
	var minHeight types.Height
	for _, call := range calls {
		transfers, minHeight = append(transfers, call.transfers...), max(minHeight, call.minHeight)
	}
	refusalCount := q.refusalCount.Load()
	answer, err := q.lookUp(lifetime, transfers, minHeight)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if err != nil && !isPermanent(err) && !errors.Is(err, errTooFewEndpoints) {
		// The calls take turns: without a quorum, receipts still decide those with used references.
		q.calls = append(q.calls, calls...)
		if lifetime.Err() == nil && (q.lastErr == nil || q.refusalCount.Load() == refusalCount) {
			q.lastErr = err
		}
		q.failureCount++
		return getRetryDelay(err, min(getBackoff(q.failureCount-1), maxCheckBackoff))
	}
	q.failureCount, q.lastErr = 0, nil
	offset := 0
	for _, call := range calls {
		if call.answer, call.err = (indexAnswer{}), err; err == nil {
			call.answer = answer.getRange(offset, len(call.transfers))
		}
		if offset += len(call.transfers); call.answer.hasDecidedReference() {
			close(call.done)
		} else {
			q.calls = append(q.calls, call)
		}
	}
	return 0
}

func (q *checkQueue) getReferenceLimit() int {
	if q.uploads == nil {
		return zuvarov1.MaxReferences
	}
	_, limit := q.uploads.getUsage()
	return int(min(zuvarov1.MaxReferences, limit/typicalRowBytes))
}

// countDueReferences returns how many references wait for a worker. While lookups fail it returns 0, so that later
// rows get their turn: receipts may decide those.
func (q *checkQueue) countDueReferences() (count int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index := 0; index < len(q.calls) && q.failureCount == 0; index++ {
		count += len(q.calls[index].transfers)
	}
	return count
}

// addLastError adds to err why the lookups fail, if they do. q may be nil.
func (q *checkQueue) addLastError(err error) error {
	if q == nil {
		return err
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return addLastError(err, q.lastErr)
}
