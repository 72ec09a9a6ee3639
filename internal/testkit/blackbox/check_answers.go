package blackbox

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// referenceHistory combines all submissions of one reference.
type referenceHistory struct {
	// firstStart is the start of its first submission, and lastDefiniteStart that of the last one with an
	// answer other than unknown.
	firstStart, lastDefiniteStart time.Duration
	// execution is the submission that was acknowledged first, or nil. The reference is its row rowIndex.
	execution *Submission
	rowIndex  int
	// isUnresolved says that no client knows of an execution, but that one is possible.
	isUnresolved bool
}

func (h *referenceHistory) getAnswer() Answer { return h.execution.Answers[h.rowIndex] }

type acknowledgedHeight struct {
	firstEnd      time.Duration
	executedCount int
	// nextContextHash comes from a verified receipt; it is zero without one.
	nextContextHash types.Hash
}

// checkAnswers checks that all answers for one reference describe one execution.
func (c *checker) checkAnswers() {
	for _, submission := range c.record.Submissions {
		c.checkAnswerForm(submission)
		for rowIndex := range submission.Rows {
			c.addRow(submission, rowIndex)
		}
	}
	for _, submission := range c.record.Submissions {
		for rowIndex, row := range submission.Rows {
			history := c.references[row.ReferenceNumber]
			if submission.Answers[rowIndex].Status == client.StatusUnknown && history.execution == nil && history.lastDefiniteStart < submission.End {
				history.isUnresolved = true
			}
		}
	}
	for _, submission := range c.record.Submissions {
		number, answer := submission.Rows[0].ReferenceNumber, submission.Answers[0]
		history := c.references[number]
		switch {
		case history.isUnresolved:
			c.addViolation(CompleteRecord, "reference %d has no definite outcome", number)
		case answer.Cause == ConflictCause && (history.execution == nil || slices.Equal(history.execution.Rows, submission.Rows)):
			c.addViolation(ExactlyOnce, "reference %d was refused as a conflict, but no other content executed under it", number)
		case answer.Status == client.StatusRefused && answer.Cause != ConflictCause && history.execution != nil && slices.Equal(history.execution.Rows, submission.Rows):
			if c.Counts["refusals_of_rows_that_executed"]++; history.execution.Start < submission.Start && history.execution.End < submission.End {
				c.addViolation(RefusalIsCertain, "reference %d was refused at %v, but an earlier submission of it executed as %+v", number, submission.End, history.getAnswer())
			}
		}
		if history.execution == submission {
			c.executions = append(c.executions, submission)
		}
	}
	slices.SortFunc(c.executions, func(a, b *Submission) int { return a.Answers[0].Compare(b.Answers[0].Position) })
}

func (c *checker) checkAnswerForm(submission *Submission) {
	first, number := submission.Answers[0], submission.Rows[0].ReferenceNumber
	if len(submission.Rows) > 1 {
		c.Counts["groups"]++
	}
	for index, answer := range submission.Answers {
		c.Counts["status_"+answer.Status]++
		needsPosition := answer.Status != client.StatusUnknown && answer.Status != client.StatusRefused
		if needsPosition != (answer.Height != 0) || (answer.Cause == TimeoutCause && answer.Status != client.StatusUnknown) {
			c.addViolation(TimeoutIsUnknown, "reference %d has the answer %+v", number, answer)
		}
		isConsecutive := answer.Height == first.Height && (first.Height == 0 || answer.Index == first.Index+uint32(index))
		if !isConsecutive || (answer.Status == client.StatusSettled) != (first.Status == client.StatusSettled) {
			c.addViolation(AtomicGroups, "the group of reference %d has the answers %+v", number, submission.Answers)
		}
	}
}

func (c *checker) addRow(submission *Submission, rowIndex int) {
	row, answer := submission.Rows[rowIndex], submission.Answers[rowIndex]
	history := c.references[row.ReferenceNumber]
	if history == nil {
		history = &referenceHistory{firstStart: submission.Start}
		c.references[row.ReferenceNumber] = history
	} else {
		c.Counts["repeated_rows"]++
	}
	history.firstStart = min(history.firstStart, submission.Start)
	if answer.Status != client.StatusUnknown {
		history.lastDefiniteStart = max(history.lastDefiniteStart, submission.Start)
	}
	if answer.Height == 0 {
		return
	}
	c.Counts["acknowledged_rows"]++
	height := c.heights[answer.Height]
	if height == nil {
		height = &acknowledgedHeight{firstEnd: submission.End}
		c.heights[answer.Height] = height
	}
	height.firstEnd = min(height.firstEnd, submission.End)
	if history.execution == nil {
		height.executedCount++
	} else if history.getAnswer() != answer || !slices.Equal(history.execution.Rows, submission.Rows) {
		c.addViolation(ExactlyOnce, "%+v was acknowledged as %+v, and %+v as %+v", history.execution.Rows[history.rowIndex], history.getAnswer(), row, answer)
	}
	if history.execution == nil || submission.End < history.execution.End {
		history.execution, history.rowIndex = submission, rowIndex
	}
}

// checkOrder checks that positions are distinct and agree with real time.
func (c *checker) checkOrder() {
	c.progress = c.buildTimeline()
	var previous Answer
	for _, execution := range c.executions {
		number, first := execution.Rows[0].ReferenceNumber, execution.Answers[0]
		if first.Compare(previous.Position) <= 0 {
			c.addViolation(OneOrder, "reference %d shares the position %+v with another", number, first.Position)
		}
		if known := c.progress.getHeightBefore(c.references[number].firstStart); first.Height <= known {
			c.addViolation(OneOrder, "reference %d executed at height %d, but was first sent after height %d was final", number, first.Height, known)
		}
		previous = execution.Answers[len(execution.Answers)-1]
	}
}
