package integration_test

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/cli"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/ledgermodel"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

type executedRow struct {
	types.Transfer
	client.Result
}

// submitRandomRows submits transfers between all accounts until stop is closed. Some fail, and some
// credit the account that they debit.
func (c *cluster) submitRandomRows(stop <-chan struct{}) (rows []*executedRow, err error) {
	submitter, err := c.NewClient(client.Options{})
	if err != nil {
		return nil, err
	}
	defer submitter.Close()
	for random := rand.New(rand.NewPCG(1, 2)); ; {
		select {
		case <-stop:
			return rows, submitter.Flush(c.t.Context())
		case <-time.After(5 * time.Millisecond):
		}
		firm := random.IntN(firmCount)
		row := &executedRow{Transfer: newRow(firm, fmt.Sprint("row-", len(rows))).Transfer}
		row.Credit, row.Amount = types.AccountID(random.IntN(firmCount)), types.Amount(1+random.IntN(openingBalance))
		rows = append(rows, row)
		if err := submitter.Submit(c.t.Context(), []client.Transfer{{Firm: getFirmName(firm), Transfer: row.Transfer}}, func(results []client.Result) { row.Result = results[0] }); err != nil {
			return nil, err
		}
	}
}

func describeEntry(position types.Position, isDebit bool, amount types.Amount, reference string) string {
	return fmt.Sprint(position, " ", isDebit, " ", amount, " ", reference)
}

// computeEntries executes rows on the model in the order of their receipts, and returns the entries of
// account 0 with its final balance.
func computeEntries(t *testing.T, rows []*executedRow) (entries []string, balance types.Amount) {
	getPosition := func(row *executedRow) types.Position { return types.Position{Height: row.Height, Index: row.Index} }
	slices.SortFunc(rows, func(left, right *executedRow) int { return getPosition(left).Compare(getPosition(right)) })
	model := ledgermodel.Ledger{}
	for id := range uint64(firmCount) {
		model[id] = ledgermodel.Account{Asset: "USD", Balance: openingBalance}
	}
	for _, row := range rows {
		status := model.Execute([]ledgermodel.Transfer{{Debit: uint64(row.Debit), Credit: uint64(row.Credit), Amount: uint64(row.Amount), Asset: "USD"}})[0]
		if status != row.Status {
			t.Fatalf("%s has status %s (error: %v), the model says %s", row.Reference, row.Status, row.Err, status)
		}
		for side, account := range []types.AccountID{row.Debit, row.Credit} {
			if account == 0 && status == ledgermodel.Settled {
				entries = append(entries, describeEntry(getPosition(row), side == 0, row.Amount, row.Reference))
			}
		}
	}
	return entries, types.Amount(model[0].Balance)
}

// followFeed reads the feed of firm 0 in small pages, and drains it once stop is closed.
func followFeed(ctx context.Context, reader *client.Client, stop <-chan struct{}) (entries []string, err error) {
	for request := (client.FeedRequest{Firm: getFirmName(0), PageSize: 7, Follow: true}); ; {
		select {
		case <-stop:
			request.Follow = false
		default:
		}
		page, err := reader.ReadFeed(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, entry := range page.Entries {
			entries = append(entries, describeEntry(entry.Position, entry.IsDebit, entry.Amount, entry.Reference))
		}
		if request.Cursor = page.NextCursor; page.IsCurrent && !request.Follow {
			return entries, nil
		}
	}
}

func TestFeedAndStatementMatchTheModelThroughRestartsAndFailover(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	reader := c.newClient(0)
	stopLoad, stopFeed := make(chan struct{}), make(chan struct{})
	var rows []*executedRow
	var feed []string
	var loadErr, feedErr error
	var load, feedReader sync.WaitGroup
	load.Go(func() { rows, loadErr = c.submitRandomRows(stopLoad) })
	feedReader.Go(func() { feed, feedErr = followFeed(ctx, reader, stopFeed) })
	// The reader prefers v0. A kill also drops the part of a node's index that was not flushed.
	for _, names := range [][]string{{"v0"}, {"v1"}, c.ListNames("")} {
		c.waitForHeight(reader.GetVerifiedHeight() + 10)
		c.requireSuccess(c.Kill(ctx, names...))
		time.Sleep(300 * time.Millisecond)
		c.requireSuccess(c.Start(ctx, names...))
		c.requireSuccess(c.WaitUntilCommitting(ctx, time.Minute, names...))
	}
	close(stopLoad)
	load.Wait()
	close(stopFeed)
	feedReader.Wait()
	c.requireSuccess(loadErr)
	c.requireSuccess(feedErr)
	expected, expectedBalance := computeEntries(t, rows)
	if len(expected) < 20 || !slices.Equal(feed, expected) {
		t.Errorf("feed = %q, expected %q", feed, expected)
	}

	statement, err := reader.GetStatement(ctx, 0, client.StatementRange{}, 5)
	c.requireSuccess(err)
	var lines []string
	for line, err := range statement.ReadLines(ctx) {
		c.requireSuccess(err)
		if lines = append(lines, describeEntry(line.Position, line.IsDebit, line.Amount, line.Reference)); len(lines) == 10 {
			c.requireSuccess(c.Kill(ctx, "v0")) // Another node serves the remaining pages.
		}
	}
	if !slices.Equal(lines, expected) || statement.Opening.Balance != openingBalance || statement.Closing.Balance != expectedBalance {
		t.Errorf("statement from %d to %d = %q, expected %q up to %d", statement.Opening.Balance, statement.Closing.Balance, lines, expected, expectedBalance)
	}

	height := rows[len(rows)/2].Height
	_, pastBalance := computeEntries(t, slices.DeleteFunc(rows, func(row *executedRow) bool { return row.Height > height }))
	stated, err := reader.GetBalance(ctx, 0, height)
	c.requireSuccess(err)
	proven, _, err := reader.ProveBalance(ctx, 0, height)
	if c.requireSuccess(err); stated.Balance != pastBalance || proven != stated {
		t.Errorf("balance at height %d = %+v, with a proof %+v; expected %d", height, stated, proven, pastBalance)
	}
}

// runCommand runs a zuvaro command in this process, and returns its standard output and error.
func (c *cluster) runCommand(expectedExitCode int, arguments ...string) (stdout, stderr string) {
	c.t.Helper()
	var output, errorOutput bytes.Buffer
	if exitCode := cli.Run(c.t.Context(), arguments, &output, &errorOutput); exitCode != expectedExitCode {
		c.t.Fatalf("zuvaro %q: exit code %d, expected %d\n%s%s", arguments, exitCode, expectedExitCode, &output, &errorOutput)
	}
	return output.String(), errorOutput.String()
}

func (c *cluster) requireContains(text string, expected ...string) {
	c.t.Helper()
	for _, part := range expected {
		if !strings.Contains(text, part) {
			c.t.Fatalf("output lacks %q:\n%s", part, text)
		}
	}
}

func TestQueryCommands(t *testing.T) {
	const formula = `=HYPERLINK("x"),1`
	c, directory := startCluster(t), t.TempDir()
	payer, genesisPath := c.newClient(0), filepath.Join(c.Directory, devnet.GenesisFileName)
	query := func(arguments ...string) string {
		t.Helper()
		stdout, _ := c.runCommand(0, append(arguments, "--devnet", c.Directory)...)
		return stdout
	}
	first, err := payer.Settle(t.Context(), newRow(0, formula))
	c.requireSuccess(err)
	cursorPath, height := filepath.Join(directory, "cursor"), fmt.Sprint(first[0].Height)
	c.requireContains(query("feed", "--firm", getFirmName(1), "--cursor-file", cursorPath), `,1,credit,0.01,USD,0,firm00,"'=HYPERLINK(""x""),1"`)
	_, err = payer.Settle(t.Context(), newRow(0, "second"))
	c.requireSuccess(err)
	var entry struct{ Reference, Amount string }
	if err := json.Unmarshal([]byte(query("feed", "--firm", getFirmName(1), "--cursor-file", cursorPath, "--json")), &entry); err != nil || entry.Reference != "second" {
		t.Errorf("resumed feed = %+v (error: %v), expected only the second transfer", entry, err)
	}
	c.runCommand(2, "feed", "--firm", getFirmName(2), "--cursor-file", cursorPath, "--devnet", c.Directory)

	receiptPath, proofPath := filepath.Join(directory, "receipt.json"), filepath.Join(directory, "balance.json")
	byReference := query("transfer", "get", "--firm", getFirmName(0), "--reference", formula, "--receipt", receiptPath)
	if byPosition := query("transfer", "get", "--position", height+":0"); !strings.Contains(byPosition, "HYPERLINK") {
		t.Errorf("transfer by position:\n%s\nby reference:\n%s", byPosition, byReference)
	}
	c.requireContains(query("account", "get", "0", "--height", height, "--proof", proofPath, "--json"), `"balance": "9.99"`)
	for path, expected := range map[string]string{receiptPath: "settled", proofPath: "9.99 USD"} {
		verdict, _ := c.runCommand(0, "verify", "--genesis", genesisPath, path)
		c.requireContains(verdict, expected)
	}
	_, message := c.runCommand(1, "transfer", "get", "--firm", getFirmName(0), "--reference", "unused", "--devnet", c.Directory)
	c.requireContains(message, "has not used reference")
	_, err = c.newClient(2).Settle(t.Context(), newRow(2, "Z\u00fcrich-1"))
	c.requireSuccess(err)
	c.requireContains(query("transfer", "get", "--firm", getFirmName(2), "--reference", " Zu\u0308rich-1"), "settled")
	payeeConfig := client.ConfigFile{GenesisPath: genesisPath, Keys: []client.KeyFile{{Firm: getFirmName(1), Path: filepath.Join(c.Directory, "keys", getFirmName(1)+".key")}}}
	for _, node := range c.Nodes {
		payeeConfig.Endpoints = append(payeeConfig.Endpoints, client.Endpoint{URL: node.GetAPIURL(), Firm: node.Firm, TrustedBy: []string{client.AnyFirm}})
	}
	payeeConfigPath := filepath.Join(directory, "payee.toml")
	c.requireSuccess(payeeConfig.Save(payeeConfigPath))
	byExportedReference, _ := c.runCommand(0, "transfer", "get", "--firm", getFirmName(0), "--reference", "'"+formula, "--config", payeeConfigPath)
	c.requireContains(byExportedReference, "HYPERLINK")

	records, err := csv.NewReader(strings.NewReader(query("account", "statement", "0", "--start", "2020-01-01"))).ReadAll()
	c.requireSuccess(err)
	var summary []string
	for _, record := range records {
		summary = append(summary, record[4]+" "+record[9]+" "+record[10])
	}
	if expected := []string{"direction reference balance", "opening  10.00", "debit '" + formula + " 9.99", "debit second 9.98", "closing  9.98"}; !slices.Equal(summary, expected) {
		t.Errorf("CSV statement = %q, expected %q", summary, expected)
	}
	var statement struct {
		Entries []struct{ Reference string }
		Closing string `json:"closing_balance"`
	}
	c.requireSuccess(json.Unmarshal([]byte(query("account", "statement", "0", "--last-height", height, "--json")), &statement))
	if len(statement.Entries) != 1 || statement.Entries[0].Reference != formula || statement.Closing != "9.99" {
		t.Errorf("JSON statement = %+v", statement)
	}
	c.runCommand(2, "account", "statement", "0", "--first-height", "9", "--last-height", "3", "--devnet", c.Directory)
	c.runCommand(2, "account", "statement", "0", "--start", "2020-02-02", "--end", "2020-01-01", "--devnet", c.Directory)
}
