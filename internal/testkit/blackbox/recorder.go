package blackbox

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// RecordOptions describes the clients of a run.
type RecordOptions struct {
	// Rate is the number of new rows a second.
	Rate float64
	Seed uint64
	// MaxBatch is client.Options.MaxBatch.
	MaxBatch int
	// ReaderCount is the number of concurrent readers.
	ReaderCount int
	// DrainTimeout bounds the opening reads and, after the load, the wait for all outcomes and the final reads.
	DrainTimeout time.Duration
	// HasClientFaults adds one firm's API that falsifies its answers, slow own nodes, key rotations, rows that
	// skip the reference check, lookalike references and noisy callers.
	HasClientFaults bool
	// HasSettlement adds clients that queue, trade and clear on the accounts of generateSettlementAccounts. It excludes HasClientFaults.
	HasSettlement bool
}

// NewRecordOptions returns the defaults.
func NewRecordOptions() RecordOptions {
	return RecordOptions{Rate: 1000, Seed: 1, ReaderCount: 8, DrainTimeout: 5 * time.Minute}
}

// Recorder runs concurrent clients against a devnet.
type Recorder struct {
	cluster      *devnet.Devnet
	options      RecordOptions
	clientConfig client.Config
	assets       []types.Asset
	// hasStatements is set if the nodes serve statements and past balances.
	hasStatements bool
	// clients[0] has a short timeout, so that every stall produces unknown answers.
	clients  []*client.Client
	receipts *receiptCollector
	// faults is nil without RecordOptions.HasClientFaults.
	faults *clientFaults
	// settlement is nil without RecordOptions.HasSettlement.
	settlement *settlementClients
	// transport serves the proxies and the calls that bypass the SDK.
	transport *http.Transport
	// lastSubmitted and lastAcknowledged give the readers their targets.
	lastSubmitted, lastAcknowledged             atomic.Pointer[Submission]
	firstAcknowledgedHeight, acknowledgedHeight atomic.Uint64
	// heightAcknowledged is closed and replaced whenever acknowledgedHeight rises.
	heightAcknowledged atomic.Pointer[chan struct{}]
	// haveFaultsEnded is set once every node is ready, and no further fault of a node follows.
	haveFaultsEnded atomic.Bool

	// mutex guards the fields below, and the record's Reads, UnansweredReads, Listings, Outages and FaultCounts.
	mutex        sync.Mutex
	record       *Record
	pendingCount int
	// unknownOperations wait to be submitted again.
	unknownOperations [][]Row
}

// NewRecorder connects to cluster and reads the opening balances. The caller must call Run.
func NewRecorder(ctx context.Context, cluster *devnet.Devnet, options RecordOptions) (_ *Recorder, err error) {
	if !(options.Rate > 0) || options.ReaderCount < 1 || options.DrainTimeout <= 0 {
		return nil, fmt.Errorf("rate %v, reader count %d and drain timeout %v must be positive", options.Rate, options.ReaderCount, options.DrainTimeout)
	}
	now := time.Now()
	r := &Recorder{cluster: cluster, options: options, record: &Record{
		StartTime: now, ReferencePrefix: "r" + strconv.FormatInt(now.UnixMilli(), 36) + "-", FaultCounts: map[string]int{},
	}}
	r.heightAcknowledged.Store(new(make(chan struct{})))
	settlementAccounts, err := r.loadGenesis()
	if err != nil {
		return nil, err
	}
	if r.clientConfig, err = client.LoadConfig(filepath.Join(cluster.Directory, devnet.ClientConfigFileName)); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, r.closeClients())
		}
	}()
	for index := range clientCount {
		clientOptions := client.Options{MaxPending: maxPendingRows, MaxBatch: r.options.MaxBatch}
		if index == 0 {
			clientOptions.Timeout = shortTimeoutIntervals * cluster.Genesis.Parameters.GetBlockInterval()
		}
		c, err := client.New(r.clientConfig, clientOptions)
		if err != nil {
			return nil, err
		}
		r.clients = append(r.clients, c)
	}
	r.transport = newTransport(r.clientConfig.RootCAs)
	if options.HasSettlement {
		if r.settlement, err = newSettlementClients(r, settlementAccounts); err != nil {
			return nil, err
		}
	}
	if options.HasClientFaults {
		if r.faults, err = newClientFaults(r); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, options.DrainTimeout)
	defer cancel()
	if r.record.OpeningBalances, err = r.readAllBalances(ctx); err != nil {
		return nil, fmt.Errorf("read the opening balances: %w", err)
	}
	return r, nil
}

func newTransport(rootCAs *x509.CertPool) *http.Transport {
	transport := &http.Transport{
		Protocols: new(http.Protocols), TLSClientConfig: &tls.Config{RootCAs: rootCAs, MinVersion: tls.VersionTLS13},
		HTTP2: &http.HTTP2Config{SendPingTimeout: readTimeout, PingTimeout: readTimeout}, DisableCompression: true, MaxConnsPerHost: 2,
	}
	transport.Protocols.SetHTTP2(true)
	transport.Protocols.SetUnencryptedHTTP2(true)
	return transport
}

func (r *Recorder) getKey(firm string) client.FirmKey {
	return r.clientConfig.Keys[slices.IndexFunc(r.clientConfig.Keys, func(key client.FirmKey) bool { return key.Firm == firm })]
}

// loadGenesis returns the accounts of the settlement workload, and records the others.
func (r *Recorder) loadGenesis() (settlementAccounts []types.Account, err error) {
	home, err := config.LoadHome(r.cluster.GetHomeDirectory(r.cluster.Nodes[0].Name))
	if err != nil {
		return nil, err
	}
	r.hasStatements = home.Config.Index.Statements
	file, err := os.ReadFile(home.Config.AccountsFile)
	if err != nil {
		return nil, err
	}
	accounts, _, err := ledger.ReadAccountsFile(bytes.NewReader(file))
	if err != nil || len(accounts) == 0 {
		return nil, errors.Join(fmt.Errorf("%s has no readable account", home.Config.AccountsFile), err)
	}
	if r.options.HasSettlement {
		r.record.Settlement = &SettlementRecord{AccountsFile: file}
	}
	for _, account := range accounts {
		if r.options.HasSettlement && isSettlementAccount(account) {
			settlementAccounts = append(settlementAccounts, account)
			continue
		}
		assetIndex := slices.Index(r.assets, account.Asset)
		if assetIndex < 0 {
			assetIndex, r.assets = len(r.assets), append(r.assets, account.Asset)
			r.record.AssetCodes = append(r.record.AssetCodes, account.Asset.GetCode())
		}
		r.record.Accounts = append(r.record.Accounts, Account{account.ID, account.Firm, uint16(assetIndex), account.Balance})
	}
	r.record.GenesisFile, err = os.ReadFile(filepath.Join(r.cluster.Directory, devnet.GenesisFileName))
	return settlementAccounts, err
}

// Run submits and reads until stop is closed. It then resends every row with an unknown outcome, and
// reads the final balances and the evidence, and repeats the failed reads of target firms. The record is valid even with an error.
func (r *Recorder) Run(ctx context.Context, stop <-chan struct{}) (*Record, error) {
	r.receipts = startReceiptCollector(r.record)
	readContext, stopReaders := context.WithCancel(ctx)
	readerErrors := make([]error, r.options.ReaderCount)
	var readers sync.WaitGroup
	for index := range readerErrors {
		readers.Go(func() { readerErrors[index] = r.runReader(readContext, index) })
	}
	var faultErr error
	if r.faults != nil {
		readers.Go(func() { faultErr = r.faults.runUntilCanceled(readContext) })
	}
	if settlementContext := ctx; r.settlement != nil {
		readers.Go(func() { faultErr = r.settlement.run(settlementContext, stop) })
	}
	load := newWorkload(r.record, r.options.Seed)
	err := r.submitLoad(ctx, load, stop)

	ctx, cancel := context.WithTimeout(ctx, r.options.DrainTimeout)
	defer cancel()
	if err == nil {
		err = r.drainSubmissions(ctx, load)
	}
	stopReaders()
	readers.Wait()
	if err == nil {
		r.record.FinalBalances, err = r.readAllBalances(ctx)
		r.listEvidence(ctx)
	}
	if err == nil && r.faults != nil {
		err = r.faults.runFinalReads(ctx)
	}
	err = errors.Join(err, errors.Join(readerErrors...), faultErr, r.closeClients())
	r.record.Receipts, r.record.CheckedReceiptCount = r.receipts.finish()
	return r.record, err
}

func (r *Recorder) closeClients() (err error) {
	if r.faults != nil {
		err = r.faults.close()
	}
	if r.settlement != nil {
		err = errors.Join(err, r.settlement.close())
	}
	if r.transport != nil {
		r.transport.CloseIdleConnections()
	}
	return errors.Join(err, closeClients(r.clients...))
}

func (r *Recorder) addFaultCount(name string, count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.FaultCounts[name] += count
}

// GetOffset returns the current time of the run.
func (r *Recorder) GetOffset() time.Duration { return time.Since(r.record.StartTime) }

// GetAcknowledgedHeight returns the highest height of an acknowledgement so far.
func (r *Recorder) GetAcknowledgedHeight() types.Height {
	return types.Height(r.acknowledgedHeight.Load())
}

// AddOutage declares that no quorum could communicate during outage.
func (r *Recorder) AddOutage(outage Interval) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.Outages = append(r.record.Outages, outage)
}
