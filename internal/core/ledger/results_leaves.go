package ledger

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var idleHashers = sync.Pool{New: func() any { return new(types.OutcomeHasher) }}

// appendSalts appends the first bytes of each of hashes.
func appendSalts(salts []byte, hashes []types.Hash) []byte {
	first := len(salts)
	salts = slices.Grow(salts, len(hashes)*saltSize)[:first+len(hashes)*saltSize]
	for index := range hashes {
		*(*types.Salt)(salts[first+index*saltSize:]) = types.Salt(hashes[index][:])
	}
	return salts
}

// GetSalts returns the concatenated salts of count outcomes from index first.
func (r *Results) GetSalts(first, count int) []byte {
	hasher := idleHashers.Get().(*types.OutcomeHasher)
	defer idleHashers.Put(hasher)
	return r.appendSaltRange(make([]byte, 0, count*saltSize), hasher, first, first+count)
}

// appendSaltRange appends the salts of the outcomes from index to end. hasher must be empty, and is so afterwards.
func (r *Results) appendSaltRange(salts []byte, hasher *types.OutcomeHasher, index, end int) []byte {
	for batchIndex := r.findBatch(index); index < end; {
		if batchIndex+1 < len(r.batches) && int(r.firstIndexes[batchIndex+1]) == index {
			batchIndex++
		}
		// Before types.Protocol4, a valid block has attestations exactly in types.Protocol3, which its context does not show.
		if batchIndex >= 0 && (r.isOfProtocol4 || len(r.batches[batchIndex].Attestations) > 0) {
			batch, row := r.batches[batchIndex], index-int(r.firstIndexes[batchIndex])
			if count := min(batch.GetRowCount()-row, end-index); count > 0 {
				hasher.AddSalts(batch.GetRowSaltSeed(), row, count)
				index += count
				continue
			}
		}
		salts = appendSalts(salts, hasher.Finish())
		salts = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(salts, r.getSaltDomain(batchIndex, index)), uint64(index))
		r.getSaltCipher().Encrypt(salts[len(salts)-saltSize:], salts[len(salts)-saltSize:])
		index++
	}
	return appendSalts(salts, hasher.Finish())
}

// visitLeaves calls visit with the leaves of the outcomes from index to end, in order and a few hundred at a time.
func (r *Results) visitLeaves(index, end int, visit func([]types.Hash)) {
	hasher := idleHashers.Get().(*types.OutcomeHasher)
	defer idleHashers.Put(hasher)
	var buffer []byte
	for index < end {
		runEnd := min(index+prefetchRowCount, end)
		if batchIndex := r.findBatch(runEnd - 1); batchIndex >= 0 { // A whole batch is faster.
			first, count := r.GetRangeAt(batchIndex)
			runEnd = max(runEnd, min(first+count, end))
		}
		buffer = r.appendSaltRange(buffer[:0], hasher, index, runEnd)
		for salts := buffer; index < runEnd; {
			count := r.addLeaves(hasher, index, salts)
			index, salts = index+count, salts[count*saltSize:]
		}
		visit(hasher.Finish())
	}
}

// addLeaves adds the outcome at index to hasher, or its whole batch if salts covers that, and returns the number added.
func (r *Results) addLeaves(hasher *types.OutcomeHasher, index int, salts []byte) int {
	batchIndex := r.findBatch(index)
	if batchIndex >= 0 && int(r.firstIndexes[batchIndex]) == index {
		if batch := r.batches[batchIndex]; batch.Kind != types.ActionBatch && len(batch.Transfers)*saltSize <= len(salts) {
			hasher.AddRows(batch, r.statuses[index:], salts)
			return len(batch.Transfers)
		}
	}
	var outcome types.Outcome
	r.fillOutcome(&outcome, batchIndex, index)
	outcome.Salt = types.Salt(salts)
	hasher.AddOutcome(&outcome)
	return 1
}

// hashLeaves adds the outcomes before end that have no leaf yet to the tree.
func (r *Results) hashLeaves(end int) {
	if r.builder == nil {
		r.builder = new(crypto.MerkleBuilder)
	}
	if first := r.builder.GetLeafCount(); first < end {
		r.visitLeaves(first, end, r.addToTree)
	}
}

func (r *Results) addToTree(leaves []types.Hash) {
	for index := range leaves {
		r.builder.AddLeaf(leaves[index])
	}
}

// addPreparedLeaves adds the leaves of rows, which are the outcomes from index first, to the tree. It hashes only
// those again that have not settled.
func (r *Results) addPreparedLeaves(first int, rows *preparedRows) {
	r.hashLeaves(first)
	hasher, statuses := idleHashers.Get().(*types.OutcomeHasher), r.statuses[first:first+len(rows.leaves)]
	defer idleHashers.Put(hasher)
	var outcome types.Outcome
	for row, status := range statuses {
		if status != types.StatusSettled {
			r.fillOutcome(&outcome, r.findBatch(first+row), first+row)
			outcome.Salt = types.Salt(rows.salts[row*saltSize:])
			hasher.AddOutcome(&outcome)
		}
	}
	for row, corrected := 0, hasher.Finish(); len(corrected) > 0; row++ {
		if statuses[row] != types.StatusSettled {
			rows.leaves[row], corrected = corrected[0], corrected[1:]
		}
	}
	r.addToTree(rows.leaves)
}

// GetBatchAt returns the batch that has the outcome at index, which must belong to one.
func (r *Results) GetBatchAt(index int) *types.Batch { return r.batches[r.findBatch(index)] }
