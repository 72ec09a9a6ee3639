package consensus

import (
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// The parent lists the confirms that were signed on entering it. participationAge is one height more, for a
	// validator that was ahead of this node.
	participationAge = 2
	// maxSightingAge is the number of heights for which a listed confirm shows that its signer runs.
	maxSightingAge = 8
	// maxNoQuorumTimeouts bounds the rounds of a height that a node ends early on the assumption that the validators without a
	// link have stopped, which only a commit could refute. See journal/cut-links-spin-rounds.md.
	maxNoQuorumTimeouts = 6
)

// sighting tells a validator that has stopped from one that only this node has no link to.
type sighting struct {
	// linkedHeight is the last height that this node entered with a link to the validator.
	linkedHeight types.Height
	// unlinkedHeight is the last height at which the parent listed a confirm that was signed without that link, or 0.
	unlinkedHeight types.Height
}

// recordSightings follows the entry into a height.
func (m *Machine) recordSightings() {
	height := m.view.GetHeight()
	var signers types.Bitmap
	if parent := m.height.parentManifest; parent != nil && parent.Participation != nil && height > m.validatorsSeenFrom {
		signers = parent.Participation.Signers
	}
	for index := range m.sightings {
		if seen := &m.sightings[index]; m.isReachable(index) {
			*seen = sighting{linkedHeight: height}
		} else if signers.Contains(index) && seen.linkedHeight+participationAge < height {
			seen.unlinkedHeight = height
		}
	}
}

// isRunning reports whether the validator at index is linked to this node, or takes part through other nodes.
func (m *Machine) isRunning(index int) bool {
	seenHeight := m.sightings[index].unlinkedHeight
	return m.isReachable(index) || (seenHeight > 0 && m.view.GetHeight() < seenHeight+maxSightingAge)
}

// requestProposal asks the collectors to forward the proposal of a running proposer that this node has no link to.
func (m *Machine) requestProposal() {
	if proposer := m.round.proposer; m.selfIndex >= 0 && !m.isReachable(proposer) && m.isRunning(proposer) {
		m.sendToPeers(m.getVoteRecipients(0), &ProposalRequest{Position: m.GetPosition()})
	}
}

func (m *Machine) handleProposalRequest(peer transport.PeerID, request *ProposalRequest) {
	index, isValidator := m.view.Validators.FindNodeKey(peer)
	if order := request.Position.Compare(m.GetPosition()); order > 0 {
		m.deferMessage(peer, request.Position, request)
	} else if order == 0 && isValidator {
		m.round.requesters.Add(index)
	}
}
