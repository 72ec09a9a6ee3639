package processtest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
)

func TestUnknownDebitAccountOfASingleFirmFailsWithAReceipt(t *testing.T) {
	c := startConsortium(t)
	payments, results := writeTemporaryFile(t, "payments.csv", paymentHeader+"999,201,1,USD,c,\n"), filepath.Join(t.TempDir(), "results.csv")
	expectText(t, c.runOnline(2, "transfer submit %s", payments), "line 2", "no firm can sign", "nothing was sent")
	configPath := c.writeFirmConfig("firm00", c.getGenesisPath(), c.Nodes)
	runCommand(t, 1, "transfer submit %s --config %s --out %s --receipts %s", payments, configPath, results, t.TempDir())
	row := readRows(t, results)[0]
	if row["status"] != "unknown_account" {
		t.Errorf("row %v: expected the status unknown_account", row)
	}
	expectText(t, runCommand(t, 4, "verify --genesis %s %s --json", c.getGenesisPath(), row["receipt"]), `"valid"`, `"unknown_account"`, `"999"`)
	expectBalance(t, c.Directory, "201", "1000000.00")
}

func TestRerunOfAPostKeepsTheFinalReceipt(t *testing.T) {
	c, path := startConsortium(t), filepath.Join(t.TempDir(), "receipt.json")
	const post = "group post 101:201:3.00:USD 201:101:1.00:USD --deadline 2100-01-01T00:00:00Z --reference trade --firm firm00 --receipt %s"
	c.runOnline(0, "group approve %s --firm firm01", findText(t, `Group: +(\w+)`, c.runOnline(3, post, path)))
	firstLeg := c.runOnline(0, "transfer get --firm firm00 --reference trade --receipt %s", path)
	expected, err := os.ReadFile(path)
	requireNoError(t, err)
	expectText(t, c.runOnline(0, post, path), "settled at "+findText(t, `Height: +(\d+)`, firstLeg)+":"+findText(t, `Index: +(\d+)`, firstLeg)+", by an earlier run")
	if actual, err := os.ReadFile(path); err != nil || string(actual) != string(expected) {
		t.Errorf("the rerun replaced the final receipt, or reading it failed with %v", err)
	}
}

func TestRevokedKeyIsNotReportedAsAnOutage(t *testing.T) {
	c := startConsortium(t)
	newKey := strings.TrimSpace(runCommand(t, 0, "key generate %s", filepath.Join(t.TempDir(), "admin.key")))
	oldKey := strings.TrimSpace(runCommand(t, 0, "key show %s", c.getKeyPath("firm00")))
	c.runOnline(0, "firm set-keys %s=admin %s=none --firm firm00 --reference revoke", newKey, oldKey)
	waitForHeights(t, c.Devnet, 2)
	payments, configPath := writeTemporaryFile(t, "payments.csv", paymentHeader+"101,201,1,USD,a,\n"), c.writeFirmConfig("firm00", c.getGenesisPath(), c.Nodes)
	for _, flag := range []string{"", " --dry-run"} {
		expectText(t, runCommand(t, 1, "transfer submit %s --config %s"+flag, payments, configPath), "refuses the key", "nothing was sent")
	}
}

func TestClosedPeriodHasAStatementOnAStoppedChain(t *testing.T) {
	options := devnettest.NewInitOptions(t, 4)
	options.Overrides = append(options.Overrides, "index.statements=true")
	c := &consortium{Devnet: devnettest.Start(t, options), t: t}
	c.settlePayment("1.25")
	end := time.Now().UTC().Format(time.RFC3339Nano)
	expected := c.runOnline(0, "account statement 101 --end %s", end)
	expectText(t, expected, "debit,1.25")
	waitForHeights(t, c.Devnet, 2)
	c.stopNodes("v002", "v003")
	if actual := c.runOnline(0, "account statement 101 --end %s", end); actual != expected {
		t.Errorf("the stopped chain gives\n%s\nexpected\n%s", actual, expected)
	}
	// Once the chain resumes, a block can still get a time before this end.
	end = time.Now().UTC().Format(time.RFC3339Nano)
	expectText(t, c.runOnline(1, "account statement 101 --end %s --timeout 5s", end), "closes the period", "bound the statement by that height")
}
