package consensus

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// signingPhase is the progress of the restart fence.
type signingPhase uint8

const (
	// phaseAsking collects the peers' durable positions.
	phaseAsking signingPhase = iota
	// phaseRebuilding is a node without a signer record that waits to commit the height after its fence.
	phaseRebuilding
	phaseSigning
	phaseFollowing
	phaseStopped
)

// signingGuard keeps the signer record (rule 7), and says where this node may sign.
type signingGuard struct {
	*environment
	candidates *candidateSet

	// record is the latest signer record given to SaveState, or nil while there is none.
	record *VotingState
	phase  signingPhase
	// fence is the position of the restart fence, from phaseRebuilding on.
	fence      Position
	fenceSetAt time.Duration
	// markedPosition is that of the last SaveMark of this process.
	markedPosition Position
}

func (g *signingGuard) isRecovered() bool {
	return g.phase == phaseSigning || g.phase == phaseFollowing
}

func (g *signingGuard) isVoting() bool {
	return g.isSigningMember() && !g.isSuperseded() && !g.getPosition().IsFencedBy(g.fence)
}

// isSigningMember reports whether this node is a recovered validator of the current height, and has the height's rules.
func (g *signingGuard) isSigningMember() bool {
	return g.phase == phaseSigning && g.selfIndex >= 0 && g.view.IsVotable() && !g.candidates.hasUnmarkedLock()
}

// isActive reports whether this node takes part in the current height. A known commit certificate
// does not end that: its block may be unobtainable until a later round supplies it.
func (g *signingGuard) isActive() bool {
	return g.isSigningMember() && !g.height.isCommitting && !g.isSuperseded()
}

// canVote reports whether this node may propose, prevote and precommit at the current position.
func (g *signingGuard) canVote() bool {
	return g.isActive() && !g.getPosition().IsFencedBy(g.fence)
}

// isProvenBehind ignores a certificate of the current height, whose block may need another round to be obtainable.
func (g *signingGuard) isProvenBehind() bool { return g.config.GetProvenHeight() > g.view.GetHeight() }

// isSuperseded stops a validator that gets the proof only after its fence. No quorum exists without it, so its key has
// decided this height already. A smaller validator goes on, or a forged certificate would keep its own evidence from a block.
func (g *signingGuard) isSuperseded() bool {
	validators := g.view.Validators
	return !validators.IsQuorum(validators.GetTotalPower()-g.getOwnPower()) && g.isProvenBehind()
}

// saveState implements rule 7: it precedes every message of a new position or lock.
func (g *signingGuard) saveState(lockedBlock types.Hash) {
	// A record above the chain's tip, left by damage to the block log, stays until the tip reaches it.
	if g.record == nil || g.getPosition().Compare(g.record.Position) < 0 {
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
		Position: g.getPosition(), ContextHash: g.height.contextHash, ParentTime: g.view.Context.ParentTime,
		Admission: g.round.admission, Lock: g.height.lock, Jumps: jumps,
	}).WithMinValidatorsEpoch(&g.view.Context, g.view.Parameters.EpochLength)
	g.emitEffect(SaveState{State: g.record, LockedBlock: lockedBlock})
}

// signStatement returns this node's vote as the validator at index of validators.
func (g *signingGuard) signStatement(statement types.Statement, validators *types.ValidatorSet, index int) (types.SignedStatement, bool) {
	signature, err := g.config.Signer.Sign(statement, validators)
	// The signer refuses the confirm of a height that it cannot yet link to its position. That is no fault of this node.
	if err != nil && statement.Type != types.Confirm {
		g.stopSigning(err)
	} else if err == nil {
		g.saveMark()
	}
	aggregate := types.Aggregate{Signers: types.NewBitmap(validators.GetCount(), index), Signature: signature}
	return types.SignedStatement{Statement: statement, Aggregate: aggregate}, err == nil
}

func (g *signingGuard) stopSigning(cause error) {
	g.phase = phaseStopped
	g.emitEffect(Alarm{Cause: cause, IsFatal: true})
}

// setFence ends phaseAsking at the current position.
func (g *signingGuard) setFence() {
	g.phase, g.fence, g.fenceSetAt = phaseRebuilding, g.getPosition(), g.getNow()
	if g.record != nil {
		g.enableSigning()
	}
}

func (g *signingGuard) createFirstRecord() {
	g.record = NewVotingState()
	g.saveState(types.Hash{})
}

// recreateRecordIfDue ends an empty-disk start once the height after the fence is committed. Until
// then a forgotten lock could still matter.
func (g *signingGuard) recreateRecordIfDue() {
	if g.phase == phaseRebuilding && g.view.GetHeight() > g.fence.Height+1 {
		g.record = NewVotingState()
		g.enableSigning()
	}
}

func (g *signingGuard) enableSigning() {
	g.phase = phaseSigning
	g.config.Signer.Enable(g.fence)
}

// handlePositionRequest answers with the stored record. A node without one may have forgotten a
// higher position, so it stays silent.
func (g *signingGuard) handlePositionRequest(peer transport.PeerID, nonce types.Hash) {
	if g.record != nil {
		g.sendToPeer(peer, &PositionResponse{Nonce: nonce, Position: g.record.Position, Admission: g.record.Admission})
	}
}

// abstainIfFenced tells a peer that is at this node's position not to wait for its proposal or its vote.
func (g *signingGuard) abstainIfFenced(peer transport.PeerID, position Position) {
	if g.selfIndex >= 0 && !g.isVoting() && position == g.getPosition() {
		g.sendToPeer(peer, &AbstentionMessage{Position: position})
	}
}
