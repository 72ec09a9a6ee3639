package ledger

import "github.com/zuvaro-exchange-union/zuvaro/types"

// ProveSubset returns the joint Merkle proof of the outcomes at the ascending indexes.
func (r *Results) ProveSubset(indexes []int) []types.Hash {
	return r.getTree().ProveSubset(indexes, r.hashOutcome)
}
