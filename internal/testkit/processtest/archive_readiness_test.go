package processtest

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
)

// createPrunedValidator returns a chain whose only validator is stopped and has pruned, and the directory of its archive.
func createPrunedValidator(t *testing.T) (c *consortium, archiveDirectory string) {
	archiveDirectory = filepath.Join(t.TempDir(), "archive")
	options := devnettest.NewInitOptions(t, 1)
	options.Parameters.BlockIntervalMs, options.Parameters.EpochLength, options.Parameters.ReferenceWindow = 20, 16, 40
	options.Parameters.EvidenceMaxAgeHeights, options.Parameters.EvidenceMaxAgeMs = 20, 500
	options.Overrides = []string{
		"consensus.snapshot_interval=10", "archive.location=" + archiveDirectory,
		"archive.segment_heights=10", "archive.snapshot_interval_heights=10", "archive.retain_heights=20",
	}
	c = &consortium{Devnet: devnettest.Start(t, options), t: t}
	c.waitForMetricAbove("zuvaro_pruned_height", 30)
	c.stopNodes("v000")
	return c, archiveDirectory
}

func (c *consortium) waitForMetricAbove(name string, bound int) {
	c.t.Helper()
	c.waitForOperatorPage(0, "/metrics", http.StatusOK, "\n"+name+" ")
	waitUntil(c.t, name+" has risen", func() bool {
		_, metrics := fetchOperatorPage(c.Nodes[0], "/metrics")
		_, rest, _ := strings.Cut(metrics, "\n"+name+" ")
		var value int
		_, err := fmt.Sscan(rest, &value)
		return err == nil && value > bound
	})
}

func TestPrunedNodeServesButIsNotReadyUntilItsArchiveAnswers(t *testing.T) {
	c, archiveDirectory := createPrunedValidator(t)
	// A symbolic link to itself makes every request fail, without saying that an object is missing.
	requireNoError(t, errors.Join(os.Rename(archiveDirectory, archiveDirectory+".volume"), os.Symlink(archiveDirectory, archiveDirectory)))
	requireNoError(t, c.Start(t.Context(), "v000"))
	c.waitForOperatorPage(0, "/servingz", http.StatusOK, "ok")
	c.waitForOperatorPage(0, "/livez", http.StatusOK, "ok")
	c.waitForOperatorPage(0, "/readyz", http.StatusServiceUnavailable, "waiting for the archive")
	expectText(t, c.runOnline(1, "status"), "ALARM: This node's archive has not answered")

	requireNoError(t, errors.Join(os.Remove(archiveDirectory), os.Rename(archiveDirectory+".volume", archiveDirectory)))
	c.waitForOperatorPage(0, "/readyz", http.StatusOK, "ok")
}

func TestRestoredNodeStartsNoArchiveUnderAnEmptyMountPoint(t *testing.T) {
	c, archiveDirectory := createPrunedValidator(t)
	requireNoError(t, c.Wipe("v000"))
	runCommand(t, 0, "archive restore --home %s", c.GetHomeDirectory("v000"))
	expectWaitForArchive(t, c, archiveDirectory)
}

func TestNodeWaitsForTheNewLocationOfARestoreThatFailed(t *testing.T) {
	c, archiveDirectory := createPrunedValidator(t)
	newDirectory := archiveDirectory + "2"
	requireNoError(t, os.Rename(archiveDirectory, newDirectory))
	editConfig(t, c.GetHomeDirectory("v000"), "archive.location="+newDirectory)
	for _, name := range []string{"epochs", "segments"} {
		requireNoError(t, os.RemoveAll(filepath.Join(newDirectory, name)))
	}
	runCommand(t, 1, "archive restore --home %s", c.GetHomeDirectory("v000"))
	expectWaitForArchive(t, c, newDirectory)
}

// expectWaitForArchive starts the stopped validator without its archive, and fails if it starts a new one.
func expectWaitForArchive(t *testing.T, c *consortium, archiveDirectory string) {
	requireNoError(t, os.RemoveAll(archiveDirectory))
	requireNoError(t, c.Start(t.Context(), "v000"))
	c.waitForMetricAbove("zuvaro_archive_failures_total", 0)
	if _, err := os.Stat(filepath.Join(archiveDirectory, "genesis.json")); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("the error for the genesis of a new archive is %v, expected %v", err, os.ErrNotExist)
	}
}

func TestNodeServesButIsNotReadyUntilItsIndexIsComplete(t *testing.T) {
	c, archiveDirectory := createPrunedValidator(t)
	// An empty reference log would be complete at once.
	requireNoError(t, c.Start(t.Context(), "v000"))
	c.runOnline(0, "transfer submit %s", writeTemporaryFile(t, "payment.csv", paymentHeader+"101,102,1.00,USD,INV-1,\n"))
	c.stopNodes("v000")
	// The segment stays listed, and opening it blocks the rebuild of the index.
	segmentPath := filepath.Join(archiveDirectory, "segments", "0000000000000001-0000000000000010.segment")
	savedPath := filepath.Join(t.TempDir(), "segment")
	requireNoError(t, errors.Join(os.Rename(segmentPath, savedPath), syscall.Mkfifo(segmentPath, 0o600)))
	requireNoError(t, os.RemoveAll(filepath.Join(c.getDataDirectory("v000"), "index")))
	requireNoError(t, c.Start(t.Context(), "v000"))
	c.waitForOperatorPage(0, "/servingz", http.StatusOK, "ok")
	c.waitForOperatorPage(0, "/readyz", http.StatusServiceUnavailable, "indexing: ")
	expectText(t, c.runOnline(1, "status"), "ALARM: This node's index is incomplete")

	requireNoError(t, os.Rename(savedPath, segmentPath))
	requireNoError(t, c.Restart(t.Context(), "v000"))
	c.waitForOperatorPage(0, "/readyz", http.StatusOK, "ok")
}

func TestNodeServesButIsNotReadyUntilItsStatementsAreComplete(t *testing.T) {
	c, archiveDirectory := createPrunedValidator(t)
	editConfig(t, c.GetHomeDirectory("v000"), "index.statements=true", "index.prune_statements=false")
	// The segment stays listed, and opening it blocks the rebuild of the statements.
	segmentPath := filepath.Join(archiveDirectory, "segments", "0000000000000001-0000000000000010.segment")
	savedPath := filepath.Join(t.TempDir(), "segment")
	requireNoError(t, errors.Join(os.Rename(segmentPath, savedPath), syscall.Mkfifo(segmentPath, 0o600)))
	requireNoError(t, os.RemoveAll(filepath.Join(c.getDataDirectory("v000"), "statements")))
	requireNoError(t, c.Start(t.Context(), "v000"))
	c.waitForOperatorPage(0, "/servingz", http.StatusOK, "ok")
	c.waitForOperatorPage(0, "/readyz", http.StatusServiceUnavailable, "building statements: ")
	expectText(t, c.runOnline(1, "status"), "building statements: ")

	requireNoError(t, os.Rename(savedPath, segmentPath))
	requireNoError(t, c.Restart(t.Context(), "v000"))
	c.waitForOperatorPage(0, "/readyz", http.StatusOK, "ok")
}
