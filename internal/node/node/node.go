// Package node is the runtime of a validator or follower: it gives a replica its goroutines, clocks,
// sockets and disk, and serves the API and the metrics.
package node

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/health"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/p2p"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/api"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/assembly"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/references"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/archive"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/referencetable"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/statements"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// fullDiskRetryDelay is how long a node with a full disk waits before it starts again, unless space returns.
const fullDiskRetryDelay = 2 * time.Second

// Options are the settings of Run that are not in the configuration file. All are optional.
type Options struct {
	Logger *slog.Logger
	// WrapNetwork and WrapEvidence decorate what the replica sends and how it treats evidence.
	WrapNetwork  func(transport.Network) transport.Network
	WrapEvidence func(assembly.EvidenceSource) assembly.EvidenceSource
	// InterceptMessage sees each received message first. If it returns true, the replica does not get it.
	InterceptMessage func(peer transport.PeerID, channel transport.Channel, payload []byte) bool
	// OnStart receives the replica once it is open.
	OnStart func(*replica.Replica)
	// ReloadRequests makes the node read its API certificate again.
	ReloadRequests <-chan os.Signal
	// DetectsRestoredHome makes a validator whose signer mark is a copy, is missing or has fallen start as on an empty disk. The
	// zuvaro program always sets it. It is off for the faulty nodes of tests, which run copies of one home. See journal/signer-mark.md.
	DetectsRestoredHome bool
}

// node is one run from recovery to shutdown.
type node struct {
	home    *config.Home
	options Options
	logger  *slog.Logger
	// operator and certificate outlive the run. certificate is nil without TLS.
	operator    *operatorServer
	certificate *api.Certificate
	loops       []*eventloop.Runner
	network     *p2p.Network
	replica     *replica.Replica
	history     *history.History
	index       *referencetable.Tables
	// statements is nil unless the node serves them.
	statements *statements.Index
	// predecessorFiles and referenceService check the references of submissions.
	predecessorFiles references.PredecessorFiles
	referenceService *references.Service
	// attemptedPredecessorFirms are those whose reference file this node has tried to read.
	attemptedPredecessorFirms []types.FirmID
	// archiver is nil without an archive.
	archiver      *archive.Archiver
	archiveSource archive.Source
	metrics       *metrics
	prober        *health.Prober
	commits       commitTracker
	spareCapacity spareCapacity
	diskForecast  diskForecast
	handover      handover
	// startHeight is the last height that the node had at its start.
	startHeight types.Height
	// peerSets holds the hashes of the validator sets behind the current peer list.
	peerSets [3]types.Hash
	// bootstrapPeers are listed until the node has a block from after bootstrapTime, the time of its start.
	bootstrapPeers map[transport.PeerID]string
	bootstrapTime  time.Time
	// peerDirectory is the directory under which the followers were last checked.
	peerDirectory *ledger.Directory
	// admitsFormerValidators holds from a stall of the backfill until its end.
	admitsFormerValidators bool
	// isHandover says that the peer list has the validators of the previous epoch.
	isHandover bool
	// onlyPrunes says that this run frees a full disk, and ends before the node starts.
	onlyPrunes bool
}

// CreateSignerRecord creates the signer record of a new key in dataDirectory.
func CreateSignerRecord(dataDirectory string) error {
	return replica.CreateSignerRecord(vfs.OS{}, dataDirectory, store.Options{})
}

// Run runs the node of home until ctx ends and it has handed over its work, which is not an error, or until the node halts. A full
// disk stops signing only until space returns.
func Run(ctx context.Context, home *config.Home, options Options) error {
	logger := cmp.Or(options.Logger, slog.Default())
	logger.Info("starting", "data_directory", home.Config.DataDirectory)
	tuneRuntime()
	var certificate *api.Certificate
	if settings := home.Config.API; settings.TLSCertificateFile != "" {
		var err error
		if certificate, err = api.LoadCertificate(settings.TLSCertificateFile, settings.TLSKeyFile); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go reloadCertificate(ctx, options.ReloadRequests, certificate, logger)
	operator := &operatorServer{address: home.Config.Metrics.ListenAddress}
	defer operator.close()
	runNode := func(ctx context.Context, onlyPrunes bool) error {
		n := &node{home: home, options: options, logger: logger, operator: operator, certificate: certificate, metrics: newMetrics(), onlyPrunes: onlyPrunes}
		return n.runUntilHalt(ctx)
	}
	isRetry, pruner := false, fullDiskPruner{settings: &home.Config, logger: logger}
	return retryOnFullDisk(ctx, &home.Config, operator, logger, func() error {
		if isRetry {
			pruner.pruneWithReserve(ctx, func(ctx context.Context) error { return runNode(ctx, true) })
		}
		isRetry = true
		return runNode(ctx, false)
	})
}

// retryOnFullDisk calls run again whenever a full disk has ended it. Meanwhile operator gives that diagnosis.
func retryOnFullDisk(ctx context.Context, settings *config.Config, operator *operatorServer, logger *slog.Logger, run func() error) error {
	getAvailableBytes := getStoreOptions(settings).GetAvailableBytes
	for {
		initialBytes := getAvailableBytes()
		err := run()
		if !isDiskFull(err) {
			return err
		}
		logger.Error("the disk is full: signing is stopped until space returns", "error", err)
		if err := operator.setHandler(ctx, newFullDiskHandler(settings, err)); err != nil {
			return err
		}
		if waitForRetry(ctx, initialBytes, getAvailableBytes) != nil {
			return nil
		}
	}
}

func (n *node) runUntilHalt(parent context.Context) (err error) {
	ctx, halt := context.WithCancelCause(context.WithoutCancel(parent))
	defer halt(nil)
	// A node that has not started has nothing to hand over.
	keepRunning := context.AfterFunc(parent, func() { halt(nil) })
	defer keepRunning()
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", n.home.Config.Peer.ListenAddress)
	if err != nil {
		return err
	}
	defer func() { _ = listener.Close() }() // The network has closed it, unless start-up failed.
	if err := n.openNetwork(listener); err != nil {
		return err
	}
	if err := n.openReplica(ctx, halt); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.replica.Close()) }()
	n.startHeight = n.replica.State.GetView().GetHeight() - 1
	if err := n.openArchive(ctx); err != nil {
		return err
	}
	if err := n.openQueries(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.index.Close()) }()
	n.startShardTransfer(ctx)
	if n.openStatements(); n.statements != nil {
		defer func() { err = errors.Join(err, n.statements.Close()) }()
	}
	if n.onlyPrunes {
		return n.pruneWithoutPeers(ctx)
	}
	n.openReferenceService()
	defer n.referenceService.Close()

	n.updatePeers(n.replica.State.GetView())
	for _, loop := range n.loops {
		loop.Start()
		defer loop.Stop()
	}
	if n.options.OnStart != nil {
		n.options.OnStart(n.replica)
	}
	n.logger.Info("started", "height", n.replica.State.GetView().GetHeight(), "chain_id", n.replica.State.GetView().ChainID)
	if protocol := n.getOldProtocol(); protocol != 0 {
		n.logger.Warn(health.GetUpgradeAdvice(protocol))
	}
	keepRunning()
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		select {
		case <-parent.Done():
			n.handOver(groupContext)
			halt(nil)
		case <-groupContext.Done():
		}
		return nil
	})
	group.Go(func() error { n.network.Run(groupContext); return nil })
	group.Go(func() error {
		err := watchFailedLog(groupContext, n.replica.Store.GetLogError, getStoreOptions(&n.home.Config).GetAvailableBytes)
		if err != nil {
			halt(err)
		}
		return err
	})
	group.Go(func() error { n.scrubStore(groupContext); return nil })
	group.Go(func() error { n.runArchiver(groupContext); return nil })
	group.Go(func() error { n.followIndexScope(groupContext); return nil })
	group.Go(func() error { return n.serveAPI(groupContext) })
	group.Go(func() error { return n.operator.setHandler(groupContext, n.newOperatorHandler()) })
	group.Go(func() error { n.spareCapacity.followLoad(groupContext); return nil })
	group.Go(func() error { n.logHealthChanges(groupContext); return nil })
	// The handler reads the index and the store, which are about to close.
	defer n.operator.handler.Store(http.NewServeMux())
	return errors.Join(group.Wait(), n.replica.GetStatus().HaltCause)
}

func (n *node) openReplica(ctx context.Context, halt func(error)) (err error) {
	settings := &n.home.Config
	replicaConfig := replica.Config{
		Context: ctx, Genesis: n.home.Genesis, Scheme: types.BLSScheme{}, NodeKey: n.home.NodeKey,
		OpenAccountsFile: func() (io.ReadCloser, error) { return os.Open(settings.AccountsFile) },
		FS:               vfs.OS{}, DataDirectory: settings.DataDirectory, Network: n.network, NewLoop: n.newLoop,
		Seed: crypto.GenerateSeed(), Logger: n.logger, WrapEvidence: n.options.WrapEvidence, Metrics: n.metrics.registry,
		Timing: settings.Consensus.GetTiming(), SliceInterval: settings.Consensus.SliceInterval.Duration,
		SnapshotInterval: types.Height(settings.Consensus.SnapshotInterval), Store: getStoreOptions(settings),
		Machine: getMachine(), ListConnectedPeers: n.network.GetConnectedPeers,
		Hooks: replica.Hooks{
			OnView: n.updatePeers, OnNewValidators: n.updatePeers, OnCommit: n.handleCommit, OnStage: n.metrics.observeStage, OnHalt: halt,
			OnOmission: n.metrics.observeOmission,
			OnSnapshot: func(height types.Height) { n.history.HandleSnapshot(height) },
			OnConfirm:  func(height types.Height, certificate types.Aggregate) { n.history.HandleConfirm(height, certificate) },
		},
	}
	if n.bootstrapPeers, err = settings.Peer.GetBootstrapPeers(); err != nil {
		return err
	}
	replicaConfig.Sync.Peers = slices.Collect(maps.Keys(n.bootstrapPeers))
	replicaConfig.Sync.GetAvailableDiskBytes = func() uint64 {
		availableBytes, _ := getDiskSpace(settings.DataDirectory)
		return availableBytes
	}
	replicaConfig.Sync.GetSpareShare, replicaConfig.Sync.GetPrunableHeight = n.spareCapacity.useShare, n.getPrunableHeight
	replicaConfig.Sync.GetCheckedHeight = n.getCheckedHeight
	if n.home.ValidatorKey != nil {
		replicaConfig.ValidatorKey, replicaConfig.MarkPath = n.home.ValidatorKey, settings.SignerMarkFile
	}
	if n.options.DetectsRestoredHome {
		replicaConfig.WitnessDirectories = n.home.ListWitnessDirectories()
	}
	if n.home.NextValidatorKey != nil {
		replicaConfig.NextValidatorKey = n.home.NextValidatorKey
	}
	replicaConfig.CompletedUpgrades = settings.CompletedUpgrades
	if n.options.WrapNetwork != nil {
		replicaConfig.Network = n.options.WrapNetwork(n.network)
	}
	replicaConfig.Network = transport.AddQuorumDelay(replicaConfig.Network, n.prober.GetQuorumDelay)
	replicaConfig.Scheme = countingScheme{Scheme: replicaConfig.Scheme, checkCount: n.metrics.signatureChecks}
	if n.replica, err = replica.Open(replicaConfig); err == nil {
		go crypto.BuildEd25519Tables() // It ends by itself within seconds.
	}
	return err
}

func (n *node) newLoop() eventloop.Loop {
	loop := eventloop.NewRunner()
	n.loops = append(n.loops, loop)
	return loop
}

func (n *node) handleCommit(result *chain.Result, certificate types.Certificate) {
	n.history.HandleCommit(result, certificate)
	n.index.HandleCommit(result)
	if n.statements != nil {
		n.statements.HandleCommit(result)
	}
	n.metrics.observeCommit(result)
	n.commits.observeCommit(result)
}
