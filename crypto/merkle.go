package crypto

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/multihash"
)

// ErrMerkleProof is the cause of every Merkle proof that does not fit its range and tree size.
var ErrMerkleProof = errors.New("malformed Merkle proof")

// MerkleTree is a binary tree in which a parent is SHA-256(left || right) and the last node of a
// level of odd length moves up unchanged. The root commits to the leaf count, which fixes the shape
// of every proof, so an inner node cannot be presented as a leaf.
type MerkleTree struct {
	levels [][]Hash
}

// HashPairs sets parents[i] to SHA-256(children[2i] || children[2i+1]). len(children) must be even.
func HashPairs(parents, children []Hash) {
	if len(children)%2 != 0 || len(parents) < len(children)/2 {
		panic(fmt.Sprintf("cannot hash %d children into %d parents", len(children), len(parents)))
	}
	multihash.HashPairs(viewAsArrays(parents[:len(children)/2]), viewAsArrays(children))
}

// appendParents appends the level above children to nodes.
func appendParents(nodes, children []Hash) []Hash {
	first, pairCount := len(nodes), len(children)/2
	nodes = slices.Grow(nodes, len(children)-pairCount)[:first+pairCount]
	HashPairs(nodes[first:], children[:2*pairCount])
	return append(nodes, children[2*pairCount:]...)
}

// HashMerkleRoot returns the root of a tree of leafCount leaves whose top level, of at most one node, is top.
func HashMerkleRoot(leafCount int, top []Hash) Hash {
	data := binary.BigEndian.AppendUint64(make([]byte, 0, 8+HashSize), uint64(leafCount))
	if len(top) > 0 {
		data = append(data, top[0][:]...)
	}
	return HashTagged("zuvaro/merkle/v1", data)
}

// NewMerkleTree builds the tree over leaves and keeps the slice.
func NewMerkleTree(leaves []Hash) *MerkleTree {
	tree := &MerkleTree{levels: [][]Hash{leaves}}
	for level := leaves; len(level) > 1; {
		level = appendParents(nil, level)
		tree.levels = append(tree.levels, level)
	}
	return tree
}

// GetLeaves returns the leaves. The caller must not modify them.
func (t *MerkleTree) GetLeaves() []Hash { return t.levels[0] }

// GetRoot returns the root.
func (t *MerkleTree) GetRoot() Hash { return HashMerkleRoot(len(t.levels[0]), t.getTop()) }

func (t *MerkleTree) getTop() []Hash { return t.levels[len(t.levels)-1] }

// ProveRange returns the proof for count >= 1 leaves from index first: for each level from the
// leaves up, the left neighbour of the range if it is needed, then the right one.
func (t *MerkleTree) ProveRange(first, count int) []Hash {
	return ProveMerkleRange(first, count, len(t.levels[0]), func(depth, index int) Hash { return t.levels[depth][index] })
}

// ProveMerkleRange is ProveRange for a tree of leafCount leaves whose nodes getNode returns. Leaves have depth 0.
func ProveMerkleRange(first, count, leafCount int, getNode func(depth, index int) Hash) []Hash {
	proof := make([]Hash, 0, bits.Len(uint(leafCount))+1)
	end := first + count
	for depth, width := 0, leafCount; width > 1; depth, width = depth+1, width-width/2 {
		if first%2 == 1 {
			proof = append(proof, getNode(depth, first-1))
		}
		if end%2 == 1 && end < width {
			proof = append(proof, getNode(depth, end))
		}
		first, end = first/2, (end+1)/2
	}
	return proof
}

// MerkleRange is the part of a tree that a range proof determines.
type MerkleRange struct {
	leafCount int
	// levels[i] holds the known nodes of level i, from index offsets[i].
	levels  [][]Hash
	offsets []int
	top     []Hash
}

// NewMerkleRange rebuilds the nodes above leaves, which start at index first of a tree of leafCount
// leaves. The caller compares GetRoot with a trusted root.
func NewMerkleRange(leaves []Hash, first, leafCount int, proof []Hash) (*MerkleRange, error) {
	if len(leaves) == 0 || first < 0 || leafCount < len(leaves) || first > leafCount-len(leaves) {
		return nil, fmt.Errorf("%w: %d leaves from index %d in a tree of %d", ErrMerkleProof, len(leaves), first, leafCount)
	}
	depth := bits.Len(uint(leafCount - 1))
	result := &MerkleRange{leafCount: leafCount, levels: make([][]Hash, 0, depth), offsets: make([]int, 0, depth)}
	nodes, end := make([]Hash, 0, 2*len(leaves)+max(depth, min(len(proof), 2*depth))*2), first+len(leaves) // All levels share nodes.
	for width := leafCount; width > 1; width -= width / 2 {
		leftCount, rightCount := first%2, 0
		if end < width {
			rightCount = end % 2
		}
		if len(proof) < leftCount+rightCount {
			return nil, fmt.Errorf("%w: too few hashes", ErrMerkleProof)
		}
		start := len(nodes)
		nodes = result.appendNextLevel(append(nodes, proof[:leftCount]...), leaves)
		nodes = append(nodes, proof[leftCount:leftCount+rightCount]...)
		proof, first = proof[leftCount+rightCount:], first-leftCount
		result.levels, result.offsets = append(result.levels, nodes[start:]), append(result.offsets, first)
		first, end = first/2, end-end/2
	}
	if len(proof) > 0 {
		return nil, fmt.Errorf("%w: %d unused hashes", ErrMerkleProof, len(proof))
	}
	result.top = result.appendNextLevel(nodes[len(nodes):], leaves)
	return result, nil
}

// appendNextLevel appends the parents of the last level to nodes, or leaves if there is no level yet.
func (r *MerkleRange) appendNextLevel(nodes, leaves []Hash) []Hash {
	if len(r.levels) == 0 {
		return append(nodes, leaves...)
	}
	return appendParents(nodes, r.levels[len(r.levels)-1])
}

// GetRoot returns the root that the range and its proof imply.
func (r *MerkleRange) GetRoot() Hash { return HashMerkleRoot(r.leafCount, r.top) }

// ProveLeaf returns the proof of the single leaf at index, which must lie inside the range.
func (r *MerkleRange) ProveLeaf(index int) []Hash {
	proof := make([]Hash, 0, len(r.levels))
	for depth, level := range r.levels {
		if sibling := (index ^ 1) - r.offsets[depth]; sibling < len(level) {
			proof = append(proof, level[sibling])
		}
		index /= 2
	}
	return proof
}
