package verify

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// WriteText writes the verdict for a human reader.
func (v Verdict) WriteText(writer io.Writer) error {
	report := textReport{table: tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0), totalPower: v.TotalPower}
	report.addLine("Verdict:\t%s", v.Result)
	if v.Basis != nil {
		report.addLine("Rests on:\t%s", v.Basis)
	}
	if v.Class != "" {
		report.addLine("Class:\t%s", v.Class)
	}
	if v.Height != 0 {
		report.addLine("Height:\t%d", v.Height)
	}
	if v.IsFork {
		report.addLine("Fork:\tproven; a quorum signed each of the two statements")
	}
	if v.Reason != "" {
		report.addLine("Reason:\t%s", v.Reason)
	}
	if v.Block != nil {
		report.addBlock(v.Block)
	}
	if v.Outcome != nil {
		report.addOutcome(v.Outcome)
	}
	if v.Account != nil {
		report.addAccount(v.Account)
	}
	if v.DoublePayment != nil {
		report.addLine("Double payment:\t%s", v.DoublePayment.describeReference())
		for index, payment := range v.DoublePayment.Payments {
			report.addLine("Payment %d:\t%s", index+1, payment.describe())
		}
	}
	if v.FurtherProof != nil {
		report.addLine("Further proof:\t%s", v.FurtherProof)
	}
	for index, statement := range v.Statements {
		report.addStatement(index+1, statement)
	}
	if len(v.Culprits) > 0 {
		report.addLine("Culprits:\t%d validators signed both statements, with %s", len(v.Culprits), report.formatShare(v.CulpritPower))
		report.addCulprits(v.Culprits)
	}
	if report.err != nil {
		return report.err
	}
	return report.table.Flush()
}

// textReport aligns lines at their tabs and keeps the first write error.
type textReport struct {
	table      *tabwriter.Writer
	totalPower types.Power
	err        error
}

func (r *textReport) addLine(format string, arguments ...any) {
	if r.err == nil {
		_, r.err = fmt.Fprintf(r.table, format+"\n", arguments...)
	}
}

func (r *textReport) formatShare(power types.Power) string {
	return fmt.Sprintf("power %d of %d (%.1f%%)", power, r.totalPower, 100*float64(power)/float64(max(r.totalPower, 1)))
}

func formatTime(blockTime types.Time) string { return blockTime.ToTime().Format(time.RFC3339Nano) }

func (r *textReport) addBlock(block *VerifiedBlock) {
	r.addLine("Block:\t%s at %s", block.Hash, formatTime(block.Time))
	r.addLine("Committed by:\t%s", r.formatShare(block.CommitPower))
	if block.ConfirmPower > 0 {
		r.addLine("Confirmed by:\t%s", r.formatShare(block.ConfirmPower))
	} else if block.SuccessorHeight > 0 {
		r.addLine("Confirmed by:\tthe quorum that committed height %d", block.SuccessorHeight)
	}
}

func (r *textReport) addFirm(name string, id types.FirmID) {
	if name != "" {
		r.addLine("Firm:\t%s (number %d)", name, id)
	} else {
		r.addLine("Firm:\tnumber %d", id)
	}
}

func (r *textReport) addAccount(account *VerifiedAccount) {
	r.addLine("Account:\t%d", account.ID)
	r.addFirm(account.FirmName, account.Firm)
	r.addLine("Balance:\t%s %s", account.Asset.FormatAmount(account.Balance), account.Asset.GetCode())
	if account.IsClosed {
		r.addLine("State:\tclosed")
	}
}

// statusRemarks explain the statuses that are neither a payment nor a failure.
var statusRemarks = map[types.Status]string{
	types.StatusApplied:   " (an action, not a payment; any amount that it moved has a receipt of its own)",
	types.StatusPending:   " (no money moved; the group's rows have receipts of their own once it ends)",
	types.StatusApproved:  " (no money moved; the group's rows have receipts of their own once it ends)",
	types.StatusWithdrawn: " (no money moved)",
	types.StatusExpired:   " (no money moved)",
}

func (r *textReport) addOutcome(outcome *VerifiedOutcome) {
	r.addLine("Index:\t%d", outcome.Index)
	r.addLine("Status:\t%s%s", outcome.Status, statusRemarks[outcome.Status])
	r.addFirm(outcome.FirmName, outcome.Firm)
	r.addLine("Reference:\t%q", outcome.GetReference())
	if outcome.Kind == types.ActionOutcome {
		r.addLine("Action:\tSHA-256 %s", outcome.Action.Hash)
	} else {
		label, description := describeMovement(outcome.Kind, &outcome.Transfer)
		r.addLine("%s:\t%s", label, description)
	}
	if outcome.GroupSize > 0 {
		r.addLine("Group:\trow %d of %d", int(outcome.GroupIndex)+1, outcome.GroupSize)
	}
}

// describeMovement returns the name of kind, which is not an action, and the amount with its accounts.
func describeMovement(kind types.OutcomeKind, transfer *types.Transfer) (label, description string) {
	amount := transfer.Asset.FormatAmount(transfer.Amount) + " " + transfer.Asset.GetCode()
	switch kind {
	case types.CreditOutcome:
		return "Credit", fmt.Sprintf("%s to account %d", amount, transfer.Credit)
	case types.DebitOutcome:
		return "Debit", fmt.Sprintf("%s from account %d", amount, transfer.Debit)
	default:
		return "Transfer", fmt.Sprintf("%s from account %d to account %d", amount, transfer.Debit, transfer.Credit)
	}
}

func (d *DoublePayment) describeReference() string {
	return fmt.Sprintf("reference %q of %s", d.Reference, cmp.Or(d.FirmName, fmt.Sprintf("firm number %d", d.Firm)))
}

func (p *Payment) describe() string {
	_, description := describeMovement(p.Kind, &p.Transfer)
	return fmt.Sprintf("%s, at height %d, index %d", description, p.Height, p.Index)
}

func (r *textReport) addStatement(number int, statement types.SignedStatement) {
	r.addLine("Statement %d:\t%s of height %d, round %d, parent time %s, with %d signers", number, statement.Type,
		statement.Height, statement.Round, formatTime(statement.ParentTime), statement.Signers.GetCount())
	r.addLine("\tcontext %s", statement.ContextHash)
	r.addLine("\tvalue   %s", statement.ValueHash)
}

func (r *textReport) addCulprits(culprits []Culprit) {
	powerByFirm := map[string]types.Power{}
	r.addLine("\nValidator\tFirm\tShare")
	for _, culprit := range culprits {
		firm := culprit.Firm
		if firm == "" {
			firm = culprit.ClaimedFirm + " (not attested)"
		}
		powerByFirm[firm] += culprit.Power
		r.addLine("%s\t%s\t%s", culprit.Validator, firm, r.formatShare(culprit.Power))
	}
	r.addLine("\nFirm\tShare")
	for _, firm := range slices.Sorted(maps.Keys(powerByFirm)) {
		r.addLine("%s\t%s", firm, r.formatShare(powerByFirm[firm]))
	}
}
