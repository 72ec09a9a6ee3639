package blackbox

import (
	"cmp"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A gap between heights is a stall from minStallIntervals block intervals and minStallDuration on.
const (
	minStallIntervals = 3
	minStallDuration  = time.Second
)

// The documented recovery times.
const (
	maxResumeDelay        = 5 * time.Second
	maxRestartVotingDelay = 10 * time.Second
	maxWipeVotingDelay    = 30 * time.Second
)

// Stall is a span in which no client learned of a height above Height.
type Stall struct {
	Height     types.Height `json:"height"`
	StartMs    int64        `json:"start_ms"`
	DurationMs int64        `json:"duration_ms"`
	// ResumeMs runs from the quorum's return to the stall's end. The return is the end of a declared outage
	// or the process start that completed a quorum; without either, ResumeMs is nil.
	ResumeMs *int64 `json:"resume_ms"`
}

// Restart is a process start during the run.
type Restart struct {
	Validator string `json:"validator"`
	StartMs   int64  `json:"start_ms"`
	IsWiped   bool   `json:"is_wiped"`
	// VotingMs runs from the start to the log line "voting", and includes any wait for a quorum. It is nil
	// if the process stopped first.
	VotingMs *int64 `json:"voting_ms"`
}

func (c *checker) measureRecovery(audits []*Audit) {
	c.listRestarts(audits)
	threshold := max(minStallIntervals*c.genesis.Parameters.GetBlockInterval(), minStallDuration)
	for index := 1; index < len(c.progress); index++ {
		span := Interval{c.progress[index-1].offset, c.progress[index].offset}
		if span.End-span.Start < threshold {
			continue
		}
		stall := Stall{Height: c.progress[index-1].height, StartMs: span.Start.Milliseconds(), DurationMs: (span.End - span.Start).Milliseconds()}
		if returnOffset := c.findQuorumReturn(span); returnOffset > span.Start {
			stall.ResumeMs = new((span.End - returnOffset).Milliseconds())
		}
		c.Stalls = append(c.Stalls, stall)
	}
}

// checkRecoveryTimes follows measureRecovery.
func (c *checker) checkRecoveryTimes() {
	if !c.record.HasIsolatedFaults {
		return
	}
	for _, outage := range c.record.Outages {
		resumeOffset, isResumed := c.findResumeOffset(outage)
		delay := resumeOffset - c.findQuorumReturn(Interval{outage.End, resumeOffset})
		c.Counts["max_resume_ms"] = max(c.Counts["max_resume_ms"], int(delay.Milliseconds()))
		if !isResumed {
			c.addViolation(RecoveryTimes, "no row that was first sent after the start of the outage %+v has executed", outage)
		} else if delay > maxResumeDelay {
			c.addViolation(RecoveryTimes, "commits resumed %v after the quorum returned from the outage %+v, expected at most %v", delay, outage, maxResumeDelay)
		}
	}
	for _, restart := range c.Restarts {
		maxDelay := maxRestartVotingDelay
		if restart.IsWiped {
			maxDelay = maxWipeVotingDelay
		}
		if restart.VotingMs == nil {
			c.addViolation(RecoveryTimes, "%s never voted after its start at %d ms", restart.Validator, restart.StartMs)
		} else if *restart.VotingMs > maxDelay.Milliseconds() {
			c.addViolation(RecoveryTimes, "%s voted %d ms after its start at %d ms, expected at most %v", restart.Validator, *restart.VotingMs, restart.StartMs, maxDelay)
		}
	}
}

// findResumeOffset returns when a client first knew a block with a row that was first sent after the start of outage.
// An earlier block may have been decided before it.
func (c *checker) findResumeOffset(outage Interval) (offset time.Duration, isFound bool) {
	for _, execution := range c.executions {
		if firstStart := c.references[execution.Rows[0].ReferenceNumber].firstStart; firstStart >= outage.Start {
			index := slices.IndexFunc(c.progress, func(next observation) bool { return next.height >= execution.Answers[0].Height })
			return c.progress[index].offset, true
		}
	}
	return 0, false
}

// listRestarts merges the logs of all audits; a later audit knows more about a start than an earlier one.
func (c *checker) listRestarts(audits []*Audit) {
	indexes := map[Restart]int{}
	for _, audit := range c.groupAudits(audits) {
		for name, disk := range audit.disks {
			for _, start := range disk.Starts {
				key := Restart{Validator: name, StartMs: start.Time.Sub(c.record.StartTime).Milliseconds()}
				if key.StartMs <= 0 {
					continue
				}
				if _, isKnown := indexes[key]; !isKnown {
					indexes[key], c.Restarts = len(c.Restarts), append(c.Restarts, key)
				}
				restart := &c.Restarts[indexes[key]]
				if restart.IsWiped = start.IsWiped; !start.VotingTime.IsZero() {
					restart.VotingMs = new(start.VotingTime.Sub(start.Time).Milliseconds())
				}
			}
		}
	}
	slices.SortFunc(c.Restarts, func(a, b Restart) int {
		return cmp.Or(cmp.Compare(a.StartMs, b.StartMs), cmp.Compare(a.Validator, b.Validator))
	})
}

// findQuorumReturn returns the earliest offset in stall from which a quorum can have been running.
func (c *checker) findQuorumReturn(stall Interval) time.Duration {
	returnOffset := stall.Start
	for _, outage := range c.record.Outages {
		if outage.End < stall.End {
			returnOffset = max(returnOffset, outage.End)
		}
	}
	// Going back in time, a validator is absent before its start.
	absentNames := map[string]bool{}
	for _, restart := range slices.Backward(c.Restarts) {
		offset := time.Duration(restart.StartMs) * time.Millisecond
		if offset <= returnOffset || offset >= stall.End {
			continue
		}
		absentNames[restart.Validator] = true
		if !c.isQuorum(c.genesis.Validators.GetTotalPower() - c.sumPower(absentNames)) {
			return offset
		}
	}
	return returnOffset
}
