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

func TestWaitingRowsSettleOnlyAsASetThatFits(t *testing.T) {
	ledger := Ledger{1: {"USD", 50}, 2: {"USD", 50}}
	forward, back := Transfer{1, 2, 110, "USD"}, Transfer{2, 1, 100, "USD"}
	if statuses := ledger.ExecuteOrQueue([]Transfer{forward}); statuses[0] != Waiting {
		t.Errorf("the unfunded row has status %s, expected %s", statuses[0], Waiting)
	}
	if statuses := ledger.ExecuteOrQueue([]Transfer{back, {1, 9, 1, "USD"}}); !slices.Equal(statuses, []string{GroupFailed, UnknownAccount}) {
		t.Errorf("the group with an unknown account has statuses %v", statuses)
	}
	const maxAmount = 1<<63 - 1
	for _, set := range [][]Transfer{{forward}, {{1, 2, maxAmount, "USD"}, {1, 2, maxAmount, "USD"}, {1, 2, 2, "USD"}}} {
		if ledger.SettleSet(set) == nil {
			t.Errorf("the set %v settled, expected an error", set)
		}
	}
	if err := ledger.SettleSet([]Transfer{forward, back}); err != nil || !maps.Equal(ledger, Ledger{1: {"USD", 40}, 2: {"USD", 60}}) {
		t.Errorf("the offsetting rows give balances %v and error %v", ledger, err)
	}
}
