package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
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
	// isCostly makes each hedge delay add one node instead of doubling their number: a slow answer is more often an overload.
	isCostly bool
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

// passAction is what a pass does after an answer.
type passAction int

const (
	askNextNode passAction = iota
	awaitPendingNodes
	acceptAnswer
	abortPass
)

// askCandidates makes one pass: it asks the candidates, healthy ones first, and a further one whenever needsMoreNodes
// says so. Silence for the hedge delay and the transit time doubles the number of nodes that are asked. While a silent node keeps the
// pass open, those with a transient error are asked again every maxBackoff. A node that
// fails its probes is replaced at once. A response that is still arriving is no silence. It fails only if the pass times out.
func (r request[T]) askCandidates(ctx context.Context, pool *nodePool, needsMoreNodes func(pendingNodes []*node) bool, handleAnswer func(answer[T]) passAction) error {
	ctx, cancel := context.WithTimeout(ctx, maxDownloadTime+r.workTime)
	defer cancel()
	hedges := hedgePolicy{pool: pool, isCostly: r.isCostly, startTime: time.Now(), minResponseTime: math.MaxInt64}
	candidates := moveToFront(r.getCandidates(), (*node).mayBeHealthy)
	answers := make(chan answer[T])
	startTimes := map[*node]time.Time{}
	var hedgeDelay time.Duration
	// silentNodes have been found silent since they were asked.
	silence, silentNodes := pool.watchSilence(), map[*node]bool{}
	listExpectedNodes := func() []*node {
		return slices.DeleteFunc(slices.Collect(maps.Keys(startTimes)), func(n *node) bool { return silentNodes[n] || startTimes[n].Before(hedges.hedgeTime) })
	}
	askNodes := func(minCount int) {
		for ; len(candidates) > 0 && (minCount > 0 || needsMoreNodes(listExpectedNodes())); minCount, candidates = minCount-1, candidates[1:] {
			startTimes[candidates[0]], silentNodes[candidates[0]] = time.Now(), false
			if !hedges.isComparison {
				hedgeDelay = max(hedgeDelay, pool.getHedgeDelay()+r.workTime+candidates[0].getTransitTime())
			}
			go r.askNode(withDownloadMeters(ctx, &pool.downloads, &candidates[0].downloads), candidates[0], answers)
		}
	}
	if askNodes(1); len(startTimes) == 0 {
		return nil
	}
	if comparison, isComparison := ctx.Value(nodeComparisonKey{}).(nodeComparison); isComparison && len(candidates) > 0 {
		index := comparison.candidateIndex % len(candidates)
		hedges.isComparison, hedges.expectedDuration = true, comparison.expectedDuration
		candidates, hedges.extraCopyCount = orderComparedNodes(slices.Concat(candidates[index:], candidates[:index]), r.ownFirm)
		hedgeDelay = max(pool.minHedgeDelay, slowDownloadTime) // The adaptive delay has grown with the slow pages.
	}
	hedge, retry, timeout := time.NewTicker(hedgeDelay), time.NewTicker(maxBackoff), time.NewTimer(passTimeout+r.workTime)
	defer timeout.Stop()
	defer hedge.Stop()
	defer retry.Stop()
	var failedNodes []*node
	for len(startTimes) > 0 {
		select {
		case <-hedge.C:
			if minCount, isDue := hedges.planHedge(hedgeDelay); isDue {
				askNodes(minCount)
			}
		case <-silence:
			if silence = pool.watchSilence(); !hedges.isComparison && !pool.downloads.isDownloading() {
				for n := range startTimes {
					silentNodes[n] = !n.isHealthy()
				}
				if candidates = moveToFront(candidates, (*node).mayBeHealthy); len(candidates) > 0 && candidates[0].mayBeHealthy() {
					askNodes(0)
				}
			}
		case <-timeout.C:
			if !pool.downloads.isDownloading() {
				return context.DeadlineExceeded
			}
			timeout.Reset(downloadMemory)
		case <-retry.C:
			if len(candidates) == 0 {
				candidates, failedNodes = failedNodes, nil
				askNodes(len(candidates))
			}
		case answer := <-answers:
			responseTime := time.Since(startTimes[answer.node])
			delete(startTimes, answer.node)
			if answer.err == nil {
				hedges.minResponseTime = min(hedges.minResponseTime, responseTime)
			}
			if answer.hasTransientError() {
				failedNodes = append(failedNodes, answer.node)
			}
			switch handleAnswer(answer) {
			case acceptAnswer:
				pool.recordResponseTime(answer.node, responseTime-r.workTime)
				if !hedges.hasComparisonFailed() {
					markSilentNodes(startTimes, max(hedgeDelay, 2*responseTime), hedges.isComparison)
				}
				return nil
			case abortPass:
				return nil
			case askNextNode:
				askNodes(1)
			case awaitPendingNodes:
				askNodes(0)
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// orderComparedNodes moves the nodes of ownFirm and those that answered the survey to the front. An own node
// that missed the survey may be distant or paused, so a node that answered gets an extra copy.
func orderComparedNodes(candidates []*node, ownFirm string) (ordered []*node, extraCopyCount int) {
	ordered = moveToFront(candidates, func(n *node) bool { return n.hasAnsweredSurvey.Load() || n.isOwnedBy(ownFirm) })
	if len(ordered) > 1 && !ordered[0].hasAnsweredSurvey.Load() && ordered[1].hasAnsweredSurvey.Load() {
		return ordered, 1
	}
	return ordered, 0
}

// hedgePolicy decides how many further nodes one pass asks.
type hedgePolicy struct {
	pool     *nodePool
	isCostly bool
	// If isComparison, the first hedge asks 1+extraCopyCount further nodes despite a slow download, and sets hasCompared.
	isComparison, hasCompared bool
	extraCopyCount            int
	expectedDuration          time.Duration
	// The answers of nodes that were asked before hedgeTime are overdue, and no longer expected.
	startTime, hedgeTime           time.Time
	hedgeCount, downloadHedgeCount int
	// A short minResponseTime shows that the link can carry this response, so that a slow one is its node's fault.
	minResponseTime time.Duration
}

// planHedge follows each hedgeDelay. If isDue, the pass asks minCount further nodes, or as many as replace the overdue ones.
func (h *hedgePolicy) planHedge(hedgeDelay time.Duration) (minCount int, isDue bool) {
	// The hedgeDelay of a comparison is too short to show silence.
	isDownloading := h.pool.downloads.isDownloading() || (h.isComparison && time.Since(h.startTime) < downloadMemory)
	switch {
	case isDownloading && h.hasComparisonFailed():
		return 0, false
	case isDownloading && h.minResponseTime < max(hedgeDelay, time.Since(h.startTime)/2):
		h.minResponseTime, h.hedgeTime = math.MaxInt64, time.Now().Add(-max(hedgeDelay/2, h.minResponseTime))
		return 1, true
	case h.isComparison && !h.hasCompared:
		h.hasCompared = true
		return 1 + h.extraCopyCount, true
	case isDownloading && time.Since(h.startTime) >= downloadHedgeDelay<<h.downloadHedgeCount:
		h.downloadHedgeCount++
		return 1, true
	case isDownloading:
		return 0, false
	case h.isCostly:
		return 1, true
	}
	h.hedgeCount, h.hedgeTime = h.hedgeCount+1, time.Now().Add(-hedgeDelay/2)
	return 1 << min(h.hedgeCount, 3), true
}

// hasComparisonFailed reports whether the other nodes have been no faster. A copy that wins now may only have
// starved the original. From downloadHedgeDelay on, the rules of any pass apply.
func (h *hedgePolicy) hasComparisonFailed() bool {
	elapsed := time.Since(h.startTime)
	return h.isComparison && elapsed > h.expectedDuration && elapsed < downloadHedgeDelay
}

func (r request[T]) askNode(ctx context.Context, n *node, answers chan<- answer[T]) {
	value, err := r.send(context.WithValue(ctx, nodeComparisonKey{}, nil), n) // A nested pass is no comparison.
	if ctx.Err() != nil {
		return
	}
	if err != nil {
		err = n.convertError(err)
		n.recordFailure(err)
	}
	select {
	case answers <- answer[T]{node: n, value: value, err: err}:
	case <-ctx.Done():
	}
}

func markSilentNodes(startTimes map[*node]time.Time, maxSilence time.Duration, isComparison bool) {
	for n, startTime := range startTimes {
		switch silence := time.Since(startTime); {
		case silence < maxSilence:
		case (isComparison || silence >= downloadHedgeDelay) && n.downloads.isDownloading():
			n.markDown(invalidProofPenalty) // Another node was much faster over the same link.
		default:
			n.markDown(failurePenalty)
		}
	}
}
