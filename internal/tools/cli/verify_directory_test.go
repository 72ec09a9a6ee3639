package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
)

func TestVerifyDirectoryCountsStatusesAndNamesFailures(t *testing.T) {
	const vectorDirectory = "../../../vectors/proofs"
	directory := t.TempDir()
	addVector := func(name string) {
		data, err := os.ReadFile(filepath.Join(vectorDirectory, name))
		if err == nil {
			err = os.WriteFile(filepath.Join(directory, filepath.Base(name)), data, 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	expectReport := func(expectedExitCode int, expectedText string, flags ...string) {
		t.Helper()
		var output bytes.Buffer
		exitCode := Run(t.Context(), append([]string{"verify", "--genesis", vectorDirectory + "/genesis.json", directory}, flags...), &output, &output)
		if exitCode != expectedExitCode || !strings.Contains(output.String(), expectedText) {
			t.Errorf("exit code %d with %q, expected %d with %q", exitCode, output.String(), expectedExitCode, expectedText)
		}
	}
	expectReport(exitUsage, "has no .json file")
	addVector("valid/receipt-settled.json")
	addVector("valid/receipt-insufficient-funds.json")
	expectReport(0, "Files: 2\nVerdict valid: 2\nStatus insufficient_funds: 1\nStatus settled: 1\n")
	addVector("invalid/receipt-altered-amount.json")
	expectReport(1, "Status settled: 1\n\"receipt-altered-amount.json\" is invalid")
	expectReport(1, `"file": "receipt-altered-amount.json"`, "--json")
}

func TestVerifyDirectoryReportsAForkBetweenValidFiles(t *testing.T) {
	const vectorDirectory = "../../../vectors/evidence"
	for pair, isFork := range map[string]bool{"culprits_named/receipts-after-amnesia": true, "undetermined/commits-of-one-chain": false} {
		directory := t.TempDir()
		for _, suffix := range []string{".first.json", ".second.json"} {
			path, err := filepath.Abs(filepath.Join(vectorDirectory, pair+suffix))
			if err == nil {
				err = os.Symlink(path, filepath.Join(directory, suffix[1:]))
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		var output bytes.Buffer
		exitCode := Run(t.Context(), []string{"verify", "--genesis", vectorDirectory + "/genesis.json", directory}, &output, &output)
		reportsFork := strings.Contains(output.String(), `"first.json" and "second.json"`)
		if !strings.Contains(output.String(), "Verdict valid: 2") || reportsFork != isFork || (exitCode == 1) != isFork {
			t.Errorf("%s: exit code %d with %q, expected two valid files and a fork: %v", pair, exitCode, output.String(), isFork)
		}
	}
}

func TestVerifyReportsDoublePaymentsCopiesAndForksAcrossHeights(t *testing.T) {
	const vectorDirectory = "../../../vectors/evidence"
	for _, testCase := range []struct {
		names            []string
		isDirectory      bool
		expectedExitCode int
		expectedPattern  string
	}{
		{[]string{"paid-at-2", "paid-at-5"}, false, exitDoublePayment, `double_payment[^$]*reference "INV-1" of firm00[^$]*height 5, index 0\nFurther proof: +get a receipt of height 2 or a commit proof of height 3 .*\n$`},
		{[]string{"paid-at-2", "refused-at-4"}, false, 1, `undetermined[^$]*Further proof: .* source of the proof of height 4`},
		{[]string{"paid-at-2", "paid-at-5"}, true, 1, `DOUBLE PAYMENT: reference "INV-1" of firm00\n +"paid-at-2.json": 1.00 USD [^$]*Further proof`},
		{[]string{"paid-at-2", "paid-at-2-copy"}, true, 0, `Status settled: 1\n.* is a copy of .*\nSettled: 1.00 USD\nRests on: the genesis alone.*\n$`},
		{[]string{"paid-at-3", "other-branch-commit-at-4"}, true, 1, `FORK: the chain forked at or below height 3;.*\n  "paid-at-3.json" and "other-branch-commit-at-4.json" conflict at height 3 \(lunatic, 7 validators named\)`},
	} {
		directory := t.TempDir()
		paths := make([]string, len(testCase.names))
		for index, name := range testCase.names {
			paths[index] = filepath.Join(directory, name+".json")
			data, err := os.ReadFile(filepath.Join(vectorDirectory, "payments", name+".json"))
			if err == nil {
				err = os.WriteFile(paths[index], data, 0o600)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		if testCase.isDirectory {
			paths = []string{directory}
		}
		var output bytes.Buffer
		exitCode := Run(t.Context(), append([]string{"verify", "--genesis", vectorDirectory + "/genesis.json"}, paths...), &output, &output)
		if exitCode != testCase.expectedExitCode || !regexp.MustCompile(testCase.expectedPattern).Match(output.Bytes()) {
			t.Errorf("%v: exit code %d with %q, expected %d with %q", testCase.names, exitCode, output.String(), testCase.expectedExitCode, testCase.expectedPattern)
		}
	}
}

func TestVerifyAccountsForEveryFileAndLeg(t *testing.T) {
	const sets = "../../testkit/processtest/testdata/formats/0.3.0/"
	directory := t.TempDir()
	copyFile := func(source, name string) {
		chaintest.Must(0, os.WriteFile(filepath.Join(directory, name), chaintest.Must(os.ReadFile(source)), 0o600))
	}
	expectOutput := func(expectedExitCode int, expectedPattern string, arguments ...string) {
		t.Helper()
		var output bytes.Buffer
		exitCode := Run(t.Context(), append([]string{"verify", "--genesis"}, arguments...), &output, &output)
		if exitCode != expectedExitCode || !regexp.MustCompile("(?s)"+expectedPattern).MatchString(output.String()) {
			t.Errorf("%q: exit code %d with %q, expected %d with %q", arguments, exitCode, output.String(), expectedExitCode, expectedPattern)
		}
	}
	const payments, proofs = "../../../vectors/evidence/payments/", "../../../vectors/proofs/"
	copyFile(payments+"first-leg-at-4.json", "leg.receipt")
	copyFile(payments+"cycle-credit-at-6.json", "position")
	copyFile("verify.go", "notes.txt")
	chaintest.Must(0, os.Mkdir(filepath.Join(directory, "january"), 0o700))
	expectOutput(0, `Skipped 2 .*"january" "notes.txt".*Files: 2.*that no file has: 1\n.*positions of cycles: 1\n`, payments+"../genesis.json", directory)
	copyFile(sets+"day.receipts", "tuesday.set")
	expectOutput(1, `Files: 3.*"tuesday.set" is untrusted`, payments+"../genesis.json", directory)
	expectOutput(0, "Verdict valid: 2", sets+"home/genesis.json", sets+"day.receipts", filepath.Join(directory, "tuesday.set"))

	expectOutput(0, "settled", proofs+"genesis.json", proofs+"valid/receipt-settled.json")
	expectOutput(0, "applied", proofs+"genesis.json", proofs+"valid/receipt-action.json")
	expectOutput(exitOpen, "waiting", proofs+"genesis-4.json", proofs+"valid/receipt-waiting.json")
	expectOutput(exitUnsettled, "insufficient_funds", proofs+"genesis.json", proofs+"valid/receipt-insufficient-funds.json")
	expectOutput(exitDoublePayment, "double_payment", payments+"../genesis.json", payments+"paid-at-2.json", payments+"paid-at-5.json")
}

func TestAuditWithoutASettledReceiptDoesNotExitWithZero(t *testing.T) {
	const proofs = "../../../vectors/proofs/"
	for _, test := range []struct {
		genesisName      string
		receiptNames     []string
		expectedExitCode int
	}{
		{"genesis.json", []string{"receipt-insufficient-funds.json"}, exitUnsettled},
		{"genesis.json", []string{"receipt-insufficient-funds.json", "receipt-settled.json"}, 0},
		{"genesis.json", []string{"receipt-action.json"}, 0},
		{"genesis-4.json", []string{"receipt-waiting.json"}, exitOpen},
	} {
		directory := t.TempDir()
		for _, name := range test.receiptNames {
			chaintest.Must(0, os.WriteFile(filepath.Join(directory, name), chaintest.Must(os.ReadFile(proofs+"valid/"+name)), 0o600))
		}
		var output bytes.Buffer
		if exitCode := Run(t.Context(), []string{"verify", "--genesis", proofs + test.genesisName, directory}, &output, &output); exitCode != test.expectedExitCode {
			t.Errorf("%q: exit code %d with %q, expected %d", test.receiptNames, exitCode, output.String(), test.expectedExitCode)
		}
	}
}
