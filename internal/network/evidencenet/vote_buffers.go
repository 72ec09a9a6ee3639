package evidencenet

import (
	"slices"
	"sort"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// evictedVotes indexes by signer and step the votes that have left the detector and wait for a lazy check,
// so that a later counterpart still finds them. The votes under one key have the same statement.
type evictedVotes struct {
	byStep map[evictedStep][]*evidence.Observation
	// additionsUntilPrune makes the cost of pruning constant for each added vote.
	additionsUntilPrune int
}

type evictedStep struct {
	height types.Height
	signerStep
}

func getEvictedStep(observation *evidence.Observation, signerIndex int) evictedStep {
	return evictedStep{observation.Height, signerStep{signerIndex: signerIndex, round: observation.Round, statementType: observation.Type}}
}

func needsLazyCheck(observation *evidence.Observation) bool {
	return observation.IsEvicted && !observation.IsUrgent
}

// addVote indexes vote. The caller has taken its conflicts.
func (e *evictedVotes) addVote(vote *evidence.Observation, signerIndex int) {
	if e.additionsUntilPrune--; e.additionsUntilPrune < 0 {
		e.removeFinished()
	}
	step := getEvictedStep(vote, signerIndex)
	e.byStep[step] = append(e.byStep[step], vote)
}

func (e *evictedVotes) removeFinished() {
	remaining := map[evictedStep][]*evidence.Observation{}
	e.additionsUntilPrune = peerLimits.perHeight
	for step, votes := range e.byStep {
		if votes = slices.DeleteFunc(votes, func(vote *evidence.Observation) bool { return !needsLazyCheck(vote) }); len(votes) > 0 {
			remaining[step], e.additionsUntilPrune = votes, e.additionsUntilPrune+len(votes)
		}
	}
	e.byStep = remaining
}

// takeConflicts removes and returns the votes that a signer of observation has for another statement of its step.
func (e *evictedVotes) takeConflicts(observation *evidence.Observation) (conflicts []*evidence.Observation) {
	if len(e.byStep) == 0 {
		return nil
	}
	for signerIndex := range observation.Signers.GetIndexes() {
		step := getEvictedStep(observation, signerIndex)
		if votes := e.byStep[step]; len(votes) > 0 && votes[0].Statement != observation.Statement {
			conflicts = append(conflicts, votes...)
			delete(e.byStep, step)
		}
	}
	return conflicts
}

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

// newestEndWeight is the share of the work for the newest end, relative to the oldest. The oldest votes
// of a flood have the whole burst of their budget, and the newest only its refill.
const newestEndWeight = 3

// observationQueue holds unverified observations in order of arrival, and is served from both ends.
// Only a signature check tells a valid vote from an invalid one, so no order is best against every sender.
// In this one, a flood before a vote or after it neither delays nor displaces that vote.
type observationQueue struct {
	observations []*evidence.Observation
	// balance is negative while the newest end has had less than its share of the work.
	balance float64
}

func (q *observationQueue) getLength() int { return len(q.observations) }

// push adds observation. Beyond maxLength it removes and returns the one in the middle.
func (q *observationQueue) push(observation *evidence.Observation, maxLength int) (dropped *evidence.Observation) {
	index := sort.Search(len(q.observations), func(index int) bool { return q.observations[index].ArrivalIndex > observation.ArrivalIndex })
	if q.observations = slices.Insert(q.observations, index, observation); len(q.observations) > maxLength {
		q.observations, dropped = removeMiddle(q.observations)
	}
	return dropped
}

// serveNext removes an observation and passes it to serve, which returns the cost of its work. The ends
// share by cost, so cheap votes that follow a flood do not bury what lies between.
func (q *observationQueue) serveNext(serve func(*evidence.Observation) (cost float64)) {
	var observation *evidence.Observation
	weight := 1.0
	if last := len(q.observations) - 1; q.balance < 0 {
		observation, q.observations[last], q.observations = q.observations[last], nil, q.observations[:last]
	} else {
		observation, q.observations[0], q.observations, weight = q.observations[0], nil, q.observations[1:], -newestEndWeight
	}
	if q.balance += weight * serve(observation); len(q.observations) == 0 {
		q.balance = 0
	}
}

func removeMiddle[T any](elements []T) (remaining []T, removed T) {
	middle := len(elements) / 2
	removed = elements[middle]
	return slices.Delete(elements, middle, middle+1), removed
}
