package processtest

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
)

// settlementFixtureName is a directory in the fixtures of release 0.5.0 and later.
const settlementFixtureName = "settlement"

const (
	tradeHeader = "reference,trade_id,counterparty,debit_account,credit_account,amount,asset,reserve\n"
	cycleHeader = "account,firm,direction,amount,asset\n"
)

var settlementFixtureFiles = map[string]string{
	"rows.csv": "debit_account,credit_account,amount,asset,reference,wait,end_to_end_id\n" +
		"102,202,9000000.00,USD,waiting-row,yes,INV-1\n",
	"seller.csv": tradeHeader + "sell-1,FX-1,firm01,103,203,90.00,EUR,yes\nsell-1,FX-1,firm01,202,102,100.00,USD,yes\n" +
		"sell-2,FX-2,firm01,103,203,45.00,EUR,yes\nsell-2,FX-2,firm01,202,102,50.00,USD,yes\n\n",
	"buyer.csv":       tradeHeader + "buy-1,FX-1,firm00,103,203,90.00,EUR,no\nbuy-1,FX-1,firm00,202,102,100.00,USD,no\n\n",
	"cycle.csv":       cycleHeader + "202,firm01,pay,7.00,USD\n102,firm00,receive,7.00,USD\n\n",
	"short-cycle.csv": cycleHeader + "202,firm01,pay,5000000.00,USD\n102,firm00,receive,5000000.00,USD\n\n",
}

// settlementFixtureSteps leave a waiting row, an unmatched trade with a reservation and a short cycle open, and settle a trade and a cycle.
// A rerun of each has the same exit code and output. DIR stands for the fixture's directory.
var settlementFixtureSteps = []struct {
	exitCode                int
	command, expectedOutput string
}{
	{3, "transfer submit DIR/rows.csv --deadline 2100-01-01T00:00:00Z", "waiting"},
	{3, "trade post DIR/seller.csv --firm firm00 --deadline 2100-01-01T00:00:00Z", "pending"},
	{0, "trade post DIR/buyer.csv --firm firm01 --deadline 2100-01-01T00:00:00Z --follow", "settled"},
	{0, "mandate grant 202 --house firm00 --daily-cap 6000000 --expiry 2100-01-01T00:00:00Z --firm firm01 --reference mandate", "settled"},
	{0, "cycle submit DIR/cycle.csv --reference cycle-1 --expect-rows 2 --deadline 2100-01-01T00:00:00Z --firm firm00 --follow", "settled"},
	{3, "cycle submit DIR/short-cycle.csv --reference cycle-2 --expect-rows 2 --deadline 2100-01-01T00:00:00Z --firm firm00", "is short by 4000107.00 USD"},
	{0, "account list --firm firm00 --csv", "103,EUR,999910.00,45.00"},
	{0, "account get 102", "1000107.00"},
	{0, "mandate list --firm firm00", "6000000.00"},
	{0, "instruction list --firm firm00", "Instructions: 4"},
}

var settlementFixtureReceipts = map[string]string{"waiting-row": "waiting", "sell-1": "settled", "cycle-1": "settled"}

func (f formatFixture) runSettlementSteps(configPath string) {
	for _, step := range settlementFixtureSteps {
		arguments := strings.Fields(step.command)
		for index := range arguments {
			arguments[index] = strings.Replace(arguments[index], "DIR", f.getPath(settlementFixtureName), 1)
		}
		output := devnettest.Run(f.t, step.exitCode, append(arguments, "--config", configPath)...)
		expectText(f.t, output.Stdout+output.Stderr, step.expectedOutput)
	}
}

func (f formatFixture) getSettlementPath(name string) string {
	return f.getPath(filepath.Join(settlementFixtureName, name))
}

func (f formatFixture) writeSettlement(configPath string) {
	requireNoError(f.t, os.Mkdir(f.getPath(settlementFixtureName), 0o750))
	for name, content := range settlementFixtureFiles {
		requireNoError(f.t, os.WriteFile(f.getSettlementPath(name), []byte(content), 0o600))
	}
	f.runSettlementSteps(configPath)
	for reference, status := range settlementFixtureReceipts {
		exitCode := map[string]int{"waiting": 3}[status]
		runCommand(f.t, exitCode, "transfer get --firm firm00 --reference %s --receipt %s --config %s", reference, f.getSettlementPath(reference+".json"), configPath)
	}
}

func (f formatFixture) checkSettlement(configPath string) {
	if _, err := os.Stat(f.getPath(settlementFixtureName)); os.IsNotExist(err) {
		return
	}
	genesisPath := f.getPath("home/genesis.json")
	for reference, status := range settlementFixtureReceipts {
		expectText(f.t, runCommand(f.t, receiptExitCodes[status], "verify --genesis %s %s --json", genesisPath, f.getSettlementPath(reference+".json")), `"valid"`, `"`+status+`"`)
	}
	runCommand(f.t, 0, "archive verify --genesis %s %s --max-age 0", genesisPath, f.getPath("home/archive"))
	f.runSettlementSteps(configPath)
}
