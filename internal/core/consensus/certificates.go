package consensus

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// handleCertificate verifies and applies a certificate, unless it adds nothing. It reports whether it did.
func (m *Machine) handleCertificate(peer transport.PeerID, certificate types.SignedStatement) bool {
	switch {
	case certificate.Type == types.Confirm:
		m.handleConfirmCertificate(peer, certificate)
	case certificate.Height > m.view.GetHeight():
		m.deferMessage(peer, Position{Height: certificate.Height}, &CertificateMessage{Certificate: certificate})
	case certificate.Height == m.view.GetHeight() && m.isCertificateNew(certificate.Statement) &&
		m.verifyCertificate(peer, certificate, m.view.Validators):
		m.applyCertificate(peer, certificate)
		return true
	}
	return false
}

func (m *Machine) isCertificateNew(statement types.Statement) bool {
	if m.height.hasAlarmed && statement.Type != types.Timeout && !m.hasOwnContext(statement) {
		return false
	}
	switch statement.Type {
	case types.Prevote:
		return m.findPolka(statement.Round) == nil
	case types.Precommit:
		return m.height.commit == nil
	default:
		return statement.Type == types.Timeout && statement.Round >= m.round.number
	}
}

func (m *Machine) hasOwnContext(statement types.Statement) bool {
	return statement.ContextHash == m.height.contextHash && statement.ParentTime == m.view.Context.ParentTime
}

func (m *Machine) verifyCertificate(peer transport.PeerID, certificate types.SignedStatement, validators *types.ValidatorSet) bool {
	if certificate.VerifyQuorum(m.config.Scheme, m.view.ChainID, validators) != nil {
		m.distrustPeer(peer)
		return false
	}
	m.observeVerified(peer, certificate, validators)
	return true
}

// applyCertificate acts on a verified, new certificate of the current height.
func (m *Machine) applyCertificate(peer transport.PeerID, certificate types.SignedStatement) {
	if certificate.Type == types.Timeout {
		m.enterRound(certificate.Round+1, &certificate)
		return
	}
	if !m.hasOwnContext(certificate.Statement) {
		// This is a fork, or this node's execution diverged. It stays on its own branch.
		m.height.hasAlarmed = true
		m.emitEffect(Alarm{Cause: fmt.Errorf("%w: height %d has context %s here and %s in the certificate",
			ErrForeignContext, certificate.Height, m.height.contextHash, certificate.ContextHash)})
		m.emitEffect(ReportPeerTip{Peer: peer, Height: certificate.Height})
		return
	}
	m.checkOwnSignature(certificate)
	if certificate.Type == types.Precommit {
		m.height.commit, m.height.seenAt = &certificate, min(m.height.seenAt, m.getNow())
		m.requestBlock(peer, certificate)
		if m.round.proposer == m.selfIndex && certificate.Round < m.round.number {
			// The commit ends this node's turn, and a collector may have shown it to no other validator.
			m.sendToAll(&CertificateMessage{Certificate: certificate})
		}
		return
	}
	m.addPolka(peer, certificate)
	if certificate.Round > m.round.number {
		m.enterRound(certificate.Round, &certificate)
	}
}

// checkOwnSignature detects a second live copy of the key: a certificate holds a vote of this
// validator, above the fence, that this process did not cast.
func (m *Machine) checkOwnSignature(certificate types.SignedStatement) {
	if !m.isActive() || !certificate.Signers.Contains(m.selfIndex) || certificate.Round < m.round.number ||
		(Position{certificate.Height, certificate.Round}).IsFencedBy(m.fence.position) {
		return
	}
	if own := m.round.ownVotes[certificate.Type]; own == nil || own.vote.Statement != certificate.Statement {
		m.stopSigning(fmt.Errorf("%w: found its %s of height %d, round %d", ErrKeyInUse, certificate.Type, certificate.Height, certificate.Round))
	}
}

func (m *Machine) searchPolkas(round types.Round) (int, bool) {
	return slices.BinarySearchFunc(m.height.polkas, round, func(polka types.SignedStatement, target types.Round) int {
		return cmp.Compare(polka.Round, target)
	})
}

// findPolka returns a copy of the polka of round, or nil.
func (m *Machine) findPolka(round types.Round) *types.SignedStatement {
	if index, isFound := m.searchPolkas(round); isFound {
		return new(m.height.polkas[index])
	}
	return nil
}

func (m *Machine) addPolka(peer transport.PeerID, polka types.SignedStatement) {
	if index, isFound := m.searchPolkas(polka.Round); !isFound {
		m.height.polkas = slices.Insert(m.height.polkas, index, polka)
		m.requestBlock(peer, polka)
	}
}

// findCertificate returns the known certificate that makes a vote for statement, of the current
// height, unnecessary, or nil.
func (m *Machine) findCertificate(statement types.Statement) *types.SignedStatement {
	switch {
	case m.height.commit != nil && (statement.Type != types.Timeout || m.height.isCommitting):
		return m.height.commit
	case statement.Round < m.round.number && statement.Type != types.Precommit:
		return m.round.admission
	case statement.Type == types.Prevote:
		return m.findPolka(statement.Round)
	default:
		return nil
	}
}

func (m *Machine) observeVerified(peer transport.PeerID, statement types.SignedStatement, validators *types.ValidatorSet) {
	if statement.Type != types.Timeout {
		m.emitEffect(Observe{Peer: peer, Statement: statement, ValidatorsHash: validators.GetHash()})
	}
}

// observeUnverified shows the evidence layer every statement of a message, whatever its position.
func (m *Machine) observeUnverified(peer transport.PeerID, message Message) {
	if statement, isFound := FindStatement(m.view.Validators, peer, message); isFound {
		m.emitEffect(Observe{Peer: peer, Statement: statement})
	}
}

// FindStatement returns the statement in a message of peer that can be evidence. validators is the current set.
func FindStatement(validators *types.ValidatorSet, peer transport.PeerID, message Message) (statement types.SignedStatement, isFound bool) {
	switch message := message.(type) {
	case *VoteMessage:
		statement = message.Vote
	case *CertificateMessage:
		statement = message.Certificate
	case *ProposalMessage:
		header := &message.Manifest.Header
		statement.Statement, statement.Signature = header.GetStatement(types.Proposal, message.Round), message.Signature
		if !message.IsForwarded && header.Context.ValidatorsHash != validators.GetHash() {
			break // Only the evidence layer has the set of another epoch, in which it looks up peer.
		}
		index, isValidator := validators.FindNodeKey(peer)
		if message.IsForwarded {
			index = int(header.Payload.Proposer)
		}
		if !isValidator || index >= validators.GetCount() {
			return statement, false
		}
		statement.Signers = types.NewBitmap(validators.GetCount(), index)
	default:
		return statement, false
	}
	return statement, statement.Type != types.Timeout
}
