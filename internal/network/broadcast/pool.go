package broadcast

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
)

const (
	// maxPoolBytes is shared between the peers that the batches came from. A parent's share is about twice what a root relays.
	maxPoolBytes       = 112 << 20
	entryOverheadBytes = 128
	// floodedPoolBytes is the bound of Service.IsFlooded.
	floodedPoolBytes = 4 << 20
	// PoolLifetime is how long a batch that no block takes stays in the pool.
	PoolLifetime = 10 * time.Second
	// retiredPositionCount is the number of heights and rounds for which a retired entry is still served.
	retiredPositionCount = 3
)

// pool holds the batches from which slices are rebuilt. A lookup misses the processor's cache, so a part keeps its
// entries, and expiry visits a retired entry only when it is due.
type pool struct {
	entries map[Key]*poolEntry
	// order lists by arrival the entries that are not retired, and those retired since the last expireEntries.
	order []*poolEntry
	// retired lists the entries of each retiredUntil, modulo its length.
	retired [retiredPositionCount + 1][]*poolEntry
	// shares and byteCount count the entries that are not retired.
	shares    map[transport.PeerID]*poolShare
	byteCount int
}

// poolShare is the part of the pool that source has filled.
type poolShare struct {
	source    transport.PeerID
	byteCount int
}

type poolEntry struct {
	Batch
	// share is nil for an entry that was added as retired.
	share       *poolShare
	arrivalTime time.Duration
	// retiredUntil is 0, or the position count at which an entry that a block has used is discarded.
	retiredUntil int
	// streamedAt is the position count of the last round whose slices held the batch.
	streamedAt int
	// isOffered says that a validator has found the batch overdue, so that its arrivalTime here does not matter.
	isOffered bool
	// isDiscarded says that the pool no longer holds the entry, although a part may.
	isDiscarded bool
	// receivedTrees holds the trees whose parent has sent the batch, and relayedTrees those whose children were sent it.
	receivedTrees, relayedTrees overlay.TreeSet
}

func (e *poolEntry) getCost() int { return len(e.Bytes) + entryOverheadBytes }

func newPool() pool {
	return pool{entries: map[Key]*poolEntry{}, shares: map[transport.PeerID]*poolShare{}}
}

// addEntry stores a new batch in the share of source, or returns nil if that is full.
func (p *pool) addEntry(batch Batch, source transport.PeerID, now time.Duration) *poolEntry {
	share := p.shares[source]
	if share == nil {
		share = &poolShare{source: source}
		p.shares[source] = share
	}
	added := &poolEntry{Batch: batch, share: share, arrivalTime: now}
	if !ratelimit.FitsFairShare(added.getCost(), share.byteCount, p.byteCount, maxPoolBytes) {
		return nil
	}
	share.byteCount += added.getCost()
	p.byteCount += added.getCost()
	p.entries[batch.Key], p.order = added, append(p.order, added)
	return added
}

// addRetiredEntry stores a new batch that a part needs, outside all shares.
func (p *pool) addRetiredEntry(batch Batch, now time.Duration, positionCount int) *poolEntry {
	added := &poolEntry{Batch: batch, arrivalTime: now}
	p.entries[batch.Key] = added
	p.retireEntry(added, positionCount)
	return added
}

// findEntries returns the entry of each of keys, or nil where the pool lacks it. It reuses found, which is nil or its
// last result for the same keys.
func (p *pool) findEntries(keys []Key, found []*poolEntry) []*poolEntry {
	if found == nil {
		found = make([]*poolEntry, len(keys))
	}
	for index, held := range found {
		if held == nil || held.isDiscarded {
			found[index] = p.entries[keys[index]]
		}
	}
	return found
}

func (p *pool) retireEntry(used *poolEntry, positionCount int) {
	p.releaseShare(used)
	used.retiredUntil = positionCount + retiredPositionCount
	due := &p.retired[used.retiredUntil%len(p.retired)]
	*due = append(*due, used)
}

func (p *pool) releaseShare(released *poolEntry) {
	if released.share != nil && released.retiredUntil == 0 {
		released.share.byteCount -= released.getCost()
		p.byteCount -= released.getCost()
	}
}

// expireEntries must be called for every positionCount.
func (p *pool) expireEntries(now time.Duration, positionCount int) {
	p.order = slices.DeleteFunc(p.order, func(candidate *poolEntry) bool {
		if candidate.retiredUntil == 0 && now >= candidate.arrivalTime+PoolLifetime {
			p.releaseShare(candidate)
			p.discardEntry(candidate)
		}
		return candidate.isDiscarded || candidate.retiredUntil > 0
	})
	due := &p.retired[positionCount%len(p.retired)]
	for _, candidate := range *due {
		// A later block may have retired it again.
		if candidate.retiredUntil == positionCount {
			p.discardEntry(candidate)
		}
	}
	*due = slices.Delete(*due, 0, len(*due))
}

func (p *pool) discardEntry(discarded *poolEntry) {
	delete(p.entries, discarded.Key)
	discarded.isDiscarded, discarded.Bytes = true, nil
}

// visitBySource passes the selected batches that are not retired to visit, in one call for each source.
func (p *pool) visitBySource(isSelected func(*poolEntry) bool, visit func(source transport.PeerID, batches []Batch)) {
	var groups peerGroups[Batch]
	for _, held := range p.order {
		if held.retiredUntil == 0 && isSelected(held) {
			groups.addValue(held.share.source, held.Batch)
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
