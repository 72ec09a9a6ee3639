package bench

import (
	"math"
	"strings"
	"testing"
	"unique"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestWaitShareOfTheRowsDebitsEmptyAccounts(t *testing.T) {
	options, directory := NewGenerateOptions(), t.TempDir()
	options.ValidatorCount, options.AccountCount, options.Rate, options.WaitShare = 8, 2000, 200, 0.3
	chaintest.Must(Generate(directory, options))
	w, isEmpty := chaintest.Must(loadWorkload(directory, nil, "")), map[types.AccountID]bool{}
	for _, account := range w.accounts {
		isEmpty[account.ID] = account.Balance == 0
	}
	for index, r := range w.rows {
		if r.canWait && !isEmpty[r.debit] {
			t.Fatalf("row %d can wait, but its account opens with funds", index+1)
		}
	}
	if share := float64(w.waitCount) / float64(len(w.rows)); math.Abs(share-options.WaitShare) > 0.01 {
		t.Errorf("%.3f of the rows can wait, expected %v", share, options.WaitShare)
	}
}

func newResult(status string, height types.Height, index uint32) result {
	return result{unique.Make(status), height, index, 11_000}
}

func TestCheckFindsEveryWrongEnd(t *testing.T) {
	w := &workload{
		accounts: []tablefile.Account{{ID: 1, Asset: chaintest.USD}, {ID: 2, Asset: chaintest.USD}}, assets: []types.Asset{chaintest.USD}, waitCount: 3,
		rows: []row{{debit: 1, credit: 2, amount: 5, canWait: true}, {debit: 2, credit: 1, amount: 5, canWait: true}, {debit: 1, credit: 2, amount: 9, canWait: true}},
	}
	for expectedCause, alter := range map[string]func(results, ends []result){
		"":                        func(_, _ []result) {},
		"the model gives waiting": func(results, _ []result) { results[2] = newResult("settled", 2, 1) },
		"no end":                  func(_, ends []result) { ends[2] = result{} },
		"one position":            func(_, ends []result) { ends[1] = ends[0] },
		"height 2":                func(_, ends []result) { ends[1].height = 3 },
		"height 12":               func(_, ends []result) { ends[2] = newResult("settled", 12, 0) },
		"ended as expired after":  func(_, ends []result) { ends[2].latencyMs = 900 },
		"ended as withdrawn":      func(_, ends []result) { ends[2] = newResult("withdrawn", 12, 0) },
	} {
		results := []result{newResult("waiting", 1, 0), newResult("waiting", 2, 0), newResult("waiting", 2, 1)}
		ends := []result{newResult("settled", 2, 2), newResult("settled", 2, 3), newResult("expired", 12, 0)}
		alter(results, ends)
		if err := checkRun(w, results, ends, nil, []types.Amount{0, 0}); (err == nil) != (expectedCause == "") || (err != nil && !strings.Contains(err.Error(), expectedCause)) {
			t.Errorf("the error is %v, expected %q", err, expectedCause)
		}
	}
}

func TestCheckLetsAFundedRowWaitOnlyIfOlderRowsNeedItsFunds(t *testing.T) {
	for funding, isValid := range map[types.Amount]bool{4: false, 5: true, 7: true, 8: false} {
		w := &workload{
			accounts: []tablefile.Account{{ID: 1, Asset: chaintest.USD}, {ID: 2, Asset: chaintest.USD, Balance: 20}}, assets: []types.Asset{chaintest.USD}, waitCount: 2,
			rows: []row{{debit: 1, credit: 2, amount: 5, canWait: true}, {debit: 2, credit: 1, amount: funding}, {debit: 1, credit: 2, amount: 3, canWait: true}, {debit: 2, credit: 1, amount: 9}},
		}
		results := []result{newResult("waiting", 1, 0), newResult("settled", 2, 0), newResult("waiting", 2, 1), newResult("settled", 2, 2)}
		ends := []result{newResult("settled", 2, 3), {}, newResult("settled", 2, 4), {}}
		if err := checkRun(w, results, ends, nil, []types.Amount{funding + 1, 19 - funding}); (err == nil) != isValid {
			t.Errorf("with a funding of %d the check returns %v, expected a valid run: %v", funding, err, isValid)
		}
	}
}
