package consensus

import (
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

// reachabilityTracker knows which validators run.
type reachabilityTracker struct {
	*environment

	// sightings is indexed by validator.
	sightings []sighting
}

func (t *reachabilityTracker) resetSightings() {
	t.sightings = make([]sighting, t.view.Validators.GetCount())
}

// recordSightings follows the entry into a height.
func (t *reachabilityTracker) recordSightings() {
	height := t.view.GetHeight()
	var signers types.Bitmap
	if parent := t.height.parentManifest; parent != nil && parent.Participation != nil && height > t.validatorsSeenFrom {
		signers = parent.Participation.Signers
	}
	for index := range t.sightings {
		if seen := &t.sightings[index]; t.isReachable(index) {
			*seen = sighting{linkedHeight: height}
		} else if signers.Contains(index) && seen.linkedHeight+participationAge < height {
			seen.unlinkedHeight = height
		}
	}
}

// isRunning reports whether the validator at index is linked to this node, or takes part through other nodes.
func (t *reachabilityTracker) isRunning(index int) bool {
	seenHeight := t.sightings[index].unlinkedHeight
	return t.isReachable(index) || (seenHeight > 0 && t.view.GetHeight() < seenHeight+maxSightingAge)
}

// requestProposal asks the collectors to forward the proposal of a running proposer that this node has no link to.
func (t *reachabilityTracker) requestProposal() {
	if proposer := t.round.proposer; t.selfIndex >= 0 && !t.isGrouped() && !t.isReachable(proposer) && t.isRunning(proposer) {
		t.sendToPeers(t.getVoteRecipients(0), &ProposalRequest{Position: t.getPosition()})
	}
}
