package mempool

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// entry is a bundle with verified signatures.
type entry struct {
	*types.Bundle
	key      broadcast.Key
	origin   origin
	shareKey shareKey
	// cost is under the parameters at arrival.
	cost    types.Work
	arrival timestamp
	// treeTime is when this node relayed the bundle as a root or got its echo, and otherwise its arrival.
	treeTime time.Duration

	// shareLink is set once a block may take the bundle, and expiryLink while it is only a peer's.
	shareLink, expiryLink listLink
	// offerLink is set if a validator has offered the bundle, last at offerHeight.
	offerLink   listLink
	offerHeight types.Height
	// submission is nil unless the bundle was submitted to this node.
	submission *submission
	// relayedTrees holds the trees down which this node has relayed the bundle as a root.
	relayedTrees overlay.TreeSet
	// draftNumber is that of the last draft that took or refused the bundle.
	draftNumber uint64
}

func (e *entry) getEncoded() broadcast.Bundle { return broadcast.NewHashedBundle(e.GetEncoded()) }

// store holds the verified bundles. No operation visits more entries than it adds, takes or removes.
type store struct {
	entries map[broadcast.Key]*entry
	// batchCounts counts the entries that hold each batch id.
	batchCounts map[types.Hash]int32
	// shares is in order of creation, so that iteration is deterministic. sharesByKey indexes it.
	shares      []*share
	sharesByKey map[shareKey]*share
	// received holds the entries without a submission. originBytes and receivedBytes are their sizes.
	received, offered linkedList[entry]
	originBytes       map[origin]int
	receivedBytes     int
	// available counts the entries of all shares, unvisited those that the draft has not visited, and relayed those with relayedTrees.
	available, unvisited, relayed usage
}

func newStore() store {
	newUsage := func() usage { return usage{costs: map[origin]types.Work{}} }
	return store{
		entries: map[broadcast.Key]*entry{}, batchCounts: map[types.Hash]int32{}, sharesByKey: map[shareKey]*share{},
		originBytes: map[origin]int{}, available: newUsage(), unvisited: newUsage(), relayed: newUsage(),
	}
}

// addEntry stores bundle as a peer's.
func (m *Mempool) addEntry(bundle *types.Bundle, key broadcast.Key) *entry {
	added := &entry{
		Bundle: bundle, key: key, origin: m.readOrigin(bundle.Bytes), shareKey: m.selectShare(bundle),
		cost: getCost(bundle, &m.view.Parameters), arrival: m.getTimestamp(), draftNumber: m.draft.number - 1,
	}
	for _, batch := range bundle.Batches {
		m.store.batchCounts[batch.ID]++
	}
	m.store.entries[key] = added
	m.store.received.pushBack(added, &added.expiryLink)
	m.store.addReceivedBytes(added.origin, len(bundle.Bytes))
	return added
}

func (s *store) addReceivedBytes(owner origin, delta int) {
	if s.originBytes[owner] += delta; s.originBytes[owner] == 0 {
		delete(s.originBytes, owner)
	}
	s.receivedBytes += delta
}

func (s *store) removeFromReceived(removed *entry) {
	if removed.expiryLink.isLinked() {
		removed.expiryLink.removeFromList()
		s.addReceivedBytes(removed.origin, -len(removed.Bytes))
	}
}

// addToShare lets a block of this node take added.
func (m *Mempool) addToShare(added *entry) {
	if added.shareLink.isLinked() {
		return
	}
	owner := m.store.sharesByKey[added.shareKey]
	if owner == nil {
		owner = &share{key: added.shareKey}
		m.store.sharesByKey[owner.key], m.store.shares = owner, append(m.store.shares, owner)
	}
	if owner.entries.getFront() == nil {
		owner.frontHeight = m.view.GetHeight()
	}
	owner.entries.pushBack(added, &added.shareLink)
	owner.next = cmp.Or(owner.next, added)
	m.store.available.addEntry(added)
	m.store.unvisited.addEntry(added)
}

func (m *Mempool) removeEntry(removed *entry) {
	delete(m.store.entries, removed.key)
	for _, batch := range removed.Batches {
		if m.store.batchCounts[batch.ID]--; m.store.batchCounts[batch.ID] == 0 {
			delete(m.store.batchCounts, batch.ID)
		}
	}
	if removed.shareLink.isLinked() {
		m.markVisited(removed)
		if owner := m.store.sharesByKey[removed.shareKey]; owner.entries.getFront() == removed {
			owner.frontHeight = m.view.GetHeight()
		}
		m.store.available.removeEntry(removed)
		removed.shareLink.removeFromList()
	}
	if removed.relayedTrees != 0 {
		m.store.relayed.removeEntry(removed)
	}
	if removed.submission != nil {
		m.forwarder.removeSubmission(removed, m.getNow())
	}
	m.store.removeFromReceived(removed)
	removed.offerLink.removeFromList()
}

// isObsolete reports whether no later block can include candidate.
func (m *Mempool) isObsolete(candidate *entry) bool {
	err := m.config.Ledger.CheckBundle(candidate.Bundle)
	if err != nil && candidate.submission != nil && !errors.Is(err, chain.ErrBatchCommitted) {
		m.statistics.ExpiredBundles++
	}
	return err != nil && !errors.Is(err, chain.ErrBatchEarly)
}

// removeObsoleteEntries examines only the front of each list. An entry further back goes when it gets there.
func (m *Mempool) removeObsoleteEntries() {
	removePrefix := func(entries *linkedList[entry], isRemoved func(*entry) bool) {
		for front := entries.getFront(); front != nil && isRemoved(front); front = entries.getFront() {
			m.removeEntry(front)
		}
	}
	for range m.store.received.elements.Len() {
		front := m.store.received.getFront()
		if !m.isExpired(front.arrival) {
			break
		}
		// An offer binds this node however old the bundle is.
		if front.offerLink.isLinked() {
			m.store.received.pushBack(front, &front.expiryLink)
		} else {
			m.removeEntry(front)
		}
	}
	m.forwarder.queues = slices.DeleteFunc(m.forwarder.queues, func(queue *submissionQueue) bool {
		removePrefix(&queue.all, m.isObsolete)
		return queue.all.getFront() == nil
	})
	m.store.shares = slices.DeleteFunc(m.store.shares, func(owner *share) bool {
		removePrefix(&owner.entries, m.isObsolete)
		isEmpty := owner.entries.getFront() == nil
		if isEmpty {
			delete(m.store.sharesByKey, owner.key)
		}
		return isEmpty
	})
	for front := m.store.offered.getFront(); front != nil && front.offerHeight+offerLifetimeHeights < m.view.GetHeight(); front = m.store.offered.getFront() {
		front.offerLink.removeFromList()
	}
}
