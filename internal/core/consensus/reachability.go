package consensus

import (
	"time"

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
	// link have stopped, which only a commit could refute. See journal/bugs/cut-links-spin-rounds.md.
	maxNoQuorumTimeouts = 6
	// minSuspicionAge is how long participation data must have lacked a validator. Frequent blocks often lack the distant ones.
	minSuspicionAge = 500 * time.Millisecond
)

// sighting tells a validator that has stopped from one that only this node has no link to.
type sighting struct {
	// linkedHeight is the last height that this node entered with a link to the validator.
	linkedHeight types.Height
	// unlinkedHeight is the last height at which the parent listed a confirm that was signed without that link, or 0.
	unlinkedHeight types.Height
	// listedAt is when this node last entered a height whose parent listed the validator's confirm.
	listedAt time.Duration
	// isLagging says that the validator has since been further behind than faulty proposers can keep an honest one.
	isLagging bool
}

// reachabilityTracker knows which validators run.
type reachabilityTracker struct {
	*environment

	// sightings is indexed by validator.
	sightings []sighting
	// lastListingAt is the latest listedAt.
	lastListingAt time.Duration
}

func (t *reachabilityTracker) resetSightings() {
	t.sightings = make([]sighting, t.view.Validators.GetCount())
	for index := range t.sightings {
		t.sightings[index].listedAt = t.getNow()
	}
}

// recordSightings follows the entry into a height.
func (t *reachabilityTracker) recordSightings() {
	height := t.view.GetHeight()
	var signers types.Bitmap
	if parent := t.height.parentManifest; parent != nil && parent.Participation != nil && height > t.validatorsSeenFrom {
		signers = parent.Participation.Signers
	}
	for index := range t.sightings {
		seen := &t.sightings[index]
		if signers.Contains(index) {
			seen.listedAt, seen.isLagging, t.lastListingAt = t.getNow(), false, t.getNow()
		}
		if t.isReachable(index) {
			seen.linkedHeight, seen.unlinkedHeight = height, 0
		} else if signers.Contains(index) && seen.linkedHeight+participationAge < height {
			seen.unlinkedHeight = height
		}
	}
}

// isSuspected reports whether the latest participation data lacks the validator at index.
func (t *reachabilityTracker) isSuspected(index int) bool {
	return index != t.selfIndex && t.sightings[index].listedAt+minSuspicionAge < t.lastListingAt
}

// recordPeerHeight follows a peer's own claim to be at height.
func (t *reachabilityTracker) recordPeerHeight(peer transport.PeerID, height types.Height) {
	if index, isValidator := t.view.Validators.FindNodeKey(peer); isValidator && t.view.GetHeight()-min(height, t.view.GetHeight()) > t.getMaxHiddenHeights() {
		t.sightings[index].isLagging = true
	}
}

// isLagging reports whether the validator at index has been catching up, and has not confirmed a block in time since.
func (t *reachabilityTracker) isLagging(index int) bool { return t.sightings[index].isLagging }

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
