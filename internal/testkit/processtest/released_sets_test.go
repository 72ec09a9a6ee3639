package processtest

import (
	"path/filepath"
	"testing"
)

func TestReceiptSetAndCheckpointOfARelease(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(fixturesDirectory, "0.3.0")
	for _, anchor := range []string{"home/genesis.json", "checkpoint.json"} {
		output := runCommand(t, 0, "receipt export %s --genesis %s --reference single --out %s",
			filepath.Join(directory, "day.receipts"), filepath.Join(directory, anchor), filepath.Join(t.TempDir(), "receipt.json"))
		expectText(t, output, "12.50 USD")
	}
}
