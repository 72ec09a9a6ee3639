package processtest

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/blocksync"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
)

// The wiped validator can reach none of the registered addresses and listens on a new one, so its
// bootstrap peer is the only way into the network.
func TestWipedValidatorSyncsStateFromABootstrapPeer(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for a chain that is long enough for state sync")
	}
	options := devnettest.NewInitOptions(t, 4)
	options.Parameters.BlockIntervalMs, options.Parameters.EpochLength = 20, 16
	options.Overrides = append(options.Overrides, "consensus.snapshot_interval=20")
	cluster := devnettest.Start(t, options)
	requireNoError(t, cluster.Kill(t.Context(), "v003"))
	requireNoError(t, cluster.Wipe("v003"))
	waitForHeights(t, cluster, blocksync.DefaultStateSyncLag+250)

	freePort, err := devnet.ReservePorts(2)
	requireNoError(t, err)
	source := cluster.Genesis.Validators.GetValidator(0)
	arguments := []string{
		"node", "--home", cluster.GetHomeDirectory("v003"), "--set", fmt.Sprintf("peer.listen_address=127.0.0.1:%d", freePort),
		"--set", fmt.Sprintf("peer.bootstrap_peers.%q=%q", source.NodeKey, source.Address),
	}
	for _, name := range cluster.ListNames("") {
		arguments = append(arguments, "--set", fmt.Sprintf("peer.address_overrides.%s='127.0.0.1:%d'", name, freePort+1))
	}
	logFile, err := os.Create(writeTemporaryFile(t, "node.log", ""))
	requireNoError(t, err)
	defer logFile.Close()
	command := devnettest.NewCommand(t, arguments...)
	command.Stdout, command.Stderr = logFile, logFile
	requireNoError(t, command.Start())
	defer func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	}()
	waitUntil(t, "the wiped validator has installed a snapshot", func() bool {
		log, err := os.ReadFile(logFile.Name())
		return err == nil && strings.Contains(string(log), "installed a snapshot")
	})
}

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
