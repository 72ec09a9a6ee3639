package ledger

import (
	"fmt"
	"slices"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func hasRowOptions(batch *types.Batch) bool {
	return !batch.HasOnlyPlainRows() && slices.ContainsFunc(batch.Transfers, func(transfer types.Transfer) bool { return !transfer.Options.IsZero() })
}

// rowUnit is the rows of a batch that settle together: one row of a transfer batch, or a whole group.
type rowUnit struct {
	batch *types.Batch
	first int
	// statuses has an element for each row, and accounts its debit account and its credit account.
	statuses []types.Status
	accounts []*overlayAccount
}

// rowConditions are the options of a rowUnit.
type rowConditions struct {
	deadline       types.Time
	canWait, isNet bool
}

// readRows sets draft to the unit's rows, in the memory of its legs. They alias the batch, and have no reservation. It returns a
// bit for each row that asks for one.
func (u *rowUnit) readRows(draft *Instruction) (conditions rowConditions, reservingRows uint16) {
	*draft = Instruction{Kind: RowInstruction, Legs: draft.Legs[:0]}
	for offset := range u.statuses {
		transfer := &u.batch.Transfers[u.first+offset]
		fields, firm := transfer.Options.GetFields(), u.batch.GetRowFirm(u.first+offset)
		conditions = rowConditions{GetEarlierDeadline(conditions.deadline, fields.Deadline), conditions.canWait || fields.CanWait, conditions.isNet || fields.IsNet}
		reservingRows |= uint16(toInteger(fields.Reserves)) << offset
		draft.Legs = append(draft.Legs, Leg{Transfer: *transfer, Kind: types.TransferOutcome, Firm: firm, DebitFirm: firm, CreditFirm: u.accounts[2*offset+1].firm})
	}
	if u.batch.Kind == types.GroupBatch {
		draft.Kind = GroupInstruction
	} else {
		conditions.isNet = false
	}
	draft.Firm, draft.Deadline = draft.Legs[0].Firm, conditions.deadline
	return conditions, reservingRows
}

func markReservedLegs(legs []Leg, reservingRows uint16) {
	for index := range legs {
		legs[index].IsReserved = reservingRows>>index&1 == 1
	}
}

// executeConditionalBatch executes a transfer batch or a group that has row options, and uses its references.
func (e *Execution) executeConditionalBatch(batch *types.Batch, rows *preparedRows, accounts []*overlayAccount, statuses []types.Status, firstIndex int) {
	unitLength, draft := getUnitLength(batch), new(Instruction)
	for row := 0; row < len(statuses); row += unitLength {
		unit := rowUnit{batch, row, statuses[row : row+unitLength], accounts[2*row : 2*(row+unitLength)]}
		conditions, reservingRows := unit.readRows(draft)
		status, failedRow := e.decideRows(&unit, draft, conditions, reservingRows)
		switch {
		case status != types.StatusQueueFull && !e.useUnitKeys(&unit, rows, firstIndex):
		case status == types.StatusSettled && !conditions.canWait && !conditions.isNet:
			e.settleAtomically(batch.Transfers[row:row+unitLength], unit.statuses, nil, func(offset int) types.Status {
				return e.settleTransfer(&batch.Transfers[row+offset], unit.accounts[2*offset], unit.accounts[2*offset+1], draft.Legs[offset].Firm, false)
			})
		case failedRow >= 0:
			fillStatuses(unit.statuses, types.StatusGroupFailed)
			unit.statuses[failedRow] = status
		default:
			if fillStatuses(unit.statuses, status); status == types.StatusSettled {
				e.moveAmounts(draft)
			} else if status == types.StatusWaiting {
				e.openRows(draft, batch, firstIndex+row)
			}
		}
	}
}

func getUnitLength(batch *types.Batch) int {
	if batch.Kind == types.GroupBatch {
		return len(batch.Transfers)
	}
	return 1
}

func (e *Execution) useUnitKeys(unit *rowUnit, rows *preparedRows, firstIndex int) bool {
	e.references.lockTable(2 * len(unit.statuses))
	defer e.references.unlockTable()
	if unit.batch.Kind == types.GroupBatch {
		return e.useGroupKeys(unit.batch, rows, unit.statuses, firstIndex)
	}
	unit.statuses[0] = types.StatusDuplicateReference
	return e.useRow(&rows.keys[unit.first], rows.findExtendedKey(unit.first), unit.batch, unit.first, firstIndex+unit.first)
}

// decideRows returns the status of the row that fails, or that of all rows and -1. It changes nothing but the reservations of draft.
// For rows that are not checked on their net effect, types.StatusSettled only says that they are to be tried in order.
func (e *Execution) decideRows(unit *rowUnit, draft *Instruction, conditions rowConditions, reservingRows uint16) (status types.Status, failedRow int) {
	if conditions.deadline != 0 && conditions.deadline <= getRowExpiryTime(e.view) {
		return types.StatusExpired, -1
	}
	if !conditions.canWait && !conditions.isNet {
		return types.StatusSettled, -1
	}
	status, failedRow = types.StatusSettled, -1
	var sums dailySums
	for index := range draft.Legs {
		leg := &draft.Legs[index]
		if cause := e.checkTransfer(&leg.Transfer, unit.accounts[2*index], unit.accounts[2*index+1], leg.Firm); cause != types.StatusSettled {
			return cause, index
		}
		if sums.addLeg(e.directory, leg) && failedRow < 0 {
			status, failedRow = types.StatusApprovalRequired, index
		}
	}
	if shortage := e.findShortage(draft); shortage.isQueued && failedRow < 0 {
		status, failedRow = types.StatusInsufficientFunds, int(shortage.leg)
	}
	if !conditions.canWait || (failedRow < 0 && (reservingRows != 0 || !e.overtakesFundedInstruction())) {
		return status, failedRow
	}
	markReservedLegs(draft.Legs, reservingRows)
	if index := e.findUnreservableLeg(draft.Legs, nil); index >= 0 {
		return types.StatusInsufficientFunds, index
	}
	if !e.instructions.hasRoom(draft.Firm, len(draft.Legs)) || e.isBlockQueueFull(draft.Firm) {
		return types.StatusQueueFull, -1
	}
	return types.StatusWaiting, -1
}

// overtakesFundedInstruction reports whether the rows that findShortage has just found funded would leave an account less than the sum
// of the queued needs that each fit it. From types.Protocol5 on they then wait, so that the closing step settles the older ones first.
func (e *Execution) overtakesFundedInstruction() bool {
	return e.view.Protocol >= types.Protocol5 && slices.ContainsFunc(e.buffers.netDebits, func(debit netDebit) bool {
		if debit.need.clamp() == 0 {
			return false
		}
		account := &e.accounts.resolveAccount(debit.account).accountRecord
		available, need := uint64(e.getAvailable(account)), debit.need
		if account.mayHaveQueue {
			need = need.add(e.instructions.sumNeeds(account, available))
		}
		return e.exceedsOtherNeeds(account, need, available)
	})
}

// openRows opens a copy of draft, which has rows of batch from the outcome at outcomeIndex on.
func (e *Execution) openRows(draft *Instruction, batch *types.Batch, outcomeIndex int) {
	instruction := draft.clone()
	instruction.Legs = slices.Clone(draft.Legs)
	for index := range instruction.Legs {
		instruction.Legs[index].Reference = strings.Clone(instruction.Legs[index].Reference)
	}
	instruction.Reference, instruction.Position = instruction.Legs[0].Reference, e.getPosition(outcomeIndex)
	for _, signer := range batch.Signers {
		instruction.approvalList = e.directory.addApproval(instruction.approvalList, signer, true)
		instruction.hasID = instruction.hasID || len(e.directory.Firms[signer.Firm].Thresholds) > 0
	}
	e.openInstruction(instruction)
}

// reopenRows opens the instructions of the rows of batch that statuses show as waiting, for a Replay. It charges the daily
// sums for the settled rows in between, because they decide whether an instruction is authorized.
func (e *Execution) reopenRows(batch *types.Batch, statuses []types.Status, firstIndex int) error {
	if batch.Kind == types.ActionBatch || !e.directory.IsAuthorized(batch) {
		return fmt.Errorf("the batch at index %d has a waiting row, and is an action or unauthorized", firstIndex)
	}
	unitLength, draft, accounts := getUnitLength(batch), new(Instruction), e.resolveRowAccounts([]*types.Batch{batch}, len(statuses))
	for row := 0; row < len(statuses); row += unitLength {
		unit := rowUnit{batch, row, statuses[row : row+unitLength], accounts[2*row : 2*(row+unitLength)]}
		if transfer := &batch.Transfers[row]; statuses[row] == types.StatusSettled {
			e.addToDailySum(batch.GetRowFirm(row), unit.accounts[1].firm, transfer.Asset, transfer.Amount)
		}
		if statuses[row] != types.StatusWaiting {
			continue
		}
		if slices.ContainsFunc(unit.accounts, func(account *overlayAccount) bool { return !account.isOpen() }) {
			return fmt.Errorf("the waiting row at index %d names an unknown account", firstIndex+row)
		}
		_, reservingRows := unit.readRows(draft)
		markReservedLegs(draft.Legs, reservingRows)
		e.openRows(draft, batch, firstIndex+row)
	}
	return nil
}
