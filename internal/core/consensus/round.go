package consensus

import (
	"cmp"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// roundRules applies the rules that carry safety: prevote, lock and commit. Only it changes the round and the lock.
type roundRules struct {
	*environment
	filter       *peerFilter
	candidates   *candidateSet
	guard        *signingGuard
	timer        *roundTimer
	reachability *reachabilityTracker
	lag          *lagRecovery
	votes        *voteCollector

	// onRound is called first in each round.
	onRound func()
}

// enterFirstRound resumes the round and the lock of the signer record, if that is of this height.
func (r *roundRules) enterFirstRound() {
	if record := r.guard.record; record != nil && record.Position.Height == r.view.GetHeight() {
		r.restoreLock()
		r.enterRound(record.Position.Round, cmp.Or(record.Admission, r.parentCommit))
	} else {
		r.enterRound(0, r.parentCommit)
	}
}

// enterRound moves to a round that admission justifies (rules 1, 6 and 7).
func (r *roundRules) enterRound(number types.Round, admission *types.SignedStatement) {
	r.round = roundState{number: number, admission: admission, proposer: r.view.GetProposer(number), enteredAt: r.getNow()}
	r.onRound()
	r.guard.saveState(types.Hash{})
	r.emitEffect(EnterRound{Position: r.getPosition(), DueAt: r.timer.dueAt, DroppedBlocks: r.candidates.dropOldCandidates()})
	// This may be the only copy. It is read at the start, after a repair of the log below it, and again after a read error.
	if lock := r.height.lock; lock != nil && !r.candidates.findCandidate(lock.ValueHash).isValid() {
		r.emitEffect(LoadLockedBlock{Lock: lock.Statement})
	}
	r.reachability.requestProposal()
	if number > 0 && r.selfIndex >= 0 && r.selfIndex != r.round.proposer && r.isLockReporter(r.selfIndex) {
		r.sendToIndexes([]int{r.round.proposer}, &LockMessage{Position: r.getPosition(), Admission: *admission, Lock: r.height.lock})
	}
}

func (r *roundRules) restoreLock() {
	if r.height.lock = r.guard.record.Lock; r.height.lock != nil {
		r.addPolka(r.config.Self, *r.height.lock)
	}
}

func (r *roundRules) handleProposal(peer transport.PeerID, message *ProposalMessage) {
	header := &message.Manifest.Header
	position := Position{header.Context.Height, message.Round}
	if position.Compare(r.getPosition()) > 0 {
		r.lag.deferMessage(peer, position, message)
	}
	// Only the proposer's own new block is forwarded. A re-proposal without its polka would be refused, and blame the proposer.
	isFromProposer := peer == r.getPeer(r.round.proposer)
	isForwarded := message.IsForwarded && message.Polka == nil && int(header.Payload.Proposer) == r.round.proposer
	if position != r.getPosition() || (!isFromProposer && !isForwarded && !r.isUsableRelay(message)) || header.Context != r.view.Context {
		return
	}
	// The round's proposal is the first one. A repeat of it may only add the polka.
	previous := r.round.proposal
	if previous != nil && (previous.Manifest.Header != *header || previous.Polka != nil || message.Polka == nil) {
		if isForwarded && previous.Manifest.Header == *header && !r.round.isProposalRefused && !r.candidates.hasProposedBlock() {
			r.candidates.loadBlock(peer, previous.Manifest, false)
		}
		return
	}
	proposal := r.getSignedProposal(message)
	if peer != r.config.Self && !r.verifyProposal(proposal, message.Manifest.Participation) {
		r.filter.distrustPeer(peer)
		return
	}
	// The signature covers neither the polka nor the flags, and this node passes on what it stores.
	verified := &ProposalMessage{Round: message.Round, Signature: message.Signature, Manifest: message.Manifest}
	if message.Polka != nil {
		if verified.Polka = r.resolveAttachedPolka(peer, header, *message.Polka); verified.Polka == nil {
			return
		}
	}
	r.observeVerified(peer, proposal, r.view.Validators)
	r.round.proposal, r.round.payloadHash, r.height.mayHaveLocks = verified, header.Payload.GetHash(), true
	r.relayProposal()
	if r.height.commit == nil {
		r.height.seenAt = r.getNow() - r.messageAge
	}
	r.round.proposedAt = max(r.getNow(), r.timer.pacer.tokenAt)
	// Executing a block only to refuse it would make each round of a run of censors cost a whole backlog.
	r.round.isProposalRefused = message.Polka == nil && header.Payload.EvidenceRoot.IsZero() &&
		r.candidates.breaksInclusionRule(&BlockCheck{OmitsEvidence: r.config.RequiresEvidence(r.view)})
	if !r.round.isProposalRefused {
		r.loadProposedBlock(peer, message)
	}
}

func (r *roundRules) loadProposedBlock(source transport.PeerID, message *ProposalMessage) {
	proposer, isNew := r.getPeer(r.round.proposer), message.Polka == nil
	if message.IsRelayed && isNew { // A relay gets the parts no sooner than this node.
		source = proposer
	}
	r.candidates.loadBlock(source, message.Manifest, isNew && source == proposer)
}

// verifyProposal reports whether proposal is validly signed. It adds the block's participation data to that call of the scheme,
// at a third of the cost of a call of its own. A caching scheme then answers the check of the block, which alone judges that data.
func (r *roundRules) verifyProposal(proposal types.SignedStatement, participation *types.Aggregate) bool {
	check, err := proposal.NewCheck(r.view.ChainID, r.view.Validators)
	if err != nil {
		return false
	}
	if parent := r.parentCommit; participation != nil && parent != nil {
		confirm := types.SignedStatement{Aggregate: *participation, Statement: types.Statement{
			Type: types.Confirm, Height: parent.Height, ParentTime: parent.ParentTime, ContextHash: parent.ContextHash, ValueHash: r.height.contextHash,
		}}
		if confirmCheck, err := confirm.NewCheck(r.view.ChainID, r.view.Validators); err == nil && r.config.Scheme.Verify(check, confirmCheck) {
			return true
		}
	}
	return r.config.Scheme.Verify(check)
}

func (s *decisionState) getSignedProposal(message *ProposalMessage) types.SignedStatement {
	signers := types.NewBitmap(s.view.Validators.GetCount(), s.view.GetProposer(message.Round))
	return types.SignedStatement{
		Statement: message.Manifest.Header.GetStatement(types.Proposal, message.Round),
		Aggregate: types.Aggregate{Signers: signers, Signature: message.Signature},
	}
}

// resolveAttachedPolka returns a verified polka for header in the round of certificate, or nil. A known one spares the check.
func (r *roundRules) resolveAttachedPolka(peer transport.PeerID, header *types.Header, certificate types.Certificate) *types.Certificate {
	polka := types.SignedStatement{Statement: header.GetStatement(types.Prevote, certificate.Round), Aggregate: certificate.Aggregate}
	if known := r.findPolka(polka.Round); known != nil && known.Statement == polka.Statement {
		return new(known.GetCertificate())
	}
	if polka.Round > r.round.number || !r.filter.verifyCertificate(peer, polka, r.view.Validators) {
		return nil
	}
	r.checkOwnSignature(polka)
	r.addPolka(peer, polka)
	return &certificate
}

// tryPrevote implements rule 2.
func (r *roundRules) tryPrevote() bool {
	proposal := r.round.proposal
	if r.round.isPrevoteDelayed = false; proposal == nil || r.votes.hasVoted(types.Prevote) || !r.guard.canVote() {
		return false
	}
	statement := proposal.Manifest.Header.GetStatement(types.Prevote, r.round.number)
	block := r.candidates.findCandidate(statement.ValueHash)
	if !r.candidates.isVotableBlock(block) || !r.isAllowedByLock(statement.ValueHash, proposal.Polka) ||
		(proposal.Polka == nil && !r.candidates.isAcceptableNewBlock(block)) {
		return false
	}
	if r.round.isPrevoteDelayed = r.timer.isWaitingForToken(); r.round.isPrevoteDelayed {
		return false
	}
	r.round.prevotedAt = r.getNow()
	r.votes.castVote(statement)
	return true
}

func (r *roundRules) isAllowedByLock(payloadHash types.Hash, polka *types.Certificate) bool {
	lock := r.height.lock
	return lock == nil || lock.ValueHash == payloadHash || (polka != nil && polka.Round > lock.Round)
}

// tryPrecommit implements rule 3. Only a polka of the current round changes the lock.
func (r *roundRules) tryPrecommit() bool {
	polka := r.findPolka(r.round.number)
	if polka == nil || r.votes.hasVoted(types.Precommit) || !r.guard.canVote() || !r.candidates.isVotableBlock(r.candidates.findCandidate(polka.ValueHash)) {
		return false
	}
	r.height.lock = polka
	r.guard.saveState(polka.ValueHash)
	statement := polka.Statement
	statement.Type = types.Precommit
	r.votes.castVote(statement)
	return true
}

// tryCommit implements rule 4.
func (r *roundRules) tryCommit() bool {
	commit := r.height.commit
	if commit == nil || r.height.isCommitting {
		return false
	}
	block := r.candidates.findCandidate(commit.ValueHash)
	if block == nil || block.check == nil {
		return false
	}
	r.height.isCommitting = true
	if block.check.Err != nil {
		r.guard.stopSigning(fmt.Errorf("%w at height %d: %w", ErrInvalidCertifiedBlock, commit.Height, block.check.Err))
	} else {
		r.emitEffect(Commit{PayloadHash: commit.ValueHash, Certificate: commit.GetCertificate()})
	}
	return true
}
