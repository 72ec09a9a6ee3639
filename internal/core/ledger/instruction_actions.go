package ledger

import (
	"cmp"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func listRowTransfers(rows []action.GroupRow, reference string) []types.Transfer {
	transfers := make([]types.Transfer, len(rows))
	for index, row := range rows {
		transfers[index] = row.GetTransfer(reference)
	}
	return transfers
}

func (e *actionExecution) checkPostedDeadline(deadline types.Time) *Refusal {
	if e.view.Context.ParentTime >= deadline {
		return newRefusal(types.StatusExpired, "the deadline %s has passed", deadline.ToTime())
	}
	return nil
}

// resolvePostedLegs checks the deadline and the accounts of a post, of which the acting firm must own one.
func (e *actionExecution) resolvePostedLegs(transfers []types.Transfer, deadline types.Time) ([]Leg, *Refusal) {
	if refusal := e.checkPostedDeadline(deadline); refusal != nil {
		return nil, refusal
	}
	firm, legs, isParty := e.getFirm(), make([]Leg, len(transfers)), false
	for index, transfer := range transfers {
		var owners [2]types.FirmID
		for side, id := range [...]types.AccountID{transfer.Debit, transfer.Credit} {
			account, refusal := e.requireAssetAccount(id, transfer.Asset, false)
			if refusal != nil {
				return nil, refusal
			}
			owners[side], isParty = account.firm, isParty || account.firm == firm.ID
		}
		legs[index] = Leg{Transfer: transfer, Kind: types.TransferOutcome, Firm: firm.ID, DebitFirm: owners[0], CreditFirm: owners[1]}
	}
	if !isParty {
		return nil, newRefusal(types.StatusNotAccountOwner, "firm %q owns no account of the group", firm.Name)
	}
	return legs, nil
}

// newPost returns the instruction that the action posts, with its signer's approval.
func (e *actionExecution) newPost(kind InstructionKind, legs []Leg, deadline types.Time) *Instruction {
	post := &Instruction{Kind: kind, Firm: e.signer.Firm, Reference: e.reference, Position: e.position, Legs: legs, Deadline: deadline, hasID: true}
	post.approvalList = e.directory.addApproval(approvalList{}, e.signer, post.isApprover(post.Firm))
	return post
}

// postGroupInstruction is the rule of action.PostGroup from types.Protocol4 on.
func (e *actionExecution) postGroupInstruction(posted *action.PostGroup) *Refusal {
	legs, refusal := e.resolvePostedLegs(listRowTransfers(posted.Rows, e.reference), posted.Deadline)
	if refusal != nil {
		return refusal
	}
	post := e.newPost(PostedGroupInstruction, legs, posted.Deadline)
	if refusal := e.checkMirroredPosts(post); refusal != nil {
		return refusal
	}
	if !e.directory.isAuthorized(post) {
		return e.openPost(post)
	}
	if refusal := e.settleApprovedRows(post.listTransfers(), post.approvalList); refusal != nil {
		return refusal
	}
	post.sequence = e.editInstructions().takeSequence()
	e.recordEnd(post, types.StatusSettled)
	return nil
}

// settleApprovedRows settles the rows of a posted group in order, or changes nothing.
func (e *actionExecution) settleApprovedRows(transfers []types.Transfer, approvals approvalList) *Refusal {
	var approvedFirms []types.FirmID
	for _, signer := range approvals.Approvals {
		if e.directory.countApprovals(approvals, signer.Firm) >= 2 {
			approvedFirms = append(approvedFirms, signer.Firm)
		}
	}
	statuses := make([]types.Status, len(transfers))
	e.settleAtomically(transfers, statuses, approvedFirms, func(row int) types.Status {
		debit := e.accounts.resolveAccount(transfers[row].Debit)
		return e.settleTransfer(&transfers[row], debit, e.accounts.resolveAccount(transfers[row].Credit), debit.firm, slices.Contains(approvedFirms, debit.firm))
	})
	for row, status := range statuses {
		if status != types.StatusSettled && status != types.StatusGroupFailed {
			return newRefusal(status, "row %d of the group cannot settle", row+1)
		}
	}
	return nil
}

// checkMirroredPosts refuses post, as one of the acting firm, if another party has an open one with the same legs, unless both have trade ids to tell them apart.
// If each approved the other's, one trade would settle twice.
func (e *actionExecution) checkMirroredPosts(post *Instruction) *Refusal {
	rows := post.listSortedRows()
	for _, party := range post.appendParties(nil) {
		// A matched trade is also the side of its counterparty, so it counts whichever of the two has posted it.
		if e.view.Protocol >= types.Protocol5 && post.Kind != TradeInstruction {
			if trade := e.instructions.findPostWithRows(party, matchedTrade, rows); trade != nil {
				return newRefusal(types.StatusAlreadyExists, "the open trade %q has the same rows; give a further trade a trade id on both sides", trade.TradeID)
			}
		}
		if party == e.signer.Firm {
			continue
		}
		other := e.instructions.findPostWithRows(party, postWithoutTradeID, rows)
		if other == nil && post.Kind != TradeInstruction {
			other = e.instructions.findPostWithRows(party, unmatchedTrade, rows)
		}
		var id *action.GroupID
		if other != nil {
			id = new(other.GetID())
		}
		for _, group := range e.directory.Firms[party].Groups {
			if group.GetState(e.view.Context.ParentTime) == GroupPending && slices.Contains(group.Rows, rows[0]) && slices.Equal(sortRows(slices.Clone(group.Rows)), rows) {
				id = &group.ID
			}
		}
		if id != nil {
			return newRefusal(types.StatusAlreadyExists, "firm %q has posted the same rows as %s; approve that, or post each trade with a trade id on both sides",
				e.directory.Firms[party].Name, id)
		}
	}
	return nil
}

// checkJoinedTrade is checkMirroredPosts for the side with which the acting firm matches or affirms trade.
func (e *actionExecution) checkJoinedTrade(trade *Instruction) *Refusal {
	if e.view.Protocol < types.Protocol5 {
		return nil
	}
	return e.checkMirroredPosts(trade)
}

// openPost opens post, and gives the action types.StatusPending.
func (e *actionExecution) openPost(post *Instruction) *Refusal {
	if refusal := e.checkReservations(post.Legs, nil); refusal != nil {
		return refusal
	}
	// Only an attester that has not checked the reference lets it repeat.
	if e.instructions.findByReference(post.Firm, post.Reference) != nil {
		return newRefusal(types.StatusAlreadyExists, "reference %q is already posted", post.Reference)
	}
	if !e.instructions.hasRoom(post.Firm, len(post.Legs)) {
		return newRefusal(types.StatusQueueFull, "the open instructions of firm %q would have over %d legs", e.getFirm().Name, MaxFirmOpenLegs)
	}
	if e.isBlockQueueFull(post.Firm) {
		return newRefusal(types.StatusQueueFull, "this block has opened %d legs, and firm %q has used its share", e.openedLegCount, e.getFirm().Name)
	}
	e.openInstruction(post)
	e.status = types.StatusPending
	return nil
}

func (e *actionExecution) checkReservations(legs, released []Leg) *Refusal {
	if index := e.findUnreservableLeg(legs, released); index >= 0 {
		return newRefusal(types.StatusInsufficientFunds, "account %d has too little available to reserve %s", legs[index].Debit, legs[index].Asset.FormatAmount(legs[index].Amount))
	}
	return nil
}

// reserveDebits returns a copy of legs in which the debits of firm are reserved if isReserving.
func reserveDebits(legs []Leg, firm types.FirmID, isReserving bool) []Leg {
	legs = slices.Clone(legs)
	for index := range legs {
		legs[index].IsReserved = legs[index].IsReserved || (isReserving && legs[index].DebitFirm == firm)
	}
	return legs
}

func (e *actionExecution) postInstruction(posted *action.PostInstruction, payload []byte) *Refusal {
	legs, refusal := e.resolvePostedLegs(posted.ListTransfers(e.reference), posted.Deadline)
	if refusal != nil {
		return refusal
	}
	post := e.newPost(PostInstruction, reserveDebits(legs, e.signer.Firm, posted.Reserves), posted.Deadline)
	if posted.TradeID != "" {
		post.Kind, post.TradeID, post.Counterparty, post.payloadHash = TradeInstruction, posted.TradeID, posted.Counterparty, crypto.HashBytes(payload)
		return e.postTradeSide(post, posted.Reserves)
	}
	if refusal := e.checkMirroredPosts(post); refusal != nil {
		return refusal
	}
	return e.openPost(post)
}

// postTradeSide joins side to the counterparty's if their legs are equal, and otherwise opens it.
func (e *actionExecution) postTradeSide(side *Instruction, isReserving bool) (refusal *Refusal) {
	tradeReference := types.GetTradeReference(side.Counterparty, side.TradeID)
	if (types.ReferenceQuery{Reference: tradeReference, Terms: types.ActionTerms}).IsDuplicateOf(types.ReferenceQuery{Reference: e.reference, Terms: types.ActionTerms}) {
		return newRefusal(types.StatusInvalidAction, "reference %q is the one that the trade id uses", e.reference)
	}
	if parties := side.appendParties(nil); len(parties) != 2 || side.Counterparty == side.Firm || !slices.Contains(parties, side.Counterparty) {
		return newRefusal(types.StatusPayeeMismatch, "the accounts belong to the firms %v, expected firm %d and its counterparty %d", parties, side.Firm, side.Counterparty)
	}
	if e.instructions.findUnmatchedSide(e.view.Protocol, side.Firm, side.Counterparty, side.TradeID) != nil {
		return newRefusal(types.StatusAlreadyExists, "trade %q is already posted", side.TradeID)
	}
	other := e.instructions.findUnmatchedSide(e.view.Protocol, side.Counterparty, side.Firm, side.TradeID)
	if other != nil && other.Deadline > e.view.Context.ParentTime && slices.Equal(other.listSortedRows(), side.listSortedRows()) {
		if refusal = cmp.Or(e.checkJoinedTrade(other), e.checkReservations(side.Legs, nil)); refusal == nil {
			e.matchTrade(other, &TradeSide{Reference: side.Reference, Deadline: side.Deadline, id: side.GetID(), tradeID: side.TradeID, payloadHash: side.payloadHash}, isReserving)
			e.status = types.StatusPending
		}
	} else if refusal = e.checkMirroredPosts(side); refusal == nil {
		refusal = e.openPost(side)
	}
	if refusal == nil {
		summary := &types.ActionSummary{Reference: tradeReference, Hash: side.payloadHash}
		e.results.appendEffect(types.Outcome{Kind: types.ReferenceOutcome, Status: types.StatusPending, Firm: side.Firm, Action: summary})
	}
	return refusal
}

// matchTrade adds side, of the acting firm, to trade. The caller has checked the reservations.
func (e *actionExecution) matchTrade(trade *Instruction, side *TradeSide, isReserving bool) {
	matched := trade.clone()
	matched.Match, matched.Legs = side, reserveDebits(trade.Legs, e.signer.Firm, isReserving)
	matched.approvalList = e.directory.addApproval(trade.approvalList, e.signer, trade.isApprover(e.signer.Firm))
	e.replaceInstruction(trade, matched)
}

// affirmTrade ends the acting firm's own side, and matches trade in its place.
func (e *actionExecution) affirmTrade(trade *Instruction) *Refusal {
	own := e.instructions.findUnmatchedSide(e.view.Protocol, e.signer.Firm, trade.Firm, trade.TradeID)
	if own == nil {
		return newRefusal(types.StatusNotPermitted, "firm %q has no open side of trade %q; post one with the same legs, which uses up the trade id", e.getFirm().Name, trade.TradeID)
	}
	if refusal := cmp.Or(e.checkPostedDeadline(own.Deadline), e.checkJoinedTrade(trade)); refusal != nil {
		return refusal
	}
	e.accounts.reserveAccounts(2 * len(own.Legs))
	isReserving := slices.ContainsFunc(own.Legs, func(leg Leg) bool { return leg.IsReserved })
	ownDebits := slices.DeleteFunc(reserveDebits(trade.Legs, own.Firm, isReserving), func(leg Leg) bool { return leg.DebitFirm != own.Firm })
	if refusal := e.checkReservations(ownDebits, own.Legs); refusal != nil {
		return refusal
	}
	e.endInstruction(own, types.StatusSuperseded)
	e.matchTrade(trade, &TradeSide{Deadline: trade.Deadline, tradeID: own.TradeID, payloadHash: trade.payloadHash}, isReserving)
	return nil
}

func (e *actionExecution) postCycle(posted *action.PostCycle) *Refusal {
	if refusal := e.checkPostedDeadline(posted.Deadline); refusal != nil {
		return refusal
	}
	e.accounts.reserveAccounts(len(posted.Positions))
	legs := make([]Leg, len(posted.Positions))
	for index, transfer := range posted.ListTransfers(e.reference) {
		position := &posted.Positions[index]
		account, refusal := e.requireAssetAccount(position.Account, position.Asset, false)
		if refusal != nil {
			return refusal
		}
		legs[index] = Leg{Transfer: transfer, Kind: types.CreditOutcome, Firm: e.signer.Firm, DebitFirm: account.firm, CreditFirm: account.firm}
		if position.IsDebit {
			legs[index].Kind = types.DebitOutcome
		}
	}
	cycle := e.newPost(CycleInstruction, legs, posted.Deadline)
	for index := range legs {
		if status := e.checkLeg(cycle, index, e.view.Context.ParentTime); status != types.StatusSettled {
			return newRefusal(status, "position %d, for account %d of firm %q, cannot settle", index+1, legs[index].GetPositionAccount(), e.directory.Firms[legs[index].DebitFirm].Name)
		}
	}
	return e.openPost(cycle)
}

// checkOpen refuses an action on instruction, which may be nil, unless that is open and isPermitted for it.
func (e *actionExecution) checkOpen(instruction *Instruction, isPermitted func(*Instruction) bool) *Refusal {
	switch {
	case instruction == nil:
		return newRefusal(types.StatusNotFound, "no such instruction is open: it has not arrived, or has ended")
	case !isPermitted(instruction):
		return newRefusal(types.StatusNotAccountOwner, "instruction %q needs no approval of firm %q", instruction.Reference, e.getFirm().Name)
	case instruction.EndStatus == types.StatusExpired || (instruction.IsOpen() && instruction.GetEffectiveDeadline() <= e.view.Context.ParentTime):
		return newRefusal(types.StatusExpired, "instruction %q has expired", instruction.Reference)
	case !instruction.IsOpen():
		return newRefusal(types.StatusNotPermitted, "instruction %q is %s", instruction.Reference, instruction.EndStatus)
	}
	e.accounts.reserveAccounts(2 * len(instruction.Legs))
	return nil
}

// countCycleAction bounds the approvals and cancellations of cycles in one block. Each handles all legs, for the work of a small action.
func (e *actionExecution) countCycleAction(instruction *Instruction) *Refusal {
	if instruction.Kind != CycleInstruction {
		return nil
	}
	if e.cycleActionLegCount >= maxPhaseLegCount {
		return newRefusal(types.StatusLimitExceeded, "the approvals and cancellations of this block already have %d legs of cycles", e.cycleActionLegCount)
	}
	refusal := e.countCostlyAction()
	if refusal == nil {
		e.cycleActionLegCount += len(instruction.Legs)
	}
	return refusal
}

func (e *actionExecution) approveInstruction(instruction *Instruction) *Refusal {
	firm := e.signer.Firm
	if refusal := e.checkOpen(instruction, func(found *Instruction) bool { return found.isApprover(firm) || found.IsAllegedAgainst(firm) }); refusal != nil {
		return refusal
	}
	if e.status = types.StatusApproved; instruction.IsAllegedAgainst(firm) {
		return e.affirmTrade(instruction)
	}
	if refusal := e.countCycleAction(instruction); refusal != nil {
		return refusal
	}
	approved := instruction.clone()
	approved.approvalList = e.directory.addApproval(instruction.approvalList, e.signer, true)
	if approved.Kind != PostedGroupInstruction || !e.directory.isAuthorized(approved) {
		e.replaceInstruction(instruction, approved)
		return nil
	}
	refusal := e.settleApprovedRows(approved.listTransfers(), approved.approvalList)
	if refusal == nil {
		e.status = types.StatusSettled
		e.endInstruction(approved, types.StatusSettled)
	}
	return refusal
}

// cancelInstruction ends instruction for its submitter, a firm that must approve it, or the counterparty that has matched it.
func (e *actionExecution) cancelInstruction(instruction *Instruction) *Refusal {
	firm := e.signer.Firm
	refusal := e.checkOpen(instruction, func(found *Instruction) bool {
		return found.Firm == firm || found.isApprover(firm) || (found.Match != nil && found.Counterparty == firm)
	})
	if refusal == nil {
		refusal = e.countCycleAction(instruction)
	}
	if refusal == nil {
		e.status = types.StatusWithdrawn
		e.endInstruction(instruction, types.StatusWithdrawn)
	}
	return refusal
}

// hidesForeignInstructions also holds for a preview before types.Protocol5, because a preview leaves no record of the attempt.
func (e *actionExecution) hidesForeignInstructions() bool {
	return e.view.Protocol >= types.Protocol5 || e.preview != nil
}

// omitForeign returns nil instead of an instruction to which the acting firm is no party, so that its answer is that for an absent one.
func (e *actionExecution) omitForeign(instruction *Instruction) *Instruction {
	if instruction != nil && e.hidesForeignInstructions() && !instruction.HasParty(e.signer.Firm) {
		return nil
	}
	return instruction
}

// executeInstructionAction runs decoded, with payload, if it concerns an instruction and not a PendingGroup.
func (e *actionExecution) executeInstructionAction(decoded action.Action, payload []byte) (_ *Refusal, isExecuted bool) {
	if e.view.Protocol < types.Protocol4 {
		return nil, false
	}
	switch decoded := decoded.(type) {
	case *action.PostGroup:
		return e.postGroupInstruction(decoded), true
	case *action.PostInstruction:
		return e.postInstruction(decoded, payload), true
	case *action.PostCycle:
		return e.postCycle(decoded), true
	case *action.ApproveGroup:
		if instruction := e.omitForeign(e.instructions.findByID(decoded.Group)); instruction != nil {
			return e.approveInstruction(instruction), true
		}
	case *action.WithdrawGroup:
		if instruction := e.omitForeign(e.instructions.findByID(decoded.Group)); instruction != nil {
			return e.cancelInstruction(instruction), true
		}
	case *action.CancelInstruction:
		if group := e.directory.findGroupByReference(decoded.Firm, decoded.Reference); group != nil && !e.isGroupHidden(group) {
			return e.withdrawGroup(group.ID), true
		}
		return e.cancelInstruction(e.omitForeign(e.instructions.findByReference(decoded.Firm, decoded.Reference))), true
	}
	return nil, false
}
