package processtest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
)

func expectFileContent(t *testing.T, path, expected string) {
	t.Helper()
	if actual, err := os.ReadFile(path); err != nil || string(actual) != expected {
		t.Errorf("%s has %.80q and the error %v, expected %.80q", path, actual, err, expected)
	}
}

func TestOutputsReplaceOnlyTheirEarlierVersion(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnettest.NewInitOptions(t, 4))
	run := func(exitCode int, arguments ...string) devnettest.Output {
		t.Helper()
		return devnettest.Run(t, exitCode, append(arguments, "--devnet", cluster.Directory)...)
	}
	directory, genesisPath := t.TempDir(), filepath.Join(cluster.Directory, "genesis.json")
	keyPath, setPath := filepath.Join(cluster.Directory, "keys", "firm00.key"), filepath.Join(directory, "day.receipts")
	payments := writeTemporaryFile(t, "payments.csv", paymentHeader+"101,201,1.00,USD,OUT-1,\n101,201,2.00,USD,OUT-2,\n")
	otherReceiptPath, proposalPath := filepath.Join(directory, "other.json"), filepath.Join(directory, "proposal.json")
	run(0, "transfer", "submit", payments, "--receipt-set", setPath)
	run(0, "transfer", "get", "--firm", "firm00", "--reference", "OUT-2", "--receipt", otherReceiptPath)
	devnettest.Run(t, 0, "governance", "propose", "--genesis", genesisPath, "--title", "t", "--set-parameter", "block_interval_ms=400", "--out", proposalPath)

	unpaid := writeTemporaryFile(t, "unpaid.csv", paymentHeader+"101,201,1.00,USD,OUT-3,\n")
	commands := [][]string{
		{"transfer", "submit", unpaid, "--devnet", cluster.Directory, "--out"},
		{"account", "open", "9001=USD", "--firm", "firm00", "--reference", "OUT-4", "--devnet", cluster.Directory, "--receipt"},
		{"transfer", "get", "--firm", "firm00", "--reference", "OUT-1", "--devnet", cluster.Directory, "--receipt"},
		{"checkpoint", "export", "--devnet", cluster.Directory, "--out"},
		{"receipt", "export", setPath, "--genesis", genesisPath, "--reference", "OUT-1", "--out"},
		{"governance", "sign", proposalPath, "--firm", "firm00", "--key", keyPath, "--out"},
	}
	for _, sourcePath := range []string{keyPath, genesisPath, payments, otherReceiptPath} {
		content, err := os.ReadFile(sourcePath)
		requireNoError(t, err)
		path := writeTemporaryFile(t, "output", string(content))
		for _, command := range append(commands, []string{"account", "get", "101", "--devnet", cluster.Directory, "--proof"}) {
			expectText(t, devnettest.Run(t, 2, append(command, path)...).Stderr, "has other content")
			expectFileContent(t, path, string(content))
		}
	}
	run(1, "transfer", "get", "--firm", "firm00", "--reference", "OUT-3")
	run(1, "account", "get", "9001")
	log, err := os.OpenFile(writeTemporaryFile(t, "job.log", "earlier line\n"), os.O_WRONLY|os.O_APPEND, 0)
	requireNoError(t, err)
	logged := devnettest.NewCommand(t, append(commands[0], "/dev/stdout")...)
	logged.Stdout = log
	requireNoError(t, errors.Join(logged.Run(), log.Close()))
	content, err := os.ReadFile(log.Name())
	requireNoError(t, err)
	expectText(t, string(content), "earlier line\n", ",OUT-3,")
	for _, command := range commands {
		path := filepath.Join(t.TempDir(), "output")
		for range 2 {
			devnettest.Run(t, 0, append(command, path)...)
		}
	}
}

func TestRunReplacesTheResultsThatAnOverlappingRunHasWritten(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnettest.NewInitOptions(t, 1))
	resultsPath := filepath.Join(t.TempDir(), "results.csv")
	delayed := writeTemporaryFile(t, "delayed.csv", "debit_account,credit_account,amount,asset,reference,offset_ms\n101,101,0.01,USD,DELAYED,3600000\n")
	firstRun := devnettest.NewCommand(t, "transfer", "submit", delayed, "--devnet", cluster.Directory, "--out", resultsPath)
	requireNoError(t, firstRun.Start())
	exit := make(chan error, 1)
	go func() { exit <- firstRun.Wait() }()
	for _, err := os.Stat(resultsPath); err != nil && len(exit) == 0; _, err = os.Stat(resultsPath) {
		time.Sleep(10 * time.Millisecond)
	}
	var text strings.Builder
	for row := range 20 {
		fmt.Fprintf(&text, "101,101,0.01,USD,ROW-%d,\n", row)
	}
	devnettest.Run(t, 0, "transfer", "submit", writeTemporaryFile(t, "payments.csv", paymentHeader+text.String()), "--devnet", cluster.Directory, "--out", resultsPath)
	requireNoError(t, firstRun.Process.Signal(os.Interrupt))
	if <-exit == nil {
		t.Error("the interrupted run has exit status 0")
	}
	content, err := os.ReadFile(resultsPath)
	requireNoError(t, err)
	if strings.Count(string(content), "\n") != 2 || !strings.Contains(string(content), "DELAYED") {
		t.Errorf("the results are %q, expected only the header and the row of the run that ended last", content)
	}
}

func TestOverlappingRunsKeepEveryReceiptOfASet(t *testing.T) {
	t.Parallel()
	const runCount, rowCount = 6, 200
	cluster := devnettest.Start(t, devnettest.NewInitOptions(t, 4))
	setPath := filepath.Join(t.TempDir(), "day.receipts")
	var runs sync.WaitGroup
	for runIndex := range runCount {
		var text strings.Builder
		for row := range rowCount {
			fmt.Fprintf(&text, "101,201,0.01,USD,SET-%d-%d,\n", runIndex, row)
		}
		payments := writeTemporaryFile(t, "payments.csv", paymentHeader+text.String())
		runs.Go(func() {
			devnettest.Run(t, 0, "transfer", "submit", payments, "--devnet", cluster.Directory, "--receipt-set", setPath)
		})
	}
	runs.Wait()
	for runIndex := range runCount {
		devnettest.Run(t, 0, "receipt", "export", setPath, "--genesis", filepath.Join(cluster.Directory, "genesis.json"), "--reference", fmt.Sprintf("SET-%d-0", runIndex))
	}

	// A set that cannot take the receipts is refused before the payment.
	content, err := os.ReadFile(setPath)
	requireNoError(t, err)
	otherChain := devnettest.Start(t, devnettest.NewInitOptions(t, 1))
	payments := writeTemporaryFile(t, "payments.csv", paymentHeader+"101,101,0.01,USD,SET-LAST,\n")
	for directory, path := range map[string]string{
		cluster.Directory: writeTemporaryFile(t, "cut.receipts", string(content[:len(content)/2])), otherChain.Directory: setPath,
	} {
		expectText(t, devnettest.Run(t, 2, "transfer", "submit", payments, "--devnet", directory, "--receipt-set", path).Stderr, "receipt set")
		devnettest.Run(t, 1, "transfer", "get", "--firm", "firm00", "--reference", "SET-LAST", "--devnet", directory)
	}
}

func TestSetWithADamagedCertificateIsRefusedBeforeThePayment(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnettest.NewInitOptions(t, 1))
	setPath := filepath.Join(t.TempDir(), "day.receipts")
	submitRow := func(expectedExitCode int, reference string) string {
		payments := writeTemporaryFile(t, "payments.csv", paymentHeader+"101,101,0.01,USD,"+reference+",\n")
		return devnettest.Run(t, expectedExitCode, "transfer", "submit", payments, "--devnet", cluster.Directory, "--receipt-set", setPath).Stderr
	}
	submitRow(0, "SET-1")
	content, err := os.ReadFile(setPath)
	requireNoError(t, err)
	damaged := regexp.MustCompile(`("state_root": ?")[0-9a-f]{16}`).ReplaceAll(content, []byte("${1}0123456789abcdef"))
	requireNoError(t, os.WriteFile(setPath, damaged, 0o600))
	expectText(t, submitRow(2, "SET-2"), "choose another name")
	devnettest.Run(t, 1, "transfer", "get", "--firm", "firm00", "--reference", "SET-2", "--devnet", cluster.Directory)
}

func TestReceiptsDirectoryKeepsAnotherProofOfThePosition(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnettest.NewInitOptions(t, 4))
	payments := writeTemporaryFile(t, "payments.csv", paymentHeader+"101,201,1.00,USD,DIR-1,\n")
	receiptsDirectory, resultsPath := t.TempDir(), filepath.Join(t.TempDir(), "results.csv")
	submit := func() (receiptPath string) {
		devnettest.Run(t, 0, "transfer", "submit", payments, "--devnet", cluster.Directory, "--receipts", receiptsDirectory, "--out", resultsPath)
		receiptPath = readRows(t, resultsPath)[0]["receipt"]
		devnettest.Run(t, 0, "verify", "--genesis", filepath.Join(cluster.Directory, "genesis.json"), receiptPath)
		return receiptPath
	}
	firstPath := submit()
	requireNoError(t, os.Truncate(firstPath, 100))
	if path := submit(); path != firstPath {
		t.Errorf("a torn receipt was written again as %s, expected %s", path, firstPath)
	}
	otherReceipt, err := os.ReadFile("../../../vectors/evidence/payments/first-leg-at-4.json")
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(firstPath, otherReceipt, 0o600))
	if path := submit(); path == firstPath || submit() != path {
		t.Errorf("the receipt was written as %s, expected one other name than %s", path, firstPath)
	}
	expectFileContent(t, firstPath, string(otherReceipt))
}
