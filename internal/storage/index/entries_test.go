package index

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestSumOfChangesEqualsAPlainSumAcrossBuckets(t *testing.T) {
	f := newFixture(t, Scope{AllFirms: true})
	account := types.Account{ID: 1, Asset: chaintest.USD}
	if _, _, err := f.index.SumChanges(&account, store.Range{First: 1, Last: 1}); !errors.Is(err, ErrEntriesNotIndexed) {
		t.Fatalf("error without FindAccount = %v, expected ErrEntriesNotIndexed", err)
	}
	f.reopenIndex(func() { f.config.FindAccount = func(types.AccountID) (types.Account, bool) { return account, true } })

	var heights []types.Height
	for bucket := range types.Height(4) {
		heights = append(heights, bucket*bucketHeights+1, bucket*bucketHeights+7, (bucket+1)*bucketHeights-1, (bucket+1)*bucketHeights)
	}
	random, changes := rand.New(rand.NewPCG(1, 2)), map[types.Height]int64{}
	for _, order := range random.Perm(len(heights)) {
		height, credit, debit := heights[order], 1+random.Int64N(1<<55), 1+random.Int64N(1<<55)
		changes[height] = credit - debit
		outcomes := []types.Outcome{
			{Kind: types.CreditOutcome, Status: types.StatusSettled, Transfer: chaintest.NewTransfer(0, 1, types.Amount(credit), "mint")},
			{Kind: types.TransferOutcome, Status: types.StatusSettled, Transfer: chaintest.NewTransfer(1, 2, types.Amount(debit), "payment")},
			{Kind: types.TransferOutcome, Status: types.StatusInsufficientFunds, Transfer: chaintest.NewTransfer(1, 2, 5, "failure")},
		}
		// The worker is idle, because the store is empty.
		requireNoError(t, f.index.addHeight(t.Context(), &types.Header{Context: types.Context{Height: height}}, func(yield func(int, *types.Outcome) bool) {
			for index := range outcomes {
				yield(index, &outcomes[index])
			}
		}))
		if order%3 == 0 {
			requireNoError(t, f.index.database.Flush()) // Sums then merge across tables.
		}
	}
	for _, first := range heights {
		for _, last := range heights {
			var expected int64
			for height, change := range changes {
				if first <= height && height <= last {
					expected += change
				}
			}
			if sum, _, err := f.index.SumChanges(&account, store.Range{First: first, Last: last}); err != nil || sum != expected {
				t.Errorf("sum of heights %d to %d = %d, %v; expected %d", first, last, sum, err, expected)
			}
		}
	}
}
