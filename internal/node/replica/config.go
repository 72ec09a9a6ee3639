package replica

import (
	"context"
	"io"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/blocksync"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/assembly"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Defaults of Config.
const (
	// DefaultSnapshotInterval bounds the blocks that a restart replays.
	DefaultSnapshotInterval = 200
	// DefaultSliceInterval balances the messages a block against the work left for its last slice.
	DefaultSliceInterval = 100 * time.Millisecond
)

// Config holds a replica's identity, environment and options. A zero option selects its default.
type Config struct {
	// Context cancels the write of a downloaded snapshot, for which a loop that stops would wait.
	Context context.Context
	Genesis *types.Genesis
	// OpenAccountsFile is called only if no snapshot is usable.
	OpenAccountsFile func() (io.ReadCloser, error)
	Scheme           types.Scheme
	NodeKey          *crypto.Ed25519PrivateKey
	// ValidatorKey is nil in a follower.
	ValidatorKey types.SigningKey
	// NextValidatorKey is set around a rotation. The replica signs with whichever key is in the set.
	NextValidatorKey types.SigningKey
	// CompletedUpgrades names the upgrades whose scheduled stops the replica passes.
	CompletedUpgrades []string

	FS            vfs.FS
	DataDirectory string
	// MarkFS and MarkPath locate a validator's signer mark. The defaults are FS and a file beside DataDirectory.
	MarkFS   vfs.FS
	MarkPath string
	// WitnessDirectories hold the witnesses of the mark. Without any, a copied or missing mark does not invalidate the signer record.
	WitnessDirectories []string
	Network            transport.Network
	// ListConnectedPeers, which may be nil, returns the peers and followers whose link is up.
	ListConnectedPeers func() []transport.PeerID
	// NewLoop is called once for each component. No loop may run a task before Open returns.
	NewLoop func() eventloop.Loop
	// Seed is secret and different at every start. Nonces and random choices derive from it.
	Seed   crypto.Seed
	Logger *slog.Logger
	Hooks  Hooks
	// Metrics may be nil.
	Metrics prometheus.Registerer

	// Machine is zero in a simulation, which must not depend on its host.
	Machine          limits.Machine
	Timing           consensus.Timing
	SliceInterval    time.Duration
	SnapshotInterval types.Height
	// IgnoresReplayBytes saves restart snapshots however small the blocks are, so that simulated chains have them.
	IgnoresReplayBytes bool
	// ignoresAttestations makes a faulty node, which proposes unattested bundles. Only this package's tests can set it.
	ignoresAttestations bool
	// Store and Sync give the options of those components; Open sets their dependencies.
	Store store.Options
	Sync  blocksync.Config
	// WrapEvidence, if set, decorates the evidence layer as block assembly sees it.
	WrapEvidence func(assembly.EvidenceSource) assembly.EvidenceSource
}

// Hooks report progress. Each is optional, runs on the consensus loop, and must not block.
type Hooks struct {
	// OnView receives the view of each height that the replica enters.
	OnView func(view *schedule.View)
	// OnNewValidators receives the current view when catch-up has taught the light client a later set.
	OnNewValidators func(view *schedule.View)
	// OnCommit receives each block once it is executed and durable. Replayed blocks are not reported.
	OnCommit func(result *chain.Result, certificate types.Certificate)
	// OnSnapshot receives the height of a snapshot that state sync installed.
	OnSnapshot func(height types.Height)
	// OnConfirm receives verified confirm certificates, possibly more than once a height.
	OnConfirm func(height types.Height, certificate types.Aggregate)
	// OnStage receives the time from a block's own time to the end of each of its stages on this node.
	OnStage func(stage Stage, elapsed time.Duration)
	// OnOmission receives the firm of a proposer whose committed block omits a bundle that it owed.
	OnOmission func(firm string)
	// OnHalt receives the cause after which the replica signs and sends no consensus message any more.
	OnHalt func(cause error)
}
