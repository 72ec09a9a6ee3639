package consensus

import (
	"cmp"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// roundRules are the rules of a round: entering it, the proposal, the prevote, the lock and the commit. They alone write
// the protocolState of a height.
type roundRules struct {
	*environment
	guard      *signingGuard
	timer      *roundTimer
	deferred   *deferredQueue
	candidates *candidateSet
	liveness   *livenessTracker
	confirms   *confirmCollector
	votes      *voteCollector
	// onNewRound runs after the round has changed, and before any effect of it.
	onNewRound func()
}

// enterFirstRound enters round 0 of a new height, or the round and the lock that the signer record has for it.
func (r *roundRules) enterFirstRound() {
	record := r.guard.record
	if record == nil || record.Position.Height != r.view.GetHeight() {
		r.enterRound(0, r.parentCommit)
		return
	}
	if r.height.lock = record.Lock; r.height.lock != nil {
		r.addPolka(r.config.Self, *r.height.lock)
	}
	r.enterRound(record.Position.Round, cmp.Or(record.Admission, r.parentCommit))
}

// enterRound moves to a round that admission justifies (rules 1, 6 and 7).
func (r *roundRules) enterRound(number types.Round, admission *types.SignedStatement) {
	r.round = roundState{number: number, admission: admission, proposer: r.view.GetProposer(number)}
	r.onNewRound()
	r.guard.saveState(types.Hash{})
	r.emitEffect(EnterRound{
		Position: r.GetPosition(), DueAt: r.timer.cutAt, QuorumRoundTrip: r.timer.quorumRoundTrip, IsOverloaded: r.timer.isOverloaded(),
		DroppedBlocks: r.candidates.dropOldCandidates(),
	})
	r.liveness.requestProposal()
	// A polka has passed through the aggregators, so their locks usually suffice.
	if number > 0 && r.selfIndex >= 0 && r.selfIndex != r.round.proposer && (!r.isGroupsOnlyRound() || (r.height.lock != nil && r.isAggregator())) {
		r.sendToIndexes([]int{r.round.proposer}, &LockMessage{Position: r.GetPosition(), Admission: *admission, Lock: r.height.lock})
	}
}

func (r *roundRules) handleProposal(peer transport.PeerID, message *ProposalMessage) {
	header := &message.Manifest.Header
	position := Position{header.Context.Height, message.Round}
	if position.Compare(r.GetPosition()) > 0 {
		r.deferred.deferMessage(peer, position, message)
	}
	// Only the proposer's own new block is forwarded. A re-proposal without its polka would be refused, and blame the proposer.
	isFromProposer := peer == r.getPeer(r.round.proposer)
	isForwarded := message.IsForwarded && message.Polka == nil && int(header.Payload.Proposer) == r.round.proposer
	isRelayed := r.isUsableRelay(message)
	if position != r.GetPosition() || !cmp.Or(isFromProposer, isForwarded, isRelayed) || header.Context != r.view.Context {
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
	if peer != r.config.Self && proposal.Verify(r.config.Scheme, r.view.ChainID, r.view.Validators) != nil {
		r.distrustPeer(peer)
		return
	}
	if message.Polka != nil && !r.checkAttachedPolka(peer, header, *message.Polka) {
		return
	}
	r.observeVerified(peer, proposal, r.view.Validators)
	r.round.proposal, r.round.payloadHash = message, header.Payload.GetHash()
	r.relayProposal()
	r.timer.recordProposal()
	// Executing a block only to refuse it would make each round of a run of censors cost a whole backlog.
	r.round.isProposalRefused = message.Polka == nil && header.Payload.EvidenceRoot.IsZero() &&
		r.breaksInclusionRule(&BlockCheck{OmitsEvidence: r.config.RequiresEvidence(r.view)})
	if !r.round.isProposalRefused {
		r.candidates.loadBlock(peer, message.Manifest, message.Polka == nil && (isFromProposer || isRelayed))
	}
}

func (s *protocolState) getSignedProposal(message *ProposalMessage) types.SignedStatement {
	signers := types.NewBitmap(s.view.Validators.GetCount(), s.view.GetProposer(message.Round))
	return types.SignedStatement{
		Statement: message.Manifest.Header.GetStatement(types.Proposal, message.Round),
		Aggregate: types.Aggregate{Signers: signers, Signature: message.Signature},
	}
}

func (r *roundRules) checkAttachedPolka(peer transport.PeerID, header *types.Header, certificate types.Certificate) bool {
	polka := types.SignedStatement{Statement: header.GetStatement(types.Prevote, certificate.Round), Aggregate: certificate.Aggregate}
	if known := r.findPolka(polka.Round); known != nil && known.Statement == polka.Statement {
		return true
	}
	if polka.Round > r.round.number || !r.verifyCertificate(peer, polka, r.view.Validators) {
		return false
	}
	r.addPolka(peer, polka)
	return true
}

// tryPrevote implements rule 2.
func (r *roundRules) tryPrevote() bool {
	proposal := r.round.proposal
	if r.round.isPrevoteDelayed = false; proposal == nil || r.votes.hasVoted(types.Prevote) || !r.guard.canVote() {
		return false
	}
	statement := proposal.Manifest.Header.GetStatement(types.Prevote, r.round.number)
	block := r.candidates.findCandidate(statement.ValueHash)
	if !block.isValid() || !r.isAllowedByLock(statement.ValueHash, proposal.Polka) ||
		(proposal.Polka == nil && !r.isAcceptableNewBlock(block)) {
		return false
	}
	if r.round.isPrevoteDelayed = r.getNow() < r.timer.getPrevoteTime(); r.round.isPrevoteDelayed {
		return false
	}
	r.timer.recordPrevote()
	r.votes.castVote(statement)
	return true
}

func (s *protocolState) isAllowedByLock(payloadHash types.Hash, polka *types.Certificate) bool {
	lock := s.height.lock
	return lock == nil || lock.ValueHash == payloadHash || (polka != nil && polka.Round > lock.Round)
}

func (r *roundRules) isAcceptableNewBlock(block *candidate) bool {
	payload := &block.manifest.Header.Payload
	latestTime := max(r.config.Clock.GetWallTime()+types.Time(r.view.Parameters.MaxClockDriftMs), r.view.Context.ParentTime+1)
	return payload.Time <= latestTime && int(payload.Proposer) == r.round.proposer && !r.breaksInclusionRule(block.check) &&
		!r.isDeadlineOverdue(block.check.OpenDeadline, payload.Time)
}

func (r *roundRules) breaksInclusionRule(check *BlockCheck) bool {
	return (check.OmitsTransfers && r.round.isObjectionUpheld) || (check.OmitsEvidence && !evidence.IsInclusionWaived(r.view, r.round.number))
}

// tryPrecommit implements rule 3. Only a polka of the current round changes the lock.
func (r *roundRules) tryPrecommit() bool {
	polka := r.findPolka(r.round.number)
	if polka == nil || r.votes.hasVoted(types.Precommit) || !r.guard.canVote() || !r.candidates.findCandidate(polka.ValueHash).isValid() {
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

// isDeadlineOverdue reports whether a block can settle something after its deadline, by blockTime or by this node's clock.
// The tolerance is the same in every round: on a slow network it is the proposer that keeps a growing distance from deadlines.
func (r *roundRules) isDeadlineOverdue(deadline, blockTime types.Time) bool {
	return deadline != 0 && (deadline <= blockTime || deadline+types.Time(r.view.Parameters.MaxClockDriftMs) < r.config.Clock.GetWallTime())
}
