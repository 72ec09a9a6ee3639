package index_test

import (
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/references"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/index"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestLookalikeOfAHashedFormIsNeverReportedAsUnused(t *testing.T) {
	suffix := strings.Repeat("x", 61)
	queries := []types.ReferenceQuery{new(chaintest.NewTransfer(0, 1, 1, "L"+suffix)).GetReferenceQuery()}
	for _, protocol := range []types.ProtocolVersion{types.Protocol2, types.Protocol3} {
		var local references.Local
		local.Index, local.State = index.NewUnextendedIndex(t, "Ł"+suffix, protocol)
		if uses, isComplete := local.FindUses(t.Context(), 0, queries, 0); isComplete && uses[0].Height == 0 {
			t.Errorf("protocol %d gives a complete answer without the use at height 1", protocol)
		}
	}
}
