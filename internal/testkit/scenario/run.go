package scenario

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/bench"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	// stepTimeout bounds every wait that no promise bounds.
	stepTimeout  = 3 * time.Minute
	pollInterval = 25 * time.Millisecond
)

// run is the state of one scenario. Validators are identified by their index in the genesis set.
type run struct {
	Options
	ctx        context.Context
	cancel     context.CancelFunc
	random     *rand.Rand
	cluster    *devnet.Devnet
	validators *types.ValidatorSet
	// anchor is read from the genesis file in the output directory, as an auditor would read it.
	anchor     *verify.Anchor
	forger     *forger
	httpClient *http.Client
	plan       plan
	// faulty lists the validators that misbehave, and branches the honest witnesses of each branch.
	faulty   []int
	branches [][]int
	// declaredOffenses are those that the scenario has signed for the faulty validators.
	declaredOffenses []offense
	// faultyFirms is set only in an attack.
	faultyFirms []string
	// attackStartHeight is the tip when the attack starts, and demotedShare the highest demoted faulty power since then.
	attackStartHeight types.Height
	demotedShare      float64
	loads             sync.WaitGroup

	// mutex guards report, which the load also writes.
	mutex  sync.Mutex
	report *Report
}

func newRun(ctx context.Context, entry definition, options Options) (r *run, err error) {
	r = &run{Options: options, random: rand.New(rand.NewPCG(options.Seed, 0)), httpClient: &http.Client{Transport: new(http.Transport), Timeout: stepTimeout}}
	if r.OutputDirectory, err = filepath.Abs(options.OutputDirectory); err != nil {
		return nil, err
	}
	r.report = &Report{
		Scenario: entry.name, Seed: r.Seed, ValidatorCount: r.ValidatorCount, Rate: r.Rate, Faulty: []string{}, Evidence: []EvidenceReport{},
		Measurements: map[string]float64{}, Loads: map[string]*bench.Summary{}, MissedTargets: []string{}, Failures: []string{},
	}
	if r.plan.SiteRoundTrips, err = getSiteRoundTrips(options.Network); err != nil {
		return nil, err
	}
	if err := r.createCluster(entry); err != nil {
		return nil, errors.Join(err, os.RemoveAll(r.getWorkPath("")))
	}
	r.ctx, r.cancel = context.WithCancel(ctx)
	return r, nil
}

func (r *run) getWorkPath(name string) string {
	return filepath.Join(r.OutputDirectory, workDirectoryName, name)
}

func (r *run) createCluster(entry definition) (err error) {
	workload := bench.NewGenerateOptions()
	workload.ValidatorCount, workload.AccountCount, workload.Seed = r.ValidatorCount, r.AccountCount, r.Seed
	workload.Rate, workload.Duration = r.Rate, entry.getLoadDuration(&r.Options)
	if _, err := bench.Generate(r.getWorkPath(workloadName), workload); err != nil {
		return err
	}
	init := devnet.InitOptions{Parameters: types.NewDefaultParameters()}
	init.Parameters.BlockIntervalMs = uint64(r.BlockInterval.Milliseconds())
	getWorkloadPath := func(name string) string { return filepath.Join(r.getWorkPath(workloadName), name) }
	if init.Validators, err = tablefile.ReadFile(getWorkloadPath(bench.ValidatorsFileName), tablefile.Options{}, tablefile.ReadValidators); err != nil {
		return err
	}
	if init.Accounts, err = tablefile.ReadFile(getWorkloadPath(bench.AccountsFileName), tablefile.Options{}, tablefile.ReadAccounts); err != nil {
		return err
	}
	if entry.attack != nil {
		if err := r.assignFaultyFirms(&init); err != nil {
			return err
		}
	}
	if entry.configure != nil {
		entry.configure(&init)
	}
	if err := devnet.Init(r.getWorkPath(devnetName), init); err != nil {
		return err
	}
	if r.cluster, err = devnet.Open(r.getWorkPath(devnetName), devnet.LaunchOptions{Environment: []string{directoryVariable + "=" + r.getWorkPath("")}}); err != nil {
		return err
	}
	r.validators, r.report.TotalPower = r.cluster.Genesis.Validators, r.cluster.Genesis.Validators.GetTotalPower()
	if r.forger, err = newForger(r.cluster); err != nil {
		return err
	}
	genesis, err := os.ReadFile(filepath.Join(r.cluster.Directory, devnet.GenesisFileName))
	if err != nil {
		return err
	}
	if r.anchor, err = verify.DecodeAnchor(genesis, types.BLSScheme{}); err != nil {
		return err
	}
	return r.writeOutput(devnet.GenesisFileName, genesis)
}

// writeOutput writes a file at a slash-separated path under the output directory.
func (r *run) writeOutput(name string, data []byte) error {
	path := filepath.Join(r.OutputDirectory, filepath.FromSlash(name))
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o644)
}

// startCluster records who is faulty, starts every node, and returns once all of them commit. The
// honest validators are one branch, unless the scenario has set branches.
func (r *run) startCluster(faulty []int) error {
	r.faulty = slices.Sorted(slices.Values(faulty))
	r.report.Faulty, r.report.FaultyPower = append(r.report.Faulty, r.getNames(r.faulty)...), r.sumPower(faulty)
	if r.branches == nil {
		r.branches = [][]int{r.listOthers(faulty)}
	}
	r.plan.Faulty = r.faulty
	// The load needs an index of every firm, whichever nodes the scenario takes away.
	r.plan.Indexers = r.branches[0][:min(len(r.branches[0]), indexerCount)]
	if err := r.publishPlan(); err != nil {
		return err
	}
	r.logf("starting %d validators, %d of them faulty with %.1f%% of the power", r.ValidatorCount, len(faulty), 100*r.getShare(faulty))
	if err := r.cluster.Start(r.ctx, r.cluster.ListNames("")...); err != nil {
		return err
	}
	return r.cluster.WaitUntilCommitting(r.ctx, stepTimeout, r.cluster.ListNames("")...)
}

// getWitness returns an honest validator of the first branch.
func (r *run) getWitness() int { return r.branches[0][0] }

// finish stops everything, and leaves only the results and the logs.
func (r *run) finish() error {
	r.cancel()
	r.loads.Wait()
	r.httpClient.CloseIdleConnections()
	err := r.cluster.Close()
	if err == nil {
		err = r.cluster.Remove(filepath.Join(r.OutputDirectory, logDirectoryName))
	}
	r.report.IsPassed = len(r.report.Failures) == 0
	return errors.Join(err, os.RemoveAll(r.getWorkPath("")), r.writeOutput(ReportFileName, verify.EncodeFile(r.report)))
}

func (r *run) logf(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	fmt.Fprintf(r.Log, "%s %s\n", time.Now().Format(time.TimeOnly), fmt.Sprintf(format, arguments...))
}

// failf records a broken promise.
func (r *run) failf(format string, arguments ...any) {
	r.logf("FAILED: "+format, arguments...)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.Failures = append(r.report.Failures, fmt.Sprintf(format, arguments...))
}

func (r *run) recordMeasurement(name string, value float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.Measurements[name] = math.Round(min(value, math.MaxFloat32)*1000) / 1000
}

// checkPromise records a measurement, and fails if it is above limit.
func (r *run) checkPromise(name string, value, limit float64) {
	if r.recordMeasurement(name, value); value > limit {
		r.failf("%s is %.6g, expected at most %.6g", name, value, limit)
	}
}

// checkTarget is checkPromise for a performance target.
func (r *run) checkTarget(name string, value, limit float64) {
	if r.EnforcesTargets {
		r.checkPromise(name, value, limit)
	} else if r.recordMeasurement(name, value); value > limit {
		r.report.MissedTargets = append(r.report.MissedTargets, fmt.Sprintf("%s is %.6g, expected at most %.6g", name, value, limit))
	}
}

func toMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }

// waitUntil polls check until it returns true. An error of check counts as "not yet", and is reported on a timeout.
func (r *run) waitUntil(description string, check func() (bool, error)) error {
	for deadline := time.Now().Add(stepTimeout); ; {
		isDone, err := check()
		if isDone && err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return errors.Join(fmt.Errorf("waited %v until %s", stepTimeout, description), err)
		}
		if err := wait.ForDelay(r.ctx, pollInterval); err != nil {
			return err
		}
	}
}

// newClient returns a client with every firm's key that talks only to nodes. The caller closes it.
func (r *run) newClient(nodes ...int) (*client.Client, error) {
	config, err := client.LoadConfig(filepath.Join(r.cluster.Directory, devnet.ClientConfigFileName))
	if err != nil {
		return nil, err
	}
	config.Endpoints = r.listEndpoints(nodes)
	return client.New(config, client.Options{Timeout: stepTimeout, Logger: slog.New(slog.DiscardHandler)})
}

// listEndpoints declares the honest ones of nodes as own if their firms cannot meet the witness rule, as on one side of a
// fork. The faulty firms are no help, because they count for nothing once they are convicted.
func (r *run) listEndpoints(nodes []int) (endpoints []client.Endpoint) {
	var honestFirms []string
	for _, index := range nodes {
		if !slices.Contains(r.faulty, index) {
			honestFirms = append(honestFirms, r.cluster.Nodes[index].Firm)
		}
	}
	needsOwnNodes := !types.NewWitnessRule(r.validators, nil).IsMetBy(honestFirms, 0)
	for _, index := range nodes {
		node, isOwn := r.cluster.Nodes[index], needsOwnNodes && (len(honestFirms) == 0 || !slices.Contains(r.faulty, index))
		endpoints = append(endpoints, client.Endpoint{URL: node.GetAPIURL(), Firm: node.Firm, TrustedBy: []string{client.AnyFirm}, IsOwn: isOwn})
	}
	return endpoints
}
