package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"sync/atomic"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// These examples need a running network, such as that of "zuvaro devnet up", so the tests only compile them.

func mustOpenClient(configPath string) *client.Client {
	config, err := client.LoadConfig(configPath)
	if err != nil {
		log.Fatal(err)
	}
	c, err := client.New(config, client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	return c
}

// Pay one transfer, and keep its receipt.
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
		Firm:     "firm00",
		Transfer: types.Transfer{Debit: 101, Credit: 201, Amount: 1250, Asset: usd, Reference: "INV-2"},
	})
	if err != nil {
		log.Fatal(err)
	}
	// A nil error does not mean that the row was paid.
	switch result := results[0]; result.Status {
	case client.StatusSettled:
		receipt, err := result.BuildReceiptFile()
		if err == nil {
			err = os.WriteFile("INV-2.json", receipt, 0o600)
		}
		fmt.Println("paid at height", result.Height, err)
	case client.StatusUnknown:
		fmt.Println("submit it again with the same reference:", result.Err)
	default:
		fmt.Println("not paid:", result.Status, result.Err)
	}
}

// Pay many transfers. The client batches them, and Flush waits for all results.
func ExampleClient_Submit() {
	ctx, c := context.Background(), mustOpenClient("devnet/client.toml")
	defer c.Close()

	usd, _ := types.NewAsset("USD", 2)
	var settledCount atomic.Int64
	for number := range 1000 {
		row := client.Transfer{
			Firm:     "firm00",
			Transfer: types.Transfer{Debit: 101, Credit: 201, Amount: 1, Asset: usd, Reference: fmt.Sprint("FEE-", number)},
		}
		// The callback runs on the client's goroutines and must not block.
		err := c.Submit(ctx, []client.Transfer{row}, func(results []client.Result) {
			if results[0].Status == client.StatusSettled {
				settledCount.Add(1)
			}
		})
		if err != nil {
			log.Fatal(err)
		}
	}
	if err := c.Flush(ctx); err != nil {
		log.Fatal(err)
	}
	fmt.Println(settledCount.Load(), "settled")
}

// Two firms exchange payments atomically. Each signs the whole group with its own client.
func ExampleClient_CreateGroupDraft() {
	ctx, first, second := context.Background(), mustOpenClient("firm00/client.toml"), mustOpenClient("firm01/client.toml")
	defer first.Close()
	defer second.Close()

	firstSigner, firstErr := first.GetSigner("firm00")
	secondSigner, secondErr := second.GetSigner("firm01")
	if err := errors.Join(firstErr, secondErr); err != nil {
		log.Fatal(err)
	}
	usd, _ := types.NewAsset("USD", 2)
	draft, err := first.CreateGroupDraft(ctx, []client.DraftRow{
		{Signer: firstSigner, Transfer: types.Transfer{Debit: 101, Credit: 201, Amount: 500, Asset: usd, Reference: "SWAP-1"}},
		{Signer: secondSigner, Transfer: types.Transfer{Debit: 201, Credit: 101, Amount: 200, Asset: usd, Reference: "SWAP-1"}},
	})
	if err == nil {
		err = first.SignDraft(ctx, draft)
	}
	if err != nil {
		log.Fatal(err)
	}

	// The draft travels as a file. The second firm reviews GetBody before it signs.
	received, err := client.DecodeDraft(draft.Encode())
	if err == nil {
		err = second.SignDraft(ctx, received)
	}
	if err != nil {
		log.Fatal(err)
	}
	results, err := second.SubmitDraft(ctx, received)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(results[0].Status, results[1].Status)
}

// The balance reflects every transfer that was acknowledged before the call.
func ExampleClient_GetAccount() {
	c := mustOpenClient("devnet/client.toml")
	defer c.Close()

	account, err := c.GetAccount(context.Background(), 101)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(account.Asset.FormatAmount(account.Balance), account.Asset.GetCode(), "at height", account.Height)
}

// Find the outcome of a reference, for example after a crash.
func ExampleClient_GetTransfer() {
	c := mustOpenClient("devnet/client.toml")
	defer c.Close()

	result, err := c.GetTransfer(context.Background(), "firm00", "INV-2")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(result.Status, "at height", result.Height)
}

// Read every debit and credit of a firm. A program that books them stores the cursor in the same transaction.
func ExampleClient_ReadFeed() {
	c := mustOpenClient("devnet/client.toml")
	defer c.Close()

	for request := (client.FeedRequest{Firm: "firm00"}); ; {
		page, err := c.ReadFeed(context.Background(), request)
		if err != nil {
			log.Fatal(err)
		}
		for _, entry := range page.Entries {
			fmt.Println(entry.Account, entry.IsDebit, entry.Asset.FormatAmount(entry.Amount), entry.Reference)
		}
		if request.Cursor = page.NextCursor; page.IsCurrent {
			break
		}
	}
}
