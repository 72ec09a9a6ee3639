package mempool

import "github.com/zuvaro-exchange-union/zuvaro/types"

// The reserves of all shares take at most 1/maxReserveDivisor of a block.
const maxReserveDivisor = 4

// blockSpace divides types.Parameters.MaxBlockWork, in the same way at the proposer and the voters. From types.Protocol5 on each signer
// share has a reserve that no other can use, so a full block is no excuse for the omission of a share's first bundles.
type blockSpace struct {
	reserve, commonCost types.Work
}

// newBlockSpace uses the state before the block. It leaves the largest bundle enough of commonCost.
func (m *Mempool) newBlockSpace() blockSpace {
	parameters, shareCount := &m.view.Parameters, 2*types.Work(m.config.Ledger.GetFirmCount())
	maxCost := parameters.MaxBlockWork
	if m.view.Protocol < types.Protocol5 {
		return blockSpace{commonCost: maxCost}
	}
	maxBundleCost := scaleCost(types.MaxBundleWork, types.MaxBundleBytes, max(types.MaxBundleBatches, types.MaxBatchSigners), parameters)
	reserve := min(maxFirstBundleCost, min(maxCost/maxReserveDivisor, maxCost-min(maxBundleCost, maxCost))/shareCount)
	return blockSpace{reserve, maxCost - shareCount*reserve}
}

// getExcess returns the part of a share's cost that its reserve does not cover.
func (s blockSpace) getExcess(signerCost types.Work) types.Work {
	return signerCost - min(signerCost, s.reserve)
}

// signerCosts holds the costs of a block's bundles by getSignerShare.
type signerCosts struct {
	byShare map[shareKey]types.Work
	// excess is the sum of their blockSpace.getExcess.
	excess types.Work
}

// getAddedExcess returns what bundle would add to costs.excess.
func (m *Mempool) getAddedExcess(costs *signerCosts, bundle *types.Bundle) types.Work {
	signerCost := costs.byShare[getSignerShare(bundle)]
	return m.space.getExcess(signerCost+getCost(bundle, &m.view.Parameters)) - m.space.getExcess(signerCost)
}

func (m *Mempool) addSignerCost(costs *signerCosts, bundle *types.Bundle) {
	if costs.byShare == nil {
		costs.byShare = map[shareKey]types.Work{}
	}
	costs.excess += m.getAddedExcess(costs, bundle)
	costs.byShare[getSignerShare(bundle)] += getCost(bundle, &m.view.Parameters)
}

// fitsBlock stays false as a block grows, so a voter finds no space for a bundle that an honest proposer had none for.
func (m *Mempool) fitsBlock(bundle *types.Bundle, costs *signerCosts) bool {
	addedExcess := m.getAddedExcess(costs, bundle)
	return addedExcess == 0 || costs.excess+addedExcess <= m.space.commonCost
}
