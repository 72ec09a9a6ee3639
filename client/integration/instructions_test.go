package integration_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func getDeadline(delay time.Duration) types.Time {
	return types.Time(time.Now().Add(delay).UnixMilli())
}

// newWaitingRow moves amount from the account of firm to the next account, and waits for an hour.
func newWaitingRow(firm int, reference string, amount types.Amount) client.Transfer {
	row := newRow(firm, reference)
	row.Transfer.Amount = amount
	row.Transfer.Options = chaintest.Must(types.NewRowOptions(types.OptionalFields{
		CanWait: true, Deadline: getDeadline(time.Hour), EndToEndID: "E2E-" + reference, MessageHash: types.Hash{1},
	}))
	return row
}

func collectItems[T any](items iter.Seq2[T, error]) (collected []T, err error) {
	for item, err := range items {
		if err != nil {
			return nil, err
		}
		collected = append(collected, item)
	}
	return collected, nil
}

func (c *cluster) executeAction(sender *client.Client, firm int, reference string, value action.Action) client.Result {
	c.t.Helper()
	result, err := sender.ExecuteAction(c.t.Context(), getFirmName(firm), reference, value)
	c.requireSuccess(err)
	return result
}

func (c *cluster) requireStatuses(expected string, results ...client.Result) {
	c.t.Helper()
	var statuses []string
	for _, result := range results {
		if statuses = append(statuses, result.Status); result.Err != nil {
			c.t.Log(result.Err)
		}
	}
	if actual := fmt.Sprint(statuses); actual != "["+expected+"]" {
		c.t.Fatalf("the statuses are %s, expected [%s]", actual, expected)
	}
}

func (c *cluster) waitForEnds(waiter *client.Client, results ...client.Result) []client.Result {
	c.t.Helper()
	c.requireSuccess(waiter.WaitForEnds(c.t.Context(), results))
	return results
}

// requireStatement returns the lines of the account of firm, which must lead to the expected balance.
func (c *cluster) requireStatement(reader *client.Client, firm int, expected types.Amount) []client.StatementLine {
	c.t.Helper()
	statement, err := reader.GetStatement(c.t.Context(), types.AccountID(firm), client.StatementRange{}, 0)
	c.requireSuccess(err)
	lines, err := collectItems(statement.ReadLines(c.t.Context()))
	if c.requireSuccess(err); statement.Closing.Balance != expected {
		c.t.Fatalf("the statement of account %d closes with %d, expected %d", firm, statement.Closing.Balance, expected)
	}
	return lines
}

// Each step leaves every account with its opening balance.
func TestInstructionsOnRealNodes(t *testing.T) {
	c := startCluster(t)
	firms := []*client.Client{c.newClient(0), c.newClient(1), c.newClient(2), c.newClient(3)}
	c.checkWaitingRowsAcrossARestart(firms)
	c.checkOffsetRows(firms)
	c.checkTrades(firms)
	c.checkCycle(firms)

	// The follower has seen none of these blocks as they committed.
	f := c.startFollower("--node-key", c.Directory+"/auditor.key")
	f.waitUntilReady()
	c.requireStatement(f.client, 0, openingBalance)
	c.requireStatuses("settled withdrawn", chaintest.Must(f.client.GetTransfer(t.Context(), getFirmName(0), "funded")), chaintest.Must(f.client.GetTransfer(t.Context(), getFirmName(0), "cancelled")))

	c.checkInstructionIDs(firms[2])
	c.requireStatuses("waiting", c.settleRow(firms[0], newWaitingRow(0, "open", 9000)))
	for _, read := range listInstructionReads() {
		c.startLyingFirm(c.loadFirmConfig().Keys[0], read).runLies(t, firms[0], nil)
	}
}

func (c *cluster) checkWaitingRowsAcrossARestart(firms []*client.Client) {
	ctx, payer, expiring := c.t.Context(), firms[0], newWaitingRow(0, "expires", 9000)
	fields := expiring.Transfer.Options.GetFields()
	fields.Deadline = getDeadline(3 * time.Second)
	expiring.Transfer.Options = chaintest.Must(types.NewRowOptions(fields))
	results := []client.Result{c.settleRow(payer, expiring), c.settleRow(payer, newWaitingRow(0, "funded", 1500)), c.settleRow(payer, newWaitingRow(0, "cancelled", 9000))}
	c.requireStatuses("waiting waiting", results[1:]...)
	c.requireStatement(firms[1], 1, openingBalance)
	incoming := []client.Result{chaintest.Must(firms[1].GetTransfer(ctx, getFirmName(0), "funded"))}
	done := make(chan error, 2)
	go func() { done <- payer.WaitForEnds(ctx, results) }()
	go func() { done <- firms[1].WaitForEnds(ctx, incoming) }()

	c.requireSuccess(c.Kill(ctx, "v0"))
	funding := newRow(3, "funding")
	funding.Transfer.Amount = 500
	c.requireStatuses("settled", c.settleRow(firms[3], funding))
	c.requireSuccess(c.Start(ctx, "v0"))
	c.requireStatuses("withdrawn", c.executeAction(payer, 0, "cancellation", &action.CancelInstruction{Reference: "cancelled"}))
	c.requireSuccess(errors.Join(<-done, <-done))
	c.requireStatuses("expired settled withdrawn settled", append(results, incoming...)...)

	repeat := c.settleRow(c.newClient(0), newWaitingRow(0, "funded", 1500))
	lines := c.requireStatement(firms[1], 1, openingBalance+1500)
	if !repeat.IsRepeat || repeat.Height != results[1].Height || len(lines) != 1 || lines[0].EndToEndID != "E2E-funded" || lines[0].MessageHash != (types.Hash{1}) {
		c.t.Fatalf("the repeat is %+v and the payee's statement %+v, expected the end %+v in both", repeat, lines, results[1])
	}
	for credit, amount := range map[types.AccountID]types.Amount{0: 1000, 3: 500} {
		refund := newRow(1, fmt.Sprint("refund-", credit))
		refund.Transfer.Credit, refund.Transfer.Amount = credit, amount
		c.requireStatuses("settled", c.settleRow(firms[1], refund))
	}
}

func (c *cluster) checkOffsetRows(firms []*client.Client) {
	back := newWaitingRow(3, "back", 5000)
	back.Transfer.Credit = 2
	results := []client.Result{c.settleRow(firms[2], newWaitingRow(2, "forth", 5000)), c.settleRow(firms[3], back)}
	c.requireStatuses("settled settled", c.waitForEnds(firms[2], results...)...)
	if lines := c.requireStatement(firms[2], 2, openingBalance); lines[0].FormatBalance() != "-40.00" || lines[1].FormatBalance() != "10.00" {
		c.t.Fatalf("the statement has the lines %+v, expected the balances -40.00 and 10.00", lines)
	}
}

func (c *cluster) checkTrades(firms []*client.Client) {
	ctx, buyer, seller := c.t.Context(), firms[0], firms[1]
	newSide := func(counterparty types.FirmID, tradeID string, amount types.Amount) *action.PostInstruction {
		return &action.PostInstruction{TradeID: tradeID, Counterparty: counterparty, Deadline: getDeadline(time.Hour), Reserves: true, Rows: []action.GroupRow{
			{Debit: 0, Credit: 1, Amount: amount, Asset: usd}, {Debit: 1, Credit: 0, Amount: 100, Asset: usd},
		}}
	}
	listPurchases := func(prefix string) (requests []client.ActionRequest) {
		for _, tradeID := range []string{"equal", "differs", "unposted"} {
			requests = append(requests, client.ActionRequest{Reference: prefix + tradeID, Action: newSide(1, tradeID, 100)})
		}
		return requests
	}
	purchases := chaintest.Must(buyer.ExecuteActions(ctx, getFirmName(0), listPurchases("buy-")))
	if account := chaintest.Must(buyer.GetAccount(ctx, 0)); account.Reserved != 300 || account.GetAvailable() != openingBalance-300 {
		c.t.Fatalf("the buyer's account is %+v, expected 300 reserved", account)
	}
	sales := []client.Result{c.executeAction(seller, 1, "sell-equal", newSide(0, "equal", 100)), c.executeAction(seller, 1, "sell-differs", newSide(0, "differs", 101))}
	alleged, differences := chaintest.Must(collectItems(seller.ListInstructions(ctx, client.InstructionQuery{IsAlleged: true, PageSize: 1}))), map[string]string{}
	for _, trade := range alleged {
		differences[trade.TradeID] = trade.DifferingField
		c.executeAction(seller, 1, "affirm-"+trade.TradeID, trade.NewAffirmation())
	}
	if actual := fmt.Sprint(differences); actual != "map[differs:amount unposted:]" {
		c.t.Fatalf("the alleged trades differ in %s", actual)
	}
	c.requireStatuses("settled settled settled settled superseded", append(c.waitForEnds(buyer, purchases...), c.waitForEnds(seller, sales...)...)...)
	c.requireStatuses("settled settled", chaintest.Must(seller.GetLegs(ctx, getFirmName(1), "sell-equal"))...)
	c.requireStatuses("settled settled settled", chaintest.Must(buyer.ExecuteActions(ctx, getFirmName(0), listPurchases("buy-")))...)
	for _, result := range chaintest.Must(buyer.ExecuteActions(ctx, getFirmName(0), listPurchases("again-"))) {
		if conflict, _ := errors.AsType[*client.ConflictError](result.Err); conflict == nil || conflict.Field != "trade_id" || conflict.First.Status != client.StatusSettled {
			c.t.Fatalf("a trade with a new reference is %s with error %v, expected a conflict with its settled trade id", result.Status, result.Err)
		}
	}
	requireConflict(c.t, c.executeAction(buyer, 0, "buy-equal", newSide(1, "equal", 99)), client.StatusSettled)
	ownTransfer := newRow(0, types.GetTradeReference(1, "taken"))
	ownTransfer.Transfer.Credit = 0
	c.requireStatuses("settled", c.settleRow(buyer, ownTransfer))
	c.requireContains(fmt.Sprint(c.executeAction(buyer, 0, "buy-taken", newSide(1, "taken", 100)).Err), "has not settled")
	c.requireStatement(buyer, 0, openingBalance)
}

func (c *cluster) checkCycle(firms []*client.Client) {
	ctx, house := c.t.Context(), firms[0]
	c.requireStatuses("settled", c.executeAction(firms[1], 1, "mandate", &action.GrantMandate{Account: 1, DailyCap: 2000, Expiry: getDeadline(time.Hour)}))
	cycle := &action.PostCycle{Deadline: getDeadline(time.Hour), Positions: []action.Position{
		{Account: 2, Amount: openingBalance + 1, Asset: usd}, {Account: 1, Amount: openingBalance + 1, Asset: usd, IsDebit: true},
	}}
	posted := c.executeAction(house, 0, "cycle", cycle)
	listed := chaintest.Must(collectItems(house.ListInstructions(ctx, client.InstructionQuery{Kind: client.KindCycle})))
	own := chaintest.Must(collectItems(firms[2].ListInstructions(ctx, client.InstructionQuery{Submitter: getFirmName(0), Reference: "cycle"})))
	if expected := (client.Shortfall{Account: 1, Firm: getFirmName(1), Amount: 1, Asset: usd}); listed[0].Shortfalls[0] != expected || len(own[0].Legs) != 1 {
		c.t.Fatalf("the house lists %+v and a member %+v, expected the shortfall %+v and one leg", listed, own, expected)
	}
	topUp := newRow(2, "top-up")
	topUp.Transfer.Credit = 1
	c.requireStatuses("settled", c.settleRow(firms[2], topUp))
	cycle.Deadline++
	c.requireStatuses("settled settled", c.waitForEnds(house, posted)[0], c.executeAction(house, 0, "cycle", cycle))
	c.requireStatuses("settled", chaintest.Must(firms[1].GetLegs(ctx, getFirmName(0), "cycle"))...)
	c.requireStatement(firms[1], 1, 0)
	topUp.Transfer.Reference, topUp.Transfer.Amount = "refund", openingBalance
	c.requireStatuses("settled", c.settleRow(firms[2], topUp))
}

// checkInstructionIDs requires an id only of a row whose firm has a threshold.
func (c *cluster) checkInstructionIDs(payer *client.Client) {
	c.requireStatuses("waiting", c.settleRow(payer, newWaitingRow(2, "unfunded", 9000)))
	c.requireStatuses("settled", c.executeAction(payer, 2, "threshold", &action.SetApprovalThreshold{Amount: 5, Asset: usd}))
	c.requireStatuses("waiting", c.settleRow(payer, newWaitingRow(2, "unapproved", 6)))
	listed := chaintest.Must(collectItems(payer.ListInstructions(c.t.Context(), client.InstructionQuery{})))
	if len(listed) != 2 || listed[0].ID != (action.GroupID{}) || listed[1].Stage != client.StageUnapproved {
		c.t.Fatalf("the instructions are %+v, expected one without an id and an unapproved one", listed)
	}
	c.requireStatuses("withdrawn", c.executeAction(payer, 2, "withdrawal", &action.WithdrawGroup{Group: listed[1].ID}))
}

// listInstructionReads returns the reads of firm 0 that concern instructions.
func listInstructionReads() []readCase {
	firm := getFirmName(0)
	describeResults := func(results []client.Result, err error) (text string, _ error) {
		for _, result := range results {
			text += fmt.Sprintln(result.Status, result.Height, result.Index, result.Err)
		}
		return text, err
	}
	return []readCase{
		{"rerun", new(zuvarov1.FindEndsResponse), func(ctx context.Context, c *client.Client) (string, error) {
			return describeResults(c.Settle(ctx, newWaitingRow(0, "funded", 1500)))
		}},
		{"legs", new(zuvarov1.GetTransferResponse), func(ctx context.Context, c *client.Client) (string, error) {
			return describeResults(c.GetLegs(ctx, firm, "buy-equal"))
		}},
		{"instructions", new(zuvarov1.ListInstructionsResponse), func(ctx context.Context, c *client.Client) (string, error) {
			instructions, err := collectItems(c.ListInstructions(ctx, client.InstructionQuery{}))
			for index := range instructions {
				instructions[index].Height /= falseOffset
			}
			return fmt.Sprint(instructions), err
		}},
		{"mandates", new(zuvarov1.ListMandatesResponse), func(ctx context.Context, c *client.Client) (string, error) {
			mandates, err := c.ListMandates(ctx, firm)
			return fmt.Sprint(mandates), err
		}},
		{"owners", new(zuvarov1.LookUpAccountsResponse), func(ctx context.Context, c *client.Client) (string, error) {
			accounts, err := c.LookUpAccounts(ctx, []types.AccountID{2, 99, 1})
			return fmt.Sprint(accounts), err
		}},
		{"own accounts", new(zuvarov1.ListAccountsResponse), func(ctx context.Context, c *client.Client) (string, error) {
			accounts, err := collectItems(c.ListAccounts(ctx, firm))
			return fmt.Sprint(accounts), err
		}},
	}
}
