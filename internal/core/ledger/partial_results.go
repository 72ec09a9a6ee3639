package ledger

import (
	"errors"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ErrNeedsWholeBlock means that the results have no subtree roots, or that the requested outcomes span most of the block.
var ErrNeedsWholeBlock = errors.New("decoding a part of the block saves nothing")

// unreadTransfers give a batch that is not decoded its length.
var unreadTransfers [types.MaxBatchTransfers]types.Transfer

// DecodePartialResults is DecodeResults for the outcomes at indexes, which may be out of range. It decodes only the batches that
// share a subtree of the results tree with them. The results give the root and the number of all outcomes; a call that concerns
// the outcome of another subtree, or all batches, is invalid. They are authentic only if GetRoot equals the certified root.
func DecodePartialResults(context *types.Context, encodedSlices [][]byte, data []byte, indexes []uint32) (*Results, error) {
	subtreeRoots := readSubtreeRoots(codec.NewReader(data))
	var subtreeIndexes []int
	for _, index := range indexes {
		if subtreeIndex := int(index / crypto.SubtreeLeafCount); subtreeIndex < len(subtreeRoots) {
			subtreeIndexes = append(subtreeIndexes, subtreeIndex)
		}
	}
	slices.Sort(subtreeIndexes)
	if subtreeIndexes = slices.Compact(subtreeIndexes); len(subtreeRoots) == 0 || 2*len(subtreeIndexes) > len(subtreeRoots) {
		return nil, ErrNeedsWholeBlock
	}
	var batches []types.EncodedBatch
	var err error
	for _, encodedSlice := range encodedSlices {
		if batches, err = types.AppendEncodedBatches(batches, encodedSlice); err != nil {
			return nil, err
		}
	}
	var unread types.Batch
	if last := len(batches) - 1; last >= 0 && batches[last].Kind == types.ActionBatch { // deriveDivision reads its payload.
		lastAction, err := types.DecodeBatch(batches[last].Bytes)
		if err != nil {
			return nil, err
		}
		unread.Action = lastAction.Action
	}
	results, err := decodeResults(context, data, func(yield func(*types.Batch) bool) {
		for _, batch := range batches {
			if unread.Kind, unread.Transfers = batch.Kind, unreadTransfers[:batch.TransferCount]; !yield(&unread) {
				return
			}
		}
	})
	if err != nil {
		return nil, err
	}
	if err := results.decodeSubtreeBatches(batches, subtreeIndexes); err != nil {
		return nil, err
	}
	results.treeOnce.Do(func() {
		results.tree, err = crypto.NewPartialMerkleTree(results.GetOutcomeCount(), subtreeRoots, subtreeIndexes, results.hashOutcome)
	})
	if err != nil {
		return nil, err
	}
	return results, nil
}

// decodeSubtreeBatches leaves nil each batch that has no outcome in the subtrees.
func (r *Results) decodeSubtreeBatches(batches []types.EncodedBatch, subtreeIndexes []int) (err error) {
	clear(r.batches)
	for _, subtreeIndex := range subtreeIndexes {
		first := subtreeIndex * crypto.SubtreeLeafCount
		for batchIndex := max(r.findBatch(first), 0); batchIndex <= r.findBatch(first+crypto.SubtreeLeafCount-1) && err == nil; batchIndex++ {
			if r.batches[batchIndex] == nil {
				r.batches[batchIndex], err = types.DecodeBatch(batches[batchIndex].Bytes)
			}
		}
	}
	return err
}

// hasSubtreeRoots reports whether the encoding starts with them.
func (r *Results) hasSubtreeRoots() bool {
	return r.isOfProtocol4 && r.GetOutcomeCount() > crypto.SubtreeLeafCount
}

func (r *Results) appendSubtreeRoots(buffer []byte) []byte {
	if !r.hasSubtreeRoots() {
		return buffer
	}
	return codec.AppendList(append(buffer, subtreeResultsVersion), r.getTree().GetSubtreeRoots(), func(root *types.Hash, buffer []byte) []byte {
		return append(buffer, root[:]...)
	})
}

// readSubtreeRoots reads nothing from results without them.
func readSubtreeRoots(reader *codec.Reader) []types.Hash {
	if !reader.SkipPrefix(subtreeResultsVersion) {
		return nil
	}
	roots := codec.ReadList(reader, reader.GetRemainingCount()/crypto.HashSize, types.ReadHash)
	if len(roots) == 0 {
		reader.Fail("results of version %d have no subtree root", subtreeResultsVersion)
	}
	return roots
}
