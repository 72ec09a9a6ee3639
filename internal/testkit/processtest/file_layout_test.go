package processtest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const exportLayout = `
[layouts.erp]
columns = { reference = "Beleg", debit_account = "Soll", credit_account = "Haben", amount = "Betrag", asset = "Währung" }
decimal_separator = "comma"
comment_prefixes = ["//"]
literal_markers = ["#"]
empty_groups = ["-"]
no_final_line_end = true
`

func TestExportIsPaidByItsDeclaredLayout(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnettest.NewInitOptions(t, 1))
	configPath := filepath.Join(cluster.Directory, devnet.ClientConfigFileName)
	config, err := os.ReadFile(configPath)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(configPath, append(config, exportLayout...), 0o600))
	path := writeTemporaryFile(t, "export.csv", "Beleg;Soll;Haben;Betrag;Währung;UETR;group\n#1;101;102;1.250;USD;x;-\n//#2;101;102;7;USD;y;-\n#3;101;102;3;USD;z;-\n")
	submitFile := func(expectedExitCode int, flags string) string {
		return runCommand(t, expectedExitCode, "transfer submit %s --config %s "+flags, path, configPath)
	}
	expectText(t, submitFile(2, "--layout other"), `its layouts are ["erp"]`)
	expectText(t, submitFile(2, "--layout erp"), "--ignore-column UETR (in a layout: ignored_columns = ['UETR'])", "[layouts.erp]")
	expectText(t, submitFile(2, "--layout erp --ignore-column UETR --expect-rows 3"), "has 2 data rows")
	submitFile(0, "--layout erp --ignore-column UETR --expect-rows 2 --expect-total USD=1253")
	submitFile(0, "--column reference=Beleg --column debit_account=Soll --column credit_account=Haben --column amount=Betrag --column asset=Währung "+
		"--ignore-column UETR --decimal-separator comma --comment-prefix // --literal-marker # --empty-group - --no-final-line-end --fixed-cell-count")
	expectText(t, runCommand(t, 0, "account get 101 --config %s", configPath), "998747.00")

	// Only the declaration lets a file end in an informational cell.
	path = writeTemporaryFile(t, "export.csv", "Beleg;Soll;Haben;Betrag;Währung;end_to_end_id\nA-4;101;102;4;USD;E-4")
	const columns = "--column reference=Beleg --column debit_account=Soll --column credit_account=Haben --column amount=Betrag --column asset=Währung"
	expectText(t, submitFile(2, columns), "may be truncated", "--no-final-line-end")
	submitFile(0, "--layout erp")
	submitFile(0, columns+" --no-final-line-end")
	expectText(t, runCommand(t, 0, "account get 101 --config %s", configPath), "998743.00")
}

func TestStatementShowsItsPeriodAndRefusesAnEmptyOne(t *testing.T) {
	t.Parallel()
	options := devnettest.NewInitOptions(t, 1)
	options.Overrides = append(options.Overrides, "index.statements=true")
	cluster := devnettest.Start(t, options)
	const statement = "account statement 101 --start 2020-01-31 --end %s --devnet %s"
	expectText(t, runCommand(t, 2, statement, "2020-01-31", cluster.Directory), "pass --end 2020-02-01")
	expectText(t, runCommand(t, 0, statement, "2999-01-01", cluster.Directory), "2020-01-31T00:00:00.000Z,101,opening", "2999-01-01T00:00:00.000Z,101,closing")
}

func TestLookalikesBeyondTheLimitSettleInOneRun(t *testing.T) {
	t.Parallel()
	options := devnettest.NewInitOptions(t, 1)
	options.Parameters.ReferenceWindow = 20
	cluster := devnettest.Start(t, options)
	rows := paymentHeader
	for index := range 2*types.MaxLookalikes + 1 {
		rows += fmt.Sprintf("101,102,%d,USD,a%sb%sc,\n", index+1, strings.Repeat(" ", index%16), strings.Repeat(" ", index/16))
	}
	output := devnettest.Run(t, 0, "transfer", "submit", writeTemporaryFile(t, "payments.csv", rows), "--devnet", cluster.Directory)
	expectText(t, output.Stderr, "limit of 64 lookalikes", "Rows beyond that limit: 65")
}

func TestLookupFindsAReferenceAsTheResultsFileSpellsIt(t *testing.T) {
	c, results := startConsortium(t), filepath.Join(t.TempDir(), "results.csv")
	references := []string{"INV-7;-CN-2", "+4420-INV-9", "+1;-2;@3", "+5;\u00b4-6", "'+7", "+" + strings.Repeat("x", types.MaxReferenceLength-1)}
	content := paymentHeader
	for _, reference := range references {
		content += "101,201,1,USD," + reference + ",\n"
	}
	c.runOnline(0, "transfer submit %s --out %s", writeTemporaryFile(t, "payments.csv", content), results)
	rows := readRows(t, results)
	for index, reference := range references {
		const lookup = "transfer get --firm firm00 --reference %s"
		if actual, expected := c.runOnline(0, lookup, rows[index]["reference"]), c.runOnline(0, lookup, reference); actual != expected {
			t.Errorf("the lookup of %q gives\n%s\nexpected\n%s", rows[index]["reference"], actual, expected)
		}
	}
	expectText(t, c.runOnline(1, "transfer get --firm firm00 --reference %s", "'+4420-INV-10"), "has not used")
}
