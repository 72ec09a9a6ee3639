package consensus

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Effect is an instruction to the machine's caller, which carries effects out in order and completes
// each SaveState before it starts the next effect. That order is the rule "sync, then send".
type Effect interface{ isEffect() }

// Send sends Message to Peers.
type Send struct {
	Peers   []transport.PeerID
	Message Message
}

// SaveState appends the block with payload hash LockedBlock unless that is zero, then State unless
// that is nil, and syncs the log.
type SaveState struct {
	State       *VotingState
	LockedBlock types.Hash
}

// EnterRound announces a new position. A block still being built for an earlier one is obsolete.
type EnterRound struct {
	Position Position
	// DueAt is the monotonic time at which the height's block is due.
	DueAt time.Duration
	// DroppedBlocks are the payload hashes of loaded blocks that are no longer needed.
	DroppedBlocks []types.Hash
}

// BuildBlock asks for a new block at monotonic time DueAt, to be passed to HandleBuiltBlock.
type BuildBlock struct {
	Round types.Round
	DueAt time.Duration
	// EarliestAt is the time from which the pace allows the block. It is not after DueAt.
	EarliestAt time.Duration
	// LastDeferredDeadline keeps out the actions whose deadline is after the parent's time, and not after this one.
	LastDeferredDeadline types.Time
}

// LoadBlock asks to collect the manifest's parts and validate the block, for HandleCheckedBlock.
type LoadBlock struct {
	Manifest *types.Manifest
	Sources  []transport.PeerID
	// IsStreamed says that the parts are being pushed, so pulling them at once would be wasteful.
	IsStreamed bool
	// AnnouncedAt is the monotonic time at which the first proposal or certificate of the block arrived. That can be long before
	// this node entered the height, since a faulty proposer can withhold the parent.
	AnnouncedAt time.Duration
}

// LoadLockedBlock asks to read the block of the stored lock from the log, for HandleStoredBlock.
type LoadLockedBlock struct {
	Lock types.Statement
}

// Commit asks to store and execute a checked block, and then to call EnterHeight.
type Commit struct {
	PayloadHash types.Hash
	Certificate types.Certificate
}

// Confirmed reports a verified confirm certificate of a committed height.
type Confirmed struct {
	Height      types.Height
	Certificate types.Aggregate
}

// ReadConfirmation asks to read the Confirmation of a committed height, for HandleConfirmation. If only the archive
// has that height, the caller itself sends Requester the certificate.
type ReadConfirmation struct {
	// Requester is a peer, or this node.
	Requester transport.PeerID
	Height    types.Height
}

// Observe passes a signed statement to the evidence layer.
type Observe struct {
	Peer      transport.PeerID
	Statement types.SignedStatement
	// ValidatorsHash is that of the set under which the signature was verified, or zero if it was not.
	ValidatorsHash types.Hash
}

// ReportPeerTip is an unproven hint that Peer has committed Height.
type ReportPeerTip struct {
	Peer   transport.PeerID
	Height types.Height
}

// RunInBackground asks to run Work off the machine's thread, and then Done like any other call of the machine.
type RunInBackground struct {
	Work, Done func()
}

// Alarm reports a condition that needs an operator. After one with IsFatal the node must stop.
type Alarm struct {
	Cause   error
	IsFatal bool
}

func (Send) isEffect()             {}
func (SaveState) isEffect()        {}
func (EnterRound) isEffect()       {}
func (BuildBlock) isEffect()       {}
func (LoadBlock) isEffect()        {}
func (LoadLockedBlock) isEffect()  {}
func (Commit) isEffect()           {}
func (Confirmed) isEffect()        {}
func (ReadConfirmation) isEffect() {}
func (Observe) isEffect()          {}
func (ReportPeerTip) isEffect()    {}
func (Alarm) isEffect()            {}
func (RunInBackground) isEffect()  {}
