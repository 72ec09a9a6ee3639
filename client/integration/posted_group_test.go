package integration_test

import (
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func requireConflict(t *testing.T, result client.Result, firstStatus string) {
	t.Helper()
	if conflict, isConflict := errors.AsType[*client.ConflictError](result.Err); !isConflict || conflict.First.Status != firstStatus {
		t.Fatalf("the result is %s with error %v, expected a conflict with a use that is %s", result.Status, result.Err, firstStatus)
	}
}

func TestPostedGroupAndTransferShareTheLookalikeRule(t *testing.T) {
	c := startCluster(t)
	poster, approver, transfer := c.newClient(0), c.newClient(1), newRow(0, "").Transfer
	post := &action.PostGroup{Deadline: types.MaxExactInteger, Rows: []action.GroupRow{
		{Debit: transfer.Debit, Credit: transfer.Credit, Amount: transfer.Amount, Asset: transfer.Asset},
		{Debit: transfer.Credit, Credit: transfer.Debit, Amount: 100, Asset: transfer.Asset},
	}}
	executeAction := func(sender *client.Client, firm int, reference string, value action.Action) client.Result {
		result, err := sender.ExecuteAction(t.Context(), getFirmName(firm), reference, value)
		c.requireSuccess(err)
		return result
	}
	c.requireSuccess(c.settleRow(poster, newRow(0, "INV-8")).Err)
	requireConflict(t, executeAction(poster, 0, "inv-8", post), client.StatusSettled)

	c.requireSuccess(executeAction(poster, 0, "TRADE-9", post).Err)
	requireConflict(t, c.settleRow(poster, newRow(0, "trade-9")), types.StatusPending.String())
	c.requireSuccess(executeAction(approver, 1, "approval", &action.ApproveGroup{Group: post.GetID(0, "TRADE-9")}).Err)
	requireConflict(t, c.settleRow(poster, newRow(0, "trade-9")), client.StatusSettled)

	otherRow := newRow(0, "TRADE-9")
	otherRow.Transfer.Amount++
	requireConflict(t, c.settleRow(poster, otherRow), client.StatusSettled)
	for _, repeat := range []client.Result{c.settleRow(poster, newRow(0, "TRADE-9")), executeAction(poster, 0, "TRADE-9", post)} {
		if repeat.Status != client.StatusSettled || !repeat.IsRepeat {
			t.Errorf("the repeat is %s with error %v and IsRepeat %t, expected a settled repeat", repeat.Status, repeat.Err, repeat.IsRepeat)
		}
	}
	c.requireBalance(0, openingBalance-2*transfer.Amount+100)
}
