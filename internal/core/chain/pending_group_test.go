package chain_test

import (
	"fmt"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// newExchange returns a group in which firm 0 pays 100 USD and firm 1 pays 900 EUR.
func newExchange(deadline types.Time) *action.PostGroup {
	return &action.PostGroup{Deadline: deadline, Rows: []action.GroupRow{
		{Debit: 0, Credit: 1, Amount: 100, Asset: chaintest.USD}, {Debit: 9, Credit: 8, Amount: 900, Asset: chaintest.EUR},
	}}
}

func (c *consortium) postGroup(firm types.FirmID, post *action.PostGroup) action.GroupID {
	c.t.Helper()
	return post.GetID(firm, c.expectAction(types.StatusPending, firm, post).Block.Slices[0].Batches[0].ActionReference)
}

func TestPendingGroupEndsInExactlyOneWay(t *testing.T) {
	for _, ending := range []ledger.GroupState{ledger.GroupSettled, ledger.GroupWithdrawn, ledger.GroupExpired} {
		testGroupEnding(t, newConsortium(t), ending)
		testGroupEnding(t, newConsortiumOfProtocol(t, types.Protocol3), ending)
	}
}

func testGroupEnding(t *testing.T, c *consortium, ending ledger.GroupState) {
	id := c.postGroup(0, newExchange(c.Genesis.Time+7000))
	c.expectAction(types.StatusApproved, 0, &action.ApproveGroup{Group: id})
	for _, foreign := range []action.Action{&action.ApproveGroup{Group: id}, &action.WithdrawGroup{Group: id}} {
		if c.state.GetView().Protocol >= types.Protocol5 {
			c.expectAction(types.StatusNotFound, 2, foreign)
			continue
		}
		result := c.commitAndReplay(c.signAction(getSigner(2), foreign)) // Its preview has the status of protocol 5.
		requireEqual(t, "outcomes of a firm that is no party", describeOutcomes(result), fmt.Sprint("r", c.referenceCount, ":not_account_owner"))
	}
	c.state = restoreSnapshot(t, c.Fixture, c.state)
	laterStatus, paidAmount := types.StatusNotPermitted, types.Amount(0)
	switch ending {
	case ledger.GroupSettled:
		result := c.expectAction(types.StatusSettled, 1, &action.ApproveGroup{Group: id})
		decoded := chaintest.Must(ledger.DecodeResults(result.Block, result.Results.Encode()))
		requireEqual(t, "decoded root", decoded.GetRoot(), result.NextView.Context.ResultsRoot)
		requireEqual(t, "last row", decoded.GetOutcome(2).Transfer, types.Transfer{Debit: 9, Credit: 8, Amount: 900, Asset: chaintest.EUR, Reference: "r1"})
		paidAmount = 100
	case ledger.GroupWithdrawn:
		result := c.expectAction(types.StatusWithdrawn, 1, &action.WithdrawGroup{Group: id})
		decoded := chaintest.Must(ledger.DecodeResults(result.Block, result.Results.Encode()))
		requireEqual(t, "decoded root", decoded.GetRoot(), result.NextView.Context.ResultsRoot)
		row := decoded.GetOutcome(2)
		requireEqual(t, "last row", fmt.Sprint(row.Status, row.Firm, row.Transfer.Amount, " ", row.GetReference()), "withdrawn 0 900 r1")
	default:
		advanceTo(c.state, 8)
		laterStatus = types.StatusExpired
	}
	c.expectAction(laterStatus, 1, &action.ApproveGroup{Group: id})
	c.expectAction(laterStatus, 0, &action.WithdrawGroup{Group: id})
	c.expectBalance(1, chaintest.OpeningBalance+paidAmount)
	c.expectBalance(8, chaintest.OpeningBalance+9*paidAmount)
	report, _ := c.state.FindInstructionByID(id)
	requireEqual(t, "state", report.EndStatus.String(), ending.String())
}

func TestGroupThatNeedsNoOtherApprovalSettlesWhenPosted(t *testing.T) {
	c := newConsortium(t)
	c.expectAction(types.StatusSettled, 0, &action.PostGroup{Deadline: types.MaxExactInteger, Rows: newExchange(1).Rows[:1]})
	c.expectBalance(1, 1100)
}

func TestProtocol1GroupActionsKeepTheirResults(t *testing.T) {
	c := newConsortium(t)
	c.Genesis.Version = 1
	c.ChainID, c.state = c.Genesis.GetChainID(), c.NewState()
	post := newExchange(types.MaxExactInteger)
	id := post.GetID(0, "r1")
	for _, value := range []action.Action{post, &action.ApproveGroup{Group: id}, &action.WithdrawGroup{Group: id}} {
		requireEqual(t, "outcome count", c.expectAction(types.StatusSettled, 0, value).Results.GetOutcomeCount(), 1)
	}
}

func TestLastApprovalFailsWhileAnAccountIsShort(t *testing.T) {
	c := newConsortium(t)
	id := c.postGroup(1, newExchange(types.MaxExactInteger))
	setEUR := func(expected types.Status, debit, credit types.AccountID) {
		transfer := types.Transfer{Debit: debit, Credit: credit, Amount: 500, Asset: chaintest.EUR, Reference: c.newReference()}
		c.expectBatch(expected, c.SignTransfers(1, c.state.GetView().GetHeight()-1, transfer))
	}
	setEUR(types.StatusSettled, 9, 13)
	c.expectAction(types.StatusInsufficientFunds, 0, &action.ApproveGroup{Group: id})
	setEUR(types.StatusSettled, 13, 9)
	c.expectAction(types.StatusApproved, 1, &action.ApproveGroup{Group: id})
	c.expectBalance(1, 1000) // The failed approval was not recorded.
	c.expectAction(types.StatusSettled, 0, &action.ApproveGroup{Group: id})
	c.expectBalance(1, 1100)
}

func TestInvalidGroupsAreNotPosted(t *testing.T) {
	c := newConsortium(t)
	unknown, mismatched := newExchange(types.MaxExactInteger), newExchange(types.MaxExactInteger)
	unknown.Rows[1].Credit, mismatched.Rows[1].Credit = 99, 0
	c.expectAction(types.StatusExpired, 0, newExchange(c.Genesis.Time))
	c.expectAction(types.StatusNotAccountOwner, 2, newExchange(types.MaxExactInteger))
	c.expectAction(types.StatusUnknownAccount, 0, unknown)
	c.expectAction(types.StatusAssetMismatch, 0, mismatched)
	c.expectAction(types.StatusNotFound, 0, &action.ApproveGroup{Group: action.GroupID{255}})
}

func TestPostedGroupsAreBounded(t *testing.T) {
	c := newConsortiumOfProtocol(t, types.Protocol3)
	batches := make([]*types.Batch, ledger.MaxFirmGroups)
	for index := range batches {
		batches[index] = c.signAction(getSigner(0), newExchange(types.MaxExactInteger))
	}
	chaintest.CommitBatches(c.state, batches...)
	c.expectAction(types.StatusLimitExceeded, 0, newExchange(types.MaxExactInteger))
	c.postGroup(1, newExchange(types.MaxExactInteger))
	approval := &action.ApproveGroup{Group: c.state.GetFirms()[0].Groups[7].ID}
	c.expectAction(types.StatusSettled, 1, approval)
	c.postGroup(0, newExchange(types.MaxExactInteger))
	c.expectAction(types.StatusNotFound, 1, approval)
}

func TestDebitAboveTheThresholdNeedsTwoCurrentKeys(t *testing.T) {
	c := newConsortium(t)
	approveWith := func(expected types.Status, keyNumber uint64, id action.GroupID) {
		c.expectBatch(expected, c.signAction(chaintest.Signer{KeyNumber: keyNumber}, &action.ApproveGroup{Group: id}))
	}
	c.expectAction(types.StatusSettled, 0, &action.SetKeys{Keys: []types.FirmKey{newFirmKey(50, types.RoleApprove), newFirmKey(51, types.RoleApprove)}})
	c.expectAction(types.StatusSettled, 0, &action.SetApprovalThreshold{Amount: 99, Asset: chaintest.USD})
	c.expectTransfer(types.StatusSettled, 4, 5, 99)
	c.expectTransfer(types.StatusApprovalRequired, 0, 1, 100)
	group := types.BatchBody{Kind: types.GroupBatch, CheckedHeight: 4, Transfers: []types.Transfer{chaintest.NewTransfer(0, 1, 100, "g")}, RowSigners: []uint8{0}}
	c.expectBatch(types.StatusApprovalRequired, c.SignBody(group, getSigner(0)))

	id := c.postGroup(0, &action.PostGroup{Deadline: types.MaxExactInteger, Rows: newExchange(1).Rows[:1]})
	approveWith(types.StatusApproved, 0, id)
	c.expectBalance(1, 1000)
	approveWith(types.StatusSettled, 50, id)
	c.expectBalance(1, 1100)

	id = c.postGroup(1, newExchange(types.MaxExactInteger))
	approveWith(types.StatusApproved, 50, id)
	c.expectAction(types.StatusSettled, 0, &action.SetKeys{Keys: []types.FirmKey{newFirmKey(50, 0)}})
	approveWith(types.StatusApproved, 51, id)
	c.expectBalance(1, 1100)
	approveWith(types.StatusSettled, 0, id)
	c.expectBalance(1, 1200)

	c.expectAction(types.StatusSettled, 0, &action.SetApprovalThreshold{Amount: types.MaxAmount, Asset: chaintest.USD})
	c.expectTransfer(types.StatusSettled, 0, 1, 100)
}

func TestApprovalOfAGroupOfProtocol2NeedsAnAttestationForItsPoster(t *testing.T) {
	c := newProtocol2Consortium(t)
	oldID := c.postGroup(0, newExchange(types.MaxExactInteger))
	c.UpgradeToProtocol3(c.state)
	newID := c.postGroup(0, newExchange(types.MaxExactInteger))
	c.expectAction(types.StatusApproved, 0, &action.ApproveGroup{Group: oldID})
	c.state = restoreSnapshot(t, c.Fixture, c.state)
	signAttested := func(value action.Action) *types.Batch { return c.AttestBatch(c.signAction(getSigner(1), value), 1, 1) }
	approval := signAttested(&action.ApproveGroup{Group: oldID})
	requireError(t, c.state.CheckAttesters(approval.AsLegacyBundle()), chain.ErrUnattested)
	for _, batch := range []*types.Batch{c.AttestBatch(approval, 0, 0), signAttested(&action.WithdrawGroup{Group: oldID}), signAttested(&action.ApproveGroup{Group: newID})} {
		requireNoError(t, c.state.CheckAttesters(batch.AsLegacyBundle()))
	}
}
