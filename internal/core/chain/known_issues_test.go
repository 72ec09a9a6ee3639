package chain_test

import (
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The fix of each of these issues changes execution, so it needs a new protocol version.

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
