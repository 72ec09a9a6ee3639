package blocksync

import (
	"cmp"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/historytree"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// Defaults of the limits in Config.
const (
	// A snapshot that is DefaultStateSyncLag heights ahead is preferred to blocks, however small those are.
	DefaultStateSyncLag        = 100
	DefaultOfferCollectionTime = 200 * time.Millisecond
	DefaultMaxSnapshotBytes    = 4 << 30
	DefaultPeerBytesPerSecond  = 48 << 20
	DefaultTotalBytesPerSecond = 64 << 20
	// With the charge for reading, DefaultServedBackgroundBytesPerSecond sends 64 MiB/s, about half of 1 Gbit/s.
	DefaultServedBackgroundBytesPerSecond = 80 << 20
	DefaultBackgroundBytesPerSecond       = 512 << 20
)

// Config holds the dependencies and limits of a Syncer. Callbacks run on Loop and must not block;
// their done functions may be called from any goroutine.
type Config struct {
	Loop        eventloop.Loop
	Network     transport.Network
	Store       *store.Store
	Genesis     *types.Genesis
	Scheme      types.Scheme
	LightClient *verify.LightClient
	// Self is this node's key.
	Self transport.PeerID
	// Peers are sources in addition to the validators, such as a follower's upstream followers.
	Peers []transport.PeerID
	// Seed drives peer selection and nonces. It must differ between starts.
	Seed uint64
	// Logger may be nil.
	Logger *slog.Logger

	// GetView returns the view of the next height to decide. It is thread-safe.
	GetView func() *schedule.View
	// DecodeResults is chain.State.DecodePeerResults.
	DecodeResults func(block *types.Block, data []byte) (*ledger.Results, error)
	// ApplyBlock validates, executes and stores the block after the tip. The certificate is verified
	// under the set of the node's own context, which the block's header may not name. If the height is committed already, the result is ignored.
	ApplyBlock func(block *types.Block, certificate types.Certificate, done func(error))
	// AdoptProtocol precedes ApplyBlock at a height that View.IsLeavingProtocol1, with the certified context after that height.
	AdoptProtocol func(nextContext types.Context)
	// StageSnapshot, which may be nil, prepares InstallSnapshot in the background, with the writes that take long.
	StageSnapshot func(state *chain.State)
	// InstallSnapshot replaces the state with a verified one, and makes it and its commit durable. It first
	// passes the node's context to checkTip, in the same step, and fails if that does.
	InstallSnapshot func(state *chain.State, commit store.Commit, checkTip func(*types.Context) error, done func(error))
	// IsRecovered reports whether the node's tip may count in other nodes' read barriers.
	IsRecovered func() bool
	// CanCommit, if set, reports whether consensus holds a whole block and a commit certificate of height. It is thread-safe.
	CanCommit func(height types.Height) bool
	// OnConfirm, if set, receives the verified confirm certificate of a committed height.
	OnConfirm func(height types.Height, confirm types.Aggregate)
	// OnForeignCommit, if set, receives a commit certificate for which this node has another context:
	// backfill has found that the snapshot it installed is from another branch of a fork.
	OnForeignCommit func(peer transport.PeerID, commit types.SignedStatement)
	// OnPeerCommit and OnPeerStatement, if set, receive unverified certificates of a peer whose chain may differ from this node's.
	OnPeerCommit    func(commit *verify.CommitProof)
	OnPeerStatement func(peer transport.PeerID, statement types.SignedStatement)
	// OnEpochProof, if set, receives each proof that the syncer added to the light client.
	OnEpochProof func(proof *types.EpochProof)
	// GetAvailableDiskBytes, if set, returns the free space of the file system that holds the snapshots.
	GetAvailableDiskBytes func() uint64
	// GetSpareShare, if set, returns the part of the background rates, from 0 to 1, that the node can afford.
	GetSpareShare func() float64
	// IsOnMachine and IsAtSite, if set, report whether a peer is linked and that near. They are thread-safe.
	IsOnMachine, IsAtSite func(transport.PeerID) bool
	// OnLagChange, if set, is told when the node falls too far behind to check live bundles, and when it is near the tip again.
	OnLagChange func(isFarBehind bool)
	// GetPrunableHeight, if set, returns the height up to which the store will be pruned once the archive has been verified.
	GetPrunableHeight func() types.Height
	// GetCheckedHeight, if set, changes during that verification.
	GetCheckedHeight func() types.Height

	// StateSyncLag is how many heights a snapshot must be ahead of the tip to be preferred to blocks.
	StateSyncLag types.Height
	// OfferCollectionTime is how long snapshot offers are awaited before one is chosen.
	OfferCollectionTime time.Duration
	// MaxSnapshotBytes bounds a snapshot download, unless over a third of the power offers larger ones.
	MaxSnapshotBytes int64
	// PeerBytesPerSecond and TotalBytesPerSecond bound what is served to one peer and to all.
	PeerBytesPerSecond, TotalBytesPerSecond int64
	// BackgroundBytesPerSecond and ServedBackgroundBytesPerSecond bound the history that an idle node downloads and serves.
	BackgroundBytesPerSecond, ServedBackgroundBytesPerSecond int64
}

// services is what the components of a Syncer share. Only local may be used off the loop.
type services struct {
	config    *Config
	random    *rand.Rand
	local     *localChain
	peers     *peerTable
	downloads *downloader
	// advanceSync starts whatever downloads the known tips call for. It is idempotent.
	advanceSync func()
}

// Syncer is the synchronization service of one node. It routes events to its components. Its exported methods are thread-safe.
type Syncer struct {
	*services
	discovery    *tipDiscovery
	epochs       *epochSync
	shared       *sharedDownloader
	catchUp      *catchUp
	stateSync    *stateSync
	fetcher      *backgroundFetcher
	backfill     *backfill
	history      *historySync
	forks        *forkDetector
	server       *server
	barrier      *readBarrier
	subscription *subscription
}

// New returns a syncer that serves peers at once, and synchronizes after Start. Zero limits take
// their defaults.
func New(config Config) *Syncer {
	config.StateSyncLag = cmp.Or(config.StateSyncLag, DefaultStateSyncLag)
	config.OfferCollectionTime = cmp.Or(config.OfferCollectionTime, DefaultOfferCollectionTime)
	config.MaxSnapshotBytes = cmp.Or(config.MaxSnapshotBytes, DefaultMaxSnapshotBytes)
	config.PeerBytesPerSecond = cmp.Or(config.PeerBytesPerSecond, DefaultPeerBytesPerSecond)
	config.TotalBytesPerSecond = cmp.Or(config.TotalBytesPerSecond, DefaultTotalBytesPerSecond)
	config.BackgroundBytesPerSecond = cmp.Or(config.BackgroundBytesPerSecond, DefaultBackgroundBytesPerSecond)
	config.ServedBackgroundBytesPerSecond = cmp.Or(config.ServedBackgroundBytesPerSecond, DefaultServedBackgroundBytesPerSecond)
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.IsOnMachine == nil {
		config.IsOnMachine = func(transport.PeerID) bool { return false }
	}
	if config.IsAtSite == nil {
		config.IsAtSite = config.IsOnMachine
	}
	random := rand.New(rand.NewPCG(config.Seed, 0)) //nolint:gosec // Nonces need uniqueness only: links are authenticated.
	peers := &peerTable{config: &config, random: random, byID: map[transport.PeerID]*peer{}}
	return newComponents(&services{
		config: &config, random: random, local: &localChain{config: &config, chainID: config.GetView().ChainID}, peers: peers,
		downloads: &downloader{config: &config, peers: peers, active: map[uint32]*download{}, lastID: random.Uint32()},
	})
}

func newComponents(shared *services) *Syncer {
	s := &Syncer{services: shared, subscription: &subscription{services: shared}}
	s.forks = &forkDetector{services: shared, findBlockHash: s.FindBlockHash}
	s.fetcher = &backgroundFetcher{services: shared, durations: map[objectKind][]time.Duration{}}
	s.shared = &sharedDownloader{services: shared, group: &sharingGroup{services: shared}}
	s.backfill = &backfill{services: shared, fetcher: s.fetcher, group: s.shared.group, slots: map[types.Height]*backfillSlot{}}
	s.history = &historySync{services: shared, fetcher: s.fetcher, tree: historytree.New(s.config.Store.GetSideFile(historyTreeFileName))}
	s.catchUp = &catchUp{
		services: shared, shared: s.shared, forks: s.forks, subscription: s.subscription, slots: map[types.Height]*blockSlot{},
	}
	s.stateSync = &stateSync{services: shared, shared: s.shared, catchUp: s.catchUp, history: s.history, forks: s.forks}
	s.discovery = &tipDiscovery{services: shared, forks: s.forks, stateSync: s.stateSync}
	s.epochs = &epochSync{services: shared, discovery: s.discovery, stateSync: s.stateSync, forks: s.forks}
	s.barrier = &readBarrier{services: shared, discovery: s.discovery}
	s.server = &server{
		services: shared, shared: s.shared, history: s.history, subscribers: subscriberList{config: s.config},
		leases: snapshotLeases{config: s.config, byClient: map[transport.PeerID]*snapshotLease{}},
		uplink: uplinkBudget{services: shared, probe: queueProbe{services: shared}, isUrgent: func() bool {
			return s.discovery.isSilent() || s.GetTarget() > s.local.getTip()+maxStreamedLag
		}, getBlockBytes: func() int64 { return s.catchUp.recentBlockBytes }},
	}
	s.shared.onChange = s.server.resumeDeferredRequests
	s.catchUp.isSuspended, s.downloads.onTimeout = s.stateSync.isCatchUpSuspended, s.catchUp.handleTimeout
	s.downloads.onInvalidCertificate = func(source *peer) { s.forks.suspectFork(source, source.claimedTip) }
	s.advanceSync = func() {
		s.epochs.advanceEpochProofs()
		s.stateSync.advanceStateSync()
		s.catchUp.advanceCatchUp()
		s.catchUp.reportLag()
	}
	return s
}

// Start begins to look for peers that are ahead and for missing history.
func (s *Syncer) Start() {
	s.config.Loop.Post(func() {
		s.catchUp.recentBlockBytes, _ = s.config.Store.GetFullHistory().ReadBlockSize(s.local.getTip()) // It is 0 without a block.
		s.runProbeTimer()
		s.history.runHistoryTimer()
		s.backfill.pauseBackfill(backfillRetryInterval)
	})
}

// StartShardTransfer begins to serve logs and to fill their gaps. It must be called at most once, and before the loop runs.
// readArchivedShard may be nil; it may block, and its result need not be authentic.
func (s *Syncer) StartShardTransfer(logs ReferenceLogs, readArchivedShard func(id referencelog.ID, index int64) ([]byte, error)) {
	s.server.referenceLogs = logs
	shards := &shardSync{
		services: s.services, catchUp: s.catchUp, fetcher: s.fetcher, logs: logs, readArchivedShard: readArchivedShard,
		inventories: &inventorySync{services: s.services, barrier: s.barrier, logs: logs},
	}
	s.config.Loop.Post(shards.runShardTimer)
}

// HandleMessage handles a message of transport.Sync. A malformed one is dropped.
func (s *Syncer) HandleMessage(peerID transport.PeerID, payload []byte) {
	decoded, err := decodeMessage(payload)
	if err != nil {
		s.config.Logger.Debug("dropped sync message", "peer", peerID, "error", err)
		return
	}
	s.config.Loop.TryPost(func() {
		if sender := s.peers.getPeer(peerID); sender != nil {
			s.dispatchMessage(sender, decoded)
		}
	})
}

func (s *Syncer) dispatchMessage(sender *peer, decoded message) {
	switch typed := decoded.(type) {
	case *statusRequest:
		s.server.handleStatusRequest(sender, typed)
		s.discovery.probeRequester(sender)
	case *statusResponse:
		s.discovery.handleStatus(sender, typed)
	case *chunkRequest:
		s.server.handleChunkRequest(sender, typed)
	case *chunkResponse:
		if probe := &s.server.uplink.probe; typed.downloadID == probe.id {
			probe.handleAnswer(sender)
		} else if !s.shared.handleChunk(sender, typed) {
			s.downloads.handleChunk(sender, typed)
		}
	case *barrierRequest:
		s.barrier.handleBarrierRequest(sender, typed)
	case *barrierResponse:
		s.barrier.handleBarrierResponse(sender, typed)
	case *confirmAnnouncement:
		s.subscription.handleConfirmAnnouncement(sender, typed)
	}
}

// HandleCommit tells the syncer that the tip has advanced, and that its commit is in the store.
func (s *Syncer) HandleCommit() {
	s.config.Loop.Post(func() {
		s.discovery.lastCommitTime = s.config.Loop.GetMonotonicTime()
		s.server.announceTip()
		s.subscription.verifyPendingConfirms()
		s.barrier.advanceBarrier()
		s.history.extendHistory(historyBatchHeights)
		s.advanceSync()
	})
}

// RecordBlockSize lets a catch-up that follows the committed block expect blocks of its size.
func (s *Syncer) RecordBlockSize(committed *types.Block) {
	s.config.Loop.Post(func() { s.catchUp.recordBlockSize(committed) })
}

// GetTarget returns the highest height that a peer has proved to be committed, or 0.
func (s *Syncer) GetTarget() types.Height { return s.local.getTarget() }

// LacksHistoryProof reports whether the node fetches blocks because no peer has proved that its snapshot extends the tip.
func (s *Syncer) LacksHistoryProof() bool { return s.stateSync.lacksHistoryProof() }

// runProbeTimer also retries whatever waited for a source's backoff to end. A validator that commits
// at the normal pace sends nothing.
func (s *Syncer) runProbeTimer() {
	s.config.Loop.PostAfter(probeInterval, s.runProbeTimer)
	view, isSilent := s.config.GetView(), s.discovery.isSilent()
	if isSilent || s.GetTarget() > s.local.getTip() || s.local.lacksOwnEpochProofs() {
		s.discovery.probePeers(probeFanout)
	}
	s.subscription.renewSubscriptions(view, isSilent)
	s.forks.advanceForkSearches()
	s.server.resumeDeferredRequests()
	s.advanceSync()
}

// ReportPeerTip passes on an unproven hint that a peer has committed height.
func (s *Syncer) ReportPeerTip(peerID transport.PeerID, height types.Height) {
	s.config.Loop.TryPost(func() {
		if source := s.peers.getPeer(peerID); source != nil {
			s.discovery.handleHint(source, height)
		}
	})
}

// HandleLinkUp asks a new peer for its status while the last block is farLag intervals old, so that a node that has just started learns its lag at once.
func (s *Syncer) HandleLinkUp(peerID transport.PeerID) {
	s.config.Loop.TryPost(func() {
		view := s.config.GetView()
		isOld := s.config.Loop.GetWallTime() > view.Context.ParentTime+types.Time(farLag*view.Parameters.BlockIntervalMs)
		if source := s.peers.getPeer(peerID); source != nil && isOld &&
			s.discovery.linkProbeBudget.TrySpend(s.config.Loop.GetMonotonicTime(), probeInterval/wideProbeFanout, probeInterval) {
			s.peers.sendMessage(source, &statusRequest{})
		}
	})
}

// HandleReplacedEpochProof reports that the light client had followed another branch than the node's.
// The target, and the failures of peers on the node's own branch, may rest on that branch's validators.
func (s *Syncer) HandleReplacedEpochProof() {
	s.config.Loop.Post(func() {
		s.local.target.Store(0)
		s.catchUp.hasRefusedBlock = true
		for _, entry := range s.peers.list {
			entry.backoffEnd, entry.faultEnd, entry.disputeEnd, entry.failureCount = 0, 0, 0, 0
		}
		s.discovery.probePeers(wideProbeFanout)
	})
}

// HandleConfirm announces the confirm certificate of height to the subscribers.
func (s *Syncer) HandleConfirm(height types.Height, confirm types.Aggregate) {
	s.config.Loop.Post(func() {
		if s.server.subscribers.hasSubscribers() {
			s.server.subscribers.sendToSubscribers(&confirmAnnouncement{height: height, confirm: confirm})
		}
	})
}

// FindBlockHash returns the hash of this node's block of height, also if it has never stored that block, or else the zero hash.
func (s *Syncer) FindBlockHash(height types.Height) types.Hash {
	return s.history.tree.FindBlockHash(height)
}

// ProveHistory returns the proof of each of heights under the history root of contextHeight. It is safe for concurrent use.
func (s *Syncer) ProveHistory(heights []types.Height, contextHeight types.Height) ([]*verify.HistoryProof, error) {
	return readHistoryTree(s.history, contextHeight-1, func() ([]*verify.HistoryProof, error) { return s.history.tree.ProveBlocks(heights, contextHeight-1) })
}

// GetHistoryHeight returns the height of the tree of block hashes.
func (s *Syncer) GetHistoryHeight() types.Height { return s.history.tree.GetHeight() }

// SyncHistory makes the tree of block hashes durable, and returns its height. It is safe for concurrent use.
func (s *Syncer) SyncHistory() (types.Height, error) { return s.history.tree.Sync() }

// EncodeEpochProofs returns a run of epoch proofs for ReceiveEpochProofs.
func (s *Syncer) EncodeEpochProofs(firstEpoch types.Epoch) []byte {
	return s.local.encodeEpochProofs(uint64(firstEpoch))
}

// ReceiveEpochProofs reads a run of epoch proofs from a sender that is no peer, and adds the valid ones. It blocks.
func (s *Syncer) ReceiveEpochProofs(firstEpoch types.Epoch, reader io.Reader) error {
	// A run that a slow link has cut short still has whole proofs.
	data, _ := io.ReadAll(io.LimitReader(reader, maxEpochProofsBytes))
	added, err := s.epochs.addEpochProofs(firstEpoch, data)
	if len(added) > 0 {
		s.config.Loop.Post(func() { s.epochs.handleAddedEpochProofs(added) })
	}
	return err
}

// WaitUntilCurrent calls done, on the loop, with this node's tip once that is at least every height
// that was acknowledged to any client before the call. Without a reachable quorum it waits until
// cancel is called; done may still run once after that.
//
// An acknowledged height has been committed by a quorum of its set. So if a height above the tip T was
// acknowledged, a quorum of set(T+1) or of set(T+2) is above T, and no quorums of both sets can
// truthfully report at most T afterwards.
func (s *Syncer) WaitUntilCurrent(done func(types.Height)) (cancel func()) {
	waiter := &barrierWaiter{done: done}
	s.config.Loop.Post(func() { s.barrier.addWaiter(waiter) })
	return func() { s.config.Loop.Post(func() { s.barrier.removeWaiter(waiter) }) }
}
