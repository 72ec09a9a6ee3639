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
	case certificate.Height > r.view.GetHeight():
		r.lag.deferMessage(peer, Position{Height: certificate.Height}, &CertificateMessage{Certificate: certificate})
	case certificate.Height == r.view.GetHeight() && r.isCertificateNew(certificate.Statement) &&
		r.filter.verifyCertificate(peer, certificate, r.view.Validators):
		r.applyCertificate(peer, certificate)
		return true
	}
	return false
}

// applyCertificate acts on a verified, new certificate of the current height.
func (r *roundRules) applyCertificate(peer transport.PeerID, certificate types.SignedStatement) {
	r.relayToGroups(&CertificateMessage{Certificate: certificate}, peer == r.config.Self)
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
		r.height.commit, r.height.seenAt = &certificate, min(r.height.seenAt, r.getNow())
		r.candidates.requestBlock(peer, certificate)
		if r.round.proposer == r.selfIndex && certificate.Round < r.round.number {
			// The commit ends this node's turn, and a collector may have shown it to no other validator.
			r.publishMessage(&CertificateMessage{Certificate: certificate})
		}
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
		(Position{certificate.Height, certificate.Round}).IsFencedBy(r.guard.fence) {
		return
	}
	if own := r.votes.ownVotes[certificate.Type]; own == nil || own.vote.Statement != certificate.Statement {
		r.guard.stopSigning(fmt.Errorf("%w: found its %s of height %d, round %d", ErrKeyInUse, certificate.Type, certificate.Height, certificate.Round))
	}
}

func (r *roundRules) addPolka(peer transport.PeerID, polka types.SignedStatement) {
	if index, isFound := r.searchPolkas(polka.Round); !isFound {
		r.height.polkas = slices.Insert(r.height.polkas, index, polka)
		r.candidates.requestBlock(peer, polka)
	}
}
