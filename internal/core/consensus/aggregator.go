package consensus

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// A vote waits for the others of its group for the part of maxSumDelay that their power is of the group's, and at least minSumDelay.
	minSumDelay, maxSumDelay = 20 * time.Millisecond, 120 * time.Millisecond
	// A sum goes to the collectors of the other lanes only if it is still needed after hedgeDelay. A member that is not among
	// the first aggregators has no lane, and its links to the committee are idle, so it waits for standbyDelay.
	hedgeDelay, standbyDelay = 100 * time.Millisecond, 300 * time.Millisecond
)

// voteAggregator sums the votes of this node's group for the committee. Any member that is sent votes does, so
// validators need not agree on the aggregators.
type voteAggregator struct {
	*environment
	tallyFactory *tallyFactory

	// pending holds the steps with votes that have not reached every collector yet.
	pending []*aggregatedStep
	// ownSums wait for this node's own role as a collector.
	ownSums []Message
}

// aggregatedStep is the votes of the own group for one statement.
type aggregatedStep struct {
	statement types.Statement
	votes     *tally
	// sum is the last one that was sent, or nil.
	sum *types.SignedStatement
	// sendAt is when the next sum is due, and hedgeAt when sum goes to the other lanes. Either may be never.
	sendAt, hedgeAt time.Duration
	// isRetry sends the sums to the whole committee, and asks it for the certificate.
	isRetry bool
}

// countVote adds to source the vote or the sum that findSender has accepted from the validator at index. A vote of the own
// group also goes into a sum, which leaves when it is complete, and otherwise after a delay.
func (a *voteAggregator) countVote(source *tally, index int, message *VoteMessage) {
	vote, group := message.Vote, schedule.GetGroup(source.validators, index)
	if message.IsSum {
		source.addSum(index, vote)
		return
	}
	source.addVote(index, vote)
	if !a.isGroupedSet(source.validators) || !group.Contains(a.selfIndex) || source.groups[vote.Statement] == nil {
		return
	}
	step := a.openStep(source, vote.Statement)
	if step.votes.addVote(index, vote); index == a.selfIndex && step.votes.voters.GetCount() == 1 && !a.isAggregator() {
		return
	}
	if message.IsRetry && !step.isRetry {
		step.isRetry, step.sum = true, nil
	}
	var expectedPower, missingPower types.Power
	for member := group.First; member < group.End; member++ {
		if power := a.view.Validators.GetValidator(member).Power; step.votes.voters.Contains(member) {
			expectedPower += power
		} else if !a.view.Absent.Contains(member) && a.isReachable(member) {
			expectedPower, missingPower = expectedPower+power, missingPower+power
		}
	}
	if missingPower == 0 {
		a.sendSum(step)
		return
	}
	delay := time.Duration(float64(maxSumDelay) * float64(missingPower) / float64(expectedPower))
	step.sendAt, a.pending = min(step.sendAt, a.getNow()+max(delay, minSumDelay)), appendMissing(a.pending, step)
}

func (a *voteAggregator) openStep(source *tally, statement types.Statement) *aggregatedStep {
	held := source.groups[statement]
	if held.step == nil {
		step := &aggregatedStep{statement: statement, votes: a.tallyFactory.newTally(source.validators), sendAt: never, hedgeAt: never}
		step.votes.getSigningBytes, step.votes.newMessage, step.votes.isCertified = source.getSigningBytes, source.newMessage, source.isCertified
		step.votes.isEnough = func(power types.Power) bool { return power > 0 }
		step.votes.onChecked = func(*voteGroup) { a.sendSum(step) }
		held.step = step
	}
	return held.step
}

// sendSum sends only what it has verified, so an invalid sum is its sender's fault.
func (a *voteAggregator) sendSum(step *aggregatedStep) {
	if step.sendAt = never; !a.isSumNeeded(step) {
		return
	}
	sum := step.votes.buildCertificate(step.statement)
	if sum == nil || (step.sum != nil && sum.Signers.GetCount() <= step.sum.Signers.GetCount()) {
		return
	}
	step.sum = sum
	delay := hedgeDelay
	if !a.isAggregator() {
		delay = standbyDelay
	}
	step.hedgeAt, a.pending = min(step.hedgeAt, a.getNow()+delay), appendMissing(a.pending, step)
	a.sendToCollectors(step, true)
}

// sendToCollectors sends the sum of step to the collectors of the lanes that this node serves, or else to the others. An aggregator
// serves its own lane, and those whose aggregator has not voted, because that one may have failed.
func (a *voteAggregator) sendToCollectors(step *aggregatedStep, isServed bool) {
	message, collectors := step.votes.newMessage(*step.sum), a.getCommittee()
	// A timeout or a complaint goes to the whole committee, because the round's collectors may be its cause.
	if vote, isVote := message.(*VoteMessage); isVote {
		if vote.IsSum, vote.IsRetry = true, step.isRetry; !step.isRetry && step.statement.Type != types.Timeout {
			collectors = a.getCommitteeCollectors(getCollectingPosition(step.statement))
		}
	}
	aggregators := a.getOwnAggregators(aggregatorCount)
	collectors = slices.DeleteFunc(slices.Clone(collectors), func(index int) bool {
		if !slices.Contains(aggregators, a.selfIndex) {
			return isServed
		}
		aggregator := aggregators[slices.Index(a.getCommittee(), index)%len(aggregators)]
		return isServed != (aggregator == a.selfIndex || !step.sum.Signers.Contains(aggregator))
	})
	if a.sendToIndexes(collectors, message); slices.Contains(collectors, a.selfIndex) {
		a.ownSums = append(a.ownSums, message)
	}
}

// isSumNeeded allows one value in a step, because a collector takes one from each sender. Otherwise a faulty member
// could displace the group's votes. This node's own vote repeats the question once it knows the value.
func (a *voteAggregator) isSumNeeded(step *aggregatedStep) bool {
	statement := step.statement
	if !a.isGroupedSet(step.votes.validators) || (step.votes.isCertified != nil && step.votes.isCertified()) {
		return false
	}
	if statement.Type != types.Prevote && statement.Type != types.Precommit && statement.Type != types.Timeout {
		return true
	}
	if statement.Height != a.view.GetHeight() || a.findCertificate(statement) != nil {
		return false
	}
	if statement.Type == types.Timeout {
		return true
	}
	if polka := a.findPolka(statement.Round); polka != nil {
		return a.hasOwnContext(statement) && statement.ValueHash == polka.ValueHash
	}
	return a.round.proposal != nil && statement == a.round.proposal.Manifest.Header.GetStatement(statement.Type, a.round.number)
}

// getCollectingPosition returns the position at which votes for statement are collected.
func getCollectingPosition(statement types.Statement) Position {
	if statement.Type == types.Confirm {
		return Position{Height: statement.Height + 1}
	}
	return Position{statement.Height, statement.Round}
}

func (a *voteAggregator) sendDueSums(now time.Duration) {
	for _, step := range slices.Clone(a.pending) {
		if now >= step.sendAt {
			a.sendSum(step)
		}
		if now >= step.hedgeAt {
			if step.hedgeAt = never; step.sum != nil && a.isSumNeeded(step) {
				a.sendToCollectors(step, false)
			}
		}
	}
	a.pending = slices.DeleteFunc(a.pending, func(step *aggregatedStep) bool { return min(step.sendAt, step.hedgeAt) == never })
}

// tryDeliverOwnSum passes a sum of this node to its own role as a collector. That can change the round, so it is a rule of its own.
func (a *voteAggregator) tryDeliverOwnSum() bool {
	if len(a.ownSums) == 0 {
		return false
	}
	message := a.ownSums[0]
	a.ownSums = a.ownSums[1:]
	a.tallyFactory.dispatchMessage(a.config.Self, message)
	return true
}

func (a *voteAggregator) getSumDeadline() time.Duration {
	deadline := never
	for _, step := range a.pending {
		deadline = min(deadline, step.sendAt, step.hedgeAt)
	}
	return deadline
}
