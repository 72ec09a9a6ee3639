package consensus

import (
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// handleCertificate verifies and applies a certificate, unless it adds nothing. It reports whether it did.
func (r *roundRules) handleCertificate(peer transport.PeerID, certificate types.SignedStatement) bool {
	switch {
	case certificate.Type == types.Confirm:
		r.confirms.handleConfirmCertificate(peer, certificate)
	case certificate.Height > r.view.GetHeight():
		r.deferred.deferMessage(peer, Position{Height: certificate.Height}, &CertificateMessage{Certificate: certificate})
	case certificate.Height == r.view.GetHeight() && r.isCertificateNew(certificate.Statement) &&
		r.verifyCertificate(peer, certificate, r.view.Validators):
		r.applyCertificate(peer, certificate)
		return true
	}
	return false
}

func (e *environment) verifyCertificate(peer transport.PeerID, certificate types.SignedStatement, validators *types.ValidatorSet) bool {
	if certificate.VerifyQuorum(e.config.Scheme, e.view.ChainID, validators) != nil {
		e.distrustPeer(peer)
		return false
	}
	e.observeVerified(peer, certificate, validators)
	return true
}

// applyCertificate acts on a verified, new certificate of the current height.
func (r *roundRules) applyCertificate(peer transport.PeerID, certificate types.SignedStatement) {
	r.relayCertificate(certificate, peer == r.config.Self)
	if certificate.Type == types.Timeout {
		r.enterRound(certificate.Round+1, &certificate)
		return
	}
	if !r.hasOwnContext(certificate.Statement) {
		// This is a fork, or this node's execution diverged. It stays on its own branch.
		r.height.hasAlarmed = true
		r.emitEffect(Alarm{Cause: fmt.Errorf("%w: height %d has context %s here and %s in the certificate",
			ErrForeignContext, certificate.Height, r.height.contextHash, certificate.ContextHash)})
		r.emitEffect(ReportPeerTip{Peer: peer, Height: certificate.Height})
		return
	}
	r.checkOwnSignature(certificate)
	if certificate.Type == types.Precommit {
		r.height.commit = &certificate
		r.timer.recordCommitCertificate()
		r.candidates.requestBlock(peer, certificate)
		return
	}
	r.addPolka(peer, certificate)
	if certificate.Round > r.round.number {
		r.enterRound(certificate.Round, &certificate)
	}
}

// checkOwnSignature detects a second live copy of the key: a certificate holds a vote of this
// validator, above the fence, that this process did not cast.
func (r *roundRules) checkOwnSignature(certificate types.SignedStatement) {
	if !r.guard.isActive() || !certificate.Signers.Contains(r.selfIndex) || certificate.Round < r.round.number ||
		r.guard.isFenced(Position{certificate.Height, certificate.Round}) {
		return
	}
	if !r.votes.isOwnVote(certificate.Statement) {
		r.guard.stopSigning(fmt.Errorf("%w: found its %s of height %d, round %d", ErrKeyInUse, certificate.Type, certificate.Height, certificate.Round))
	}
}

func (r *roundRules) addPolka(peer transport.PeerID, polka types.SignedStatement) {
	if index, isFound := r.searchPolkas(polka.Round); !isFound {
		r.height.polkas = slices.Insert(r.height.polkas, index, polka)
		r.candidates.requestBlock(peer, polka)
	}
}

func (e *environment) observeVerified(peer transport.PeerID, statement types.SignedStatement, validators *types.ValidatorSet) {
	if statement.Type != types.Timeout {
		e.emitEffect(Observe{Peer: peer, Statement: statement, ValidatorsHash: validators.GetHash()})
	}
}

// observeUnverified shows the evidence layer every statement of a message, whatever its position.
func (e *environment) observeUnverified(peer transport.PeerID, message Message) {
	var statement types.SignedStatement
	switch message := message.(type) {
	case *VoteMessage:
		statement = message.Vote
	case *CertificateMessage:
		statement = message.Certificate
	case *ProposalMessage:
		header := &message.Manifest.Header
		statement.Statement, statement.Signature = header.GetStatement(types.Proposal, message.Round), message.Signature
		if !message.IsForwarded && !message.IsRelayed && header.Context.ValidatorsHash != e.view.Validators.GetHash() {
			break // Only the evidence layer has the set of another epoch, in which it looks up peer.
		}
		index, isValidator := e.view.Validators.FindNodeKey(peer)
		if message.IsRelayed {
			index, isValidator = e.view.GetProposer(message.Round), isValidator && header.Context == e.view.Context
		} else if message.IsForwarded {
			index = int(header.Payload.Proposer)
		}
		if !isValidator || index >= e.view.Validators.GetCount() {
			return
		}
		statement.Signers = types.NewBitmap(e.view.Validators.GetCount(), index)
	default:
		return
	}
	if statement.Type != types.Timeout {
		e.emitEffect(Observe{Peer: peer, Statement: statement})
	}
}
