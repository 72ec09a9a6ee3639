package client_test

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The examples need a running devnet, so the tests only compile them.
var (
	exampleClient *client.Client
	exampleUSD, _ = types.NewAsset("USD", 2)
)

func Example() {
	config, err := client.LoadConfig("devnet/client.toml")
	if err != nil {
		log.Fatal(err)
	}
	c, err := client.New(config, client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	usd, _ := types.NewAsset("USD", 2)
	results, err := c.Settle(context.Background(), client.Transfer{
		Firm: "firm00", Transfer: types.Transfer{Debit: 101, Credit: 201, Amount: 1250, Asset: usd, Reference: "INV-2"},
	})
	if err != nil {
		log.Print(err)
		return
	}
	fmt.Println(results[0].Status, results[0].Height, results[0].Index)
}

func ExampleClient_Submit() {
	c, ctx := exampleClient, context.Background()
	for number := range 100_000 {
		row := types.Transfer{Debit: 101, Credit: 201, Amount: 1, Asset: exampleUSD, Reference: fmt.Sprint("RUN-7-", number)}
		if err := c.Submit(ctx, []client.Transfer{{Firm: "firm00", Transfer: row}}, func(results []client.Result) {
			if results[0].Status != client.StatusSettled {
				fmt.Println(row.Reference, results[0].Status, results[0].Err)
			}
		}); err != nil {
			log.Fatal(err)
		}
	}
	if err := c.Flush(ctx); err != nil {
		log.Fatal(err)
	}
}

// A row waits up to an hour for its funds, and fails unless firm 1 owns the credit account.
func ExampleClient_WaitForEnds() {
	c, ctx := exampleClient, context.Background()
	options, err := types.NewRowOptions(types.OptionalFields{
		CanWait: true, Deadline: types.Time(time.Now().Add(time.Hour).UnixMilli()), CreditFirm: new(types.FirmID(1)), EndToEndID: "E2E-9",
	})
	if err != nil {
		log.Fatal(err)
	}
	results, err := c.Settle(ctx, client.Transfer{
		Firm: "firm00", Transfer: types.Transfer{Debit: 101, Credit: 201, Amount: 1250, Asset: exampleUSD, Reference: "INV-3", Options: options},
	})
	if err == nil {
		err = c.WaitForEnds(ctx, results)
	}
	if err != nil {
		log.Fatal(err) // The row may still settle. Submit it again to learn its status.
	}
	fmt.Println(results[0].Status) // Such as settled or expired.
}

// A buyer posts its side of a trade with firm 1, and waits for the settlement.
func ExampleClient_ExecuteActions() {
	c, ctx := exampleClient, context.Background()
	bond, _ := types.NewAsset("BOND30", 0)
	results, err := c.ExecuteActions(ctx, "firm00", []client.ActionRequest{{Reference: "BUY-1", Action: &action.PostInstruction{
		TradeID: "T-1", Counterparty: 1, Reserves: true, Deadline: types.Time(time.Now().Add(time.Hour).UnixMilli()),
		Rows: []action.GroupRow{{Debit: 101, Credit: 201, Amount: 98_500_00, Asset: exampleUSD}, {Debit: 203, Credit: 103, Amount: 100, Asset: bond}},
	}}})
	if err == nil {
		err = c.WaitForEnds(ctx, results)
	}
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(results[0].Status)
}

// A firm reviews the trades that others have posted against it, and accepts one.
func ExampleClient_ListInstructions() {
	c, ctx := exampleClient, context.Background()
	for trade, err := range c.ListInstructions(ctx, client.InstructionQuery{Firm: "firm01", IsAlleged: true}) {
		if err != nil {
			log.Fatal(err)
		}
		if fmt.Println(trade.Firm, trade.TradeID, trade.DifferingField); trade.TradeID == "T-1" {
			result, err := c.ExecuteAction(ctx, "firm01", "AFFIRM-T-1", trade.NewAffirmation())
			fmt.Println(result.Status, err)
		}
	}
}

func ExampleClient_ExecuteAction() {
	cancellation := &action.CancelInstruction{Firm: 0, Reference: "INV-3"}
	result, err := exampleClient.ExecuteAction(context.Background(), "firm00", "CANCEL-INV-3", cancellation)
	fmt.Println(result.Status, err) // It is withdrawn, or not_found if nothing is open under INV-3.
}

func ExampleClient_GetAccount() {
	account, err := exampleClient.GetAccount(context.Background(), 101)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(account.Asset.FormatAmount(account.Balance), account.Asset.FormatAmount(account.GetAvailable()))
}

func ExampleClient_ReadFeed() {
	for request := (client.FeedRequest{Firm: "firm01", Follow: true}); ; {
		page, err := exampleClient.ReadFeed(context.Background(), request)
		if err != nil {
			log.Fatal(err)
		}
		for _, entry := range page.Entries {
			fmt.Println(entry.Account, entry.IsDebit, entry.Asset.FormatAmount(entry.Amount), entry.EndToEndID)
		}
		request.Cursor = page.NextCursor // Store it in the same transaction as the entries.
	}
}
