package mempool

import (
	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// shareKey names a part of a block: the admin actions of firm, its other bundles, or the bundles in which the
// entry nodes of entryFirm repeat a batch.
type shareKey struct {
	firm              types.FirmID
	isAdmin, isRepeat bool
	// entryFirm is empty for all entry nodes that are no validators.
	entryFirm string
}

// getSignerShare returns the share of a bundle that repeats no batch.
func getSignerShare(bundle *types.Bundle) shareKey {
	isAdmin := bundle.GetKind() == types.ActionBatch && action.GetRoles(bundle.Batches[0].Action)&types.RoleAdmin != 0
	return shareKey{firm: bundle.GetFirm(), isAdmin: isAdmin}
}

// selectShare returns the share of a verified bundle that is not stored yet. Any entry node can bundle a firm's batches again,
// so that is not charged to the firm.
func (m *Mempool) selectShare(bundle *types.Bundle) shareKey {
	for _, batch := range bundle.Batches {
		if _, isCommitted := m.config.Ledger.FindBatch(batch.ID); isCommitted || m.store.batchCounts[batch.ID] > 0 {
			return shareKey{isRepeat: true, entryFirm: m.getNodeFirm(bundle.EntryNode)}
		}
	}
	return getSignerShare(bundle)
}

// getNodeFirm returns the firm of a validator, and the empty string for any other node.
func (m *Mempool) getNodeFirm(nodeKey transport.PeerID) string {
	if index, isValidator := m.view.Validators.FindNodeKey(nodeKey); isValidator {
		return m.view.Validators.GetValidator(index).Firm
	}
	return ""
}

// share holds the bundles that a block may take for one shareKey, in order of arrival.
type share struct {
	key     shareKey
	entries linkedList[entry]
	// frontHeight is the height since which the first entry has been first.
	frontHeight types.Height
	// next is the first entry that the draft has not visited, or nil. takenCost is the share's part of the draft.
	next      *entry
	takenCost types.Work
	// weight is set by each cut.
	weight weight
}

// origin is what the first bytes of a bundle say about it. It is a claim until the bundle is verified.
type origin struct {
	entryFirm string
	firm      types.FirmID
	isAction  bool
}

// readOrigin maps all firms that do not exist to one, which bounds the number of origins.
func (m *Mempool) readOrigin(encoded []byte) origin {
	entryNode, firstBatch := types.PeekBundle(encoded)
	firm, isTransfer := types.FindTransferFirm(firstBatch)
	return origin{m.getNodeFirm(entryNode), types.FirmID(min(int(firm), m.config.Ledger.GetFirmCount())), !isTransfer}
}

// usage is the cost of some verified bundles, by origin.
type usage struct {
	costs     map[origin]types.Work
	totalCost types.Work
}

func (u *usage) addEntry(added *entry) {
	u.costs[added.origin] += added.cost
	u.totalCost += added.cost
}

func (u *usage) removeEntry(removed *entry) {
	if u.costs[removed.origin] -= removed.cost; u.costs[removed.origin] == 0 {
		delete(u.costs, removed.origin)
	}
	u.totalCost -= removed.cost
}

// newSpaceTest returns the test of whether an origin can add to u. It can use what is free of limit, and otherwise its firm's part,
// as in a block. Each origin of that firm keeps an equal piece of the part, so that no entry node can fill it for the others.
func (u *usage) newSpaceTest(limit types.Work, weights firmWeights) func(origin) bool {
	type firmUsage struct {
		cost        types.Work
		originCount uint64
	}
	var firms map[firmKey]firmUsage
	var totalWeight uint64
	var sum costSum
	return func(owner origin) bool {
		own := weights.getWeight(owner.firm, owner.isAction)
		if u.totalCost < limit && !own.isFailing {
			return true
		}
		if firms == nil {
			firms = map[firmKey]firmUsage{}
			for other, cost := range u.costs {
				otherWeight, used := weights.getWeight(other.firm, other.isAction), firms[other.getFirmKey()]
				if sum = sum.addCost(cost, otherWeight); used.originCount == 0 {
					totalWeight += otherWeight.value
				}
				firms[other.getFirmKey()] = firmUsage{used.cost + cost, used.originCount + 1}
			}
		}
		used := firms[owner.getFirmKey()]
		cost := min(uint64(used.cost), uint64(u.costs[owner])*used.originCount)
		return sum.addCost(1, own).fitsFreeCost(limit, own) || cost*totalWeight <= uint64(limit)*own.value
	}
}
