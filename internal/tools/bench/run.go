package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	// DefaultMaxBatch keeps a run at or below 50 transfers a signature.
	DefaultMaxBatch = 50
	// LocalDevnetName is the directory, in the output directory, of the cluster that Run starts.
	LocalDevnetName = "devnet"

	startTimeout = 5 * time.Minute
)

// ErrInvalidWorkload marks a workload that Run refused before it started or submitted anything.
var ErrInvalidWorkload = errors.New("the workload was refused")

var errRepeat = errors.New("another row or an earlier run on this devnet used its reference; " +
	"make the references of each firm unique, or pass a new --reference-prefix")

// RunOptions describes one run.
type RunOptions struct {
	WorkloadDirectory string
	OutputDirectory   string
	// DevnetDirectory names a running devnet; "" starts a local one from Init and Launch, and applies faults.csv.
	DevnetDirectory string
	// Init gets its validators and accounts from the workload.
	Init   devnet.InitOptions
	Launch devnet.LaunchOptions
	// KeepDevnet leaves the local devnet's files in the output directory; otherwise only its logs stay.
	KeepDevnet bool
	// ReferencePrefix makes the references new on a devnet that has run the workload before.
	ReferencePrefix string
	// PrefillCount is the number of transfers that are executed, and not measured, before the replay.
	PrefillCount int
	Client       client.Options
	// Firms, if set, limits this machine to the rows of these firms; a group goes with its first row. It needs
	// DevnetDirectory and either ListenAddress, where it waits for the other firms' machines and then checks all
	// results, or JoinAddress, which is that machine's address.
	Firms                      []string
	ListenAddress, JoinAddress string
	// Log receives one line for each phase and fault.
	Log io.Writer
	// TrackProgress, if set, is called when the replay starts; stop is called when it ends.
	TrackProgress func(rowCount int, getResultCount func() int64) (stop func())
}

// runner is the state of one Run.
type runner struct {
	RunOptions
	cluster   *devnet.Devnet
	faults    []devnet.Fault
	replay    *replay
	submitter *submitter
	// client has every key. firmClient has only those of Firms, so it prefers their nodes as their own client would.
	client, firmClient *client.Client
	usage              *usageMonitor
	workers            []*peerLink
}

// Run replays a workload and writes the output files. It returns a summary whenever the replay finished,
// and an error unless every row has a timely answer and the ledger model agrees with all of them. With a JoinAddress it returns
// no summary and writes no file.
func Run(ctx context.Context, options RunOptions) (summary *Summary, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &runner{RunOptions: options}
	if r.DevnetDirectory != "" {
		if r.cluster, err = devnet.Open(r.DevnetDirectory, r.Launch); err != nil {
			return nil, err
		}
	}
	if err := r.loadWorkload(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidWorkload, err)
	}
	if err := r.clearOutputs(); err != nil {
		return nil, err
	}
	if r.DevnetDirectory == "" {
		if err := r.createDevnet(); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, r.closeDevnet()) }()
		if err := r.startDevnet(ctx); err != nil {
			return nil, err
		}
	}
	if err := r.openClient(ctx); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.client.Close(), r.firmClient.Close()) }()
	r.submitter.firmClient, r.submitter.groupClient = r.firmClient, r.client
	if r.JoinAddress != "" {
		return nil, r.runWorker(ctx)
	}
	if r.PrefillCount > 0 {
		if err := r.prefillChain(ctx); err != nil {
			return nil, err
		}
	}
	var opening []types.Amount
	if r.DevnetDirectory != "" || r.PrefillCount > 0 {
		if opening, err = r.saveBalances(ctx, OpeningBalancesFileName); err != nil {
			return nil, err
		}
	}
	if r.ListenAddress != "" {
		if err := r.acceptWorkers(ctx); err != nil {
			return nil, err
		}
	}
	if summary, err = r.measureReplay(ctx); err != nil {
		return nil, err
	}
	if summary.UnknownCount > 0 {
		r.logf("finding the outcomes of %d rows that timed out", summary.UnknownCount)
	}
	if err := r.submitter.resolveUnknownRows(ctx); err != nil {
		return summary, err
	}
	return summary, r.writeOutputs(ctx, summary, opening)
}

func (r *runner) logf(format string, arguments ...any) {
	if r.Log != nil {
		fmt.Fprintf(r.Log, "%s %s\n", time.Now().Format(time.TimeOnly), fmt.Sprintf(format, arguments...))
	}
}

func (r *runner) getOutputPath(name string) string { return filepath.Join(r.OutputDirectory, name) }

// loadWorkload reads and checks the files of the workload.
func (r *runner) loadWorkload() (err error) {
	r.logf("reading %s", r.WorkloadDirectory)
	faultsPath := filepath.Join(r.WorkloadDirectory, FaultsFileName)
	r.faults, err = tablefile.ReadFile(faultsPath, tablefile.Options{}, devnet.ReadFaults)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	assets := r.Init.Assets
	if r.cluster != nil {
		if assets = devnet.ListAssets(r.cluster.Genesis); len(r.faults) > 0 {
			r.logf("%s is not applied to an existing devnet", FaultsFileName)
			r.faults = nil
		}
	}
	w, err := loadWorkload(r.WorkloadDirectory, assets, r.ReferencePrefix)
	if err != nil {
		return err
	}
	if r.replay = newReplay(w); r.cluster != nil {
		return nil
	}
	r.Init.Accounts = w.accounts
	r.Init.Validators, err = tablefile.ReadFile(filepath.Join(r.WorkloadDirectory, ValidatorsFileName), tablefile.Options{}, tablefile.ReadValidators)
	if err != nil {
		return err
	}
	if err := devnet.CheckFaults(r.faults, r.Init.Validators); err != nil {
		return fmt.Errorf("%s: %w", faultsPath, err)
	}
	return nil
}

// clearOutputs creates the output directory, and removes the files of an earlier run from it.
func (r *runner) clearOutputs() error {
	if r.JoinAddress != "" {
		return nil
	}
	if directory := r.getOutputPath(LocalDevnetName); r.DevnetDirectory == "" && devnet.Exists(directory) {
		return fmt.Errorf("%s is the cluster of an earlier run; remove it or choose another --out", directory)
	}
	for _, name := range []string{ResultsFileName, EndsFileName, BalancesFileName, SummaryFileName, TimelineFileName, FirmsFileName, CostsFileName, UsageFileName, OpeningBalancesFileName} {
		if err := os.Remove(r.getOutputPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return os.MkdirAll(r.OutputDirectory, 0o755)
}

func (r *runner) createDevnet() (err error) {
	if err := devnet.Init(r.getOutputPath(LocalDevnetName), r.Init); err != nil {
		return err
	}
	r.cluster, err = devnet.Open(r.getOutputPath(LocalDevnetName), r.Launch)
	return err
}

func (r *runner) startDevnet(ctx context.Context) error {
	if err := r.cluster.PlanFaults(r.faults); err != nil {
		return fmt.Errorf("%s: %w", FaultsFileName, err)
	}
	r.logf("starting %d validators in %s", len(r.cluster.Nodes), r.cluster.Directory)
	if err := r.cluster.Start(ctx, r.cluster.ListNames("")...); err != nil {
		return err
	}
	return r.cluster.WaitUntilCommitting(ctx, startTimeout, r.cluster.ListNames("")...)
}

func (r *runner) closeDevnet() error {
	if err := r.cluster.Close(); err != nil || r.KeepDevnet {
		return err
	}
	return r.cluster.Remove(r.getOutputPath("logs"))
}

func (r *runner) openClient(ctx context.Context) (err error) {
	if err := r.replay.assignSigners(r.cluster.Genesis); err != nil {
		return err
	}
	if err := r.replay.selectLocalFirms(r.Firms, r.cluster.Genesis); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidWorkload, err)
	}
	r.submitter = newSubmitter(r.replay)
	r.Client.MaxPending = r.submitter.getMaxPendingCount()
	config, err := client.LoadConfig(filepath.Join(r.cluster.Directory, devnet.ClientConfigFileName))
	if err != nil {
		return err
	}
	if r.client, err = r.connectClient(ctx, config); err != nil || len(r.Firms) == 0 {
		r.firmClient = r.client
		return err
	}
	config.Keys = slices.DeleteFunc(config.Keys, func(key client.FirmKey) bool { return !slices.Contains(r.Firms, key.Firm) })
	if r.firmClient, err = r.connectClient(ctx, config); err != nil {
		return errors.Join(err, r.client.Close())
	}
	return nil
}

// connectClient returns a client with open connections and measured distances, as one that has been running would have them.
func (r *runner) connectClient(ctx context.Context, config client.Config) (*client.Client, error) {
	c, err := client.New(config, r.Client)
	if err != nil {
		return nil, err
	}
	r.cluster.QueryStatuses(ctx, c, r.cluster.ListNames("")...) // These response times include the handshakes.
	statuses := r.cluster.QueryStatuses(ctx, c, r.cluster.ListNames("")...)
	if !slices.ContainsFunc(statuses, func(status devnet.NodeStatus) bool { return status.Err == nil }) {
		return nil, errors.Join(fmt.Errorf("no node of %s answers: %w", r.cluster.Directory, statuses[0].Err), c.Close())
	}
	return c, nil
}

// replayLocalRows submits the rows of this machine, and waits for their results.
func (r *runner) replayLocalRows(ctx context.Context, startTime time.Time) (report partReport, err error) {
	startCPUTime := getOwnCPUTime()
	if err := r.submitter.submitRows(ctx, startTime); err != nil {
		return report, err
	}
	if err := r.submitter.waitForResults(ctx); err != nil {
		return report, err
	}
	for _, c := range r.submitter.listClients() {
		statistics := c.GetStatistics()
		report.SignatureCount, report.SignedRowCount = report.SignatureCount+statistics.SignatureCount, report.SignedRowCount+statistics.SignedRowCount
	}
	report.LoadCPUTime = getOwnCPUTime() - startCPUTime
	return report, nil
}

// measureReplay replays the rows while it applies the faults and samples the validators' usage.
func (r *runner) measureReplay(parent context.Context) (*Summary, error) {
	firstCommit, err := r.client.GetCommitProof(parent, 0)
	if err != nil {
		return nil, fmt.Errorf("read the latest commit: %w", err)
	}
	runtime.GC() // Collects the garbage of loading before the clock starts.
	r.usage = newUsageMonitor(r.cluster.Nodes)
	r.usage.scrapeNodes(parent, r.cluster.Nodes)
	r.logf("replaying %d rows over %v", len(r.replay.results), r.replay.getDuration().Round(time.Second))
	stopProgress := func() {}
	if r.TrackProgress != nil {
		stopProgress = r.TrackProgress(len(r.replay.listRows(r.replay.localFirms)), r.replay.resultCount.Load)
	}

	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	var faultTask, usageTask sync.WaitGroup
	if err := r.startWorkers(); err != nil {
		cancel(err)
	}
	startTime := time.Now()
	usageTask.Go(func() { r.usage.monitorUsage(ctx) })
	faultTask.Go(func() {
		if err := r.applyFaults(ctx, startTime); err != nil {
			cancel(err)
		}
	})
	total, err := r.replayLocalRows(ctx, startTime)
	var reports []partReport
	if err == nil {
		reports, err = r.mergeWorkerReports()
	}
	if err != nil {
		cancel(err)
	}
	faultTask.Wait()
	stopProgress()
	elapsed := time.Since(startTime)
	err = context.Cause(ctx)
	cancel(nil)
	usageTask.Wait()
	if err != nil {
		return nil, err
	}
	r.usage.scrapeNodes(parent, r.cluster.Nodes)
	blockIntervalMs := r.measureBlockInterval(parent, firstCommit)

	for _, report := range reports {
		total.SignatureCount, total.SignedRowCount = total.SignatureCount+report.SignatureCount, total.SignedRowCount+report.SignedRowCount
		total.LoadCPUTime += report.LoadCPUTime
	}
	summary := summarizeResults(r.replay.workload, r.replay.results)
	summary.Firms, summary.Waiting = r.replay.summarizeFirms(), r.replay.summarizeWaiting()
	summary.TransfersPerSignature, summary.Machines = computeRatio(float64(total.SignedRowCount), float64(total.SignatureCount)), r.summarizeMachines()
	summary.ValidatorCPUSeconds, summary.MaxValidatorRSSBytes, summary.MeasuredValidatorCount = r.usage.getTotals()
	summary.ValidatorCPUSeconds = computeRatio(summary.ValidatorCPUSeconds, 1)
	summary.CoresPerValidator = computeRatio(summary.ValidatorCPUSeconds, elapsed.Seconds()*float64(summary.MeasuredValidatorCount))
	summary.CPUMicrosecondsPerTransfer = computeRatio(1e6*summary.ValidatorCPUSeconds, float64(summary.TransferCount*summary.MeasuredValidatorCount))
	summary.PrefillCount, summary.ValidatorCount, summary.BlockIntervalMs = r.PrefillCount, len(r.cluster.Nodes), blockIntervalMs
	summary.ElapsedSeconds, summary.LoadCPUSeconds = elapsed.Round(time.Millisecond).Seconds(), total.LoadCPUTime.Round(time.Millisecond).Seconds()
	return summary, nil
}

func (r *runner) applyFaults(ctx context.Context, startTime time.Time) error {
	const scrapeLead = 200 * time.Millisecond
	for _, fault := range r.faults {
		if err := sleepUntil(ctx, startTime.Add(fault.Offset-scrapeLead)); err != nil {
			return err
		}
		// A killed process takes its CPU counter with it, so read it just before. The fault is never delayed for that.
		scrapeContext, cancel := context.WithDeadline(ctx, startTime.Add(fault.Offset))
		r.usage.scrapeNodes(scrapeContext, slices.DeleteFunc(slices.Clone(r.cluster.Nodes),
			func(node devnet.Node) bool { return !slices.Contains(fault.Names, node.Name) }))
		<-scrapeContext.Done()
		cancel()
		r.logf("at %v: %s (%d validators)", time.Since(startTime).Round(time.Millisecond), fault.Action, len(fault.Names))
		if err := r.cluster.ApplyFault(ctx, fault); err != nil {
			return fmt.Errorf("%s at %v: %w", fault.Action, fault.Offset, err)
		}
	}
	return nil
}

// measureBlockInterval returns the mean time between the blocks since first, or 0 if no node answers.
func (r *runner) measureBlockInterval(ctx context.Context, first *verify.ProofFile) float64 {
	ctx, cancel := context.WithTimeout(ctx, scrapeInterval)
	defer cancel()
	last, err := r.client.GetCommitProof(ctx, r.firmClient.GetVerifiedHeight())
	if err != nil {
		return 0
	}
	from, to := &first.Header, &last.Header
	return computeRatio(float64(to.Payload.Time)-float64(from.Payload.Time), float64(to.Context.Height)-float64(from.Context.Height))
}

// saveBalances reads the balances of the workload's accounts from the cluster and writes them to an output file.
func (r *runner) saveBalances(ctx context.Context, fileName string) ([]types.Amount, error) {
	expected := r.replay.workload.accounts
	r.logf("reading %d balances", len(expected))
	ids, balances := make([]types.AccountID, len(expected)), make([]types.Amount, len(expected))
	for index, account := range expected {
		ids[index] = account.ID
	}
	accounts, err := r.client.GetAccounts(ctx, ids)
	if err != nil {
		return nil, fmt.Errorf("read balances: %w", err)
	}
	for index, account := range expected {
		if index >= len(accounts) || accounts[index].ID != account.ID || accounts[index].Asset != account.Asset {
			return nil, fmt.Errorf("the cluster has no account %d in %s; create the devnet from the workload's %s", account.ID, account.Asset, AccountsFileName)
		}
		balances[index] = accounts[index].Balance
	}
	return balances, writeBalances(r.getOutputPath(fileName), expected, balances)
}

// writeOutputs writes every file that it can, also if the check fails.
func (r *runner) writeOutputs(ctx context.Context, summary *Summary, opening []types.Amount) error {
	w, results := r.replay.workload, r.replay.results
	writeErr := errors.Join(writeResults(r.getOutputPath(ResultsFileName), results), writeTimeline(r.getOutputPath(TimelineFileName), w, results),
		r.usage.writeCosts(r.getOutputPath(CostsFileName)), r.usage.writeSamples(r.getOutputPath(UsageFileName)), summary.writeFirms(r.getOutputPath(FirmsFileName)))
	if w.waitCount > 0 {
		writeErr = errors.Join(writeErr, writeEnds(r.getOutputPath(EndsFileName), results, r.replay.ends))
	}
	final, checkErr := r.saveBalances(ctx, BalancesFileName)
	if checkErr == nil {
		r.logf("checking against the ledger model")
		checkErr = checkRun(w, results, r.replay.ends, opening, final)
	}
	if cause := r.replay.firstError.Load(); cause != nil && errors.Is(*cause, errRepeat) {
		checkErr = *cause
	} else if cause != nil {
		r.logf("first row without a receipt: %v", *cause)
	}
	if summary.ModelCheck = "passed"; checkErr != nil {
		summary.ModelCheck = "failed: " + checkErr.Error()
	}
	if checkErr == nil && summary.UnknownCount > 0 {
		checkErr = fmt.Errorf("%d of %d rows had no answer within the timeout", summary.UnknownCount, summary.TransferCount)
	}
	return errors.Join(checkErr, writeErr, summary.writeFile(r.getOutputPath(SummaryFileName)))
}
