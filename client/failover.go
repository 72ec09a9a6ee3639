package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	// Retries wait from minRetryDelay, doubling up to maxBackoff. A node may ask for up to maxRetryDelay.
	minRetryDelay = 20 * time.Millisecond
	maxBackoff    = time.Second
	maxRetryDelay = 5 * time.Second
	// maxRefusalCount permanent errors from different nodes are taken for the truth.
	maxRefusalCount = 3
	// passTimeout bounds one pass over the candidates, so that silent nodes are asked again.
	passTimeout = 15 * time.Second
	// While responses arrive slowly, a pass lasts up to maxDownloadTime, and asks one further node after downloadHedgeDelay,
	// which then doubles. So a faulty node that trickles its response delays a read, and cannot hold it.
	maxDownloadTime    = 2 * time.Minute
	downloadHedgeDelay = 8 * time.Second
)

// request is a read that any of several nodes can answer.
type request[T any] struct {
	// getCandidates returns the nodes in order of preference.
	getCandidates func() []*node
	// workTime is how much longer than a trivial request a healthy node may take.
	workTime time.Duration
	// failsWithoutHistory ends the retries once every candidate has said that it lacks the history.
	failsWithoutHistory bool
	// trustsRefusals lets runPass end with the refusal of a single node. Otherwise a refusal proves nothing, whichever call of send got it.
	trustsRefusals bool
	// isCostly makes each hedge delay add one node instead of doubling their number: a slow answer is more often an overload.
	isCostly bool
	// repeatsDisagreements lets collectAnswers ask a node again, because its answer can depend on the height.
	repeatsDisagreements bool
	// ownFirm is that of the quorum, if the request has one.
	ownFirm string
	send    func(context.Context, *node) (T, error)
}

type answer[T any] struct {
	node  *node
	value T
	err   error
}

func (a answer[T]) hasTransientError() bool {
	return a.err != nil && !isPermanent(a.err) && !lacksHistory(a.err) && !errors.Is(a.err, verify.ErrInvalid)
}

func getBackoff(failureCount int) time.Duration {
	return min(minRetryDelay<<min(failureCount, 10), maxBackoff)
}

// fetchAnswer returns the first successful answer. It retries until ctx ends or the nodes refuse the request for good.
func (r request[T]) fetchAnswer(ctx context.Context, pool *nodePool) (T, error) {
	return r.retryPasses(ctx, func() (T, error) { return r.runPass(ctx, pool) })
}

func (r request[T]) retryPasses(ctx context.Context, runPass func() (T, error)) (value T, err error) {
	for passCount := 0; ctx.Err() == nil; passCount++ {
		var passErr error
		if value, passErr = runPass(); passErr == nil || isPermanent(passErr) || (r.failsWithoutHistory && lacksHistory(passErr)) {
			return value, passErr
		}
		if ctx.Err() == nil || err == nil {
			err = passErr
		}
		_ = wait.ForDelay(ctx, getRetryDelay(err, getBackoff(passCount))) // The loop checks ctx.
	}
	return value, joinCause(ctx, err)
}

// joinCause returns why ctx ended, with the last failure before that.
func joinCause(ctx context.Context, lastErr error) error {
	return addLastError(context.Cause(ctx), lastErr)
}

// addLastError adds the text of lastErr, which may be nil, to cause.
func addLastError(cause, lastErr error) error {
	if lastErr == nil || errors.Is(lastErr, cause) {
		return cause
	}
	return fmt.Errorf("%w; last error: %s", cause, lastErr.Error())
}

// runPass returns the first successful answer of one pass over the candidates.
func (r request[T]) runPass(ctx context.Context, pool *nodePool) (value T, err error) {
	if send := r.send; !r.trustsRefusals {
		r.send = func(ctx context.Context, n *node) (T, error) {
			value, err := send(ctx, n)
			if err != nil {
				err = demoteRefusal(n.convertError(err))
			}
			return value, err
		}
	}
	refusalCount, isAnswered := 0, false
	timeoutErr := r.askCandidates(ctx, pool, func(pendingNodes []*node) bool { return len(pendingNodes) == 0 }, func(answer answer[T]) passAction {
		if isAnswered = true; answer.err == nil || errors.Is(answer.err, ErrNotFound) {
			value, err = answer.value, answer.err
			return acceptAnswer
		}
		if isPermanent(answer.err) {
			refusalCount++
		}
		if isPermanent(answer.err) || (refusalCount == 0 && (err == nil || !lacksHistory(answer.err))) {
			err = answer.err
		}
		if refusalCount == maxRefusalCount {
			return abortPass
		}
		return askNextNode
	})
	if timeoutErr == nil && !isAnswered {
		return value, errors.New("the request has no candidate node")
	}
	if timeoutErr != nil && lacksHistory(err) {
		err = nil // The silent nodes may have it.
	}
	return value, cmp.Or(err, timeoutErr)
}
