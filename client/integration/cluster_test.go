// Package integration_test runs the SDK against validator processes. The test binary also serves as
// the node and as a separate client process.
package integration_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/cli"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	firmCount       = 4
	referenceWindow = 30
	// openingBalance is the balance of accounts 0 to 3. Account i belongs to firm i, as does validator i.
	openingBalance = 1000
)

var usd, _ = types.NewAsset("USD", 2)

func TestMain(m *testing.M) {
	switch {
	case len(os.Args) > 1 && os.Args[1] == "node":
		os.Exit(cli.Run(context.Background(), os.Args[1:], os.Stdout, os.Stderr))
	case len(os.Args) == 4 && os.Args[1] == "debit":
		if err := runDebitProcess(os.Args[2], os.Args[3]); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
	default:
		m.Run()
	}
}

type cluster struct {
	*devnet.Devnet
	t testing.TB
}

func getFirmName(index int) string { return fmt.Sprintf("firm%02d", index) }

// startCluster starts four validators of equal power. partitions lists the sides that the test will cut off.
func startCluster(t *testing.T, partitions ...[]string) *cluster {
	t.Helper()
	return startConfiguredCluster(t, func(*devnet.InitOptions) {}, partitions...)
}

func startConfiguredCluster(t testing.TB, configure func(*devnet.InitOptions), partitions ...[]string) *cluster {
	t.Helper()
	if testing.Short() {
		t.Skip("starts validator processes")
	}
	options := devnet.InitOptions{Parameters: types.NewDefaultParameters(), Overrides: []string{"index.statements=true"}}
	options.Parameters.BlockIntervalMs, options.Parameters.ReferenceWindow, options.Parameters.EpochLength = 50, referenceWindow, 20
	for index := range firmCount {
		options.Validators = append(options.Validators, tablefile.Validator{Name: fmt.Sprint("v", index), Firm: getFirmName(index), Power: 1})
		options.Accounts = append(options.Accounts, tablefile.Account{ID: types.AccountID(index), Firm: getFirmName(index), Asset: usd, Balance: openingBalance})
	}
	configure(&options)
	directory := filepath.Join(t.TempDir(), "devnet")
	if err := devnet.Init(directory, options); err != nil {
		t.Fatal(err)
	}
	network, err := devnet.Open(directory, devnet.LaunchOptions{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = network.Close() })
	c, names := &cluster{Devnet: network, t: t}, network.ListNames("")
	c.requireSuccess(errors.Join(network.PlanPartitions(partitions), network.Start(t.Context(), names...)))
	c.requireSuccess(network.WaitUntilCommitting(t.Context(), time.Minute, names...))
	return c
}

func (c *cluster) requireSuccess(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// openFirmClient returns a client that holds only the key of one firm.
func openFirmClient(directory string, firm int) (*client.Client, error) {
	config, err := client.LoadConfig(filepath.Join(directory, devnet.ClientConfigFileName))
	if err != nil {
		return nil, err
	}
	config.Keys = config.Keys[firm : firm+1]
	return client.New(config, client.Options{})
}

func (c *cluster) newClient(firm int) *client.Client {
	c.t.Helper()
	firmClient, err := openFirmClient(c.Directory, firm)
	c.requireSuccess(err)
	c.t.Cleanup(func() { _ = firmClient.Close() })
	return firmClient
}

// newRow moves one minor unit from the account of firm to the next account.
func newRow(firm int, reference string) client.Transfer {
	return client.Transfer{Firm: getFirmName(firm), Transfer: types.Transfer{
		Debit: types.AccountID(firm), Credit: types.AccountID((firm + 1) % firmCount), Amount: 1, Asset: usd, Reference: reference,
	}}
}

// settleRows submits count rows of firm 0, one every interval, and fails unless each gets a receipt.
func settleRows(ctx context.Context, c *client.Client, prefix string, count int, interval time.Duration) ([]client.Result, error) {
	results := make([]client.Result, count)
	for index := range results {
		rows := []client.Transfer{newRow(0, fmt.Sprint(prefix, index))}
		if err := c.Submit(ctx, rows, func(row []client.Result) { results[index] = row[0] }); err != nil {
			return nil, err
		}
		time.Sleep(interval)
	}
	if err := c.Flush(ctx); err != nil {
		return nil, err
	}
	for index, result := range results {
		if !result.HasReceipt() {
			return nil, fmt.Errorf("row %d is %s: %w", index, result.Status, result.Err)
		}
	}
	return results, nil
}

func (c *cluster) requireBalance(firm int, expected types.Amount) {
	c.t.Helper()
	if account, err := c.newClient(firm).GetAccount(c.t.Context(), types.AccountID(firm)); err != nil || account.Balance != expected {
		c.t.Errorf("balance of account %d is %d, expected %d (error: %v)", firm, account.Balance, expected, err)
	}
}

func (c *cluster) waitForHeight(height types.Height) {
	c.t.Helper()
	for reader := c.newClient(0); reader.GetVerifiedHeight() < height; time.Sleep(50 * time.Millisecond) {
		_, err := reader.GetCommitProof(c.t.Context(), 0)
		c.requireSuccess(err)
	}
}
