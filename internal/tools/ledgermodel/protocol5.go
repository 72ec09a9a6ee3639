package ledgermodel

import (
	"math/big"
	"slices"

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
		i.approvals = slices.DeleteFunc(i.approvals, func(earlier types.Signer) bool { return earlier == signer })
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
	var singleKeyLegs []leg
	for firmID, f := range c.firms {
		for _, i := range c.open {
			if !c.isProtocol5 || !f.isReviewDue || i.isAuthorized || i.isUnmatched || i.kind == postedGroupKind || !i.isApprover(types.FirmID(firmID)) {
				continue
			}
			legs, fitsLimits := slices.Clone(singleKeyLegs), c.hasAllKeys(i) && (i.kind != cycleKind || c.countApprovals(i, i.getOwner()) > 0)
			for _, l := range i.legs {
				if l.debit != nil && !l.isMandated() && c.countApprovals(i, l.debit.firm) == 1 {
					legs = append(legs, l)
					fitsLimits = fitsLimits && !c.isAboveLimit(legs, len(legs)-1)
				}
			}
			if fitsLimits {
				i.isAuthorized, singleKeyLegs = true, legs
			}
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

// isBehindOlderInstruction reports whether the funded rows of next wait for an older instruction that fits an account which they need.
// The model does not know at which account one with several is queued, so it then takes the answer from the block.
func (c *Chain) isBehindOlderInstruction(next *instruction) bool {
	if !c.isProtocol5 || slices.ContainsFunc(next.legs, asksForReservation) {
		return false
	}
	for _, l := range next.legs {
		if getNeed(next.legs, l.debit).Sign() <= 0 {
			continue
		}
		for _, older := range c.open {
			if !older.isAuthorized || !slices.ContainsFunc(older.legs, func(other leg) bool { return other.debit == l.debit }) ||
				getNeed(older.legs, l.debit).Cmp(l.debit.getAvailable()) > 0 {
				continue
			}
			if len(older.legs) == 1 || c.peekOutcome().Status != types.StatusSettled {
				return true
			}
		}
	}
	return false
}
