package signatures

import (
	"bytes"
	"slices"
	"strconv"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func signBatch(fixture *chaintest.Fixture, number int) *types.Batch {
	return fixture.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 1, strconv.Itoa(number)))
}

// forgeBatch returns a batch with the id of valid and another signature.
func forgeBatch(valid *types.Batch) *types.Batch {
	data := bytes.Clone(valid.Bytes)
	data[len(data)-10]++
	return chaintest.Must(types.DecodeBatch(data))
}

func TestValidBatchIsVerifiedOnceAndItsForgedCopyEveryTime(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{})
	verifier, first, second, third := NewVerifier(fixture.ChainID), signBatch(fixture, 1), signBatch(fixture, 2), signBatch(fixture, 3)
	for index, call := range []struct {
		batches               []*types.Batch
		expectedIndexes       []int
		expectedVerifiedCount uint64
	}{
		{[]*types.Batch{first, forgeBatch(second)}, []int{1}, 2},
		{[]*types.Batch{first, forgeBatch(first), second, forgeBatch(second), third}, []int{1, 3}, 6},
		{[]*types.Batch{third, second, first}, nil, 6},
		{[]*types.Batch{second, forgeBatch(second), forgeBatch(first)}, []int{1, 2}, 8},
	} {
		if invalidIndexes := verifier.VerifyBatches(call.batches); !slices.Equal(invalidIndexes, call.expectedIndexes) || verifier.GetVerifiedCount() != call.expectedVerifiedCount {
			t.Errorf("call %d: invalid indexes are %v after %d checks, expected %v after %d",
				index, invalidIndexes, verifier.GetVerifiedCount(), call.expectedIndexes, call.expectedVerifiedCount)
		}
	}
}

func TestVerifierKeepsOneToTwoGenerations(t *testing.T) {
	verifier, digests, indexes := NewVerifier(types.Hash{}), make([]types.Hash, 2*generationLength+1), make([]int, 2*generationLength+1)
	for index := range digests {
		digests[index], indexes[index] = types.Hash{byte(index), byte(index >> 8), byte(index >> 16)}, index
	}
	verifier.addValid(digests, indexes, nil)
	if unknownIndexes := verifier.findUnknown(digests); !slices.Equal(unknownIndexes, indexes[:generationLength]) {
		t.Errorf("%d digests are unknown, expected the oldest %d", len(unknownIndexes), generationLength)
	}
}
