package mempool

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// minWindowBytes is the smallest forwarding window of a firm. The window grows by the bytes that
// proposers include, so a backlog is not sent again in full at every height.
const minWindowBytes = 512 << 10

// forwarder is the state of the entry role.
type forwarder struct {
	height    types.Height
	proposers []transport.PeerID
	// generation counts the changes of height and proposers. Each change forwards all batches again.
	generation   uint64
	isScheduled  bool
	nextPassTime time.Duration
}

// SetProposers selects the peers to forward to for height. If that changes, every batch not seen in
// a slice is forwarded again. A change of the first proposer without a higher height is a round
// change, which also forgets the slices of that height.
func (m *Mempool) SetProposers(height types.Height, proposers []transport.PeerID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	current := &m.forwarder
	if height == current.height && slices.Equal(proposers, current.proposers) {
		return
	}
	hasSameLeader := len(proposers) > 0 && len(current.proposers) > 0 && proposers[0] == current.proposers[0]
	isRoundChange := height < current.height || (height == current.height && !hasSameLeader)
	current.height, current.proposers = height, slices.Clone(proposers)
	current.generation++
	// Forwarding runs at most two heights ahead. This bound matters before the first commit.
	m.committedHeight = max(m.committedHeight, max(height, 2)-2)
	for _, queue := range m.firmQueues {
		queue.forwardIndex, queue.inFlightBytes = 0, 0
		for _, pending := range queue.submitted {
			if isRoundChange && pending.includedHeight >= height {
				pending.includedHeight = 0
			}
		}
	}
	current.nextPassTime = 0
	m.scheduleForwarding()
}

// MarkIncluded records that a proposer streamed slice for height. Its batches are not forwarded
// again unless the round changes or the height commits without them.
func (m *Mempool) MarkIncluded(height types.Height, slice *types.Slice) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.submittedBytes == 0 || height <= m.committedHeight {
		return
	}
	for _, batch := range slice.Batches {
		if included := m.entries[batch.ID]; included != nil {
			included.markIncluded(height, m.forwarder.generation)
		}
	}
	m.scheduleForwarding()
}

// scheduleForwarding starts a pass at once after an idle period, and otherwise coalesces the
// batches of ForwardInterval.
func (m *Mempool) scheduleForwarding() {
	if m.forwarder.isScheduled || m.forwarder.height <= m.committedHeight || !slices.ContainsFunc(m.firmQueues, (*firmQueue).canForward) {
		return
	}
	m.forwarder.isScheduled = true
	if delay := m.forwarder.nextPassTime - m.config.Loop.GetMonotonicTime(); delay > 0 {
		m.config.Loop.PostAfter(delay, m.forwardBatches)
	} else {
		m.config.Loop.Post(m.forwardBatches)
	}
}

func (q *firmQueue) canForward() bool {
	return q.forwardIndex < len(q.submitted) && q.inFlightBytes < minWindowBytes+max(q.includedBytes, q.previousIncludedBytes)
}

func (m *Mempool) forwardBatches() {
	m.mutex.Lock()
	m.forwarder.isScheduled = false
	// A proposer keeps the batches for one height more, so that the next height's need not be sent them again.
	height, proposers, selected := m.forwarder.height+1, m.forwarder.proposers, m.selectForwardBatches()
	if len(selected) > 0 {
		m.forwarder.nextPassTime = m.config.Loop.GetMonotonicTime() + m.config.ForwardInterval
		m.statistics.ForwardedBatches += uint64(len(selected))
	}
	peerBatches := make([][]*types.Batch, len(proposers))
	for index, proposer := range proposers {
		for _, pending := range selected {
			if proposer != m.config.Self && pending.recordCopy(proposer, height) {
				peerBatches[index] = append(peerBatches[index], pending.batch)
			}
		}
	}
	m.mutex.Unlock()

	for index, batches := range peerBatches {
		for len(batches) > 0 {
			var payload []byte
			payload, batches = encodeForwardMessage(height, batches)
			m.config.Network.Send(proposers[index], transport.Mempool, payload)
		}
	}
}

// forwardedCopy says that peer keeps a batch until height is committed.
type forwardedCopy struct {
	peer   transport.PeerID
	height types.Height
}

// recordCopy returns false if peer has a copy that lasts for the height before height.
func (e *entry) recordCopy(peer transport.PeerID, height types.Height) bool {
	e.copies = slices.DeleteFunc(e.copies, func(sent forwardedCopy) bool { return sent.height+1 < height })
	if slices.ContainsFunc(e.copies, func(sent forwardedCopy) bool { return sent.peer == peer }) {
		return false
	}
	e.copies = append(e.copies, forwardedCopy{peer: peer, height: height})
	return true
}

// selectForwardBatches fills the window of every firm, one batch of each firm in turn.
func (m *Mempool) selectForwardBatches() []*entry {
	var batches []*entry
	isBlocked := func(queue *firmQueue) bool { return !queue.canForward() }
	for active := slices.DeleteFunc(slices.Clone(m.firmQueues), isBlocked); len(active) > 0; active = slices.DeleteFunc(active, isBlocked) {
		for _, queue := range active {
			next := queue.submitted[queue.forwardIndex]
			queue.forwardIndex++
			if next.includedHeight == 0 && !next.isInFlight(m.forwarder.generation) {
				next.forwardGeneration = m.forwarder.generation
				queue.inFlightBytes += getCost(next.batch)
				batches = append(batches, next)
			}
		}
	}
	return batches
}
