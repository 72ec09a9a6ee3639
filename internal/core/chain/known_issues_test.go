package chain_test

import (
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The fix of each of these issues changes execution, so it needs a new protocol version.

func (c *consortium) commitAction(firm types.FirmID, value action.Action) types.Status {
	return chaintest.CommitBatches(c.state, c.signAction(getSigner(firm), value)).Results.GetOutcome(0).Status
}

func TestRemovedFirmWithoutABondAccountWithdrawsItsBond(t *testing.T) {
	c := newConsortium(t)
	for _, id := range []types.AccountID{3, 7} {
		c.expectTransfer(types.StatusSettled, id, 0, chaintest.OpeningBalance)
		c.expectAction(types.StatusSettled, 3, &action.CloseAccount{Account: id})
	}
	c.expectProposal(types.StatusSettled, &action.RemoveFirm{Firm: "firm03"})
	advanceTo(c.state, 60)
	requireEqual(t, "locking height", c.getDirectory().GetLockingHeight("firm03", c.state.GetEvidenceRegistry().GetFirstUnexpiredHeight()), 0)
	c.commitAction(3, &action.OpenAccounts{Accounts: []action.NewAccount{{ID: 100, Asset: chaintest.USD}}})
	violation := errors.New("the free bond can be withdrawn neither to a new account nor to another firm's")
	for _, id := range []types.AccountID{100, 0} {
		if c.commitAction(3, &action.WithdrawBond{Movement: moveUSD(id, chaintest.OpeningBond)}) == types.StatusSettled {
			violation = nil
		}
	}
	knownissue.ExpectFailure(t, "removed-firm-cannot-withdraw-bond", violation)
}

func TestOffenseAfterAReleaseFreezesTheBondAgain(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{})
	c := &consortium{Fixture: fixture, t: t, state: fixture.NewState()}
	commitEvidence(c.state, chaintest.NewEquivocation(c.state.GetView(), 3))
	c.expectProposal(types.StatusSettled, &action.ResolveBond{Firm: "firm03", Movement: moveUSD(0, 0)})
	requireEqual(t, "count of later offenses", len(commitEvidence(c.state, chaintest.NewEquivocation(c.state.GetView(), 3)).Offenses), 1)
	var violation error
	if !c.getDirectory().Firms[3].IsBondFrozen {
		violation = errors.New("the second offense froze nothing")
	}
	knownissue.ExpectFailure(t, "second-offense-freezes-nothing", violation)
}

func TestProofOfPossessionHoldsOnlyForItsOwner(t *testing.T) {
	c := newConsortium(t)
	applicant := chaintest.NewValidator("applicant", 0, modelscheme.Key(9), 10)
	claim := *c.getDirectory().Roster.GetValidator(3)
	claim.PublicKey, claim.ProofOfPossession = applicant.PublicKey, applicant.ProofOfPossession
	claim.RegistrationSignature = chaintest.GetKey(3).Sign(claim.GetRegistrationBytes())
	var violation error
	if c.commitAction(3, &action.RotateValidator{Validator: claim}) == types.StatusSettled {
		violation = errors.New("firm03 registered a key of firm00 with that firm's proof of possession")
	}
	knownissue.ExpectFailure(t, "consensus-key-claimed-by-another-firm", violation)
}

func TestGroupSettlesInNoBlockAfterItsDeadline(t *testing.T) {
	c := newConsortium(t)
	post := &action.PostGroup{Rows: []action.GroupRow{{Debit: 1, Credit: 0, Amount: 5, Asset: chaintest.USD}}, Deadline: c.Genesis.Time + 5000}
	c.expectAction(types.StatusPending, 0, post)
	approval := types.NewSlice([]*types.Batch{c.signAction(getSigner(1), &action.ApproveGroup{Group: c.getDirectory().Firms[0].Groups[0].ID})})
	result, err := c.state.ExecuteBlock(types.NewBlock(c.state.GetView().Context, post.Deadline+1000, 0, []*types.Slice{approval}, nil, nil))
	var violation error
	if err == nil && result.Results.GetOutcome(0).Status == types.StatusSettled {
		violation = errors.New("the group settled in a block that is 1 s after its deadline")
	}
	knownissue.ExpectFailure(t, "group-settles-after-deadline", violation)
}

func TestSplitPaymentNeedsTwoKeys(t *testing.T) {
	c := newConsortium(t)
	c.expectAction(types.StatusSettled, 0, &action.SetApprovalThreshold{Asset: chaintest.USD, Amount: 100})
	chaintest.CommitBatches(c.state, c.SignTransfers(0, 1, chaintest.NewTransfer(0, 1, 100, "part-1"), chaintest.NewTransfer(0, 1, 100, "part-2")))
	var violation error
	if account, _ := c.state.GetAccount(0); chaintest.OpeningBalance-account.Balance > 100 {
		violation = errors.New("one key paid twice the threshold to one account in one block")
	}
	knownissue.ExpectFailure(t, "split-payment-evades-threshold", violation)
}
