package ledgermodel

import (
	"math/big"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// StartProtocol5 follows the replay of the block that upgrades a chain of protocol 4.
func (c *Chain) StartProtocol5() {
	c.isProtocol5 = true
	for _, f := range c.firms {
		f.isReviewDue = true
	}
}

// voidApprovals follows a change that lets the key of signer approve, after it could not.
func (c *Chain) voidApprovals(signer types.Signer) {
	for _, i := range c.open {
		if index := slices.Index(i.approvals, signer); index >= 0 {
			i.approvals[index] = types.Signer{Firm: signer.Firm} // The zero key has no role, so the approval stays revoked.
		}
	}
}

// voidMandate follows a grant of the mandate with key while none was valid.
func (c *Chain) voidMandate(key mandateKey) {
	for _, i := range c.open {
		for index, l := range i.legs {
			i.legs[index].isMandateVoid = l.isMandateVoid || (l.isMandated() && key == mandateKey{l.Firm, l.Transfer.Debit})
		}
	}
}

// requestDailyReviews runs before each block.
func (c *Chain) requestDailyReviews() {
	day := c.block.ParentTime / millisecondsPerDay
	for _, f := range c.firms {
		for _, threshold := range f.thresholds {
			f.isReviewDue = f.isReviewDue || (threshold.isDaily && day != c.day)
		}
	}
	c.day = day
}

// reviewInstructions ends a closing step. It assumes that the unapproved legs of each firm fit its budget.
func (c *Chain) reviewInstructions() {
	for firmID, f := range c.firms {
		for _, i := range c.open {
			if !c.isProtocol5 || !f.isReviewDue || i.isAuthorized || i.isUnmatched || i.kind == postedGroupKind || !i.isApprover(types.FirmID(firmID)) {
				continue
			}
			i.isAuthorized = c.hasAllKeys(i) && (i.kind != cycleKind || c.countApprovals(i, i.getOwner()) > 0)
		}
		f.isReviewDue = false
	}
}

// getNeed returns the available balance of a that legs need.
func getNeed(legs []leg, a *account) *big.Int {
	need := new(big.Int)
	for _, l := range legs {
		if l.debit == a && !l.isReserved {
			need.Add(need, toWide(l.Transfer.Amount))
		}
		if l.credit == a {
			need.Sub(need, toWide(l.Transfer.Amount))
		}
	}
	return need
}

// isBehindOlderInstruction reports whether the funded rows of next wait, because an account lacks the funds for them and for the older
// instructions that fit it. One that is short at another account may count or not, by where it is queued. If that matters, the block answers.
func (c *Chain) isBehindOlderInstruction(next *instruction) bool {
	if !c.isProtocol5 || slices.ContainsFunc(next.legs, asksForReservation) {
		return false
	}
	for _, l := range next.legs {
		minSum, maxSum, available := getNeed(next.legs, l.debit), getNeed(next.legs, l.debit), l.debit.getAvailable()
		if minSum.Sign() <= 0 {
			continue
		}
		for _, older := range c.open {
			if need := getNeed(older.legs, l.debit); older.isAuthorized && need.Sign() > 0 && need.Cmp(available) <= 0 {
				if maxSum.Add(maxSum, need); findShortLeg(older.legs) < 0 {
					minSum.Add(minSum, need)
				}
			}
		}
		if minSum.Cmp(available) > 0 || (maxSum.Cmp(available) > 0 && c.peekOutcome().Status != types.StatusSettled) {
			return true
		}
	}
	return false
}

// canAwaitApproval reports whether the queued i is above a threshold for another reason than a revoked approval, and has an id by which
// a second key can approve it.
func (r *closingReplay) canAwaitApproval(i *instruction) bool {
	if !r.isProtocol5 || i.id == (action.GroupID{}) || !slices.Equal(r.listFailures(i), []types.Status{types.StatusRevoked, types.StatusApprovalRequired}) {
		return false
	}
	missing := r.listMissingFirms(i)
	return r.countApprovals(i, missing[0]) > 0 && !slices.ContainsFunc(i.approvals, func(signer types.Signer) bool {
		return slices.Contains(missing, signer.Firm) && !r.HasRole(signer, types.RoleSubmit|types.RoleApprove)
	})
}

// returnToUnapproved replays the steps that have no outcome, up to the end of next, which may be nil: the release returns the funded
// instructions that can await an approval, and the start of offsetting returns the others but cycles. It requires isWithinBudget.
func (r *closingReplay) returnToUnapproved(next *instruction) {
	if !r.isProtocol5 || r.setLegs != nil || r.hasOffsettingFailed {
		return
	}
	for oldest := r.findReleasable(); oldest != nil; oldest = r.findReleasable() {
		if oldest == next || !r.canAwaitApproval(oldest) {
			return
		}
		oldest.isAuthorized = false
		r.Counts[oldest.kind+" returned to the unapproved"]++
	}
	for _, i := range r.open {
		if r.canSettle(i) && i.kind != cycleKind && r.canAwaitApproval(i) {
			i.isAuthorized = false
			r.Counts[i.kind+" returned before offsetting"]++
		}
	}
}

// hasUsedBlockShare reports whether the block has opened as many legs as one firm's queue holds, and firm its share of a quarter of that.
func (c *Chain) hasUsedBlockShare(firm types.FirmID) bool {
	legCount := 0
	for _, count := range c.openedLegCounts {
		legCount += count
	}
	return c.isProtocol5 && legCount >= maxOpenLegs && c.openedLegCounts[firm]*len(c.firms) >= maxOpenLegs/4
}
