package verify

import (
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// verifyJointProof checks that proof places leaves at the ascending indexes, among leafCount leaves, under root.
func verifyJointProof(indexes []int, leaves []types.Hash, leafCount int, proof []types.Hash, root types.Hash) (*crypto.MerkleSubset, bool) {
	usedCount := 0
	nodes, err := crypto.NewMerkleSubset(indexes, leaves, leafCount, func(int, int) (sibling types.Hash) {
		if usedCount++; usedCount <= len(proof) {
			sibling = proof[usedCount-1]
		}
		return sibling
	})
	return nodes, err == nil && usedCount == len(proof) && nodes.GetRoot() == root
}

// siblingMap holds the nodes of verified Merkle paths of one tree, by getNodeKey.
type siblingMap map[int]types.Hash

func getNodeKey(depth, index int) int { return index*64 + depth }

func (m siblingMap) addPath(leafIndex, leafCount int, path []types.Hash) {
	crypto.ProveMerkleRange(leafIndex, 1, leafCount, func(depth, index int) (sibling types.Hash) {
		sibling, path = path[0], path[1:]
		m[getNodeKey(depth, index)] = sibling
		return sibling
	})
}

// buildJointProof returns the joint proof of the ascending indexes, whose paths were added.
func (m siblingMap) buildJointProof(indexes []int, leafCount int) []types.Hash {
	proof := []types.Hash{}
	// Only the positions of the siblings matter here, so the leaves are zero.
	_, _ = crypto.NewMerkleSubset(indexes, make([]types.Hash, len(indexes)), leafCount, func(depth, index int) types.Hash {
		proof = append(proof, m[getNodeKey(depth, index)])
		return types.Hash{}
	})
	return proof
}
