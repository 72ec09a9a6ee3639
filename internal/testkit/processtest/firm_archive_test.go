package processtest

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
)

func (c *consortium) waitForPrunedHeight(nodeIndex, height int) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprintf("node %d has pruned height %d", nodeIndex, height), func() bool {
		_, metrics := fetchOperatorPage(c.Nodes[nodeIndex], "/metrics")
		_, rest, _ := strings.Cut(metrics, "\nzuvaro_pruned_height ")
		var prunedHeight int
		_, err := fmt.Sscan(rest, &prunedHeight)
		return err == nil && prunedHeight >= height
	})
}

func TestLostArchiveOfAFirmIsRepairedFromAnotherFirm(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a cluster through pruning and two restarts")
	}
	archives, options := t.TempDir(), devnettest.NewInitOptions(t, 4)
	options.Validators[1].Firm = "firm00" // v000 writes that firm's archive, and v001 reads it.
	options.Parameters.BlockIntervalMs, options.Parameters.EpochLength, options.Parameters.ReferenceWindow = 100, 16, 40
	options.Archive = devnet.ArchiveOptions{Location: archives, RetainHeights: 40}
	options.Archive.ShortenEvidenceAge(&options.Parameters)
	c := &consortium{Devnet: devnettest.Start(t, options), t: t}
	payments := writeTemporaryFile(t, "payment.csv", paymentHeader+"101,201,1.00,USD,INV-1,\n")
	c.runOnline(0, "transfer submit %s", payments)
	paid := getAccount(t, c.Directory, "101")
	for nodeIndex := range c.Nodes {
		c.waitForPrunedHeight(nodeIndex, paid.Height)
	}

	lost := filepath.Join(archives, "firm00")
	c.stopNodes("v000", "v001")
	requireNoError(t, os.RemoveAll(lost))
	c.startNodes("v000", "v001")
	for nodeIndex := range 2 {
		c.waitForOperatorPage(nodeIndex, "/readyz", http.StatusServiceUnavailable, "heights 1 to")
	}
	expectText(t, runCommand(t, 0, "archive repair --genesis %s --from %s --from %s %s", c.getGenesisPath(),
		filepath.Join(archives, "absent"), filepath.Join(archives, "firm02"), lost), "repaired: heights 1 to")
	expectText(t, runCommand(t, 0, "archive verify --genesis %s %s", c.getGenesisPath(), lost), "valid: heights 1 to")

	// The wiped node finds this segment missing, and the writer then fetches it from the other firms.
	segments, _ := filepath.Glob(filepath.Join(lost, "segments", "*"))
	c.waitForOperatorPage(0, "/readyz", http.StatusOK, "ok")
	requireNoError(t, os.Remove(segments[0]))
	c.stopNodes("v001")
	requireNoError(t, c.Wipe("v001"))
	c.startNodes("v001")
	c.waitForPrunedHeight(1, paid.Height)
	for nodeIndex := range 2 {
		c.waitForOperatorPage(nodeIndex, "/readyz", http.StatusOK, "ok")
		receipts := t.TempDir()
		runCommand(t, 0, "transfer submit %s --receipts %s --config %s", payments, receipts, c.writeFirmConfig("firm00", c.getGenesisPath(), c.Nodes[nodeIndex:nodeIndex+1]))
		paths, _ := filepath.Glob(filepath.Join(receipts, "*.json"))
		if balance := getAccount(t, c.Directory, "101").Balance; len(paths) != 1 || balance != paid.Balance {
			t.Fatalf("the rerun through node %d gave the receipts %v and the balance %v, expected one and %v", nodeIndex, paths, balance, paid.Balance)
		}
		runCommand(t, 0, "verify --genesis %s %s", c.getGenesisPath(), paths[0])
	}
}
