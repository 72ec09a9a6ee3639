package mempool

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// minWindowBytes is the initial window of a firm: what may be sent and not yet seen in a slice. The window grows
	// by the bytes that proposers include, so a backlog stays here instead of in every validator's pool.
	minWindowBytes = 512 << 10
	// throttledWindowBytes replaces it while blocks do not take what the firm has sent. Otherwise the windows of all entry
	// nodes add up to many blocks, which each proposer verifies again.
	throttledWindowBytes = 16 << 10
	// minThrottlingAge exceeds the time in which a batch commits on a distant network with short blocks.
	minThrottlingAge = 1500 * time.Millisecond
	// forwardInterval is the least time between two passes, whose batches share messages.
	forwardInterval = 5 * time.Millisecond
	// A batch that has not come back down its tree is sent to the next tree after minEchoTimeout, or three times
	// the usual time if that is longer. The timeout doubles with each attempt.
	minEchoTimeout     = 300 * time.Millisecond
	retryCheckInterval = 100 * time.Millisecond
	// A batch that a block has omitted goes straight to each later proposer, once it is minOmittedAge old.
	// That applies to the oldest maxOmittedBytes of a firm.
	minOmittedAge   = 500 * time.Millisecond
	maxOmittedBytes = 64 << 10
)

// forwarder is the state of the entry role.
type forwarder struct {
	isScheduled, isRetryScheduled bool
	nextPassTime                  time.Duration
	// echoTime is the smoothed time that a batch takes to come back down its tree.
	echoTime time.Duration
}

// dispatch is the journey of a submitted batch.
type dispatch struct {
	// attemptCount is 0 while the batch waits for its firm's window.
	attemptCount         int
	firstTime, retryTime time.Duration
	commitCount          uint64
	// retryHeight is the committed height from which the pools may have forgotten an echoed batch.
	retryHeight types.Height
	// hasEchoed says that the batch has reached this node through a tree since the last attempt.
	hasEchoed bool
}

// EnterRound reports a new height or round. The slices of earlier rounds no longer count.
func (m *Mempool) EnterRound(round Round) {
	m.mutex.Lock()
	m.isAboutToPropose, m.committedHeight = round.IsAboutToPropose, max(m.committedHeight, round.Height-1)
	m.proposer = round.Proposer
	var omitted []*types.Bundle
	now := m.config.Loop.GetMonotonicTime()
	m.round = round
	for _, queue := range m.firmQueues {
		m.resetWindow(queue)
		omittedBytes := 0
		for _, pending := range queue.submitted {
			if sent := &pending.dispatch; omittedBytes < maxOmittedBytes && sent.attemptCount > 0 && sent.commitCount < m.statistics.CommitCount && now >= sent.firstTime+minOmittedAge {
				omitted, omittedBytes = append(omitted, pending.batch), omittedBytes+len(pending.batch.Bytes)
			}
		}
	}
	m.scheduleForwarding()
	m.mutex.Unlock()
	if round.Proposer != m.config.Self {
		m.sendBatches(noTree, omitted, m.omitCongested(round.Proposer))
	}
}

// resetWindow starts a round, in which no batch has been streamed yet. After the strict rounds the links are probably
// congested, so the undelivered batches beyond the window wait again, and are not resent.
func (m *Mempool) resetWindow(queue *firmQueue) {
	queue.includedBytes, queue.inFlightBytes, queue.forwardIndex = 0, 0, 0
	for _, pending := range queue.submitted {
		if pending.isIncluded = false; m.round.Number >= schedule.FirstUnfilteredRound && !m.hasOpenWindow(queue) && !pending.dispatch.hasEchoed {
			pending.dispatch = dispatch{}
		}
		if pending.isInFlight() {
			queue.inFlightBytes += getCost(pending.batch)
		}
	}
}

// MarkIncluded records that a proposer streamed slice for height, which opens the windows of its batches' firms.
func (m *Mempool) MarkIncluded(height types.Height, slice *types.Slice) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if height <= m.committedHeight {
		return
	}
	for _, batch := range slice.Bundles {
		if included := m.entries[batch.GetDigest()]; included != nil {
			included.markIncluded()
		}
	}
	m.scheduleForwarding()
}

// markEchoed requires m.mutex.
func (m *Mempool) markEchoed(batches []broadcast.Batch) {
	now := m.config.Loop.GetMonotonicTime()
	for _, batch := range batches {
		if own := m.entriesByKey[batch.Key]; own != nil && own.dispatch.attemptCount > 0 && !own.dispatch.hasEchoed {
			own.dispatch.hasEchoed, own.dispatch.retryTime = true, now+broadcast.PoolLifetime
			own.dispatch.retryHeight = m.committedHeight + broadcast.PoolLifetimeHeights
			// The time of a retried batch includes the timeout, which would then feed on itself.
			if own.dispatch.attemptCount == 1 {
				m.forwarder.echoTime += (min(now-own.dispatch.firstTime, time.Second) - m.forwarder.echoTime) / 8
			}
		}
	}
}

// scheduleForwarding starts a pass at once after an idle period, and otherwise after forwardInterval.
func (m *Mempool) scheduleForwarding() {
	if m.forwarder.isScheduled || !slices.ContainsFunc(m.firmQueues, m.canForward) {
		return
	}
	m.forwarder.isScheduled = true
	if delay := m.forwarder.nextPassTime - m.config.Loop.GetMonotonicTime(); delay > 0 {
		m.config.Loop.PostAfter(delay, m.forwardBatches)
	} else {
		m.config.Loop.Post(m.forwardBatches)
	}
}

func (m *Mempool) canForward(queue *firmQueue) bool {
	return queue.forwardIndex < len(queue.submitted) && m.hasOpenWindow(queue)
}

// hasOpenWindow halves the window with each round after the strict ones, down to one batch. Only a commit then frees it.
func (m *Mempool) hasOpenWindow(queue *firmQueue) bool {
	if round := m.round.Number; round >= schedule.FirstUnfilteredRound {
		return queue.inFlightBytes+queue.includedBytes <= minWindowBytes>>(round-schedule.FirstUnfilteredRound)
	}
	spareBytes := minWindowBytes
	if queue.isThrottled {
		spareBytes = throttledWindowBytes
	}
	return queue.inFlightBytes < spareBytes+max(queue.includedBytes, queue.previousIncludedBytes)
}

// resizeWindow follows a commit. A firm is throttled once a whole height has passed over one of its batches, or has
// needed more than the strict rounds, and until none of its batches waits for the window.
func (m *Mempool) resizeWindow(queue *firmQueue) {
	var hasWaiting, hasOmitted bool
	for _, pending := range queue.submitted {
		switch sent := &pending.dispatch; {
		case pending.isRemoved:
		case sent.attemptCount == 0:
			hasWaiting = true
		case sent.commitCount+1 < m.statistics.CommitCount && m.config.Loop.GetMonotonicTime() >= sent.firstTime+minThrottlingAge:
			hasOmitted = true
		}
	}
	isCongested := m.round.Number >= schedule.FirstUnfilteredRound
	queue.isThrottled = hasOmitted || (hasWaiting && (queue.isThrottled || isCongested))
	if queue.previousIncludedBytes, queue.includedBytes = queue.includedBytes, 0; isCongested {
		queue.previousIncludedBytes = 0
	}
}

// forwardBatches fills the window of every firm, one batch of each firm in turn.
func (m *Mempool) forwardBatches() {
	m.mutex.Lock()
	now := m.config.Loop.GetMonotonicTime()
	m.forwarder.isScheduled, m.forwarder.nextPassTime = false, now+forwardInterval
	var selected []*entry
	isBlocked := func(queue *firmQueue) bool { return !m.canForward(queue) }
	for active := slices.DeleteFunc(slices.Clone(m.firmQueues), isBlocked); len(active) > 0; active = slices.DeleteFunc(active, isBlocked) {
		for _, queue := range active {
			next := queue.submitted[queue.forwardIndex]
			if queue.forwardIndex++; next.dispatch.attemptCount == 0 {
				next.dispatch.firstTime, next.dispatch.commitCount = now, m.statistics.CommitCount
				queue.inFlightBytes += getCost(next.batch)
				selected = append(selected, next)
			}
		}
	}
	m.dispatchAndUnlock(selected, false)
}

// retryBatches sends again the batches that a root has dropped, and those that the pools are about to forget.
func (m *Mempool) retryBatches() {
	m.mutex.Lock()
	var selected []*entry
	now := m.config.Loop.GetMonotonicTime()
	for _, queue := range m.firmQueues {
		for _, pending := range queue.submitted {
			sent := &pending.dispatch
			if pending.isInFlight() && now >= sent.retryTime && m.committedHeight >= sent.retryHeight {
				selected = append(selected, pending)
			}
		}
	}
	m.forwarder.isRetryScheduled = false
	m.scheduleRetry(retryCheckInterval)
	m.dispatchAndUnlock(selected, true)
}

// scheduleRetry requires m.mutex.
func (m *Mempool) scheduleRetry(delay time.Duration) {
	if !m.forwarder.isRetryScheduled && m.submittedBytes > 0 {
		m.forwarder.isRetryScheduled = true
		m.config.Loop.PostAfter(delay, m.retryBatches)
	}
}

// dispatchAndUnlock sends each of selected to the roots of its next tree, and at the first retry to the proposer too.
// It requires m.mutex, and releases it.
func (m *Mempool) dispatchAndUnlock(selected []*entry, isRetry bool) {
	now, topology := m.config.Loop.GetMonotonicTime(), m.config.Overlay.GetTopology()
	var batches [overlay.TreeCount][]*types.Bundle
	var relayed [overlay.TreeCount][]broadcast.Batch
	var dropped []*types.Bundle
	proposer := m.proposer
	for _, pending := range selected {
		sent := &pending.dispatch
		if sent.hasEchoed {
			sent.attemptCount, sent.hasEchoed = 0, false
		} else if sent.attemptCount == 1 && m.config.Network.IsConnected(proposer) {
			dropped = append(dropped, pending.batch)
		}
		tree, timeout := pending.key.GetTree().Add(sent.attemptCount), max(minEchoTimeout, 3*m.forwarder.echoTime)<<min(sent.attemptCount, 4)
		if !topology.IsValidator() {
			timeout = broadcast.PoolLifetime // A follower is in no tree.
		}
		sent.attemptCount, sent.retryTime = sent.attemptCount+1, now+timeout
		// A root relays the second copy only if the first has not arrived.
		for _, tree := range slices.Compact([]overlay.Tree{tree, topology.FindCompleteTree(tree)}) {
			batches[tree] = append(batches[tree], pending.batch)
			if topology.RootTrees.Contains(tree) {
				relayed[tree] = append(relayed[tree], pending.getBroadcastBatch())
			}
		}
	}
	m.statistics.ForwardedBatches += uint64(len(selected))
	m.scheduleRetry(retryCheckInterval)
	m.mutex.Unlock()

	m.sendBatches(noTree, dropped, m.omitCongested(proposer))
	for tree := range overlay.Tree(overlay.TreeCount) {
		roots := topology.Roots[tree]
		if isRetry && len(batches[tree]) > 0 {
			roots = m.omitCongested(roots...)
		}
		m.sendBatches(tree, batches[tree], roots)
		if len(relayed[tree]) > 0 {
			m.config.Broadcast.Relay(tree, relayed[tree])
		}
	}
}

// omitCongested returns those of peers to which a further copy of a batch may be sent.
func (m *Mempool) omitCongested(peers ...transport.PeerID) []transport.PeerID {
	return slices.DeleteFunc(slices.Clone(peers), func(peer transport.PeerID) bool {
		return transport.IsCongested(m.config.Network, peer, transport.Mempool)
	})
}

func (m *Mempool) sendBatches(tree overlay.Tree, batches []*types.Bundle, peers []transport.PeerID) {
	for len(batches) > 0 && len(peers) > 0 {
		var payload []byte
		payload, batches = encodeForwardMessage(tree, batches)
		for _, peer := range peers {
			m.config.Network.Send(peer, transport.Mempool, payload)
		}
	}
}
