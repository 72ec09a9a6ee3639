package processtest

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
)

const conditionsHeader = "debit_account,credit_account,amount,asset,reference,group,deadline,wait_for_funds,net_group,match\n"

func formatDeadline(delay time.Duration) string { return time.Now().Add(delay).Format(time.RFC3339) }

// submitConditions submits rows, and returns the output and the rows of --out.
func submitConditions(t *testing.T, cluster *devnet.Devnet, expectedExitCode int, rows string, arguments ...string) (devnettest.Output, []map[string]string) {
	t.Helper()
	resultsPath := filepath.Join(t.TempDir(), "results.csv")
	output := devnettest.Run(t, expectedExitCode, append([]string{
		"transfer", "submit", writeTemporaryFile(t, "payments.csv", conditionsHeader+rows), "--devnet", cluster.Directory, "--out", resultsPath,
	}, arguments...)...)
	if expectedExitCode == 2 {
		return output, nil
	}
	return output, readRows(t, resultsPath)
}

func expectStatuses(t *testing.T, results []map[string]string, expected ...string) {
	t.Helper()
	for index, result := range results {
		if status := expected[min(index, len(expected)-1)]; result["status"] != status {
			t.Fatalf("row %d is %v, expected the status %s", index+1, result, status)
		}
	}
}

func TestWaitingRowsSettleOnceAcrossRerunsAndRestarts(t *testing.T) {
	options := devnettest.NewInitOptions(t, 4)
	options.Parameters.ReferenceWindow = 10
	cluster, deadline := devnettest.Start(t, options), formatDeadline(time.Hour)
	submitConditions(t, cluster, 0, "101,102,1000000,USD,empty,,,,,\n")
	var rows strings.Builder
	for index := range 3000 {
		fmt.Fprintf(&rows, "101,401,1,USD,w-%d,,%s,yes,,\n", index, deadline)
	}
	fmt.Fprintf(&rows, "201,401,1,USD,g-1,g,%[1]s,yes,,\n101,401,1,USD,g-2,g,%[1]s,yes,,\n", deadline)
	_, results := submitConditions(t, cluster, 3, rows.String())
	expectStatuses(t, results, "waiting")
	if listed := devnettest.Run(t, 0, "transfer", "waiting", "--devnet", cluster.Directory).Stdout; strings.Count(listed, ",funds,") != 3002 {
		t.Errorf("%d rows are listed as waiting, expected 3002", strings.Count(listed, ",funds,"))
	}
	waitForHeights(t, cluster, 12)
	devnettest.Restart(t, cluster, cluster.ListNames("")...)
	_, results = submitConditions(t, cluster, 3, rows.String())
	expectStatuses(t, results, "waiting")

	// The file's last row funds the others.
	_, results = submitConditions(t, cluster, 0, rows.String()+"102,101,5000,USD,funding,,,,,\n", "--wait", "--receipts", t.TempDir())
	expectStatuses(t, results, "settled")
	waitForHeights(t, cluster, 12)
	_, repeated := submitConditions(t, cluster, 0, rows.String())
	for index, result := range repeated {
		if result["height"] != results[index]["height"] || result["index"] != results[index]["index"] || result["repeat"] != "true" {
			t.Fatalf("the rerun has %v, expected %v", result, results[index])
		}
	}
	expectBalance(t, cluster.Directory, "401", "1003002.00")
}

func TestPaymentDoesNotSettleAfterItsDeadlineInAStall(t *testing.T) {
	cluster := devnettest.Start(t, devnettest.NewInitOptions(t, 4))
	deadline := time.Now().Add(4 * time.Second).Truncate(time.Second)
	// The second row is sent a moment after the first has settled, by when the chain has stalled.
	path := writeTemporaryFile(t, "payments.csv", "debit_account,credit_account,amount,asset,reference,deadline,offset_ms\n"+
		"101,102,1,USD,first,,0\n101,401,1,USD,late,"+deadline.Format(time.RFC3339)+",3000\n")
	resultsPath := filepath.Join(t.TempDir(), "results.csv")
	submission := devnettest.NewCommand(t, "transfer", "submit", path, "--devnet", cluster.Directory, "--out", resultsPath)
	requireNoError(t, submission.Start())
	waitUntil(t, "the first row has settled", func() bool { return getAccount(t, cluster.Directory, "102").Balance == "1000001.00" })
	stalled := cluster.ListNames("")[1:]
	requireNoError(t, cluster.Pause(stalled...))
	waitUntil(t, "the deadline is past the allowed clock drift", func() bool { return time.Since(deadline) > 3*time.Second })
	requireNoError(t, cluster.Resume(stalled...))
	_ = submission.Wait()
	expectStatuses(t, readRows(t, resultsPath), "settled", "expired")
	expectBalance(t, cluster.Directory, "401", "1000000.00")
}

func TestMatchingFilesSettleEachTradeOnce(t *testing.T) {
	cluster, deadline := devnettest.Start(t, devnettest.NewInitOptions(t, 4)), formatDeadline(time.Hour)
	var buyer, seller strings.Builder
	for index := range 600 { // Release 0.2.0 held 512 open posts.
		cash, delivery := fmt.Sprintf("101,201,10,USD,T-%d,,%s,,,yes\n", index, deadline), fmt.Sprintf("203,103,1,EUR,T-%d,,%s,,,yes\n", index, deadline)
		buyer.WriteString(cash + delivery)
		seller.WriteString(delivery + cash)
	}
	output, _ := submitConditions(t, cluster, 2, buyer.String())
	expectText(t, output.Stderr, "line 2", "--firm")
	output, _ = submitConditions(t, cluster, 2, "101,201,10,USD,T,,,,,yes\n", "--deadline", "1h")
	expectText(t, output.Stderr, "line 2", "duration")
	_, results := submitConditions(t, cluster, 3, buyer.String(), "--firm", "firm00")
	expectStatuses(t, results, "pending")
	for _, firm := range []string{"firm01", "firm01"} {
		_, results = submitConditions(t, cluster, 0, seller.String(), "--firm", firm)
		expectStatuses(t, results, "settled")
	}
	_, buyerResults := submitConditions(t, cluster, 0, buyer.String(), "--firm", "firm00")
	if buyerResults[0]["height"] != results[1]["height"] || buyerResults[0]["index"] != results[1]["index"] {
		t.Errorf("the cash leg is %v for the buyer and %v for the seller", buyerResults[0], results[1])
	}
	expectBalance(t, cluster.Directory, "201", "1006000.00")

	_, results = submitConditions(t, cluster, 1, "101,201,10,USD,U,,"+formatDeadline(-time.Hour)+",,,yes\n")
	expectStatuses(t, results, "refused")
	unmatched := "201,101,10,USD,U,," + deadline + ",,,yes\n"
	submitConditions(t, cluster, 3, unmatched, "--firm", "firm00")
	devnettest.Run(t, 0, "transfer", "cancel", "U", "--firm", "firm00", "--devnet", cluster.Directory)
	_, results = submitConditions(t, cluster, 1, unmatched, "--firm", "firm00")
	expectStatuses(t, results, "withdrawn")
}

func TestLaterPosterGetsTheOutcomeOfEveryLeg(t *testing.T) {
	cluster, deadline := devnettest.Start(t, devnettest.NewInitOptions(t, 4)), formatDeadline(time.Hour)
	trade := fmt.Sprintf("101,201,10,USD,T,,%[1]s,,,yes\n201,301,10,USD,T,,%[1]s,,,yes\n", deadline)
	submitConditions(t, cluster, 3, trade, "--firm", "firm01")
	_, results := submitConditions(t, cluster, 0, trade, "--firm", "firm00")
	expectStatuses(t, results, "settled")

	// The cause of a failure is in the leg of a closed account.
	trade = fmt.Sprintf("101,201,1000000,USD,U,,%[1]s,yes,,yes\n201,302,10,USD,U,,%[1]s,yes,,yes\n", deadline)
	submitConditions(t, cluster, 3, trade, "--firm", "firm01")
	submitConditions(t, cluster, 3, trade, "--firm", "firm00")
	submitConditions(t, cluster, 0, "302,301,1000000,USD,empty,,,,,\n")
	devnettest.Run(t, 0, "account", "close", "302", "--firm", "firm02", "--devnet", cluster.Directory)
	submitConditions(t, cluster, 0, "102,101,10,USD,funding,,,,,\n")
	_, results = submitConditions(t, cluster, 1, trade, "--firm", "firm00")
	expectStatuses(t, results, "group_failed", "unknown_account")
}

func TestOpenTradesAreListedBeyondOnePage(t *testing.T) {
	cluster, deadline := devnettest.Start(t, devnettest.NewInitOptions(t, 4)), formatDeadline(time.Hour)
	var rows strings.Builder
	for index := range 700 {
		rows.WriteString(strings.Repeat(fmt.Sprintf("201,101,1,USD,T-%d,,%s,,,yes\n", index, deadline), 16))
	}
	submitConditions(t, cluster, 3, rows.String(), "--firm", "firm00")
	listed := devnettest.Run(t, 0, "transfer", "waiting", "--firm", "firm00", "--devnet", cluster.Directory).Stdout
	if rowCount := strings.Count(listed, ",T-"); rowCount != 700*16 {
		t.Errorf("%d rows are listed, expected %d", rowCount, 700*16)
	}
}

func TestFailedInstructionSaysThatItsTradeStaysOpen(t *testing.T) {
	cluster := devnettest.Start(t, devnettest.NewInitOptions(t, 4))
	trade := "101,201,5000000,USD,T,," + formatDeadline(time.Hour) + ",,,yes\n"
	submitConditions(t, cluster, 3, trade, "--firm", "firm01")
	_, results := submitConditions(t, cluster, 1, trade, "--firm", "firm00")
	expectStatuses(t, results, "insufficient_funds")
	expectText(t, results[0]["detail"], "stays open", "group list")
}

func TestStatementShowsTheShortfallInsideANetGroup(t *testing.T) {
	options := devnettest.NewInitOptions(t, 4)
	options.Overrides = append(options.Overrides, "index.statements=true")
	cluster := devnettest.Start(t, options)
	submitConditions(t, cluster, 0, "101,201,1000005,USD,a,g,,,yes,\n201,101,1000004,USD,b,g,,,yes,\n")
	expectText(t, devnettest.Run(t, 0, "account", "statement", "101", "--devnet", cluster.Directory, "--json").Stdout,
		`"balance":"-5.00"`, `"closing_balance":"999999.00"`)
}
