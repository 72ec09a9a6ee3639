package processtest

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/blocksync"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
)

const rowsPerPaymentFile = 100

// writeNumberedFile returns the path of a new file that pays 1.00 in all from account 101 to account 201.
func writeNumberedFile(directory string, fileIndex int) (string, error) {
	content := []byte(paymentHeader)
	for row := range rowsPerPaymentFile {
		content = fmt.Appendf(content, "101,201,0.01,USD,file%d-row%d,\n", fileIndex, row)
	}
	path := filepath.Join(directory, fmt.Sprintf("%d.csv", fileIndex))
	return path, os.WriteFile(path, content, 0o600)
}

func (c *consortium) readMetric(nodeIndex int, name string) float64 {
	_, metrics := fetchOperatorPage(c.Nodes[nodeIndex], "/metrics")
	return chaintest.Must(strconv.ParseFloat(findText(c.t, `\n`+name+` (\S+)\n`, metrics), 64))
}

// The last two validators come back without an archive, so they must copy all that the others have pruned.
func TestRunbookReplaceEveryDiskUnderLoad(t *testing.T) {
	if testing.Short() {
		t.Skip("replaces four disks after a state sync each")
	}
	const archivingCount = 2
	options := devnettest.NewInitOptions(t, 4)
	options.Parameters.BlockIntervalMs, options.Parameters.EpochLength, options.Parameters.ReferenceWindow = 20, 50, 200
	options.Archive = devnet.ArchiveOptions{Location: t.TempDir(), RetainHeights: 40}
	options.Archive.ShortenEvidenceAge(&options.Parameters)
	c, directory := &consortium{Devnet: devnettest.Start(t, options), t: t}, t.TempDir()

	var paths []string
	var load errgroup.Group
	loadContext, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	load.Go(func() error {
		for loadContext.Err() == nil {
			path, err := writeNumberedFile(directory, len(paths))
			if paths = append(paths, path); err != nil {
				return err
			}
			if output, err := devnettest.NewCommand(t, "transfer", "submit", path, "--devnet", c.Directory, "--out", path+".results").CombinedOutput(); err != nil {
				return fmt.Errorf("%s: %w\n%s", path, err, output)
			}
		}
		return nil
	})
	c.waitForMetricAbove("zuvaro_pruned_height", blocksync.DefaultStateSyncLag)
	for index, node := range c.Nodes {
		requireNoError(t, c.Kill(t.Context(), node.Name))
		if requireNoError(t, c.Wipe(node.Name)); index >= archivingCount {
			editConfig(t, c.GetHomeDirectory(node.Name), `archive.location=""`, "archive.retain_heights=0", `archive.writer=""`)
		}
		requireNoError(t, c.Start(t.Context(), node.Name))
		for _, path := range []string{"/readyz/voting", "/readyz/references", "/readyz/history", "/readyz"} {
			c.waitForOperatorPage(index, path, http.StatusOK, "ok")
		}
	}
	stopLoad()
	requireNoError(t, load.Wait())

	for index, node := range c.Nodes {
		node.Firm = "firm00" // The client then believes this node alone.
		configPath := c.writeFirmConfig("firm00", c.getGenesisPath(), []devnet.Node{node})
		if isPruned := c.readMetric(index, "zuvaro_pruned_height") > 0; isPruned != (index < archivingCount) {
			t.Errorf("isPruned is %t for validator %d", isPruned, index)
		}
		// The first file is older than every disk, and the middle one was paid while a disk was missing.
		for _, path := range []string{paths[0], paths[len(paths)/2]} {
			receipts, results := t.TempDir(), filepath.Join(t.TempDir(), "results.csv")
			runCommand(t, 0, "transfer submit %s --config %s --receipts %s --out %s", path, configPath, receipts, results)
			if actual, expected := listPositions(t, results), listPositions(t, path+".results"); actual != expected {
				t.Fatalf("validator %d has the outcomes\n%s\nexpected\n%s", index, actual, expected)
			}
			if receiptCount := len(chaintest.Must(os.ReadDir(receipts))); receiptCount != rowsPerPaymentFile {
				t.Fatalf("validator %d has served %d receipts, expected %d", index, receiptCount, rowsPerPaymentFile)
			}
		}
	}
	expectBalance(t, c.Directory, "201", fmt.Sprintf("%d.00", 1_000_000+len(paths)))
}

func listPositions(t *testing.T, resultsPath string) string {
	var positions []string
	for _, row := range readRows(t, resultsPath) {
		positions = append(positions, row["status"]+" "+row["height"]+"/"+row["index"])
	}
	return strings.Join(positions, ", ")
}
