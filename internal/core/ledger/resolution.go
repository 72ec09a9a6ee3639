package ledger

import (
	"iter"
	"maps"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// GetResolutions iterates in order over the outcomes that supersede the first outcome of their firm and reference: one for each
// reference of each instruction that has ended in this block. For a post it is the first leg. They have no salts.
func (r *Results) GetResolutions() iter.Seq2[int, *types.Outcome] {
	return func(yield func(int, *types.Outcome) bool) {
		var outcome types.Outcome
		visit := func(index int) bool {
			outcome = *r.findEffect(index)
			return !r.isResolution(index, &outcome) || yield(index, &outcome)
		}
		for _, index := range slices.Sorted(maps.Keys(r.effects)) {
			if !visit(index) {
				return
			}
		}
		for index := r.getClosingIndex(); index < len(r.statuses) && visit(index); index++ {
		}
	}
}

func (r *Results) isResolution(index int, effect *types.Outcome) bool {
	switch {
	case effect.Kind == types.ReferenceOutcome:
		return !effect.Status.IsInterim()
	case effect.GroupIndex == 0:
		return effect.Kind == types.TransferOutcome || effect.GroupSize > 0 // A mint or a burn has no group.
	}
	previous := r.findEffect(max(index-1, 0))
	return previous != nil && (previous.Firm != effect.Firm || previous.Transfer.Reference != effect.Transfer.Reference)
}

// IsResolvable reports whether the outcome at index can have a resolution. Besides an interim outcome,
// that is a posted group with StatusSettled: it settled at once, or was posted in protocol 1.
func (r *Results) IsResolvable(index int) bool {
	if r.statuses[index] != types.StatusSettled {
		return r.statuses[index].IsInterim()
	}
	batchIndex := r.findBatch(index)
	if batchIndex < 0 || int(r.firstIndexes[batchIndex]) != index || r.batches[batchIndex].Kind != types.ActionBatch {
		return false
	}
	decoded, _ := action.Decode(r.batches[batchIndex].Action) // A settled action decodes.
	_, isPost := decoded.(*action.PostGroup)
	return isPost
}
