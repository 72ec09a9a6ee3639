package assembly_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/assembly"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestBuilderStopsAtAFirmsRowLimit(t *testing.T) {
	h := newHarness()
	h.view.Parameters.MaxBlockBytes = 2 << 20 // A firm then has 21,845 rows: 5 full batches.
	for number := range 7 {
		transfers := make([]types.Transfer, types.MaxBatchTransfers)
		for row := range transfers {
			transfers[row] = chaintest.NewTransfer(0, 1, 1, strconv.Itoa(number*len(transfers)+row))
		}
		if err := h.mempool.Submit(h.fixture.SignTransfers(0, 0, transfers...)); err != nil {
			t.Fatal(err)
		}
	}
	loop, batchCount := h.process.NewLoop(), 0
	assembly.NewBuilder(loop, h.assembler, 100*time.Millisecond, func(_ consensus.Position, slices []*types.Slice, _ []types.Evidence) {
		for _, slice := range slices {
			batchCount += len(slice.Batches)
		}
	}).Build(h.view, 0, loop.GetMonotonicTime()+time.Second)
	if h.scheduler.RunFor(2 * time.Second); batchCount != 5 {
		t.Errorf("the block has %d batches, expected 5", batchCount)
	}
}
