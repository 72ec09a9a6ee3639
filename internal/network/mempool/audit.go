package mempool

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// In each round, a validator offers the coming proposers the oldest overdue bundle of each firm. After a commit it reports a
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
	// streamedKeys holds the round whose slices last named each key, and slices the slices of each round.
	streamedKeys map[broadcast.Key]position
	slices       map[position][]streamedSlice
	// cutTimes holds, for each filtered round that this node entered, the earliest time at which an honest proposer ended its block.
	cutTimes map[position]time.Duration
	// proposalTimes holds when the first block of each validator index arrived at this height.
	proposalTimes map[uint16]time.Duration
	offers        []offer
	budget        offerBudget
	adoption      adoption
	// These are only for a large set. suspicionEndHeights is by firm.
	latestStream        streamStart
	suspicionEndHeights map[string]types.Height
}

// streamedSlice is a proposer's signed claim that the slice with hash consists of the bundles of keys. Only the commit verifies it.
type streamedSlice struct {
	hash types.Hash
	keys []broadcast.Key
}

// offeredBundle passes Ledger.CheckBundle in the state before the block of the current height, in which deadline is its open deadline or 0.
type offeredBundle struct {
	*types.Bundle
	deadline types.Time
}

type offer struct {
	proposer transport.PeerID
	bundles  []offeredBundle
	height   types.Height
	// dueTime is when an honest proposer has verified the bundles.
	dueTime time.Duration
	isSent  bool
}

func newAudit() audit {
	return audit{
		streamedKeys: map[broadcast.Key]position{}, slices: map[position][]streamedSlice{},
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
	if len(m.audit.slices[streamed]) == 0 {
		m.audit.latestStream = streamStart{streamed, m.getNow()}
	}
	m.audit.slices[streamed] = append(m.audit.slices[streamed], streamedSlice{hash, keys})
	for _, key := range keys {
		if last := m.audit.streamedKeys[key]; last.height < height || last.round < round {
			m.audit.streamedKeys[key] = streamed
		}
	}
	m.supplyStreamedBundles(keys)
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
		maps.DeleteFunc(state.slices, func(streamed position, _ []streamedSlice) bool { return streamed.height < current.height })
		state.offers = slices.DeleteFunc(state.offers, func(sent offer) bool { return sent.height+1 < current.height })
		clear(state.cutTimes)
		clear(state.proposalTimes)
	}
	m.recheckSentOffers()
	state.adoption = adoption{}
	if current.round >= schedule.FirstUnfilteredRound || m.getNodeFirm(m.config.Self) == "" {
		return
	}
	state.cutTimes[current] = max(dueAt, now)
	passTime := max(dueAt-m.getOfferLead(m.proposers[0], 0)-m.getBusyLead()-offerCheckTime, now)
	state.adoption = m.newAdoption()
	m.postInRound(passTime-now, func() { m.startOfferPass(min(passTime, m.getOverdueTime()), map[firmKey]bool{}) })
	m.postInRound(passTime+secondPassDelay-now, func() {
		isOffered := map[firmKey]bool{}
		m.startOfferPass(min(passTime, m.getOverdueTime()), isOffered)
		m.scheduleLatePass(isOffered)
	})
}

// postInRound runs task after delay, unless this node has left the current round.
func (m *Mempool) postInRound(delay time.Duration, task func()) {
	current := m.getPosition()
	m.postLockedAfter(delay, func() {
		if m.getPosition() == current {
			task()
		}
	})
}

// scheduleLatePass continues the second pass while the decision on the round's block lasts, for the bundles that have arrived since. The
// next block is then due at once, so only an earlier offer binds it. Load is the usual cause of a slow decision, and excuses an omission.
func (m *Mempool) scheduleLatePass(isOffered map[firmKey]bool) {
	m.postInRound(secondPassDelay, func() {
		if _, isProposed := m.audit.proposalTimes[uint16(m.view.GetProposer(m.round))]; isProposed && !m.meter.isSaturated(&m.view.Parameters) {
			m.startOfferPass(m.getOverdueTime(), isOffered)
		}
		m.scheduleLatePass(isOffered)
	})
}

// recheckSentOffers evaluates the offers in the state before the current height's block, which is the only one that its proposer uses.
func (m *Mempool) recheckSentOffers() {
	for index, made := range m.audit.offers {
		var admissible []offeredBundle
		for _, bundle := range made.bundles {
			if m.config.Ledger.CheckBundle(bundle.Bundle) == nil {
				admissible = append(admissible, offeredBundle{bundle.Bundle, m.config.Ledger.FindOpenDeadline(bundle.Bundle)})
			}
		}
		m.audit.offers[index].bundles = admissible
	}
}

// getDeferralMargin bounds how far the latest deadline that an honest proposer defers in round 0 is beyond a later reading of an honest
// clock. The proposer defers the deadlines up to its block's due time.
func (m *Mempool) getDeferralMargin() types.Time {
	return types.Time(m.view.Parameters.MaxClockDriftMs + 2*m.view.Parameters.BlockIntervalMs)
}

// isDeferrable reports whether an honest proposer of round may omit a bundle with deadline, if it defers up to lastDeferredTime in round 0.
// After a lost round it may defer every deadline.
func isDeferrable(deadline types.Time, round types.Round, lastDeferredTime types.Time) bool {
	return deadline != 0 && (round > 0 || deadline <= lastDeferredTime)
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

// isOwed reports whether a block of blockCost and costs must also take an offered bundle.
// It depends on no local measurement, so the proposer and the voters agree.
func (m *Mempool) isOwed(bundle *types.Bundle, costs *signerCosts, blockCost types.Work) bool {
	cost, signerCost := getCost(bundle, &m.view.Parameters), costs.byShare[getSignerShare(bundle)]
	equalShare := min(blockCost, m.view.Parameters.MaxBlockWork/2) / types.Work(m.config.Ledger.GetFirmCount())
	return blockCost+cost <= minBudget || signerCost+cost <= equalShare || (signerCost == 0 && cost <= maxFirstBundleCost)
}

// omitsOwedBundle judges a committed block of blockCost, if this node saw it built in a filtered round. It requires of an offered
// bundle all that takeEntry does, so it reports no honest proposer. The marker block of types.Protocol4 has no bundle.
func (m *Mempool) omitsOwedBundle(block *types.Block, blockCost types.Work) bool {
	builderIndex := block.Header.Payload.Proposer
	proposalTime, isProposed := m.audit.proposalTimes[builderIndex]
	if !isProposed || block.GetHeight() != m.view.GetHeight() || m.round >= schedule.FirstUnfilteredRound || m.view.IsProtocol4Due {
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
	builder := m.view.Validators.GetValidator(int(builderIndex)).NodeKey
	// Nobody offers the bundles that a slice names, so a block owes all its slices, with those bundles.
	if !hasStreamedSlices(block, m.audit.slices[turns[0]]) {
		m.suspectFirm(builder)
		return true
	}
	getSignerCosts := sync.OnceValue(func() *signerCosts { return m.sumSignerCosts(block) })
	lastDeferredTime := max(block.Header.Payload.Time, m.config.Loop.GetWallTime()) + m.getDeferralMargin()
	isOmitted := func(bundle offeredBundle) bool {
		// The Ledger has committed block, so CheckBundle fails if block has the bundle's batches.
		if isDeferrable(bundle.deadline, turns[0].round, lastDeferredTime) || m.config.Ledger.CheckBundle(bundle.Bundle) != nil {
			return false
		}
		return m.fitsBlock(bundle.Bundle, getSignerCosts()) && m.isOwed(bundle.Bundle, getSignerCosts(), blockCost)
	}
	// A block can be due at once, after a backdated parent, and still take an interval.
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

// hasStreamedSlices reports whether block has each of streamed, with the keys that its proposer has claimed.
func hasStreamedSlices(block *types.Block, streamed []streamedSlice) bool {
	hasKey := func(bundle *types.Bundle, key broadcast.Key) bool {
		return broadcast.NewHashedBundle(bundle.GetEncoded()).Key == key
	}
	slicesByHash := make(map[types.Hash]*types.Slice, len(block.Slices))
	for _, slice := range block.Slices {
		slicesByHash[slice.Hash] = slice
	}
	for _, claim := range streamed {
		if slice := slicesByHash[claim.hash]; slice == nil || !slices.EqualFunc(slice.Bundles, claim.keys, hasKey) {
			return false
		}
	}
	return true
}

// sumSignerCosts counts only the bundles in which a batch was executed, because a proposer can name any firm in others.
func (m *Mempool) sumSignerCosts(block *types.Block) *signerCosts {
	costs, isCounted := new(signerCosts), map[types.Hash]bool{}
	for _, slice := range block.Slices {
		for _, bundle := range slice.Bundles {
			hasNewBatch := false
			for _, batch := range bundle.Batches {
				executed, _ := m.config.Ledger.FindBatch(batch.ID)
				hasNewBatch = hasNewBatch || (executed.Height == block.GetHeight() && !isCounted[batch.ID])
				isCounted[batch.ID] = true
			}
			if hasNewBatch {
				m.addSignerCost(costs, bundle)
			}
		}
	}
	return costs
}
