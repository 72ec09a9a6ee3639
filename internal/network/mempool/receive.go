package mempool

import (
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	maxVerificationJobs = 2
	// targetJobBytes is about one time slice of the Go scheduler. On a busy proposer every job waits for a
	// time slice of block execution, so shorter jobs leave the inbox unverified when the block is cut.
	targetJobBytes = 512 << 10
	// maxHeightsAhead is how far above this node's last commit a received batch's checked height may be.
	maxHeightsAhead = 4
	// maxRelayedBytes bounds, for each tree of which this node is a root, the uncommitted batches that it has relayed.
	maxRelayedBytes = 8 << 20
	// receivedLifetime is how long a batch of a peer is kept. It is below the pool's, so that a root relays it again
	// when the entry node sends it again.
	receivedLifetime = broadcast.PoolLifetime / 2
	// A malformed batch or an invalid signature mutes an entry node, which has verified what it sends, for
	// entryMutePeriod. A relay may be honest, and is muted only for relayMutePeriod.
	entryMutePeriod = 30 * time.Second
	relayMutePeriod = time.Second
)

// receivedBatch is a batch of a peer on its way through a verification job.
type receivedBatch struct {
	broadcast.Batch
	sender *sourceQueue
	tree   overlay.Tree
	// decoded is nil until the batch is decoded, and stays nil for one that is stored already.
	decoded *types.Bundle
}

// HandleMessage queues the message of an entry node for verification in the background. It drops the message if the
// share of peer is full, or if this node is neither the root nor the proposer that peer takes it for.
func (m *Mempool) HandleMessage(peer transport.PeerID, payload []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	tree := noTree
	if len(payload) >= messageHeaderBytes && m.config.Overlay.GetTopology().RootTrees.Contains(overlay.Tree(payload[1])) {
		tree = overlay.Tree(payload[1])
	}
	if tree != noTree || m.isAboutToPropose {
		m.pushItem(source{peer: peer}, item{tree: tree, payload: payload, cost: len(payload)})
	}
}

// HandlePooledBatches is broadcast.Config.OnBatches. A proposer verifies the batches that are new to it.
func (m *Mempool) HandlePooledBatches(peer transport.PeerID, batches []broadcast.Batch, isProposing bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.submittedBytes > 0 {
		m.markEchoed(batches)
	}
	if isProposing {
		m.verifyPooledBatches(peer, batches, func(*entry) {})
	}
}

// verifyPooledBatches queues the batches that are not stored, and passes the entries of the others to visitStored. It requires m.mutex.
func (m *Mempool) verifyPooledBatches(peer transport.PeerID, batches []broadcast.Batch, visitStored func(*entry)) {
	next, expiryTime := item{tree: noTree}, m.config.Loop.GetMonotonicTime()+receivedLifetime
	for index, batch := range batches {
		if known := m.entriesByKey[batch.Key]; known != nil {
			known.expiryTime = expiryTime
			visitStored(known)
		} else {
			next.batches, next.cost = append(next.batches, batch), next.cost+len(batch.Bytes)
		}
		if next.cost >= targetMessageBytes || (next.cost > 0 && index == len(batches)-1) {
			m.pushItem(source{peer: peer, isRelay: true}, next)
			next = item{tree: noTree}
		}
	}
}

func (m *Mempool) pushItem(from source, added item) {
	if m.inbox.push(from, added, m.config.Loop.GetMonotonicTime(), m.config.MaxReceivedBytes) {
		m.startVerification()
	} else {
		m.statistics.DroppedMessages++
	}
}

// startVerification verifies the next items together. Items accumulate while the jobs
// run, so the jobs grow, and get cheaper for each signature, with the load.
func (m *Mempool) startVerification() {
	if m.inbox.jobCount == maxVerificationJobs {
		return
	}
	items := m.inbox.takeItems(targetJobBytes, m.config.Loop.GetMonotonicTime())
	if len(items) == 0 {
		return
	}
	m.inbox.jobCount++
	m.config.Loop.RunInBackground(func() {
		m.admitBatches(m.verifyBatches(m.decodeBatches(m.splitItems(items))))
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.inbox.jobCount--
		m.startVerification()
	}, nil)
}

func (m *Mempool) splitItems(items []item) (received []receivedBatch) {
	for _, next := range items {
		if next.payload != nil {
			m.muteSource(next.sender)
		}
		for _, batch := range next.batches {
			if next.lacksKeys {
				batch = broadcast.NewBatch(batch.Bytes)
			}
			received = append(received, receivedBatch{Batch: batch, sender: next.sender, tree: next.tree})
		}
	}
	return received
}

// decodeBatches decodes the batches that are not stored, and drops those that could not be, before any signature is checked.
func (m *Mempool) decodeBatches(received []receivedBatch) (kept []receivedBatch) {
	isSeen := map[broadcast.Key]bool{}
	for _, next := range received {
		m.mutex.Lock()
		isKnown, isThrottled := m.entriesByKey[next.Key] != nil || isSeen[next.Key], next.sender.isThrottled(m.config.Loop.GetMonotonicTime())
		m.mutex.Unlock()
		if isThrottled {
			continue
		}
		if !isKnown {
			var err error
			if next.decoded, err = types.DecodeBundle(next.Bytes); err != nil {
				m.muteSource(next.sender)
				m.config.Broadcast.ReportInvalidBatch(next.Key)
				continue
			}
			if !m.checkAdmission(&next) {
				continue
			}
		}
		isSeen[next.Key], kept = true, append(kept, next)
	}
	return kept
}

// checkAdmission reports whether the next blocks can include a decoded batch and its firm has space, and charges its source if not.
func (m *Mempool) checkAdmission(received *receivedBatch) bool {
	err := m.config.CheckBatch(received.decoded)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if errors.Is(err, chain.ErrBatchEarly) && received.decoded.Batches[0].CheckedHeight <= m.committedHeight+maxHeightsAhead {
		err = nil
	}
	if err == nil && m.hasReceivedSpace(received) {
		return true
	}
	if err == nil {
		m.statistics.DroppedBatches++
	}
	// A relay cannot know what a block has just taken, or how much space this node has.
	if !received.sender.isRelay || (err != nil && !errors.Is(err, chain.ErrBatchCommitted)) {
		received.sender.chargeWaste(m.config.Loop.GetMonotonicTime(), len(received.Bytes))
	}
	return false
}

// hasReceivedSpace keeps space for the batches that the next block can take. Voters refuse a block that omits one, so a
// firm that could fill its share with others would cost an honest proposer its round.
func (m *Mempool) hasReceivedSpace(received *receivedBatch) bool {
	batch, limit := received.decoded, m.config.MaxReceivedBytes
	if batch.Batches[0].CheckedHeight > m.committedHeight {
		limit /= 2
	}
	fitsShare := func() bool {
		return ratelimit.FitsFairShare(getCost(batch), m.getFirmQueue(batch).receivedBytes, m.receivedBytes, limit)
	}
	if !fitsShare() {
		m.removeInadmissible(m.getFirmQueue(batch))
	}
	return fitsShare() && (received.tree == noTree || m.hasRelaySpace(m.getFirmQueue(batch), batch))
}

// removeInadmissible removes the peers' batches of queue that no block can take any more, once after each commit.
func (m *Mempool) removeInadmissible(queue *firmQueue) {
	if queue.checkedCommitCount == m.statistics.CommitCount {
		return
	}
	queue.checkedCommitCount = m.statistics.CommitCount
	hasRemoved := false
	for _, pending := range queue.all {
		if err := m.config.CheckBatch(pending.batch); err != nil && !pending.isSubmitted && !errors.Is(err, chain.ErrBatchEarly) {
			pending.isRemoved, hasRemoved = true, true
		}
	}
	if hasRemoved {
		m.compactQueues()
	}
}

func (m *Mempool) hasRelaySpace(queue *firmQueue, batch *types.Bundle) bool {
	limit := maxRelayedBytes * bits.OnesCount8(uint8(m.config.Overlay.GetTopology().RootTrees))
	return ratelimit.FitsFairShare(getCost(batch), queue.relayedBytes, m.relayedBytes, limit)
}

// verifyBatches drops the decoded batches that have an invalid signature.
func (m *Mempool) verifyBatches(received []receivedBatch) []receivedBatch {
	var batches []*types.Bundle
	var indexes []int
	for index, next := range received {
		if next.decoded != nil {
			batches, indexes = append(batches, next.decoded), append(indexes, index)
		}
	}
	for _, invalid := range m.config.VerifyBatches(batches) {
		m.muteSource(received[indexes[invalid]].sender)
		m.config.Broadcast.ReportInvalidBatch(received[indexes[invalid]].Key)
		received[indexes[invalid]].sender = nil
	}
	return slices.DeleteFunc(received, func(next receivedBatch) bool { return next.sender == nil })
}

func (m *Mempool) muteSource(sender *sourceQueue) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now, period := m.config.Loop.GetMonotonicTime(), entryMutePeriod
	if sender.isRelay {
		period = relayMutePeriod
	}
	if !sender.isThrottled(now) {
		m.statistics.InvalidMessages++
	}
	sender.mute(now, period)
}

// admitBatches stores verified batches, and relays those that came to this node as a root.
func (m *Mempool) admitBatches(verified []receivedBatch) {
	var relayed [overlay.TreeCount][]broadcast.Batch
	m.mutex.Lock()
	now := m.config.Loop.GetMonotonicTime()
	for _, received := range verified {
		stored := m.entriesByKey[received.Key]
		if isNew := stored == nil && received.decoded != nil; isNew && m.hasReceivedSpace(&received) {
			stored = m.addEntry(received.decoded, received.Key)
			stored.expiryTime = now + receivedLifetime
			stored.queue.receivedBytes += getCost(stored.batch)
			m.receivedBytes += getCost(stored.batch)
			m.statistics.ReceivedBatches++
			if received.tree == noTree {
				continue
			}
		}
		if stored != nil && received.tree != noTree && m.markRelayed(stored, received.tree) {
			relayed[received.tree] = append(relayed[received.tree], stored.getBroadcastBatch())
		} else if !received.sender.isRelay {
			received.sender.chargeWaste(now, len(received.Bytes))
		}
	}
	m.mutex.Unlock()
	for tree, batches := range relayed {
		if len(batches) > 0 {
			m.config.Broadcast.Relay(overlay.Tree(tree), batches)
		}
	}
}

// markRelayed reports whether stored is to be relayed down tree: once, and within its firm's share.
func (m *Mempool) markRelayed(stored *entry, tree overlay.Tree) bool {
	if stored.relayedTrees.Contains(tree) {
		return false
	}
	if stored.relayedTrees == 0 {
		if !m.hasRelaySpace(stored.queue, stored.batch) {
			return false
		}
		stored.queue.relayedBytes += getCost(stored.batch)
		m.relayedBytes += getCost(stored.batch)
	}
	stored.relayedTrees.Add(tree)
	return true
}
