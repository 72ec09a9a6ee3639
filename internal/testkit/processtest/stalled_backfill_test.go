package processtest

import (
	"net/http"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
)

func TestFormerValidatorSuppliesItsOnlyCopyOfABlockWhileTheChainIsStalled(t *testing.T) {
	if testing.Short() {
		t.Skip("waits 30 s for the backfill to count as stalled")
	}
	t.Run("it runs", func(t *testing.T) { testStalledBackfill(t, false) })
	t.Run("it starts late", func(t *testing.T) { testStalledBackfill(t, true) })
}

func testStalledBackfill(t *testing.T, isSourceLate bool) {
	const reference, downloadTime = "only-copy-of-this-row", 10 * time.Second
	options := devnettest.NewInitOptions(t, 4)
	options.Parameters.BlockIntervalMs, options.Parameters.EpochLength = 100, 20
	options.Overrides = []string{"consensus.snapshot_interval=10"}
	c := &consortium{Devnet: devnettest.Start(t, options), t: t}
	c.runOnline(0, "transfer submit %s", writeTemporaryFile(t, "payment.csv", paymentHeader+"101,201,1.00,USD,"+reference+",\n"))
	c.waitForNodeAboveHeight(3, getAccount(t, c.Directory, "101").Height)
	c.submitProposal(0, "--set-power v003=0", "firm00", "firm01", "firm02")
	// The validator leaves the set within two epochs, and loses its links one epoch later.
	height := getAccount(t, c.Directory, "101").Height
	for epochCount := 1; epochCount <= 5; epochCount++ {
		c.waitForNodeAboveHeight(0, height+epochCount*int(options.Parameters.EpochLength))
	}
	c.stopNodes("v000", "v001", "v002")
	if isSourceLate {
		c.stopNodes("v003")
	}
	for _, node := range c.Nodes[:3] {
		c.corruptLog(node.Name, reference)
	}
	requireNoError(t, c.Start(t.Context(), "v000"))
	c.waitForOperatorPage(0, "/readyz", http.StatusServiceUnavailable, "this node lacks heights")
	time.Sleep(30 * time.Second) // The node's backfillStallTime.
	if isSourceLate {
		// With a running source, the stall can end between two polls.
		c.waitForOperatorPage(0, "/metrics", http.StatusOK, "\nzuvaro_backfill_stalled 1\n")
		requireNoError(t, c.Start(t.Context(), "v003"))
	}
	startTime := time.Now()
	c.waitForOperatorPage(0, "/metrics", http.StatusOK, "\nzuvaro_history_incomplete 0\n")
	if elapsed := time.Since(startTime); elapsed > downloadTime {
		t.Errorf("the download took %v, expected at most %v", elapsed, downloadTime)
	}
}
