package blackbox

import (
	"maps"
	"math"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// fillMissingAnswers returns a copy of record in which each submission without any answer is unknown, and never ends.
func fillMissingAnswers(record *Record) (filled *Record, unansweredCount int) {
	filled = new(*record)
	filled.Submissions = slices.Clone(record.Submissions)
	for index, submission := range filled.Submissions {
		if len(submission.Answers) == 0 {
			answers := slices.Repeat([]Answer{{Status: client.StatusUnknown, Cause: TimeoutCause}}, len(submission.Rows))
			filled.Submissions[index] = &Submission{Interval{submission.Start, math.MaxInt64}, submission.Rows, answers}
			unansweredCount++
		}
	}
	return filled, unansweredCount
}

// attributeUnresolvedRows accepts as many executions that no client saw as there are unresolved rows. From the first
// block with one, the balances are unknown, so it sets modelEndHeight.
func (c *checker) attributeUnresolvedRows(audits []*Audit) {
	c.modelEndHeight, c.unseenCounts = math.MaxUint64, map[types.Height]int{}
	remainingCount, lastHeightBefore := 0, types.Height(math.MaxUint64)
	for _, history := range c.references {
		if history.isUnresolved {
			remainingCount, lastHeightBefore = remainingCount+1, min(lastHeightBefore, c.progress.getHeightBefore(history.firstStart))
		}
	}
	if remainingCount == 0 {
		return
	}
	c.Counts["unresolved_rows"] = remainingCount
	executedCounts := map[types.Height]int{}
	for _, audit := range audits {
		for _, disk := range audit.Disks {
			for _, block := range disk.Blocks {
				executedCounts[block.Height] = block.ExecutedCount
			}
		}
	}
	for _, height := range slices.Sorted(maps.Keys(executedCounts)) {
		unseenCount := executedCounts[height]
		if acknowledged := c.heights[height]; acknowledged != nil {
			unseenCount -= acknowledged.executedCount
		}
		if height > lastHeightBefore && unseenCount > 0 && unseenCount <= remainingCount {
			c.unseenCounts[height], c.modelEndHeight, remainingCount = unseenCount, min(c.modelEndHeight, height), remainingCount-unseenCount
		}
	}
	if len(c.unseenCounts) > 0 {
		c.addViolation(CompleteRecord, "block %d executed a row without a known outcome, so no status, balance or listed entry is compared from there on", c.modelEndHeight)
	}
}
