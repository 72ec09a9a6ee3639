package mempool

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
)

const (
	retryCheckInterval = 50 * time.Millisecond
	// A share can save maxRetryBytes for retries. Without savings it sends one bundle again, and doubles its timeout up to maxBackoffCount times.
	maxRetryBytes   = 1 << 20
	maxBackoffCount = 4
	// silentTreePeriod exceeds the time in which validators leave a silent parent.
	silentTreePeriod = 2 * time.Second
	// The oldest maxOverdueBytes of a share are sent to the proposers directly, if they are overdue.
	maxOverdueBytes = 64 << 10
	// While the links are slow, a node sends proposers directBytesPerSecond, in bursts of directBurst and one bundle.
	directBytesPerSecond = 4 << 10
	directBurst          = 4 * time.Second
	// A backlog has at least minBacklogBytes, and has waited for minBacklogIntervals.
	minBacklogBytes, minBacklogIntervals = maxOverdueBytes, 2
)

// retryState keeps the retries of a share below twice what the trees have delivered for it.
type retryState struct {
	retryBytes   int
	backoffCount int
	probeTime    time.Duration
	// progressTimes holds when each tree last delivered the oldest bundle in flight. Until then the later ones were only queued.
	progressTimes [overlay.TreeCount]time.Duration
	// commitDelay is the time from the echo of the last removed bundle to its removal.
	commitDelay time.Duration
}

func (m *Mempool) getEchoTimeout() time.Duration {
	return max(limits.MinEchoTimeout, 3*m.forwarder.echoTime)
}

// hasBacklog reports whether the load explains the delay of queue. The roots then hold its bundles, and copies would only add to that load.
func (m *Mempool) hasBacklog(queue *submissionQueue) bool {
	parameters := &m.view.Parameters
	return queue.byteCount >= minBacklogBytes && m.meter.isSaturated(parameters) &&
		m.getNow() >= queue.all.getFront().submission.submitted.time+minBacklogIntervals*parameters.GetBlockInterval()
}

// handleEcho records that a submitted bundle is in the pools, so that a block may take it.
func (m *Mempool) handleEcho(own *entry, tree overlay.Tree) {
	state, queue := own.submission, own.submission.queue
	if m.addToShare(own); state.attemptCount == 0 || state.echo.height > 0 {
		return
	}
	own.treeTime = m.getNow()
	if state.echo = m.getTimestamp(); queue.inFlight[state.tree].getFront() == own {
		queue.progressTimes[state.tree] = state.echo.time
	}
	queue.echoed.pushBack(own, &state.stateLink)
	state.setFlightBytes(0)
	queue.echoRate.addBytes(m.getNow(), len(own.Bytes))
	queue.retryBytes, queue.backoffCount = min(queue.retryBytes+2*len(own.Bytes), maxRetryBytes), 0
	if !m.hasBacklog(queue) {
		queue.probeTime = 0
	}
	repairs := m.config.Broadcast.GetRepairBudget()
	repairs.AddUsefulBytes(m.getNow(), m.getForwardedBytes(own, state.tree))
	// The tree tells which attempt has arrived. Without the slow first attempts, the timeout would stay below the queues.
	if state.attemptCount == 1 || (tree == state.firstTree && tree != state.tree) {
		m.forwarder.echoTime += (min(state.echo.time-state.firstSendTime, time.Second) - m.forwarder.echoTime) / 8
	} else if tree == state.tree {
		repairs.Refund(state.paidBytes)
	}
}

// getForwardedBytes returns what one attempt of pending in tree takes of the uplink.
func (m *Mempool) getForwardedBytes(pending *entry, tree overlay.Tree) int {
	return len(pending.Bytes) * len(m.config.Overlay.GetTopology().PlausibleRoots[tree])
}

func (m *Mempool) scheduleRetries() {
	if m.forwarder.isRetryScheduled || m.forwarder.byteCount == 0 {
		return
	}
	m.forwarder.isRetryScheduled = true
	m.postLockedAfter(retryCheckInterval, func() {
		for _, queue := range m.forwarder.queues {
			m.retryLostBundles(queue)
		}
		m.sendOverdueBundles()
		m.forwarder.isRetryScheduled = false
		m.scheduleRetries()
	})
}

// retryLostBundles sends the bundles that have not come back to their next trees, the oldest first.
func (m *Mempool) retryLostBundles(queue *submissionQueue) {
	now, timeout := m.getNow(), m.getEchoTimeout()
	// The roots hold a backlog back while blocks are slow to take it. Otherwise a tree that delivers none of it has lost it.
	if m.hasBacklog(queue) {
		period := max(m.view.Parameters.GetBlockInterval(), minPeriod)
		if queue.commitDelay > period*3/2 {
			queue.retryBytes = 0
		} else {
			timeout = max(timeout, minBacklogIntervals*period)
		}
	}
	for queue.retryBytes > 0 || now >= queue.probeTime {
		var lost *entry
		for tree := range queue.inFlight {
			if front := queue.inFlight[tree].getFront(); front != nil && now >= max(front.submission.sendTime, queue.progressTimes[tree])+timeout &&
				(lost == nil || front.submission.sendTime < lost.submission.sendTime) {
				lost = front
			}
		}
		if lost == nil {
			return
		}
		nextTree := m.selectRetryTree(lost.submission.tree)
		if byteCount := m.getForwardedBytes(lost, nextTree); queue.retryBytes > 0 && m.config.Broadcast.TrySpendRepair(byteCount) {
			lost.submission.paidBytes = byteCount
		} else if now < queue.probeTime {
			return
		} else {
			lost.submission.paidBytes = 0
			queue.probeTime, queue.backoffCount = now+timeout<<queue.backoffCount, min(queue.backoffCount+1, maxBackoffCount)
		}
		queue.retryBytes = max(queue.retryBytes-len(lost.Bytes), 0)
		m.forwarder.lossTimes[lost.submission.tree] = now
		m.queueAttempt(lost, nextTree)
	}
}

// selectRetryTree returns the first tree after lostTree that has lost no bundle for silentTreePeriod, or else the next one.
func (m *Mempool) selectRetryTree(lostTree overlay.Tree) overlay.Tree {
	for offset := 1; offset < overlay.TreeCount; offset++ {
		if lossTime := m.forwarder.lossTimes[lostTree.Add(offset)]; lossTime == 0 || m.getNow() >= lossTime+silentTreePeriod {
			return lostTree.Add(offset)
		}
	}
	return lostTree.Add(1)
}

// resendExpiredBundles sends the bundles again that the pools or the roots have forgotten. That adds no second copy, so it needs no budget.
func (m *Mempool) resendExpiredBundles() {
	resendPrefix := func(bundles *linkedList[entry], getArrival func(*submission) timestamp) {
		for pending := range bundles.iterateValues() {
			state := pending.submission
			// A root may have entered a height later than this node.
			if arrival := getArrival(state); arrival.height == m.view.GetHeight() || !m.isExpired(timestamp{arrival.time, arrival.height + 1}) {
				return
			}
			if pending.relayedTrees != 0 {
				m.store.relayed.removeEntry(pending)
			}
			state.echo, state.attemptCount, state.proposers, pending.relayedTrees = timestamp{}, 0, nil, 0
			m.queueAttempt(pending, pending.key.GetTree())
		}
	}
	for _, queue := range m.forwarder.queues {
		resendPrefix(&queue.echoed, func(state *submission) timestamp { return state.echo })
		for tree := range queue.inFlight {
			resendPrefix(&queue.inFlight[tree], func(state *submission) timestamp { return timestamp{state.sendTime, state.sendHeight} })
		}
	}
}

// sendOverdueBundles sends each coming proposer the overdue bundles once. An echo does not prevent that, because a faulty
// root can send it to the entry node alone.
func (m *Mempool) sendOverdueBundles() {
	overdue, overtaken := m.listOverdueSubmissions()
	if len(overdue) == 0 {
		return
	}
	for _, proposer := range m.listDirectRecipients() {
		candidates := slices.Concat(overdue, overtaken)
		overtaken = nil // The roots at another proposer's site may have them.
		if proposer != m.config.Self && !m.isLinkTimely(proposer) {
			continue
		}
		if m.hasPoolBacklog {
			candidates = candidates[:1]
		}
		var bundles []broadcast.Bundle
		for _, pending := range candidates {
			state := pending.submission
			if slices.Contains(state.proposers, proposer) || !m.admitDirectCopy(pending) {
				continue
			}
			if state.proposers = append(state.proposers, proposer); proposer == m.config.Self {
				m.addToShare(pending)
			} else {
				bundles = append(bundles, pending.getEncoded())
			}
		}
		m.sendBundles(noTree, bundles, proposer)
	}
}

// admitDirectCopy rations the copies while the links are slow. A block that takes one makes every validator pull it.
func (m *Mempool) admitDirectCopy(pending *entry) bool {
	return !m.config.Broadcast.AreLinksSlow() ||
		m.forwarder.directBudget.TrySpend(m.getNow(), ratelimit.GetCost(len(pending.Bytes), directBytesPerSecond), directBurst)
}

// listOverdueSubmissions returns the oldest maxOverdueBytes of each share's overdue bundles, and the further ones that a later bundle
// has overtaken. A proposer takes a share in order, so it lacks those. They are at most maxOverdueBytes more than it has streamed.
func (m *Mempool) listOverdueSubmissions() (overdue, overtaken []*entry) {
	// A follower sees no slice, so only a commit tells it that a bundle was omitted.
	overdueTime, seesSlices := m.getOverdueTime(), m.config.Overlay.GetTopology().IsValidator()
	for _, queue := range m.forwarder.queues {
		if m.hasBacklog(queue) {
			continue
		}
		var further []*entry
		overdueBytes, streamedBytes := 0, 0
		for pending := range queue.all.iterateValues() {
			if submitted := pending.submission.submitted; overdueBytes >= 2*maxOverdueBytes+streamedBytes || submitted.time > overdueTime ||
				(!seesSlices && submitted.height == m.view.GetHeight()) || m.isDirectCopyDeferred(submitted.height) {
				break
			}
			if m.isStreamed(pending.key) {
				streamedBytes, overtaken, further = streamedBytes+len(pending.Bytes), append(overtaken, further...), nil
				continue
			}
			if isSent := pending.submission.attemptCount > 0; isSent && overdueBytes < maxOverdueBytes {
				overdue = append(overdue, pending)
			} else if isSent {
				further = append(further, pending)
			}
			overdueBytes += len(pending.Bytes)
		}
	}
	return overdue, overtaken
}

// getOverdueTime returns the latest arrival of a bundle that an honest proposer without a backlog has streamed by now.
func (m *Mempool) getOverdueTime() time.Duration {
	roundTrip, _ := m.config.Network.GetRoundTrip(m.proposers[0])
	return m.getNow() - limits.OverdueAge - roundTrip
}

// isLinkTimely is false if bundles may still wait in the queue to peer.
func (m *Mempool) isLinkTimely(peer transport.PeerID) bool {
	network := m.config.Network
	return network.IsConnected(peer) && !transport.IsCongested(network, peer, transport.Mempool) && !transport.IsCongested(network, peer, transport.Broadcast)
}
