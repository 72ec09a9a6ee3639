package consensus

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Clock gives the machine its times.
type Clock interface {
	GetMonotonicTime() time.Duration
	GetWallTime() types.Time
}

// Signer guards the consensus key.
type Signer interface {
	// FindSelf returns the index in validators of the key that Sign uses with that set, or -1.
	FindSelf(validators *types.ValidatorSet) int
	// Advance moves the signer to a position of the committed chain, and returns the jumps for its record.
	// parentCommit is nil at height 1.
	Advance(context *types.Context, round types.Round, parentCommit *types.SignedStatement) ([]Jump, error)
	// Enable allows signing, above fence.
	Enable(fence Position)
	Sign(statement types.Statement, validators *types.ValidatorSet) (crypto.BLSSignature, error)
	SignComplaint(complaint *types.Complaint, validators *types.ValidatorSet) (crypto.BLSSignature, error)
}

// Confirmation is what the committed chain says about the confirms of one height.
type Confirmation struct {
	Statement  types.Statement
	Validators *types.ValidatorSet
	// Certificate is nil if none is stored.
	Certificate *types.Aggregate
	// IsBlockStored says that the block and its commit certificate are on this node's disk.
	IsBlockStored bool
}

// Config holds a machine's dependencies. The functions read memory, and never block.
type Config struct {
	Self   transport.PeerID
	Scheme types.Scheme
	// Signer is nil in a follower.
	Signer Signer
	// Record is the stored signer record, or nil on an empty disk.
	Record *VotingState
	// Mark is the signer mark if the data directory has lost its position, and otherwise nil. The fence is never below it.
	Mark *VotingState
	// IsKeyDerived says that the key was derived from a seed, so that it has signed unless the chain is new. Without a
	// Record, the machine creates one once every other validator has said that it has committed nothing.
	IsKeyDerived bool
	// Nonce is random and different at every start.
	Nonce       types.Hash
	Clock       Clock
	IsConnected func(transport.PeerID) bool
	// GetProvenHeight returns the highest height that a verified commit certificate or epoch proof shows to be committed, or 0.
	GetProvenHeight func() types.Height
	// GetLatestValidators returns the set of the last epoch that this node has verified.
	GetLatestValidators func() *types.ValidatorSet
	// RequiresEvidence reports whether a new block without evidence breaks this node's inclusion rule.
	RequiresEvidence func(*schedule.View) bool
	// GetRoundTrip returns the round trip of a live link.
	GetRoundTrip func(transport.PeerID) (time.Duration, bool)
	// GetSiteCollectors returns a further collector of a position's votes at each site, or none if there is one site.
	// Validators need not agree on them.
	GetSiteCollectors func(Position) []transport.PeerID
	IsAtSite          func(transport.PeerID) bool
	// GetLateBytes returns the size of the batches that have arrived after a slice of the current round named them.
	GetLateBytes func() int
	// IsOverloaded, if set, reports whether this node would build its block too slowly. It then passes its turn in a filtered round.
	IsOverloaded func() bool
	// IsBusy, if set, reports whether this node's own processors explain that it is behind. It then passes its turns in advance.
	IsBusy func() bool
	// IsUplinkSlow, if set, reports whether this node has lately measured a backlog on its own uplink. It then blames no proposer for a late block.
	IsUplinkSlow func() bool
	// IsBlockReceived reports whether a block that is still being checked lacks no part.
	IsBlockReceived func(payloadHash types.Hash) bool
	Timing          Timing
}

// Timing affects only liveness and speed, so validators need not agree on it.
type Timing struct {
	// CollectorCount is the number of validators to which a vote is sent first.
	CollectorCount int
	// MaxUngroupedValidators is the size of the largest set whose votes go straight to the collectors. See groups.go.
	MaxUngroupedValidators int
	// ProposalTimeout is how long after a block is due round 0 waits for it and all its parts. It also bounds the wait
	// for the answer to a proposerProbe.
	ProposalTimeout time.Duration
	// DecisionTimeout is how long after its proposal round 0 waits for a commit.
	DecisionTimeout time.Duration
	// RetryDelay is the time without a certificate after which a vote goes to more collectors.
	RetryDelay time.Duration
	// LockWait is how long the proposer of round 1 waits for locks.
	LockWait time.Duration
	// FenceGracePeriod is the time after which a restarting validator counts its own record.
	FenceGracePeriod time.Duration
}

// NewDefaultTiming returns the timing of a local network. The machine adds the measured round trips.
func NewDefaultTiming() Timing {
	return Timing{
		CollectorCount: 3, MaxUngroupedValidators: transport.MaxDirectFanout,
		ProposalTimeout: 400 * time.Millisecond, DecisionTimeout: 2 * time.Second,
		RetryDelay: 400 * time.Millisecond, LockWait: 40 * time.Millisecond, FenceGracePeriod: time.Second,
	}
}

const (
	// maxRetryDelay is the period at which a stalled validator resends its votes to everyone.
	maxRetryDelay = 2 * time.Second
	// lagDelay is how long a message of the next position waits before its sender is asked for help.
	lagDelay = 150 * time.Millisecond
	// distrustPeriod is how long a peer that sent an invalid signature is first ignored. It bounds the
	// pairings that a faulty peer can cause to one a period.
	distrustPeriod = 30 * time.Second
	// maxDeferredPerPeer holds one message of every kind that a peer sends for one position.
	maxDeferredPerPeer = 8
	// fastGrowthRounds is the round after which timeouts, by then four times their base, grow slowly, unless
	// late messages show that they are too short. Rounds that fail for another reason so leave them short.
	fastGrowthRounds = 6
)
