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
	// A job has jobBytesPerWork for each unit of the block budget, so it takes about a thirtieth of a block interval on any machine.
	jobBytesPerWork = 1
	// A node that proposes later verifies 1/lookaheadDivisor of a block in advance, because its block can be due at once.
	lookaheadDivisor = 4
	// The roots of all trees together relay relayedBlockCount blocks of uncommitted bundles.
	relayedBlockCount = 3
	// scanInterval bounds how late messages notice that a mute has ended, or that the roles have changed.
	scanInterval = 20 * time.Millisecond
	// maxHeightsAhead is how far above this node's last commit a received batch's checked height may be.
	maxHeightsAhead = 4
	// A malformed bundle or an invalid signature mutes a source that has verified what it sends for mutePeriod.
	// A relay may be honest, so its bundles only wait for relayMutePeriod.
	mutePeriod      = 30 * time.Second
	relayMutePeriod = time.Second
)

// HandleMessage queues the bundles of an entry node. It ignores the messages of another release.
func (m *Mempool) HandleMessage(peer transport.PeerID, payload []byte) {
	m.mutex.Lock()
	isThrottled := m.getSource(peer, entrySource).isThrottled(m.getNow())
	if isThrottled {
		m.statistics.DroppedMessages++
	}
	m.mutex.Unlock()
	if isThrottled || len(payload) == 0 || payload[0] != messageVersion {
		return
	}
	message, err := decodeForwardMessage(payload)

	m.mutex.Lock()
	defer m.mutex.Unlock()
	sender := m.getSource(peer, entrySource)
	if err != nil {
		m.muteSource(sender)
		return
	}
	if !m.config.Overlay.GetTopology().RootTrees.Contains(message.tree) {
		message.tree = noTree
	}
	var streamedKeys []broadcast.Key
	for _, bundle := range message.bundles {
		if m.pushItem(sender, message.tree, bundle); m.isStreamed(bundle.Key) {
			streamedKeys = append(streamedKeys, bundle.Key)
		}
	}
	m.supplyStreamedBundles(streamedKeys)
	m.verifyNewItems()
}

// HandlePooledBundles implements broadcast.Listener.
func (m *Mempool) HandlePooledBundles(peer transport.PeerID, tree overlay.Tree, bundles []broadcast.Bundle) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, bundle := range bundles {
		if known := m.store.entries[bundle.Key]; known == nil {
			m.pushItem(m.getSource(peer, poolSource), noTree, bundle)
		} else if known.submission != nil {
			m.handleEcho(known, tree)
		}
	}
	m.verifyNewItems()
}

// HandleOfferedBundles implements broadcast.Listener.
func (m *Mempool) HandleOfferedBundles(peer transport.PeerID, bundles []broadcast.Bundle) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	sender := m.getSource(peer, offerSource)
	var accepted []broadcast.Bundle
	for _, bundle := range bundles {
		if sender.isThrottled(m.getNow()) || !m.spendAcceptedOfferBudget(sender, len(bundle.Bytes)) {
			continue
		}
		accepted = append(accepted, bundle)
		if known := m.store.entries[bundle.Key]; known != nil {
			m.markOffered(known)
		} else {
			m.pushItem(sender, noTree, bundle)
		}
	}
	m.adoptBundles(sender, accepted)
	m.verifyNewItems()
}

func (m *Mempool) markOffered(offered *entry) {
	m.addToShare(offered)
	offered.offerHeight = m.view.GetHeight()
	m.store.offered.pushBack(offered, &offered.offerLink)
}

// recheckRefusedOffers verifies the refused offers of earlier heights again, because their validators may have been a height ahead.
func (m *Mempool) recheckRefusedOffers() {
	var items []*item
	m.inbox.refusedOffers = slices.DeleteFunc(m.inbox.refusedOffers, func(refused *item) bool {
		if refused.isRechecked = refused.arrival.height < m.view.GetHeight(); refused.isRechecked {
			items = append(items, refused)
		}
		return refused.isRechecked || m.getNow()-refused.arrival.time >= broadcast.PoolLifetime
	})
	if len(items) > 0 {
		m.startJob(items, nil)
	}
}

// verifyNewItems is startVerification after a message. That makes no space, so the lanes that wait are visited only every scanInterval.
func (m *Mempool) verifyNewItems() {
	if m.getNow() < m.inbox.nextScanTime {
		if isSelected := m.newLaneFilter(); isSelected == nil || !slices.ContainsFunc(m.inbox.newLanes, isSelected) {
			m.inbox.newLanes = nil
			return
		}
	}
	m.startVerification()
}

// startVerification verifies the items that this node has a use for. Items accumulate while the jobs run, so the jobs grow,
// and get cheaper for each signature, with the load.
func (m *Mempool) startVerification() {
	m.inbox.nextScanTime, m.inbox.newLanes = 0, nil
	for m.inbox.jobCount < m.config.Machine.GetJobCount() && m.inbox.active.getFront() != nil {
		isSelected := m.newLaneFilter()
		if isSelected == nil {
			return
		}
		items := m.inbox.takeItems(m.getJobBytes(), isSelected, m.chargePull)
		if len(items) == 0 {
			m.inbox.nextScanTime = m.getNow() + scanInterval
			return
		}
		for _, taken := range items {
			m.pacer.takenRate.addBytes(m.getNow(), len(taken.Bytes))
		}
		m.startJob(items, nil)
	}
}

// newLaneFilter returns the test of whether a lane's next bundle can be relayed or proposed soon, or nil if none can.
func (m *Mempool) newLaneFilter() func(*lane) bool {
	topology, proposerIndex := m.config.Overlay.GetTopology(), slices.Index(m.proposers, m.config.Self)
	if proposerIndex < 0 && (topology.RootTrees == 0 || m.inbox.byteCount == 0) {
		return nil
	}
	now, budget, blockedTrees := m.getNow(), m.getBudget(), m.findBlockedTrees(topology)
	lookahead, relayWindow := budget, relayedBlockCount*budget*types.Work(bits.OnesCount8(uint8(topology.RootTrees)))/overlay.TreeCount
	if proposerIndex > 0 {
		lookahead /= lookaheadDivisor
	}
	// A coming proposer that lacks processor time must first finish the current block, or it starts its own late.
	// Only the next one verifies the pool's bundles then, and none verifies direct copies.
	isSparing := proposerIndex > 0 && m.meter.isSaturated(&m.view.Parameters)
	skipsPool := isSparing && m.view.Validators.GetValidator(m.view.PredictNextProposer(0)).NodeKey != m.config.Self
	hasRelaySpace, hasLookaheadSpace := m.store.relayed.newSpaceTest(relayWindow, m.weights), m.store.unvisited.newSpaceTest(lookahead, m.weights)
	return func(candidate *lane) bool {
		switch {
		case candidate.source.isThrottled(now):
			return false
		case candidate.tree != noTree:
			return !blockedTrees.Contains(candidate.tree) && hasRelaySpace(candidate.origin)
		case proposerIndex < 0 || (candidate.isDirect() && (isSparing || !m.hasTimeForPull(candidate))):
			return false
		case candidate.source.kind == offerSource:
			return true
		default:
			return !skipsPool && hasLookaheadSpace(candidate.origin)
		}
	}
}

func (m *Mempool) postLockedAfter(delay time.Duration, task func()) {
	m.config.Loop.PostAfter(delay, func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		task()
	})
}

// verdict is the result of a job for one key. bundle is nil unless it is valid and admissible.
type verdict struct {
	bundle    *types.Bundle
	isInvalid bool
}

// startJob verifies items in the background, admits them, and then calls done, if it is set, under m.mutex.
func (m *Mempool) startJob(items []*item, done func()) {
	verdicts := map[broadcast.Key]verdict{}
	var unknown []broadcast.Bundle
	for _, next := range items {
		m.inbox.verifying.pushBack(next, &next.link)
		if known := m.store.entries[next.Key]; known != nil {
			verdicts[next.Key] = verdict{bundle: known.Bundle}
		} else if _, isListed := verdicts[next.Key]; !isListed {
			verdicts[next.Key], unknown = verdict{}, append(unknown, next.Bundle)
		}
	}
	m.inbox.jobCount++
	startTime := m.getNow()
	m.meter.addActivity(startTime, 1)
	maxCheckedHeight := m.view.GetHeight() - 1 + maxHeightsAhead
	m.config.Loop.RunInBackground(func() { m.verifyBundles(unknown, maxCheckedHeight, verdicts) }, func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.inbox.jobCount--
		m.meter.addActivity(m.getNow(), -1)
		m.meter.jobTime += m.getNow() - startTime
		if m.admitItems(items, verdicts); done != nil {
			done()
		}
		m.recheckRefusedOffers()
		m.startVerification()
	})
}

// verifyBundles sets the verdicts of encoded. It checks no signature of a bundle that the next blocks cannot include.
// It runs without m.mutex.
func (m *Mempool) verifyBundles(encoded []broadcast.Bundle, maxCheckedHeight types.Height, verdicts map[broadcast.Key]verdict) {
	var bundles []*types.Bundle
	var keys []broadcast.Key
	for _, next := range encoded {
		bundle, err := next.Decode()
		if err != nil {
			verdicts[next.Key] = verdict{isInvalid: true}
			continue
		}
		isFarAhead := func(batch *types.Batch) bool { return batch.CheckedHeight > maxCheckedHeight }
		if err := m.config.Ledger.CheckBundle(bundle); err == nil || (errors.Is(err, chain.ErrBatchEarly) && !slices.ContainsFunc(bundle.Batches, isFarAhead)) {
			verdicts[next.Key], bundles, keys = verdict{bundle: bundle}, append(bundles, bundle), append(keys, next.Key)
		}
	}
	for _, index := range m.config.VerifyBundles(bundles) {
		verdicts[keys[index]] = verdict{isInvalid: true}
	}
}

func (m *Mempool) muteSource(sender *source) {
	now, period := m.getNow(), mutePeriod
	if sender.kind == poolSource {
		period = relayMutePeriod
	}
	if now >= sender.mutedUntil {
		m.statistics.InvalidMessages++
	}
	sender.mutedUntil = now + period
}

// admitItems stores the valid bundles, and relays those that came to this node as a root.
func (m *Mempool) admitItems(items []*item, verdicts map[broadcast.Key]verdict) {
	var relayed [overlay.TreeCount][]broadcast.Bundle
	for _, received := range items {
		received.link.removeFromList()
		sender, tree, result := received.lane.source, received.lane.tree, verdicts[received.Key]
		stored := m.storeItem(received, result.bundle)
		switch {
		case result.isInvalid:
			received.isInvalid = true
			m.muteSource(sender)
			m.config.Broadcast.ReportInvalidBundle(received.Key)
		case stored == nil && sender.kind == offerSource && !received.isRechecked:
			m.inbox.refusedOffers = append(m.inbox.refusedOffers, received)
		case stored == nil || (tree != noTree && stored.relayedTrees.Contains(tree)):
			m.chargeWaste(sender, len(received.Bytes))
		case sender.kind == offerSource:
			m.markOffered(stored)
		case tree != noTree:
			if stored.relayedTrees == 0 {
				m.store.relayed.addEntry(stored)
			}
			stored.relayedTrees.Add(tree)
			stored.treeTime = m.getNow()
			relayed[tree] = append(relayed[tree], stored.getEncoded())
		}
	}
	for tree, bundles := range relayed {
		if len(bundles) > 0 {
			m.config.Broadcast.Relay(overlay.Tree(tree), bundles)
		}
	}
}

// storeItem returns the entry of received, or nil if verified is nil or its origin has filled its share of the memory.
func (m *Mempool) storeItem(received *item, verified *types.Bundle) *entry {
	stored := m.store.entries[received.Key]
	if stored == nil && verified != nil {
		if received.lane.source.kind != offerSource &&
			!ratelimit.FitsFairShare(len(received.Bytes), m.store.originBytes[received.lane.origin], m.store.receivedBytes, m.getMaxReceivedBytes()) {
			m.statistics.DroppedBundles++
			return nil
		}
		stored = m.addEntry(verified, received.Key)
		stored.arrival, stored.treeTime = received.arrival, received.arrival.time
		m.statistics.ReceivedBundles++
	}
	if stored != nil {
		m.addToShare(stored)
	}
	return stored
}
