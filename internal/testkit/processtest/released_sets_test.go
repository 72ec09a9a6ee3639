package processtest

import (
	"path/filepath"
	"testing"
)

func TestReceiptSetAndCheckpointOfARelease(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(fixturesDirectory, "0.3.0")
	exportReceipt := func(expectedExitCode int, anchor string) string {
		return runCommand(t, expectedExitCode, "receipt export %s --genesis %s --reference single --out %s",
			filepath.Join(directory, "day.receipts"), filepath.Join(directory, anchor), filepath.Join(t.TempDir(), "receipt.json"))
	}
	expectText(t, exportReceipt(0, "home/genesis.json"), "12.50 USD")
	// Nothing ties the checkpoint of that release to its chain id.
	expectText(t, exportReceipt(2, "checkpoint.json"), "export it again")
}
