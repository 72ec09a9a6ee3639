package consensus

import (
	"cmp"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// environment is what all components share: the configuration, the decision state and the output.
type environment struct {
	decisionState
	config  Config
	effects []Effect
	// peersByPower lists the view's validators by descending power, then those that are about to join.
	peersByPower []transport.PeerID
	roles        groupRoles
	// messageAge is how long the message that is being dispatched was deferred.
	messageAge time.Duration
}

func (e *environment) setView(view *schedule.View, parentCommit *types.SignedStatement) {
	isNewSet := e.view == nil || e.view.Context.ValidatorsHash != view.Context.ValidatorsHash
	if isNewSet || e.view.Context.NextValidatorsHash != view.Context.NextValidatorsHash {
		e.peersByPower = listPeersByPower(view)
	}
	if isNewSet {
		e.validatorsSeenFrom = view.GetHeight()
	}
	e.view, e.parentCommit, e.selfIndex, e.roles = view, parentCommit, e.findSelf(view.Validators), groupRoles{}
}

func (e *environment) emitEffect(effect Effect) { e.effects = append(e.effects, effect) }

func (e *environment) getNow() time.Duration { return e.config.Clock.GetMonotonicTime() }

func (e *environment) findSelf(validators *types.ValidatorSet) int {
	if e.config.Signer != nil {
		return e.config.Signer.FindSelf(validators)
	}
	return -1
}

func (e *environment) isReachable(index int) bool {
	return index == e.selfIndex || e.config.IsConnected(e.getPeer(index))
}

func (e *environment) getAllPeers() []transport.PeerID { return slices.Clone(e.peersByPower) }

// sendToPeers takes ownership of peers.
func (e *environment) sendToPeers(peers []transport.PeerID, message Message) {
	if peers = slices.DeleteFunc(peers, func(peer transport.PeerID) bool { return peer == e.config.Self }); len(peers) > 0 {
		e.emitEffect(Send{Peers: peers, Message: message})
	}
}

func (e *environment) sendToPeer(peer transport.PeerID, message Message) {
	e.sendToPeers([]transport.PeerID{peer}, message)
}

func (e *environment) sendToIndexes(indexes []int, message Message) {
	e.sendToPeers(e.getPeersOf(indexes), message)
}

func (e *environment) sendToAll(message Message) { e.sendToPeers(e.getAllPeers(), message) }

// sendMissingCertificates sends a peer at position the certificates that move it to this node's position.
func (e *environment) sendMissingCertificates(peer transport.PeerID, position Position) {
	if position.Height+1 < e.view.GetHeight() {
		e.sendToPeer(peer, &StatusMessage{Position: e.getPosition()})
		return
	}
	if position.Height < e.view.GetHeight() && e.parentCommit != nil {
		e.sendToPeer(peer, &CertificateMessage{Certificate: *e.parentCommit})
	}
	if position.Compare(e.getPosition()) < 0 && e.round.number > 0 {
		e.sendToPeer(peer, &CertificateMessage{Certificate: *e.round.admission})
	}
}

func (e *environment) observeVerified(peer transport.PeerID, statement types.SignedStatement, validators *types.ValidatorSet) {
	if statement.Type != types.Timeout {
		e.emitEffect(Observe{Peer: peer, Statement: statement, ValidatorsHash: validators.GetHash()})
	}
}

// observeUnverified shows the evidence layer every statement of a message, whatever its position.
func (e *environment) observeUnverified(peer transport.PeerID, message Message) {
	if proposal, isProposal := message.(*ProposalMessage); isProposal && proposal.IsRelayed && proposal.Manifest.Header.Context == e.view.Context {
		if known := e.round.proposal; known == nil || known.Signature != proposal.Signature {
			e.emitEffect(Observe{Peer: peer, Statement: e.getSignedProposal(proposal)})
		}
	} else if statement, isFound := FindStatement(e.view.Validators, peer, message); isFound {
		e.emitEffect(Observe{Peer: peer, Statement: statement})
	}
}

func getPeers(validators *types.ValidatorSet) []transport.PeerID {
	peers := make([]transport.PeerID, validators.GetCount())
	for index := range peers {
		peers[index] = validators.GetValidator(index).NodeKey
	}
	return peers
}

// listPeersByPower puts the largest validators first, because a message that is sent in this order
// reaches a quorum soonest. From the cutoff on, the validators that are about to join follow.
func listPeersByPower(view *schedule.View) (peers []transport.PeerID) {
	validators := slices.Clone(view.Validators.GetValidators())
	slices.SortStableFunc(validators, func(left, right types.Validator) int { return cmp.Compare(right.Power, left.Power) })
	for index := range validators {
		peers = append(peers, validators[index].NodeKey)
	}
	if view.NextValidators != nil {
		for _, peer := range getPeers(view.NextValidators) {
			if _, isMember := view.Validators.FindNodeKey(peer); !isMember {
				peers = append(peers, peer)
			}
		}
	}
	return peers
}
