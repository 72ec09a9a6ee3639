package scenario

import (
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
)

var invalidVotesScenario = newAttackScenario(
	"invalid-votes", "Faulty firms send votes with invalid signatures, together or one firm at a time",
	attack{newAttacker: newVoteForger})

// voteForger replaces the signatures of its production node's votes.
type voteForger struct {
	*process
	passiveAttacker
	// forged is a valid point, so that only a pairing check refuses it.
	forged crypto.BLSSignature
}

func newVoteForger(p *process) attacker {
	return &voteForger{process: p, forged: p.home.ValidatorKey.Sign([]byte("no statement"))}
}

func (f *voteForger) filterSent(peer transport.PeerID, channel transport.Channel, payload []byte) bool {
	message, isVote := decodeSent(channel, payload).(*consensus.VoteMessage)
	if !isVote || !isAttackHeight(message.Vote.Height) {
		return true
	}
	// In every other period the firms take turns, so that distrust of one does not stop the attack.
	firm := f.validators.GetValidator(f.self).Firm
	if height := int(message.Vote.Height); height/attackPeriodHeights%2 == 1 && height%10 != int(firm[len(firm)-1])%10 {
		return true
	}
	f.recordAct()
	message.Vote.Signature = f.forged
	f.network.Send(peer, channel, message.Encode())
	return false
}
