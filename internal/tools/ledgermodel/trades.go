package ledgermodel

import (
	"fmt"
	"slices"
)

// The further statuses of actions.
const (
	Pending  = "pending"
	Approved = "approved"
	Matched  = "matched"
	NotFound = "not_found"
	// NoEffect stands for any status of an action that changes nothing, where the docs do not say which.
	NoEffect = "no effect"
)

// trade is the part of an instruction that one or more matching posts created.
type trade struct {
	key       string
	posters   []uint16
	approvals []Key
	isSettled bool
}

func getTradeKey(reference string, transfers []Transfer) string {
	texts := make([]string, len(transfers))
	for index, transfer := range transfers {
		texts[index] = fmt.Sprint(transfer)
	}
	slices.Sort(texts)
	return fmt.Sprintf("%q %q", reference, texts)
}

// PostGroup returns the status of a post of valid transfers, and the outcomes that follow it.
func (c *Chain) PostGroup(poster Key, reference string, transfers []Transfer, conditions Conditions) (string, []Outcome) {
	key, post := getTradeKey(reference, transfers), firmReference{poster.Firm, reference}
	posted := c.tradesByKey[key]
	switch {
	case c.parentTime >= conditions.Deadline:
		return Expired, nil
	case posted == nil:
		c.lastSequence++
		posted = &instruction{Conditions: conditions, trade: &trade{key: key}, sequence: c.lastSequence}
		for _, transfer := range transfers {
			posted.rows = append(posted.rows, Row{transfer, poster, reference})
		}
	case posted.trade.isSettled:
		c.tradesByPost[post] = posted
		return Matched, nil
	case c.parentTime >= posted.Deadline:
		return Expired, nil
	}
	previous, previousTrade := *posted, *posted.trade
	posted.trade.posters = append(posted.trade.posters, poster.Firm)
	if posted.isWaiting {
		c.tradesByPost[post] = posted
		return Waiting, nil
	}
	posted.Conditions = Conditions{min(posted.Deadline, conditions.Deadline), posted.WaitsForFunds && conditions.WaitsForFunds, posted.IsNet && conditions.IsNet}
	status, outcomes, isAccepted := c.addApproval(posted, poster, Pending)
	if isAccepted {
		c.tradesByKey[key], c.tradesByPost[post] = posted, posted
	} else {
		*posted, *posted.trade = previous, previousTrade
	}
	return status, outcomes
}

// ApproveGroup approves the post that poster made with reference. The firm of approver must be debited.
func (c *Chain) ApproveGroup(approver Key, poster uint16, reference string) (string, []Outcome) {
	posted := c.tradesByPost[firmReference{poster, reference}]
	if !c.open[posted] || posted.isWaiting || c.parentTime >= posted.Deadline || slices.Contains(posted.trade.approvals, approver) {
		return NoEffect, nil
	}
	status, outcomes, _ := c.addApproval(posted, approver, Approved)
	return status, outcomes
}

// WithdrawGroup withdraws the post that poster made with reference, for a debited firm.
func (c *Chain) WithdrawGroup(poster uint16, reference string) (string, []Outcome) {
	posted := c.tradesByPost[firmReference{poster, reference}]
	if !c.open[posted] || c.parentTime >= posted.Deadline {
		return NoEffect, nil
	}
	return Withdrawn, c.endInstruction(posted, verdict{status: Withdrawn, rowIndex: allRows})
}

// addApproval gives incompleteStatus while a further approval is missing. An approval that is not accepted changes nothing.
func (c *Chain) addApproval(posted *instruction, approver Key, incompleteStatus string) (status string, outcomes []Outcome, isAccepted bool) {
	previousApprovals, previousSequence := posted.trade.approvals, posted.sequence
	if posted.trade.approvals = append(previousApprovals, approver); c.findUnauthorizedRow(posted) >= 0 {
		c.open[posted] = true
		return incompleteStatus, nil, true
	}
	posted.sequence = c.lastSequence + 1
	result := c.judgeInstruction(posted)
	switch result.status {
	case Settled:
		c.settleInstruction(posted)
		return Settled, c.endInstruction(posted, result), true
	case Waiting:
		c.startWaiting(posted, result)
		return Waiting, nil, true
	}
	posted.trade.approvals, posted.sequence = previousApprovals, previousSequence
	return result.status, nil, false
}

// endTrade returns a notice for each post after the first.
func (c *Chain) endTrade(ended *instruction, result verdict) (notices []Outcome) {
	status := result.getStatus(allRows)
	if ended.trade.isSettled = status == Settled; ended.trade.isSettled {
		status = Matched
	} else {
		delete(c.tradesByKey, ended.trade.key)
	}
	for _, firm := range ended.trade.posters[1:] {
		notices = append(notices, Outcome{Firm: firm, Reference: ended.rows[0].Reference, Status: status, IsNotice: true})
	}
	return notices
}
