package consensus

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxDistrustDoublings caps the period at 16 minutes.
const maxDistrustDoublings = 5

// peerFilter ignores the peers that have sent an invalid signature.
type peerFilter struct {
	*environment

	distrustedUntil map[transport.PeerID]time.Duration
	distrustCounts  map[transport.PeerID]int
	// waivedPosition is the last at which a proposal of a distrusted proposer has been read.
	waivedPosition Position
}

func (f *peerFilter) isDistrusted(peer transport.PeerID) bool {
	return f.getNow() < f.distrustedUntil[peer]
}

// admitMessage reports whether a message of peer is read.
func (f *peerFilter) admitMessage(peer transport.PeerID, message Message) bool {
	if !f.isDistrusted(peer) {
		return true
	}
	// Only some validators distrust a peer. If they ignored its proposal, its round would split them.
	if _, isProposal := message.(*ProposalMessage); !isProposal || peer != f.getPeer(f.round.proposer) || f.waivedPosition == f.getPosition() {
		return false
	}
	f.waivedPosition = f.getPosition()
	return true
}

// distrustPeer ignores a peer that sent an invalid signature, for twice as long at each repeat. An honest peer sends only what it has
// signed or verified.
func (f *peerFilter) distrustPeer(peer transport.PeerID) {
	if count := f.distrustCounts[peer]; f.getNow() >= f.distrustedUntil[peer] {
		f.distrustedUntil[peer], f.distrustCounts[peer] = f.getNow()+distrustPeriod<<count, min(count+1, maxDistrustDoublings)
	}
}

// forgetOldDistrust removes a distrust that ended longer ago than its longest period.
func (f *peerFilter) forgetOldDistrust() {
	now := f.getNow()
	for peer, endTime := range f.distrustedUntil {
		if now >= endTime+distrustPeriod<<maxDistrustDoublings {
			delete(f.distrustedUntil, peer)
			delete(f.distrustCounts, peer)
		}
	}
}

func (f *peerFilter) verifyCertificate(peer transport.PeerID, certificate types.SignedStatement, validators *types.ValidatorSet) bool {
	if certificate.VerifyQuorum(f.config.Scheme, f.view.ChainID, validators) != nil {
		f.distrustPeer(peer)
		return false
	}
	f.observeVerified(peer, certificate, validators)
	return true
}
