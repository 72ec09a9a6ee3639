package mempool

import (
	"cmp"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The firm that an unverified bundle names is unproven. So if a candidate cannot be offered, the pass continues with a candidate of
// every source for each firm that has no offer yet. These bound the work. See journal/censorship.md.
const (
	maxPassSteps = 8
	// A further step verifies up to maxSourceCandidates of a source, and none once as many have been invalid in the pass.
	maxSourceCandidates = 8
	// maxSkippedEntries is how many bundles of a share that cannot be offered a step examines.
	maxSkippedEntries = 64
)

// offerPass offers one bundle that arrived by overdueTime for each firmKey.
type offerPass struct {
	position    position
	overdueTime time.Duration
	stepCount   int
	isOffered   map[firmKey]bool
	// attemptCounts lets the firms of a source take turns.
	attemptCounts map[candidateKey]int
	invalidCounts map[*source]int
	// isAdoption says that the candidates are an announcer's.
	isAdoption bool
}

// firmKey names the transfers or the actions of a firm.
type firmKey struct {
	firm     types.FirmID
	isAction bool
}

func (o origin) getFirmKey() firmKey { return firmKey{o.firm, o.isAction} }

// candidateKey has no source for a verified bundle, and in the first step.
type candidateKey struct {
	firmKey
	source *source
}

// candidate is an overdue bundle. item is nil if it is verified.
type candidate struct {
	broadcast.Bundle
	candidateKey
	arrivalTime time.Duration
	item        *item
}

// startOfferPass skips the firms of isOffered, and adds those that it offers.
func (m *Mempool) startOfferPass(overdueTime time.Duration, isOffered map[firmKey]bool) {
	m.runPassStep(&offerPass{
		position: m.getPosition(), overdueTime: overdueTime,
		isOffered: isOffered, attemptCounts: map[candidateKey]int{}, invalidCounts: map[*source]int{},
	})
}

// checkOffer returns stored as an offer, and whether an honest proposer of this round would include it.
func (m *Mempool) checkOffer(stored *entry) (offeredBundle, bool) {
	if m.config.Ledger.CheckBundle(stored.Bundle) != nil {
		return offeredBundle{}, false
	}
	// The second margin covers the time until the block is judged.
	deadline, lastDeferredTime := m.config.Ledger.FindOpenDeadline(stored.Bundle), m.config.Loop.GetWallTime()+2*m.getDeferralMargin()
	return offeredBundle{stored.Bundle, deadline}, !isDeferrable(deadline, m.round, lastDeferredTime)
}

// findOfferableEntry returns the first overdue entry of owner that is not streamed and passes checkOffer, or nil.
func (m *Mempool) findOfferableEntry(owner *share, overdueTime time.Duration) *entry {
	skippedCount := 0
	for next := range owner.entries.iterateValues() {
		if m.isStreamed(next.key) {
			continue
		}
		if next.arrival.time > overdueTime || skippedCount == maxSkippedEntries {
			break
		}
		if _, isOfferable := m.checkOffer(next); isOfferable {
			return next
		}
		skippedCount++
	}
	return nil
}

// listCandidates returns the oldest overdue bundle that the budget allows of each candidateKey without an offer: the least attempted
// first, and then the smallest. It visits the streamed bundles, those in jobs, and one more for each lane.
func (m *Mempool) listCandidates(pass *offerPass) (candidates []candidate) {
	addItem := func(next *item) {
		sender := next.lane.source
		if sender.kind != poolSource || pass.invalidCounts[sender] >= maxSourceCandidates {
			return
		}
		if pass.stepCount == 0 {
			sender = nil
		}
		candidates = append(candidates, candidate{next.Bundle, candidateKey{next.lane.getFirmKey(), sender}, next.arrival.time, next})
	}
	for _, owner := range m.store.shares {
		if next := m.findOfferableEntry(owner, pass.overdueTime); next != nil {
			candidates = append(candidates, candidate{next.getEncoded(), candidateKey{firmKey: next.origin.getFirmKey()}, next.arrival.time, nil})
		}
	}
	for sender := range m.inbox.active.iterateValues() {
		for owner := range sender.lanes.iterateValues() {
			for next := range owner.items.iterateValues() {
				if !m.isStreamed(next.Key) {
					addItem(next)
					break
				}
			}
		}
	}
	for next := range m.inbox.verifying.iterateValues() {
		if !m.isStreamed(next.Key) {
			addItem(next)
		}
	}
	slices.SortStableFunc(candidates, func(left, right candidate) int { return cmp.Compare(left.arrivalTime, right.arrivalTime) })
	isListed := map[candidateKey]bool{}
	candidates = slices.DeleteFunc(candidates, func(next candidate) bool {
		if isListed[next.candidateKey] || pass.isOffered[next.firmKey] || next.arrivalTime > pass.overdueTime || !m.hasOfferBudget(len(next.Bytes)) {
			return true
		}
		isListed[next.candidateKey] = true
		return false
	})
	slices.SortStableFunc(candidates, func(left, right candidate) int {
		return cmp.Or(cmp.Compare(pass.attemptCounts[left.candidateKey], pass.attemptCounts[right.candidateKey]), cmp.Compare(len(left.Bytes), len(right.Bytes)))
	})
	return candidates
}

// selectCandidates returns for each source as many candidates as this node could still offer. Only an offer spends the node's budget.
func (m *Mempool) selectCandidates(pass *offerPass) []candidate {
	budgets, counts := map[*source]*offerBudget{}, map[*source]int{}
	return slices.DeleteFunc(m.listCandidates(pass), func(next candidate) bool {
		maxCount := limits.MaxOfferedBundles - len(pass.isOffered)
		if next.source != nil {
			maxCount = min(maxCount, maxSourceCandidates)
		}
		if budgets[next.source] == nil {
			budgets[next.source] = new(m.audit.budget)
		}
		counts[next.source]++
		return counts[next.source] > maxCount || !m.spendOfferBudget(budgets[next.source], len(next.Bytes))
	})
}

// runPassStep verifies and offers the next candidates of pass.
func (m *Mempool) runPassStep(pass *offerPass) {
	candidates := m.selectCandidates(pass)
	var unverified []*item
	for _, next := range candidates {
		if pass.attemptCounts[next.candidateKey]++; next.item == nil {
			continue
		}
		if !m.inbox.verifying.containsLink(&next.item.link) {
			m.inbox.removeItem(next.item)
		}
		unverified = append(unverified, next.item)
	}
	pass.stepCount++
	finishStep := func() {
		// An ordinary pass has one step. After a failure, the sources may have more firms than a step takes.
		hasFailure := m.offerCandidates(pass, candidates)
		if (hasFailure || (pass.stepCount > 1 && len(candidates) > 0)) && pass.stepCount < maxPassSteps && m.getPosition() == pass.position {
			m.runPassStep(pass)
		}
	}
	if len(unverified) > 0 {
		m.startJob(unverified, finishStep)
	} else {
		finishStep()
	}
}

// offerCandidates offers the first suitable one of candidates for each firmKey, and reports whether any was invalid or unsuitable.
// Only the last bundle of each bucket can exceed the burst that a proposer accepts.
func (m *Mempool) offerCandidates(pass *offerPass, candidates []candidate) (hasFailure bool) {
	var bundles []offeredBundle
	var encoded []broadcast.Bundle
	for _, next := range candidates {
		stored := m.store.entries[next.Key]
		if stored == nil {
			if hasFailure = true; next.item != nil && next.item.isInvalid {
				pass.invalidCounts[next.item.lane.source]++
			}
			continue
		}
		if pass.isOffered[next.firmKey] || m.isStreamed(next.Key) {
			continue
		}
		if bundle, isOfferable := m.checkOffer(stored); !isOfferable {
			hasFailure = true
		} else if len(pass.isOffered) < limits.MaxOfferedBundles && m.spendOfferBudget(&m.audit.budget, len(next.Bytes)) {
			bundles, encoded, pass.isOffered[next.firmKey] = append(bundles, bundle), append(encoded, stored.getEncoded()), true
		}
	}
	if len(bundles) > 0 {
		m.sendOffers(bundles, encoded)
	}
	if !pass.isAdoption && m.getPosition() == pass.position {
		m.finishOwnStep(pass, encoded)
	}
	return hasFailure
}

func (m *Mempool) sendOffers(bundles []offeredBundle, encoded []broadcast.Bundle) {
	byteCount := 0
	for _, bundle := range bundles {
		byteCount += len(bundle.Bytes)
	}
	proposers := slices.DeleteFunc(slices.Clone(m.proposers), func(peer transport.PeerID) bool { return !m.isLinkTimely(peer) })
	for _, proposer := range proposers {
		// The proposer pulls these bundles after those of the earlier offers, which may be large.
		dueTime := m.getNow() + m.getOfferLead(proposer, byteCount)
		for _, earlier := range m.audit.offers {
			if earlier.proposer == proposer {
				dueTime = max(dueTime, earlier.dueTime)
			}
		}
		m.audit.offers = append(m.audit.offers, offer{proposer, bundles, m.view.GetHeight(), dueTime, m.isOfferSent(proposer)})
	}
	if proposers = slices.DeleteFunc(proposers, func(peer transport.PeerID) bool { return !m.isOfferSent(peer) }); len(proposers) == 0 && m.isLargeSet() {
		return
	}
	m.config.Broadcast.OfferBundles(proposers, encoded)
	m.statistics.OfferedBundles += uint64(len(bundles))
}
