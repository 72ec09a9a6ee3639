package consensus

import (
	"cmp"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxDistrustDoublings caps the period at 16 minutes.
const maxDistrustDoublings = 5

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

func (e *environment) getAllPeers() []transport.PeerID { return slices.Clone(e.peersByPower) }

// sendAsCollector sends a certificate to everyone as the collector with rank. Each collector starts with
// another share of the peers, so the first copies are all out in a fraction of one broadcast's time.
func (e *environment) sendAsCollector(message Message, rank int) {
	collectorCount := min(e.config.Timing.CollectorCount, len(e.peersByPower))
	peers := make([]transport.PeerID, 0, len(e.peersByPower))
	for share := range collectorCount {
		for index := (rank + share) % collectorCount; index < len(e.peersByPower); index += collectorCount {
			peers = append(peers, e.peersByPower[index])
		}
	}
	e.sendToPeers(peers, message)
}

func (e *environment) isReachable(index int) bool {
	return index == e.selfIndex || e.config.IsConnected(e.getPeer(index))
}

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

// distrustList holds the peers that have sent an invalid signature.
type distrustList map[transport.PeerID]distrustEntry

type distrustEntry struct {
	endAt time.Duration
	// doublingCount sets the length of the next period.
	doublingCount int
}

func (e *environment) isDistrusted(peer transport.PeerID) bool {
	return e.getNow() < e.distrust[peer].endAt
}

// distrustPeer ignores a peer that sent an invalid signature, for twice as long at each repeat. An honest peer sends only what it has
// signed or verified.
func (e *environment) distrustPeer(peer transport.PeerID) {
	if count := e.distrust[peer].doublingCount; !e.isDistrusted(peer) {
		e.distrust[peer] = distrustEntry{endAt: e.getNow() + distrustPeriod<<count, doublingCount: min(count+1, maxDistrustDoublings)}
	}
}

// HandleLinkChange reports that the link to peer went up or down. A new link is sent what it may have missed.
func (m *Machine) HandleLinkChange(peer transport.PeerID, isUp bool) {
	if isUp {
		m.sendToPeer(peer, &StatusMessage{Position: m.GetPosition()})
		m.guard.askNewLink(peer)
		if m.round.proposal != nil && m.round.proposer == m.selfIndex {
			m.sendToPeer(peer, m.round.proposal)
		}
		m.votes.resendVotes(peer)
	}
	m.applyRules()
}

func (m *Machine) handleStatus(peer transport.PeerID, position Position) {
	if position.Height > m.view.GetHeight() {
		m.emitEffect(ReportPeerTip{Peer: peer, Height: position.Height - 1})
	}
	if position.Height == m.view.GetHeight() && position.Round > m.round.number {
		m.sendToPeer(peer, &StatusMessage{Position: m.GetPosition()})
	}
	m.sendMissingCertificates(peer, position)
	m.assistLaggingProposer(peer, position)
	m.skipProposerInCatchUp(peer, position)
}

// sendMissingCertificates sends a peer at position the certificates that move it to this node's position.
func (e *environment) sendMissingCertificates(peer transport.PeerID, position Position) {
	if position.Height+1 < e.view.GetHeight() {
		e.sendToPeer(peer, &StatusMessage{Position: e.GetPosition()})
		return
	}
	if position.Height < e.view.GetHeight() && e.parentCommit != nil {
		e.sendToPeer(peer, &CertificateMessage{Certificate: *e.parentCommit})
	}
	if position.Compare(e.GetPosition()) < 0 && e.round.number > 0 {
		e.sendToPeer(peer, &CertificateMessage{Certificate: *e.round.admission})
	}
}
