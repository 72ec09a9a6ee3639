package ledgermodel

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// blockLegBudget is what the firms share in each phase of the closing step.
const blockLegBudget = 32768

// closingReplay is the replay of the outcomes after a block's last batch.
type closingReplay struct {
	*Chain
	// horizon bounds the deadlines that cannot settle in this block.
	horizon types.Time
	// isWithinBudget says that so few legs are open that no budget can end a phase.
	isWithinBudget bool
	// setLegs are those that offsetting has settled.
	setLegs []leg
	// hasOffsettingFailed says that offsetting may have ended an instruction by a failed check, which can free a reservation after the release.
	hasOffsettingFailed bool
}

func (c *Chain) replayClosingStep() {
	r := &closingReplay{Chain: c, horizon: c.block.Time}
	if gap := c.block.Time - c.block.ParentTime; gap > 2*c.interval {
		delay := gap - 2*c.interval
		for doublingCount := delay / max(c.clockDrift, c.interval); doublingCount > 0 && delay <= types.MaxExactInteger; doublingCount-- {
			delay *= 2
		}
		r.horizon += delay
	}
	legCount := 0
	for _, i := range c.open {
		legCount += len(i.legs)
	}
	budget := min(max(blockLegBudget/len(c.firms), 32), 8192)
	r.isWithinBudget = legCount <= budget/4
	for c.outcomeIndex < len(c.block.Outcomes) {
		r.replayEnd()
	}
	if c.checkBalances(r.setLegs); r.isWithinBudget {
		r.returnToUnapproved(nil)
		r.checkProgress()
	}
	if legCount > 0 {
		c.reviewInstructions()
	}
}

func (r *closingReplay) canSettle(i *instruction) bool {
	return i.isAuthorized && i.deadline > r.horizon
}

// findReleasable returns the oldest instruction that can settle by itself, or nil.
func (r *closingReplay) findReleasable() *instruction {
	for _, i := range r.open {
		if r.canSettle(i) && findShortLeg(i.legs) < 0 {
			return i
		}
	}
	return nil
}

// listFailures returns the statuses of the checks that an authorized instruction fails at settlement.
func (r *closingReplay) listFailures(i *instruction) []types.Status {
	failures := append(r.listAccountFailures(i.legs...), r.listMandateFailures(i.legs, r.block.Time)...)
	failures = appendIf(failures, r.firms[i.getOwner()].isSuspended, types.StatusSuspended)
	if i.kind == cycleKind {
		failures = appendIf(failures, r.countApprovals(i, i.getOwner()) == 0, types.StatusRevoked)
	}
	return appendIf(failures, !r.hasAllKeys(i), types.StatusRevoked, types.StatusApprovalRequired)
}

func (r *closingReplay) replayEnd() {
	next := r.peekOutcome()
	i := r.openByKey[Key{next.Firm, next.GetReference()}]
	if i == nil {
		r.fail(OneEndRule, "reference %q of firm %d has status %s, but is not open", next.GetReference(), next.Firm, next.Status)
	}
	if next.Status == types.StatusExpired {
		if i.deadline > r.block.Time {
			r.fail(DeadlineRule, "reference %q with deadline %d expired at time %d", next.GetReference(), i.deadline, r.block.Time)
		}
		r.expectEnd(i, next.Status)
		return
	}
	if i.deadline <= r.horizon {
		r.fail(DeadlineRule, "reference %q with deadline %d has status %s at the horizon %d", next.GetReference(), i.deadline, next.Status, r.horizon)
	}
	if r.isWithinBudget {
		r.returnToUnapproved(i)
	}
	isInSet, failures := r.setLegs != nil || r.hasOffsettingFailed || findShortLeg(i.legs) >= 0, r.listFailures(i)
	isAllowed := len(failures) == 0
	if next.Status != types.StatusSettled {
		isAllowed = slices.Contains(failures, next.Status) && (next.Status != types.StatusApprovalRequired || !r.canAwaitApproval(i))
	}
	if !i.isAuthorized || !isAllowed {
		r.fail(AuthorityRule, "reference %q has status %s; authorized is %t, and it fails the checks %v", next.GetReference(), next.Status, i.isAuthorized, failures)
	}
	if next.Status == types.StatusSettled {
		r.checkSettlementOrder(i, isInSet)
	} else if isInSet {
		r.hasOffsettingFailed = true
	}
	r.expectEnd(i, next.Status)
}

func (r *closingReplay) checkSettlementOrder(i *instruction, isInSet bool) {
	if isInSet && i.kind == cycleKind {
		r.fail(FundsRule, "cycle %q settled, but is not funded by itself", i.legs[0].Transfer.Reference)
	}
	if r.isWithinBudget && r.setLegs == nil && !r.hasOffsettingFailed {
		if oldest := r.findReleasable(); oldest != nil && oldest != i {
			r.fail(ProgressRule, "reference %q settled before the funded and older reference %q", i.legs[0].Transfer.Reference, oldest.legs[0].Transfer.Reference)
		}
	}
	if isInSet {
		r.setLegs = append(r.setLegs, i.legs...)
		r.Counts[i.kind+" offset"]++
	}
}

func (r *closingReplay) checkProgress() {
	var candidates []leg
	for _, i := range r.open {
		if i.deadline <= r.block.Time {
			r.fail(ProgressRule, "reference %q is open at time %d, after its deadline %d", i.legs[0].Transfer.Reference, r.block.Time, i.deadline)
		}
		if r.canSettle(i) && i.kind != cycleKind {
			candidates = append(candidates, i.legs...)
		}
	}
	if r.setLegs != nil || r.hasOffsettingFailed {
		return // What they have funded settles in the next block.
	}
	if oldest := r.findReleasable(); oldest != nil {
		r.fail(ProgressRule, "reference %q is authorized and funded, but stays open", oldest.legs[0].Transfer.Reference)
	}
	for index := range candidates {
		if bound := r.findLimit(candidates[index]); bound != nil && bound.isDaily && r.isAboveLimit(candidates, index) {
			return // The set may exceed a daily threshold.
		}
	}
	if len(candidates) > 0 && findShortLeg(candidates) < 0 {
		r.fail(ProgressRule, "all %d queued legs fit on their net effect, but stay open", len(candidates))
	}
}
