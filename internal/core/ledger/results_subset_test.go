package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestProveOutcomesEqualsTheSubsetOfTheMerkleTree(t *testing.T) {
	random, results := rand.New(rand.NewPCG(5, 6)), newResults(saltKey{1}, &types.Context{Version: types.ContextVersion4})
	for range 20 {
		appendRandomBatch(t, results, random)
	}
	leafCount := results.GetOutcomeCount()
	for round := range 40 {
		indexes := []int{leafCount - 1}
		for range 1 << (round % 11) {
			indexes = append(indexes, random.IntN(leafCount))
		}
		slices.Sort(indexes)
		indexes = slices.Compact(indexes)
		outcomes, proof := results.ProveOutcomes(indexes)
		leaves := make([]types.Hash, len(indexes))
		for offset := range outcomes {
			leaves[offset] = outcomes[offset].GetHash()
		}
		subset, err := crypto.NewMerkleSubset(indexes, leaves, leafCount, func(int, int) (sibling types.Hash) {
			sibling, proof = proof[0], proof[1:]
			return sibling
		})
		if err != nil || len(proof) > 0 || subset.GetRoot() != results.GetRoot() {
			t.Fatalf("the proof of %d outcomes has %d unused hashes, or another root (error: %v)", len(indexes), len(proof), err)
		}
	}
}
