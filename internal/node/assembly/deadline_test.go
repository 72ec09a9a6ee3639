package assembly_test

import (
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/mempool"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The voters excuse only the deferred batches, and would refuse a block without the last one.
func TestDeferredBatchesUseNoneOfACutsLimits(t *testing.T) {
	h := newHarness()
	blockTime := h.view.Context.ParentTime + 1000
	var last *types.Batch
	for number, deadline := range []types.Time{blockTime - 1, blockTime, blockTime + 1} {
		last = h.fixture.SignBody(types.BatchBody{
			Kind: types.TransferBatch, Conditions: types.Conditions{Deadline: deadline}, Transfers: []types.Transfer{chaintest.NewTransfer(0, 1, 1, strconv.Itoa(number))},
		}, chaintest.GetSigners(0)...)
		if err := h.mempool.Submit(last); err != nil {
			t.Fatal(err)
		}
	}
	h.scheduler.RunFor(100 * time.Millisecond)
	batches := h.mempool.TakeBatchesWithin(1, 0, mempool.TakeLimits{MaxBytes: types.MaxSliceBytes, MaxSignatures: 1, MaxCost: math.MaxInt, BlockTime: blockTime})
	if len(batches) != 1 || batches[0].ID != last.ID {
		t.Errorf("the cut has %d batches, expected only the last one", len(batches))
	}
}
