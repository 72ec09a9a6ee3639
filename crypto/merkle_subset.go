package crypto

import (
	"fmt"
	"slices"
	"sort"
)

// MerkleSubset is the part of a tree that any chosen leaves and their joint proof determine. That proof
// has, for each level from the leaves up and in ascending order, the siblings that the leaves do not determine.
type MerkleSubset struct {
	leafCount int
	// levels holds the known nodes of each level below the top, in ascending order.
	levels [][]merkleNode
	top    Hash
}

type merkleNode struct {
	index int
	hash  Hash
}

// NewMerkleSubset rebuilds the nodes above leaves, which have the ascending indexes in a tree of leafCount
// leaves. It calls getSibling for each hash of the proof, in order. The caller compares GetRoot with a trusted root.
func NewMerkleSubset(indexes []int, leaves []Hash, leafCount int, getSibling func(depth, index int) Hash) (*MerkleSubset, error) {
	nodes := make([]merkleNode, len(indexes))
	for offset, index := range indexes {
		if index < 0 || index >= leafCount || (offset > 0 && index <= indexes[offset-1]) {
			return nil, fmt.Errorf("%w: index %d is out of order or outside a tree of %d", ErrMerkleProof, index, leafCount)
		}
		nodes[offset] = merkleNode{index, leaves[offset]}
	}
	if len(nodes) == 0 {
		return nil, fmt.Errorf("%w: no leaf", ErrMerkleProof)
	}
	subset := &MerkleSubset{leafCount: leafCount}
	var children, parents []Hash
	for depth, width := 0, leafCount; width > 1; depth, width = depth+1, width-width/2 {
		level := addSiblings(nodes, width, func(index int) Hash { return getSibling(depth, index) })
		children = slices.Grow(children[:0], len(level))[:len(level)]
		for offset := range level {
			children[offset] = level[offset].hash
		}
		nodes, parents = nodes[:0], appendParents(parents[:0], children)
		for offset, parent := range parents {
			nodes = append(nodes, merkleNode{level[2*offset].index / 2, parent})
		}
		subset.levels = append(subset.levels, level)
	}
	subset.top = nodes[0].hash
	return subset, nil
}

// ProveMerkleSubset returns the joint proof of the leaves at the ascending indexes in a tree of leafCount leaves, whose nodes getNode returns.
func ProveMerkleSubset(indexes []int, leafCount int, getNode func(depth, index int) Hash) []Hash {
	proof, known := []Hash{}, slices.Clone(indexes)
	for depth, width := 0, leafCount; width > 1; depth, width = depth+1, width-width/2 {
		parents := known[:0]
		for offset := 0; offset < len(known); offset++ {
			index := known[offset]
			if offset+1 < len(known) && known[offset+1] == index^1 {
				offset++
			} else if index^1 < width {
				proof = append(proof, getNode(depth, index^1))
			}
			parents = append(parents, index/2)
		}
		known = parents
	}
	return proof
}

// addSiblings returns nodes with the sibling of each one that has a sibling in a level of width.
func addSiblings(nodes []merkleNode, width int, getSibling func(index int) Hash) []merkleNode {
	level := make([]merkleNode, 0, min(2*len(nodes), width))
	for offset, node := range nodes {
		sibling := node.index ^ 1
		if sibling < node.index && (offset == 0 || nodes[offset-1].index != sibling) {
			level = append(level, merkleNode{sibling, getSibling(sibling)})
		}
		level = append(level, node)
		if sibling > node.index && sibling < width && (offset+1 == len(nodes) || nodes[offset+1].index != sibling) {
			level = append(level, merkleNode{sibling, getSibling(sibling)})
		}
	}
	return level
}

// GetRoot returns the root that the leaves and their proof imply.
func (s *MerkleSubset) GetRoot() Hash { return HashMerkleRoot(s.leafCount, []Hash{s.top}) }

// ProveLeaf returns the proof of the single leaf at index, which must be one of the subset.
func (s *MerkleSubset) ProveLeaf(index int) []Hash {
	return ProveMerkleRange(index, 1, s.leafCount, func(depth, index int) Hash {
		level := s.levels[depth]
		return level[sort.Search(len(level), func(offset int) bool { return level[offset].index >= index })].hash
	})
}
