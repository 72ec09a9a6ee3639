package signatures

import (
	"bytes"
	"math/rand/v2"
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

func TestValidBundleIsRememberedAfterItsBatchesAreDisplaced(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{Protocol: types.Protocol4})
	verifier, view, batch := NewVerifier(fixture.ChainID), fixture.NewState().GetView(), signBatch(fixture, 1)
	bundles := []*types.Bundle{chaintest.NewBundle(view, batch), chaintest.NewBundle(view, signBatch(fixture, 2), forgeBatch(signBatch(fixture, 3)))}
	for call, expectedCount := range []uint64{5, 8} {
		if invalidIndexes := verifier.VerifyBundles(bundles); !slices.Equal(invalidIndexes, []int{1}) || verifier.GetVerifiedCount() != expectedCount {
			t.Errorf("call %d: invalid indexes are %v after %d checks, expected [1] after %d", call, invalidIndexes, verifier.GetVerifiedCount(), expectedCount)
		}
		clear(verifier.slots)
	}
}

func TestTableGrowsToItsLimitAndKeepsMostOfABlock(t *testing.T) {
	const callCount, callSize = 70, 500
	verifier, random, digests := NewVerifier(types.Hash{}), rand.NewChaCha8([32]byte{}), make([]types.Hash, callCount*callSize)
	for index := range digests {
		_, _ = random.Read(digests[index][:])
	}
	for call := range slices.Chunk(digests, callSize) {
		verifier.addValid(call, verifier.findUnknown(call), nil)
	}
	if lostCount := len(verifier.findUnknown(digests)); lostCount > len(digests)/10 || len(verifier.slots) != maxSlotCount {
		t.Errorf("%d of %d digests are lost from %d slots", lostCount, len(digests), len(verifier.slots))
	}
}

// BenchmarkRememberDigests times the lookup and the insertion of new digests, in calls of a slice's size.
func BenchmarkRememberDigests(b *testing.B) {
	verifier, random := NewVerifier(types.Hash{}), rand.NewChaCha8([32]byte{})
	digests := make([]types.Hash, 1700)
	for b.Loop() {
		for index := range digests {
			_, _ = random.Read(digests[index][:])
		}
		verifier.addValid(digests, verifier.findUnknown(digests), nil)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(digests)), "ns/digest")
}
