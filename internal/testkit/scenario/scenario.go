// Package scenario stages faults on clusters of real validator processes under load, and checks the
// promises against its knowledge of who misbehaved.
//
// Every process runs the production node. A plan file tells it which messages its network loses and, if
// it is faulty, how it misbehaves. To add a scenario, write a definition and list it in definitions.
package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
)

const (
	minValidatorCount = 4
	// maxFastValidatorCount is the largest cluster whose default block interval is fastBlockInterval.
	maxFastValidatorCount = 20
	fastBlockInterval     = 250 * time.Millisecond
)

// Options are the size and the environment of one run.
type Options struct {
	OutputDirectory string
	ValidatorCount  int
	AccountCount    int
	Seed            uint64
	// Rate is the load in transfers a second.
	Rate float64
	// BlockInterval may be 0, which selects it by ValidatorCount.
	BlockInterval time.Duration
	// Network is local, regional or global. The last two delay the validators' messages between four sites.
	Network           string
	PermutationCount  int
	PartitionDuration time.Duration
	// EnforcesTargets makes a missed performance target a failure. Otherwise it is only reported,
	// because it depends on what else the machine does.
	EnforcesTargets bool
	// Log receives one line for each step. It may be nil.
	Log io.Writer
}

// NewDefaultOptions returns a run that suits a laptop.
func NewDefaultOptions() Options {
	return Options{ValidatorCount: 7, AccountCount: 10_000, Seed: 1, Rate: 500, PermutationCount: 1_000_000, PartitionDuration: 30 * time.Second}
}

// definition is one scenario.
type definition struct {
	name, summary string
	// getLoadDuration returns the length of one replay of the load.
	getLoadDuration func(options *Options) time.Duration
	// configure, if set, changes the genesis or the nodes' settings.
	configure func(*devnet.InitOptions)
	// execute starts the cluster and stages the fault. It returns an error if it cannot go on, and
	// records other broken promises with run.failf.
	execute func(*run) error
	// attack is set by newAttackScenario.
	attack *attack
	// isBlackBox leaves the cluster, the load, the checks and the report to package blackbox.
	isBlackBox bool
}

var definitions = []definition{
	equivocationScenario, lunaticScenario, forwardLunaticScenario, amnesiaScenario, forkDescendantsScenario,
	evidenceFloodScenario, evidenceCensorshipScenario, partitionReturnScenario, diskRollbackScenario, noQuorumScenario, settlementScenario, chaosScenario,
	recoveryScenario, clientFaultsScenario, proposerCaptureScenario, transferCensorshipScenario, withholdingScenario, invalidVotesScenario, resourceExhaustionScenario,
	mixedAttacksScenario,
}

// ListNames returns the names of all scenarios.
func ListNames() (names []string) {
	for _, entry := range definitions {
		names = append(names, entry.name)
	}
	return names
}

// GetSummary returns one line about the scenario with name.
func GetSummary(name string) string {
	entry, _ := findDefinition(name)
	return entry.summary
}

func findDefinition(name string) (definition, error) {
	index := slices.IndexFunc(definitions, func(entry definition) bool { return entry.name == name })
	if index < 0 {
		return definition{}, fmt.Errorf("unknown scenario %q, expected one of %q", name, ListNames())
	}
	return definitions[index], nil
}

func (o *Options) applyDefaults() error {
	if o.ValidatorCount < minValidatorCount || o.PermutationCount < 1 || o.PartitionDuration <= 0 || o.BlockInterval < 0 {
		return fmt.Errorf("a scenario needs at least %d validators (got %d), and a positive permutation count, partition duration and block interval",
			minValidatorCount, o.ValidatorCount)
	}
	if o.ValidatorCount <= maxFastValidatorCount {
		o.BlockInterval = cmp.Or(o.BlockInterval, fastBlockInterval)
	}
	o.BlockInterval, o.Log = cmp.Or(o.BlockInterval, time.Second), cmp.Or(o.Log, io.Discard)
	if entries, _ := os.ReadDir(o.OutputDirectory); len(entries) > 0 {
		return fmt.Errorf("output directory %s is not empty; remove it or choose another --out", o.OutputDirectory)
	}
	return nil
}

// Run executes the scenario with name. The nodes are processes of the current executable, which must
// dispatch "node" to NewNodeCommand. The error is nil exactly if every promise held; the report is nil
// only if no cluster was created, and for a black-box scenario, which writes its summary to Options.Log.
func Run(ctx context.Context, name string, options Options) (*Report, error) {
	entry, err := findDefinition(name)
	if err != nil {
		return nil, err
	}
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	if entry.isBlackBox {
		return nil, runBlackBox(ctx, name, options)
	}
	r, err := newRun(ctx, entry, options)
	if err != nil {
		return nil, err
	}
	if err := entry.execute(r); err != nil {
		r.failf("%v", err)
	} else {
		r.checkPromises()
	}
	err = r.finish()
	if len(r.report.Failures) > 0 {
		err = errors.Join(fmt.Errorf("scenario %s failed: %s", name, r.report.Failures[0]), err)
	}
	return r.report, err
}
