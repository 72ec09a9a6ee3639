package chain_test

import (
	"fmt"
	"io"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestABICBelongsToOneFirm(t *testing.T) {
	const bic = "AAAAGB2LXXX"
	c := newConsortium(t)
	c.expectProposal(types.StatusSettled, &action.SetBIC{Firm: "firm01", BIC: bic})
	c.expectProposal(types.StatusAlreadyExists, &action.SetBIC{Firm: "firm02", BIC: bic})
	c.expectAction(types.StatusNoQuorum, 2, c.NewProposal("alone", []types.FirmID{2}, &action.SetBIC{Firm: "firm02", BIC: "BBBBGB2LXXX"}))
	c.expectProposal(types.StatusSettled, &action.SetBIC{Firm: "firm01"}, &action.SetBIC{Firm: "firm02", BIC: bic})
	c.state = restoreSnapshot(t, c.Fixture, c.state)
	firm, _ := c.getDirectory().FindFirmByBIC(bic)
	requireEqual(t, "owner of the BIC", firm.Name, "firm02")
	_, isFound := c.getDirectory().FindFirmByBIC("")
	requireEqual(t, "a firm has the empty BIC", isFound, false)
}

func TestDefaultAccountIsAnOpenAccountOfTheFirm(t *testing.T) {
	c := newConsortium(t)
	expectDefaults := func(expected string) {
		t.Helper()
		c.state = restoreSnapshot(t, c.Fixture, c.state)
		requireEqual(t, "default accounts", fmt.Sprint(c.getDirectory().Firms[1].DefaultAccounts), expected)
	}
	c.expectAction(types.StatusNotAccountOwner, 1, &action.SetDefaultAccount{Account: 2})
	c.expectAction(types.StatusUnknownAccount, 1, &action.SetDefaultAccount{Account: 99})
	for _, account := range []types.AccountID{1, 9, 5} {
		c.expectAction(types.StatusSettled, 1, &action.SetDefaultAccount{Account: account})
	}
	expectDefaults("[{9 EUR/2} {5 USD/2}]")
	account, _ := c.state.GetAccount(5)
	c.expectTransfer(types.StatusSettled, 5, 1, account.Balance)
	c.expectAction(types.StatusSettled, 1, &action.CloseAccount{Account: 5})
	expectDefaults("[{9 EUR/2}]")
}

func TestAccountsFileRefusesPayeesThatNoActionCouldSet(t *testing.T) {
	accounts := chaintest.NewFixture(chaintest.Options{}).Accounts
	for name, firms := range map[string][]ledger.Firm{
		"repeated BIC":    {{BIC: "AAAAGB2LXXX"}, {}, {BIC: "AAAAGB2LXXX"}},
		"short BIC":       {{BIC: "AAAAGB2L"}},
		"foreign account": {{DefaultAccounts: []action.NewAccount{{ID: 1, Asset: chaintest.USD}}}},
		"unknown account": {{DefaultAccounts: []action.NewAccount{{ID: 100, Asset: chaintest.USD}}}},
		"other asset":     {{DefaultAccounts: []action.NewAccount{{ID: 0, Asset: chaintest.EUR}}}},
		"two defaults":    {{DefaultAccounts: []action.NewAccount{{ID: 0, Asset: chaintest.USD}, {ID: 4, Asset: chaintest.USD}}}},
	} {
		if _, err := ledger.WriteAccountsFileWithFirms(io.Discard, accounts, crypto.Seed{}, firms); err == nil {
			t.Errorf("a file with a %s is written", name)
		}
	}
}

func TestProtocol3ExecutesASettlementActionAsAnUnknownKind(t *testing.T) {
	c := newConsortiumOfProtocol(t, types.Protocol3)
	submitter := getSigner(0)
	submitter.KeyNumber = 50
	c.expectAction(types.StatusSettled, 0, &action.SetKeys{Keys: []types.FirmKey{newFirmKey(submitter.KeyNumber, types.RoleSubmit)}})
	c.expectStatuses("settled", c.signPayments(types.TransferBatch, 1, "paid"))
	paid := c.signPayments(types.TransferBatch, 1, "paid").Transfers[0]
	post := &action.PostInstruction{Rows: []action.GroupRow{{Debit: paid.Debit, Credit: paid.Credit, Amount: 1, Asset: paid.Asset}}, Deadline: types.MaxExactInteger}
	c.expectStatuses("invalid_action", c.SignAction(getSigner(0), 0, "PAID", post))
	requireEqual(t, "a submit key is authorized", c.getDirectory().IsAuthorized(c.signAction(submitter, post)), false)
	c.expectAction(types.StatusInvalidAction, 0, &action.SetDefaultAccount{})
	c.expectProposal(types.StatusInvalidAction, &action.SetBIC{Firm: "firm01", BIC: "AAAAGB2LXXX"})
}
