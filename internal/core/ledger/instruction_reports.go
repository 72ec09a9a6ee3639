package ledger

import (
	"iter"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// InstructionStage says what an instruction waits for.
type InstructionStage uint8

// The stages.
const (
	// StageUnmatched is that of a trade side until the counterparty posts equal legs or affirms it.
	StageUnmatched InstructionStage = iota + 1
	// StageUnapproved lacks a key of a debited firm. An action.PostGroup stays in it until it ends.
	StageUnapproved
	// StageQueued is authorized, and waits for funds.
	StageQueued
	StageEnded
)

// String returns the stage's name.
func (s InstructionStage) String() string {
	return [...]string{"", "unmatched", "unapproved", "queued", "ended"}[s]
}

// Shortfall is the amount by which an account's available balance is below the net debit of an instruction, at most types.MaxAmount.
type Shortfall struct {
	Account types.AccountID
	Firm    types.FirmID
	Asset   types.Asset
	Amount  types.Amount
	// IsMandated says that the instruction is a cycle, and that its house could debit the position from the account now.
	IsMandated bool
}

// InstructionReport is an instruction with what it waits for in one committed state.
type InstructionReport struct {
	*Instruction
	Stage InstructionStage
	// MissingFirms have yet to match or approve it.
	MissingFirms []types.FirmID
	// Shortfalls is set in every stage but StageEnded.
	Shortfalls []Shortfall
	// OtherSide is, in StageUnmatched, the counterparty's open side of the same trade, or nil. DifferingField then names the first
	// difference of their legs: leg_count, asset, debit_account, credit_account or amount. It is deadline if the legs are equal.
	OtherSide      *Instruction
	DifferingField string
}

// InstructionQuery selects a page of instructions, oldest first.
type InstructionQuery struct {
	// Party selects those of which Instruction.HasParty holds, or all if it is nil.
	Party *types.FirmID
	// Cursor is 0, or the result of the previous page on any node.
	Cursor uint64
	// Limit bounds the instructions of a page, which can also end earlier, and then be empty.
	Limit         int
	IncludesEnded bool
	// IsSelected may be nil.
	IsSelected func(*Instruction) bool
}

// These bound the time for which one page delays a commit.
const (
	maxPageScanCount = 16_384
	maxPageLegCount  = 16_384
)

// FindInstruction returns the report of the instruction that holds the firm's reference, or nil. parentTime is that of the last block.
func (l *Ledger) FindInstruction(firm types.FirmID, reference string, parentTime types.Time) *InstructionReport {
	if group := l.directory.findGroupByReference(firm, reference); group != nil {
		return l.newReport(l.convertGroup(group, parentTime), parentTime)
	}
	return l.newReport(l.instructions.findByReference(firm, reference), parentTime)
}

// FindInstructionByID is FindInstruction for an id; see Instruction.HasID.
func (l *Ledger) FindInstructionByID(id action.GroupID, parentTime types.Time) *InstructionReport {
	if groups, index := l.directory.findGroup(id); index >= 0 {
		return l.newReport(l.convertGroup(groups[index], parentTime), parentTime)
	}
	return l.newReport(l.instructions.findByID(id), parentTime)
}

// ListInstructions returns a page, and the cursor of the next one or 0.
func (l *Ledger) ListInstructions(query InstructionQuery, parentTime types.Time) (reports []*InstructionReport, nextCursor uint64) {
	scanCount, legCount := 0, 0
	for instruction := range l.getInstructionsFrom(query.Party, query.Cursor, parentTime) {
		if scanCount++; len(reports) >= max(query.Limit, 1) || scanCount > maxPageScanCount || legCount >= maxPageLegCount {
			return reports, instruction.sequence
		}
		if (query.IncludesEnded || instruction.IsOpen()) && (query.Party == nil || instruction.HasParty(*query.Party)) &&
			(query.IsSelected == nil || query.IsSelected(instruction)) {
			reports, legCount = append(reports, l.newReport(instruction, parentTime)), legCount+len(instruction.Legs)
		}
	}
	return reports, 0
}

// getInstructionsFrom iterates over the groups from before types.Protocol4, and then over the instructions of party, or all if it is nil.
func (l *Ledger) getInstructionsFrom(party *types.FirmID, first uint64, parentTime types.Time) iter.Seq[*Instruction] {
	return func(yield func(*Instruction) bool) {
		for firm := first / MaxFirmGroups; firm < uint64(len(l.directory.Firms)); firm++ {
			for index, group := range l.directory.Firms[firm].Groups {
				if sequence := firm*MaxFirmGroups + uint64(index); sequence >= first {
					converted := l.convertGroup(group, parentTime)
					if converted.sequence = sequence; !yield(converted) {
						return
					}
				}
			}
		}
		if party == nil {
			l.instructions.table.getInstructionsFrom(first)(yield)
			return
		}
		for entry := range getFirmEntries(l.instructions.parties, getFirmKey(*party, 0, min(first, sequenceMask))) {
			if instruction := l.instructions.table.findInstruction(entry.key.getSequence()); instruction != nil && !yield(instruction) {
				return
			}
		}
	}
}

// convertGroup describes group as an instruction. Its End is zero while no outcome shows its expiry.
func (l *Ledger) convertGroup(group *PendingGroup, parentTime types.Time) *Instruction {
	poster, state := group.ID.GetPoster(), group.GetState(parentTime)
	instruction := &Instruction{Kind: PostedGroupInstruction, Firm: poster, Reference: group.Reference, Deadline: group.Deadline, approvalList: group.approvalList, End: group.End, hasID: true}
	instruction.EndStatus = [...]types.Status{GroupSettled: types.StatusSettled, GroupWithdrawn: types.StatusWithdrawn, GroupExpired: types.StatusExpired}[state]
	if state == GroupSettled || state == GroupWithdrawn {
		instruction.End.Index++
	}
	for _, transfer := range group.getTransfers() {
		debit, _ := l.GetAccount(transfer.Debit)
		credit, _ := l.GetAccount(transfer.Credit)
		instruction.Legs = append(instruction.Legs, Leg{Transfer: transfer, Kind: types.TransferOutcome, Firm: poster, DebitFirm: debit.Firm, CreditFirm: credit.Firm})
	}
	return instruction
}

// newReport returns nil for nil.
func (l *Ledger) newReport(instruction *Instruction, parentTime types.Time) *InstructionReport {
	if instruction == nil {
		return nil
	}
	report := &InstructionReport{Instruction: instruction, Stage: StageUnapproved}
	switch {
	case !instruction.IsOpen():
		report.Stage = StageEnded
		return report
	case instruction.queue.isQueued:
		report.Stage = StageQueued
	case instruction.isUnmatched():
		report.Stage = StageUnmatched
		if report.OtherSide = l.instructions.findUnmatchedSide(l.directory.Protocol, instruction.Counterparty, instruction.Firm, instruction.TradeID); report.OtherSide != nil {
			report.DifferingField = findDifferingField(instruction.listSortedRows(), report.OtherSide.listSortedRows())
		}
	}
	if report.MissingFirms = l.directory.listMissingFirms(instruction, new(dailySums)); report.MissingFirms == nil && report.Stage == StageUnapproved {
		// It fits a threshold that has changed since, but is not queued. A further approval decides that again.
		report.MissingFirms = slices.DeleteFunc(instruction.appendParties(nil), func(firm types.FirmID) bool {
			return !instruction.isApprover(firm) || l.directory.countApprovals(instruction.approvalList, firm) >= 2
		})
	}
	isMandated := l.listMandatedAccounts(instruction, parentTime)
	for _, debit := range instruction.appendNetDebits(nil) {
		account, _ := l.GetAccount(debit.account)
		if amount := debit.need.add(toWideAmount(account.GetAvailable()).negate()).clamp(); amount > 0 {
			report.Shortfalls = append(report.Shortfalls, Shortfall{account.ID, account.Firm, account.Asset, types.Amount(min(amount, uint64(types.MaxAmount))), isMandated[account.ID]})
		}
	}
	return report
}

// listMandatedAccounts returns the accounts whose debit by cycle a mandate covers after the block with parentTime. It is nil for another kind.
func (l *Ledger) listMandatedAccounts(cycle *Instruction, parentTime types.Time) map[types.AccountID]bool {
	if cycle.Kind != CycleInstruction || l.directory.Firms[cycle.Firm].Status != FirmActive {
		return nil
	}
	isMandated := map[types.AccountID]bool{}
	for index := range cycle.Legs {
		if leg := &cycle.Legs[index]; leg.HasDebit() {
			isMandated[leg.Debit] = l.directory.checkMandate(cycle, leg, parentTime, uint64(parentTime)/millisecondsPerDay) == types.StatusSettled
		}
	}
	return isMandated
}

// findDifferingField compares the first leg that only one side has with the other side's most similar one.
func findDifferingField(left, right []action.GroupRow) string {
	if len(left) != len(right) {
		return "leg_count"
	}
	left = slices.DeleteFunc(left, func(row action.GroupRow) bool {
		index := slices.Index(right, row)
		if index >= 0 {
			right = slices.Delete(right, index, index+1)
		}
		return index >= 0
	})
	if len(left) == 0 {
		return "deadline"
	}
	fields, equalCount := [...]string{"asset", "debit_account", "credit_account", "amount"}, 0
	for _, row := range right {
		isEqual := []bool{row.Asset == left[0].Asset, row.Debit == left[0].Debit, row.Credit == left[0].Credit, false}
		equalCount = max(equalCount, slices.Index(isEqual, false))
	}
	return fields[equalCount]
}
