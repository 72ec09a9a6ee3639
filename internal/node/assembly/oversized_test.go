package assembly_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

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
