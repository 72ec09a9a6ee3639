package ledger

import "github.com/zuvaro-exchange-union/zuvaro/types"

// setRowSalts replaces, in the salts of the outcomes from index first, those that a types.RowSaltSeed derives. Before
// types.Protocol4, a valid block has attestations exactly in types.Protocol3, which its context does not show.
func (r *Results) setRowSalts(salts []byte, first int) {
	end := first + len(salts)/saltSize
	for batchIndex := max(r.findBatch(first), 0); batchIndex < len(r.batches) && int(r.firstIndexes[batchIndex]) < end; batchIndex++ {
		batch, batchFirst := r.batches[batchIndex], int(r.firstIndexes[batchIndex])
		if !r.isOfProtocol4 && len(batch.Attestations) == 0 {
			continue
		}
		seed := batch.GetRowSaltSeed()
		for index := max(first, batchFirst); index < min(end, batchFirst+batch.GetRowCount()); index++ {
			*(*types.Salt)(salts[(index-first)*saltSize:]) = seed.GetSalt(index - batchFirst)
		}
	}
}

// GetBatchAt returns the batch that has the outcome at index, which must belong to one.
func (r *Results) GetBatchAt(index int) *types.Batch { return r.batches[r.findBatch(index)] }
