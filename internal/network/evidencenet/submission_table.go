package evidencenet

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxOpenSubmissions and maxOpenVotes bound the submissions of one budget that wait for signature checks.
	maxOpenSubmissions = 64
	maxOpenVotes       = 2 * MaxSubmittedVotes
	// submissionTimeout is the time after which a submission is answered with its unexamined votes counted.
	submissionTimeout = 8 * time.Second
)

// submissionTable holds the submissions that wait for an answer. Each has its own queues, so the invalid
// votes of one caller take no room from another.
type submissionTable struct {
	*environment
	scheduler *scheduler
	votes     *voteChecker
	answer    func(*openSubmission)
	budgets   []*callerBudget
	open      []*openSubmission
}

// callerBudget pays for the submissions of some callers, either with or without a credential.
type callerBudget struct {
	*sourceBudget
	lastCaller Caller
}

// newCallerBudgets returns two budgets for callers with a credential, and two for the others. So one caller
// cannot use up the budget of another, and the work is bounded however many callers there are.
func newCallerBudgets() (budgets []*callerBudget) {
	for _, hasCredential := range []bool{false, false, true, true} {
		budgets = append(budgets, &callerBudget{sourceBudget: newSourceBudget(&submissionLimits), lastCaller: Caller{HasCredential: hasCredential}})
	}
	return budgets
}

// selectBudget returns the budget that caller was the last to use, or else the one of its kind with the least backlog.
func (t *submissionTable) selectBudget(caller Caller) (selected *callerBudget) {
	now, leastBacklog := t.config.Loop.GetMonotonicTime(), math.Inf(1)
	for _, budget := range t.budgets {
		if budget.lastCaller == caller {
			return budget
		}
		_, voteCount := t.listSubmissions(budget)
		backlog := float64(voteCount) - budget.checks.getTokens(now, 0) - budget.comparisons.getTokens(now, 0)
		if budget.lastCaller.HasCredential == caller.HasCredential && backlog < leastBacklog {
			selected, leastBacklog = budget, backlog
		}
	}
	return selected
}

// listSubmissions returns the open submissions of budget, and the number of their votes.
func (t *submissionTable) listSubmissions(budget *callerBudget) (submissions []*openSubmission, voteCount int) {
	for _, open := range t.open {
		if open.budget == budget {
			submissions, voteCount = append(submissions, open), voteCount+len(open.observations)
		}
	}
	return submissions, voteCount
}

// makeRoom ends larger submissions of budget early until one with voteCount votes fits, or fails with ErrOverloaded.
func (t *submissionTable) makeRoom(budget *callerBudget, voteCount int) error {
	for voteCount > 0 {
		submissions, openVoteCount := t.listSubmissions(budget)
		if len(submissions) < maxOpenSubmissions && openVoteCount+voteCount <= maxOpenVotes {
			break
		}
		largest := slices.MaxFunc(submissions, func(left, right *openSubmission) int { return len(left.observations) - len(right.observations) })
		if len(largest.observations) <= voteCount {
			return fmt.Errorf("%w: %d submissions with %d votes wait", ErrOverloaded, len(submissions), openVoteCount)
		}
		t.finishSubmissions(func(open *openSubmission) bool { return open == largest })
	}
	return nil
}

// add compares the certificates of open, and queues its votes.
func (t *submissionTable) add(section *evidence.Section, open *openSubmission) {
	open.statements, open.deadline = map[types.Statement]bool{}, t.config.Loop.GetMonotonicTime()+submissionTimeout
	t.open = append(t.open, open)
	for _, certificate := range open.certificates {
		open.statements[certificate.Statement] = true
	}
	t.votes.compareCertificates(section, open)
	if len(open.votes) == 0 {
		return
	}
	open.source, open.budget.lastCaller = t.scheduler.addSubmissionSource(open), open.caller
	// In order of height, each old height is read from the disk once. The votes of one signer in one
	// step are adjacent, so they meet in the detector however many others there are.
	for _, vote := range slices.SortedStableFunc(slices.Values(open.votes), compareSteps) {
		observation := &evidence.Observation{EvidenceStatement: types.EvidenceStatement{SignedStatement: vote}, Source: submissionPeer, QueueID: open.source.id.queueID}
		open.statements[vote.Statement], open.observations = true, append(open.observations, observation)
		t.votes.enqueueObservation(section, observation)
	}
	open.votes = nil
}

func compareSteps(left, right types.SignedStatement) int {
	return cmp.Or(cmp.Compare(left.Height, right.Height), cmp.Compare(left.Round, right.Round), cmp.Compare(left.Type, right.Type), bytes.Compare(left.Signers, right.Signers))
}

// listRecipients returns the open submissions that hold a statement of claim and have room for its case.
// Evidence without a new identity is reported only as the answer to a submission that has no other.
func (t *submissionTable) listRecipients(claim *evidence.Claim, isNew bool) (recipients []*openSubmission) {
	for _, open := range t.open {
		isInvolved := open.statements[claim.Evidence.First.Statement] || open.statements[claim.Evidence.Second.Statement]
		if caseCount := open.getCaseCount(); isInvolved && caseCount < MaxListedCases && (isNew || caseCount == 0) {
			recipients = append(recipients, open)
		}
	}
	return recipients
}

// finishExamined answers the submissions whose votes are all examined, and those past their deadline. One
// with only proofs is answered at once, so a flood of votes cannot delay the proof of a fork.
func (t *submissionTable) finishExamined() {
	now := t.config.Loop.GetMonotonicTime()
	t.finishSubmissions(func(open *openSubmission) bool {
		if open.source == nil || now >= open.deadline {
			return true
		}
		return !open.source.hasWork() && (open.getCaseCount() > 0 || !slices.ContainsFunc(open.counterparts, (*evidence.Observation).IsWaiting))
	})
}

func (t *submissionTable) finishSubmissions(isFinished func(*openSubmission) bool) {
	t.open = slices.DeleteFunc(t.open, func(open *openSubmission) bool {
		if !isFinished(open) {
			return false
		}
		if open.source != nil {
			for _, observation := range open.observations {
				t.votes.discardObservation(open.source, observation)
			}
			open.result.UnexaminedCount += open.source.discardedCount + open.source.uncompared.getLength()
			t.metrics.droppedStatements.Add(float64(open.source.uncompared.getLength()))
			t.scheduler.removeSource(open.source)
			open.source.submission = nil // Its last job may still run, and must not change the answer.
		}
		t.answer(open)
		return true
	})
}
