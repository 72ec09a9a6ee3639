package scenario

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/bench"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
)

func TestDevnetAttackBeginsWithTheLoad(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster of processes")
	}
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, workloadDirectory, devnetDirectory := t.Context(), t.TempDir(), t.TempDir()
	workload := bench.NewGenerateOptions()
	workload.ValidatorCount, workload.AccountCount, workload.Rate, workload.Duration = 5, 500, 100, 2*time.Second
	modelchain.Must(bench.Generate(workloadDirectory, workload))
	faultyFirms := modelchain.Must(PrepareAttack(workloadDirectory, 1))
	if _, err := PrepareAttack(workloadDirectory, 2); err == nil {
		t.Error("a workload was prepared twice")
	}
	init := modelchain.Must(readInitOptions(workloadDirectory))
	init.Parameters.BlockIntervalMs = 200
	requireNoError(devnet.Init(devnetDirectory, init))
	attack := modelchain.Must(OpenDevnetAttack(ctx, devnetDirectory, workloadDirectory))
	cluster := attack.run.cluster
	t.Cleanup(func() { requireNoError(cluster.Close()) })
	if _, err := attack.Start("amnesia", "", workload.Rate); err == nil {
		t.Error("a scenario that is no attack was accepted")
	}
	names := modelchain.Must(attack.Start("invalid-votes", "", workload.Rate))
	hasActed := func(name string) bool {
		_, err := os.Stat(filepath.Join(cluster.GetHomeDirectory(name), actLogName))
		return err == nil
	}
	requireNoError(cluster.Start(ctx, cluster.ListNames("")...))
	requireNoError(cluster.WaitUntilCommitting(ctx, stepTimeout, cluster.ListNames("")...))
	if len(names) != len(faultyFirms) || slices.ContainsFunc(names, hasActed) {
		t.Errorf("the validators %v of the firms %v have started, expected one of each and no act before the load", names, faultyFirms)
	}
	requireNoError(attack.RestrictLoad())
	summary := modelchain.Must(bench.Run(ctx, bench.RunOptions{WorkloadDirectory: workloadDirectory, OutputDirectory: t.TempDir(), DevnetDirectory: devnetDirectory}))
	if summary.TransferCount != 200 || !slices.ContainsFunc(names, hasActed) {
		t.Errorf("%d transfers were answered, expected 200 and an act of %v", summary.TransferCount, names)
	}
}
