// Package replica composes one node's deterministic components: consensus, signer, block assembly,
// mempool, broadcast, catch-up, evidence, state and store. It starts no goroutine and reads no clock
// of its own, so the node runtime and the simulator run the same code.
package replica

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/inbox"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/signatures"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/blocksync"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/evidencenet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/mempool"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/assembly"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// consensusInboxLimits hold about 2,000 votes of each peer. An honest peer sends about ten messages a height.
var consensusInboxLimits = inbox.Limits{MaxPeerBytes: 512 << 10, MaxBytes: 128 << 20}

// Replica is one validator or follower. Its exported fields and methods are thread-safe.
type Replica struct {
	State       *chain.State
	Store       *store.Store
	LightClient *verify.LightClient
	Overlay     *overlay.Overlay
	Mempool     *mempool.Mempool
	Signatures  *signatures.Verifier
	Broadcast   *broadcast.Service
	Syncer      *blocksync.Syncer
	Evidence    *evidencenet.Service

	config    Config
	assembler *assembly.Assembler
	builder   *assembly.Builder
	status    atomic.Pointer[Status]
	inbox     *inbox.Inbox
	mark      signerMark
	// stagingErr passes the result of stageSnapshot to installSnapshot. State sync never runs the two at once.
	stagingErr error
	// certified is the commit certificate that consensus holds, or nil.
	certified atomic.Pointer[types.SignedStatement]

	// The remaining fields belong to the consensus loop.
	loop        eventloop.Loop
	machine     *consensus.Machine
	view        *schedule.View
	height      heightState
	recent      map[types.Height]*recentCommit
	counters    Status
	timerAt     time.Duration
	cancelTimer func()
	// baseHeight is that of the snapshot from which the state was executed, or 0.
	baseHeight types.Height
	// foreignCutoff is the epoch proof that recordEpoch has replaced, until it is reported.
	foreignCutoff *types.EpochProof
	snapshots     snapshotSchedule
	confirmRepair confirmRepair
	// archiveReadCount is the number of peers' confirm requests that wait for the archive.
	archiveReadCount int
	// scheme is shared by consensus and the state, so that the check of a block does not repeat that of its participation data.
	scheme types.Scheme
}

// heightState is discarded on a commit. Its maps are keyed by payload hash.
type heightState struct {
	blocks  map[types.Hash]*types.Block
	results map[types.Hash]*chain.Result
	// decision is the commit that waits for its block's result, and waiters the catch-up calls that wait for it.
	decision *consensus.Commit
	waiters  []func(error)
	// The decision of a height that would end protocol 1 also waits for isProtocolAdopted.
	isProtocolAdopted bool
}

// Open recovers the data directory and queues the start on the loops.
func Open(config Config) (*Replica, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Timing = cmp.Or(config.Timing, consensus.NewDefaultTiming())
	config.SliceInterval = cmp.Or(config.SliceInterval, DefaultSliceInterval)
	config.SnapshotInterval = cmp.Or(config.SnapshotInterval, DefaultSnapshotInterval)
	config.Store.Logger, config.Context = config.Logger, cmp.Or(config.Context, context.Background())
	log, err := store.Open(config.FS, config.DataDirectory, config.Store)
	if err != nil {
		return nil, err
	}
	r := &Replica{config: config, scheme: verify.NewCachingScheme(config.Scheme), Store: log, recent: map[types.Height]*recentCommit{}}
	r.confirmRepair.gaps = map[types.Height]*confirmGap{}
	r.snapshots.ignoresReplayBytes = config.IgnoresReplayBytes
	if err := r.buildComponents(); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return r, nil
}

func (r *Replica) buildComponents() error {
	if err := r.checkStoredHalt(); err != nil {
		return err
	}
	if err := r.Store.DiscardStagedSnapshot(); err != nil {
		return err
	}
	record, err := r.readRecord()
	if err != nil {
		return err
	}
	isKeyDerived, err := r.hasMarkerFile(derivedKeyFileName)
	if err != nil {
		return err
	}
	parentCommit, err := r.recoverState()
	if err != nil {
		return err
	}
	r.State.EnforceStops(r.config.CompletedUpgrades)
	r.loop, r.view = r.config.NewLoop(), r.State.GetView()
	r.inbox = inbox.New(r.loop, consensusInboxLimits, r.handleConsensusMessage)
	r.inbox.GetFirm = r.getPeerFirm
	r.status.Store(&Status{Position: consensus.Position{Height: r.view.GetHeight()}, HasSignerRecord: record != nil})
	if err := r.buildServices(); err != nil {
		return err
	}
	machineConfig := consensus.Config{
		Self: r.config.NodeKey.GetPublicKey(), Scheme: r.scheme, Record: record, IsKeyDerived: isKeyDerived, Nonce: r.deriveSecret("fence"),
		Clock: r.loop, IsConnected: r.config.Network.IsConnected, Timing: r.config.Timing,
		RequiresEvidence: r.assembler.RequiresEvidence, GetRoundTrip: r.config.Network.GetRoundTrip, IsBlockReceived: r.assembler.HasAllParts,
		GetSiteCollectors: r.getSiteCollectors, IsAtSite: r.Overlay.IsAtSite, GetLateBytes: r.Broadcast.GetLateBytes, GetProvenHeight: r.getProvenHeight,
		IsOverloaded:        func() bool { return r.Mempool.IsLagging() && r.Overlay.GetTopology().IsLagging },
		IsUplinkSlow:        r.Mempool.IsUplinkSlow,
		IsBusy:              func() bool { return r.Mempool.IsBusy() || r.Overlay.GetTopology().IsLagging },
		GetLatestValidators: func() *types.ValidatorSet { return r.LightClient.GetCheckpoint().Validators },
	}
	if err := r.configureSigner(&machineConfig); err != nil {
		return err
	}
	r.machine = consensus.NewMachine(machineConfig)
	r.postStep(func() {
		r.enterHeight(parentCommit)
		r.Syncer.Start()
		r.runConfirmRepair()
	})
	return nil
}

// getPeerFirm returns the firm of a validator or a follower, or "".
func (r *Replica) getPeerFirm(peer transport.PeerID) string {
	validators := r.State.GetView().Validators
	if index, isValidator := validators.FindNodeKey(peer); isValidator {
		return validators.GetValidator(index).Firm
	}
	return r.State.GetFollowerGroup(peer)
}

// getProvenHeight is consensus.Config.GetProvenHeight.
func (r *Replica) getProvenHeight() types.Height {
	height := r.Syncer.GetTarget()
	if proofs := r.LightClient.GetEpochProofs(); len(proofs) > 0 {
		height = max(height, proofs[len(proofs)-1].Header.Context.Height)
	}
	return height
}

func (r *Replica) buildServices() (err error) {
	r.buildDataPath()
	if r.Evidence, err = r.openEvidence(); err != nil {
		return err
	}
	var evidence assembly.EvidenceSource = r.Evidence
	if r.config.WrapEvidence != nil {
		evidence = r.config.WrapEvidence(evidence)
	}
	r.assembler = assembly.New(assembly.Config{
		Loop: r.config.NewLoop(), State: r.State, Store: r.Store, Broadcast: r.Broadcast, Mempool: r.Mempool, Evidence: evidence, Machine: r.config.Machine,
		VerifyBundles: r.Signatures.VerifyBundles, OnChecking: r.ReportChecking, OnChecked: r.handleChecked, OnExecuted: r.handleExecuted,
		LookaheadLoop: r.config.NewLoop(),
	})
	r.Broadcast.SetListener(poolListener{r.Mempool, r.assembler})
	r.builder = assembly.NewBuilder(r.config.NewLoop(), r.assembler, r.config.SliceInterval, r.handleBuilt)
	r.Syncer = r.newSyncer()
	return nil
}

func (r *Replica) newSyncer() *blocksync.Syncer {
	config, seed := r.config.Sync, r.deriveSecret("sync")
	config.Loop, config.Network, config.Logger = r.config.NewLoop(), r.config.Network, r.config.Logger
	config.Store, config.Genesis, config.Scheme, config.LightClient = r.Store, r.config.Genesis, r.config.Scheme, r.LightClient
	config.Self, config.Seed = r.config.NodeKey.GetPublicKey(), binary.BigEndian.Uint64(seed[:])
	config.DecodeResults = r.State.DecodePeerResults
	config.GetView, config.IsRecovered = r.State.GetView, func() bool { return r.GetStatus().IsRecovered }
	config.ApplyBlock = func(block *types.Block, certificate types.Certificate, done func(error)) {
		r.postStep(func() { r.applyBlock(block, certificate, done) })
	}
	config.AdoptProtocol = func(nextContext types.Context) { r.postStep(func() { r.adoptProtocol(nextContext) }) }
	config.OnForeignCommit = func(peer transport.PeerID, commit types.SignedStatement) {
		r.postStep(func() {
			r.observeStatement(consensus.Observe{Peer: peer, Statement: commit})
			r.raiseAlarm(consensus.Alarm{Cause: fmt.Errorf("%w: backfilled height %d", consensus.ErrForeignContext, commit.Height)})
		})
	}
	config.CanCommit = func(height types.Height) bool {
		commit := r.certified.Load()
		return commit != nil && commit.Height == height && r.assembler.HasAllParts(commit.ValueHash)
	}
	config.StageSnapshot, config.InstallSnapshot = r.stageSnapshot, r.installSnapshot
	config.IsOnMachine, config.IsAtSite, config.OnLagChange = r.Overlay.IsOnMachine, r.Overlay.IsAtSite, r.Overlay.SetDetached
	config.OnConfirm = func(height types.Height, certificate types.Aggregate) {
		r.postStep(func() { r.recordConfirm(height, certificate) })
	}
	config.OnEpochProof = func(proof *types.EpochProof) {
		if proof.NextValidators != nil && r.config.Hooks.OnNewValidators != nil {
			r.postStep(func() { r.config.Hooks.OnNewValidators(r.view) })
		}
	}
	return blocksync.New(config)
}

func (r *Replica) deriveSecret(purpose string) types.Hash {
	return crypto.HashTagged("zuvaro/replica/"+purpose, r.config.Seed[:])
}

// Close closes the data directory. The loops must have stopped.
func (r *Replica) Close() error {
	return errors.Join(r.Evidence.Close(), r.Store.Close(), r.mark.file.Close())
}

// HandleMessage routes a peer's message to its component. It never blocks.
func (r *Replica) HandleMessage(peer transport.PeerID, channel transport.Channel, payload []byte) {
	switch channel {
	case transport.Consensus:
		if !r.inbox.Push(peer, payload) {
			r.observeDroppedMessage(peer, payload)
		}
	case transport.Overlay:
		r.Overlay.HandleMessage(peer, payload)
	case transport.Broadcast:
		r.Broadcast.HandleMessage(peer, payload)
	case transport.Mempool:
		r.Mempool.HandleMessage(peer, payload)
	case transport.Sync:
		r.Syncer.HandleMessage(peer, payload)
	default:
		r.Evidence.HandleMessage(peer, payload)
	}
}

func (r *Replica) handleConsensusMessage(peer transport.PeerID, payload []byte) {
	if message, err := consensus.DecodeMessage(payload); err == nil {
		r.runStep(func() { r.machine.HandleMessage(peer, message) })
	}
}

// HandleLinkChange reports that the link to peer went up or down.
func (r *Replica) HandleLinkChange(peer transport.PeerID, isUp bool) {
	if r.Overlay.HandleLinkChange(peer, isUp); isUp {
		r.Syncer.HandleLinkUp(peer)
	}
	r.loop.TryPost(func() {
		if isUp {
			r.confirmRepair.resetBackoff()
		}
		r.runStep(func() { r.machine.HandleLinkChange(peer, isUp) })
	})
}

// RequestConfirm collects the missing confirm certificate of a committed height, for Hooks.OnConfirm.
func (r *Replica) RequestConfirm(height types.Height) {
	r.loop.TryPost(func() { r.runStep(func() { r.machine.RequestConfirm(height) }) })
}

// VisitView calls visit with the current view on the consensus loop, like a hook, unless the queue of that loop is full.
func (r *Replica) VisitView(visit func(*schedule.View)) {
	r.loop.TryPost(func() { visit(r.view) })
}
