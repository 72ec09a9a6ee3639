package processtest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
)

// writeCentPayments writes rowCount payments of 0.01 to account 401, from three firms, with some groups.
func writeCentPayments(t *testing.T, rowCount int) string {
	t.Helper()
	var file strings.Builder
	file.WriteString(paymentHeader)
	for index := range rowCount {
		group := ""
		if index%100 < 3 {
			group = fmt.Sprint("g", index/100)
		}
		fmt.Fprintf(&file, "%d01,401,0.01,USD,ref-%d,%s\n", index%3+1, index, group)
	}
	return writeTemporaryFile(t, "payments.csv", file.String()+"\n")
}

func TestOneFileSubmittedRepeatedlyPaysOnce(t *testing.T) {
	options := devnettest.NewInitOptions(t, 4)
	options.Parameters.ReferenceWindow = 10
	cluster, payments, outputDirectory := devnettest.Start(t, options), writeCentPayments(t, 2000), t.TempDir()
	submit := func(name string) {
		devnettest.Run(t, 0, "transfer", "submit", payments, "--devnet", cluster.Directory, "--out", filepath.Join(outputDirectory, name))
	}
	var submissions sync.WaitGroup
	submissions.Go(func() { submit("first.csv") })
	submissions.Go(func() { submit("concurrent.csv") })
	submissions.Wait()
	waitForHeights(t, cluster, int(options.Parameters.ReferenceWindow)+2)
	devnettest.Restart(t, cluster, cluster.ListNames("")...)
	submit("late.csv")

	expectBalance(t, cluster.Directory, "401", "1000020.00")
	first := readRows(t, filepath.Join(outputDirectory, "first.csv"))
	for _, name := range []string{"concurrent.csv", "late.csv"} {
		for index, row := range readRows(t, filepath.Join(outputDirectory, name)) {
			if row["height"] != first[index]["height"] || row["index"] != first[index]["index"] || (name == "late.csv" && row["repeat"] != "true") {
				t.Fatalf("%s has %v, but the first submission has %v", name, row, first[index])
			}
		}
	}
}

func TestRerunAfterACrashPaysOnce(t *testing.T) {
	cluster, payments := devnettest.Start(t, devnettest.NewInitOptions(t, 4)), writeCentPayments(t, 20_000)
	crashing := devnettest.NewCommand(t, "transfer", "submit", payments, "--devnet", cluster.Directory)
	requireNoError(t, crashing.Start())
	waitUntil(t, "a batch has been submitted", func() bool {
		for _, node := range cluster.Nodes {
			if _, metrics := fetchOperatorPage(node, "/metrics"); !strings.Contains(metrics, "\nzuvaro_mempool_pending_batches 0\n") ||
				!strings.Contains(metrics, "\nzuvaro_outcomes_total 0\n") {
				return true
			}
		}
		return false
	})
	_ = crashing.Process.Kill()
	_ = crashing.Wait()
	devnettest.Run(t, 0, "transfer", "submit", payments, "--devnet", cluster.Directory)
	expectBalance(t, cluster.Directory, "401", "1000200.00")
}

func TestSubmitRefusesOrReportsEveryRow(t *testing.T) {
	cluster := devnettest.Start(t, devnettest.NewInitOptions(t, 4))
	submit := func(expectedExitCode int, rows string, arguments ...string) devnettest.Output {
		t.Helper()
		path := writeTemporaryFile(t, "payments.csv", paymentHeader+rows)
		return devnettest.Run(t, expectedExitCode, append([]string{"transfer", "submit", path, "--devnet", cluster.Directory}, arguments...)...)
	}
	expectText(t, submit(2, "101,201,1,USD,a,\n101,201,-1,USD,b,\n").Stderr, "line 3", "negative", "nothing was sent")
	expectText(t, submit(2, "101,201,1,USD,a,\n102,201,1,USD,a,\n").Stderr, "line 3", "repeated from line 2")
	expectText(t, submit(2, "101,201,1,USD,a,\n", "--out", filepath.Join(writeTemporaryFile(t, "file", ""), "results.csv")).Stderr, "not a directory")
	expectText(t, submit(0, "101,201,92233720368547758.07,USD,a,\n101,201,92233720368547758.07,usd,b,\n101,201,1,USD,c,\n", "--dry-run").Stdout,
		"184467440737095517.14", "Nothing was sent")
	payments := writeTemporaryFile(t, "payments.csv", paymentHeader+"101,201,1,USD,a,\n")
	devnettest.Run(t, 2, "transfer", "submit", payments, "--devnet", cluster.Directory, "--out", payments)
	expectBalance(t, cluster.Directory, "101", "1000000.00")

	results, receipts := filepath.Join(t.TempDir(), "absent", "results.csv"), t.TempDir()
	submit(1, "101,201,1,USD,=1+1,\n301,201,1,USD,=1+1,\n101,999,1,USD,c,\n101,203,1,USD,d,\n101,201,1,USD,e,g\n201,101,5000000,USD,f,g\n\n",
		"--out", results, "--receipts", receipts)
	rows := readRows(t, results)
	for index, expected := range []string{"settled", "settled", "unknown_account", "asset_mismatch", "group_failed", "insufficient_funds"} {
		if _, err := os.Stat(rows[index]["receipt"]); rows[index]["status"] != expected || err != nil {
			t.Errorf("row %v: expected the status %s and a receipt: %v", rows[index], expected, err)
		}
	}
	if rows[0]["reference"] != "'=1+1" {
		t.Errorf("the exported reference %q can run as a formula", rows[0]["reference"])
	}
	// A receipt file that cannot be written is reported, and every row still gets its result.
	requireNoError(t, os.Remove(rows[0]["receipt"]))
	requireNoError(t, os.Mkdir(rows[0]["receipt"], 0o700))
	output := submit(1, "101,201,1,USD,=1+1,\n301,201,1,USD,=1+1,\n", "--receipts", receipts)
	expectText(t, output.Stderr+output.Stdout, "is a directory", "Run the same command again", "2 of 2 rows were executed")
	expectText(t, submit(1, "101,201,2,USD,=1+1,\n").Stdout, "refused", "different amount")
	expectBalance(t, cluster.Directory, "201", "1000002.00")
	expectText(t, devnettest.Run(t, 1, "account", "get", "999", "--devnet", cluster.Directory).Stderr, "does not exist")
}

func TestRowIsNotSentBeforeItsOffset(t *testing.T) {
	const offset = 2 * time.Second
	cluster := devnettest.Start(t, devnettest.NewInitOptions(t, 1))
	rows := fmt.Sprintf("debit_account,credit_account,amount,asset,reference,offset_ms\n101,102,1,USD,a,%d\n", offset.Milliseconds())
	startTime := time.Now()
	devnettest.Run(t, 0, "transfer", "submit", writeTemporaryFile(t, "payments.csv", rows), "--devnet", cluster.Directory)
	if elapsed := time.Since(startTime); elapsed < offset {
		t.Errorf("the row settled after %v, expected at least %v", elapsed, offset)
	}
}
