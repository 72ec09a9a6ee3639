package consensus

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ReleasePollNonce is the nonce of a PositionRequest that release 0.5.0 answers like any other, and that this release ignores.
var ReleasePollNonce = crypto.HashTagged("zuvaro/release-poll/v1", nil)

// minReleasePollInterval separates two polls, because the rounds at a split stop end without a delay.
const minReleasePollInterval = 500 * time.Millisecond

// releasePoll finds the validators that vote with release 0.5.0 at the stop for types.Protocol5. Silence and lost rounds prove
// nothing, so only a validator's own answer counts. See journal/protocol-5.md.
type releasePoll struct {
	*environment

	// voters have signed a certificate of the stop's height, and responders have answered the poll, both since their last change
	// of link. A validator that waits at the stop answers too, but signs nothing.
	voters, responders map[transport.PeerID]bool
	nextPollAt         time.Duration
}

// pollVoters follows the entry into a round.
func (p *releasePoll) pollVoters() {
	if !p.view.IsProtocol5Due || p.round.number == 0 {
		return
	}
	for index := range p.round.admission.Signers.GetIndexes() {
		p.voters[p.getPeer(index)] = true
	}
	if now := p.getNow(); now >= p.nextPollAt && p.selfIndex >= 0 {
		p.nextPollAt = now + minReleasePollInterval
		var peers []transport.PeerID
		for _, peer := range p.peersByPower {
			if p.voters[peer] && !p.responders[peer] {
				peers = append(peers, peer)
			}
		}
		p.sendToPeers(peers, &PositionRequest{Nonce: ReleasePollNonce})
	}
}

func (p *releasePoll) recordResponse(peer transport.PeerID) {
	if p.voters[peer] {
		p.responders[peer] = true
	}
}

// forgetPeer follows a change of the link to peer, whose binary may have been replaced.
func (p *releasePoll) forgetPeer(peer transport.PeerID) {
	delete(p.voters, peer)
	delete(p.responders, peer)
}

func (p *releasePoll) resetPoll() {
	clear(p.voters)
	clear(p.responders)
}

// isUpgradeBlocked reports whether the validators that have not answered the poll are no quorum, so that no marked block can commit.
func (p *releasePoll) isUpgradeBlocked() bool {
	var power types.Power
	for _, validator := range p.view.Validators.GetValidators() {
		if !p.responders[validator.NodeKey] {
			power += validator.Power
		}
	}
	return !p.view.Validators.IsQuorum(power)
}
