package chain_test

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestOffenseAfterAReleaseFreezesTheBondAgain(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{Protocol: types.Protocol2})
	c := &consortium{Fixture: fixture, t: t, state: fixture.NewState()}
	expectFreeze := func(expected bool) {
		t.Helper()
		requireEqual(t, "count of offenses", len(commitEvidence(c.state, chaintest.NewEquivocation(c.state.GetView(), 3)).Offenses), 1)
		for index, firm := range c.getDirectory().Firms {
			requireEqual(t, "freeze of the bond of "+firm.Name, firm.IsBondFrozen, expected && index == 3)
		}
	}
	expectFreeze(true)
	c.expectProposal(types.StatusSettled, &action.ResolveBond{Firm: "firm03", Movement: moveUSD(0, 0)})
	expectFreeze(false)
	c.UpgradeToProtocol3(c.state)
	for index, forfeiture := range []types.Amount{0, 100, 100} {
		expectFreeze(true)
		c.expectProposal(types.StatusSettled, newResolution(forfeiture, uint64(2+index)))
	}
}

func newResolution(forfeiture types.Amount, offenseCount uint64) *action.ResolveOffenses {
	return &action.ResolveOffenses{ResolveBond: action.ResolveBond{Firm: "firm03", Movement: moveUSD(0, forfeiture)}, OffenseCount: offenseCount}
}

func TestVotesFromBeforeAnOffenseDoNotUnfreezeTheBond(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{Protocol: types.Protocol2})
	c := &consortium{Fixture: fixture, t: t, state: fixture.NewState()}
	commitEvidence(c.state, chaintest.NewEquivocation(c.state.GetView(), 3))
	c.expectProposal(types.StatusInvalidAction, newResolution(0, 1))
	c.UpgradeToProtocol3(c.state)
	commitEvidence(c.state, chaintest.NewEquivocation(c.state.GetView(), 3))
	c.state = restoreSnapshot(t, fixture, c.state)

	c.expectProposal(types.StatusNotPermitted, &newResolution(0, 1).ResolveBond)
	c.expectProposal(types.StatusNotPermitted, newResolution(1, 3))
	c.expectProposal(types.StatusSettled, &newResolution(1, 1).ResolveBond)
	c.expectBalance(0, chaintest.OpeningBalance+1)
	requireEqual(t, "freeze after an outdated forfeiture", c.state.GetFirms()[3].IsBondFrozen, true)
	c.expectProposal(types.StatusSettled, newResolution(0, 2))
	requireEqual(t, "freeze after a release", c.state.GetFirms()[3].IsBondFrozen, false)
	commitEvidence(c.state, chaintest.NewEquivocation(c.state.GetView(), 3))
	c.expectProposal(types.StatusNotPermitted, newResolution(0, 2))
}

func TestOffenseIsForfeitedOnlyOnce(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{Protocol: types.Protocol3})
	c := &consortium{Fixture: fixture, t: t, state: fixture.NewState()}
	commitEvidence(c.state, chaintest.NewEquivocation(c.state.GetView(), 3))
	c.expectProposal(types.StatusSettled, &newResolution(2, 1).ResolveBond)
	for range 2 {
		commitEvidence(c.state, chaintest.NewEquivocation(c.state.GetView(), 3))
	}
	c.state = restoreSnapshot(t, fixture, c.state)

	c.expectProposal(types.StatusNotPermitted, &newResolution(5, 1).ResolveBond)
	c.expectProposal(types.StatusSettled, newResolution(10, 2))
	c.expectProposal(types.StatusNotPermitted, newResolution(20, 2))
	c.expectProposal(types.StatusSettled, newResolution(100, 3))
	c.expectBalance(0, chaintest.OpeningBalance+112)
	requireEqual(t, "freeze after the last forfeiture", c.state.GetFirms()[3].IsBondFrozen, false)
}

func TestResolutionOfProtocol2OutlastsTheTenure(t *testing.T) {
	for _, expiryProtocol := range []types.ProtocolVersion{types.Protocol2, types.Protocol3} {
		fixture := chaintest.NewFixture(chaintest.Options{ValidatorCount: 8, Parameters: newShortParameters(), Protocol: types.Protocol2})
		c := &consortium{Fixture: fixture, t: t, state: fixture.NewState()}
		commitEvidence(c.state, chaintest.NewEquivocation(c.state.GetView(), 7))
		c.expectProposal(types.StatusSettled, &newResolution(0, 1).ResolveBond)
		if expiryProtocol == types.Protocol2 {
			advanceTo(c.state, 100)
		}
		c.UpgradeToProtocol3(c.state)
		advanceTo(c.state, 110)
		requireEqual(t, "count of tenures", len(c.getDirectory().Tenures), 7)
		c.state = restoreSnapshot(t, fixture, c.state)
		commitEvidence(c.state, chaintest.NewEquivocation(c.state.GetView(), 3))

		c.expectProposal(types.StatusNotPermitted, &newResolution(0, 1).ResolveBond)
		c.expectProposal(types.StatusNotPermitted, &newResolution(5, 1).ResolveBond)
		c.expectProposal(types.StatusSettled, newResolution(0, 2))
	}
}

func TestRemovedFirmWithoutABondAccountWithdrawsItsBond(t *testing.T) {
	c := newProtocol2Consortium(t)
	expectWithdrawal := func(expected types.Status, firm types.FirmID, account types.AccountID) {
		t.Helper()
		c.expectAction(expected, firm, &action.WithdrawBond{Movement: moveUSD(account, chaintest.OpeningBond)})
	}
	for _, id := range []types.AccountID{3, 7} {
		c.expectTransfer(types.StatusSettled, id, 0, chaintest.OpeningBalance)
		c.expectAction(types.StatusSettled, 3, &action.CloseAccount{Account: id})
	}
	c.expectProposal(types.StatusSettled, &action.RemoveFirm{Firm: "firm03"})
	advanceTo(c.state, 60)
	expectWithdrawal(types.StatusNotAccountOwner, 3, 1)
	c.UpgradeToProtocol3(c.state)
	c.expectProposal(types.StatusSettled, &action.RemoveFirm{Firm: "firm02"})
	expectWithdrawal(types.StatusSuspended, 3, 2)
	expectWithdrawal(types.StatusUnknownAccount, 3, 3)
	expectWithdrawal(types.StatusSettled, 3, 1)
	c.expectBalance(1, chaintest.OpeningBalance+chaintest.OpeningBond)
	c.advanceToNextSet()
	expectWithdrawal(types.StatusBondLocked, 2, 1)
	advanceTo(c.state, 120)
	expectWithdrawal(types.StatusSettled, 2, 2)
}

// newEquivocationAt returns an offense of validator 3 at any height.
func (c *consortium) newEquivocationAt(height types.Height) types.Evidence {
	current := c.state.GetView()
	view := &schedule.View{ChainID: current.ChainID, Context: current.Context, Validators: current.Validators}
	view.Context.Height = height
	return chaintest.NewEquivocation(view, 3)
}

// The registry forgets the offense of height 200 once the key has left every unexpired set.
func TestKeyIsNotReadmittedUntilItsOffensesHaveExpired(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{Parameters: newShortParameters(), Protocol: types.Protocol1})
	c := &consortium{Fixture: fixture, t: t, state: fixture.NewState()}
	offense := c.newEquivocationAt(200)
	commitEvidence(c.state, offense, c.newEquivocationAt(300))
	c.UpgradeToProtocol3(c.state)
	readmission := &action.AddValidator{Validator: *c.Genesis.Validators.GetValidator(3)}
	for _, height := range []types.Height{60, 200, 305} {
		advanceTo(c.state, height)
		c.expectProposal(types.StatusNotPermitted, readmission)
		c.expectAction(types.StatusNotPermitted, 2, chaintest.NewRotation(chaintest.NewValidator("v002", 2, 3, 1)))
		_, err := c.state.ExecuteBlock(chaintest.NewBlock(c.state.GetView(), nil, offense))
		requireError(t, err, chain.ErrInvalidBlock)
	}
	advanceTo(c.state, 317)
	c.expectProposal(types.StatusSettled, readmission)
}

func TestUpgradeToProtocol4RemovesAKeyThatProtocol2Readmitted(t *testing.T) {
	c := newProtocol2Consortium(t)
	commitEvidence(c.state, c.newEquivocationAt(300))
	advanceTo(c.state, 60)
	c.expectAction(types.StatusSettled, 2, &action.RotateValidator{Validator: chaintest.NewValidator("v002", 2, 3, 1)})
	c.UpgradeToProtocol3(c.state)
	c.expectPowers("map[firm00:10 firm01:10 firm02:10]")
	c.UpgradeToProtocol4(c.state)
	c.expectPowers("map[firm00:10 firm01:10]")
}
