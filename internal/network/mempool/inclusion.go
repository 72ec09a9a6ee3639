package mempool

import (
	"maps"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The inclusion rule for transfers. A validator offers the proposer the keys of the valid batches that it has held for
// overdueAge without seeing them in a slice, and refuses a block that omits one which the proposer had time to get.
// The rule ends with the first rounds, so that it cannot stall a height.
// In an ordinary round nothing is overdue, and the rule costs no message. See journal/transfer-inclusion.md.
const (
	// overdueAge, plus a round trip, exceeds the time in which an honest proposer streams a batch.
	overdueAge = 150 * time.Millisecond
	// offerSlack is the proposer's time to verify an offered batch, beside one and a half round trips to get it.
	offerSlack    = 120 * time.Millisecond
	offerInterval = 50 * time.Millisecond
	// OfferTime bounds the time from the start of a pass to its offer. A proposer after round 0 waits for that.
	OfferTime = 40 * time.Millisecond
	// A block that is more than 1/fullBlockDivisor full owes each firm only that part of an equal share, because an honest
	// proposer that started late streams no more.
	fullBlockDivisor = 3
	// In a backlog everything is overdue, and verifying and offering it all would overload every validator and the proposer.
	// So a round examines at most maxExaminedBatches of each source, and starts no pass after maxRoundBatches in all.
	maxExaminedBatches = 128
	maxRoundBatches    = 4 * maxExaminedBatches
)

// Round describes a height or round that the node has entered.
type Round struct {
	Height   types.Height
	Number   types.Round
	Proposer transport.PeerID
	// NextProposer is the probable proposer of round 0 of the next height.
	NextProposer transport.PeerID
	// DueAt is the monotonic time at which the block is due. After round 0 an honest proposer may cut it MaxCutAdvance earlier.
	DueAt, MaxCutAdvance time.Duration
	// ProposedAt is 0, or the monotonic time by which the proposal and the parent's commit certificate had arrived, if that
	// was before this node entered the round.
	ProposedAt time.Duration
	// CommitDelay is how long this node took from the parent's commit certificate to this height.
	CommitDelay time.Duration
	// Protocol is that of the height.
	Protocol types.ProtocolVersion
	// IsAboutToPropose says that this node proposes this round, the next or the next height.
	IsAboutToPropose bool
	// IsOverloaded turns the rule off, and keeps batches on the trees: every validator would pull one that only the proposer has.
	IsOverloaded bool
	// MaxBlockBytes is divided equally between FirmCount firms. A FirmCount of 0 turns the rule off, as in a follower.
	MaxBlockBytes, FirmCount int
	MaxBlockSignatures       int
}

// getSignatureCost returns the bytes of a block that one signature stands for, so that a block which is full by either limit counts as full.
func (r *Round) getSignatureCost() int {
	if r.MaxBlockSignatures == 0 {
		return signatureCostBytes
	}
	return max(signatureCostBytes, r.MaxBlockBytes/r.MaxBlockSignatures)
}

// getBlockCost returns the part of the round's block that batch takes.
func (r *Round) getBlockCost(batch *types.Batch) int {
	return batch.GetWeight() + r.getSignatureCost()*len(batch.Signers)
}

// inclusionState is the voter's side of the rule in one round.
type inclusionState struct {
	Round
	// isExempt says that the rule does not bind this round's proposer, so offers go only to NextProposer.
	isExempt  bool
	roundTrip time.Duration
	// cutTime is the earliest time at which an honest proposer stops taking offered batches.
	cutTime time.Duration
	// firstPassTime is when this node first looks for overdue batches, and proposalTime is 0 until the proposal arrives.
	firstPassTime, proposalTime time.Duration
	// lagTime is how long the proposal of a block that was already due waited for this node to enter its height, or to be forwarded.
	lagTime time.Duration
	// nextPassTime is the time of the one scheduled pass that is still to run.
	nextPassTime time.Duration
	// streamedCosts holds each firm's part of the slices so far, and examinedCosts what each source was trusted with.
	streamedCosts  *shareCounter
	examinedCosts  map[sourceFirm]int
	examinedCounts map[transport.PeerID]int
	isExamined     map[broadcast.Key]bool
	offers         []offer
	// unsentKeys wait for the end of the pass or of their verification.
	unsentKeys []broadcast.Key
	// advanceOffers have been sent to NextProposer, by batch ID, and advanceBytes is the size of their batches. They bind
	// a block that is due as soon as its height begins, when no later offer could arrive in time.
	advanceOffers map[types.Hash]offer
	advanceBytes  int
}

type sourceFirm struct {
	peer transport.PeerID
	firm types.FirmID
}

type offer struct {
	batch *types.Batch
	time  time.Duration
}

func (s *inclusionState) getEqualShare() int { return s.MaxBlockBytes / s.FirmCount }

// getLead returns the time from an offer until an honest proposer can include its batches.
func (s *inclusionState) getLead() time.Duration { return offerSlack + s.roundTrip*3/2 }

// startInclusion requires m.mutex, and that m.round is still the previous round.
func (m *Mempool) startInclusion(round Round) {
	roundTrip, isConnected := m.config.Network.GetRoundTrip(round.Proposer)
	previous := m.inclusion
	if m.inclusion = nil; round.FirmCount == 0 || round.IsOverloaded {
		return
	}
	now := m.config.Loop.GetMonotonicTime()
	state := &inclusionState{
		Round: round, roundTrip: roundTrip, cutTime: round.DueAt, isExempt: !isConnected || round.Number >= schedule.FirstUnfilteredRound,
		streamedCosts: m.newShareCounter(round), examinedCosts: map[sourceFirm]int{}, isExamined: map[broadcast.Key]bool{},
		examinedCounts: map[transport.PeerID]int{}, advanceOffers: map[types.Hash]offer{},
	}
	switch hasParent := m.round.Height+1 == round.Height; {
	case round.Number > 0:
		state.cutTime = max(round.DueAt-round.MaxCutAdvance, now+OfferTime+state.getLead())
		state.keepAdvanceOffers(previous, now)
	case hasParent && m.round.NextProposer != round.Proposer && round.Protocol >= types.Protocol3:
		// The advance offers went to another validator, so this one waits for the offers of those that commit promptly.
		state.cutTime = max(round.DueAt, now-max(round.CommitDelay-OfferTime, 0)+OfferTime+state.getLead())
	case hasParent && previous != nil && previous.NextProposer == round.Proposer:
		state.offers = slices.Collect(maps.Values(previous.advanceOffers))
	}
	if round.Number == 0 && round.ProposedAt > 0 && round.DueAt <= now {
		state.lagTime = now - round.ProposedAt
	}
	m.inclusion, state.firstPassTime = state, max(now, state.cutTime-state.getLead()-OfferTime)
	m.scheduleOfferPasses(state, state.firstPassTime-now)
}

// keepAdvanceOffers takes over what the previous round has offered to the next height's proposer, and that node still holds.
// A round can decide an earlier round's block before any offer of its own binds.
func (s *inclusionState) keepAdvanceOffers(previous *inclusionState, now time.Duration) {
	if previous == nil || previous.Height != s.Height || previous.NextProposer != s.NextProposer {
		return
	}
	for id, offered := range previous.advanceOffers {
		if now < offered.time+receivedLifetime {
			s.advanceOffers[id], s.advanceBytes = offered, s.advanceBytes+len(offered.batch.Bytes)
		}
	}
}

// scheduleOfferPasses replaces the schedule of passes with one that starts after delay. They continue after the proposal,
// because its proposer can delay the decision, and make the next block due at once. It requires m.mutex.
func (m *Mempool) scheduleOfferPasses(state *inclusionState, delay time.Duration) {
	passTime := m.config.Loop.GetMonotonicTime() + delay
	state.nextPassTime = passTime
	m.config.Loop.PostAfter(delay, func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if now := m.config.Loop.GetMonotonicTime(); m.inclusion == state && state.nextPassTime == passTime && now < state.cutTime+broadcast.PoolLifetime {
			m.findOverdueBatches(state, now)
			m.scheduleOfferPasses(state, offerInterval)
		}
	})
}

// findOverdueBatches starts a pass for the batches that were overdue at passTime.
func (m *Mempool) findOverdueBatches(state *inclusionState, passTime time.Duration) {
	if len(state.isExamined) >= maxRoundBatches {
		return
	}
	m.config.Broadcast.VisitUnordered(passTime-overdueAge-state.roundTrip, func(peer transport.PeerID, batches []broadcast.Batch) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.inclusion == state {
			m.verifyPooledBatches(peer, state.selectUnexamined(peer, batches), m.offerIfOverdue)
			m.sendOffers()
		}
	})
}

// selectUnexamined takes the oldest batch of each firm in turn, within the firms' shares. The firm that a batch names is
// unproven, so each source has its own part of a share.
func (s *inclusionState) selectUnexamined(peer transport.PeerID, batches []broadcast.Batch) (selected []broadcast.Batch) {
	limit := maxExaminedBatches - s.examinedCounts[peer]
	var firms []types.FirmID
	candidates := map[types.FirmID][]broadcast.Batch{}
	for _, batch := range batches {
		if firm, isTransfer := types.FindTransferFirm(batch.Bytes); isTransfer && len(candidates[firm]) < limit && !s.isExamined[batch.Key] {
			if candidates[firm] == nil {
				firms = append(firms, firm)
			}
			candidates[firm] = append(candidates[firm], batch)
		}
	}
	for ; len(firms) > 0 && len(selected) < limit; firms = firms[1:] {
		firm, key := firms[0], sourceFirm{peer, firms[0]}
		if len(candidates[firm]) > 0 && s.streamedCosts.getCost(firm, 1, s.getEqualShare())+2*s.examinedCosts[key] < s.getEqualShare() {
			batch := candidates[firm][0]
			s.isExamined[batch.Key], selected = true, append(selected, batch)
			s.examinedCosts[key] += len(batch.Bytes) + s.getSignatureCost()
			candidates[firm], firms = candidates[firm][1:], append(firms, firm)
		}
	}
	s.examinedCounts[peer] += len(selected)
	return selected
}

// offerIfOverdue queues the offer of a verified batch that a pass has selected. It requires m.mutex.
func (m *Mempool) offerIfOverdue(verified *entry) {
	m.offerCopyIfOverdue(verified, verified.batch, verified.key)
}

// offerCopyIfOverdue is offerIfOverdue for a verified batch that may differ from that of stored in its attestations, and so in its key.
func (m *Mempool) offerCopyIfOverdue(stored *entry, batch *types.Batch, key broadcast.Key) {
	if state := m.inclusion; state != nil && state.isExamined[key] && stored.offeredIn != state {
		stored.offeredIn = state
		state.offers = append(state.offers, offer{batch: batch, time: m.config.Loop.GetMonotonicTime()})
		state.unsentKeys = append(state.unsentKeys, key)
	}
}

func (m *Mempool) sendOffers() {
	if state := m.inclusion; state != nil && len(state.unsentKeys) > 0 {
		if state.proposalTime == 0 && !state.isExempt {
			m.config.Broadcast.Offer(state.Proposer, state.unsentKeys)
			m.statistics.OfferedBatches += uint64(len(state.unsentKeys))
		}
		m.sendAdvanceOffers(state)
		state.unsentKeys = nil
	}
}

// sendAdvanceOffers offers the batches of unsentKeys, which are the last of offers, to the next height's proposer.
func (m *Mempool) sendAdvanceOffers(state *inclusionState) {
	roundTrip, isConnected := m.config.Network.GetRoundTrip(state.NextProposer)
	if !isConnected || transport.IsCongested(m.config.Network, state.NextProposer, transport.Broadcast) {
		return
	}
	var keys []broadcast.Key
	now := m.config.Loop.GetMonotonicTime()
	for index, offered := range state.offers[len(state.offers)-len(state.unsentKeys):] {
		if _, isOffered := state.advanceOffers[offered.batch.ID]; !isOffered {
			state.advanceBytes, keys = state.advanceBytes+len(offered.batch.Bytes), append(keys, state.unsentKeys[index])
			// That node may have to pull this batch and the earlier ones over an idle link.
			state.advanceOffers[offered.batch.ID] = offer{batch: offered.batch, time: now + transport.GetSlowStartTime(state.advanceBytes, roundTrip)}
		}
	}
	if len(keys) > 0 {
		m.config.Broadcast.Offer(state.NextProposer, keys)
	}
}

// HandleProposal reports that the current round's new block has been proposed, and returns the time to wait before
// OmitsTransfers. A proposal that precedes the first offer is judged by what could have been offered in time.
func (m *Mempool) HandleProposal(height types.Height) time.Duration {
	return m.recordProposal(height, false)
}

// HandleForwardedProposal is HandleProposal for a block that came from another validator, which may have accepted it long
// before. It answers only for its due time, because a later one would split the voters.
func (m *Mempool) HandleForwardedProposal(height types.Height) time.Duration {
	return m.recordProposal(height, true)
}

func (m *Mempool) recordProposal(height types.Height, isForwarded bool) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := m.inclusion
	if state == nil || state.isExempt || state.Height != height || state.proposalTime > 0 {
		return 0
	}
	now := m.config.Loop.GetMonotonicTime()
	if isForwarded {
		state.lagTime = max(state.lagTime, now-max(state.cutTime, state.DueAt))
	}
	if state.proposalTime = now; now < state.firstPassTime {
		m.findOverdueBatches(state, now-state.getLead())
		m.scheduleOfferPasses(state, offerInterval)
		return OfferTime
	}
	if state.cutTime < state.firstPassTime+OfferTime+state.getLead() {
		return 0 // This node entered the round too late for its first offers to bind a punctual proposer.
	}
	return max(state.firstPassTime+OfferTime-now, 0)
}

// ExtendProposal makes the announced proposal answer for what its proposer could have been offered before cutTime.
// It returns false if that adds nothing.
func (m *Mempool) ExtendProposal(cutTime time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := m.inclusion
	if state == nil || state.isExempt {
		return false
	}
	passTime := cutTime - state.getLead() - OfferTime
	delay := passTime - m.config.Loop.GetMonotonicTime()
	if delay > 0 {
		m.config.Loop.PostAfter(delay, func() {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			if m.inclusion == state {
				m.findOverdueBatches(state, passTime)
			}
		})
	}
	return delay > 0
}

// OmitsTransfers reports whether block, which HandleProposal has announced, lacks a batch that its proposer must have had,
// and that is within its firm's share.
func (m *Mempool) OmitsTransfers(block *types.Block) bool {
	m.mutex.Lock()
	state := m.inclusion
	if state == nil || state.isExempt || state.Height != block.GetHeight() || len(state.offers) == 0 {
		m.mutex.Unlock()
		return false
	}
	// What the proposer has pulled from this node has crossed a link that may have been idle.
	slowStartTime := transport.GetSlowStartTime(m.config.Broadcast.GetProposerPullBytes(), state.roundTrip)
	now := m.config.Loop.GetMonotonicTime()
	offers, lastOfferTime := state.offers, max(state.cutTime, state.proposalTime, min(now, state.DueAt))-state.lagTime-state.getLead()-slowStartTime
	earlyPassTime, timeUntilCut := state.proposalTime+OfferTime, max(state.cutTime-now, 0)
	m.mutex.Unlock()

	isIncluded, firmCosts, totalCost := map[types.Hash]bool{}, m.newShareCounter(state.Round), 0
	for _, slice := range block.Slices {
		for _, batch := range slice.Batches {
			if !isIncluded[batch.ID] {
				isIncluded[batch.ID], totalCost = true, totalCost+state.getBlockCost(batch)
				firmCosts.addBatch(batch)
			}
		}
	}
	share := state.getEqualShare()
	if totalCost > state.MaxBlockBytes/fullBlockDivisor {
		share /= fullBlockDivisor
	}
	// The proposer of a large block is busy, and verifies later.
	lastOfferTime -= time.Duration(totalCost) * time.Second / 2 / time.Duration(state.MaxBlockBytes)
	// An early block answers for the pass at its proposal. If its parts came late, it counts as cut now.
	lastOfferTime = max(min(lastOfferTime, earlyPassTime), lastOfferTime-timeUntilCut)
	for _, offered := range offers {
		if batch := offered.batch; offered.time <= lastOfferTime && !isIncluded[batch.ID] &&
			firmCosts.getCost(batch.Signers[0].Firm, len(batch.Attestations), share)+state.getBlockCost(batch) <= share && m.config.CheckBatch(batch) == nil {
			return true
		}
	}
	return false
}

// IsAwaitingBatches reports whether a proposer has batches on their way to TakeBatches: in verification or, if
// awaitsOffers is set, requested from a voter.
func (m *Mempool) IsAwaitingBatches(awaitsOffers bool) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.inbox.jobCount > 0 || (awaitsOffers && m.config.Loop.GetMonotonicTime() < m.config.Broadcast.GetOfferDeadline())
}
