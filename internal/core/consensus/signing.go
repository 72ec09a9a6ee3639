package consensus

import (
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// signingGuard decides whether this node may sign. It owns the signer record and the restart fence, and is the only
// component that calls the Signer.
type signingGuard struct {
	*environment
	// record is the latest signer record given to SaveState, or nil while there is none.
	record *VotingState
	fence  fenceState
}

func (g *signingGuard) isRecovered() bool {
	return g.fence.phase == phaseSigning || g.fence.phase == phaseFollowing
}

func (g *signingGuard) isVoting() bool {
	return g.fence.phase == phaseSigning && g.selfIndex >= 0 && !g.isFenced(g.GetPosition())
}

// isFenced reports whether this node may have signed at position before its start.
func (g *signingGuard) isFenced(position Position) bool { return position.IsFencedBy(g.fence.position) }

// canVote reports whether this node may propose, prevote and precommit at the current position.
func (g *signingGuard) canVote() bool {
	return g.isActive() && !g.isFenced(g.GetPosition())
}

// isActive reports whether this node takes part in the current height. A known commit certificate
// does not end that: its block may be unobtainable until a later round supplies it.
func (g *signingGuard) isActive() bool {
	return g.fence.phase == phaseSigning && g.selfIndex >= 0 && !g.view.IsStopped && g.view.Protocol != types.Protocol1 && !g.height.isCommitting
}

// abstainIfFenced tells a peer that is at this node's position not to wait for its proposal or its vote.
func (g *signingGuard) abstainIfFenced(peer transport.PeerID, position Position) {
	if g.selfIndex >= 0 && !g.isVoting() && position == g.GetPosition() {
		g.sendToPeer(peer, &AbstentionMessage{Position: position})
	}
}

// saveState implements rule 7: it precedes every message of a new position or lock.
func (g *signingGuard) saveState(lockedBlock types.Hash) {
	// A record above the chain's tip, left by damage to the block log, stays until the tip reaches it.
	if g.record == nil || g.GetPosition().Compare(g.record.Position) < 0 {
		g.emitEffect(SaveState{})
		return
	}
	jumps := g.record.Jumps
	if g.config.Signer != nil {
		var err error
		if jumps, err = g.config.Signer.Advance(&g.view.Context, g.round.number, g.parentCommit); err != nil {
			g.stopSigning(err)
			return
		}
	}
	g.record = (&VotingState{
		Position: g.GetPosition(), ContextHash: g.height.contextHash, ParentTime: g.view.Context.ParentTime,
		Admission: g.round.admission, Lock: g.height.lock, Jumps: jumps,
	}).WithMinValidatorsEpoch(&g.view.Context, g.view.Parameters.EpochLength)
	g.emitEffect(SaveState{State: g.record, LockedBlock: lockedBlock})
}

// signStatement returns this node's proposal or vote at the current position.
func (g *signingGuard) signStatement(statement types.Statement) (types.SignedStatement, bool) {
	if g.fence.phase != phaseSigning {
		return types.SignedStatement{}, false
	}
	signature, err := g.config.Signer.Sign(statement, g.view.Validators)
	if err != nil {
		g.stopSigning(err)
	}
	return types.SignedStatement{Statement: statement, Aggregate: newSingleAggregate(g.view.Validators, g.selfIndex, signature)}, err == nil
}

// signComplaint sets the aggregate of complaint to this node's signature, and reports whether it did.
func (g *signingGuard) signComplaint(complaint *types.Complaint) bool {
	signature, err := g.config.Signer.SignComplaint(complaint, g.view.Validators)
	if err != nil {
		g.stopSigning(err)
		return false
	}
	complaint.Aggregate = newSingleAggregate(g.view.Validators, g.selfIndex, signature)
	return true
}

// signObjection returns this node's objection to the current round's block.
func (g *signingGuard) signObjection() (types.Aggregate, bool) {
	signature, err := g.config.Signer.SignObjection(g.GetPosition(), g.view.Validators)
	if err != nil {
		g.stopSigning(err)
	}
	return newSingleAggregate(g.view.Validators, g.selfIndex, signature), err == nil
}

// signConfirm returns this node's confirm of a committed height. The signer refuses one that it cannot yet link to its
// position. That is no fault of this node, so signing continues.
func (g *signingGuard) signConfirm(confirmation *Confirmation) (types.SignedStatement, bool) {
	index := g.findSelf(confirmation.Validators)
	if index < 0 || g.fence.phase != phaseSigning || confirmation.Branch == nil {
		return types.SignedStatement{}, false
	}
	signature, err := g.config.Signer.SignConfirm(confirmation.Statement, confirmation.Validators, *confirmation.Branch)
	return types.SignedStatement{Statement: confirmation.Statement, Aggregate: newSingleAggregate(confirmation.Validators, index, signature)}, err == nil
}

func newSingleAggregate(validators *types.ValidatorSet, index int, signature crypto.BLSSignature) types.Aggregate {
	return types.Aggregate{Signers: types.NewBitmap(validators.GetCount(), index), Signature: signature}
}

func (g *signingGuard) stopSigning(cause error) {
	g.fence.phase, g.fence.retryAt = phaseStopped, never
	g.emitEffect(Alarm{Cause: cause, IsFatal: true})
}
