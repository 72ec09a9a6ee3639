package blackbox

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/ledgermodel"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// clockTolerance is the allowed offset between the recorder's clock and an honest validator's.
const clockTolerance = 250 * time.Millisecond

type firmReference struct {
	firm      uint16
	reference string
}

type positionedOutcome struct {
	types.Position
	ledgermodel.Outcome
}

var actionNames = map[ActionKind]string{
	PostAction: "posts", ApproveAction: "approvals", WithdrawAction: "withdrawals", CancelAction: "cancellations",
	SetLimitAction: "limit_changes", RotateKeyAction: "limited_key_rotations",
}

// effectiveStatuses are those of an action that changes a trade.
var effectiveStatuses = []string{ledgermodel.Settled, ledgermodel.Waiting, ledgermodel.Withdrawn}

func (c *checker) replayAction(chain *ledgermodel.Chain, action *Action) {
	expected, answer := ledgermodel.Settled, action.Answer
	var outcomes []ledgermodel.Outcome
	switch action.Kind {
	case PostAction:
		expected, outcomes = chain.PostGroup(action.Signer, action.Reference, action.Transfers, action.Conditions)
	case ApproveAction:
		expected, outcomes = chain.ApproveGroup(action.Signer, action.Poster, action.Reference)
	case WithdrawAction:
		expected, outcomes = chain.WithdrawGroup(action.Poster, action.Reference)
	case CancelAction:
		expected, outcomes = chain.CancelWaiting(action.Signer.Firm, action.Reference)
	case SetLimitAction:
		chain.SetDebitLimit(action.Key, action.AssetCode, action.Amount, action.PeriodMs)
	case RotateKeyAction:
		chain.RotateKey(action.Key, ledgermodel.Key{Firm: action.Key.Firm, Number: action.Key.Number + 1})
	}
	c.Counts[actionNames[action.Kind]+"_"+answer.Status]++
	switch {
	case answer.Status == expected:
	case expected == ledgermodel.NoEffect && !slices.Contains(effectiveStatuses, answer.Status):
	case answer.Status == interimStatus && (expected == ledgermodel.Pending || expected == ledgermodel.Waiting):
	default:
		c.addViolation(ModelAgreement, "one of the %s, %+v, has the status %s, expected %s", actionNames[action.Kind], *action, answer.Status, expected)
	}
	c.addLaterOutcomes(types.Position{Height: answer.Height, Index: answer.Index + 1}, outcomes)
}

// addLaterOutcomes records outcomes of the model that are adjacent from position on.
func (c *checker) addLaterOutcomes(position types.Position, outcomes []ledgermodel.Outcome) {
	for _, outcome := range outcomes {
		key, answer := firmReference{outcome.Firm, outcome.Reference}, Answer{Position: position, Status: outcome.Status}
		if _, isResolved := c.resolutions[key]; !isResolved { // The rows of a trade share one reference.
			c.resolutions[key] = answer
		}
		if position.Index++; outcome.IsNotice {
			continue
		}
		c.laterOutcomes = append(c.laterOutcomes, positionedOutcome{answer.Position, outcome})
		c.countExecution(answer)
		c.Counts["later_"+outcome.Status]++
		c.checkDeadline(answer, outcome.Deadline)
	}
}

// checkResolutions checks that each waiting row and each trade ended where and how the model says.
func (c *checker) checkResolutions() {
	resolvedNumbers := map[uint32]bool{}
	for _, submission := range c.record.Submissions {
		if submission.Resolution == nil {
			continue
		}
		resolvedNumbers[submission.Rows[0].ReferenceNumber] = true
		for index, row := range submission.Rows {
			if answer, expected := submission.Resolution.Answers[index], c.getResolution(row); answer != expected {
				c.addViolation(ModelAgreement, "%+v waited and ended as %+v, expected %+v", row, answer, expected)
			}
		}
	}
	for _, execution := range c.executions {
		if number := execution.Rows[0].ReferenceNumber; execution.Answers[0].Status == ledgermodel.Waiting && !resolvedNumbers[number] {
			c.addViolation(CompleteRecord, "reference %d waited, and no client learned its final outcome", number)
		}
	}
	for _, action := range c.record.Actions {
		if action.Resolution == (Answer{}) {
			continue
		}
		c.Counts["trade_lookups"]++
		if expected := c.resolutions[firmReference{action.Signer.Firm, action.Reference}]; action.Resolution != expected {
			c.addViolation(ModelAgreement, "trade %s ended for firm %d as %+v, expected %+v", action.Reference, action.Signer.Firm, action.Resolution, expected)
		}
	}
}

// getResolution returns the zero answer unless row has waited and ended in the model.
func (c *checker) getResolution(row Row) Answer {
	return c.resolutions[firmReference{uint16(row.Firm), c.record.getReference(row)}]
}

// findEarliestVotes uses that no validator votes for a block before each of its rows was sent, and no quorum during an outage.
func (c *checker) findEarliestVotes() {
	c.earliestVotes = map[types.Height]time.Duration{}
	for _, execution := range c.executions {
		height, offset := execution.Answers[0].Height, c.references[execution.Rows[0].ReferenceNumber].firstStart
		for _, outage := range c.record.Outages {
			if outage.overlaps(Interval{offset, offset}) {
				offset = outage.End
			}
		}
		c.earliestVotes[height] = max(c.earliestVotes[height], offset)
	}
}

// checkDeadline compares an answer with its deadline: by the block's time, and by the recorder's clock, which a proposer cannot backdate.
func (c *checker) checkDeadline(answer Answer, deadline uint64) {
	block, isStored := c.chain[answer.Height]
	if deadline == 0 || !isStored {
		return
	}
	isLate, isOpen := uint64(block.Time) >= deadline, answer.Status == ledgermodel.Settled || answer.Status == ledgermodel.Waiting
	if (isLate && isOpen) || (!isLate && answer.Status == ledgermodel.Expired) {
		c.addViolation(Deadlines, "%+v has the deadline %d, and its block the time %d", answer, deadline, block.Time)
	}
	voteOffset := c.earliestVotes[answer.Height]
	if !isOpen || slices.ContainsFunc(c.record.ClockFaults, Interval{voteOffset, voteOffset}.overlaps) {
		return
	}
	c.Counts["rows_within_deadline"]++
	lastVoteTime := time.UnixMilli(int64(deadline + c.genesis.Parameters.MaxClockDriftMs)).Add(clockTolerance)
	if delay := c.record.StartTime.Add(voteOffset).Sub(lastVoteTime); delay > 0 {
		c.addViolation(Deadlines, "%+v got its votes at least %v after its deadline %d and the clock drift", answer, delay, deadline)
	}
}
