package processtest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
)

func TestReceiptSetVerifiesAndExportsEachRow(t *testing.T) {
	cluster, directory := devnettest.Start(t, devnettest.NewInitOptions(t, 4)), t.TempDir()
	setPath, genesis, payments := filepath.Join(directory, "day.receipts"), filepath.Join(cluster.Directory, "genesis.json"), writeCentPayments(t, 300)
	submit := func(expectedExitCode int, path, setPath string) devnettest.Output {
		return devnettest.Run(t, expectedExitCode, "transfer", "submit", path, "--devnet", cluster.Directory, "--receipt-set", setPath)
	}
	expectText(t, submit(2, payments, payments).Stderr, "another file than a receipt set")
	requireNoError(t, os.WriteFile(setPath, nil, 0o600))
	// Neither a rerun nor another payment file removes or repeats a receipt.
	for _, path := range []string{payments, writeTemporaryFile(t, "more.csv", paymentHeader+"201,401,1,USD,ref-0,\n"), payments} {
		submit(0, path, setPath)
	}
	expectText(t, devnettest.Run(t, 0, "verify", "--genesis", genesis, setPath).Stdout, "Status settled: 301", "Settled: 4.00 USD")

	export := func(expectedExitCode int, reference string) devnettest.Output {
		return devnettest.Run(t, expectedExitCode, "receipt", "export", setPath, "--genesis", genesis, "--reference", reference, "--out", filepath.Join(directory, "one.json"))
	}
	expectText(t, export(1, "ref-0").Stderr, "2 rows have the reference", "--height")
	expectText(t, export(1, "absent").Stderr, "no such receipt")
	expectText(t, export(0, "ref-250").Stdout, "ref-250")
	expectText(t, export(0, " ref-250 ").Stdout, "ref-250") // As a payment file may spell it.
	expectText(t, devnettest.Run(t, 0, "verify", "--genesis", genesis, directory).Stdout, "Files: 2", "Status settled: 301", "is a copy of")
}
