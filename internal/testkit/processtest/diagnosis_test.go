package processtest

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
)

func (c *consortium) waitForOperatorPage(index int, path string, expectedCode int, expectedText string) {
	c.t.Helper()
	waitUntil(c.t, path+" has "+expectedText, func() bool {
		statusCode, body := fetchOperatorPage(c.Nodes[index], path)
		return statusCode == expectedCode && strings.Contains(body, expectedText)
	})
}

// waitForHeightOf waits until the node at index has the height of the node at sourceIndex, on a stalled chain.
func (c *consortium) waitForHeightOf(index, sourceIndex int) {
	c.t.Helper()
	c.waitForOperatorPage(index, "/metrics", http.StatusOK, "\nzuvaro_height "+getReportedHeight(c.t, c.Nodes[sourceIndex])+"\n")
}

func getReportedHeight(t *testing.T, node devnet.Node) string {
	t.Helper()
	_, metrics := fetchOperatorPage(node, "/metrics")
	return findText(t, `\nzuvaro_height (\d+)\n`, metrics)
}

// createDamagedValidator returns a chain whose only validator is stopped, and has a damaged block in its log.
func createDamagedValidator(t *testing.T, beforeStop func(*consortium), overrides ...string) *consortium {
	const reference = "reference-in-the-damaged-block"
	options := devnettest.NewInitOptions(t, 1)
	options.Parameters.BlockIntervalMs, options.Overrides = 20, append(overrides, "consensus.snapshot_interval=10")
	c := &consortium{Devnet: devnettest.Start(t, options), t: t}
	c.runOnline(0, "transfer submit %s", writeTemporaryFile(t, "payment.csv", paymentHeader+"101,102,1,USD,"+reference+",\n"))
	waitForHeights(t, c.Devnet, 50)
	c.waitForOperatorPage(0, "/readyz", http.StatusOK, "ok")
	beforeStop(c)
	c.stopNodes("v000")

	segments, _ := filepath.Glob(filepath.Join(c.getDataDirectory("v000"), "log", "*"))
	content, err := os.ReadFile(segments[0])
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(segments[0], bytes.ReplaceAll(content, []byte(reference), bytes.ToUpper([]byte(reference))), 0o600))
	return c
}

func TestNodeIsReadyOnlyOnceItHasCopiedALostHeightFromItsArchive(t *testing.T) {
	archiveDirectory := t.TempDir()
	c := createDamagedValidator(t, func(c *consortium) {
		height := chaintest.Must(strconv.Atoi(getReportedHeight(t, c.Nodes[0])))
		waitUntil(t, "the payment is archived", func() bool {
			_, metrics := fetchOperatorPage(c.Nodes[0], "/metrics")
			return chaintest.Must(strconv.Atoi(findText(t, `\nzuvaro_archived_height (\d+)\n`, metrics))) > height
		})
	}, "archive.location="+archiveDirectory, "archive.segment_heights=10")
	c.startNodes("v000")
	waitUntil(t, "the node finds the damage", func() bool {
		_, metrics := fetchOperatorPage(c.Nodes[0], "/metrics")
		return findText(t, `\nzuvaro_store_damage_total (\d+)\n`, metrics) != "0"
	})
	c.waitForOperatorPage(0, "/readyz", http.StatusOK, "ok")
	_, metrics := fetchOperatorPage(c.Nodes[0], "/metrics")
	if count := findText(t, `\nzuvaro_missing_heights (\d+)\n`, metrics); count != "0" {
		t.Fatalf("a ready node lacks %s heights", count)
	}
}

func TestNodeThatLacksHeightsServesButIsNotReady(t *testing.T) {
	c := createDamagedValidator(t, func(*consortium) {})
	c.startNodes("v000")
	c.waitForOperatorPage(0, "/readyz", http.StatusServiceUnavailable, "this node lacks heights")
	c.waitForOperatorPage(0, "/servingz", http.StatusOK, "ok")
	c.waitForOperatorPage(0, "/metrics", http.StatusOK, "zuvaro_history_incomplete 1")
	expectText(t, c.runOnline(1, "status"), "ALARM: This node lacks heights", "backfilling their history: v000")
}

func TestConvictedValidatorKeepsItsAlarmAfterItLeavesTheSet(t *testing.T) {
	options := devnettest.NewInitOptions(t, 4)
	options.Parameters.BlockIntervalMs, options.Parameters.EpochLength = 100, 50
	c := &consortium{Devnet: devnettest.Start(t, options), t: t}
	c.runOnline(0, "evidence submit --votes %s --out %s", c.writeConflictingVotes(3), t.TempDir())
	waitForStatus(t, c.Devnet, "v003", "is not in the current validator set", "ALARM: Committed evidence names this validator")
	c.waitForOperatorPage(3, "/metrics", http.StatusOK, "zuvaro_validator_named 1")
}

func TestValidatorThatWasRemovedWhileStoppedReportsTheRefusalOfItsKey(t *testing.T) {
	const epochLength = 20
	options := devnettest.NewInitOptions(t, 4)
	options.Parameters.BlockIntervalMs, options.Parameters.EpochLength = 100, epochLength
	c := &consortium{Devnet: devnettest.Start(t, options), t: t}
	c.stopNodes("v003")
	c.runOnline(0, "evidence submit --votes %s --out %s", c.writeConflictingVotes(3), t.TempDir())
	// A validator stays a peer for 20 heights after it has left the set.
	height := chaintest.Must(strconv.Atoi(getReportedHeight(t, c.Nodes[0])))
	for epochCount := 1; epochCount <= 5; epochCount++ {
		c.waitForNodeAboveHeight(0, height+epochCount*epochLength)
	}
	requireNoError(t, c.Start(t.Context(), "v003"))
	waitForStatus(t, c.Devnet, "v003", "STALLED: THIS NODE", "refuse its node key", "ALARM: This validator may have been removed")
}

func TestStatusNamesTheValidatorsThatHaveNotUpgraded(t *testing.T) {
	c := startConsortium(t)
	c.scheduleStop("v2")
	waitForStatus(t, c.Devnet, "v000", "stop the chain for an upgrade")
	for _, name := range []string{"v000", "v001"} {
		editConfig(t, c.GetHomeDirectory(name), `completed_upgrades=["v2"]`)
	}
	requireNoError(t, c.Restart(t.Context(), "v000", "v001"))
	waitForStatus(t, c.Devnet, "v000", "has stopped for an upgrade", "50.0% can vote", "v002 (not upgraded)", "v003 (not upgraded)")
	c.waitForOperatorPage(2, "/metrics", http.StatusOK, "zuvaro_voting 0")
}

func TestSignerRecordIsNotRecreatedWhileAnotherValidatorMayHoldLaterBlocks(t *testing.T) {
	const recreate = "node recreate-signer-record --accept-double-signing-risk --home %s"
	c := startConsortium(t)
	c.stopNodes("v003")
	c.settlePayment("1.00")
	c.stopNodes("v000", "v001", "v002")
	requireNoError(t, c.Wipe("v000", "v001"))
	c.loseMark("v000") // It would refuse before any peer is asked.
	requireNoError(t, c.Start(t.Context(), "v000", "v001", "v003"))
	waitForStatus(t, c.Devnet, "v003", "First bring back v002", "v000 (no signer record)", "v003 (restarted, waits for a quorum)")
	home := c.GetHomeDirectory("v000")
	c.waitForHeightOf(0, 3)
	c.stopNodes("v000")
	expectText(t, runCommand(t, 1, recreate, home), "no answer from v002,")
	expectText(t, runCommand(t, 1, recreate+" --lost-validators v009", home), "not in the validator set")

	requireNoError(t, c.Start(t.Context(), "v002"))
	waitForStatus(t, c.Devnet, "v002", "STALLED: THE NETWORK")
	expectText(t, runCommand(t, 1, recreate, home), "let it catch up first")

	requireNoError(t, c.Start(t.Context(), "v000"))
	c.waitForHeightOf(0, 2)
	c.stopNodes("v000", "v001")
	runCommand(t, 0, recreate+" --lost-validators v001 --agreed-height %s", home, getReportedHeight(t, c.Nodes[2]))
	c.startNodes("v000")
	expectBalance(t, c.Directory, "201", "1000001.00")
}

func TestEpochProofsOfALostLogRefuseANewSignerRecordUntilTheyAreGivenUp(t *testing.T) {
	const recreate = "node recreate-signer-record --accept-double-signing-risk --agreed-height 0 --home %s"
	options := devnettest.NewInitOptions(t, 1)
	options.Parameters.BlockIntervalMs, options.Parameters.EpochLength = 20, 20
	c := &consortium{Devnet: devnettest.Start(t, options), t: t}
	c.waitForNodeAboveHeight(0, 60)
	c.stopNodes("v000")
	home, dataDirectory := c.GetHomeDirectory("v000"), c.getDataDirectory("v000")
	requireNoError(t, os.RemoveAll(filepath.Join(dataDirectory, "log")))
	expectText(t, runCommand(t, 1, recreate, home), "the signer mark", "successor chain")
	c.loseMark("v000")
	proofPaths := chaintest.Must(filepath.Glob(filepath.Join(dataDirectory, "epochs", "*.proof")))
	for _, path := range proofPaths {
		expectText(t, runCommand(t, 1, recreate, home), "let it catch up first", "move the proofs of heights above 0 out of data/epochs")
		requireNoError(t, os.Remove(path))
	}
	runCommand(t, 0, recreate, home)
	c.startNodes("v000")
	c.waitForNodeAboveHeight(0, 60)
}
