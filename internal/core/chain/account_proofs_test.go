package chain_test

import (
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func TestAccountsProofHoldsExactlyTheSelectedAccountsOfEverySubset(t *testing.T) {
	const accountCount = 8
	fixture := chaintest.NewFixture(chaintest.Options{})
	state := fixture.NewState()
	chaintest.CommitBatches(state, fixture.SignTransfers(0, 0, chaintest.NewTransfer(0, 5, 7, "a")))
	context := &state.GetView().Context
	for subset := range 1 << accountCount {
		ids, expected := []types.AccountID{1 << 40}, []types.Account(nil)
		for id := range types.AccountID(accountCount) {
			if subset>>id&1 == 0 {
				continue
			}
			ids = append([]types.AccountID{id, id}, ids...)
			if account, _ := state.GetAccount(id); account.Firm != 3 {
				expected = append(expected, account)
			}
		}
		proof, height := state.ProveAccounts(ids, func(firm types.FirmID) bool { return firm != 3 })
		var actual []types.Account
		for _, proven := range proof.Ranges {
			actual = append(actual, proven.Accounts...)
		}
		if err := verify.VerifyAccounts(context, proof); err != nil || height != 1 || !slices.Equal(actual, expected) {
			t.Fatalf("subset %08b: height %d has accounts %v, expected %v (error: %v)", subset, height, actual, expected, err)
		}
		for _, proven := range proof.Ranges {
			for index := range proven.Accounts {
				proven.Accounts[index].Balance++
				if verify.VerifyAccounts(context, proof) == nil {
					t.Fatalf("subset %08b: a changed balance of account %d verifies", subset, proven.Accounts[index].ID)
				}
				proven.Accounts[index].Balance--
			}
		}
	}
}
