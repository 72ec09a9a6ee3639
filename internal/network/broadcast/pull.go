package broadcast

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// The delay before the first request follows the lateness of the bundles that the trees did deliver.
	minPullDelay = 30 * time.Millisecond
	maxPullDelay = 250 * time.Millisecond
	// maxFetchDelay applies instead once the part has been proposed, because validators soon judge the proposer.
	maxFetchDelay = 50 * time.Millisecond
	// Each request to a holder waits half as long again as the one before, so congestion gets fewer requests.
	maxRetryDelay = 2 * time.Second
	// treeAttemptCount requests go to parents, which are near, before one goes to a node that must have the part.
	treeAttemptCount = 2
	// From keyAttemptCount on, every other request asks for a part's data, in case its keys are false.
	keyAttemptCount = 4
	// Keys that come from the proposer, and that are not proven false, are doubted only after keyTimeout without progress.
	// On a slow link the data would double the bundles.
	keyTimeout = maxRetryDelay
	// maxPullSources bounds the peers that a pull remembers as having its part.
	maxPullSources = 8
	// maxRebuiltBlocks bounds the slices that are rebuilt from one peer's keys in one round, in blocks of the largest size.
	maxRebuiltBlocks = 2
	// answerTimeout is how long a request outlives its height. A node that catches up passes heights within a round trip.
	answerTimeout = time.Second
)

var errInvalidData = errors.New("data does not match its hash")

type puller struct {
	// rootDelay replaces delay for the trees of which this node is a root.
	delay, rootDelay time.Duration
	// meanBundleBytes is the moving average of the new bundles, because a key does not tell a size.
	meanBundleBytes int
	missingBundles  map[Key]*missingBundle
	// requestTimes holds the last request to each peer that was sent one at this height, or within answerTimeout before it.
	requestTimes map[transport.PeerID]time.Duration
	// admittedBytes counts what parts have added to the pool in this round, and rebuiltBytes what each source of keys has taken from it.
	admittedBytes int
	rebuiltBytes  map[transport.PeerID]int
}

// missingBundle is a bundle that parts of this node, and perhaps peers, wait for.
type missingBundle struct {
	parts     []*partState
	waiters   []transport.PeerID
	notedTime time.Duration
	// lastTarget, unless it is the zero value, was asked at requestTime. The repeats have taken paidBytes of the repair budget.
	lastTarget  transport.PeerID
	requestTime time.Duration
	paidBytes   int
}

// pull is the state of an incomplete part.
type pull struct {
	// notedKeys lists the bundles that were missing, and missingCount counts those that still are.
	notedKeys    []Key
	missingCount int
	// hasProgressed says that a missing bundle has arrived since the last attempt.
	hasProgressed, hasWaited   bool
	isFetched, hasDoubtfulKeys bool
	// startTime is when the first request left. progressTime is that, or when the last missing bundle arrived.
	startTime, progressTime time.Duration
	// sources have the part, and the latest is first.
	sources      []transport.PeerID
	attemptCount int
	retryDelay   time.Duration
	// asksSourceFirst is set if the part is not being streamed, so that parents are unlikely to have it.
	asksSourceFirst bool
	attemptTime     time.Duration
	cancelAttempt   func()
}

func newPuller() puller {
	return puller{delay: minPullDelay, rootDelay: minPullDelay, missingBundles: map[Key]*missingBundle{}, requestTimes: map[transport.PeerID]time.Duration{}}
}

func (p *puller) enterHeight(now time.Duration) {
	p.delay, p.rootDelay = max(p.delay*7/8, minPullDelay), max(p.rootDelay*3/4, minPullDelay)
	maps.DeleteFunc(p.requestTimes, func(_ transport.PeerID, requestTime time.Duration) bool { return now >= requestTime+answerTimeout })
}

func (p *puller) isAsked(peer transport.PeerID) bool {
	_, isAsked := p.requestTimes[peer]
	return isAsked
}

func (p *partState) getPull() *pull {
	if p.pull == nil {
		p.pull = new(pull)
	}
	return p.pull
}

// Fetch delivers the parts with hashes. It pulls those that have not arrived after delay, from its parents, sources
// and other validators in turn, until they arrive or the height passes. A positive delay says that they are being streamed.
func (s *Service) Fetch(height types.Height, hashes []types.Hash, sources []transport.PeerID, delay time.Duration) {
	s.config.Loop.Post(func() {
		if s.view == nil || height != s.getHeight() {
			return
		}
		if delay > 0 {
			delay = max(delay, min(s.puller.delay, s.getMaxFetchDelay()))
		}
		for _, hash := range hashes {
			part := s.getPart(hash, streamKey{height, s.round})
			if part.isRetained = true; !slices.ContainsFunc(part.deliveries, func(delivery Part) bool { return delivery.IsPulled }) {
				part.deliveries = append(part.deliveries, Part{Height: height, Hash: hash, IsPulled: true})
			}
			if part.data != nil {
				s.completePart(part, part.data, nil)
				continue
			}
			s.startPull(part, sources, delay)
			if state := part.pull; !state.isFetched && state.attemptCount < treeAttemptCount && s.getNow()+delay < state.attemptTime {
				s.scheduleAttempt(part, delay)
			}
			part.pull.isFetched = true
		}
	})
}

// CancelFetch stops the pulls that Fetch started for hashes, and forgets those parts. One that a stream still waits for is kept.
func (s *Service) CancelFetch(height types.Height, hashes map[types.Hash]bool) {
	s.config.Loop.Post(func() {
		maps.DeleteFunc(s.parts, func(hash types.Hash, part *partState) bool {
			isCanceled := hashes[hash] && part.position.height == height && !slices.ContainsFunc(part.deliveries, func(delivery Part) bool { return !delivery.IsPulled })
			if isCanceled {
				s.cancelPull(part)
			}
			return isCanceled
		})
	})
}

// SupplyBundles takes those of bundles that a part lacks, as if a pull had brought them. They need not be verified.
func (s *Service) SupplyBundles(bundles []Bundle) {
	s.config.Loop.Post(func() {
		if missing := slices.DeleteFunc(bundles, func(bundle Bundle) bool { return s.puller.missingBundles[bundle.Key] == nil }); len(missing) > 0 {
			s.storeBundles(s.self, noTree, missing, false)
		}
	})
}

// startPull makes a request after delay, unless one is due earlier. A pull in progress is hastened only by a new source.
func (s *Service) startPull(part *partState, sources []transport.PeerID, delay time.Duration) {
	state, hasNewSource := part.getPull(), false
	for _, source := range sources {
		if source != s.self && !slices.Contains(state.sources, source) {
			state.sources, hasNewSource = slices.Insert(state.sources[:min(len(state.sources), maxPullSources-1)], 0, source), true
		}
	}
	state.asksSourceFirst = state.asksSourceFirst || (delay == 0 && hasNewSource)
	if state.cancelAttempt == nil || (hasNewSource && s.getNow()+delay < state.attemptTime) {
		s.scheduleAttempt(part, delay)
	}
}

func (s *Service) scheduleAttempt(part *partState, delay time.Duration) {
	if part.pull.cancelAttempt != nil {
		part.pull.cancelAttempt()
	}
	part.pull.attemptTime, part.pull.cancelAttempt = s.getNow()+delay, s.config.Loop.PostAfter(delay, func() { s.requestPart(part) })
}

func (s *Service) cancelPull(part *partState) {
	if part.pull == nil {
		return
	}
	if s.forgetMissingBundles(part); part.pull.cancelAttempt != nil {
		part.pull.cancelAttempt()
	}
	part.pull = nil
}

// noteMissingBundles registers the bundles of part that the pool lacks, and returns their number.
func (s *Service) noteMissingBundles(part *partState) (missingCount int) {
	for _, key := range part.keys {
		if s.pool.entries[key] != nil {
			continue
		}
		missing := s.puller.missingBundles[key]
		if missing == nil {
			missing = &missingBundle{notedTime: s.getNow()}
			s.puller.missingBundles[key] = missing
		}
		if !slices.Contains(missing.parts, part) {
			missing.parts = append(missing.parts, part)
			state := part.getPull()
			state.notedKeys, state.missingCount = append(state.notedKeys, key), state.missingCount+1
		}
		missingCount++
	}
	return missingCount
}

func (s *Service) forgetMissingBundles(part *partState) {
	if part.pull == nil {
		return
	}
	keys := part.pull.notedKeys
	part.pull.notedKeys, part.pull.missingCount = nil, 0
	for _, key := range keys {
		if missing := s.puller.missingBundles[key]; missing != nil {
			if missing.parts = slices.DeleteFunc(missing.parts, func(other *partState) bool { return other == part }); len(missing.parts) == 0 {
				delete(s.puller.missingBundles, key)
			}
		}
	}
}

func (s *Service) listMissingKeys(state *pull) []Key {
	return slices.DeleteFunc(slices.Clone(state.notedKeys), func(key Key) bool { return s.puller.missingBundles[key] == nil })
}

// resolveMissingBundle adds bundle to the answers for its waiters, and returns the parts that now lack nothing.
func (s *Service) resolveMissingBundle(bundle Bundle, missing *missingBundle, source transport.PeerID, isFromTree bool, answers *peerGroups[Bundle]) (completed []*partState) {
	delete(s.puller.missingBundles, bundle.Key)
	s.lateBytes.Add(int64(len(bundle.Bytes)))
	if source == missing.lastTarget {
		s.repairs.Refund(missing.paidBytes)
	}
	if (isFromTree || source == s.self) && missing.lastTarget != (transport.PeerID{}) {
		s.puller.learnDelay(s.getNow()-missing.notedTime, source == s.self)
	}
	for _, waiter := range missing.waiters {
		if s.chargeAnswer(waiter, len(bundle.Bytes)) {
			answers.addValue(waiter, bundle)
		}
	}
	for _, part := range missing.parts {
		part.pull.hasProgressed, part.pull.progressTime = true, s.getNow()
		if part.pull.missingCount--; part.pull.missingCount == 0 {
			completed = append(completed, part)
		}
	}
	return completed
}

// requestPart makes the next attempt: for the missing bundles if they are known, and otherwise for the part.
func (s *Service) requestPart(part *partState) {
	state := part.pull
	// The rest is probably on its way, and a request to the holder would only queue a second copy. The wait happens once
	// between two attempts, so a peer that sends one bundle at a time cannot hold the pull.
	if state.hasProgressed && state.attemptCount > treeAttemptCount && !state.hasWaited {
		state.hasProgressed, state.hasWaited = false, true
		s.scheduleAttempt(part, state.retryDelay)
		return
	}
	state.hasProgressed, state.hasWaited = false, false
	holder, attempt := s.selectHolder(part), state.attemptCount
	if attempt == 0 {
		state.startTime, state.progressTime = s.getNow(), s.getNow()
	}
	doubtsKeys := state.hasDoubtfulKeys || s.getNow() >= state.progressTime+keyTimeout
	if state.missingCount > 0 && (!doubtsKeys || attempt < keyAttemptCount || attempt%2 == 1) {
		var requests peerGroups[Key]
		for _, key := range s.listMissingKeys(state) {
			if target := s.selectTarget(state, key.GetTree(), holder); s.admitRequest(s.puller.missingBundles[key], target) {
				requests.addValue(target, key)
			}
		}
		if len(requests.peers) == 0 {
			s.scheduleAttempt(part, max(state.retryDelay, minPullDelay))
			return
		}
		requests.visitAll(func(peer transport.PeerID, keys []Key) { s.sendRequest(peer, &message{requestedKeys: keys}) })
	} else {
		request := partRequest{hash: part.hash, needsData: doubtsKeys && attempt >= treeAttemptCount+1}
		s.sendRequest(s.selectTarget(state, Key(part.hash[:len(Key{})]).GetTree(), holder), &message{partRequests: []partRequest{request}})
	}
	state.attemptCount, state.asksSourceFirst = attempt+1, false
	s.scheduleAttempt(part, s.getRetryDelay(state, holder))
}

// getRetryDelay lets another parent be asked soon, because it is near. The last one may have to wait for the holder's
// answer to its own request.
func (s *Service) getRetryDelay(state *pull, holder transport.PeerID) time.Duration {
	delay := s.puller.delay
	if state.isFetched {
		delay = min(delay, s.getMaxFetchDelay())
	}
	if delay += minPullDelay; state.attemptCount >= treeAttemptCount || s.config.Overlay.GetTopology().RootTrees != 0 {
		roundTrip, _ := s.config.Network.GetRoundTrip(holder)
		delay = max(delay, minPullDelay+roundTrip*9/8)
	}
	if state.attemptCount > treeAttemptCount {
		delay = max(delay, state.retryDelay*3/2)
	}
	state.retryDelay = min(delay, maxRetryDelay)
	return state.retryDelay
}

// selectTarget takes the distinct parents of the other trees in turn. A root has no nearer source than holder. So if the root
// of tree is silent, that of the next tree fetches one copy for the whole site.
func (s *Service) selectTarget(state *pull, tree overlay.Tree, holder transport.PeerID) transport.PeerID {
	topology := s.config.Overlay.GetTopology()
	if s.asksOnlyParents(state, topology) {
		return topology.Parents[tree.Add(state.attemptCount+1)]
	}
	if state.asksSourceFirst || state.attemptCount >= treeAttemptCount || topology.RootTrees.Contains(tree) {
		return holder
	}
	parents := append(make([]transport.PeerID, 0, overlay.TreeCount), topology.Parents[tree])
	for offset := 1; offset < overlay.TreeCount; offset++ {
		if parent := topology.Parents[tree.Add(offset)]; topology.RootTrees.Contains(tree.Add(offset)) && offset == state.attemptCount+1 {
			return holder
		} else if parent != (transport.PeerID{}) && !slices.Contains(parents, parent) {
			if parents = append(parents, parent); len(parents) == state.attemptCount+2 {
				return parent
			}
		}
	}
	return holder
}

// selectHolder takes the sources in turn, and in every third attempt, or if none is linked, another validator.
func (s *Service) selectHolder(part *partState) transport.PeerID {
	state := part.pull
	sources := slices.DeleteFunc(slices.Clone(state.sources), func(peer transport.PeerID) bool { return !s.config.Network.IsConnected(peer) })
	if laterCount := max(state.attemptCount-treeAttemptCount, 0); len(sources) > 0 && (state.asksSourceFirst || laterCount%3 != 2) {
		if state.asksSourceFirst {
			return sources[0]
		}
		return sources[(laterCount-laterCount/3)%len(sources)]
	}
	validators := s.view.Validators
	first := int(binary.BigEndian.Uint16(s.self[:])) + int(part.hash[0]) + state.attemptCount - state.attemptCount*2/3*min(len(sources), 1)
	for offset := range validators.GetCount() {
		if peer := validators.GetValidator((first + offset) % validators.GetCount()).NodeKey; s.config.Network.IsConnected(peer) {
			return peer
		}
	}
	return transport.PeerID{}
}

func (s *Service) sendRequest(peer transport.PeerID, request *message) {
	request.tree, s.puller.requestTimes[peer] = noTree, s.getNow()
	s.sendMessage(request, peer)
	s.counters.requests.Add(1)
}

func (s *Service) handlePartResponse(peer transport.PeerID, response partResponse) error {
	part := s.parts[response.hash]
	if part == nil || part.pull == nil || !s.puller.isAsked(peer) || (len(response.keys) > 0 && part.keys != nil) {
		return nil
	}
	if !s.applyBody(part, response.body, peer) {
		return errInvalidData
	}
	// A peer answers with keys only if it has their bundles.
	if part.data == nil && part.keys != nil {
		part.pull.hasDoubtfulKeys = part.pull.hasDoubtfulKeys || peer != s.proposer
		s.sendRequest(peer, &message{requestedKeys: s.listMissingKeys(part.pull)})
	}
	return nil
}

// GetLateBytes returns the size of the bundles that have arrived in this round after a slice named them. It does not use the loop.
func (s *Service) GetLateBytes() int { return int(s.lateBytes.Load()) }
