package processtest

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// From 0.3.0 on, a fixture also has deadlines, waiting rows, a net group, a matched trade and a debit limit. They follow
// height 20, and leave the accounts 101 and 201 alone.

const fixtureReceiptDirectory = "settlement"

// fixtureOutcomes lists the last outcome of each reference that writeSettlementFeatures uses.
var fixtureOutcomes = []struct{ firm, reference, status string }{
	{"firm00", "net-1", "settled"},
	{"firm01", "net-2", "settled"},
	{"firm01", "released", "settled"},
	{"firm01", "expired", "expired"},
	{"firm01", "canceled", "withdrawn"},
	{"firm01", "waiting", "waiting"},
	{"firm00", "trade", "settled"},
	{"firm00", "within-limit", "settled"},
	{"firm00", "above-limit", "debit_limit_exceeded"},
}

// writeSettlementFeatures writes the receipts of fixtureOutcomes to receiptDirectory.
func (c *consortium) writeSettlementFeatures(receiptDirectory string) {
	const deadline = "2100-01-01T00:00:00Z"
	t := c.t
	submitConditions(t, c.Devnet, 3, "202,102,1000001,USD,released,,"+deadline+",yes,,\n")
	// The net effect, 1.00 for account 202, releases the row above, which empties that account.
	submitConditions(t, c.Devnet, 0, "102,202,1000005,USD,net-1,net,,,yes,\n202,102,1000004,USD,net-2,net,,,yes,\n")
	submitConditions(t, c.Devnet, 1, "202,102,7,USD,expired,,,yes,,\n", "--deadline", "2s", "--wait")
	submitConditions(t, c.Devnet, 3, "202,102,8,USD,canceled,,"+deadline+",yes,,\n202,102,9,USD,waiting,,"+deadline+",yes,,\n")
	c.runOnline(0, "transfer cancel canceled --firm firm01")
	trade := "102,202,1,USD,trade,," + deadline + ",,,yes\n203,103,1,EUR,trade,," + deadline + ",,,yes\n"
	submitConditions(t, c.Devnet, 3, trade, "--firm", "firm00")
	submitConditions(t, c.Devnet, 0, trade, "--firm", "firm01")

	keyPath, configPath := filepath.Join(t.TempDir(), "limited.key"), filepath.Join(t.TempDir(), "client.toml")
	publicKey := strings.TrimSpace(runCommand(t, 0, "key generate %s", keyPath))
	c.runOnline(0, "firm set-keys %s=submit,read --firm firm00", publicKey)
	c.runOnline(0, "firm set-limit %s 3.25 USD --firm firm00", publicKey)
	writeSingleNodeConfig(t, configPath, c.getGenesisPath(), c.Nodes[0].GetAPIURL(), client.KeyFile{Firm: "firm00", Path: keyPath})
	for exitCode, reference := range []string{"within-limit", "above-limit"} {
		payments := writeTemporaryFile(t, "payments.csv", paymentHeader+"102,202,2.00,USD,"+reference+",\n")
		runCommand(t, exitCode, "transfer submit %s --config %s", payments, configPath)
	}

	requireNoError(t, os.Mkdir(receiptDirectory, 0o750))
	for _, outcome := range fixtureOutcomes {
		c.runOnline(0, "transfer get --firm %s --reference %s --receipt %s", outcome.firm, outcome.reference, filepath.Join(receiptDirectory, outcome.reference+".json"))
	}
}

// checkSettlementFeatures compares the stored receipts with those of the fixture's running node.
func (f formatFixture) checkSettlementFeatures(configPath string) {
	t, genesisPath := f.t, f.getPath("home/genesis.json")
	anchor, err := verify.DecodeAnchor([]byte(f.readFile(genesisPath)), types.BLSScheme{})
	requireNoError(t, err)
	var lastHeight types.Height
	for _, outcome := range fixtureOutcomes {
		newPath := f.getPath("new-" + outcome.reference + ".json")
		runCommand(t, 0, "transfer get --firm %s --reference %s --receipt %s --config %s", outcome.firm, outcome.reference, newPath, configPath)
		stored := verify.CheckProofs(anchor, []byte(f.readFile(f.getPath(fixtureReceiptDirectory+"/"+outcome.reference+".json"))))
		if stored.Result != verify.Valid || stored.Outcome.Status.String() != outcome.status {
			t.Fatalf("the stored receipt of %q has the verdict %+v, expected the status %s", outcome.reference, stored, outcome.status)
		}
		if served := verify.CheckProofs(anchor, []byte(f.readFile(newPath))); !reflect.DeepEqual(served.Outcome, stored.Outcome) {
			t.Errorf("the node has the outcome %+v for %q, expected %+v", served.Outcome, outcome.reference, stored.Outcome)
		}
		lastHeight = max(lastHeight, stored.Height)
	}
	findText(t, `(?m)^(firm01,waiting,.*,funds,)`, runCommand(t, 0, "transfer waiting --config %s", configPath))
	expectText(t, runCommand(t, 0, "firm limits --firm firm00 --config %s", configPath), "USD", "3.25")
	expectText(t, runCommand(t, 0, "account statement 102 --config %s", configPath), "net-1", "-5.00", "released", "trade", "1999997.00")
	expectText(t, runCommand(t, 0, "archive verify --genesis %s %s --to-height %s", genesisPath, f.getPath("home/archive"), fmt.Sprint(lastHeight)), "valid: heights 1 to")
}
