package ledger

import (
	"cmp"
	"iter"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// InstructionKind says what opened an instruction.
type InstructionKind uint8

// The instruction kinds.
const (
	// RowInstruction is a waiting row of a transfer batch, and GroupInstruction a waiting group batch.
	RowInstruction InstructionKind = iota + 1
	GroupInstruction
	// PostedGroupInstruction is an action.PostGroup. Unlike the other kinds it never waits for funds: its last approval settles it.
	PostedGroupInstruction
	// PostInstruction is an action.PostInstruction without a trade id, and TradeInstruction one with a trade id.
	PostInstruction
	TradeInstruction
	// CycleInstruction is an action.PostCycle.
	CycleInstruction
)

// String returns the kind's name.
func (k InstructionKind) String() string {
	return [...]string{"", "row", "group", "posted_group", "post", "trade", "cycle"}[k]
}

// IsPost reports whether an action opens instructions of this kind.
func (k InstructionKind) IsPost() bool { return k >= PostedGroupInstruction }

// Leg is one movement of an instruction.
type Leg struct {
	types.Transfer
	// Kind is types.TransferOutcome or, in a cycle, types.DebitOutcome or types.CreditOutcome.
	Kind types.OutcomeKind
	// Firm owns the leg's reference. DebitFirm and CreditFirm own the accounts; in a cycle both own the leg's one account.
	Firm, DebitFirm, CreditFirm types.FirmID
	// IsReserved says that the debit account holds the amount while the instruction is open.
	IsReserved bool
}

// HasDebit reports whether Debit names an account.
func (l *Leg) HasDebit() bool { return l.Kind != types.CreditOutcome }

// HasCredit reports whether Credit names an account.
func (l *Leg) HasCredit() bool { return l.Kind != types.DebitOutcome }

// GetPositionAccount returns the one account of a leg of a cycle.
func (l *Leg) GetPositionAccount() types.AccountID {
	if l.HasDebit() {
		return l.Debit
	}
	return l.Credit
}

// getPayee returns the firm that the debit benefits. For a cycle it is the id that no firm has.
func (l *Leg) getPayee() types.FirmID {
	if !l.HasCredit() {
		return maxFirms
	}
	return l.CreditFirm
}

func (l *Leg) getRow() action.GroupRow {
	return action.GroupRow{Debit: l.Debit, Credit: l.Credit, Amount: l.Amount, Asset: l.Asset}
}

// TradeSide is the counterparty's part of a matched trade.
type TradeSide struct {
	// Reference is that of its post, or empty if the counterparty has affirmed the trade, which ended that post.
	Reference string
	Deadline  types.Time

	// id is that of its post, which also finds the trade, or zero. tradeID is the counterparty's spelling.
	id          action.GroupID
	tradeID     string
	payloadHash types.Hash
}

// Instruction is a list of legs that settles all or none, once every debit is authorized and funded, before its deadline.
// It is immutable once an InstructionSet has it.
type Instruction struct {
	Kind InstructionKind
	// Firm has posted the instruction with Reference, or has signed its first row.
	Firm      types.FirmID
	Reference string
	// Position is that of the first outcome. It is zero for a group that was posted before types.Protocol4.
	Position types.Position
	Legs     []Leg
	// Deadline is the posted one; see GetEffectiveDeadline.
	Deadline types.Time
	// TradeID and Counterparty are set in a trade, and Match once the counterparty has joined it.
	TradeID      string
	Counterparty types.FirmID
	Match        *TradeSide
	approvalList
	// EndStatus is 0 while the instruction is open. Then End is the position of the outcome of its first leg.
	EndStatus types.Status
	End       types.Position

	// sequence is the age, and the key in the instructionTable. It is 0 until the instruction is opened.
	sequence uint64
	// payloadHash is that of the post of a trade.
	payloadHash types.Hash
	// id is the result of GetID if hasID, once the set has the instruction.
	id    action.GroupID
	hasID bool
	queue queuePosition
	// hash is zero until getHash computes it.
	hash types.Hash
}

// queuePosition says for which account's funds an authorized instruction waits.
type queuePosition struct {
	isQueued bool
	// leg debits that account.
	leg uint16
	// need is an available balance of the account below which the instruction is certainly unfunded.
	need uint64
}

// clone returns a copy that shares its slices with the original.
func (i *Instruction) clone() *Instruction {
	cloned := *i
	cloned.hash = types.Hash{}
	return &cloned
}

// IsOpen reports whether the instruction has not ended.
func (i *Instruction) IsOpen() bool { return i.EndStatus == 0 }

// GetID returns the id that an action.ApproveGroup names.
func (i *Instruction) GetID() action.GroupID {
	if i.id != (action.GroupID{}) {
		return i.id
	}
	return action.GetInstructionID(i.Firm, i.Reference, i.listRows(), i.Deadline, i.TradeID)
}

// HasID reports whether GetID finds the instruction. It does not for rows that cannot need an approval, because no debited
// firm had a threshold when they were opened. That saves most waiting rows an index entry.
func (i *Instruction) HasID() bool { return i.hasID }

// GetEffectiveDeadline returns the block time at which the instruction expires: the earlier deadline of its sides.
func (i *Instruction) GetEffectiveDeadline() types.Time {
	if i.Match != nil {
		return min(i.Deadline, i.Match.Deadline)
	}
	return i.Deadline
}

// HasParty reports whether firm has submitted the instruction or owns one of its accounts.
func (i *Instruction) HasParty(firm types.FirmID) bool {
	return i.Firm == firm || slices.ContainsFunc(i.Legs, func(leg Leg) bool { return leg.DebitFirm == firm || leg.CreditFirm == firm })
}

// IsAllegedAgainst reports whether the instruction is an open trade that firm, its counterparty, has not matched.
func (i *Instruction) IsAllegedAgainst(firm types.FirmID) bool {
	return i.isUnmatched() && i.Counterparty == firm
}

func (i *Instruction) isUnmatched() bool {
	return i.Kind == TradeInstruction && i.Match == nil && i.IsOpen()
}

// needsSignature reports whether leg needs a key of its DebitFirm. A mandate covers the other debits of a cycle.
func (i *Instruction) needsSignature(leg *Leg) bool {
	return leg.HasDebit() && (i.Kind != CycleInstruction || leg.DebitFirm == i.Firm)
}

// isApprover reports whether the instruction records approvals by firm.
func (i *Instruction) isApprover(firm types.FirmID) bool {
	if i.Kind == CycleInstruction {
		return firm == i.Firm
	}
	return slices.ContainsFunc(i.Legs, func(leg Leg) bool { return leg.DebitFirm == firm })
}

// appendParties appends the distinct firms of which HasParty holds.
func (i *Instruction) appendParties(firms []types.FirmID) []types.FirmID {
	firms = append(firms, i.Firm)
	for index := range i.Legs {
		firms = append(firms, i.Legs[index].DebitFirm, i.Legs[index].CreditFirm)
	}
	slices.Sort(firms)
	return slices.Compact(firms)
}

// appendExpiryFirms appends the distinct firms from whose budget the instruction can expire. No firm's backlog holds another's funds.
func (i *Instruction) appendExpiryFirms(firms []types.FirmID) []types.FirmID {
	firms = append(firms, i.Firm)
	for index := range i.Legs {
		if leg := &i.Legs[index]; leg.IsReserved && !slices.Contains(firms, leg.DebitFirm) {
			firms = append(firms, leg.DebitFirm)
		}
	}
	return firms
}

func (i *Instruction) listRows() []action.GroupRow {
	rows := make([]action.GroupRow, len(i.Legs))
	for index := range i.Legs {
		rows[index] = i.Legs[index].getRow()
	}
	return rows
}

func (i *Instruction) listTransfers() []types.Transfer {
	return listRowTransfers(i.listRows(), i.Reference)
}

// listSortedRows returns the terms by which two posts are compared.
func (i *Instruction) listSortedRows() []action.GroupRow {
	return sortRows(i.listRows())
}

func sortRows(rows []action.GroupRow) []action.GroupRow {
	slices.SortFunc(rows, func(left, right action.GroupRow) int {
		return cmp.Or(cmp.Compare(left.Debit, right.Debit), cmp.Compare(left.Credit, right.Credit), cmp.Compare(left.Amount, right.Amount))
	})
	return rows
}

// heldReference is a reference that ends with an instruction.
type heldReference struct {
	firm      types.FirmID
	reference string
	// offset is the distance of the outcome that ends it from that of the first leg. Past the legs it is a types.ReferenceOutcome with payloadHash.
	offset      int
	payloadHash *types.Hash
}

// getReferences iterates over the references in the order of their offsets.
func (i *Instruction) getReferences() iter.Seq[heldReference] {
	return func(yield func(heldReference) bool) {
		for index := 0; index < len(i.Legs) && (index == 0 || !i.Kind.IsPost()); index++ {
			if !yield(heldReference{firm: i.Legs[index].Firm, reference: i.Legs[index].Reference, offset: index}) {
				return
			}
		}
		// The trade reference of a superseded side has passed to the affirmed one.
		if i.Kind != TradeInstruction || i.EndStatus == types.StatusSuperseded {
			return
		}
		references := []heldReference{{firm: i.Firm, reference: types.GetTradeReference(i.Counterparty, i.TradeID), payloadHash: &i.payloadHash}}
		if side := i.Match; side != nil {
			if side.Reference != "" {
				references = append(references, heldReference{firm: i.Counterparty, reference: side.Reference, payloadHash: &side.payloadHash})
			}
			references = append(references, heldReference{firm: i.Counterparty, reference: types.GetTradeReference(i.Firm, side.tradeID), payloadHash: &side.payloadHash})
		}
		for index, held := range references {
			if held.offset = len(i.Legs) + index; !yield(held) {
				return
			}
		}
	}
}

// FindEnd returns the position of the outcome that has ended the firm's reference, or zero if the instruction is open or lacks it.
func (i *Instruction) FindEnd(firm types.FirmID, reference string) types.Position {
	if offset, isHeld := i.findReference(firm, reference); isHeld && i.End.Height != 0 {
		return types.Position{Height: i.End.Height, Index: i.End.Index + uint32(offset)}
	}
	return types.Position{}
}

func (i *Instruction) findReference(firm types.FirmID, reference string) (offset int, isHeld bool) {
	for held := range i.getReferences() {
		if held.firm == firm && held.reference == reference {
			return held.offset, true
		}
	}
	return 0, false
}
