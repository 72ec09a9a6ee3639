package processtest

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/bench"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
)

// In these tests bench.Run is the oracle. It fails unless the final balances equal those of the ledger
// model after exactly the acknowledged transfers, so none was lost and none was paid twice.

// faultValidators has a total power of 100: v0 and v1 hold 30, and v0 and v2 hold 40.
const faultValidators = "validator,firm,power\nv0,firm00,22\nv1,firm01,8\nv2,firm02,18\nv3,firm03,17\nv4,firm04,15\nv5,firm05,11\nv6,firm06,9\n"

func newLoadOptions(t *testing.T, faults string) bench.RunOptions {
	t.Helper()
	directory, workload := t.TempDir(), bench.NewGenerateOptions()
	workload.ValidatorCount, workload.AccountCount, workload.Rate, workload.Duration, workload.GroupShare = 7, 2000, 500, 7*time.Second, 0.05
	_, err := bench.Generate(directory, workload)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(filepath.Join(directory, bench.ValidatorsFileName), []byte(faultValidators), 0o600))
	requireNoError(t, os.WriteFile(filepath.Join(directory, bench.FaultsFileName), []byte("offset_ms,action,validators\n"+faults), 0o600))
	return bench.RunOptions{
		WorkloadDirectory: directory, OutputDirectory: t.TempDir(), Log: t.Output(),
		Init: devnettest.NewInitOptions(t, 7), Launch: devnettest.NewLaunchOptions(),
		Client: client.Options{MaxBatch: bench.DefaultMaxBatch},
	}
}

func expectAllExecuted(t *testing.T, options bench.RunOptions) {
	t.Helper()
	summary, err := bench.Run(t.Context(), options)
	if err != nil || summary.RefusedCount != 0 {
		logs, _ := filepath.Glob(filepath.Join(options.OutputDirectory, "logs", "*.log"))
		for _, path := range logs {
			log, _ := os.ReadFile(path)
			t.Logf("%s ends with:\n%s", path, log[max(0, len(log)-3000):])
		}
		t.Fatalf("summary = %+v, error = %v", summary, err)
	}
}

func TestFaultsUnderLoadLoseNothingAndPayOnce(t *testing.T) {
	const all = "v0 v1 v2 v3 v4 v5 v6"
	for name, faults := range map[string]string{
		"30% of the power killed for good": "2000,kill,v0 v1\n",
		"every node killed at once, twice": "2000,kill," + all + "\n2500,restart," + all + "\n5100,restart," + all + "\n",
		"one node wiped, another killed":   "1000,kill,v0\n1200,wipe,v0\n1500,restart,v0\n6000,kill,v2\n6900,restart,v2\n",
		"minority and then half cut off":   "1000,partition,v0 v1\n3000,partition,v0 v2 v5\n5000,heal,\n",
	} {
		if testing.Short() && !strings.HasPrefix(name, "every node") {
			continue
		}
		t.Run(name, func(t *testing.T) { expectAllExecuted(t, newLoadOptions(t, faults)) })
	}
}

func TestNothingIsAcknowledgedWithoutAQuorum(t *testing.T) {
	if testing.Short() {
		t.Skip("runs seven seconds of load")
	}
	const firstStalledMs, resumeMs = 2500, 6000
	options := newLoadOptions(t, "1500,pause,v0 v2\n6000,resume,v0 v2\n")
	expectAllExecuted(t, options)
	transfers := readRows(t, filepath.Join(options.WorkloadDirectory, bench.TransfersFileName))
	for index, result := range readRows(t, filepath.Join(options.OutputDirectory, bench.ResultsFileName)) {
		offsetMs, _ := strconv.ParseFloat(transfers[index]["offset_ms"], 64)
		latencyMs, _ := strconv.ParseFloat(result["latency_ms"], 64)
		if offsetMs >= firstStalledMs && offsetMs+latencyMs < resumeMs {
			t.Fatalf("row %d was acknowledged at %.0f ms, while 40%% of the power was stopped", index+1, offsetMs+latencyMs)
		}
	}
	devnettest.Run(t, 0, "bench", "check", "--workload", options.WorkloadDirectory, "--out", options.OutputDirectory)
}

func TestKillingProposersUnderLoadLosesNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("runs seven seconds of load")
	}
	options := newLoadOptions(t, "")
	var err error
	options.Init.Validators, err = tablefile.ReadValidators(strings.NewReader(faultValidators), tablefile.Options{})
	requireNoError(t, err)
	options.Init.Accounts, err = tablefile.ReadFile(filepath.Join(options.WorkloadDirectory, bench.AccountsFileName), tablefile.Options{}, tablefile.ReadAccounts)
	requireNoError(t, err)
	options.Init.Parameters.BlockIntervalMs = 500
	cluster := devnettest.Start(t, options.Init)
	options.DevnetDirectory = cluster.Directory

	killCount := 0
	options.TrackProgress = func(int, func() int64) func() {
		stopped, finished := make(chan struct{}), make(chan struct{})
		go func() {
			defer close(finished)
			killCount = killProposers(t, cluster, stopped)
		}()
		return func() { close(stopped); <-finished }
	}
	expectAllExecuted(t, options)
	if killCount == 0 {
		t.Error("no proposer was killed")
	}
}

// killProposers kills the current proposer and restarts the previous victim, until stopped is closed.
func killProposers(t *testing.T, cluster *devnet.Devnet, stopped <-chan struct{}) (killCount int) {
	for {
		select {
		case <-stopped:
			return killCount
		case <-time.After(1300 * time.Millisecond):
		}
		index := slices.IndexFunc(cluster.Nodes, func(node devnet.Node) bool {
			_, metrics := fetchOperatorPage(node, "/metrics")
			return strings.Contains(metrics, "\nzuvaro_proposing 1\n")
		})
		if index < 0 {
			continue
		}
		victim := cluster.Nodes[index].Name
		others := slices.DeleteFunc(cluster.ListNames(""), func(name string) bool { return name == victim })
		if err := errors.Join(cluster.Kill(t.Context(), victim), cluster.Start(t.Context(), others...)); err != nil {
			t.Error(err)
		}
		killCount++
	}
}
