package ledger

import (
	"iter"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// GetPendingRows iterates over the rows of the groups that the block posted and left pending. They are no leaves of
// the results: each has the index and the status of its post.
func (r *Results) GetPendingRows() iter.Seq2[int, *types.Outcome] {
	return func(yield func(int, *types.Outcome) bool) {
		for batchIndex, batch := range r.batches {
			index := int(r.firstIndexes[batchIndex])
			if batch.Kind != types.ActionBatch || r.statuses[index] != types.StatusPending {
				continue
			}
			for _, transfer := range action.ListPostedTransfers(&batch.BatchBody) {
				if !yield(index, &types.Outcome{Kind: types.TransferOutcome, Status: types.StatusPending, Firm: batch.GetRowFirm(0), Transfer: transfer}) {
					return
				}
			}
		}
	}
}
