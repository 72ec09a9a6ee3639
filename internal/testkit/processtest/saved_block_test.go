package processtest

import (
	"os"
	"path/filepath"
	"testing"
)

func TestCommandReportsAForkAgainstTheBlockOfAnEarlierRun(t *testing.T) {
	c := startConsortium(t)
	c.settlePayment("5.00")
	waitForHeights(t, c.Devnet, 2)
	c.stopNodes(c.ListNames("")...)
	restoreSecond, restoreThird := c.prepareRollback("v002"), c.prepareRollback("v003")
	payments := writeTemporaryFile(t, "payment.csv", paymentHeader+"101,201,100.00,USD,INV-1,\n")
	c.startNodes("v000", "v002", "v003")
	receiptsDirectory, setPath := t.TempDir(), filepath.Join(t.TempDir(), "day.receipts")
	c.runOnline(0, "transfer submit %s --receipts %s --receipt-set %s", payments, receiptsDirectory, setPath)
	firstHeight := getAccount(t, c.Directory, "101").Height
	c.stopNodes(c.ListNames("")...)

	statePath, firstStatePath := filepath.Join(c.Directory, "state"), filepath.Join(c.Directory, "first-state")
	requireNoError(t, os.Rename(statePath, firstStatePath))
	restoreSecond()
	restoreThird()
	c.startNodes("v001", "v002", "v003")
	waitUntil(t, "the second branch is longer", func() bool { return getAccount(t, c.Directory, "101").Height > firstHeight+1 })
	requireNoError(t, os.RemoveAll(statePath))
	requireNoError(t, os.Rename(firstStatePath, statePath))

	expectText(t, c.runOnline(1, "transfer submit %s", payments), "the chain has forked")
	evidencePaths, _ := filepath.Glob(filepath.Join(c.Directory, "forks", "*.json"))
	if len(evidencePaths) != 1 {
		t.Fatalf("got evidence files %v, expected one", evidencePaths)
	}
	expectText(t, runCommand(t, 0, "verify --genesis %s %s --json", c.getGenesisPath(), evidencePaths[0]), `"is_fork": true`)

	// Without the state directory, the receipts of the first run show its branch.
	for flag, path := range map[string]string{"--receipts": receiptsDirectory, "--receipt-set": setPath} {
		requireNoError(t, os.RemoveAll(statePath))
		expectText(t, c.runOnline(1, "transfer submit %s "+flag+" %s", payments, path), "the chain has forked")
	}
}
