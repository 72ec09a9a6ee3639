package client

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"
)

// passAction is what a pass does after an answer.
type passAction int

const (
	askNextNode passAction = iota
	// askNodesAgain is askNextNode after answers that differ, perhaps only because they were given at different times.
	askNodesAgain
	awaitPendingNodes
	acceptAnswer
	abortPass
)

// askCandidates makes one pass: it asks the candidates, healthy ones first, and a further one whenever needsMoreNodes
// says so. Silence for the hedge delay and the transit time doubles the number of nodes that are asked. While a silent node keeps the
// pass open, those with a transient error are asked again every maxBackoff. After askNodesAgain, so are all that have answered,
// together, and once more before the pass would end. A node that
// fails its probes is replaced at once. A response that is still arriving is no silence. It fails only if the pass times out.
func (r request[T]) askCandidates(ctx context.Context, pool *nodePool, needsMoreNodes func(pendingNodes []*node) bool, handleAnswer func(answer[T]) passAction) error {
	ctx, cancel := context.WithTimeout(ctx, maxDownloadTime+r.workTime)
	defer cancel()
	answers := make(chan answer[T])
	p := &pass{
		hedgePolicy: hedgePolicy{pool: pool, isCostly: r.isCostly, startTime: time.Now(), minResponseTime: math.MaxInt64},
		candidates:  moveToFront(r.getCandidates(), (*node).mayBeHealthy), startTimes: map[*node]time.Time{}, silentNodes: map[*node]bool{},
		workTime: r.workTime, needsMoreNodes: needsMoreNodes,
		askNode: func(n *node) { go r.askNode(withDownloadMeters(ctx, &pool.downloads, &n.downloads), n, answers) },
	}
	silence := pool.watchSilence()
	if p.askNodes(1); len(p.startTimes) == 0 {
		return nil
	}
	if comparison, isComparison := ctx.Value(nodeComparisonKey{}).(nodeComparison); isComparison {
		p.startComparison(comparison, r.ownFirm)
	}
	hedge, retry, timeout := time.NewTicker(p.hedgeDelay), time.NewTicker(maxBackoff), time.NewTimer(passTimeout+r.workTime)
	defer timeout.Stop()
	defer hedge.Stop()
	defer retry.Stop()
	var failedNodes []*node
	for len(p.startTimes) > 0 || p.startLastRound() {
		select {
		case <-hedge.C:
			if minCount, isDue := p.planHedge(p.hedgeDelay); isDue {
				p.askNodes(minCount)
			}
		case <-silence:
			silence = pool.watchSilence()
			p.replaceSilentNodes()
		case <-timeout.C:
			if !pool.downloads.isDownloading() {
				return context.DeadlineExceeded
			}
			timeout.Reset(downloadMemory)
		case <-retry.C:
			if p.repeatAnsweredNodes(); len(p.candidates) == 0 {
				p.candidates, failedNodes = failedNodes, nil
				p.askNodes(len(p.candidates))
			}
		case answer := <-answers:
			responseTime := time.Since(p.startTimes[answer.node])
			delete(p.startTimes, answer.node)
			if answer.err == nil {
				p.minResponseTime, p.answeredNodes = min(p.minResponseTime, responseTime), append(p.answeredNodes, answer.node)
			}
			if answer.hasTransientError() {
				failedNodes = append(failedNodes, answer.node)
			}
			switch action := handleAnswer(answer); action {
			case acceptAnswer:
				pool.recordResponseTime(answer.node, responseTime-r.workTime)
				if !p.hasComparisonFailed() {
					markSilentNodes(p.startTimes, max(p.hedgeDelay, 2*responseTime), p.isComparison)
				}
				return nil
			case abortPass:
				return nil
			case askNextNode, askNodesAgain:
				p.hasDisagreement = p.hasDisagreement || action == askNodesAgain
				p.askNodes(1)
			case awaitPendingNodes:
				p.askNodes(0)
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// pass tracks the nodes of one askCandidates.
type pass struct {
	hedgePolicy
	workTime, hedgeDelay time.Duration
	needsMoreNodes       func(pendingNodes []*node) bool
	askNode              func(*node)
	// candidates have not been asked, and startTimes has the pending nodes. silentNodes have failed their probes since they were asked.
	candidates  []*node
	startTimes  map[*node]time.Time
	silentNodes map[*node]bool
	// answeredNodes have answered without an error since they were last asked.
	answeredNodes                  []*node
	hasDisagreement, isInLastRound bool
}

// repeatAnsweredNodes asks at one time the nodes whose answers have differed, so that the honest ones answer at one height.
func (p *pass) repeatAnsweredNodes() {
	if count := len(p.answeredNodes); p.hasDisagreement && count > 0 {
		p.candidates, p.answeredNodes = append(p.answeredNodes, p.candidates...), nil
		p.askNodes(count)
	}
}

// startLastRound reports whether a pass without a pending node goes on. A faulty node can have separated the others' answers by its delay.
func (p *pass) startLastRound() bool {
	if !p.isInLastRound {
		p.isInLastRound = true
		p.repeatAnsweredNodes()
	}
	return len(p.startTimes) > 0
}

func (p *pass) listExpectedNodes() []*node {
	return slices.DeleteFunc(slices.Collect(maps.Keys(p.startTimes)), func(n *node) bool { return p.silentNodes[n] || p.startTimes[n].Before(p.hedgeTime) })
}

func (p *pass) askNodes(minCount int) {
	for ; len(p.candidates) > 0 && (minCount > 0 || p.needsMoreNodes(p.listExpectedNodes())); minCount, p.candidates = minCount-1, p.candidates[1:] {
		n := p.candidates[0]
		if p.startTimes[n], p.silentNodes[n] = time.Now(), false; !p.isComparison {
			p.hedgeDelay = max(p.hedgeDelay, p.pool.getHedgeDelay()+p.workTime+n.getTransitTime())
		}
		p.askNode(n)
	}
}

func (p *pass) startComparison(comparison nodeComparison, ownFirm string) {
	if len(p.candidates) > 0 {
		index := comparison.candidateIndex % len(p.candidates)
		p.isComparison, p.expectedDuration = true, comparison.expectedDuration
		p.candidates, p.extraCopyCount = orderComparedNodes(slices.Concat(p.candidates[index:], p.candidates[:index]), ownFirm)
		p.hedgeDelay = max(p.pool.minHedgeDelay, slowDownloadTime) // The adaptive delay has grown with the slow pages.
	}
}

// replaceSilentNodes does nothing while a download may explain the failed probes.
func (p *pass) replaceSilentNodes() {
	if p.isComparison || p.pool.downloads.isDownloading() || !slices.ContainsFunc(p.candidates, (*node).mayBeHealthy) {
		return
	}
	for n := range p.startTimes {
		p.silentNodes[n] = !n.isHealthy()
	}
	p.candidates = moveToFront(p.candidates, (*node).mayBeHealthy)
	p.askNodes(0)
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
