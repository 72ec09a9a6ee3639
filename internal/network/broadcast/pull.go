package broadcast

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxActivePulls bounds the requests in flight. A refused pull keeps its slot during its
	// backoff, which bounds the request rate for hashes that nobody has.
	maxActivePulls = 16
	// maxPulls holds the parts of two proposals. The oldest queued pull yields to a new one.
	maxPulls = 2 * maxStreamParts

	minRequestTimeout = 100 * time.Millisecond
	maxRequestTimeout = 2 * time.Second
	refusalBackoff    = 5 * time.Millisecond
	maxRefusalBackoff = 200 * time.Millisecond
	// attemptCycle is the number of attempts of which only the last may ask the proposer.
	attemptCycle = 4

	// The delay between an index gap and its pull adapts between these bounds.
	minGapDelay = 30 * time.Millisecond
	maxGapDelay = 250 * time.Millisecond
	// maxGapLength bounds the pulls that one part can cause.
	maxGapLength = 32
	// maxGapAttempts bounds a pull by index, since the part may not exist. Fetch covers the rest.
	maxGapAttempts   = 2 * attemptCycle
	recentRelayCount = 8
)

// pull is the retrieval of one part. It is delayed, then queued, then active, and is queued again
// after each failed attempt.
type pull struct {
	key          pullKey
	sources      []transport.PeerID
	attemptCount int
	askedPeers   []transport.PeerID // In the current cycle of attempts.
	isAwaiting   bool               // The last of askedPeers has not answered.
	isActive     bool
	requestTime  time.Duration
	cancelTimer  func() // Nil while the pull is queued.
}

// getRequestTime returns 0 for a nil pull and before the first request.
func (p *pull) getRequestTime() time.Duration {
	if p == nil {
		return 0
	}
	return p.requestTime
}

func (p *pull) stopTimer() {
	if p.cancelTimer != nil {
		p.cancelTimer()
		p.cancelTimer = nil
	}
}

type puller struct {
	pulls       map[pullKey]*pull
	queue       []*pull
	activeCount int
	gapDelay    time.Duration
	// recentRelays have just delivered a valid shard, newest last: they are alive and do not withhold.
	recentRelays []transport.PeerID
	random       *rand.Rand
}

func newPuller(self transport.PeerID) puller {
	// Seeded by the node's identity: nodes differ from each other, and a simulation repeats.
	return puller{pulls: map[pullKey]*pull{}, gapDelay: minGapDelay, random: rand.New(rand.NewChaCha8(self))} // Spreads load; needs no secrecy.
}

// reset ends all pulls at a new height.
func (p *puller) reset() {
	for _, pending := range p.pulls {
		pending.stopTimer()
	}
	clear(p.pulls)
	p.queue, p.activeCount = nil, 0
	p.gapDelay = max(p.gapDelay*9/10, minGapDelay)
}

// observePush lengthens gapDelay if a pushed shard of part arrives shortly after the part was
// requested. Otherwise a busy network would get busier with duplicates.
func (p *puller) observePush(part *assembly, now time.Duration) {
	if part.requestTime > 0 && now-part.requestTime < 2*p.gapDelay {
		p.gapDelay = min(p.gapDelay*5/4, maxGapDelay)
	}
	part.requestTime = 0
}

func (p *puller) observeRelay(peer transport.PeerID) {
	p.recentRelays = slices.DeleteFunc(p.recentRelays, func(relay transport.PeerID) bool { return relay == peer })
	if len(p.recentRelays) == recentRelayCount {
		p.recentRelays = slices.Delete(p.recentRelays, 0, 1)
	}
	p.recentRelays = append(p.recentRelays, peer)
}

// detectGaps schedules pulls for the indexes that h shows to be missing, and for h itself in case
// too few of its shards arrive.
func (s *Service) detectGaps(current *stream, h *header) {
	if h.index >= types.MaxBlockSlices || h.index < current.nextIndex {
		return
	}
	for index := max(current.nextIndex, max(h.index, maxGapLength)-maxGapLength); index < h.index; index++ {
		s.schedulePull(pullKey{stream: h.streamKey, index: index}, nil, s.puller.gapDelay)
	}
	if h.dataShardCount > 1 {
		s.schedulePull(pullKey{stream: h.streamKey, index: h.index}, nil, 2*s.puller.gapDelay)
	}
	current.nextIndex = h.index + 1
}

func (s *Service) schedulePull(key pullKey, sources []transport.PeerID, delay time.Duration) {
	p := &s.puller
	if existing := p.pulls[key]; existing != nil {
		if len(sources) > 0 {
			existing.sources = sources
		}
		return
	}
	if len(p.pulls) >= maxPulls && len(p.queue) > 0 {
		s.finishPull(p.queue[len(p.queue)-1].key)
	}
	added := &pull{key: key, sources: sources}
	p.pulls[key] = added
	added.cancelTimer = s.config.Loop.PostAfter(delay, func() {
		added.cancelTimer = nil
		p.queue = slices.Insert(p.queue, 0, added)
		s.startPulls()
	})
}

// finishPull removes and returns the pull with key, or returns nil.
func (s *Service) finishPull(key pullKey) *pull {
	p := &s.puller
	finished := p.pulls[key]
	if finished == nil {
		return nil
	}
	delete(p.pulls, key)
	finished.stopTimer()
	p.queue = slices.DeleteFunc(p.queue, func(queued *pull) bool { return queued == finished })
	if finished.isActive {
		p.activeCount--
		s.config.Loop.Post(s.startPulls)
	}
	return finished
}

func (s *Service) startPulls() {
	p := &s.puller
	for p.activeCount < maxActivePulls && len(p.queue) > 0 {
		next := p.queue[0]
		p.queue = p.queue[1:]
		p.activeCount++
		next.isActive = true
		if peer, isFound := s.choosePeer(next); isFound {
			next.askedPeers, next.isAwaiting = append(next.askedPeers, peer), true
			if next.requestTime == 0 {
				next.requestTime = s.config.Loop.GetMonotonicTime()
			}
			s.sendPayload(peer, (&requestMessage{key: next.key}).encode())
			s.counters.requests.Add(1)
		}
		timeout := max(minRequestTimeout, 2*p.gapDelay) * time.Duration(1+next.attemptCount/attemptCycle)
		s.retryAfter(next, min(timeout, maxRequestTimeout))
	}
}

// retryAfter ends the current attempt of an active pull after delay.
func (s *Service) retryAfter(active *pull, delay time.Duration) {
	active.stopTimer()
	active.cancelTimer = s.config.Loop.PostAfter(delay, func() {
		active.cancelTimer, active.isAwaiting = nil, false
		if active.attemptCount++; !active.key.isByHash && active.attemptCount == maxGapAttempts {
			s.finishPull(active.key)
			return
		}
		if active.attemptCount%attemptCycle == 0 {
			active.askedPeers = nil
		}
		active.isActive = false
		s.puller.activeCount--
		s.puller.queue = append(s.puller.queue, active)
		s.startPulls()
	})
}

// choosePeer returns a connected peer for the next attempt. The proposer, which every validator
// would name as a source, is asked only in the last attempt of a cycle or if nobody else is left.
func (s *Service) choosePeer(next *pull) (transport.PeerID, bool) {
	round := s.round
	if !next.key.isByHash {
		round = next.key.stream.round
	}
	proposer := s.getPeer(s.view.GetProposer(round))
	var available, all []transport.PeerID
	for index := range s.view.Validators.GetCount() {
		all = append(all, s.getPeer(index))
		if s.view.IsAvailable(index) {
			available = append(available, s.getPeer(index))
		}
	}
	preferences := [attemptCycle][][]transport.PeerID{
		{next.sources, s.puller.recentRelays, available},
		{s.puller.recentRelays, next.sources, available},
		{all},
		{next.sources},
	}[next.attemptCount%attemptCycle]
	isLastOfCycle := next.attemptCount%attemptCycle == attemptCycle-1
	for _, candidates := range preferences {
		offset := s.puller.random.IntN(max(len(candidates), 1))
		for step := range candidates {
			peer := candidates[(offset+step)%len(candidates)]
			if (peer != proposer || isLastOfCycle) && !slices.Contains(next.askedPeers, peer) && s.canAsk(peer) {
				return peer, true
			}
		}
	}
	for _, peer := range slices.Concat([]transport.PeerID{proposer}, next.sources) {
		if s.canAsk(peer) {
			return peer, true
		}
	}
	return transport.PeerID{}, false
}

func (s *Service) canAsk(peer transport.PeerID) bool {
	return peer != s.self && !s.mutedPeers[peer] && s.config.Network.IsConnected(peer)
}

// handleResponse accepts the data of a pending pull from any peer, also after its timeout.
func (s *Service) handleResponse(peer transport.PeerID, response *responseMessage) error {
	pending := s.puller.pulls[response.key]
	if pending == nil && response.header != nil {
		// The pull by index has ended, but its late answer also serves a Fetch of the same part.
		response.key = pullKey{isByHash: true, hash: response.header.hash}
		pending = s.puller.pulls[response.key]
	}
	if pending == nil {
		return nil
	}
	if len(response.data) == 0 {
		if pending.isAwaiting && pending.askedPeers[len(pending.askedPeers)-1] == peer {
			pending.isAwaiting = false
			s.retryAfter(pending, min(refusalBackoff*time.Duration(pending.attemptCount*pending.attemptCount), maxRefusalBackoff))
		}
		return nil
	}
	key, h, hash := response.key, response.header, crypto.HashBytes(response.data)
	isConsistent := h == nil || (h.hash == hash && h.size == len(response.data))
	isRequested := (key.isByHash && key.hash == hash) || (!key.isByHash && h != nil && h.streamKey == key.stream && h.index == key.index)
	if !isConsistent || !isRequested {
		return errInvalidData
	}
	if h != nil {
		part, err := s.admitHeader(h)
		if err != nil {
			return err
		}
		if part != nil && !part.isComplete {
			s.counters.pulledParts.Add(1)
			s.completePart(part, response.data)
			return nil
		}
	}
	if key.isByHash {
		s.finishPull(key)
		s.storeContent(hash, response.data, streamKey{s.getHeight(), s.round})
		s.counters.pulledParts.Add(1)
		s.deliverFetched(hash, response.data)
	}
	return nil
}
