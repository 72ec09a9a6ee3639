package mempool

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Once in a round, a validator offers the coming proposers the oldest overdue bundle of each firm. After a commit it reports a
// block that owed one of them. In an ordinary round nothing is overdue, and this costs no message. See journal/censorship.md.
const (
	// offerLifetimeHeights is how long a proposer honors an offer. It may lag the validator, whose offer counts for two heights.
	offerLifetimeHeights = 3
	// offerCheckTime is the time that a pass allows for verifying its bundles.
	offerCheckTime = 100 * time.Millisecond
	// secondPassDelay after the first pass, a second takes the bundles that were too young. It binds the next block, which can be due at once.
	secondPassDelay = 500 * time.Millisecond
	// maxProposalDelay, plus a round trip, is the time from an honest proposer's cut to the arrival of its proposal.
	maxProposalDelay = 400 * time.Millisecond
	// Every block owes a firm one bundle of up to maxFirstBundleCost, which exceeds what an entry node gathers into one.
	maxFirstBundleCost = minBudget / 4
)

type position struct {
	height types.Height
	round  types.Round
}

// audit is a validator's record of what the proposers owe.
type audit struct {
	// streamedKeys holds the round whose slices last named each key, and sliceHashes the slices of each round.
	streamedKeys map[broadcast.Key]position
	sliceHashes  map[position][]types.Hash
	// cutTimes holds, for each filtered round that this node entered, the earliest time at which an honest proposer ended its block.
	cutTimes map[position]time.Duration
	// proposalTimes holds when the first block of each validator index arrived at this height.
	proposalTimes map[uint16]time.Duration
	offers        []offer
	budget        ratelimit.Bucket
	// These are only for a large set. suspicionEndHeights is by firm.
	latestStream        streamStart
	suspicionEndHeights map[string]types.Height
}

type offer struct {
	proposer transport.PeerID
	bundles  []*types.Bundle
	height   types.Height
	// dueTime is when an honest proposer has verified the bundles.
	dueTime time.Duration
	isSent  bool
}

func newAudit() audit {
	return audit{
		streamedKeys: map[broadcast.Key]position{}, sliceHashes: map[position][]types.Hash{},
		cutTimes: map[position]time.Duration{}, proposalTimes: map[uint16]time.Duration{}, suspicionEndHeights: map[string]types.Height{},
	}
}

func (m *Mempool) getPosition() position { return position{m.view.GetHeight(), m.round} }

func (m *Mempool) isStreamed(key broadcast.Key) bool {
	return m.audit.streamedKeys[key] == m.getPosition()
}

// HandleStreamedSlice implements broadcast.Listener.
func (m *Mempool) HandleStreamedSlice(height types.Height, round types.Round, hash types.Hash, keys []broadcast.Key) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	streamed := position{height, round}
	if len(m.audit.sliceHashes[streamed]) == 0 {
		m.audit.latestStream = streamStart{streamed, m.getNow()}
	}
	m.audit.sliceHashes[streamed] = append(m.audit.sliceHashes[streamed], hash)
	for _, key := range keys {
		if last := m.audit.streamedKeys[key]; last.height < height || last.round < round {
			m.audit.streamedKeys[key] = streamed
		}
	}
}

// HandleProposal reports that the block with header had been built by the monotonic time announcedAt, so that it owes no later offer.
func (m *Mempool) HandleProposal(header *types.Header, announcedAt time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if _, isKnown := m.audit.proposalTimes[header.Payload.Proposer]; !isKnown && header.Context.Height == m.view.GetHeight() {
		m.audit.proposalTimes[header.Payload.Proposer] = announcedAt
	}
}

// startAuditRound schedules the round's pass as late as its offers still bind the proposer.
func (m *Mempool) startAuditRound(dueAt time.Duration) {
	state, current, now := &m.audit, m.getPosition(), m.getNow()
	if current.round == 0 {
		maps.DeleteFunc(state.streamedKeys, func(_ broadcast.Key, streamed position) bool { return streamed.height < current.height })
		maps.DeleteFunc(state.sliceHashes, func(streamed position, _ []types.Hash) bool { return streamed.height < current.height })
		state.offers = slices.DeleteFunc(state.offers, func(sent offer) bool { return sent.height+1 < current.height })
		clear(state.cutTimes)
		clear(state.proposalTimes)
	}
	if current.round >= schedule.FirstUnfilteredRound || m.getNodeFirm(m.config.Self) == "" {
		return
	}
	state.cutTimes[current] = max(dueAt, now)
	passTime := max(dueAt-m.getOfferLead(m.proposers[0], 0)-m.getBusyLead()-offerCheckTime, now)
	for _, startTime := range []time.Duration{passTime, passTime + secondPassDelay} {
		m.postLockedAfter(startTime-now, func() {
			if m.getPosition() == current {
				m.startOfferPass(min(passTime, m.getOverdueTime()))
			}
		})
	}
}

// getOfferLead returns the time from an offer of byteCount until proposer can include it, if it is idle.
func (m *Mempool) getOfferLead(proposer transport.PeerID, byteCount int) time.Duration {
	roundTrip, _ := m.config.Network.GetRoundTrip(proposer)
	return limits.OfferLead + 2*roundTrip + transport.GetSlowStartTime(byteCount, roundTrip)
}

// getBusyLead returns the further time that a proposer gets, because it was probably as busy as this node in the last committed height.
func (m *Mempool) getBusyLead() time.Duration {
	return min(m.meter.lastBusyTime, limits.MaxBusyOfferLead)
}

// candidate is an overdue bundle. item is nil if it is verified.
type candidate struct {
	broadcast.Bundle
	origin      origin
	arrivalTime time.Duration
	item        *item
}

// listCandidates returns the oldest transfers and action of each firm that arrived by overdueTime, the smallest first.
// It visits the streamed bundles, those in jobs, and one more for each share and lane.
func (m *Mempool) listCandidates(overdueTime time.Duration) (candidates []candidate) {
	for _, owner := range m.store.shares {
		for next := range owner.entries.iterateValues() {
			if !m.isStreamed(next.key) {
				candidates = append(candidates, candidate{next.getEncoded(), next.origin, next.arrival.time, nil})
				break
			}
		}
	}
	for sender := range m.inbox.active.iterateValues() {
		for owner := range sender.lanes.iterateValues() {
			for next := range owner.items.iterateValues() {
				if !m.isStreamed(next.Key) {
					candidates = append(candidates, candidate{next.Bundle, owner.origin, next.arrival.time, next})
					break
				}
			}
		}
	}
	for next := range m.inbox.verifying.iterateValues() {
		if !m.isStreamed(next.Key) {
			candidates = append(candidates, candidate{next.Bundle, next.lane.origin, next.arrival.time, next})
		}
	}
	slices.SortStableFunc(candidates, func(left, right candidate) int { return cmp.Compare(left.arrivalTime, right.arrivalTime) })
	isListed := map[origin]bool{}
	candidates = slices.DeleteFunc(candidates, func(next candidate) bool {
		firm := origin{firm: next.origin.firm, isAction: next.origin.isAction}
		if isListed[firm] || next.arrivalTime > overdueTime || (next.item != nil && next.item.lane.source.kind != poolSource) {
			return true
		}
		isListed[firm] = true
		return false
	})
	slices.SortStableFunc(candidates, func(left, right candidate) int { return cmp.Compare(len(left.Bytes), len(right.Bytes)) })
	return candidates
}

func (m *Mempool) startOfferPass(overdueTime time.Duration) {
	var keys []broadcast.Key
	var unverified []*item
	for _, next := range m.listCandidates(overdueTime) {
		if len(keys) == limits.MaxOfferedBundles || m.audit.budget.GetDelay(m.getNow(), limits.OfferBurst) > 0 {
			break
		}
		m.audit.budget.Spend(m.getNow(), ratelimit.GetCost(len(next.Bytes), limits.OfferBytesPerSecond))
		if keys = append(keys, next.Key); next.item == nil {
			continue
		}
		if !m.inbox.verifying.containsLink(&next.item.link) {
			m.inbox.removeItem(next.item)
		}
		unverified = append(unverified, next.item)
	}
	if len(unverified) > 0 {
		m.startJob(unverified, func() { m.sendOffers(keys) })
	} else {
		m.sendOffers(keys)
	}
}

// sendOffers offers the valid bundles of keys, in their order. Only the last can exceed the burst that a proposer accepts.
func (m *Mempool) sendOffers(keys []broadcast.Key) {
	var bundles []*types.Bundle
	var encoded []broadcast.Bundle
	byteCount := 0
	for _, key := range keys {
		if next := m.store.entries[key]; next != nil && !m.isStreamed(key) && m.config.Ledger.CheckBundle(next.Bundle) == nil && !m.config.Ledger.HasDeadline(next.Bundle) {
			bundles, encoded, byteCount = append(bundles, next.Bundle), append(encoded, next.getEncoded()), byteCount+len(next.Bytes)
		}
	}
	if len(bundles) == 0 {
		return
	}
	proposers := slices.DeleteFunc(slices.Clone(m.proposers), func(peer transport.PeerID) bool { return !m.isLinkTimely(peer) })
	for _, proposer := range proposers {
		m.audit.offers = append(m.audit.offers, offer{proposer, bundles, m.view.GetHeight(), m.getNow() + m.getOfferLead(proposer, byteCount), m.isOfferSent(proposer)})
	}
	if proposers = slices.DeleteFunc(proposers, func(peer transport.PeerID) bool { return !m.isOfferSent(peer) }); len(proposers) == 0 && m.isLargeSet() {
		return
	}
	m.config.Broadcast.OfferBundles(proposers, encoded)
	m.statistics.OfferedBundles += uint64(len(bundles))
}

// isOwed reports whether a block of blockCost, of which each share has signerCosts, must also take an offered bundle.
// It depends on no local measurement, so the proposer and the voters agree.
func (m *Mempool) isOwed(bundle *types.Bundle, signerCosts map[shareKey]types.Work, blockCost types.Work) bool {
	cost, signerCost := getCost(bundle, &m.view.Parameters), signerCosts[getSignerShare(bundle)]
	equalShare := min(blockCost, m.view.Parameters.MaxBlockWork/2) / types.Work(m.config.Ledger.GetFirmCount())
	return blockCost+cost <= minBudget || signerCost+cost <= equalShare || (signerCost == 0 && cost <= maxFirstBundleCost)
}

// omitsOwedBundle judges a committed block of blockCost, if this node saw it built in a filtered round.
func (m *Mempool) omitsOwedBundle(block *types.Block, blockCost types.Work) bool {
	builderIndex := block.Header.Payload.Proposer
	proposalTime, isProposed := m.audit.proposalTimes[builderIndex]
	if !isProposed || block.GetHeight() != m.view.GetHeight() || m.round >= schedule.FirstUnfilteredRound {
		return false
	}
	var turns []position
	for round := range m.round + 1 {
		if m.view.GetProposer(round) == int(builderIndex) {
			turns = append(turns, position{block.GetHeight(), round})
		}
	}
	if len(turns) != 1 {
		return false
	}
	// Nobody offers the bundles of a slice, so a block owes all its slices.
	for _, hash := range m.audit.sliceHashes[turns[0]] {
		if !slices.ContainsFunc(block.Slices, func(slice *types.Slice) bool { return slice.Hash == hash }) {
			return true
		}
	}
	getSignerCosts := sync.OnceValue(func() map[shareKey]types.Work { return m.sumSignerCosts(block) })
	isOmitted := func(bundle *types.Bundle) bool {
		return m.config.Ledger.CheckBundle(bundle) == nil && !m.config.Ledger.HasDeadline(bundle) && m.isOwed(bundle, getSignerCosts(), blockCost)
	}
	// A block can be due at once, after a backdated parent, and still take an interval.
	builder := m.view.Validators.GetValidator(int(builderIndex)).NodeKey
	roundTrip, _ := m.config.Network.GetRoundTrip(builder)
	cutTime := max(min(m.audit.cutTimes[turns[0]], proposalTime), proposalTime-maxProposalDelay-roundTrip) - m.getBusyLead()
	for _, made := range m.audit.offers {
		if made.proposer == builder && made.dueTime <= cutTime && slices.ContainsFunc(made.bundles, isOmitted) {
			if m.suspectFirm(builder); made.isSent {
				return true
			}
		}
	}
	return false
}

// sumSignerCosts counts only the bundles in which a batch was executed, because a proposer can name any firm in others.
func (m *Mempool) sumSignerCosts(block *types.Block) map[shareKey]types.Work {
	costs, isCounted := map[shareKey]types.Work{}, map[types.Hash]bool{}
	for _, slice := range block.Slices {
		for _, bundle := range slice.Bundles {
			hasNewBatch := false
			for _, batch := range bundle.Batches {
				executed, _ := m.config.Ledger.FindBatch(batch.ID)
				hasNewBatch = hasNewBatch || (executed.Height == block.GetHeight() && !isCounted[batch.ID])
				isCounted[batch.ID] = true
			}
			if hasNewBatch {
				costs[getSignerShare(bundle)] += getCost(bundle, &m.view.Parameters)
			}
		}
	}
	return costs
}
