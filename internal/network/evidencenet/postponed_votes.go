package evidencenet

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// postponedVotes holds, for each peer, the statements of heights whose validator set is not fixed that fail under the latest
// set. A node that is behind by a change of the set cannot tell them from forged ones.
type postponedVotes struct {
	peers  []transport.PeerID
	queues map[transport.PeerID]*observationQueue
}

// postponeIfSetWasGuessed postpones an observation whose signature failed, unless that was under the set of its height.
func (c *voteChecker) postponeIfSetWasGuessed(section *evidence.Section, invalid *evidence.Observation) {
	validators := section.GetValidators(invalid.Height)
	isUnfixed := invalid.Height > section.GetLastFixedHeight()
	// A forward names its set.
	if invalid.IsRelayed || (!isUnfixed && (validators == nil || validators.GetHash() == invalid.ValidatorsHash)) {
		return
	}
	again := &evidence.Observation{EvidenceStatement: types.EvidenceStatement{SignedStatement: invalid.SignedStatement}, Source: invalid.Source, QueueID: invalid.QueueID}
	// A submitter repeats its call, which may have ended by now.
	if isUnfixed || again.Source == submissionPeer {
		c.postponeObservation(section, again)
	} else {
		c.enqueueObservation(section, again)
	}
}

// postponeObservation keeps a peer's observation until the set of its height is fixed, and refuses a submitted vote.
func (c *voteChecker) postponeObservation(section *evidence.Section, observation *evidence.Observation) {
	if observation.Source == submissionPeer {
		if submission := c.scheduler.findSubmission(observation); submission != nil {
			submission.refuseItems(1, newUnfixedSetError(section, observation.Height))
		}
		return
	}
	postponed := &c.postponed
	if postponed.queues[observation.Source] == nil {
		if postponed.queues == nil {
			postponed.queues = map[transport.PeerID]*observationQueue{}
		}
		postponed.peers, postponed.queues[observation.Source] = append(postponed.peers, observation.Source), new(observationQueue)
	}
	observation.IsVerified = false
	postponed.queues[observation.Source].push(observation, peerLimits.queueLength)
}

// releasePostponed queues again the observations whose sets are now fixed.
func (c *voteChecker) releasePostponed(section *evidence.Section) {
	c.postponed.peers = slices.DeleteFunc(c.postponed.peers, func(peer transport.PeerID) bool {
		queue := c.postponed.queues[peer]
		queue.observations = slices.DeleteFunc(queue.observations, func(observation *evidence.Observation) bool {
			isFixed := observation.Height <= section.GetLastFixedHeight()
			if isFixed {
				c.enqueueObservation(section, observation)
			}
			return isFixed
		})
		if queue.getLength() == 0 {
			delete(c.postponed.queues, peer)
		}
		return queue.getLength() == 0
	})
}
