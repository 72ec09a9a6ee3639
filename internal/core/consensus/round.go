package consensus

import (
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// enterRound moves to a round that admission justifies (rules 1, 6 and 7).
func (m *Machine) enterRound(number types.Round, admission *types.SignedStatement) {
	validatorCount := m.view.Validators.GetCount()
	m.round = roundState{
		number: number, admission: admission, proposer: m.view.GetProposer(number),
		requesters: types.NewBitmap(validatorCount), forwardedTo: types.NewBitmap(validatorCount),
	}
	m.startRoundTimers()
	m.dropOldTallies()
	m.saveState(types.Hash{})
	m.emitEffect(EnterRound{Position: m.GetPosition(), DueAt: m.dueAt, DroppedBlocks: m.dropOldCandidates()})
	// This may be the only copy. It is read at the start, after a repair of the log below it, and again after a read error.
	if lock := m.height.lock; lock != nil && !m.findCandidate(lock.ValueHash).isValid() {
		m.emitEffect(LoadLockedBlock{Lock: lock.Statement})
	}
	m.requestProposal()
	if number > 0 && m.selfIndex >= 0 && m.selfIndex != m.round.proposer {
		m.sendToIndexes([]int{m.round.proposer}, &LockMessage{Position: m.GetPosition(), Admission: *admission, Lock: m.height.lock})
	}
}

func (m *Machine) restoreLock() {
	if m.height.lock = m.record.Lock; m.height.lock != nil {
		m.addPolka(m.config.Self, *m.height.lock)
	}
}

// canVote reports whether this node may propose, prevote and precommit at the current position.
func (m *Machine) canVote() bool {
	return m.isActive() && !m.GetPosition().IsFencedBy(m.fence.position)
}

// isActive reports whether this node takes part in the current height. A known commit certificate
// does not end that: its block may be unobtainable until a later round supplies it.
func (m *Machine) isActive() bool {
	return m.isSigningMember() && !m.height.isCommitting && !m.isSuperseded()
}

func (m *Machine) handleProposal(peer transport.PeerID, message *ProposalMessage) {
	header := &message.Manifest.Header
	position := Position{header.Context.Height, message.Round}
	if position.Compare(m.GetPosition()) > 0 {
		m.deferMessage(peer, position, message)
	}
	// Only the proposer's own new block is forwarded. A re-proposal without its polka would be refused, and blame the proposer.
	isFromProposer := peer == m.getPeer(m.round.proposer)
	isForwarded := message.IsForwarded && message.Polka == nil && int(header.Payload.Proposer) == m.round.proposer
	if position != m.GetPosition() || (!isFromProposer && !isForwarded) || header.Context != m.view.Context {
		return
	}
	// The round's proposal is the first one. A repeat of it may only add the polka.
	previous := m.round.proposal
	if previous != nil && (previous.Manifest.Header != *header || previous.Polka != nil || message.Polka == nil) {
		if isForwarded && previous.Manifest.Header == *header && !m.round.isProposalRefused && !m.hasProposedBlock() {
			m.loadBlock(peer, previous.Manifest, false)
		}
		return
	}
	proposal := m.getSignedProposal(message)
	if peer != m.config.Self && proposal.Verify(m.config.Scheme, m.view.ChainID, m.view.Validators) != nil {
		m.distrustPeer(peer)
		return
	}
	if message.Polka != nil && !m.checkAttachedPolka(peer, header, *message.Polka) {
		return
	}
	m.observeVerified(peer, proposal, m.view.Validators)
	m.round.proposal, m.round.payloadHash = message, header.Payload.GetHash()
	if m.height.commit == nil {
		m.height.seenAt = m.getNow()
	}
	m.round.proposedAt = max(m.getNow(), m.pacer.tokenAt)
	// Executing a block only to refuse it would make each round of a run of censors cost a whole backlog.
	m.round.isProposalRefused = message.Polka == nil && header.Payload.EvidenceRoot.IsZero() &&
		m.breaksInclusionRule(&BlockCheck{OmitsEvidence: m.config.RequiresEvidence(m.view)})
	if !m.round.isProposalRefused {
		m.loadBlock(peer, message.Manifest, message.Polka == nil && isFromProposer)
	}
}

func (m *Machine) getSignedProposal(message *ProposalMessage) types.SignedStatement {
	signers := types.NewBitmap(m.view.Validators.GetCount(), m.view.GetProposer(message.Round))
	return types.SignedStatement{
		Statement: message.Manifest.Header.GetStatement(types.Proposal, message.Round),
		Aggregate: types.Aggregate{Signers: signers, Signature: message.Signature},
	}
}

func (m *Machine) checkAttachedPolka(peer transport.PeerID, header *types.Header, certificate types.Certificate) bool {
	polka := types.SignedStatement{Statement: header.GetStatement(types.Prevote, certificate.Round), Aggregate: certificate.Aggregate}
	if known := m.findPolka(polka.Round); known != nil && known.Statement == polka.Statement {
		return true
	}
	if polka.Round > m.round.number || !m.verifyCertificate(peer, polka, m.view.Validators) {
		return false
	}
	m.checkOwnSignature(polka)
	m.addPolka(peer, polka)
	return true
}

// tryPrevote implements rule 2.
func (m *Machine) tryPrevote() bool {
	proposal := m.round.proposal
	if m.round.isPrevoteDelayed = false; proposal == nil || m.round.ownVotes[types.Prevote] != nil || !m.canVote() {
		return false
	}
	statement := proposal.Manifest.Header.GetStatement(types.Prevote, m.round.number)
	block := m.findCandidate(statement.ValueHash)
	if !m.isVotableBlock(block) || !m.isAllowedByLock(statement.ValueHash, proposal.Polka) ||
		(proposal.Polka == nil && !m.isAcceptableNewBlock(block)) {
		return false
	}
	if m.round.isPrevoteDelayed = m.isWaitingForToken(); m.round.isPrevoteDelayed {
		return false
	}
	m.round.prevotedAt = m.getNow()
	m.castVote(statement)
	return true
}

func (m *Machine) isAllowedByLock(payloadHash types.Hash, polka *types.Certificate) bool {
	lock := m.height.lock
	return lock == nil || lock.ValueHash == payloadHash || (polka != nil && polka.Round > lock.Round)
}

func (m *Machine) isAcceptableNewBlock(block *candidate) bool {
	// A block without the marker stays valid, because a quorum may have passed the stop on an earlier release.
	if m.view.IsProtocol3Due && !block.manifest.Report.IsUpgradeMarker() {
		return false
	}
	payload := &block.manifest.Header.Payload
	latestTime := max(m.config.Clock.GetWallTime()+types.Time(m.view.Parameters.MaxClockDriftMs), m.view.Context.ParentTime+1)
	return payload.Time <= latestTime && int(payload.Proposer) == m.round.proposer && !m.breaksInclusionRule(block.check) &&
		!m.isDeadlineOverdue(block.check.OpenDeadline)
}

func (m *Machine) breaksInclusionRule(check *BlockCheck) bool {
	return check.OmitsEvidence && !evidence.IsInclusionWaived(m.view, m.round.number)
}

// tryPrecommit implements rule 3. Only a polka of the current round changes the lock.
func (m *Machine) tryPrecommit() bool {
	polka := m.findPolka(m.round.number)
	if polka == nil || m.round.ownVotes[types.Precommit] != nil || !m.canVote() || !m.isVotableBlock(m.findCandidate(polka.ValueHash)) {
		return false
	}
	m.height.lock = polka
	m.saveState(polka.ValueHash)
	statement := polka.Statement
	statement.Type = types.Precommit
	m.castVote(statement)
	return true
}

// tryCommit implements rule 4.
func (m *Machine) tryCommit() bool {
	commit := m.height.commit
	if commit == nil || m.height.isCommitting {
		return false
	}
	block := m.findCandidate(commit.ValueHash)
	if block == nil || block.check == nil {
		return false
	}
	m.height.isCommitting = true
	if block.check.Err != nil {
		m.stopSigning(fmt.Errorf("%w at height %d: %w", ErrInvalidCertifiedBlock, commit.Height, block.check.Err))
	} else {
		m.emitEffect(Commit{PayloadHash: commit.ValueHash, Certificate: commit.GetCertificate()})
	}
	return true
}

func (m *Machine) canTimeOut() bool { return m.isActive() && m.round.ownVotes[types.Timeout] == nil }

// tryTimeout implements rule 6. An early timeout is always safe, so the timer is not awaited in a
// fenced round, after a refused proposal, if the proposer has stopped or abstains, or if no
// quorum is left.
func (m *Machine) tryTimeout() bool {
	if !m.canTimeOut() {
		return false
	}
	if m.getNow() < m.getRoundDeadline() && m.canVote() && !m.hasProposerFailed() {
		if m.isQuorumLeft() {
			return false
		}
		m.height.noQuorumTimeoutCount++
	}
	m.castVote(types.Statement{Type: types.Timeout, Height: m.view.GetHeight(), Round: m.round.number})
	return true
}

func (m *Machine) hasProposerFailed() bool {
	if m.round.isProposalRefused {
		return true
	}
	if proposal := m.round.proposal; proposal != nil {
		check := m.findCandidate(m.round.payloadHash).check
		// The prevote rule has run first, so a block in hand without a prevote was refused, unless the prevote is delayed.
		return check != nil && m.round.ownVotes[types.Prevote] == nil && !m.round.isPrevoteDelayed
	}
	// A validator that is a quorum by itself awaits the timer. If it is convicted, it never proposes, and
	// would otherwise pass through rounds without end while no proposer is reachable.
	return m.hasProposerLeft() && !m.view.Validators.IsQuorum(m.view.Validators.GetValidator(m.selfIndex).Power)
}

// abstainIfFenced tells a peer that is at this node's position not to wait for its proposal or its vote.
func (m *Machine) abstainIfFenced(peer transport.PeerID, position Position) {
	if m.selfIndex >= 0 && !m.IsVoting() && position == m.GetPosition() {
		m.sendToPeer(peer, &AbstentionMessage{Position: position})
	}
}

func (m *Machine) handleAbstention(peer transport.PeerID, position Position) {
	if index, isValidator := m.view.Validators.FindNodeKey(peer); isValidator && position == m.GetPosition() {
		if m.round.abstainers == nil {
			m.round.abstainers = types.NewBitmap(m.view.Validators.GetCount())
		}
		m.round.abstainers.Add(index)
	}
}

// isQuorumLeft reports whether the running validators that have neither timed out nor abstained are
// still a quorum. After maxNoQuorumTimeouts, every validator counts as running, unless abstentions alone leave no quorum:
// a restart causes those, and a cut link does not.
func (m *Machine) isQuorumLeft() bool {
	var timedOut types.Bitmap
	if timeouts := m.height.tallies[tallyKey{types.Timeout, m.round.number}]; timeouts != nil {
		timedOut = timeouts.voters
	} else if m.round.abstainers == nil {
		return true
	}
	if m.round.abstainers != nil && !m.isQuorumWithout(nil, false) {
		return false
	}
	return m.isQuorumWithout(timedOut, m.height.noQuorumTimeoutCount >= maxNoQuorumTimeouts)
}

// isQuorumWithout reports whether a quorum runs apart from excluded and the round's abstainers.
func (m *Machine) isQuorumWithout(excluded types.Bitmap, countsUnlinked bool) bool {
	var power types.Power
	for index := range m.view.Validators.GetCount() {
		if !excluded.Contains(index) && !m.round.abstainers.Contains(index) && (countsUnlinked || m.isRunning(index)) {
			power += m.view.Validators.GetValidator(index).Power
		}
	}
	return m.view.Validators.IsQuorum(power)
}
