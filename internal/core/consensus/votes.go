package consensus

import (
	"maps"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

type tallyKey struct {
	statementType types.StatementType
	round         types.Round
}

// ownVote is a vote of this node that is resent until its certificate arrives.
type ownVote struct {
	vote       types.SignedStatement
	retryCount int
	retryAt    time.Duration
}

func (m *Machine) castVote(statement types.Statement) {
	if m.fence.phase != phaseSigning {
		return
	}
	vote, isSigned := m.signStatement(statement, m.view.Validators, m.selfIndex)
	if !isSigned {
		return
	}
	own := &ownVote{vote: vote, retryAt: m.getNow() + m.config.Timing.RetryDelay + m.getNetworkDelay()}
	recipients := m.getVoteRecipients(0)
	if !m.canVote() {
		// Everyone learns of a fenced validator, so that a round which needs its vote ends at once.
		recipients = getPeers(m.view.Validators)
	} else if statement.Type == types.Timeout {
		// The first collectors may be why the round has failed.
		recipients = m.getVoteRecipients(1)
	}
	m.round.ownVotes[statement.Type] = own
	m.observeVerified(m.config.Self, vote, m.view.Validators)
	m.sendToPeers(recipients, &VoteMessage{Vote: vote})
	m.handleVote(m.config.Self, &VoteMessage{Vote: vote})
}

// getPendingVotes returns this round's own votes that no known certificate covers.
func (m *Machine) getPendingVotes() []*ownVote {
	var pending []*ownVote
	for _, own := range m.round.ownVotes {
		if own != nil && m.findCertificate(own.vote.Statement) == nil {
			pending = append(pending, own)
		}
	}
	return pending
}

// retryVotes is the fallback for failed collectors.
func (m *Machine) retryVotes(now time.Duration) {
	for _, own := range m.getPendingVotes() {
		if now < own.retryAt {
			continue
		}
		if own.retryCount++; own.retryCount < fastRetryCount {
			own.retryAt = now + m.config.Timing.RetryDelay + m.round.roundTrip
		} else {
			own.retryAt = now + maxRetryDelay
		}
		m.sendToPeers(m.getVoteRecipients(own.retryCount), &VoteMessage{Vote: own.vote, IsRetry: true})
	}
}

func (m *Machine) getVoteRetryDeadline() time.Duration {
	deadline := never
	for _, own := range m.getPendingVotes() {
		deadline = min(deadline, own.retryAt)
	}
	return deadline
}

// findVoter returns the index of peer in validators, if vote is that validator's own.
func findVoter(validators *types.ValidatorSet, peer transport.PeerID, vote types.SignedStatement) (int, bool) {
	index, isValidator := validators.FindNodeKey(peer)
	return index, isValidator && vote.Signers.GetCount() == 1 && vote.Signers.Contains(index)
}

// handleVote collects a vote. Any node that receives a quorum of them builds the certificate.
func (m *Machine) handleVote(peer transport.PeerID, message *VoteMessage) {
	vote := message.Vote
	position := Position{vote.Height, vote.Round}
	switch {
	case vote.Type == types.Proposal:
	case vote.Type == types.Confirm:
		m.recordPresence(peer, vote.Height+1)
		m.handleConfirmVote(peer, message)
	case vote.Height > m.view.GetHeight():
		m.deferMessage(peer, Position{Height: vote.Height}, message)
	case vote.Height == m.view.GetHeight() && vote.Round > m.round.number+1:
		m.deferMessage(peer, position, message)
	case vote.Height < m.view.GetHeight():
		if message.IsRetry {
			m.sendMissingCertificates(peer, position)
		}
	default:
		m.handleCurrentVote(peer, message)
	}
}

func (m *Machine) handleCurrentVote(peer transport.PeerID, message *VoteMessage) {
	vote := message.Vote
	known := m.findCertificate(vote.Statement)
	if message.IsRetry {
		m.abstainIfFenced(peer, Position{vote.Height, vote.Round})
		switch {
		case known != nil:
			m.sendToPeer(peer, &CertificateMessage{Certificate: *known})
		case vote.Round > m.round.number:
			m.sendToPeer(peer, &StatusMessage{Position: m.GetPosition()})
		default:
			m.sendMissingCertificates(peer, Position{vote.Height, vote.Round})
		}
	}
	index, isVoter := findVoter(m.view.Validators, peer, vote)
	if known != nil || !isVoter || vote.Round+1 < m.round.number {
		return
	}
	key := tallyKey{vote.Type, vote.Round}
	if m.height.tallies[key] == nil {
		m.height.tallies[key] = m.newTally(m.view.Validators)
	}
	votes := m.height.tallies[key]
	votes.addVote(index, vote)
	if !m.isCertificateNew(vote.Statement) {
		return
	}
	if certificate := votes.buildCertificate(vote.Statement); certificate != nil {
		m.publishCertificate(*certificate, votes)
		m.applyCertificate(m.config.Self, *certificate)
	}
}

// publishCertificate sends a first collector's certificate to everyone, and a fallback collector's to
// the validators that turned to it.
func (m *Machine) publishCertificate(certificate types.SignedStatement, votes *tally) {
	message := &CertificateMessage{Certificate: certificate}
	rank := slices.Index(m.view.GetCollectors(certificate.Round, m.config.Timing.CollectorCount), m.selfIndex)
	// A timeout certificate is rare and often needed by distant voters whose own collectors have failed.
	if !m.publishAsCollector(message, rank, Position{certificate.Height, certificate.Round}) || (rank < 0 && certificate.Type == types.Timeout) {
		m.sendToIndexes(slices.Collect(votes.voters.GetIndexes()), message)
	}
	m.observeVerified(m.config.Self, certificate, votes.validators)
}

func (m *Machine) dropOldTallies() {
	maps.DeleteFunc(m.height.tallies, func(key tallyKey, _ *tally) bool { return key.round+1 < m.round.number })
}
