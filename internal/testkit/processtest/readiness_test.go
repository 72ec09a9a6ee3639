package processtest

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/health"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
)

func TestWipedValidatorThatReachesOnePeerFailsItsStatusAndIsNamed(t *testing.T) {
	c := startConsortium(t)
	c.stopNodes("v000")
	requireNoError(t, c.Wipe("v000"))
	closedAddress := fmt.Sprintf("127.0.0.1:%d", chaintest.Must(devnet.ReservePorts(1)))
	editConfig(t, c.GetHomeDirectory("v000"), "peer.listen_address=127.0.0.1:0", fmt.Sprintf(`peer.address_overrides={v002=%q,v003=%[1]q}`, closedAddress))
	requireNoError(t, c.Start(t.Context(), "v000"))
	waitUntil(t, "v000 has fetched a block within the last seconds", func() bool {
		report, err := health.FetchReport(t.Context(), c.Nodes[0].MetricsAddress)
		return err == nil && report.Height > 0 && report.BlockAgeMs < 2000
	})
	expectText(t, runCommand(t, 1, "status --home %s", c.GetHomeDirectory("v000")), "THIS NODE", "Not ready")
	waitForStatus(t, c.Devnet, "v001", "backfilling their history: v000")
}

func TestValidatorWithAnotherKeyThanItsEntryServesButIsNotReady(t *testing.T) {
	c := startConsortium(t)
	c.stopNodes("v000")
	otherHome := filepath.Join(t.TempDir(), "home")
	runCommand(t, 0, "validator init --home %s --name other --firm firm00 --power 1 --address 127.0.0.1:1", otherHome)
	for _, keyPath := range []string{filepath.Join(otherHome, "validator.key"), ""} {
		editConfig(t, c.GetHomeDirectory("v000"), fmt.Sprintf("validator_key_file=%q", keyPath))
		requireNoError(t, c.Restart(t.Context(), "v000"))
		c.waitForOperatorPage(0, "/servingz", http.StatusOK, "ok")
		c.waitForOperatorPage(0, "/readyz", http.StatusServiceUnavailable, "not voting")
	}
}

func TestStatusRefusesTheReportOfAnotherNodeOrChain(t *testing.T) {
	cluster, otherDirectory := devnettest.Start(t, devnettest.NewInitOptions(t, 2)), filepath.Join(t.TempDir(), "devnet")
	(&consortium{Devnet: cluster, t: t}).waitForOperatorPage(0, "/readyz", http.StatusOK, "ok")
	var report health.Report
	_, page := fetchOperatorPage(cluster.Nodes[0], "/statusz")
	if requireNoError(t, json.Unmarshal([]byte(page), &report)); report.ChainID != cluster.Genesis.GetChainID() {
		t.Errorf("the report has chain id %s, expected %s", report.ChainID, cluster.Genesis.GetChainID())
	}
	// The home of the other chain has the name and the node key of the running node, as a successor's can.
	requireNoError(t, devnet.Init(otherDirectory, devnettest.NewInitOptions(t, 1)))
	otherChainHome := filepath.Join(otherDirectory, "nodes", "v000")
	requireNoError(t, os.WriteFile(filepath.Join(otherChainHome, "node.key"), chaintest.Must(os.ReadFile(filepath.Join(cluster.GetHomeDirectory("v000"), "node.key"))), 0o600))
	for _, home := range []string{cluster.GetHomeDirectory("v001"), otherChainHome} {
		editConfig(t, home, "metrics.listen_address="+cluster.Nodes[0].MetricsAddress)
		expectText(t, runCommand(t, 1, "status --home %s", home), "is the metrics listener of another node")
	}
}
