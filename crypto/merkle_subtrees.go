package crypto

import "fmt"

const (
	subtreeDepth = 8
	// SubtreeLeafCount is the number of leaves under each hash of GetSubtreeRoots but the last.
	SubtreeLeafCount = 1 << subtreeDepth
)

// CountSubtrees returns the number of hashes that GetSubtreeRoots gives for a tree of leafCount leaves.
func CountSubtrees(leafCount int) int { return (leafCount + SubtreeLeafCount - 1) / SubtreeLeafCount }

// GetSubtreeRoots returns the root of each run of SubtreeLeafCount leaves. With them, a proof needs the leaves of only one run.
// The caller must not modify them.
func (t *PrunedMerkleTree) GetSubtreeRoots() []Hash {
	return t.upper.levels[min(subtreeDepth-prunedLevelCount, len(t.upper.levels)-1)]
}

// NewPartialMerkleTree returns a tree that can prove only the leaves of the runs with subtreeIndexes, for which it calls getLeaf.
// It fails unless those give their subtreeRoots, of which there are at least two. The caller compares GetRoot with a trusted root.
func NewPartialMerkleTree(leafCount int, subtreeRoots []Hash, subtreeIndexes []int, getLeaf func(index int) Hash) (*PrunedMerkleTree, error) {
	if len(subtreeRoots) < 2 || len(subtreeRoots) != CountSubtrees(leafCount) {
		return nil, fmt.Errorf("%w: %d subtree roots for %d leaves", ErrMerkleProof, len(subtreeRoots), leafCount)
	}
	var levels [][]Hash
	for depth := prunedLevelCount; depth < subtreeDepth; depth++ {
		levels = append(levels, make([]Hash, (leafCount+1<<depth-1)>>depth))
	}
	for _, subtreeIndex := range subtreeIndexes {
		first := subtreeIndex * SubtreeLeafCount
		nodes := make([]Hash, min(SubtreeLeafCount, leafCount-first))
		for offset := range nodes {
			nodes[offset] = getLeaf(first + offset)
		}
		for depth := range subtreeDepth {
			if depth >= prunedLevelCount {
				copy(levels[depth-prunedLevelCount][first>>depth:], nodes)
			}
			nodes = appendParents(nil, nodes)
		}
		if nodes[0] != subtreeRoots[subtreeIndex] {
			return nil, fmt.Errorf("%w: the leaves from index %d do not give their subtree root", ErrMerkleProof, first)
		}
	}
	return &PrunedMerkleTree{leafCount: leafCount, upper: &MerkleTree{levels: append(levels, NewMerkleTree(subtreeRoots).levels...)}}, nil
}
