package mempool

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	maxVerificationJobs = 2
	// targetJobBytes is about one time slice of the Go scheduler. On a busy proposer every job waits for a
	// time slice of block execution, so shorter jobs leave the inbox unverified when the block is cut.
	targetJobBytes = 512 << 10
	// maxHeightsAhead is how far above its last commit a proposer accepts forwarded batches.
	maxHeightsAhead = 5
	// messageOverheadBytes bounds the number of queued messages.
	messageOverheadBytes = 256
)

// inbox holds forwarded batches that are not admitted yet. The firm that such a batch names is
// unproven, so the inbox is fair between peers.
type inbox struct {
	peers map[transport.PeerID]*peerInbox
	// ready lists the peers with unverified messages, in round-robin order.
	ready []*peerInbox
	// deferred holds verified batches whose checked height this node has not committed yet.
	deferred    []receivedBatch
	queuedBytes int
	jobCount    int
}

type peerInbox struct {
	id          transport.PeerID
	messages    [][]byte
	queuedBytes int
	// isFaulty is set by a malformed message or an invalid signature. It mutes the peer until the next commit.
	isFaulty bool
}

type receivedBatch struct {
	batch  *types.Batch
	height types.Height
	peer   transport.PeerID
}

// reserveBytes charges cost bytes to peer, or returns nil if peer is muted or its share is full.
func (i *inbox) reserveBytes(peer transport.PeerID, cost, limit int) *peerInbox {
	sender := i.getPeer(peer)
	if sender.isFaulty || !fitsFairShare(cost, sender.queuedBytes, i.queuedBytes, limit) {
		return nil
	}
	sender.queuedBytes += cost
	i.queuedBytes += cost
	return sender
}

func (i *inbox) releaseBytes(sender *peerInbox, cost int) {
	sender.queuedBytes -= cost
	i.queuedBytes -= cost
}

func (i *inbox) getPeer(peer transport.PeerID) *peerInbox {
	if i.peers[peer] == nil {
		i.peers[peer] = &peerInbox{id: peer}
	}
	return i.peers[peer]
}

// takeDeferred runs after a commit. It also unmutes every peer and forgets the idle ones.
func (i *inbox) takeDeferred() []receivedBatch {
	deferred := i.deferred
	i.deferred = nil
	for _, received := range deferred {
		i.releaseBytes(i.peers[received.peer], getCost(received.batch))
	}
	for id, sender := range i.peers {
		sender.isFaulty = false
		if sender.queuedBytes == 0 {
			delete(i.peers, id)
		}
	}
	return deferred
}

// HandleMessage queues a forward message for verification in the background. It drops the message
// if the share of peer is full; the entry node forwards those batches again at the next height.
func (m *Mempool) HandleMessage(peer transport.PeerID, payload []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(payload) > maxMessageBytes {
		m.statistics.InvalidMessages++
		return
	}
	sender := m.inbox.reserveBytes(peer, len(payload)+messageOverheadBytes, m.config.MaxReceivedBytes)
	if sender == nil {
		m.statistics.DroppedMessages++
		return
	}
	if sender.messages = append(sender.messages, payload); len(sender.messages) == 1 {
		m.inbox.ready = append(m.inbox.ready, sender)
	}
	m.startVerification()
}

type inboundMessage struct {
	peer    transport.PeerID
	payload []byte
}

// startVerification verifies the next messages in one batch. Messages accumulate while the jobs
// run, so the batches grow, and get cheaper for each signature, with the load.
func (m *Mempool) startVerification() {
	if m.inbox.jobCount == maxVerificationJobs {
		return
	}
	var messages []inboundMessage
	for jobBytes := 0; jobBytes < targetJobBytes && len(m.inbox.ready) > 0; {
		sender := m.inbox.ready[0]
		payload := sender.messages[0]
		sender.messages[0] = nil
		m.inbox.ready, sender.messages = m.inbox.ready[1:], sender.messages[1:]
		m.inbox.releaseBytes(sender, len(payload)+messageOverheadBytes)
		if len(sender.messages) > 0 {
			m.inbox.ready = append(m.inbox.ready, sender)
		}
		if !sender.isFaulty && !isForwardedForCommitted(payload, m.committedHeight) {
			messages = append(messages, inboundMessage{peer: sender.id, payload: payload})
			jobBytes += len(payload)
		}
	}
	if len(messages) == 0 {
		return
	}
	m.inbox.jobCount++
	var verified []receivedBatch
	m.config.Loop.RunInBackground(func() { verified = m.verifyMessages(messages) }, func() {
		m.admitBatches(verified)
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.inbox.jobCount--
		m.startVerification()
	})
}

// verifyMessages returns the batches of messages that are new and correctly signed.
func (m *Mempool) verifyMessages(messages []inboundMessage) []receivedBatch {
	var candidates []receivedBatch
	for _, inbound := range messages {
		message, err := decodeForwardMessage(inbound.payload)
		if err != nil {
			m.mutePeer(inbound.peer)
		}
		for _, batch := range message.batches {
			candidates = append(candidates, receivedBatch{batch: batch, height: message.height, peer: inbound.peer})
		}
	}
	m.mutex.Lock()
	candidates = slices.DeleteFunc(candidates, m.skipKnownBatch)
	m.mutex.Unlock()

	batches := make([]*types.Batch, len(candidates))
	for index, candidate := range candidates {
		batches[index] = candidate.batch
	}
	for _, index := range types.VerifyBatches(m.config.ChainID, batches) {
		m.mutePeer(candidates[index].peer)
		candidates[index].batch = nil
	}
	return slices.DeleteFunc(candidates, func(candidate receivedBatch) bool { return candidate.batch == nil })
}

func (m *Mempool) mutePeer(peer transport.PeerID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if sender := m.inbox.getPeer(peer); !sender.isFaulty {
		sender.isFaulty = true
		m.statistics.InvalidMessages++
	}
}

// skipKnownBatch reports whether received is for another height or is stored already, in which case
// it extends the stored entry's lifetime. Only verified batches are stored, so a copy with an invalid
// signature, which has the same ID, never masks the valid one.
func (m *Mempool) skipKnownBatch(received receivedBatch) bool {
	if received.height <= m.committedHeight || received.height > m.committedHeight+maxHeightsAhead {
		return true
	}
	existing := m.entries[received.batch.ID]
	if existing != nil {
		existing.receivedHeight = max(existing.receivedHeight, received.height)
	}
	return existing != nil
}

// admitBatches stores the verified batches that CheckBatch admits, within their firm's share.
func (m *Mempool) admitBatches(verified []receivedBatch) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, received := range verified {
		if m.skipKnownBatch(received) {
			continue
		}
		cost := getCost(received.batch)
		if m.config.CheckBatch(received.batch) != nil {
			isAhead := received.batch.CheckedHeight > m.committedHeight && received.batch.CheckedHeight < received.height
			if isAhead && m.inbox.reserveBytes(received.peer, cost, m.config.MaxReceivedBytes) != nil {
				m.inbox.deferred = append(m.inbox.deferred, received)
			}
			continue
		}
		queue := m.getFirmQueue(received.batch)
		if !fitsFairShare(cost, queue.receivedBytes, m.receivedBytes, m.config.MaxReceivedBytes) {
			m.statistics.DroppedBatches++
			continue
		}
		m.addEntry(queue, received.batch).receivedHeight = received.height
		queue.receivedBytes += cost
		m.receivedBytes += cost
		m.statistics.ReceivedBatches++
	}
}
