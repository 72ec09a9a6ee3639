package blackbox

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The files that a run writes.
const (
	RecordFileName  = "record.gob.gz"
	AuditFileSuffix = ".audit.gob.gz"
)

const (
	minValidatorCount = 4
	// A short window and frequent snapshots let a brief run reach expiry, old references and state sync.
	scenarioBlockIntervalMs  = 200
	scenarioReferenceWindow  = 60
	scenarioSnapshotInterval = 25
)

// ScenarioOptions describes a run of RunScenario. A zero number selects its default.
type ScenarioOptions struct {
	OutputDirectory string
	// ValidatorCount defaults to 10.
	ValidatorCount int
	// AccountCount defaults to 240.
	AccountCount int
	// Seed selects the powers, the workload and the faults.
	Seed uint64
	// Rate is the number of rows a second; the default is 1,000.
	Rate float64
	// IsOverloaded says that Rate exceeds the chain's capacity. That fault never ends, so any read may fail.
	IsOverloaded bool
	// RoundCount is how often each of the scenario's faults occurs; the default is 2.
	RoundCount int
	// FaultDuration is how long each fault lasts; the default is 2 s.
	FaultDuration time.Duration
	// Parameters override genesis parameters, by their JSON names.
	Parameters map[string]uint64
	// MaxBatch is client.Options.MaxBatch.
	MaxBatch int
	// HasClientFaults is RecordOptions.HasClientFaults.
	HasClientFaults bool
	// HasSettlement is RecordOptions.HasSettlement.
	HasSettlement bool
	// SetClockOffsets shifts the wall clocks of the named validators, and corrects all others.
	SetClockOffsets func(map[string]time.Duration) error
	Launch          devnet.LaunchOptions
	// Progress receives a line for each step; nil discards them.
	Progress io.Writer
	// InspectCluster, if set, is a further check of the stopped cluster.
	InspectCluster func(*devnet.Devnet) error
}

// ListScenarios returns the names that RunScenario accepts.
func ListScenarios() []string { return slices.Sorted(maps.Keys(scenarioFaults)) }

// RunScenario starts a local cluster of honest validators, injects the named scenario's faults under a
// recorded load, and checks the record. It leaves the genesis, the record, the audits, the logs and
// report.json in the output directory. A broken promise is an error beside the report.
func RunScenario(ctx context.Context, name string, options ScenarioOptions) (*Report, error) {
	options.HasClientFaults = options.HasClientFaults || name == clientFaultsScenario
	options.HasSettlement = options.HasSettlement || name == settlementScenario
	return runFaults(ctx, name, scenarioFaults[name], options)
}

func runFaults(ctx context.Context, name string, faults []fault, options ScenarioOptions) (*Report, error) {
	options.ValidatorCount, options.Rate = cmp.Or(options.ValidatorCount, 10), cmp.Or(options.Rate, 1000)
	options.RoundCount, options.FaultDuration = cmp.Or(options.RoundCount, 2), cmp.Or(options.FaultDuration, 2*time.Second)
	options.AccountCount, options.Progress = cmp.Or(options.AccountCount, 240), cmp.Or(options.Progress, io.Discard)
	if faults == nil || options.ValidatorCount < minValidatorCount || options.AccountCount < 0 {
		return nil, fmt.Errorf("got scenario %q with %d validators and %d accounts, expected one of %v with at least %d and 1",
			name, options.ValidatorCount, options.AccountCount, ListScenarios(), minValidatorCount)
	}
	cluster, err := createCluster(options)
	if err != nil {
		return nil, err
	}
	s := &scenario{cluster: cluster, options: options, random: rand.New(rand.NewPCG(options.Seed, 1<<32))}
	record, err := s.run(ctx, faults)
	if record != nil {
		record.HasIsolatedFaults = name == recoveryScenario
	}
	if record != nil && options.HasSettlement {
		var readErr error
		record.Settlement.Blocks, readErr = readChain(cluster)
		err = errors.Join(err, readErr)
	}
	if record != nil && options.InspectCluster != nil {
		err = errors.Join(err, options.InspectCluster(cluster))
	}
	logDirectory := filepath.Join(options.OutputDirectory, "logs")
	err = errors.Join(err, cluster.Close(), cluster.Remove(logDirectory),
		os.Rename(filepath.Join(logDirectory, devnet.GenesisFileName), filepath.Join(options.OutputDirectory, devnet.GenesisFileName)))
	if record == nil {
		return nil, err
	}
	report, checkErr := Check(record, s.audits)
	if checkErr != nil {
		return nil, errors.Join(err, checkErr)
	}
	err = errors.Join(err, report.GetError())
	return report, errors.Join(err, s.writeOutput(name, record, report, err == nil))
}

func createCluster(options ScenarioOptions) (*devnet.Devnet, error) {
	validators, err := devnet.GenerateValidators(options.ValidatorCount, options.Seed)
	if err != nil {
		return nil, err
	}
	parameters := types.NewDefaultParameters()
	parameters.BlockIntervalMs, parameters.ReferenceWindow = scenarioBlockIntervalMs, scenarioReferenceWindow
	for name, value := range options.Parameters {
		if err := parameters.SetValue(name, value); err != nil {
			return nil, err
		}
	}
	hasStatements, accounts := options.HasClientFaults && options.Seed%2 == 1, generateAccounts(validators, options.AccountCount)
	if options.HasSettlement {
		hasStatements, accounts = true, append(accounts, generateSettlementAccounts(validators)...)
	}
	directory := filepath.Join(options.OutputDirectory, "devnet")
	err = devnet.Init(directory, devnet.InitOptions{
		Validators: validators, Accounts: accounts, Parameters: parameters,
		Overrides: []string{fmt.Sprintf("consensus.snapshot_interval=%d", scenarioSnapshotInterval), fmt.Sprintf("index.statements=%t", hasStatements)},
	})
	if err != nil {
		return nil, err
	}
	return devnet.Open(directory, options.Launch)
}

// generateAccounts spreads accounts of two assets over the validators' firms.
func generateAccounts(validators []tablefile.Validator, accountCount int) []tablefile.Account {
	accounts := make([]tablefile.Account, accountCount)
	for index := range accounts {
		asset, _ := types.NewAsset([]string{"USD", "EUR"}[index%2], tablefile.DefaultDecimals) // The codes are valid.
		accounts[index] = tablefile.Account{
			ID: types.AccountID(index + 1), Firm: validators[index/2%len(validators)].Firm, Asset: asset, Balance: types.Amount(100_000 * (1 + index%61)),
		}
	}
	return accounts
}

// scenario is the state of one RunScenario.
type scenario struct {
	cluster  *devnet.Devnet
	options  ScenarioOptions
	random   *rand.Rand
	recorder *Recorder
	audits   []*Audit
	// minoritySide and blockingSide are the planned partitions.
	minoritySide, blockingSide []string
}

func (s *scenario) run(ctx context.Context, faults []fault) (*Record, error) {
	allNames := s.cluster.ListNames("")
	s.minoritySide, s.blockingSide = s.drawMinority(), s.drawBlockingSet()
	if err := s.cluster.PlanPartitions([][]string{s.minoritySide, s.blockingSide}); err != nil {
		return nil, err
	}
	if err := s.cluster.Start(ctx, allNames...); err != nil {
		return nil, err
	}
	if err := s.waitUntilVoting(ctx); err != nil {
		return nil, err
	}
	recordOptions := NewRecordOptions()
	recordOptions.Rate, recordOptions.Seed, recordOptions.DrainTimeout = s.options.Rate, s.options.Seed, recoveryTimeout
	recordOptions.MaxBatch, recordOptions.HasClientFaults, recordOptions.HasSettlement = s.options.MaxBatch, s.options.HasClientFaults, s.options.HasSettlement
	var err error
	if s.recorder, err = NewRecorder(ctx, s.cluster, recordOptions); err != nil {
		return nil, err
	}
	stop := make(chan struct{})
	var faultErr error
	go func() {
		defer close(stop)
		faultErr = s.injectFaults(ctx, faults)
	}()
	record, err := s.recorder.Run(ctx, stop)
	<-stop
	fmt.Fprintf(s.options.Progress, "%6d ms: the clients have finished\n", s.recorder.GetOffset().Milliseconds())
	return record, errors.Join(faultErr, err, s.killAndAudit(ctx))
}

// injectFaults applies the faults in random order, and requires a full recovery after each. A span without faults follows.
func (s *scenario) injectFaults(ctx context.Context, faults []fault) error {
	if err := s.waitForAcknowledgement(ctx); err != nil {
		return err
	}
	for range s.options.RoundCount {
		for _, index := range s.random.Perm(len(faults)) {
			next := faults[index]
			fmt.Fprintf(s.options.Progress, "%6d ms: %s\n", s.recorder.GetOffset().Milliseconds(), next.description)
			err := runSteps(ctx, func(ctx context.Context) error { return next.inject(s, ctx) }, s.waitUntilVoting, s.waitForAcknowledgement)
			if err != nil {
				return fmt.Errorf("%s: %w", next.description, err)
			}
		}
	}
	if s.options.IsOverloaded {
		return nil
	}
	if err := s.waitUntilReady(ctx); err != nil {
		return err
	}
	fmt.Fprintf(s.options.Progress, "%6d ms: no further fault; every read must be answered\n", s.recorder.GetOffset().Milliseconds())
	s.recorder.endFaults()
	return runSteps(ctx, s.waitForFaultDuration, s.waitForAcknowledgement)
}

func (s *scenario) writeOutput(name string, record *Record, report *Report, isPassed bool) error {
	directory := s.options.OutputDirectory
	text, err := json.MarshalIndent(struct {
		Scenario string   `json:"scenario"`
		Seed     uint64   `json:"seed"`
		IsPassed bool     `json:"passed"`
		Faulty   []string `json:"faulty"`
		*Report
	}{name, s.options.Seed, isPassed, []string{}, report}, "", "  ")
	for _, audit := range s.audits {
		err = errors.Join(err, WriteFile(filepath.Join(directory, audit.Label+AuditFileSuffix), audit))
	}
	return errors.Join(err, WriteFile(filepath.Join(directory, RecordFileName), record),
		os.MkdirAll(filepath.Join(directory, "evidence"), 0o755), os.WriteFile(filepath.Join(directory, "report.json"), text, 0o644))
}
