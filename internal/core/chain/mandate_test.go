package chain_test

import (
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestOnlyTheOwnerGrantsAndRevokesAMandate(t *testing.T) {
	c := newConsortium(t)
	newGrant := func(house types.FirmID, account types.AccountID, dailyCap types.Amount) *action.GrantMandate {
		return &action.GrantMandate{House: house, Account: account, DailyCap: dailyCap, Expiry: types.MaxExactInteger}
	}
	expectMandates := func(expected ...*action.GrantMandate) {
		t.Helper()
		var valid []*action.GrantMandate
		for _, mandate := range c.getDirectory().Firms[1].Mandates {
			if mandate.IsValidAt(c.state.GetView().Context.ParentTime) {
				valid = append(valid, &mandate.GrantMandate)
			}
		}
		if !slices.EqualFunc(valid, expected, func(left, right *action.GrantMandate) bool { return *left == *right }) {
			t.Fatalf("mandates are %v, expected %v", valid, expected)
		}
	}
	c.expectAction(types.StatusNotAccountOwner, 0, newGrant(2, 1, 10))
	c.expectAction(types.StatusNotFound, 1, newGrant(4, 1, 10))
	c.expectAction(types.StatusNotPermitted, 1, newGrant(1, 1, 10))
	c.expectAction(types.StatusExpired, 1, &action.GrantMandate{Account: 1, DailyCap: 1, Expiry: 1})
	for _, grant := range []*action.GrantMandate{newGrant(2, 5, 10), newGrant(2, 1, 10), newGrant(0, 5, 10), newGrant(2, 5, 20)} {
		c.expectAction(types.StatusSettled, 1, grant)
	}
	c.state = restoreSnapshot(t, c.Fixture, c.state)
	abandoned := []*types.Batch{c.signAction(getSigner(1), newGrant(2, 1, 99)), c.signAction(getSigner(1), &action.RevokeMandate{Account: 5})}
	chaintest.Must(c.state.ExecuteBlock(chaintest.NewBlock(c.state.GetView(), abandoned)))
	c.expectAction(types.StatusNotFound, 2, &action.RevokeMandate{House: 2, Account: 5})
	expectMandates(newGrant(2, 1, 10), newGrant(0, 5, 10), newGrant(2, 5, 20))

	c.expectProposal(types.StatusSettled, &action.SuspendFirm{Firm: "firm01"})
	c.expectAction(types.StatusSuspended, 1, newGrant(3, 1, 10))
	c.expectAction(types.StatusSettled, 1, &action.RevokeMandate{House: 2, Account: 5})
	c.expectAction(types.StatusNotFound, 1, &action.RevokeMandate{House: 2, Account: 5})
	expectMandates(newGrant(2, 1, 10), newGrant(0, 5, 10))
}

func TestNewGrantKeepsTheSumOfTheDay(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		const millisecondsPerDay = 24 * 60 * 60 * 1000
		c := newFundedChain(t, protocol, 1000)
		signGrant := func(account types.AccountID) *types.Batch {
			return c.signAction(getSigner(1), &action.GrantMandate{Account: account, DailyCap: 100, Expiry: types.MaxExactInteger})
		}
		expectCycle := func(expected types.Status, amount types.Amount) {
			t.Helper()
			results := c.commit(c.signAction(getSigner(0), &action.PostCycle{Deadline: types.MaxExactInteger, Positions: []action.Position{
				{Account: getUSD(1), Amount: amount, Asset: chaintest.USD, IsDebit: true}, {Account: getUSD(2), Amount: amount, Asset: chaintest.USD},
			}})).Results
			requireEqual(t, "last status of the cycle", results.GetOutcome(results.GetOutcomeCount()-1).Status, expected)
		}
		c.commit(signGrant(getUSD(1)))
		expectCycle(types.StatusSettled, 60)
		c.commit(c.signAction(getSigner(1), &action.RevokeMandate{Account: getUSD(1)}))
		expectCycle(types.StatusNoMandate, 1)
		c.commit(signGrant(getEUR(1)), signGrant(getUSD(1)))
		expectCycle(types.StatusLimitExceeded, 41)
		expectCycle(types.StatusSettled, 40)
		c.commitAfter(millisecondsPerDay)
		expectCycle(types.StatusSettled, 100)
	})
}
