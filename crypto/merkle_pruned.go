package crypto

import "slices"

const (
	// prunedLevelCount is the number of levels, from the leaves up, that a PrunedMerkleTree does not store.
	prunedLevelCount = 3
	// PrunedGroupLength aligned leaves share one stored node. A proof needs only the leaves of the groups of the proven ones.
	PrunedGroupLength = 1 << prunedLevelCount
	// leafRunLength leaves fill the 16 lanes of HashPairs on each of those levels.
	leafRunLength = 16 << prunedLevelCount
)

// PrunedMerkleTree has the root and the proofs of a MerkleTree in an eighth of its memory. A proof
// needs up to 14 leaves again.
type PrunedMerkleTree struct {
	leafCount int
	// upper has the lowest stored level as its leaves.
	upper *MerkleTree
}

// MerkleBuilder builds a PrunedMerkleTree leaf by leaf. The zero value has no leaves.
type MerkleBuilder struct {
	leafCount int
	// run holds the leaves that nodes does not cover yet.
	run     [leafRunLength]Hash
	scratch [leafRunLength]Hash
	nodes   []Hash
}

// AddLeaf appends leaf.
func (b *MerkleBuilder) AddLeaf(leaf Hash) {
	b.run[b.leafCount%leafRunLength] = leaf
	if b.leafCount++; b.leafCount%leafRunLength == 0 {
		b.hashRun(b.run[:])
	}
}

// GetLeafCount returns the number of leaves added.
func (b *MerkleBuilder) GetLeafCount() int { return b.leafCount }

func (b *MerkleBuilder) hashRun(level []Hash) {
	buffer := b.scratch[:0]
	for range prunedLevelCount - 1 {
		level = appendParents(buffer, level)
		buffer = level[len(level):]
	}
	if cap(b.nodes)-len(b.nodes) < len(level) {
		b.nodes = slices.Grow(b.nodes, 2*len(b.nodes)) // append would copy each node about four times.
	}
	b.nodes = appendParents(b.nodes, level)
}

// BuildTree returns the tree of the added leaves. The builder must not be used afterwards.
func (b *MerkleBuilder) BuildTree() *PrunedMerkleTree {
	b.hashRun(b.run[:b.leafCount%leafRunLength])
	return &PrunedMerkleTree{leafCount: b.leafCount, upper: NewMerkleTree(b.nodes)}
}

// GetRoot returns the root.
func (t *PrunedMerkleTree) GetRoot() Hash { return HashMerkleRoot(t.leafCount, t.upper.getTop()) }

// ProveRange is MerkleTree.ProveRange. getLeaf returns the leaf that was added at index.
func (t *PrunedMerkleTree) ProveRange(first, count int, getLeaf func(index int) Hash) []Hash {
	return ProveMerkleRange(first, count, t.leafCount, func(depth, index int) Hash { return t.getNode(depth, index, getLeaf) })
}

// ProveSubset returns the joint proof of the leaves at the ascending indexes, as MerkleSubset defines it.
func (t *PrunedMerkleTree) ProveSubset(indexes []int, getLeaf func(index int) Hash) []Hash {
	return ProveMerkleSubset(indexes, t.leafCount, func(depth, index int) Hash { return t.getNode(depth, index, getLeaf) })
}

func (t *PrunedMerkleTree) getNode(depth, index int, getLeaf func(index int) Hash) Hash {
	if depth >= prunedLevelCount {
		return t.upper.levels[depth-prunedLevelCount][index]
	}
	level := make([]Hash, min(1<<depth, t.leafCount-index<<depth))
	for offset := range level {
		level[offset] = getLeaf(index<<depth + offset)
	}
	for len(level) > 1 {
		level = appendParents(nil, level)
	}
	return level[0]
}
