package historytree

import (
	"errors"
	"math/bits"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// MaxBlockHashes bounds the block hashes of one proof.
	MaxBlockHashes = 4096
	// MaxProofBytes bounds a proof: the block hashes, and up to three nodes of each level.
	MaxProofBytes = (MaxBlockHashes + 3*64) * hashBytes

	hashBytes = len(types.Hash{})
)

// Causes of a failed verification.
var (
	ErrMalformed = errors.New("history proof has the wrong length")
	// ErrOtherChain means that the proof is false, or that the later root is of another branch.
	ErrOtherChain = errors.New("history proof does not lead from the earlier root to the later one")
)

// Root is the HistoryRoot over the blocks up to Height.
type Root struct {
	Height types.Height
	Hash   types.Hash
}

// GetRoot returns the root over the blocks before context.
func GetRoot(context *types.Context) Root {
	return Root{Height: context.Height - 1, Hash: context.HistoryRoot}
}

// followProof takes the nodes of the proof from height first to height last in their order: the peaks at first, the hashes
// of up to MaxBlockHashes blocks after it, and the largest subtrees that cover the rest. It returns the accumulators at both ends.
func followProof(first, last types.Height, getNode func(level int, lastHeight types.Height) types.Hash) (start, end chain.History) {
	start = chain.NewHistory(uint64(first), getNode)
	for end = start; end.GetHeight() < last; {
		level, height := 0, end.GetHeight()
		if height >= first+MaxBlockHashes {
			level = min(bits.TrailingZeros64(uint64(height)), bits.Len64(uint64(last-height))-1)
		}
		end = end.AddSubtree(level, getNode(level, height+1<<level), func(types.Hash) {})
	}
	return start, end
}

// VerifyProof checks that the blocks of later extend those of earlier, and returns the hashes of the first blocks after earlier.
func VerifyProof(proof []byte, earlier, later Root) (blockHashes []types.Hash, err error) {
	start, end := followProof(earlier.Height, later.Height, func(level int, lastHeight types.Height) (node types.Hash) {
		if len(proof) < hashBytes {
			err = ErrMalformed
			return node
		}
		if node, proof = types.Hash(proof), proof[hashBytes:]; level == 0 && lastHeight > earlier.Height {
			blockHashes = append(blockHashes, node)
		}
		return node
	})
	if err != nil || len(proof) > 0 {
		return nil, ErrMalformed
	}
	if start.GetRoot() != earlier.Hash || end.GetRoot() != later.Hash {
		return nil, ErrOtherChain
	}
	return blockHashes[:min(len(blockHashes), MaxBlockHashes)], nil
}
