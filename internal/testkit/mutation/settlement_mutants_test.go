package mutation

const (
	settlementLoad = "./internal/testkit/settlementload"

	approvalsFile          = "internal/core/ledger/approvals.go"
	closingFile            = "internal/core/ledger/closing.go"
	offsettingFile         = "internal/core/ledger/offsetting.go"
	instructionRulesFile   = "internal/core/ledger/instruction_rules.go"
	instructionActionsFile = "internal/core/ledger/instruction_actions.go"
)

// The independent model alone must catch each of settlementMutants.
var settlementMutants = []mutant{
	{"release ignores the horizon", settlementLoad, []patch{{closingFile, "GetEffectiveDeadline() <= r.horizon", "GetEffectiveDeadline() <= r.blockTime"}}},
	{"release takes the newest first", settlementLoad, []patch{{closingFile, "h[left].sequence < h[right].sequence", "h[left].sequence > h[right].sequence"}}},
	{"offsetting never runs", settlementLoad, []patch{{closingFile, "step.offsetInstructions()", ""}}},
	{"offset set exceeds a daily threshold", settlementLoad, []patch{{offsettingFile, "instruction, &sums)) > 0", "instruction, &sums)) < 0"}}},
	{"unmatched side is authorized", settlementLoad, []patch{{instructionRulesFile, "if instruction.isUnmatched() &&", "if false &&"}}},
	{"revoked key still approves", settlementLoad, []patch{{approvalsFile, "signer.Firm == firm && d.isApprovalValid(list, signer)", "signer.Firm == firm"}}},
	{"restored key revives its approvals", settlementLoad, []patch{{approvalsFile, "grant.generation > list.keyGeneration &&", "false &&"}}},
	{"new mandate revives a cycle", settlementLoad, []patch{{"internal/core/ledger/mandate.go", "(cycle.sequence != 0 &&", "(false &&"}}},
	{"cycle uses up no cap", settlementLoad, []patch{{instructionRulesFile, "e.chargeMandate(leg.DebitFirm, instruction.Firm, leg.Debit, leg.Amount)", ""}}},
	{"sides match whatever their legs", settlementLoad, []patch{{instructionActionsFile, " && slices.Equal(other.listSortedRows(), side.listSortedRows())", ""}}},
	{"affirmation leaves the own side open", settlementLoad, []patch{{instructionActionsFile, "e.endInstruction(own, types.StatusSuperseded)", ""}}},
	{"mirrored post is accepted", settlementLoad, []patch{{instructionActionsFile, "if id != nil {", "if false {"}}},
	{"trade id keeps its leading zeros", settlementLoad, []patch{{"types/trade.go", "tradeID = trimmed", "_ = trimmed"}}},
}
