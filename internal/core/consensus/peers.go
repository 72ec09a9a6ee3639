package consensus

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// deferredMessage waits until this node reaches position.
type deferredMessage struct {
	peer     transport.PeerID
	position Position
	message  Message
	// arrivedAt is the monotonic time at which the message was deferred.
	arrivedAt time.Duration
	// isSenderAsked says that a lag check has asked peer since the message arrived.
	isSenderAsked bool
}

// maxDistrustDoublings caps the period at 16 minutes.
const maxDistrustDoublings = 5

func (m *Machine) getPeer(index int) transport.PeerID {
	return m.view.Validators.GetValidator(index).NodeKey
}

func (m *Machine) getPeersOf(indexes []int) []transport.PeerID {
	peers := make([]transport.PeerID, len(indexes))
	for offset, index := range indexes {
		peers[offset] = m.getPeer(index)
	}
	return peers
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

func (m *Machine) getAllPeers() []transport.PeerID { return slices.Clone(m.peersByPower) }

// sendAsCollector sends a certificate to everyone as the collector with rank. Each collector starts with
// another share of the peers, so the first copies are all out in a fraction of one broadcast's time.
func (m *Machine) sendAsCollector(message Message, rank int) {
	collectorCount := min(m.config.Timing.CollectorCount, len(m.peersByPower))
	peers := make([]transport.PeerID, 0, len(m.peersByPower))
	for share := range collectorCount {
		for index := (rank + share) % collectorCount; index < len(m.peersByPower); index += collectorCount {
			peers = append(peers, m.peersByPower[index])
		}
	}
	m.sendToPeers(peers, message)
}

func (m *Machine) isReachable(index int) bool {
	return index == m.selfIndex || m.config.IsConnected(m.getPeer(index))
}

// sendToPeers takes ownership of peers.
func (m *Machine) sendToPeers(peers []transport.PeerID, message Message) {
	if peers = slices.DeleteFunc(peers, func(peer transport.PeerID) bool { return peer == m.config.Self }); len(peers) > 0 {
		m.emitEffect(Send{Peers: peers, Message: message})
	}
}

func (m *Machine) sendToPeer(peer transport.PeerID, message Message) {
	m.sendToPeers([]transport.PeerID{peer}, message)
}

func (m *Machine) sendToIndexes(indexes []int, message Message) {
	m.sendToPeers(m.getPeersOf(indexes), message)
}

func (m *Machine) sendToAll(message Message) { m.sendToPeers(m.getAllPeers(), message) }

// distrustPeer ignores a peer that sent an invalid signature, for twice as long at each repeat. An honest peer sends only what it has
// signed or verified.
func (m *Machine) distrustPeer(peer transport.PeerID) {
	if count := m.distrustCounts[peer]; m.getNow() >= m.distrustedUntil[peer] {
		m.distrustedUntil[peer], m.distrustCounts[peer] = m.getNow()+distrustPeriod<<count, min(count+1, maxDistrustDoublings)
	}
}

// forgetIdlePeers removes the budgets that are full again, and a distrust that ended longer ago than its longest period.
func (m *Machine) forgetIdlePeers() {
	now := m.getNow()
	maps.DeleteFunc(m.confirmBudgets, func(_ transport.PeerID, budget ratelimit.Bucket) bool { return budget.GetRefillTime(now) == 0 })
	maps.DeleteFunc(m.deferredCounts, func(_ transport.PeerID, count int) bool { return count == 0 })
	for peer, endTime := range m.distrustedUntil {
		if now >= endTime+distrustPeriod<<maxDistrustDoublings {
			delete(m.distrustedUntil, peer)
			delete(m.distrustCounts, peer)
		}
	}
}

// HandleLinkChange reports that the link to peer went up or down. A new link is sent what it may have missed.
func (m *Machine) HandleLinkChange(peer transport.PeerID, isUp bool) {
	if isUp {
		m.sendToPeer(peer, &StatusMessage{Position: m.GetPosition()})
		if m.fence.phase == phaseAsking {
			m.sendToPeer(peer, &PositionRequest{Nonce: m.config.Nonce})
		}
		if m.round.proposal != nil && m.round.proposer == m.selfIndex {
			m.sendToPeer(peer, m.round.proposal)
		}
		for _, own := range m.getPendingVotes() {
			if own.retryCount > 0 || !m.canVote() || slices.Contains(m.getVoteRecipients(0), peer) {
				m.sendToPeer(peer, &VoteMessage{Vote: own.vote, IsRetry: true})
			}
		}
	}
	m.applyRules()
}

func (m *Machine) handleStatus(peer transport.PeerID, position Position) {
	m.recordGenesisPeer(peer, position)
	if position.Height > m.view.GetHeight() {
		m.emitEffect(ReportPeerTip{Peer: peer, Height: position.Height - 1})
	}
	if position.Height == m.view.GetHeight() && position.Round > m.round.number {
		m.sendToPeer(peer, &StatusMessage{Position: m.GetPosition()})
	}
	m.sendMissingCertificates(peer, position)
	m.assistLaggingProposer(peer, position)
}

// sendMissingCertificates sends a peer at position the certificates that move it to this node's position.
func (m *Machine) sendMissingCertificates(peer transport.PeerID, position Position) {
	if position.Height+1 < m.view.GetHeight() {
		m.sendToPeer(peer, &StatusMessage{Position: m.GetPosition()})
		return
	}
	if position.Height < m.view.GetHeight() && m.parentCommit != nil {
		m.sendToPeer(peer, &CertificateMessage{Certificate: *m.parentCommit})
	}
	if position.Compare(m.GetPosition()) < 0 && m.round.number > 0 {
		m.sendToPeer(peer, &CertificateMessage{Certificate: *m.round.admission})
	}
}

// deferMessage keeps a message that is slightly ahead, which is normal around a commit or a round
// change. A peer that is further ahead is reported for catch-up.
func (m *Machine) deferMessage(peer transport.PeerID, position Position, message Message) {
	if position.Height > m.view.GetHeight()+1 {
		m.emitEffect(ReportPeerTip{Peer: peer, Height: position.Height - 1})
	}
	if m.deferredCounts[peer] >= maxDeferredPerPeer {
		oldest := slices.IndexFunc(m.deferred, func(entry deferredMessage) bool { return entry.peer == peer })
		m.deferred = slices.Delete(m.deferred, oldest, oldest+1)
		m.deferredCounts[peer]--
	}
	m.deferredCounts[peer]++
	m.deferred = append(m.deferred, deferredMessage{peer: peer, position: position, message: message, arrivedAt: m.getNow()})
	m.scheduleLagCheck(position)
}

// replayDeferred dispatches the messages whose position has been reached, and reports whether there were any.
func (m *Machine) replayDeferred() bool {
	if m.round.hasReplayed {
		return false
	}
	m.round.hasReplayed = true
	var ready []deferredMessage
	m.deferred = slices.DeleteFunc(m.deferred, func(entry deferredMessage) bool {
		isReady := entry.position.Compare(m.GetPosition()) <= 0
		if isReady {
			ready = append(ready, entry)
			m.deferredCounts[entry.peer]--
		}
		return isReady
	})
	if len(m.deferred) == 0 {
		m.lagCheckAt = never
	}
	for _, entry := range ready {
		if m.getNow() >= m.distrustedUntil[entry.peer] {
			m.dispatchMessage(entry.peer, entry.message)
		}
	}
	return len(ready) > 0
}
