package ledger

import (
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxSkippedLeaves is the gap up to which hashing the leaves between two runs is cheaper than starting another run.
const maxSkippedLeaves = 16

// ProveOutcomes returns the outcomes at the ascending indexes, with their salts, and their joint Merkle proof.
// It hashes runs of leaves together, which is several times faster than GetOutcome and ProveRange for each.
func (r *Results) ProveOutcomes(indexes []int) ([]types.Outcome, []types.Hash) {
	const groupLength = crypto.PrunedGroupLength
	outcomes, groups := make([]types.Outcome, 0, len(indexes)), map[int][]types.Hash{}
	for len(outcomes) < len(indexes) {
		run := indexes[len(outcomes):]
		count := 1
		for count < len(run) && run[count]-run[count-1] <= maxSkippedLeaves {
			count++
		}
		first, end := run[0]/groupLength*groupLength, min((run[count-1]/groupLength+1)*groupLength, r.GetOutcomeCount())
		leaves, salts := make([]types.Hash, 0, end-first), r.GetSalts(run[0], run[count-1]-run[0]+1)
		r.visitLeaves(first, end, func(hashed []types.Hash) { leaves = append(leaves, hashed...) })
		for _, index := range run[:count] {
			var outcome types.Outcome
			r.fillOutcome(&outcome, r.findBatch(index), index)
			outcome.Salt = types.Salt(salts[(index-run[0])*saltSize:])
			outcomes, groups[index/groupLength] = append(outcomes, outcome), leaves[index/groupLength*groupLength-first:]
		}
	}
	return outcomes, r.getTree().ProveSubset(indexes, func(index int) types.Hash { return groups[index/groupLength][index%groupLength] })
}
