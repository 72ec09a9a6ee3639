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
)

// sighting tells a validator that has stopped from one that only this node has no link to.
type sighting struct {
	// linkedHeight is the last height that this node entered with a link to the validator.
	linkedHeight types.Height
	// unlinkedHeight is the last height at which the parent listed a confirm that was signed without that link, or 0.
	unlinkedHeight types.Height
}

// livenessTracker knows which validators are running.
type livenessTracker struct {
	*environment
	// sightings is indexed by validator.
	sightings []sighting
	// participants are the signers of the latest participation data of this set, or nil.
	participants types.Bitmap
}

func (l *livenessTracker) resetValidators() {
	l.sightings, l.participants = make([]sighting, l.view.Validators.GetCount()), nil
}

// recordSightings follows the entry into a height. parent may be nil.
func (l *livenessTracker) recordSightings(parent *types.Manifest) {
	height := l.view.GetHeight()
	var signers types.Bitmap
	if parent != nil && parent.Participation != nil && height > l.validatorsSeenFrom {
		signers, l.participants = parent.Participation.Signers, parent.Participation.Signers
	}
	for index := range l.sightings {
		if seen := &l.sightings[index]; l.isReachable(index) {
			*seen = sighting{linkedHeight: height}
		} else if signers.Contains(index) && seen.linkedHeight+participationAge < height {
			seen.unlinkedHeight = height
		}
	}
}

// isRunning reports whether the validator at index is linked to this node, or takes part through other nodes.
func (l *livenessTracker) isRunning(index int) bool {
	seenHeight := l.sightings[index].unlinkedHeight
	return l.isReachable(index) || (seenHeight > 0 && l.view.GetHeight() < seenHeight+maxSightingAge)
}

// isParticipating returns false if the latest participation data lacks the validator at index.
func (l *livenessTracker) isParticipating(index int) bool {
	return l.participants == nil || l.participants.Contains(index)
}

// requestProposal asks the collectors to forward the proposal of a running proposer that this node has no link to.
func (l *livenessTracker) requestProposal() {
	if proposer := l.round.proposer; l.selfIndex >= 0 && !l.isReachable(proposer) && l.isRunning(proposer) {
		l.sendToPeers(l.getVoteRecipients(0), &ProposalRequest{Position: l.GetPosition()})
	}
}
