package ledger

import (
	"crypto/cipher"
	"iter"
	"slices"
	"sort"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const saltSize = len(types.Salt{})

// Results are the outcomes of one block, in order. They are immutable and safe for concurrent use.
// Only statuses and effects are held; the rest of each outcome is in the block.
type Results struct {
	// saltKey derives each salt that no types.RowSaltSeed does: the AES encryption of getSaltDomain and its index.
	saltKey       saltKey
	getSaltCipher func() cipher.Block
	isOfProtocol4 bool
	// isDivisionSalted is set from types.Protocol5 on, which the context does not show. It matters only if hasEffects.
	isDivisionSalted bool
	batches          []*types.Batch
	// firstIndexes[i] is the index of the first outcome of batches[i].
	firstIndexes []uint32
	statuses     []types.Status
	// creditFirms has, by outcome index, one more than the owner of the credit account of each executed row of a batch,
	// and 0 for an effect. Decoded results have none.
	creditFirms []types.FirmID
	// effects holds, by outcome index, the unsalted outcomes that follow an action's own, and the rows of expired groups.
	// Those precede the first batch.
	effects map[int]*types.Outcome
	// closing holds the unsalted outcomes of the closing step, which follow the last batch. isClosing says that it has begun.
	closing   []types.Outcome
	isClosing bool

	// builder exists from the first hashed leaf until tree is set.
	builder    *crypto.MerkleBuilder
	treeOnce   sync.Once
	tree       *crypto.PrunedMerkleTree
	indexOnce  sync.Once
	batchIndex map[types.Hash]int
}

func newResults(key saltKey, context *types.Context) *Results {
	results := &Results{isOfProtocol4: context.Version >= types.ContextVersion4}
	results.setSaltKey(key)
	return results
}

func (r *Results) setSaltKey(key saltKey) {
	r.saltKey, r.getSaltCipher = key, sync.OnceValue(func() cipher.Block { return newSaltCipher(key) })
}

// appendBatch adds the batch's own outcomes, and returns their statuses for the caller to fill.
func (r *Results) appendBatch(batch *types.Batch) []types.Status {
	first, count := len(r.statuses), max(len(batch.Transfers), 1)
	r.batches, r.firstIndexes = append(r.batches, batch), append(r.firstIndexes, uint32(first))
	r.statuses = slices.Grow(r.statuses, count)[:first+count]
	return r.statuses[first:]
}

// getExpiredRowCount returns the number of outcomes before the first batch and the closing step.
func (r *Results) getExpiredRowCount() int {
	if len(r.batches) == 0 {
		return r.getClosingIndex()
	}
	return int(r.firstIndexes[0])
}

func (r *Results) getClosingIndex() int { return len(r.statuses) - len(r.closing) }

// GetClosingRange returns the first index and the number of the outcomes after the last batch: those of the instructions that
// have expired or settled at the end of the block.
func (r *Results) GetClosingRange() (first, count int) { return r.getClosingIndex(), len(r.closing) }

// appendEffect adds an outcome to the closing step, or to the last batch, which is an action, or before the first batch.
func (r *Results) appendEffect(effect types.Outcome) {
	if r.statuses = append(r.statuses, effect.Status); r.isClosing {
		r.closing = append(r.closing, effect)
		return
	}
	if r.effects == nil {
		r.effects = map[int]*types.Outcome{}
	}
	r.effects[len(r.statuses)-1] = new(effect)
}

// findEffect returns the outcome at index, or nil if that is a row or an action of a batch.
func (r *Results) findEffect(index int) *types.Outcome {
	if first := r.getClosingIndex(); index >= first {
		return &r.closing[index-first]
	}
	return r.effects[index]
}

func (r *Results) hashOutcome(index int) types.Hash { return new(r.GetOutcome(index)).GetHash() }

func (r *Results) getTree() *crypto.PrunedMerkleTree {
	r.treeOnce.Do(func() {
		r.hashLeaves(len(r.statuses))
		r.tree, r.builder = r.builder.BuildTree(), nil
	})
	return r.tree
}

// GetRoot returns the results root. Decoded results hash their outcomes on the first call.
func (r *Results) GetRoot() types.Hash { return r.getTree().GetRoot() }

// ProveRange returns the Merkle proof of count >= 1 outcomes from index first.
func (r *Results) ProveRange(first, count int) []types.Hash {
	return r.getTree().ProveRange(first, count, r.hashOutcome)
}

// GetOutcomeCount returns the number of outcomes.
func (r *Results) GetOutcomeCount() int { return len(r.statuses) }

// findBatch returns the index of the last batch that starts at or before the outcome at index, or -1.
func (r *Results) findBatch(index int) int {
	return sort.Search(len(r.firstIndexes), func(batchIndex int) bool { return int(r.firstIndexes[batchIndex]) > index }) - 1
}

// fillOutcome sets outcome to the unsalted outcome at index. batchIndex is findBatch(index).
func (r *Results) fillOutcome(outcome *types.Outcome, batchIndex, index int) {
	if batchIndex < 0 || index >= r.getClosingIndex() {
		*outcome = *r.findEffect(index)
		return
	}
	batch, row := r.batches[batchIndex], index-int(r.firstIndexes[batchIndex])
	switch {
	case batch.Kind != types.ActionBatch:
		outcome.Kind, outcome.Status, outcome.Firm = types.TransferOutcome, r.statuses[index], batch.GetRowFirm(row)
		outcome.Salt, outcome.GroupSize, outcome.GroupIndex, outcome.Action = types.Salt{}, 0, 0, nil
		outcome.Transfer = batch.Transfers[row]
		if batch.Kind == types.GroupBatch {
			outcome.GroupSize, outcome.GroupIndex = uint16(len(batch.Transfers)), uint16(row)
		}
	case row == 0:
		summary := &types.ActionSummary{Reference: batch.ActionReference, Hash: crypto.HashBytes(batch.Action)}
		*outcome = types.Outcome{Kind: types.ActionOutcome, Status: r.statuses[index], Firm: batch.Signers[0].Firm, Action: summary}
	default:
		*outcome = *r.effects[index]
	}
}

// GetOutcome returns the outcome at index, with its salt.
func (r *Results) GetOutcome(index int) (outcome types.Outcome) {
	r.fillOutcome(&outcome, r.findBatch(index), index)
	outcome.Salt = types.Salt(r.GetSalts(index, 1))
	return outcome
}

// GetOutcomes iterates over all outcomes, without salts. Each step overwrites the same Outcome.
func (r *Results) GetOutcomes() iter.Seq2[int, *types.Outcome] {
	return r.GetFirmOutcomes(func(types.FirmID) bool { return true })
}

// GetFirmOutcomes is GetOutcomes for those whose Firm is selected. It reads no row of another firm's transfer batch.
func (r *Results) GetFirmOutcomes(isSelected func(types.FirmID) bool) iter.Seq2[int, *types.Outcome] {
	return r.selectOutcomes(isSelected, false)
}

// GetPartyOutcomes is GetOutcomes, except for the rows of transfer batches of which neither the Firm nor a known FindCreditFirm
// is selected. It does not read those. isSelected may change its answers during the iteration.
func (r *Results) GetPartyOutcomes(isSelected func(types.FirmID) bool) iter.Seq2[int, *types.Outcome] {
	return r.selectOutcomes(isSelected, true)
}

func (r *Results) selectOutcomes(isSelected func(types.FirmID) bool, includesCredits bool) iter.Seq2[int, *types.Outcome] {
	return func(yield func(int, *types.Outcome) bool) {
		var outcome types.Outcome
		for index := range r.getExpiredRowCount() {
			if outcome = *r.effects[index]; (includesCredits || isSelected(outcome.Firm)) && !yield(index, &outcome) {
				return
			}
		}
		for batchIndex, batch := range r.batches {
			hasOneFirm := batch.Kind == types.TransferBatch
			isOfOtherFirm := hasOneFirm && !isSelected(batch.Signers[0].Firm)
			if isOfOtherFirm && !includesCredits {
				continue
			}
			first, count := r.GetRangeAt(batchIndex)
			for index := first; index < first+count; index++ {
				if creditFirm, isKnown := r.FindCreditFirm(index); isOfOtherFirm && isKnown && !isSelected(creditFirm) {
					continue
				}
				r.fillOutcome(&outcome, batchIndex, index)
				if (hasOneFirm || includesCredits || isSelected(outcome.Firm)) && !yield(index, &outcome) {
					return
				}
			}
		}
		for offset := range r.closing {
			if outcome = r.closing[offset]; (includesCredits || isSelected(outcome.Firm)) && !yield(r.getClosingIndex()+offset, &outcome) {
				return
			}
		}
	}
}

// FindCreditFirm returns the owner of the credit account of the settled outcome at index, if execution has recorded it.
// The debit account then belongs to the outcome's Firm.
func (r *Results) FindCreditFirm(index int) (firm types.FirmID, isKnown bool) {
	if index >= len(r.creditFirms) {
		return 0, false
	}
	return r.creditFirms[index] - 1, r.creditFirms[index] != 0
}

// GetStatuses returns one byte for each of count outcomes from index first.
func (r *Results) GetStatuses(first, count int) []byte {
	statuses := make([]byte, count)
	for offset, status := range r.statuses[first : first+count] {
		statuses[offset] = byte(status)
	}
	return statuses
}

// GetBatches returns the block's batches in order. The caller must not modify the slice.
func (r *Results) GetBatches() []*types.Batch { return r.batches }

// GetRangeAt returns the first index and the number of the outcomes of GetBatches()[batchIndex].
func (r *Results) GetRangeAt(batchIndex int) (first, count int) {
	first, end := int(r.firstIndexes[batchIndex]), r.getClosingIndex()
	if batchIndex+1 < len(r.batches) {
		end = int(r.firstIndexes[batchIndex+1])
	}
	return first, end - first
}

// GetBatchRange is GetRangeAt for the first batch with id. The first call indexes all batches.
func (r *Results) GetBatchRange(id types.Hash) (first, count int, isFound bool) {
	r.indexOnce.Do(func() {
		r.batchIndex = make(map[types.Hash]int, len(r.batches))
		for batchIndex, batch := range slices.Backward(r.batches) {
			r.batchIndex[batch.ID] = batchIndex
		}
	})
	batchIndex, isFound := r.batchIndex[id]
	if !isFound {
		return 0, 0, false
	}
	first, count = r.GetRangeAt(batchIndex)
	return first, count, true
}
