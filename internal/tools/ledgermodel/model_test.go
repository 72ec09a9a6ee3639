package ledgermodel

import (
	"maps"
	"slices"
	"testing"
)

func TestExecute(t *testing.T) {
	opening := Ledger{1: {"USD", 100}, 2: {"USD", 0}, 3: {"EUR", 50}}
	tests := map[string]struct {
		group            []Transfer
		expectedStatuses []string
		expectedBalances Ledger
	}{
		"whole balance": {[]Transfer{{1, 2, 100, "USD"}}, []string{Settled}, Ledger{1: {"USD", 0}, 2: {"USD", 100}, 3: {"EUR", 50}}},
		"self transfer": {[]Transfer{{1, 1, 100, "USD"}}, []string{Settled}, opening},
		"overdraft":     {[]Transfer{{1, 2, 101, "USD"}}, []string{InsufficientFunds}, opening},
		"unknown account precedes asset mismatch": {[]Transfer{{3, 9, 1, "USD"}}, []string{UnknownAccount}, opening},
		"asset mismatch precedes overdraft":       {[]Transfer{{1, 3, 999, "USD"}}, []string{AssetMismatch}, opening},
		"group spends an earlier row's credit": {
			[]Transfer{{1, 2, 60, "USD"}, {2, 1, 10, "USD"}}, []string{Settled, Settled},
			Ledger{1: {"USD", 50}, 2: {"USD", 50}, 3: {"EUR", 50}},
		},
		"failed group is rolled back": {
			[]Transfer{{1, 2, 60, "USD"}, {1, 2, 10, "USD"}, {1, 2, 60, "USD"}, {9, 2, 1, "USD"}},
			[]string{GroupFailed, GroupFailed, InsufficientFunds, GroupFailed}, opening,
		},
	}
	for name, test := range tests {
		ledger := maps.Clone(opening)
		if statuses := ledger.Execute(test.group); !slices.Equal(statuses, test.expectedStatuses) {
			t.Errorf("%s: statuses = %v, expected %v", name, statuses, test.expectedStatuses)
		}
		if !maps.Equal(ledger, test.expectedBalances) {
			t.Errorf("%s: balances = %v, expected %v", name, ledger, test.expectedBalances)
		}
	}
}
