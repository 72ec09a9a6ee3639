package ledger

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var protocol4Context = &types.Context{Version: types.ContextVersion4}

// generateLargeResults returns results of every kind of batch and of expired rows, and the slices of their block.
func generateLargeResults(t *testing.T, seed uint64) (results *Results, encodedSlices [][]byte) {
	random, results := rand.New(rand.NewPCG(seed, 1)), newResults(saltKey{byte(seed)}, protocol4Context)
	for range seed % 3 * 150 {
		results.appendEffect(types.Outcome{Kind: types.TransferOutcome, Status: types.StatusExpired, Transfer: drawTransfer(random)})
	}
	for results.GetOutcomeCount() <= 2*crypto.SubtreeLeafCount+int(seed)*50 {
		appendRandomBatch(t, results, random)
	}
	for batches := range slices.Chunk(results.batches, 3) {
		var bundles []*types.Bundle
		for _, batch := range batches {
			bundle, err := types.NewBundle(types.Hash{}, crypto.NewEd25519PrivateKey(crypto.Seed{}), []*types.Batch{batch})
			if err != nil {
				t.Fatal(err)
			}
			bundles = append(bundles, bundle)
		}
		encodedSlices = append(encodedSlices, types.NewBundleSlice(bundles).Bytes)
	}
	return results, encodedSlices
}

func TestPartialResultsGiveTheOutcomesAndProofsOfTheWhole(t *testing.T) {
	for seed := range uint64(24) {
		whole, encodedSlices := generateLargeResults(t, seed)
		for index := 0; index <= whole.GetOutcomeCount()+crypto.SubtreeLeafCount; index += 85 {
			part, err := DecodePartialResults(protocol4Context, encodedSlices, whole.Encode(), []uint32{uint32(index)})
			if err != nil || part.GetRoot() != whole.GetRoot() || part.GetOutcomeCount() != whole.GetOutcomeCount() {
				t.Fatalf("seed %d, index %d: the error is %v, or the root or the count differs", seed, index, err)
			}
			if index < whole.GetOutcomeCount() &&
				(part.hashOutcome(index) != whole.hashOutcome(index) || !slices.Equal(part.ProveRange(index, 1), whole.ProveRange(index, 1))) {
				t.Fatalf("seed %d: outcome %d or its proof differs", seed, index)
			}
		}
	}
}

func TestPartialResultsOfChangedBytesGiveNoOtherOutcomeUnderTheRoot(t *testing.T) {
	const index = crypto.SubtreeLeafCount + 5
	whole, encodedSlices := generateLargeResults(t, 1)
	data, random := whole.Encode(), rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		changed := data
		if random.IntN(2) == 0 {
			changed = encodedSlices[random.IntN(len(encodedSlices))]
		}
		offset, mask := random.IntN(min(len(changed), 1<<random.IntN(16))), byte(1<<random.IntN(8))
		changed[offset] ^= mask
		part, err := DecodePartialResults(protocol4Context, encodedSlices, data, []uint32{index})
		if err == nil && part.GetRoot() == whole.GetRoot() && part.hashOutcome(index) != whole.hashOutcome(index) {
			t.Fatalf("a change at offset %d gives another outcome", offset)
		}
		changed[offset] ^= mask
	}
}

func TestPartialResultsRefuseIndexesInMostSubtrees(t *testing.T) {
	whole, encodedSlices := generateLargeResults(t, 0)
	var indexes []uint32
	for index := range whole.GetOutcomeCount() {
		indexes = append(indexes, uint32(index))
	}
	if _, err := DecodePartialResults(protocol4Context, encodedSlices, whole.Encode(), indexes); !errors.Is(err, ErrNeedsWholeBlock) {
		t.Fatalf("the error is %v, expected ErrNeedsWholeBlock", err)
	}
}
