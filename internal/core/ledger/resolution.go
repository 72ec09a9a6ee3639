package ledger

import (
	"iter"
	"maps"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// GetResolutions iterates in order over the outcomes that supersede the first outcome of their firm and
// reference: the first row of each posted group that has ended in this block. They have no salts.
func (r *Results) GetResolutions() iter.Seq2[int, *types.Outcome] {
	return func(yield func(int, *types.Outcome) bool) {
		for _, index := range slices.Sorted(maps.Keys(r.effects)) {
			if effect := *r.effects[index]; effect.Kind == types.TransferOutcome && effect.GroupIndex == 0 && !yield(index, &effect) {
				return
			}
		}
	}
}

// IsResolvable reports whether the outcome at index can have a resolution. Besides an interim outcome,
// that is a posted group with StatusSettled: it settled at once, or was posted in protocol 1.
func (r *Results) IsResolvable(index int) bool {
	if r.statuses[index] != types.StatusSettled {
		return r.statuses[index].IsInterim()
	}
	batchIndex := r.findBatch(index)
	batch := r.batches[batchIndex]
	if batch.Kind != types.ActionBatch || int(r.firstIndexes[batchIndex]) != index {
		return false
	}
	decoded, _ := action.Decode(batch.Action) // A settled action decodes.
	_, isPost := decoded.(*action.PostGroup)
	return isPost
}
