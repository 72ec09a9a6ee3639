package index

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func getExactQueries(references []string) []types.ReferenceQuery {
	queries, _ := types.JoinQueries(references, nil)
	return queries
}

func TestLookalikesAreFoundInTheBufferAndAcrossTables(t *testing.T) {
	newTransfer := func(amount types.Amount, reference string) *types.Transfer {
		return &types.Transfer{Debit: 1, Credit: 2, Amount: amount, Reference: reference}
	}
	// Height 4 repeats the terms of height 3, as Protocol1 allowed.
	transfersByHeight := []*types.Transfer{nil, newTransfer(1, "000123"), newTransfer(2, "123"), newTransfer(1, "PAD-1   "), newTransfer(1, "PAD-1")}
	expectedHeights := map[types.ReferenceQuery]types.Height{
		newTransfer(1, "0123").GetReferenceQuery(): 1, newTransfer(2, "0123").GetReferenceQuery(): 2, newTransfer(3, "0123").GetReferenceQuery(): 0,
		newTransfer(1, "123").GetReferenceQuery(): 2, newTransfer(1, "pad-1\u200b").GetReferenceQuery(): 3, newTransfer(1, "PAD-1").GetReferenceQuery(): 4,
		{Reference: "PAD-1   "}: 3, {Reference: "pad-1"}: 0, {Reference: "pad-1", Terms: types.ActionTerms}: 0,
	}
	for _, isSaved := range []bool{false, true} {
		x := newFixture(t, Scope{AllFirms: true}).index
		for _, height := range []types.Height{4, 1, 2, 3} {
			outcome := &types.Outcome{Kind: types.TransferOutcome, Status: types.StatusSettled, Transfer: *transfersByHeight[height]}
			header := &types.Header{Context: types.Context{Height: height}}
			requireNoError(t, x.addHeight(t.Context(), header, func(yield func(int, *types.Outcome) bool) { yield(0, outcome) }))
			if isSaved && height != 2 {
				_, err := x.saveProgress()
				requireNoError(t, err)
			}
		}
		for query, expected := range expectedHeights {
			if positions, _, err := x.FindReferences(t.Context(), 0, []types.ReferenceQuery{query}); err != nil || positions[0].Height != expected {
				t.Errorf("saved: %t; %+v is at %v, error %v; expected height %d", isSaved, query, positions, err, expected)
			}
		}
	}
}
