package assembly_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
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
