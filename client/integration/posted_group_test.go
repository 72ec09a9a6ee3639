package integration_test

import (
	"errors"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func requireConflict(t testing.TB, result client.Result, firstStatus string) {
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

func TestEveryPartyAndEveryRerunFindsThatAGroupHasExpired(t *testing.T) {
	c := startCluster(t)
	poster, counterparty, transfer, deadline := c.newClient(0), c.newClient(1), newRow(0, "").Transfer, time.Now().Add(10*time.Second)
	post := &action.PostGroup{Deadline: types.Time(deadline.UnixMilli()), Rows: []action.GroupRow{
		{Debit: transfer.Debit, Credit: transfer.Credit, Amount: transfer.Amount, Asset: transfer.Asset},
		{Debit: transfer.Credit, Credit: transfer.Debit, Amount: 100, Asset: transfer.Asset},
	}}
	posted, err := poster.ExecuteAction(t.Context(), getFirmName(0), "TRADE-9", post)
	c.requireSuccess(errors.Join(err, posted.Err))
	time.Sleep(time.Until(deadline))
	_, err = poster.GetStatement(t.Context(), transfer.Debit, client.StatementRange{EndTime: time.Now()}, 0) // It waits for a block after the deadline.
	c.requireSuccess(err)

	expired := types.StatusExpired.String()
	requireConflict(t, c.settleRow(poster, newRow(0, "trade-9")), expired)
	repeatedPost, err := poster.ExecuteAction(t.Context(), getFirmName(0), "TRADE-9", post)
	c.requireSuccess(err)
	groups, err := counterparty.ListGroups(t.Context(), &zuvarov1.ListGroupsRequest{IncludeEnded: true})
	c.requireSuccess(err)
	position := groups.GetGroups()[0].GetExpiryPosition()
	firstRow, err := counterparty.GetTransferAt(t.Context(), types.Position{Height: types.Height(position.GetHeight()), Index: position.GetIndex()})
	c.requireSuccess(err)
	for name, result := range map[string]client.Result{"post": repeatedPost, "first row": firstRow, "transfer": c.settleRow(poster, newRow(0, "TRADE-9"))} {
		if result.Status != expired {
			t.Errorf("the %s is %s with error %v, expected %s", name, result.Status, result.Err, expired)
		}
	}
	c.requireBalance(0, openingBalance)
}
