package processtest

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
)

func TestShippedRulesAndDocsUseExistingMetrics(t *testing.T) {
	cluster := devnettest.Start(t, devnettest.NewInitOptions(t, 1))
	devnettest.Run(t, 0, "transfer", "submit", writeTemporaryFile(t, "payments.csv", paymentHeader+"101,102,1,USD,a,\n"), "--devnet", cluster.Directory)
	_, metrics := fetchOperatorPage(cluster.Nodes[0], "/metrics")
	for _, path := range []string{"deploy/prometheus-alerts.yml", "deploy/grafana-dashboard.json", "docs/operations.md"} {
		content, err := os.ReadFile("../../../" + path)
		requireNoError(t, err)
		for _, name := range regexp.MustCompile(`\b(zuvaro|process)_[a-z0-9_]*[a-z0-9]\b`).FindAllString(string(content), -1) {
			if !strings.Contains(metrics, "\n"+name+" ") && !strings.Contains(metrics, "\n"+name+"{") {
				t.Errorf("%s uses %s, which a node does not export", path, name)
			}
		}
	}
}

// waitForStatus polls zuvaro status on a node until its output has every expected part.
func waitForStatus(t *testing.T, cluster *devnet.Devnet, name string, expectedParts ...string) {
	t.Helper()
	var output []byte
	defer func() { t.Logf("status of %s:\n%s", name, output) }()
	waitUntil(t, "the status has "+strings.Join(expectedParts, ", "), func() bool {
		output, _ = devnettest.NewCommand(t, "status", "--home", cluster.GetHomeDirectory(name)).Output()
		return !slices.ContainsFunc(expectedParts, func(expected string) bool { return !strings.Contains(string(output), expected) })
	})
}

func TestStatusLocatesAStall(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for several stalls")
	}
	directory := t.TempDir()
	requireNoError(t, devnet.Init(directory, devnettest.NewInitOptions(t, 4)))
	cluster := devnettest.Open(t, directory)
	requireNoError(t, cluster.PlanPartitions([][]string{{"v000"}}))
	devnettest.Restart(t, cluster, cluster.ListNames("")...)
	waitForStatus(t, cluster, "v000", "SETTLING", "No firm is missing")

	requireNoError(t, cluster.Partition("v000"))
	waitForStatus(t, cluster, "v000", "STALLED: THIS NODE", "cut off")
	waitForStatus(t, cluster, "v001", "SETTLING", "firm00", "v000 (no answer)")
	for path, expected := range map[string]int{"/livez": http.StatusOK, "/readyz": http.StatusServiceUnavailable} {
		if statusCode, body := fetchOperatorPage(cluster.Nodes[0], path); statusCode != expected {
			t.Errorf("%s of a cut-off node answers %d %s, expected %d", path, statusCode, body, expected)
		}
	}
	requireNoError(t, cluster.Heal())

	devnettest.Run(t, 0, "devnet", "pause", "--dir", directory, "v002", "v003")
	waitForStatus(t, cluster, "v001", "STALLED: THE NETWORK", "no quorum", "firm02", "firm03")
	expectText(t, devnettest.Run(t, 1, "status", "--devnet", directory, "--node", "v002").Stdout, "THIS NODE", "does not answer")
	devnettest.Run(t, 0, "devnet", "resume", "--dir", directory, "v002", "v003")
	waitForStatus(t, cluster, "v000", "SETTLING", "No firm is missing")
	waitUntil(t, "the node is ready", func() bool {
		statusCode, _ := fetchOperatorPage(cluster.Nodes[0], "/readyz")
		return statusCode == http.StatusOK
	})
}

func TestOperatorsResumeAChainThatLostItsSignerRecords(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for a stall")
	}
	cluster := devnettest.Start(t, devnettest.NewInitOptions(t, 4))
	devnettest.Run(t, 0, "transfer", "submit", writeCentPayments(t, 100), "--devnet", cluster.Directory)
	expectText(t, devnettest.Run(t, 1, "devnet", "wipe", "--dir", cluster.Directory, "v002").Stderr, "kill it before")
	for _, action := range []string{"kill", "wipe", "restart"} {
		devnettest.Run(t, 0, "devnet", action, "--dir", cluster.Directory, "v002", "v003")
	}
	waitForStatus(t, cluster, "v000", "STALLED: THE NETWORK", "signer records", "v002 (no signer record)")

	recreate := []string{"node", "recreate-signer-record", "--home", cluster.GetHomeDirectory("v002")}
	(&consortium{Devnet: cluster, t: t}).waitForHeightOf(2, 0)
	devnettest.Run(t, 1, recreate...) // The node is running.
	requireNoError(t, cluster.Stop(t.Context(), "v002"))
	home := cluster.GetHomeDirectory("v002")
	requireNoError(t, os.Rename(filepath.Join(home, "node.key"), filepath.Join(home, "mounted.key")))
	recreate = append(recreate, "--set", "node_key_file=mounted.key")
	// The intact signer mark replaces neither flag.
	expectText(t, devnettest.Run(t, 2, recreate...).Stderr, "signer mark is lost or stale", "--accept-double-signing-risk")
	recreate = append(recreate, "--accept-double-signing-risk")
	expectText(t, devnettest.Run(t, 1, recreate...).Stderr, "--agreed-height")
	recreate = append(recreate, "--agreed-height", getReportedHeight(t, cluster.Nodes[0]))
	devnettest.Run(t, 0, recreate...)
	devnettest.Run(t, 1, recreate...) // It has a record now.
	requireNoError(t, os.Rename(filepath.Join(home, "mounted.key"), filepath.Join(home, "node.key")))
	devnettest.Restart(t, cluster, "v002")
	waitForStatus(t, cluster, "v003", "SETTLING", "No firm is missing")
	expectBalance(t, cluster.Directory, "401", "1000001.00")
}
