package processtest

import (
	"path/filepath"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestCheckpointVerifiesReceiptsOfEarlierEpochs(t *testing.T) {
	options := devnettest.NewInitOptions(t, 4)
	options.Parameters.EpochLength = types.MinEpochLength
	cluster, receipts, directory := devnettest.Start(t, options), t.TempDir(), t.TempDir()
	setPath, results, checkpoint := filepath.Join(directory, "day.receipts"), filepath.Join(directory, "results.csv"), filepath.Join(directory, "checkpoint.json")
	devnettest.Run(t, 0, "transfer", "submit", writeCentPayments(t, 3), "--devnet", cluster.Directory, "--out", results, "--receipts", receipts, "--receipt-set", setPath)
	waitForHeights(t, cluster, 3*int(types.MinEpochLength))
	receiptPath := readRows(t, results)[0]["receipt"]

	devnettest.Run(t, 0, "checkpoint", "export", "--devnet", cluster.Directory, "--out", checkpoint)
	expectText(t, devnettest.Run(t, 1, "verify", "--genesis", checkpoint, receiptPath).Stdout, "untrusted", "zuvaro checkpoint extend")
	expectText(t, devnettest.Run(t, 2, "checkpoint", "extend", checkpoint, results, "--devnet", cluster.Directory).Stderr, "results.csv", "not a JSON proof")
	for _, arguments := range [][]string{{"extend", checkpoint, receipts}, {"export", "--out", checkpoint, setPath}} {
		devnettest.Run(t, 0, append(append([]string{"checkpoint"}, arguments...), "--devnet", cluster.Directory)...)
		for _, path := range []string{receiptPath, setPath, receipts} {
			expectText(t, devnettest.Run(t, 0, "verify", "--genesis", checkpoint, path).Stdout, "settled", "the history of the checkpoint")
		}
	}
}
