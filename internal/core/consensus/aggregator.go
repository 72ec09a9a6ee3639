package consensus

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A vote waits minSumDelay for others of its group. The delay doubles with each sum of a step, up to maxSumDelay.
const minSumDelay, maxSumDelay = 30 * time.Millisecond, 120 * time.Millisecond

// voteAggregator sums the votes of this node's group for the committee. Any member that is sent votes does, so
// validators need not agree on the aggregators.
type voteAggregator struct {
	*environment
	tallyFactory *tallyFactory

	// pending holds the steps with votes that no sum has carried yet.
	pending []*aggregatedStep
	// ownSums wait for this node's own role as a collector.
	ownSums []Message
}

// aggregatedStep is the votes of the own group for one statement.
type aggregatedStep struct {
	statement types.Statement
	votes     *tally
	// sentCount is the number of signers of the last sum.
	sentCount     int
	sendAt, delay time.Duration
	// hasQuorum says that the votes have had two thirds of the group's running power.
	hasQuorum bool
	// isRetry sends the sums to the whole committee, and asks it for the certificate.
	isRetry bool
}

// countVote adds to source the vote or the sum that findSender has accepted from the validator at index. A vote of the own
// group also goes into a sum, which leaves at two thirds of the group's power, when it is complete, and otherwise after a delay.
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
		step.isRetry, step.sentCount = true, 0
	}
	var expectedPower, missingPower types.Power
	for member := group.First; member < group.End; member++ {
		if power := a.view.Validators.GetValidator(member).Power; step.votes.voters.Contains(member) {
			expectedPower += power
		} else if !a.view.Absent.Contains(member) && a.isReachable(member) {
			expectedPower, missingPower = expectedPower+power, missingPower+power
		}
	}
	if hasQuorum := 3*missingPower < expectedPower; missingPower == 0 || (hasQuorum && !step.hasQuorum) {
		step.hasQuorum = true
		a.sendSum(step)
	} else {
		a.scheduleSum(step, step.delay)
	}
}

func (a *voteAggregator) openStep(source *tally, statement types.Statement) *aggregatedStep {
	held := source.groups[statement]
	if held.step == nil {
		step := &aggregatedStep{statement: statement, votes: a.tallyFactory.newTally(source.validators), sendAt: never, delay: minSumDelay}
		step.votes.getSigningBytes, step.votes.newMessage = source.getSigningBytes, source.newMessage
		step.votes.isEnough = func(power types.Power) bool { return power > 0 }
		step.votes.onChecked = func(*voteGroup) { a.sendSum(step) }
		held.step = step
	}
	return held.step
}

func (a *voteAggregator) scheduleSum(step *aggregatedStep, delay time.Duration) {
	if step.sendAt == never {
		step.sendAt, a.pending = a.getNow()+delay, append(a.pending, step)
	}
}

// sendSum sends only what it has verified, so an invalid sum is its sender's fault.
func (a *voteAggregator) sendSum(step *aggregatedStep) {
	step.sendAt, a.pending = never, slices.DeleteFunc(a.pending, func(other *aggregatedStep) bool { return other == step })
	if !a.isGroupedSet(step.votes.validators) || !a.isSumNeeded(step.statement) {
		return
	}
	sum := step.votes.buildCertificate(step.statement)
	if sum == nil || sum.Signers.GetCount() <= step.sentCount {
		return
	}
	step.sentCount, step.delay = sum.Signers.GetCount(), min(2*step.delay, maxSumDelay)
	message, collectors := step.votes.newMessage(*sum), a.getCommittee()
	// A timeout or a complaint goes to the whole committee, because the round's collectors may be its cause.
	if vote, isVote := message.(*VoteMessage); isVote {
		if vote.IsSum, vote.IsRetry = true, step.isRetry; !step.isRetry && sum.Type != types.Timeout {
			collectors = a.getCommitteeCollectors(getCollectingPosition(sum.Statement))
		}
	}
	if a.sendToIndexes(collectors, message); slices.Contains(collectors, a.selfIndex) {
		a.ownSums = append(a.ownSums, message)
	}
}

// isSumNeeded allows one value in a step, because a collector takes one from each sender. Otherwise a faulty member
// could displace the group's votes. This node's own vote repeats the question once it knows the value.
func (a *voteAggregator) isSumNeeded(statement types.Statement) bool {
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
	}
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
		deadline = min(deadline, step.sendAt)
	}
	return deadline
}
