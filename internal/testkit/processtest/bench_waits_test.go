package processtest

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/bench"
)

func TestBenchChecksRowsThatWaitForFundsAndReportsTheOthersApart(t *testing.T) {
	directory, workload := t.TempDir(), bench.NewGenerateOptions()
	workload.ValidatorCount, workload.AccountCount, workload.Rate, workload.Duration, workload.WaitShare = 4, 5000, 500, 4*time.Second, 0.3
	rowCount, err := bench.Generate(directory, workload)
	requireNoError(t, err)
	options := bench.RunOptions{WorkloadDirectory: directory, OutputDirectory: t.TempDir(), Init: devnettest.NewInitOptions(t, 4), Launch: devnettest.NewLaunchOptions()}
	summary, err := bench.Run(t.Context(), options)
	requireNoError(t, err)
	if waiting := summary.Waiting; waiting.RowCount < rowCount/5 || waiting.WaitedCount == 0 || waiting.OtherP99Ms == 0 || summary.RefusedCount != 0 {
		t.Errorf("%d of %d rows were refused, and the waiting rows have %+v", summary.RefusedCount, rowCount, *waiting)
	}
	_, _, err = bench.Check(directory, options.OutputDirectory, nil)
	requireNoError(t, err)
}
