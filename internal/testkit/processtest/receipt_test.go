package processtest

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/cli"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// jsonTokenPattern matches a JSON key with its colon, a string or a number.
var jsonTokenPattern = regexp.MustCompile(`"[^"]*":|"[^"]+"|\d+`)

func TestReceiptVerifiesOfflineAcrossEpochsUnlessAltered(t *testing.T) {
	options := devnettest.NewInitOptions(t, 4)
	options.Parameters.EpochLength = types.MinEpochLength
	cluster, results := devnettest.Start(t, options), filepath.Join(t.TempDir(), "results.csv")
	waitForHeights(t, cluster, 3*int(types.MinEpochLength))
	checkpoint := filepath.Join(t.TempDir(), "checkpoint.json")
	expectText(t, devnettest.Run(t, 0, "checkpoint", "export", "--devnet", cluster.Directory, "--out", checkpoint).Stdout, "with 4 validators")
	payments := writeTemporaryFile(t, "payments.csv", paymentHeader+"101,201,12.50,USD,invoice-1,\n101,301,7,USD,invoice-2,\n")
	devnettest.Run(t, 0, "transfer", "submit", payments, "--devnet", cluster.Directory, "--out", results, "--receipts", t.TempDir())
	requireNoError(t, cluster.Close())

	genesis, receiptPath := filepath.Join(cluster.Directory, devnet.GenesisFileName), readRows(t, results)[0]["receipt"]
	expectText(t, devnettest.Run(t, 0, "verify", "--genesis", genesis, receiptPath, "--json").Stdout, `"verdict": "valid"`, "invoice-1")
	devnettest.Run(t, 0, "verify", "--genesis", checkpoint, receiptPath)
	receipt, err := os.ReadFile(receiptPath)
	requireNoError(t, err)
	if file, err := verify.DecodeProofFile(receipt); err != nil || len(file.EpochProofs) != 1 || file.EpochProofs[0].Header.Context.Height < types.Height(2*types.MinEpochLength) {
		t.Fatalf("the receipt does not skip two epochs with one proof (error %v):\n%s", err, receipt)
	}
	if bytes.Contains(receipt, []byte("invoice-2")) {
		t.Error("the receipt reveals another transfer")
	}

	alteredPath, alteredCount := filepath.Join(t.TempDir(), "altered.json"), 0
	for _, span := range jsonTokenPattern.FindAllIndex(receipt, -1) {
		token := receipt[span[0]:span[1]]
		if bytes.HasSuffix(token, []byte(":")) {
			continue
		}
		altered, last := slices.Clone(receipt), span[0]+len(bytes.TrimSuffix(token, []byte(`"`)))-1
		altered[last] = map[bool]byte{true: '2', false: '1'}[receipt[last] == '1']
		requireNoError(t, os.WriteFile(alteredPath, altered, 0o600))
		if exitCode := cli.Run(t.Context(), []string{"verify", "--genesis", genesis, alteredPath}, io.Discard, io.Discard); exitCode != 1 {
			t.Errorf("exit code %d after altering the end of %s", exitCode, receipt[max(0, span[0]-60):span[1]])
		}
		alteredCount++
	}
	t.Logf("altered %d values", alteredCount)

	otherDirectory := t.TempDir()
	requireNoError(t, devnet.Init(otherDirectory, options))
	devnettest.Run(t, 1, "verify", "--genesis", filepath.Join(otherDirectory, devnet.GenesisFileName), receiptPath)
	devnettest.Run(t, 2, "verify", "--genesis", genesis, receiptPath+".absent")
}
