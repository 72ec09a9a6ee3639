package blackbox

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// fault injects one fault and undoes it.
type fault struct {
	description string
	inject      func(*scenario, context.Context) error
}

// disruption is a way to take validators out of the cluster, with its inverse.
type disruption func(s *scenario, names []string) (begin, end step)

var (
	killWholeCluster = fault{"kill every validator and audit the disks", func(s *scenario, ctx context.Context) error {
		return s.causeOutage(ctx, s.killAndAudit, s.startNodes(s.cluster.ListNames("")))
	}}
	killMinority = fault{"kill a minority", func(s *scenario, ctx context.Context) error {
		return s.disruptMinority(ctx, killNodes, s.drawMinority())
	}}
	restartInTurn   = fault{"stop and start each validator in turn", (*scenario).restartInTurn}
	wipeMinority    = fault{"wipe a minority", (*scenario).wipeMinority}
	restoreMinority = fault{"restore a minority from an old backup", (*scenario).restoreMinority}
	quorumFaults    = []fault{
		{"kill a third of the power", func(s *scenario, ctx context.Context) error {
			return s.blockQuorum(ctx, killNodes, s.drawBlockingSet())
		}},
		{"pause a third of the power", func(s *scenario, ctx context.Context) error {
			return s.blockQuorum(ctx, pauseNodes, s.drawBlockingSet())
		}},
		{"partition into two sides without a quorum", func(s *scenario, ctx context.Context) error {
			return s.blockQuorum(ctx, partitionNodes, s.blockingSide)
		}},
	}
)

// These scenarios also set RecordOptions.HasClientFaults, RecordOptions.HasSettlement and Record.HasIsolatedFaults.
const (
	clientFaultsScenario = "client-faults"
	settlementScenario   = "settlement"
	recoveryScenario     = "recovery"
)

var scenarioFaults = map[string][]fault{
	clientFaultsScenario: slices.Concat(clockFaults, chaosFaults),
	settlementScenario:   append([]fault{restartInTurn}, chaosFaults...),
	recoveryScenario:     slices.Concat(quorumFaults, []fault{killWholeCluster, killMinority, wipeMinority, restoreMinority}),
	"no-quorum":          quorumFaults,
	"disk-rollback": {
		wipeMinority, restoreMinority, killWholeCluster,
		{"restore a minority within a stalled height", (*scenario).restoreDuringStall},
	},
	"chaos": chaosFaults,
}

var chaosFaults = slices.Concat(quorumFaults, []fault{
	wipeMinority, restoreMinority, killWholeCluster, killMinority,
	{"pause a minority", func(s *scenario, ctx context.Context) error {
		return s.disruptMinority(ctx, pauseNodes, s.drawMinority())
	}},
	{"partition a minority", func(s *scenario, ctx context.Context) error {
		return s.disruptMinority(ctx, partitionNodes, s.minoritySide)
	}},
	{"kill, start and pause validators at random", (*scenario).overlapFaults},
})

func killNodes(s *scenario, names []string) (begin, end step) {
	return func(ctx context.Context) error { return s.cluster.Kill(ctx, names...) }, s.startNodes(names)
}

func pauseNodes(s *scenario, names []string) (begin, end step) {
	return func(context.Context) error { return s.cluster.Pause(names...) }, func(context.Context) error { return s.cluster.Resume(names...) }
}

func partitionNodes(s *scenario, names []string) (begin, end step) {
	return func(context.Context) error { return s.cluster.Partition(names...) }, func(context.Context) error { return s.cluster.Heal() }
}

// disruptMinority requires the others to keep acknowledging.
func (s *scenario) disruptMinority(ctx context.Context, disrupt disruption, names []string) error {
	begin, end := disrupt(s, names)
	return runSteps(ctx, begin, s.waitForFaultDuration, s.waitForAcknowledgement, end)
}

func (s *scenario) blockQuorum(ctx context.Context, disrupt disruption, names []string) error {
	begin, end := disrupt(s, names)
	return s.causeOutage(ctx, begin, end)
}

// causeOutage declares an outage from the end of begin, over the steps, to the start of end.
func (s *scenario) causeOutage(ctx context.Context, begin, end step, steps ...step) error {
	if err := begin(ctx); err != nil {
		return err
	}
	start := s.recorder.GetOffset()
	if err := runSteps(ctx, append(steps, s.waitForFaultDuration)...); err != nil {
		return err
	}
	s.recorder.AddOutage(Interval{start, s.recorder.GetOffset()})
	return end(ctx)
}

// restartInTurn is a rolling restart, in which each validator gets the time to hand over.
func (s *scenario) restartInTurn(ctx context.Context) error {
	var steps []step
	for _, name := range s.cluster.ListNames("") {
		steps = append(steps, func(ctx context.Context) error { return s.cluster.Stop(ctx, name) }, s.startNodes([]string{name}), s.waitUntilVoting)
	}
	return runSteps(ctx, steps...)
}

func (s *scenario) wipeMinority(ctx context.Context) error {
	names := s.drawMinority()
	kill, start := killNodes(s, names)
	return runSteps(ctx, kill, func(context.Context) error { return s.cluster.Wipe(names...) }, start)
}

// restoreMinority restarts the validators at once, while the height that they voted in is undecided.
func (s *scenario) restoreMinority(ctx context.Context) error {
	names := s.drawMinority()
	kill, start := killNodes(s, names)
	return runSteps(ctx, kill, s.backUpDisks(names), start, s.waitUntilVoting, s.waitForFaultDuration, kill, s.restoreDisks(names), start)
}

// restoreDuringStall makes validators forget their votes at a height that stays undecided.
func (s *scenario) restoreDuringStall(ctx context.Context) error {
	names := s.drawMinority()
	kill, start := killNodes(s, names)
	if err := runSteps(ctx, kill, s.backUpDisks(names), start, s.waitUntilVoting); err != nil {
		return err
	}
	partition, heal := partitionNodes(s, s.blockingSide)
	return s.causeOutage(ctx, partition, heal, s.waitForFaultDuration, kill, s.restoreDisks(names), start)
}

// overlapFaults waits for no recovery, so its faults hit start-up, catch-up and round changes.
func (s *scenario) overlapFaults(ctx context.Context) error {
	allNames := s.cluster.ListNames("")
	var steps []step
	for range 16 {
		names := []string{allNames[s.random.IntN(len(allNames))]}
		kill, start := killNodes(s, names)
		pause, resume := pauseNodes(s, names)
		choices := [][]step{{kill}, {kill, start}, {kill, start}, {pause}, {resume, start}}
		delay := time.Duration(s.random.Int64N(int64(s.options.FaultDuration/4) + 1))
		steps = append(append(steps, choices[s.random.IntN(len(choices))]...), func(ctx context.Context) error { return wait.ForDelay(ctx, delay) })
	}
	_, resumeAll := pauseNodes(s, allNames)
	return runSteps(ctx, append(steps, resumeAll, s.startNodes(allNames))...)
}

func (s *scenario) backUpDisks(names []string) step {
	return s.visitDisks(names, func(dataDirectory, backupDirectory string) error {
		return os.CopyFS(backupDirectory, os.DirFS(dataDirectory))
	})
}

func (s *scenario) restoreDisks(names []string) step {
	return s.visitDisks(names, func(dataDirectory, backupDirectory string) error {
		if err := os.RemoveAll(dataDirectory); err != nil {
			return err
		}
		return os.Rename(backupDirectory, dataDirectory)
	})
}

func (s *scenario) visitDisks(names []string, visit func(dataDirectory, backupDirectory string) error) step {
	return func(context.Context) error {
		for _, name := range names {
			home := s.cluster.GetHomeDirectory(name)
			if err := visit(filepath.Join(home, config.NewDefault().DataDirectory), filepath.Join(home, "backup")); err != nil {
				return err
			}
		}
		return nil
	}
}

// drawMinority returns a random maximal set with less than a third of the power.
func (s *scenario) drawMinority() []string {
	return s.drawNames(func(_, powerWith, totalPower types.Power) bool { return 3*powerWith < totalPower })
}

// drawBlockingSet returns a random set that has at least a third of the power and no quorum.
func (s *scenario) drawBlockingSet() []string {
	return s.drawNames(func(power, powerWith, totalPower types.Power) bool {
		return 3*power < totalPower && 3*powerWith <= 2*totalPower
	})
}

func (s *scenario) drawNames(isAdded func(power, powerWith, totalPower types.Power) bool) (names []string) {
	validators, power := s.cluster.Genesis.Validators, types.Power(0)
	for _, index := range s.random.Perm(validators.GetCount()) {
		if validator := validators.GetValidator(index); isAdded(power, power+validator.Power, validators.GetTotalPower()) {
			names, power = append(names, validator.Name), power+validator.Power
		}
	}
	fmt.Fprintf(s.options.Progress, "           drew %v with %d of %d power\n", names, power, validators.GetTotalPower())
	return names
}
