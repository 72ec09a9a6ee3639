package chain

import (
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
	peaks := h.peaks
	for count := h.blockCount; count%2 == 1; count /= 2 {
		hash, peaks = hashPair(peaks[len(peaks)-1], hash), peaks[:len(peaks)-1]
	}
	return historyAccumulator{blockCount: h.blockCount + 1, peaks: append(slices.Clip(peaks), hash)}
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
