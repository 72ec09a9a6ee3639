package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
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
	for pair, isFork := range map[string]bool{"culprits_named/receipts-after-amnesia": true, "no_conflict/commits-of-one-chain": false} {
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
		reportsFork := strings.Contains(output.String(), `FORK: "first.json" and "second.json"`)
		if !strings.Contains(output.String(), "Verdict valid: 2") || reportsFork != isFork || (exitCode == 1) != isFork {
			t.Errorf("%s: exit code %d with %q, expected two valid files and a fork: %v", pair, exitCode, output.String(), isFork)
		}
	}
}
