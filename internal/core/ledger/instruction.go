package ledger

import (
	"math"
	"math/bits"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// unreachableAmount is above every balance and every limit.
const unreachableAmount = types.MaxAmount + 1

// addSaturating adds two amounts of at most unreachableAmount, and returns at most that.
func addSaturating(left, right types.Amount) types.Amount {
	return left + min(right, unreachableAmount-left)
}

// leg is a row of an instruction, with its accounts in the overlay.
type leg struct {
	transfer      *types.Transfer
	signer        *types.Signer
	debit, credit *overlayAccount
}

// instruction is what settles all or none: one row, a co-signed group, or a fully approved pending group.
type instruction struct {
	types.Conditions
	legs    []leg
	isGroup bool
	// approvals is set for a pending group, whose legs' signers name only the debited firm.
	approvals []types.Signer
	// sequence is that of the instruction's waiting entry, or newSequence.
	sequence uint64
}

// newSequence follows that of every waiting entry.
const newSequence = math.MaxUint64

// verdict is the result of an attempt to settle an instruction.
type verdict struct {
	status types.Status
	// row is the cause of a failure or of a wait.
	row int
	// neededBalance is, with StatusWaiting, the balance of that row's debit account that justifies a retry.
	neededBalance types.Amount
}

// getRowStatus returns the status of the instruction's row at index.
func (v verdict) getRowStatus(index int) types.Status {
	switch v.status {
	case types.StatusSettled, types.StatusWaiting, types.StatusExpired, types.StatusWithdrawn, types.StatusQueueFull:
		return v.status
	}
	if index != v.row {
		return types.StatusGroupFailed
	}
	return v.status
}

// checkTransfer returns StatusSettled if firm may make the transfer, given the funds, and otherwise the cause.
// isApproved says that the firm's approval threshold has been met already.
func (e *Execution) checkTransfer(transfer *types.Transfer, debit, credit *overlayAccount, firm types.FirmID, isApproved bool) types.Status {
	firms := e.directory.Firms
	switch {
	case !debit.isOpen() || !credit.isOpen():
		return types.StatusUnknownAccount
	case debit.firm != firm:
		return types.StatusNotAccountOwner
	case firms[firm].Status == FirmSuspended || (firms[credit.firm].Status != FirmActive && credit.firm != firm):
		return types.StatusSuspended
	case debit.assetIndex != credit.assetIndex || e.directory.Assets[debit.assetIndex].Asset != transfer.Asset:
		return types.StatusAssetMismatch
	case !isApproved && firms[firm].IsAboveThreshold(transfer.Asset, transfer.Amount):
		return types.StatusApprovalRequired
	}
	return types.StatusSettled
}

// moveAmount books a transfer. Inside a group a balance may wrap around; the supply bounds the final ones, which are exact.
func moveAmount(debit, credit *overlayAccount, amount types.Amount) {
	debit.balance -= amount
	credit.balance += amount
	debit.state, credit.state = overlayModified, overlayModified
}

// settleTransfer is settleInstruction for one row that does not wait, of a firm without debit limits.
func (e *Execution) settleTransfer(transfer *types.Transfer, debit, credit *overlayAccount, firm types.FirmID) types.Status {
	if status := e.checkTransfer(transfer, debit, credit, firm, false); status != types.StatusSettled {
		return status
	}
	if debit.balance < transfer.Amount {
		return types.StatusInsufficientFunds
	}
	moveAmount(debit, credit, transfer.Amount)
	return types.StatusSettled
}

// settleInstruction books all legs and charges the debit limits, or changes nothing.
func (e *Execution) settleInstruction(target *instruction) verdict {
	failure := e.checkLegs(target)
	if failure.status != types.StatusSettled && (target.WaitsForFunds || target.IsNet) {
		return failure
	}
	if blocked, isBlocked := e.findBlockedLeg(target); isBlocked {
		return blocked
	}
	if row, neededBalance := findShortLeg(target.legs[:failure.row], target.IsNet); row >= 0 && target.WaitsForFunds {
		return verdict{types.StatusWaiting, row, neededBalance}
	} else if row >= 0 {
		return verdict{status: types.StatusInsufficientFunds, row: row}
	}
	if failure.status != types.StatusSettled {
		return failure
	}
	for row := range target.legs {
		current := &target.legs[row]
		moveAmount(current.debit, current.credit, current.transfer.Amount)
		if e.hasDebitLimits(current.signer.Firm) {
			e.chargeLimits(target, row)
		}
	}
	return verdict{status: types.StatusSettled}
}

// checkLegs returns the first failure other than a lack of funds, or StatusSettled with the number of legs as its row.
func (e *Execution) checkLegs(target *instruction) verdict {
	for row := range target.legs {
		current := &target.legs[row]
		status := e.checkTransfer(current.transfer, current.debit, current.credit, current.signer.Firm, target.approvals != nil)
		if status != types.StatusSettled {
			return verdict{status: status, row: row}
		}
		if e.hasDebitLimits(current.signer.Firm) && e.exceedsLimit(target, row) {
			return verdict{status: types.StatusDebitLimitExceeded, row: row}
		}
	}
	return verdict{status: types.StatusSettled, row: len(target.legs)}
}

// findBlockedLeg finds the first leg of a waiting instruction that would overtake an older entry of its debit account.
func (e *Execution) findBlockedLeg(target *instruction) (blocked verdict, isBlocked bool) {
	if !target.WaitsForFunds {
		return verdict{}, false
	}
	for row, current := range target.legs {
		head := e.findQueueHead(current.debit)
		if head.entry == nil || head.sequence >= target.sequence || (target.IsNet && getNetDebit(target.legs, current.debit) == 0) {
			continue
		}
		if blocked = (verdict{status: types.StatusWaiting, row: row}); len(target.legs) == 1 {
			blocked.neededBalance = current.transfer.Amount
		}
		return blocked, true
	}
	return verdict{}, false
}

// findShortLeg returns the first leg whose debit account lacks funds, and the balance that would suffice, or -1.
func findShortLeg(legs []leg, isNet bool) (row int, neededBalance types.Amount) {
	if isNet {
		for row, current := range legs {
			if neededBalance = getNetDebit(legs, current.debit); neededBalance > current.debit.balance {
				return row, neededBalance
			}
		}
		return -1, 0
	}
	var shortfall types.Amount
	for ; row < len(legs); row++ {
		current := &legs[row]
		if current.debit.balance < current.transfer.Amount {
			shortfall = current.transfer.Amount - current.debit.balance
			break
		}
		moveAmount(current.debit, current.credit, current.transfer.Amount)
	}
	for _, booked := range legs[:row] {
		moveAmount(booked.credit, booked.debit, booked.transfer.Amount)
	}
	if shortfall == 0 {
		return -1, 0
	}
	return row, addSaturating(legs[row].debit.balance, shortfall)
}

// getNetDebit returns by how much legs lower the balance of account, from 0 to unreachableAmount.
func getNetDebit(legs []leg, account *overlayAccount) types.Amount {
	// The sum of 16 amounts needs more than 64 bits.
	var high int64
	var low, carry uint64
	for _, current := range legs {
		if current.debit == account {
			low, carry = bits.Add64(low, uint64(current.transfer.Amount), 0)
			high += int64(carry)
		}
		if current.credit == account {
			low, carry = bits.Sub64(low, uint64(current.transfer.Amount), 0)
			high -= int64(carry)
		}
	}
	switch {
	case high < 0:
		return 0
	case high > 0:
		return unreachableAmount
	}
	return min(types.Amount(low), unreachableAmount)
}

// settleRows settles or queues count rows of batch from row first, as one instruction, and sets their statuses.
// accounts and statuses are those of the whole batch, whose first outcome has outcomeIndex.
func (e *Execution) settleRows(batch *types.Batch, first, count int, accounts []*overlayAccount, statuses []types.Status, outcomeIndex int) {
	target := instruction{Conditions: batch.Conditions, legs: e.legs[:count], isGroup: batch.Kind == types.GroupBatch, sequence: newSequence}
	for offset := range count {
		row := first + offset
		target.legs[offset] = leg{&batch.Transfers[row], batch.GetRowSigner(row), accounts[2*row], accounts[2*row+1]}
	}
	result := e.settleInstruction(&target)
	if result.status == types.StatusWaiting {
		if result = e.waiting.checkCapacity(&target, result); result.status == types.StatusWaiting {
			e.queueEntry(e.waiting.newEntry(&target, e.getPosition(outcomeIndex+first)), result)
		}
	}
	for offset := range count {
		statuses[first+offset] = result.getRowStatus(offset)
	}
}

// resolveLegs returns the legs of rows. They are valid until the next use of the overlay or of e.legs.
func (e *Execution) resolveLegs(rows []WaitingRow) []leg {
	e.accounts.reserveAccounts(2 * len(rows))
	for index := range rows {
		row := &rows[index]
		e.legs[index] = leg{&row.Transfer, &row.Signer, e.accounts.resolveAccount(row.Debit), e.accounts.resolveAccount(row.Credit)}
	}
	return e.legs[:len(rows)]
}
