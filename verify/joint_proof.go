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

// VerifyScatteredOutcomes is VerifyOutcomes for the outcomes at the ascending indexes, among outcomeCount, with their joint proof.
func (c *Confirmation) VerifyScatteredOutcomes(outcomes []types.Outcome, indexes []uint32, outcomeCount uint32, proof []types.Hash) (*OutcomeRange, error) {
	if len(indexes) != len(outcomes) {
		return nil, newInvalidError("%d outcomes have %d indexes", len(outcomes), len(indexes))
	}
	leaves, err := hashOutcomes(outcomes, func(offset int) int { return int(indexes[offset]) })
	if err != nil {
		return nil, err
	}
	leafIndexes := make([]int, len(indexes))
	for offset, index := range indexes {
		leafIndexes[offset] = int(index)
	}
	nodes, isValid := verifyJointProof(leafIndexes, leaves, int(outcomeCount), proof, c.NextContext.ResultsRoot)
	if !isValid {
		return nil, newInvalidError("%d outcomes are not under the results root of height %d", len(outcomes), c.GetHeight())
	}
	return &OutcomeRange{Confirmation: c, Outcomes: outcomes, indexes: indexes, proof: RangeProof{OutcomeCount: outcomeCount}, nodes: nodes}, nil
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
	return crypto.ProveMerkleSubset(indexes, leafCount, func(depth, index int) types.Hash { return m[getNodeKey(depth, index)] })
}
