package mempool

import (
	"maps"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
)

const (
	// itemOverheadBytes bounds the number of queued items.
	itemOverheadBytes = 256
	// turnBytes is what one source adds to a job in its turn, so that a job holds bundles of many sources.
	turnBytes = 4 << 10
	// An entry node may send wasteBytesPerSecond of bundles that are known or inadmissible. The rest of its messages are dropped unread.
	wasteBytesPerSecond = 1 << 20
	wasteBurst          = 4 * time.Second
)

// sourceKind is the way in which a peer has sent unverified bundles.
type sourceKind int

const (
	// entrySource is an entry node, which has verified what it sends.
	entrySource sourceKind = iota
	// poolSource is a relay, which has not. The pool of the broadcast service bounds its bundles.
	poolSource
	// offerSource is a validator that expects the bundles in this node's block.
	offerSource
)

type sourceKey struct {
	peer transport.PeerID
	kind sourceKind
}

// source is charged for its bundles, because the firms that they name are unproven.
type source struct {
	sourceKey
	// firm is that of a validator, and empty for all other peers. The sources of a firm share memory.
	firm string
	// lanes take turns, so that one origin's backlog does not delay another. lanesByKey indexes them.
	lanes      linkedList[lane]
	lanesByKey map[laneKey]*lane
	link       listLink
	// debtBytes is what large bundles have taken beyond the source's turns.
	debtBytes int
	// offeredBytes is what an offerSource has queued.
	offeredBytes int
	// budget limits the waste of an entrySource, and offerBudget the bytes of an offerSource.
	budget      ratelimit.Bucket
	offerBudget offerBudget
	mutedUntil  time.Duration
}

// laneKey has the tree down which this node is to relay the bundles, or noTree.
type laneKey struct {
	origin
	tree overlay.Tree
}

// lane is a nonempty queue of a source.
type lane struct {
	laneKey
	source *source
	items  linkedList[item]
	link   listLink
}

// item is a bundle that waits for its verification.
type item struct {
	broadcast.Bundle
	lane    *lane
	link    listLink
	arrival timestamp
	// isInvalid is set by a job, and isRechecked once recheckRefusedOffers has verified the item again.
	isInvalid, isRechecked bool
}

// inbox holds the unverified bundles.
type inbox struct {
	sources map[sourceKey]*source
	// active lists the sources with items, in round-robin order.
	active linkedList[source]
	items  map[broadcast.Key][]*item
	// firmBytes and byteCount count the items of an entrySource, and pooledBytes those of a poolSource.
	firmBytes              map[string]int
	byteCount, pooledBytes int

	// No lane could be selected shortly before nextScanTime. newLanes were created since.
	nextScanTime time.Duration
	newLanes     []*lane

	// verifying holds the items of the jobCount running jobs.
	verifying linkedList[item]
	jobCount  int
	// refusedOffers holds the offered items that were inadmissible, until the height after their arrival or broadcast.PoolLifetime.
	refusedOffers []*item
}

func newInbox() inbox {
	return inbox{sources: map[sourceKey]*source{}, items: map[broadcast.Key][]*item{}, firmBytes: map[string]int{}}
}

func (m *Mempool) getSource(peer transport.PeerID, kind sourceKind) *source {
	key := sourceKey{peer, kind}
	if m.inbox.sources[key] == nil {
		m.inbox.sources[key] = &source{sourceKey: key, firm: m.getNodeFirm(peer), lanesByKey: map[laneKey]*lane{}}
	}
	return m.inbox.sources[key]
}

func (s *source) isThrottled(now time.Duration) bool {
	return now < s.mutedUntil || (s.kind == entrySource && s.budget.GetDelay(now, wasteBurst) > 0)
}

func (m *Mempool) chargeWaste(sender *source, byteCount int) {
	if sender.kind == entrySource && sender.peer != m.config.Self {
		sender.budget.Spend(m.getNow(), ratelimit.GetCost(byteCount, wasteBytesPerSecond))
	}
}

// pushItem queues bundle, unless sender has queued it already or has no space left.
func (m *Mempool) pushItem(sender *source, tree overlay.Tree, bundle broadcast.Bundle) {
	isQueued := slices.ContainsFunc(m.inbox.items[bundle.Key], func(other *item) bool { return other.lane.source == sender && other.lane.tree == tree })
	if isQueued || !m.hasInboxSpace(sender, len(bundle.Bytes)+itemOverheadBytes) {
		m.chargeWaste(sender, len(bundle.Bytes))
		m.statistics.DroppedBundles++
		return
	}
	key := laneKey{m.readOrigin(bundle.Bytes), tree}
	owner := sender.lanesByKey[key]
	if owner == nil {
		owner = &lane{laneKey: key, source: sender}
		sender.lanesByKey[key] = owner
		sender.lanes.pushBack(owner, &owner.link)
		m.inbox.newLanes = append(m.inbox.newLanes, owner)
	}
	if !sender.link.isLinked() {
		m.inbox.active.pushBack(sender, &sender.link)
	}
	added := &item{Bundle: bundle, lane: owner, arrival: m.getTimestamp()}
	owner.items.pushBack(added, &added.link)
	m.inbox.items[bundle.Key] = append(m.inbox.items[bundle.Key], added)
	m.inbox.addBytes(sender, len(bundle.Bytes)+itemOverheadBytes)
}

func (m *Mempool) hasInboxSpace(sender *source, byteCount int) bool {
	if sender.kind == entrySource {
		return ratelimit.FitsFairShare(byteCount, m.inbox.firmBytes[sender.firm], m.inbox.byteCount, m.getMaxReceivedBytes())
	}
	return sender.kind == poolSource || sender.offeredBytes+byteCount <= maxQueuedOfferBytes
}

func (i *inbox) addBytes(sender *source, delta int) {
	switch sender.kind {
	case poolSource:
		i.pooledBytes += delta
	case offerSource:
		sender.offeredBytes += delta
	case entrySource:
		i.firmBytes[sender.firm] += delta
		i.byteCount += delta
	}
}

func (i *inbox) removeItem(removed *item) {
	if i.items[removed.Key] = slices.DeleteFunc(i.items[removed.Key], func(other *item) bool { return other == removed }); len(i.items[removed.Key]) == 0 {
		delete(i.items, removed.Key)
	}
	owner, sender := removed.lane, removed.lane.source
	i.addBytes(sender, -len(removed.Bytes)-itemOverheadBytes)
	if removed.link.removeFromList(); owner.items.getFront() == nil {
		delete(sender.lanesByKey, owner.laneKey)
		owner.link.removeFromList()
	}
	if len(sender.lanesByKey) == 0 {
		sender.link.removeFromList()
	}
}

// takeItems removes about targetBytes from the lanes that isSelected selects, turnBytes of each source in turn.
func (i *inbox) takeItems(targetBytes int, isSelected func(*lane) bool, onTaken func(*item)) (items []*item) {
	// A full rotation in which no source has a selected lane ends the search.
	for takenBytes, idleCount := 0, 0; takenBytes < targetBytes && idleCount < i.active.elements.Len(); {
		sender := i.active.getFront()
		i.active.pushBack(sender, &sender.link)
		if sender.findLane(isSelected) == nil {
			idleCount++
			continue
		}
		idleCount = 0
		for sender.debtBytes < turnBytes && sender.findLane(isSelected) != nil {
			owner := sender.lanes.getFront()
			sender.lanes.pushBack(owner, &owner.link)
			taken := owner.items.getFront()
			i.removeItem(taken)
			onTaken(taken)
			items, takenBytes, sender.debtBytes = append(items, taken), takenBytes+len(taken.Bytes), sender.debtBytes+len(taken.Bytes)
		}
		sender.debtBytes = max(sender.debtBytes-turnBytes, 0)
	}
	return items
}

// findLane rotates the lanes until the first is one that isSelected selects, and returns it or nil.
func (s *source) findLane(isSelected func(*lane) bool) *lane {
	for range len(s.lanesByKey) {
		first := s.lanes.getFront()
		if isSelected(first) {
			return first
		}
		s.lanes.pushBack(first, &first.link)
	}
	return nil
}

// removeObsoleteItems removes the expired items, and the sources that equal a new one.
func (m *Mempool) removeObsoleteItems() {
	for sender := range m.inbox.active.iterateValues() {
		for owner := range sender.lanes.iterateValues() {
			for front := owner.items.getFront(); front != nil && m.isExpired(front.arrival); front = owner.items.getFront() {
				m.inbox.removeItem(front)
			}
		}
	}
	now := m.getNow()
	// A running job may still mute a linked source.
	maps.DeleteFunc(m.inbox.sources, func(key sourceKey, sender *source) bool {
		return !sender.link.isLinked() && now >= sender.mutedUntil && sender.budget.GetRefillTime(now) == 0 && sender.offerBudget.isFull(now) &&
			!m.config.Network.IsConnected(key.peer)
	})
}
