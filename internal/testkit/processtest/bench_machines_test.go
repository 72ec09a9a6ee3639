package processtest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/bench"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
)

func startBenchCluster(t *testing.T) (directory string, rowCount int, _ *devnet.Devnet) {
	directory, workload := t.TempDir(), bench.NewGenerateOptions()
	workload.ValidatorCount, workload.AccountCount, workload.Rate, workload.Duration, workload.GroupShare = 4, 500, 500, time.Second, 0.2
	rowCount, err := bench.Generate(directory, workload)
	requireNoError(t, err)
	initOptions := devnettest.NewInitOptions(t, 4)
	initOptions.Accounts, err = tablefile.ReadFile(filepath.Join(directory, bench.AccountsFileName), tablefile.Options{}, tablefile.ReadAccounts)
	requireNoError(t, err)
	return directory, rowCount, devnettest.Start(t, initOptions)
}

func TestBenchChecksTheOutcomesOfRowsThatTimedOut(t *testing.T) {
	directory, rowCount, cluster := startBenchCluster(t)
	options := bench.RunOptions{
		WorkloadDirectory: directory, DevnetDirectory: cluster.Directory, OutputDirectory: t.TempDir(), Client: client.Options{Timeout: 5 * time.Second},
	}
	applyFault := func(action string) {
		requireNoError(t, cluster.ApplyFault(t.Context(), devnet.Fault{Action: action, Names: []string{"v000", "v001"}}))
	}
	options.TrackProgress = func(int, func() int64) func() {
		applyFault("pause")
		return func() { applyFault("resume") }
	}
	summary, err := bench.Run(t.Context(), options)
	if err == nil || summary == nil || summary.UnknownCount != rowCount || summary.ModelCheck != "passed" {
		t.Fatalf("summary = %+v, error = %v, expected %d unknown rows, a passed check and an error", summary, err, rowCount)
	}
	_, _, err = bench.Check(directory, options.OutputDirectory, nil)
	requireNoError(t, err)
}

func TestBenchPrefillsTheChainOutsideItsMeasurement(t *testing.T) {
	directory, rowCount, cluster := startBenchCluster(t)
	options := bench.RunOptions{WorkloadDirectory: directory, DevnetDirectory: cluster.Directory, OutputDirectory: t.TempDir(), PrefillCount: 3 * rowCount}
	summary, err := bench.Run(t.Context(), options)
	if err != nil || summary.TransferCount != rowCount || summary.PrefillCount != options.PrefillCount {
		t.Fatalf("summary = %+v, error = %v, expected %d measured rows", summary, err, rowCount)
	}
	requireNoError(t, os.Remove(filepath.Join(options.OutputDirectory, bench.OpeningBalancesFileName)))
	if _, _, err = bench.Check(directory, options.OutputDirectory, nil); err == nil {
		t.Error("the check passes from the genesis balances, so the prefill changed no account")
	}
}

func TestSeveralMachinesReplayOneWorkloadWithOneCheck(t *testing.T) {
	directory, rowCount, cluster := startBenchCluster(t)
	port, err := devnet.ReservePorts(1)
	requireNoError(t, err)
	coordinator := bench.RunOptions{WorkloadDirectory: directory, DevnetDirectory: cluster.Directory, Client: client.Options{MaxBatch: bench.DefaultMaxBatch}}
	worker := coordinator
	worker.JoinAddress = fmt.Sprint("127.0.0.1:", port)
	coordinator.ListenAddress, coordinator.OutputDirectory, coordinator.Firms = worker.JoinAddress, t.TempDir(), []string{"firm00"}
	runWorker := func(referencePrefix string, firms ...string) error {
		options := worker
		options.ReferencePrefix, options.Firms = referencePrefix, firms
		_, err := bench.Run(t.Context(), options)
		return err
	}

	var machines errgroup.Group
	var summary *bench.Summary
	machines.Go(func() (err error) {
		summary, err = bench.Run(t.Context(), coordinator)
		return err
	})
	for cause, err := range map[string]error{"another machine": runWorker("", "firm01", "firm00"), "--reference-prefix": runWorker("other-", "firm01")} {
		if err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("error = %v, expected a refusal that names %q", err, cause)
		}
	}
	machines.Go(func() error { return runWorker("", "firm01") })
	machines.Go(func() error { return runWorker("", "firm02", "firm03") })
	requireNoError(t, machines.Wait())
	machineRowCount := 0
	for _, machine := range summary.Machines {
		machineRowCount += machine.TransferCount
	}
	if len(summary.Machines) != 3 || machineRowCount != rowCount || summary.RefusedCount+summary.UnknownCount != 0 || summary.ModelCheck != "passed" {
		t.Errorf("summary = %+v, expected %d checked rows from 3 machines", summary, rowCount)
	}
}
