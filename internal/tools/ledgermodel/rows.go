package ledgermodel

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxOpenLegs is the capacity of one firm's queue.
const maxOpenLegs = 131072

func asksForReservation(l leg) bool { return l.Transfer.Options.GetFields().Reserves }

// replayRows replays one row of a transfer batch, or a group. A refusal other than 0 is the status of the whole batch.
func (c *Chain) replayRows(rows []types.Transfer, signers []types.Signer, isGroup bool, refusal types.Status) {
	i := &instruction{kind: groupKind, legs: c.newLegs(0, rows)}
	var groupRows []action.GroupRow
	for index, row := range rows {
		i.legs[index].Firm = signers[index].Firm
		if deadline := row.Options.GetFields().Deadline; deadline != 0 && (i.deadline == 0 || deadline < i.deadline) {
			i.deadline = deadline
		}
		if !slices.Contains(i.approvals, signers[index]) {
			i.approvals = append(i.approvals, signers[index])
		}
		groupRows = append(groupRows, action.GroupRow{Debit: row.Debit, Credit: row.Credit, Amount: row.Amount, Asset: row.Asset})
	}
	if !isGroup {
		i.kind, i.legs[0].GroupSize = rowKind, 0
	}
	statuses := slices.Repeat([]types.Status{refusal}, len(rows))
	if refusal == 0 {
		statuses = c.getRowStatuses(i)
	}
	for index, l := range i.legs {
		l.Status = statuses[index]
		c.Counts[i.kind+" "+l.Status.String()]++
		c.expectFirstOutcome(l.Outcome)
	}
	switch statuses[0] {
	case types.StatusSettled:
		if i.deadline != 0 && i.deadline <= c.block.Time {
			c.fail(DeadlineRule, "reference %q with deadline %d settled at time %d", rows[0].Reference, i.deadline, c.block.Time)
		}
		i.approvals = nil // The signers of a batch never count as two approvals of a row that settles at once.
		c.bookLegs(i)
	case types.StatusWaiting:
		i.isAuthorized = c.hasAllKeys(i)
		if slices.ContainsFunc(signers, func(signer types.Signer) bool { return len(c.firms[signer.Firm].thresholds) > 0 }) { // No other row needs an id.
			i.id = action.GetInstructionID(i.getOwner(), rows[0].Reference, groupRows, i.deadline, "")
		}
		setReservations(i.legs, asksForReservation)
		c.openInstruction(i)
	default:
	}
}

func (c *Chain) getRowStatuses(i *instruction) []types.Status {
	statuses, hasDuplicate := slices.Repeat([]types.Status{types.StatusGroupRefused}, len(i.legs)), false
	for index, l := range i.legs {
		if c.isUsed(l.Firm, l.Transfer.GetReferenceQuery()) {
			statuses[index], hasDuplicate = types.StatusDuplicateReference, true
		}
	}
	if hasDuplicate {
		return statuses
	}
	status, failedIndex := c.decideRows(i)
	if failedIndex < 0 {
		return slices.Repeat([]types.Status{status}, len(i.legs))
	}
	statuses = slices.Repeat([]types.Status{types.StatusGroupFailed}, len(i.legs))
	statuses[failedIndex] = status
	return statuses
}

// decideRows returns the status of the row at failedIndex, or that of all rows and -1.
func (c *Chain) decideRows(i *instruction) (status types.Status, failedIndex int) {
	if i.deadline != 0 && i.deadline <= c.block.ParentTime+2*c.interval {
		return types.StatusExpired, -1
	}
	var canWait, isNet bool
	for _, l := range i.legs {
		fields := l.Transfer.Options.GetFields()
		canWait, isNet = canWait || fields.CanWait, isNet || (fields.IsNet && i.kind == groupKind)
	}
	if !canWait && !isNet {
		return c.decideGrossRows(i.legs, func(leg) bool { return false })
	}
	for index, l := range i.legs {
		if status := c.checkRow(l); status != types.StatusSettled {
			return status, index
		}
	}
	if status, failedIndex = c.checkLimitsAndNetFunds(i.legs); !canWait || (failedIndex < 0 && !c.isBehindOlderInstruction(i)) {
		return status, failedIndex
	}
	if index := findUnreservableLeg(i.legs, asksForReservation); index >= 0 {
		return types.StatusInsufficientFunds, index
	}
	if c.isQueueFull(i) {
		return types.StatusQueueFull, -1
	}
	return types.StatusWaiting, -1
}

func (c *Chain) checkLimitsAndNetFunds(legs []leg) (status types.Status, failedIndex int) {
	for index := range legs {
		if c.isAboveLimit(legs, index) {
			return types.StatusApprovalRequired, index
		}
	}
	if failedIndex = findShortLeg(legs); failedIndex >= 0 {
		return types.StatusInsufficientFunds, failedIndex
	}
	return types.StatusSettled, -1
}

// decideGrossRows applies every check to one row after the other. Rows with two approvals have no threshold.
func (c *Chain) decideGrossRows(legs []leg, hasTwoApprovals func(leg) bool) (status types.Status, failedIndex int) {
	for index, l := range legs {
		switch status := c.checkRow(l); {
		case status != types.StatusSettled:
			return status, index
		case !hasTwoApprovals(l) && c.isAboveLimit(legs, index):
			return types.StatusApprovalRequired, index
		case findGrossShortLeg(legs[:index+1]) >= 0:
			return types.StatusInsufficientFunds, index
		}
	}
	return types.StatusSettled, -1
}

// checkRow applies the checks that precede the threshold.
func (c *Chain) checkRow(l leg) types.Status {
	failures, payee := c.listAccountFailures(l), l.Transfer.Options.GetFields().CreditFirm
	switch {
	case slices.Contains(failures, types.StatusUnknownAccount):
		return types.StatusUnknownAccount
	case l.debit.firm != l.Firm:
		return types.StatusNotAccountOwner
	case payee != nil && *payee != l.credit.firm:
		return types.StatusPayeeMismatch
	case slices.Contains(failures, types.StatusSuspended):
		return types.StatusSuspended
	case len(failures) > 0:
		return types.StatusAssetMismatch
	}
	return types.StatusSettled
}

func (c *Chain) isQueueFull(next *instruction) bool {
	if c.hasUsedBlockShare(next.getOwner()) {
		return true
	}
	if len(c.open) < maxOpenLegs/types.MaxLegs-1 {
		return false
	}
	legCount := len(next.legs)
	for _, i := range c.open {
		if i.getOwner() == next.getOwner() {
			legCount += len(i.legs)
		}
	}
	return legCount > maxOpenLegs
}
