package mempool

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// draft is this node's block of the current round.
type draft struct {
	number uint64
	costSum
	signerCosts signerCosts
	hasBatch    map[types.Hash]bool
	// oversizedCost is that of the bundle of findOversizedShare, or 0. It takes nothing from the equal shares of the other firms.
	oversizedCost types.Work
}

// CutRequest describes the next bundles of the block of Height and Round.
type CutRequest struct {
	Height types.Height
	Round  types.Round
	// BudgetFraction, from 0 to 1, is the part of the block that may be filled by now.
	BudgetFraction float64
	// IsExecutionBehind says that this node lags in executing the earlier cuts. The budget is then an overestimate, as after an idle
	// period, so the block grows beyond the chain's best recent throughput only by the bundles of small shares.
	IsExecutionBehind bool
	// IsDeferred, if set, selects bundles that this block must not include. It must not call the Mempool.
	IsDeferred func(*types.Bundle) bool
}

// Cut is the result of TakeBundles.
type Cut struct {
	Bundles []*types.Bundle
	// MaxAge is the longest time that one of Bundles has waited at this node, unless its firm is failing.
	MaxAge time.Duration
	// HasBacklog says that a bundle waits for more of the budget, and IsVerifying that some are being verified.
	HasBacklog, IsVerifying bool
}

func (m *Mempool) resetDraft() {
	m.draft = draft{number: m.draft.number + 1}
	m.store.unvisited = usage{maps.Clone(m.store.available.costs), m.store.available.totalCost}
	for _, owner := range m.store.shares {
		owner.next, owner.takenCost = owner.entries.getFront(), 0
	}
}

// markVisited keeps the draft from visiting an entry of a share again.
func (m *Mempool) markVisited(visited *entry) {
	if visited.draftNumber != m.draft.number {
		visited.draftNumber = m.draft.number
		m.store.unvisited.removeEntry(visited)
	}
	for owner := m.store.sharesByKey[visited.shareKey]; owner.next != nil && owner.next.draftNumber == m.draft.number; {
		owner.next = getValue[entry](owner.next.shareLink.element.Next())
	}
}

// TakeBundles returns verified, admissible bundles that no earlier call of this round returned. All of them together fit a
// block. It returns none if this node has left the round.
func (m *Mempool) TakeBundles(request CutRequest) (cut Cut) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if request.Height != m.view.GetHeight() || request.Round != m.round {
		return cut
	}
	if m.draft.hasBatch == nil {
		m.draft.hasBatch = map[types.Hash]bool{}
	}
	// What a block owes grows with its size.
	m.takeOwedBundles(&request, &cut)
	m.takeFairBundles(&request, &cut)
	m.takeOwedBundles(&request, &cut)
	m.startVerification()
	cut.IsVerifying = m.inbox.jobCount > 0
	m.statistics.TakenBundles += uint64(len(cut.Bundles))
	return cut
}

// takeOwedBundles applies the voters' own rule, so that what they have offered never counts against this node.
func (m *Mempool) takeOwedBundles(request *CutRequest, cut *Cut) {
	for previousCount := -1; previousCount < len(cut.Bundles); {
		previousCount = len(cut.Bundles)
		for offered := range m.store.offered.iterateValues() {
			if offered.draftNumber != m.draft.number && m.isOwed(offered.Bundle, &m.draft.signerCosts, m.draft.totalCost) {
				m.takeEntry(offered, request, cut)
			}
		}
	}
}

// takeFairBundles always takes the bundle after which its share is smallest for its weight.
func (m *Mempool) takeFairBundles(request *CutRequest, cut *Cut) {
	budget, maxCost := m.getBudget(), m.view.Parameters.MaxBlockWork
	allowance := max(types.Work(request.BudgetFraction*float64(budget)), min(minBudget, budget))
	if request.IsExecutionBehind {
		allowance = min(allowance, max(m.draft.totalCost, minBudget, types.Work(request.BudgetFraction*targetUtilization*slices.Max(m.meter.throughputs[:]))))
	}
	equalShare := allowance / types.Work(m.config.Ledger.GetFirmCount())
	hasHadLead := m.newLeadTest()
	var totalWeight uint64
	for _, owner := range m.store.shares {
		owner.weight = m.weights.getShareWeight(owner.key)
		totalWeight += owner.weight.value
	}
	pacedCost := types.Work(request.BudgetFraction * float64(maxCost))
	if owner := m.findOversizedShare(pacedCost, func(owner *share) bool { return hasHadLead(owner) && m.hasSavedShare(owner, budget, totalWeight) }); owner != nil {
		earlierCost := m.draft.totalCost
		m.takeEntry(owner.next, request, cut)
		m.draft.oversizedCost = m.draft.totalCost - earlierCost
	}
	for active := slices.Clone(m.store.shares); ; {
		if active = slices.DeleteFunc(active, func(owner *share) bool { return owner.next == nil || !hasHadLead(owner) }); len(active) == 0 {
			return
		}
		owner := slices.MinFunc(active, func(left, right *share) int {
			return cmp.Compare(uint64(left.takenCost+left.next.cost)*right.weight.value, uint64(right.takenCost+right.next.cost)*left.weight.value)
		})
		blockCost := m.draft.totalCost + owner.next.cost
		isWithinShare := (owner.takenCost+owner.next.cost <= equalShare && !owner.weight.isFailing && blockCost-m.draft.oversizedCost <= pacedCost) ||
			(m.hasSavedShare(owner, budget, totalWeight) && blockCost <= pacedCost)
		isFree := blockCost <= allowance && !cut.HasBacklog && m.draft.addCost(owner.next.cost, owner.weight).fitsFreeCost(allowance, owner.weight)
		switch {
		case owner.next.cost > maxCost: // No block can take it.
			m.markVisited(owner.next)
		case isFree || isWithinShare:
			m.takeEntry(owner.next, request, cut)
		default:
			// The smaller bundles of larger shares must not use up the allowance that this one waits for.
			cut.HasBacklog = cut.HasBacklog || (blockCost <= budget && !owner.weight.isFailing)
			active = slices.DeleteFunc(active, func(other *share) bool { return other == owner })
		}
	}
}

// findOversizedShare returns the share that has waited longest with a bundle above an equal share of pacedCost, among those that isDue
// selects. Such a bundle may never fit beside smaller ones, or into a short block at all, so each block takes one first.
func (m *Mempool) findOversizedShare(pacedCost types.Work, isDue func(*share) bool) (oldest *share) {
	if m.draft.oversizedCost > 0 {
		return nil
	}
	minCost := pacedCost / types.Work(m.config.Ledger.GetFirmCount())
	for _, owner := range m.store.shares {
		if owner.next != nil && owner.next.cost > minCost && (oldest == nil || owner.frontHeight < oldest.frontHeight) && isDue(owner) {
			oldest = owner
		}
	}
	return oldest
}

// hasSavedShare reports whether the first bundle of owner has waited for as many heights as its cost takes at its weight.
// So a bundle of any size commits, but its size gains its firm nothing.
func (m *Mempool) hasSavedShare(owner *share, budget types.Work, totalWeight uint64) bool {
	heightCount := uint64(m.view.GetHeight() - owner.frontHeight)
	return owner.next == owner.entries.getFront() && m.draft.totalCost <= budget && uint64(owner.next.cost)*totalWeight <= heightCount*uint64(budget)*owner.weight.value
}

func (m *Mempool) takeEntry(taken *entry, request *CutRequest, cut *Cut) {
	m.markVisited(taken)
	cost := getCost(taken.Bundle, &m.view.Parameters)
	hasNewBatch := slices.ContainsFunc(taken.Batches, func(batch *types.Batch) bool {
		_, isCommitted := m.config.Ledger.FindBatch(batch.ID)
		return !isCommitted && !m.draft.hasBatch[batch.ID]
	})
	if !hasNewBatch || !m.fitsBlock(taken.Bundle, &m.draft.signerCosts) || m.config.Ledger.CheckBundle(taken.Bundle) != nil ||
		(request.IsDeferred != nil && request.IsDeferred(taken.Bundle)) {
		return
	}
	for _, batch := range taken.Batches {
		m.draft.hasBatch[batch.ID] = true
	}
	owner := m.weights.getShareWeight(taken.shareKey)
	m.draft.costSum = m.draft.addCost(cost, owner)
	m.addSignerCost(&m.draft.signerCosts, taken.Bundle)
	m.store.sharesByKey[taken.shareKey].takenCost += cost
	if cut.Bundles = append(cut.Bundles, taken.Bundle); !owner.isFailing {
		cut.MaxAge = max(cut.MaxAge, m.getNow()-taken.arrival.time)
	}
}
