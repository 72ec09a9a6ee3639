package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/blackbox"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
)

// faultIntervals is the duration of each fault of a black-box scenario, in block intervals.
const faultIntervals = 8

var (
	chaosScenario = definition{
		name: "chaos", summary: "kills, pauses, partitions and disk losses in random order, under a recorded load", isBlackBox: true,
	}
	clientFaultsScenario = definition{
		name: "client-faults", summary: "chaos with skewed clocks, a lying API, slow own nodes, key rotations and noisy callers", isBlackBox: true,
	}
	diskRollbackScenario = definition{
		name: "disk-rollback", summary: "validators return with old or empty disks, also within a stalled height", isBlackBox: true,
	}
	noQuorumScenario = definition{
		name: "no-quorum", summary: "a third of the power is killed, paused and cut off; nothing may be acknowledged", isBlackBox: true,
	}
	recoveryScenario = definition{
		name: "recovery", summary: "one outage, restart or disk loss at a time; commits and votes must resume within the documented times", isBlackBox: true,
	}
	settlementScenario = definition{
		name: "settlement", summary: "chaos and a rolling restart while firms queue, trade and clear, beside a lying API", isBlackBox: true,
	}
)

// runBlackBox runs a scenario of package blackbox on nodes that also log every statement which they
// sign. So it finds two conflicting signatures even if no node saw both.
func runBlackBox(ctx context.Context, name string, options Options) (err error) {
	r := &run{Options: options, plan: plan{RecordsSignatures: true}, report: new(Report)}
	if r.OutputDirectory, err = filepath.Abs(options.OutputDirectory); err != nil {
		return err
	}
	if err := os.MkdirAll(r.getWorkPath(""), 0o755); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(r.getWorkPath(""))) }()
	if err := r.publishPlan(); err != nil {
		return err
	}
	report, err := blackbox.RunScenario(ctx, name, blackbox.ScenarioOptions{
		OutputDirectory: r.OutputDirectory, ValidatorCount: r.ValidatorCount, AccountCount: r.AccountCount, Seed: r.Seed, Rate: r.Rate,
		FaultDuration: faultIntervals * r.BlockInterval, Parameters: map[string]uint64{"block_interval_ms": uint64(r.BlockInterval.Milliseconds())},
		Launch: devnet.LaunchOptions{Environment: []string{directoryVariable + "=" + r.getWorkPath("")}}, Progress: r.Log,
		InspectCluster: r.auditSignatures,
		SetClockOffsets: func(offsets map[string]time.Duration) error {
			r.plan.ClockOffsets = offsets
			return r.publishPlan()
		},
	})
	if report != nil {
		fmt.Fprint(r.Log, report.FormatSummary())
	}
	return err
}

func (r *run) auditSignatures(cluster *devnet.Devnet) error {
	r.cluster, r.validators = cluster, cluster.Genesis.Validators
	pairCount, _, err := r.checkSignedStatements()
	r.logf("compared %d pairs of signed statements", pairCount)
	for _, failure := range r.report.Failures {
		err = errors.Join(err, errors.New(failure))
	}
	return err
}
