// Package blocksync brings a node up to date from its peers and serves peers that are behind:
// catch-up by blocks, state sync by snapshot, backfill of history, the read barrier and the
// subscription of followers.
//
// Peers are not trusted. A height that a peer claims only makes it a candidate source; the target
// moves only on a verified commit certificate, and nothing is applied or stored before it is verified.
package blocksync

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/historytree"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// Defaults of the limits in Config.
const (
	// DefaultStateSyncLag blocks of 15,000 transfers replay in about three times the time of a snapshot
	// of a million accounts. Below it replay wins, because it leaves no history to backfill.
	DefaultStateSyncLag           = 100
	DefaultOfferCollectionTime    = 200 * time.Millisecond
	DefaultMaxSnapshotBytes       = 4 << 30
	DefaultPeerBytesPerSecond     = 48 << 20
	DefaultTotalBytesPerSecond    = 64 << 20
	DefaultBackfillBytesPerSecond = 8 << 20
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
	// ApplyBlock validates, executes and stores the block after the tip. The certificate is verified
	// under the set of the node's own context, which the block's header may not name. If the height is committed already, the result is ignored.
	ApplyBlock func(block *types.Block, certificate types.Certificate, done func(error))
	// AdoptProtocol precedes ApplyBlock at a height that View.IsLeavingProtocol1, with the certified context after that height.
	AdoptProtocol func(nextContext types.Context)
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

	// StateSyncLag is how many heights a snapshot must be ahead of the tip to be preferred to blocks.
	StateSyncLag types.Height
	// OfferCollectionTime is how long snapshot offers are awaited before one is chosen.
	OfferCollectionTime time.Duration
	// MaxSnapshotBytes bounds a snapshot download.
	MaxSnapshotBytes int64
	// PeerBytesPerSecond and TotalBytesPerSecond bound what is served to one peer and to all.
	PeerBytesPerSecond, TotalBytesPerSecond int64
	// BackfillBytesPerSecond bounds the download of history.
	BackfillBytesPerSecond int64
}

// Syncer is the synchronization service of one node. Its exported methods are thread-safe.
type Syncer struct {
	config  Config
	chainID types.Hash
	random  *rand.Rand
	// target is the highest height for which a commit certificate was verified.
	target atomic.Uint64
	// unprovenHeight is that of the last snapshot that was not shown to extend the tip, or 0 after one that was.
	unprovenHeight atomic.Uint64

	peers        peerTable
	discovery    discoveryState
	catchUp      catchUpState
	stateSync    stateSyncState
	backfill     backfillState
	history      historyState
	server       serverState
	barrier      barrierState
	subscription subscriptionState
	downloads    map[uint32]*download
	lastDownload uint32
}

// New returns a syncer that serves peers at once, and synchronizes after Start. Zero limits take
// their defaults.
func New(config Config) *Syncer {
	config.StateSyncLag = cmp.Or(config.StateSyncLag, DefaultStateSyncLag)
	config.OfferCollectionTime = cmp.Or(config.OfferCollectionTime, DefaultOfferCollectionTime)
	config.MaxSnapshotBytes = cmp.Or(config.MaxSnapshotBytes, DefaultMaxSnapshotBytes)
	config.PeerBytesPerSecond = cmp.Or(config.PeerBytesPerSecond, DefaultPeerBytesPerSecond)
	config.TotalBytesPerSecond = cmp.Or(config.TotalBytesPerSecond, DefaultTotalBytesPerSecond)
	config.BackfillBytesPerSecond = cmp.Or(config.BackfillBytesPerSecond, DefaultBackfillBytesPerSecond)
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	random := rand.New(rand.NewPCG(config.Seed, 0)) //nolint:gosec // Nonces need uniqueness only: links are authenticated.
	return &Syncer{
		config: config, chainID: config.GetView().ChainID, random: random,
		peers:     peerTable{byID: map[transport.PeerID]*peer{}},
		server:    serverState{snapshotLeases: map[transport.PeerID]*snapshotLease{}},
		catchUp:   catchUpState{slots: map[types.Height]*blockSlot{}},
		history:   historyState{tree: historytree.New(config.Store.GetSideFile(historyTreeFileName))},
		downloads: map[uint32]*download{}, lastDownload: random.Uint32(),
	}
}

// Start begins to look for peers that are ahead and for missing history.
func (s *Syncer) Start() {
	s.config.Loop.Post(func() {
		s.runProbeTimer()
		s.runHistoryTimer()
		s.scheduleBackfill(backfillRetryInterval)
	})
}

// HandleMessage handles a message of transport.Sync. A malformed one is dropped.
func (s *Syncer) HandleMessage(peerID transport.PeerID, payload []byte) {
	decoded, err := decodeMessage(payload)
	if err != nil {
		s.config.Logger.Debug("dropped sync message", "peer", peerID, "error", err)
		return
	}
	s.config.Loop.TryPost(func() {
		if sender := s.getPeer(peerID); sender != nil {
			s.dispatchMessage(sender, decoded)
		}
	})
}

func (s *Syncer) dispatchMessage(sender *peer, decoded message) {
	switch typed := decoded.(type) {
	case *statusRequest:
		s.handleStatusRequest(sender, typed)
	case *statusResponse:
		s.handleStatus(sender, typed)
	case *chunkRequest:
		s.handleChunkRequest(sender, typed)
	case *chunkResponse:
		s.handleChunk(sender, typed)
	case *barrierRequest:
		s.handleBarrierRequest(sender, typed)
	case *barrierResponse:
		s.handleBarrierResponse(sender, typed)
	case *confirmAnnouncement:
		s.handleConfirmAnnouncement(sender, typed)
	}
}

// HandleCommit tells the syncer that the tip has advanced, and that its commit is in the store.
func (s *Syncer) HandleCommit() {
	s.config.Loop.Post(func() {
		s.discovery.lastCommitTime = s.config.Loop.GetMonotonicTime()
		s.announceTip()
		s.verifyPendingConfirms()
		s.advanceBarrier()
		s.extendHistory(historyBatchHeights)
		s.advanceSync()
	})
}

// GetTarget returns the highest height that a peer has proved to be committed, or 0.
func (s *Syncer) GetTarget() types.Height { return types.Height(s.target.Load()) }

// LacksHistoryProof reports whether the node fetches blocks because no peer has proved that its snapshot extends the tip.
func (s *Syncer) LacksHistoryProof() bool { return types.Height(s.unprovenHeight.Load()) > s.getTip() }

func (s *Syncer) getTip() types.Height { return s.config.GetView().GetHeight() - 1 }

func (s *Syncer) sendMessage(recipient *peer, outgoing message) {
	s.config.Network.Send(recipient.id, transport.Sync, encodeMessage(outgoing))
}

// advanceSync starts whatever downloads the known tips call for. It is idempotent.
func (s *Syncer) advanceSync() {
	s.advanceEpochProofs()
	s.advanceStateSync()
	s.advanceCatchUp()
}
