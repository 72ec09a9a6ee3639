package broadcast

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	entryOverheadBytes = 128
	// PoolLifetime is how long a bundle that no block takes stays in the pool.
	PoolLifetime = 10 * time.Second
	// PoolLifetimeHeights must pass too. On slow links one height can outlast PoolLifetime, and the bundles that the links
	// have carried meanwhile are all that can commit.
	PoolLifetimeHeights = 8
	// retiredPositionCount is the number of heights and rounds for which a retired entry is still served.
	retiredPositionCount = 3
)

// pool holds the bundles from which slices are rebuilt.
type pool struct {
	entries map[Key]*poolEntry
	// arrivals and retentions are in the order in which entries may end, so that expireEntries visits no other.
	arrivals   []*poolEntry
	retentions []retention
	// sourceBytes and byteCount count the entries that are not retired.
	sourceBytes map[transport.PeerID]int
	byteCount   int
	// maxBytes is shared between the peers that the bundles came from.
	maxBytes int
	// height is that of the last expireEntries.
	height types.Height
}

type retention struct {
	entry            *poolEntry
	endPositionCount int
}

type poolEntry struct {
	Bundle
	source        transport.PeerID
	arrivalTime   time.Duration
	arrivalHeight types.Height
	// isRetired says that the entry is in no share. It is then discarded at the position count retainedUntil.
	isRetired     bool
	retainedUntil int
	// receivedTrees holds the trees whose parent has sent the bundle, and relayedTrees those whose children were sent it.
	receivedTrees, relayedTrees overlay.TreeSet
	// isVerifiedBySource says that source is a parent, and claims that the root has verified the bundle. isInvalid is this node's result.
	isVerifiedBySource, isInvalid bool
	copies                        copyBudgets
}

func (e *poolEntry) getCost() int { return len(e.Bytes) + entryOverheadBytes }

func newPool() pool {
	return pool{entries: map[Key]*poolEntry{}, sourceBytes: map[transport.PeerID]int{}}
}

// addEntry stores a new bundle in the share of source, or returns nil if that is full.
func (p *pool) addEntry(bundle Bundle, source transport.PeerID, now time.Duration) *poolEntry {
	added := &poolEntry{Bundle: bundle, source: source, arrivalTime: now, arrivalHeight: p.height}
	if !ratelimit.FitsFairShare(added.getCost(), p.sourceBytes[source], p.byteCount, p.maxBytes) {
		return nil
	}
	p.sourceBytes[source] += added.getCost()
	p.byteCount += added.getCost()
	p.entries[bundle.Key], p.arrivals = added, append(p.arrivals, added)
	return added
}

// addRetiredEntry stores a new bundle that a part needs, outside all shares.
func (p *pool) addRetiredEntry(bundle Bundle, now time.Duration, positionCount int) *poolEntry {
	added := &poolEntry{Bundle: bundle, arrivalTime: now, isRetired: true}
	p.entries[bundle.Key] = added
	p.retainEntry(added, positionCount)
	return added
}

func (p *pool) retireEntries(keys []Key, positionCount int) {
	for _, key := range keys {
		if used := p.entries[key]; used != nil {
			p.releaseShare(used)
			p.retainEntry(used, positionCount)
			used.DropDecoded()
		}
	}
}

func (p *pool) releaseShare(released *poolEntry) {
	if !released.isRetired {
		released.isRetired = true
		if p.sourceBytes[released.source] -= released.getCost(); p.sourceBytes[released.source] == 0 {
			delete(p.sourceBytes, released.source)
		}
		p.byteCount -= released.getCost()
	}
}

// retainEntry keeps an entry available to peers for retiredPositionCount positions.
func (p *pool) retainEntry(retained *poolEntry, positionCount int) {
	if endCount := positionCount + retiredPositionCount; retained.retainedUntil != endCount {
		retained.retainedUntil, p.retentions = endCount, append(p.retentions, retention{retained, endCount})
	}
}

func (p *pool) expireEntries(now time.Duration, height types.Height, positionCount int) {
	p.height = height
	for ; len(p.arrivals) > 0 && (p.arrivals[0].isRetired || IsExpired(now-p.arrivals[0].arrivalTime, height-p.arrivals[0].arrivalHeight)); p.arrivals = p.arrivals[1:] {
		p.releaseShare(p.arrivals[0])
		p.discardIfUnused(p.arrivals[0], positionCount)
	}
	for ; len(p.retentions) > 0 && p.retentions[0].endPositionCount <= positionCount; p.retentions = p.retentions[1:] {
		p.discardIfUnused(p.retentions[0].entry, positionCount)
	}
}

func (p *pool) discardIfUnused(candidate *poolEntry, positionCount int) {
	if candidate.isRetired && candidate.retainedUntil <= positionCount && p.entries[candidate.Key] == candidate {
		delete(p.entries, candidate.Key)
		candidate.EncodedBundle, candidate.copies = types.EncodedBundle{}, nil // arrivals may still refer to the entry.
	}
}

// IsExpired reports whether a pool forgets a bundle that no block has taken for age and heightCount heights.
func IsExpired(age time.Duration, heightCount types.Height) bool {
	return age >= PoolLifetime && heightCount >= PoolLifetimeHeights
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
