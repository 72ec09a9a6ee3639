package chain

import (
	"math/bits"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// historyAccumulator computes the root of the crypto.MerkleTree over all block hashes. It is immutable.
type historyAccumulator struct {
	blockCount uint64
	// peaks are the roots of the complete subtrees, largest first: one for each set bit of blockCount.
	peaks []types.Hash
}

func hashPair(left, right types.Hash) types.Hash {
	return crypto.HashBytes(slices.Concat(left[:], right[:]))
}

func (h historyAccumulator) addBlock(hash types.Hash) historyAccumulator {
	return h.AddSubtree(0, hash, func(types.Hash) {})
}

// History is the accumulator of a context's HistoryRoot, for proofs that one chain extends another.
type History = historyAccumulator

// NewHistory returns the accumulator of blockCount blocks, whose complete subtrees getPeak returns by their level and last height.
func NewHistory(blockCount uint64, getPeak func(level int, lastHeight types.Height) types.Hash) History {
	history := History{blockCount: blockCount}
	for level := bits.Len64(blockCount) - 1; level >= 0; level-- {
		if blockCount>>level&1 == 1 {
			history.peaks = append(history.peaks, getPeak(level, types.Height(blockCount>>level<<level)))
		}
	}
	return history
}

// GetHeight returns the number of blocks.
func (h historyAccumulator) GetHeight() types.Height { return types.Height(h.blockCount) }

// GetRoot returns the HistoryRoot of the next context.
func (h historyAccumulator) GetRoot() types.Hash { return h.getRoot() }

// AddSubtree appends the root of 2^level blocks, which divides the number of blocks, and visits each larger subtree that it completes.
func (h historyAccumulator) AddSubtree(level int, hash types.Hash, visitParent func(types.Hash)) historyAccumulator {
	peaks := h.peaks
	for count := h.blockCount >> level; count%2 == 1; count /= 2 {
		hash, peaks = hashPair(peaks[len(peaks)-1], hash), peaks[:len(peaks)-1]
		visitParent(hash)
	}
	return historyAccumulator{blockCount: h.blockCount + 1<<level, peaks: append(slices.Clip(peaks), hash)}
}

func (h historyAccumulator) getRoot() types.Hash {
	var top []types.Hash
	for _, peak := range slices.Backward(h.peaks) {
		if top == nil {
			top = []types.Hash{peak}
		} else {
			top[0] = hashPair(peak, top[0])
		}
	}
	return crypto.HashMerkleRoot(int(h.blockCount), top)
}
