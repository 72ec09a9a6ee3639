package consensus

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// proposerState exists in a round that this node proposes.
type proposerState struct {
	// reportedLocks holds the validators whose lock has arrived.
	reportedLocks types.Bitmap
	// locksDeadline ends the wait for locks, and blockDeadline the wait for a polka's block.
	locksDeadline, blockDeadline time.Duration
	// cutAt is when a new block is due.
	cutAt     time.Duration
	hasChosen bool
}

// proposerRole chooses and sends the proposals of this node (rule 1).
type proposerRole struct {
	*environment
	candidates *candidateSet
	guard      *signingGuard
	timer      *roundTimer
	lag        *lagRecovery
	presence   *presenceTracker
	rules      *roundRules
	passer     *turnPasser

	// state is nil unless this node proposes in the round.
	state *proposerState
}

func (r *proposerRole) startProposing() {
	if r.state != nil || r.round.proposer != r.selfIndex || !r.guard.canVote() {
		return
	}
	now := r.getNow()
	r.state = &proposerState{
		reportedLocks: types.NewBitmap(r.view.Validators.GetCount(), r.selfIndex),
		locksDeadline: now + r.timer.getLockWait(), blockDeadline: now + 3*r.timer.getLockWait(), cutAt: r.getCutTime(),
	}
	if r.state.hasChosen = r.passer.isPassingTurn(); r.state.hasChosen {
		r.sendToAll(&AbstentionMessage{Position: r.getPosition()})
		r.round.addAbstainer(r.view.Validators, r.selfIndex)
	}
	if r.round.number > 0 {
		// A collector may have withheld the certificate from validators that it means to lock late.
		r.publishMessage(&CertificateMessage{Certificate: *r.round.admission})
	}
}

func (r *proposerRole) stopProposing() { r.state = nil }

func (r *proposerRole) isProposing() bool { return r.state != nil }

// getCutTime returns when this node cuts its block of the round that it enters. After a parent from the future each validator
// waits an interval from its own entry into the height, which the others have done if this node starts in a later round.
func (r *proposerRole) getCutTime() time.Duration {
	isParentFromFuture := r.view.Context.ParentTime > r.config.Clock.GetWallTime()
	if now := r.getNow(); r.round.number > 0 && isParentFromFuture && now < r.height.enteredAt+lagDelay {
		return min(r.timer.dueAt, max(now, r.timer.pacer.tokenAt))
	}
	return r.timer.dueAt
}

func (r *proposerRole) handleLock(peer transport.PeerID, message *LockMessage) {
	if message.Position.Compare(r.getPosition()) > 0 {
		r.rules.handleCertificate(peer, message.Admission)
	}
	if message.Position.Height > r.view.GetHeight() {
		r.lag.deferMessage(peer, Position{Height: message.Position.Height}, message)
		r.passer.passAwaitedTurn(peer, message.Position, 1)
	}
	r.guard.abstainIfFenced(peer, message.Position)
	// The sender waits for a proposal, and would complain if this node has none because it is past that round.
	if r.sendMissingCertificates(peer, message.Position); r.height.commit != nil && message.Position.Height == r.view.GetHeight() {
		r.sendToPeer(peer, &CertificateMessage{Certificate: *r.height.commit})
	}
	index, isValidator := r.view.Validators.FindNodeKey(peer)
	if r.startProposing(); !isValidator || message.Position != r.getPosition() || r.state == nil {
		return
	}
	// A validator that enters the round after the proposal may have lost that with the admitting certificate.
	if r.round.proposal != nil && !r.state.reportedLocks.Contains(index) {
		r.sendToPeer(peer, r.round.proposal)
	}
	r.state.reportedLocks.Add(index)
	if message.Lock != nil {
		r.rules.handleCertificate(peer, *message.Lock)
		r.candidates.requestLockedBlock(peer, message.Lock.ValueHash)
	}
}

// tryPropose implements rule 1.
func (r *proposerRole) tryPropose() bool {
	r.startProposing()
	state, now := r.state, r.getNow()
	if state == nil || state.hasChosen || !r.guard.canVote() || (now < state.locksDeadline && r.canExpectLocks() && !r.hasAllLocks()) {
		return false
	}
	for _, polka := range slices.Backward(r.height.polkas) {
		block := r.candidates.findCandidate(polka.ValueHash)
		if r.candidates.isVotableBlock(block) {
			state.hasChosen = true
			r.proposeBlock(block.manifest, new(polka.GetCertificate()))
			return true
		}
		if block.check == nil && now < state.blockDeadline {
			return false
		}
	}
	state.hasChosen = true
	r.emitEffect(BuildBlock{Round: r.round.number, DueAt: state.cutAt, EarliestAt: r.timer.pacer.tokenAt, LastDeferredDeadline: r.candidates.lastDeferredDeadline})
	return true
}

func (r *proposerRole) recordVote(vote types.Statement) {
	if vote.Type == types.Prevote && vote.Height == r.view.GetHeight() {
		r.height.mayHaveLocks = true
	}
}

// canExpectLocks is false if the earlier rounds seem to have had no proposal. A validator that has prevoted tells this node before it times
// out. If a lock exists nevertheless, this round can fail, and its proposal makes the next proposer wait.
func (r *proposerRole) canExpectLocks() bool {
	// A restart has erased what this node saw of the earlier rounds, so it asks a quorum.
	isUnknown := r.view.GetHeight() <= r.guard.fence.Height && !r.view.Validators.IsQuorum(r.view.Validators.SumPower(r.state.reportedLocks))
	return r.height.mayHaveLocks || len(r.height.polkas) > 0 || isUnknown || r.isGrouped()
}

// hasAllLocks does not wait for a disconnected validator, which could not receive the proposal either.
func (r *proposerRole) hasAllLocks() bool {
	for index := range r.view.Validators.GetCount() {
		if !r.state.reportedLocks.Contains(index) && r.isReachable(index) && r.isLockReporter(index) {
			return false
		}
	}
	return true
}

func (r *proposerRole) shortenWaits(now time.Duration) {
	if state := r.state; state != nil {
		state.locksDeadline, state.blockDeadline = min(state.locksDeadline, now+r.timer.getLockWait()), min(state.blockDeadline, now+3*r.timer.getLockWait())
	}
}

func (r *proposerRole) getProposerDeadline() time.Duration {
	switch state := r.state; {
	case state == nil || state.hasChosen || !r.guard.canVote():
		return never
	case r.getNow() < state.locksDeadline:
		return state.locksDeadline
	default:
		return state.blockDeadline
	}
}

func (r *proposerRole) proposeBlock(manifest *types.Manifest, polka *types.Certificate) {
	proposal, isSigned := r.guard.signStatement(manifest.Header.GetStatement(types.Proposal, r.round.number), r.view.Validators, r.selfIndex)
	if !isSigned {
		return
	}
	message := &ProposalMessage{Round: r.round.number, Signature: proposal.Signature, Manifest: manifest, Polka: polka}
	r.sendParentCommit()
	r.publishMessage(message)
	r.rules.handleProposal(r.config.Self, message)
}

// sendParentCommit sends the parent's commit certificate to the validators that have not confirmed the parent.
func (r *proposerRole) sendParentCommit() {
	if r.round.number == 0 && r.parentCommit != nil && !r.isGrouped() {
		r.sendToIndexes(slices.Collect(r.presence.selectMissing(r.view.GetHeight()).GetIndexes()), &CertificateMessage{Certificate: *r.parentCommit})
	}
}
