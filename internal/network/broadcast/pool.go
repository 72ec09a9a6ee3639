package broadcast

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxPoolBytes is shared between the peers that the batches came from. A parent's share is about twice what a root relays.
	maxPoolBytes       = 112 << 20
	entryOverheadBytes = 128
	// PoolLifetime is how long a batch that no block takes stays in the pool.
	PoolLifetime = 10 * time.Second
	// PoolLifetimeHeights must pass too. On slow links one height can outlast PoolLifetime, and the batches that the links
	// have carried meanwhile are all that can commit.
	PoolLifetimeHeights = 8
	// retiredPositionCount is the number of heights and rounds for which a retired entry is still served.
	retiredPositionCount = 3
)

// pool holds the batches from which slices are rebuilt.
type pool struct {
	entries map[Key]*poolEntry
	// order lists the entries by arrival.
	order []*poolEntry
	// sourceBytes and byteCount count the entries that are not retired.
	sourceBytes map[transport.PeerID]int
	byteCount   int
	// height is that of the last expireEntries.
	height types.Height
}

type poolEntry struct {
	Batch
	source        transport.PeerID
	arrivalTime   time.Duration
	arrivalHeight types.Height
	// retiredUntil is 0, or the position count at which an entry that a block has used is discarded.
	retiredUntil int
	// streamedAt is the position count of the last round whose slices held the batch.
	streamedAt int
	// isOffered says that a validator has found the batch overdue, so that its arrivalTime here does not matter.
	isOffered bool
	// receivedTrees holds the trees whose parent has sent the batch, and relayedTrees those whose children were sent it.
	receivedTrees, relayedTrees overlay.TreeSet
	// isVerifiedBySource says that source is a root, and claims to have verified the batch. isInvalid is this node's result.
	isVerifiedBySource, isInvalid bool
	// isAnnounced says that this node has announced the batch, and has not been charged for the pulls of pulledPower.
	isAnnounced bool
	pulledPower types.Power
	copies      copyBudgets
}

func (e *poolEntry) getCost() int { return len(e.Bytes) + entryOverheadBytes }

func newPool() pool {
	return pool{entries: map[Key]*poolEntry{}, sourceBytes: map[transport.PeerID]int{}}
}

// addEntry stores a new batch in the share of source, or returns nil if that is full.
func (p *pool) addEntry(batch Batch, source transport.PeerID, now time.Duration) *poolEntry {
	added := &poolEntry{Batch: batch, source: source, arrivalTime: now, arrivalHeight: p.height}
	if !ratelimit.FitsFairShare(added.getCost(), p.sourceBytes[source], p.byteCount, maxPoolBytes) {
		return nil
	}
	p.sourceBytes[source] += added.getCost()
	p.byteCount += added.getCost()
	p.entries[batch.Key], p.order = added, append(p.order, added)
	return added
}

// addRetiredEntry stores a new batch that a part needs, outside all shares.
func (p *pool) addRetiredEntry(batch Batch, now time.Duration, positionCount int) *poolEntry {
	added := &poolEntry{Batch: batch, arrivalTime: now, retiredUntil: positionCount + retiredPositionCount}
	p.entries[batch.Key], p.order = added, append(p.order, added)
	return added
}

func (p *pool) retireEntries(keys []Key, positionCount int) {
	for _, key := range keys {
		if used := p.entries[key]; used != nil {
			p.releaseShare(used)
			used.retiredUntil = positionCount + retiredPositionCount
		}
	}
}

func (p *pool) releaseShare(released *poolEntry) {
	if released.retiredUntil == 0 {
		if p.sourceBytes[released.source] -= released.getCost(); p.sourceBytes[released.source] == 0 {
			delete(p.sourceBytes, released.source)
		}
		p.byteCount -= released.getCost()
	}
}

func (p *pool) expireEntries(now time.Duration, height types.Height, positionCount int) {
	p.height = height
	p.order = slices.DeleteFunc(p.order, func(candidate *poolEntry) bool {
		isOld := now >= candidate.arrivalTime+PoolLifetime && height >= candidate.arrivalHeight+PoolLifetimeHeights
		isExpired := candidate.retiredUntil <= positionCount && (candidate.retiredUntil > 0 || isOld)
		if isExpired {
			p.releaseShare(candidate)
			delete(p.entries, candidate.Key)
		}
		return isExpired
	})
}

// visitBySource passes the selected batches that are not retired to visit, in one call for each source.
func (p *pool) visitBySource(isSelected func(*poolEntry) bool, visit func(source transport.PeerID, batches []Batch)) {
	var groups peerGroups[Batch]
	for _, held := range p.order {
		if held.retiredUntil == 0 && isSelected(held) {
			groups.addValue(held.source, held.Batch)
		}
	}
	groups.visitAll(visit)
}

// peerGroups collects values by peer, and keeps the peers in a deterministic order.
type peerGroups[T any] struct {
	peers  []transport.PeerID
	values map[transport.PeerID][]T
}

func (g *peerGroups[T]) addValue(peer transport.PeerID, value T) {
	if g.values == nil {
		g.values = map[transport.PeerID][]T{}
	}
	if g.values[peer] == nil {
		g.peers = append(g.peers, peer)
	}
	g.values[peer] = append(g.values[peer], value)
}

func (g *peerGroups[T]) visitAll(visit func(transport.PeerID, []T)) {
	for _, peer := range g.peers {
		visit(peer, g.values[peer])
	}
}
