package ledger

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// This file has the transitions of an instruction: open, update, settle and end. Before each, the account overlay must have room
// for its accounts.

// editInstructions returns the execution's own set, which it may modify.
func (e *Execution) editInstructions() *InstructionSet {
	if e.instructions.editor == nil {
		e.instructions = e.instructions.beginEdit()
	}
	return e.instructions
}

func (e *Execution) getPosition(outcomeIndex int) types.Position {
	return types.Position{Height: e.view.GetHeight(), Index: uint32(outcomeIndex)}
}

// listMissingFirms returns the firms whose approval instruction lacks: one key, or two above the threshold. sums has the debits that
// settle before it, and receives its own.
func (d *Directory) listMissingFirms(instruction *Instruction, sums *dailySums) (missing []types.FirmID) {
	if instruction.Kind == CycleInstruction && d.countApprovals(instruction.approvalList, instruction.Firm) == 0 {
		return []types.FirmID{instruction.Firm}
	}
	for index := range instruction.Legs {
		leg := &instruction.Legs[index]
		if !instruction.needsSignature(leg) || slices.Contains(missing, leg.DebitFirm) {
			continue
		}
		if count := d.countApprovals(instruction.approvalList, leg.DebitFirm); count == 0 || (count == 1 && sums.addLeg(d, leg)) {
			missing = append(missing, leg.DebitFirm)
		}
	}
	if instruction.isUnmatched() && !slices.Contains(missing, instruction.Counterparty) {
		missing = append(missing, instruction.Counterparty)
	}
	return missing
}

func (d *Directory) isAuthorized(instruction *Instruction) bool {
	return len(d.listMissingFirms(instruction, new(dailySums))) == 0
}

// netDebit is the effect of an instruction on one account.
type netDebit struct {
	account types.AccountID
	// leg is the first that debits the account, or else credits it.
	leg uint16
	// need is the debits, less the credits and the instruction's own reservations: the available balance that the account needs.
	need wideAmount
}

// appendNetDebits appends an element for each account, those with a debit first. They are in the order of their legs.
func (i *Instruction) appendNetDebits(debits []netDebit) []netDebit {
	first := len(debits)
	addAmount := func(leg int, account types.AccountID, amount wideAmount) {
		for index := first; index < len(debits) && i.Kind != CycleInstruction; index++ { // A cycle names each account once.
			if debits[index].account == account {
				debits[index].need = debits[index].need.add(amount)
				return
			}
		}
		debits = append(debits, netDebit{account, uint16(leg), amount})
	}
	for index := range i.Legs {
		if leg := &i.Legs[index]; leg.HasDebit() {
			addAmount(index, leg.Debit, toWideAmount(leg.Amount*types.Amount(toInteger(!leg.IsReserved))))
		}
	}
	for index := range i.Legs {
		if leg := &i.Legs[index]; leg.HasCredit() {
			addAmount(index, leg.Credit, toWideAmount(leg.Amount).negate())
		}
	}
	return debits
}

// findShortage returns the position at the first account that lacks funds for the net effect of instruction, or zero if there is none.
func (e *Execution) findShortage(instruction *Instruction) queuePosition {
	e.buffers.netDebits = instruction.appendNetDebits(e.buffers.netDebits[:0])
	for _, debit := range e.buffers.netDebits {
		if need := debit.need.clamp(); need > 0 && need > uint64(e.getAvailable(&e.accounts.resolveAccount(debit.account).accountRecord)) {
			return queuePosition{isQueued: true, leg: debit.leg, need: need}
		}
	}
	return queuePosition{}
}

// findUnreservableLeg returns the index of the first of legs with IsReserved whose amount is not available, or -1. The reservations of
// released, which may be nil, count as available.
func (e *Execution) findUnreservableLeg(legs, released []Leg) int {
	sumReserved := func(legs []Leg, account types.AccountID) (sum types.Amount) {
		for index := range legs {
			if legs[index].IsReserved && legs[index].Debit == account {
				sum += legs[index].Amount // The earlier legs fit a balance, so this stays below 2^64.
			}
		}
		return sum
	}
	for index := range legs {
		if leg := &legs[index]; leg.IsReserved &&
			sumReserved(legs[:index+1], leg.Debit) > e.getAvailable(&e.accounts.resolveAccount(leg.Debit).accountRecord)+sumReserved(released, leg.Debit) {
			return index
		}
	}
	return -1
}

// isBlockQueueFull reports whether firm may open no further instruction in this block. A leg that waits costs several times the work that
// it counts. So from types.Protocol5 on, a block that has opened MaxFirmOpenLegs leaves each firm only its share of blockLegBudget.
func (e *Execution) isBlockQueueFull(firm types.FirmID) bool {
	return e.view.Protocol >= types.Protocol5 && e.openedLegCount >= MaxFirmOpenLegs && e.firmOpenedLegCounts[firm]*len(e.directory.Firms) >= blockLegBudget
}

// openInstruction gives instruction its sequence number, and stores it.
func (e *Execution) openInstruction(instruction *Instruction) {
	if e.firmOpenedLegCounts == nil {
		e.firmOpenedLegCounts = map[types.FirmID]int{}
	}
	e.openedLegCount += len(instruction.Legs)
	e.firmOpenedLegCounts[instruction.Firm] += len(instruction.Legs)
	instruction.sequence = e.editInstructions().takeSequence()
	e.storeInstruction(instruction)
}

// replaceInstruction stores updated, a clone of the open instruction with other approvals, reservations or sides.
func (e *Execution) replaceInstruction(instruction, updated *Instruction) {
	e.editInstructions().removeInstruction(instruction, false)
	e.storeInstruction(updated)
}

// storeInstruction adds instruction to the set, and to the queues once it is authorized. Its first position depends on no balance.
func (e *Execution) storeInstruction(instruction *Instruction) {
	instruction.queue = queuePosition{isQueued: instruction.queue.isQueued || (instruction.Kind != PostedGroupInstruction && e.directory.isAuthorized(instruction))}
	if instruction.queue.isQueued {
		e.buffers.netDebits = instruction.appendNetDebits(e.buffers.netDebits[:0])
		first := e.buffers.netDebits[0]
		instruction.queue.leg, instruction.queue.need = first.leg, first.need.clamp()
		e.accounts.getAccount(first.account).mayHaveQueue = true
	}
	e.instructions.addInstruction(instruction)
	e.markReservations(instruction)
}

// markReservations marks the accounts in which instruction has taken or released a reservation as modified.
func (e *Execution) markReservations(instruction *Instruction) {
	for index := range instruction.Legs {
		if leg := &instruction.Legs[index]; leg.IsReserved {
			e.accounts.getAccount(leg.Debit).hasReservation = getReserved(e.instructions.reservations, leg.Debit) > 0
		}
	}
}

// checkLeg is checkTransfer for the leg of instruction at index. For a cycle it also checks the mandate at blockTime.
func (e *Execution) checkLeg(instruction *Instruction, index int, blockTime types.Time) types.Status {
	leg, firms := &instruction.Legs[index], e.directory.Firms
	if instruction.Kind != CycleInstruction {
		return e.checkTransfer(&leg.Transfer, e.accounts.resolveAccount(leg.Debit), e.accounts.resolveAccount(leg.Credit), leg.DebitFirm)
	}
	isOwn, ownerStatus := leg.DebitFirm == instruction.Firm, firms[leg.DebitFirm].Status
	switch {
	case !e.accounts.resolveAccount(leg.GetPositionAccount()).isOpen():
		return types.StatusUnknownAccount
	case ownerStatus == FirmSuspended || (ownerStatus != FirmActive && leg.HasCredit()) || firms[instruction.Firm].Status != FirmActive:
		return types.StatusSuspended
	case isOwn || !leg.HasDebit():
		return types.StatusSettled
	}
	return e.directory.checkMandate(instruction, leg, blockTime, e.getDay())
}

// checkSettlement checks accounts, suspensions, mandates, keys and thresholds again. It returns types.StatusSettled, or the status that
// ends the authorized instruction.
func (e *Execution) checkSettlement(instruction *Instruction, blockTime types.Time) types.Status {
	for index := range instruction.Legs {
		if status := e.checkLeg(instruction, index, blockTime); status != types.StatusSettled {
			return status
		}
	}
	missing := e.directory.listMissingFirms(instruction, new(dailySums))
	if len(missing) == 0 {
		return types.StatusSettled
	}
	// A firm that has all of its keys is above its threshold.
	if slices.ContainsFunc(instruction.Approvals, func(signer types.Signer) bool {
		return slices.Contains(missing, signer.Firm) && !e.directory.isApprovalValid(instruction.approvalList, signer)
	}) || e.directory.countApprovals(instruction.approvalList, missing[0]) == 0 {
		return types.StatusRevoked
	}
	return types.StatusApprovalRequired
}

// moveAmounts books the legs of instruction, and charges its thresholds and mandates. The caller has checked the net effect of all that
// settles with it. Intermediate balances may wrap. The final ones are not negative and have the earlier sum, so they are exact.
func (e *Execution) moveAmounts(instruction *Instruction) {
	for index := range instruction.Legs {
		leg := &instruction.Legs[index]
		if leg.HasCredit() {
			e.accounts.getAccount(leg.Credit).balance += leg.Amount
		}
		if !leg.HasDebit() {
			continue
		}
		if e.accounts.getAccount(leg.Debit).balance -= leg.Amount; !instruction.needsSignature(leg) {
			e.chargeMandate(leg.DebitFirm, instruction.Firm, leg.Debit, leg.Amount)
		} else if len(e.directory.Firms[leg.DebitFirm].Thresholds) > 0 && e.directory.countApprovals(instruction.approvalList, leg.DebitFirm) < 2 {
			e.addToDailySum(leg.DebitFirm, leg.getPayee(), leg.Asset, leg.Amount)
		}
	}
}

// endInstruction is the only way out of the open instructions. It releases the reservations, and appends the outcomes with status.
func (e *Execution) endInstruction(instruction *Instruction, status types.Status) {
	e.editInstructions().removeInstruction(instruction, e.results.isClosing && !instruction.Kind.IsPost())
	e.markReservations(instruction)
	e.recordEnd(instruction, status)
}

// recordEnd appends the outcomes of instruction, which is not in the set, and keeps it there as ended if it is a post.
func (e *Execution) recordEnd(instruction *Instruction, status types.Status) {
	end, groupSize := e.getPosition(e.outcomeOffset+e.results.GetOutcomeCount()), uint16(len(instruction.Legs)*toInteger(instruction.Kind != RowInstruction))
	for index := range instruction.Legs {
		leg := &instruction.Legs[index]
		e.results.appendEffect(types.Outcome{Kind: leg.Kind, Status: status, Firm: leg.Firm, GroupSize: groupSize, GroupIndex: uint16(index), Transfer: leg.Transfer})
	}
	if !instruction.Kind.IsPost() {
		return
	}
	ended := instruction.clone()
	ended.EndStatus, ended.End, ended.queue = status, end, queuePosition{}
	for held := range ended.getReferences() {
		if held.payloadHash != nil {
			e.results.appendEffect(types.Outcome{
				Kind: types.ReferenceOutcome, Status: status, Firm: held.firm, GroupSize: groupSize, GroupIndex: uint16(held.offset),
				Action: &types.ActionSummary{Reference: held.reference, Hash: *held.payloadHash},
			})
		}
	}
	e.instructions.addInstruction(ended)
	e.instructions.evictEndedPosts(ended.Firm)
}
