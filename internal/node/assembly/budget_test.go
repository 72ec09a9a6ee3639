package assembly_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/assembly"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestBuilderStopsAtTheWorkLimit(t *testing.T) {
	h := newHarness()
	h.view.Parameters.MaxBlockWork = 21_000 // That is 5 full batches.
	for number := range 7 {
		transfers := make([]types.Transfer, types.MaxBatchTransfers)
		for row := range transfers {
			transfers[row] = chaintest.NewTransfer(0, 1, 1, strconv.Itoa(number*len(transfers)+row))
		}
		if err := h.mempool.SubmitBundle(chaintest.NewBundle(h.view, h.fixture.SignTransfers(0, 0, transfers...))); err != nil {
			t.Fatal(err)
		}
	}
	loop, batchCount := h.process.NewLoop(), 0
	assembly.NewBuilder(loop, h.assembler, 100*time.Millisecond, func(_ consensus.Position, slices []*types.Slice, _ []types.Evidence) {
		for _, slice := range slices {
			batchCount += len(slice.Batches)
		}
	}).Build(h.view, consensus.BuildBlock{DueAt: loop.GetMonotonicTime() + time.Second})
	if h.scheduler.RunFor(2 * time.Second); batchCount != 5 {
		t.Errorf("the block has %d batches, expected 5", batchCount)
	}
}

func TestBatchesThatTheBuilderDropsHideNoLaterOne(t *testing.T) {
	h := newHarness()
	loop, isIncluded := h.process.NewLoop(), false
	h.scheduler.RunFor(time.Second)
	transfer := chaintest.NewTransfer(0, 1, 1, "last")
	row := action.GroupRow{Debit: 0, Credit: 1, Amount: 1, Asset: transfer.Asset}
	expiring := &action.PostGroup{Rows: slices.Repeat([]action.GroupRow{row}, types.MaxGroupTransfers), Deadline: h.view.Context.ParentTime + 1}
	var pooled []broadcast.Bundle
	for number := range 2 * types.MaxSliceBytes / 4096 { // A post weighs over 4,096 bytes, so these exceed two slices.
		post := h.fixture.SignAction(chaintest.GetSigners(0)[0], 0, strconv.Itoa(number), expiring)
		pooled = append(pooled, broadcast.NewBundle(chaintest.NewBundle(h.view, post).Bytes))
	}
	last := h.fixture.SignTransfers(0, 0, transfer)
	h.mempool.HandlePooledBundles(transport.PeerID{1}, 0, append(pooled, broadcast.NewBundle(chaintest.NewBundle(h.view, last).Bytes)))
	if h.scheduler.RunFor(time.Second); h.mempool.GetStatistics().PendingBatches != len(pooled)+1 {
		t.Fatalf("the mempool holds %d batches, expected %d", h.mempool.GetStatistics().PendingBatches, len(pooled)+1)
	}
	assembly.NewBuilder(loop, h.assembler, 100*time.Millisecond, func(_ consensus.Position, built []*types.Slice, _ []types.Evidence) {
		isIncluded = len(built) == 1 && len(built[0].Batches) == 1 && built[0].Batches[0].ID == last.ID
	}).Build(h.view, consensus.BuildBlock{DueAt: loop.GetMonotonicTime()})
	if h.scheduler.RunFor(time.Second); !isIncluded {
		t.Error("the block is not the one transfer behind the expiring posts")
	}
}

func TestOversizedBlockIsRefusedWithoutItsFirstSlice(t *testing.T) {
	for _, sizes := range [][]int{{types.MaxSliceBytes + 1}, {types.MaxSliceBytes, types.MaxSliceBytes, 1}} {
		h := newHarness()
		h.view.Parameters.MaxBlockBytes = 2 * types.MaxSliceBytes
		slices := []*types.Slice{h.newSlice("withheld", 1)}
		for index, size := range sizes {
			data := bytes.Repeat([]byte{byte(index)}, size)
			slices = append(slices, &types.Slice{Hash: crypto.HashBytes(data), Bytes: data})
		}
		h.load(slices...)
		for _, slice := range slices[1:] {
			if len(h.checks) > 0 {
				t.Fatalf("sizes %v: the verdict %+v precedes the excess", sizes, h.checks[0])
			}
			h.assembler.HandlePart(broadcast.Part{Height: 1, Hash: slice.Hash, Data: slice.Bytes, IsPulled: true})
			h.scheduler.RunFor(10 * time.Millisecond)
		}
		if len(h.checks) != 1 || h.checks[0].Err == nil || !strings.Contains(h.checks[0].Err.Error(), "expected at most") {
			t.Errorf("sizes %v: verdicts are %+v, expected a refusal of the size", sizes, h.checks)
		}
	}
}

func TestSlicesBeyondTheWorkOfABlockAreNotPreparedWithoutTheFirst(t *testing.T) {
	const sliceCount, fittingCount = 40, 5
	for _, isStreamed := range []bool{true, false} {
		h := newHarness()
		slices := []*types.Slice{h.newSlice("withheld", 1)}
		h.view.Parameters.MaxBlockWork = fittingCount * slices[0].GetWork()
		for index := range sliceCount {
			slices = append(slices, h.newSlice(fmt.Sprint(index), 1))
		}
		if !isStreamed {
			h.load(slices...)
		}
		for index, slice := range slices[1:] {
			h.assembler.HandlePart(broadcast.Part{Height: 1, Index: uint32(index + 1), Hash: slice.Hash, Data: slice.Bytes, IsPulled: !isStreamed})
			h.scheduler.RunFor(10 * time.Millisecond)
		}
		// Each slice has a batch and a bundle.
		if count := h.verifier.GetVerifiedCount(); count != 2*(fittingCount+1) {
			t.Errorf("streamed %t: %d signatures were verified, expected those of %d slices", isStreamed, count, fittingCount+1)
		}
		if !isStreamed && (len(h.checks) != 1 || !errors.Is(h.checks[0].Err, chain.ErrInvalidBlock)) {
			t.Errorf("verdicts are %+v, expected an invalid block", h.checks)
		}
	}
}
