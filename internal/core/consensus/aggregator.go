package consensus

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// minSumDelay is how long a vote waits for others of its group. It doubles with each sum of a step, which bounds their number.
const minSumDelay = 40 * time.Millisecond

// voteAggregator sums the votes of this node's group for the committee. Any member that is sent votes does, so
// validators need not agree on the aggregators.
type voteAggregator struct {
	*environment
	steps   []*aggregatedStep
	ownSums []*GroupSumMessage
}

// aggregatedStep is the group's votes for one statement.
type aggregatedStep struct {
	statement types.Statement
	votes     *tally
	// sentCount is the number of signers of the last sum.
	sentCount     int
	sendAt, delay time.Duration
	// isWidened sends the sums to the whole committee.
	isWidened bool
}

func (a *voteAggregator) startHeight() { a.steps = nil }

func (a *voteAggregator) startRound() {
	a.steps = slices.DeleteFunc(a.steps, func(step *aggregatedStep) bool { return step.statement.Round+1 < a.round.number })
}

// addVote takes the vote of the validator at index, of the current height or a confirm of its parent. The caller bounds
// the statements. A sum leaves when it has two thirds of the group's power, when it is complete, and otherwise after a delay.
func (a *voteAggregator) addVote(index int, message *VoteMessage) {
	group := a.getGroup(index)
	if !a.isGrouped() || !group.contains(a.selfIndex) {
		return
	}
	step := a.openStep(message.Vote.Statement)
	step.votes.addVote(index, message.Vote)
	if index == a.selfIndex && step.votes.voters.GetCount() == 1 && !a.isAggregator() {
		return
	}
	if message.IsRetry && !step.isWidened {
		step.isWidened, step.sentCount = true, 0
	}
	var expectedPower, missingPower types.Power
	for member := group.first; member < group.end; member++ {
		if power := a.view.Validators.GetValidator(member).Power; step.votes.voters.Contains(member) {
			expectedPower += power
		} else if !a.view.Absent.Contains(member) && a.isReachable(member) {
			expectedPower, missingPower = expectedPower+power, missingPower+power
		}
	}
	if missingPower == 0 || (step.sentCount == 0 && 3*missingPower < expectedPower) {
		a.sendSum(step)
	} else {
		step.sendAt = min(step.sendAt, a.getNow()+step.delay)
	}
}

func (a *voteAggregator) openStep(statement types.Statement) *aggregatedStep {
	if index := slices.IndexFunc(a.steps, func(step *aggregatedStep) bool { return step.statement == statement }); index >= 0 {
		return a.steps[index]
	}
	// The round's collectors may be why it has timed out.
	step := &aggregatedStep{statement: statement, votes: a.newTally(a.view.Validators), sendAt: never, delay: minSumDelay, isWidened: statement.Type == types.Timeout}
	step.votes.isEnough = func(power types.Power) bool { return power > 0 }
	a.steps = append(a.steps, step)
	return step
}

// sendSum sends only what it has verified, so an invalid sum is its sender's fault.
func (a *voteAggregator) sendSum(step *aggregatedStep) {
	if step.sendAt = never; step.statement.Type != types.Confirm && !a.isCertificateNew(step.statement) {
		return
	}
	sum := step.votes.buildCertificate(step.statement)
	if sum == nil || sum.Signers.GetCount() <= step.sentCount {
		return
	}
	step.sentCount, step.delay = sum.Signers.GetCount(), min(2*step.delay, a.config.Timing.RetryDelay)
	collectors, message := a.getCommitteeCollectors(sum.Round), &GroupSumMessage{Sum: *sum}
	if step.isWidened {
		collectors = a.getCommittee()
	}
	a.sendToIndexes(collectors, message)
	if slices.Contains(collectors, a.selfIndex) {
		a.ownSums = append(a.ownSums, message)
	}
}

func (a *voteAggregator) sendDueSums(now time.Duration) {
	for _, step := range a.steps {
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
	a.dispatcher.dispatchMessage(a.config.Self, message)
	return true
}

func (a *voteAggregator) getSumDeadline() time.Duration {
	deadline := never
	for _, step := range a.steps {
		deadline = min(deadline, step.sendAt)
	}
	return deadline
}
