package verify

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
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

func describeFirm(name string, id types.FirmID) string {
	if name == "" {
		return fmt.Sprintf("number %d", id)
	}
	return fmt.Sprintf("%s (number %d)", name, id)
}

func describeAmount(amount types.Amount, asset types.Asset) string {
	return asset.FormatAmount(amount) + " " + asset.GetCode()
}

func (r *textReport) addAccount(account *VerifiedAccount) {
	r.addLine("Account:\t%d", account.ID)
	r.addLine("Firm:\t%s", describeFirm(account.FirmName, account.Firm))
	r.addLine("Balance:\t%s", describeAmount(account.Balance, account.Asset))
	if account.Reserved > 0 {
		r.addLine("Reserved:\t%s", describeAmount(account.Reserved, account.Asset))
		r.addLine("Available:\t%s", describeAmount(account.GetAvailable(), account.Asset))
	}
	if account.IsClosed {
		r.addLine("State:\tclosed")
	}
}

// statusRemarks explain the statuses that are neither a payment nor a failure.
var statusRemarks = map[types.Status]string{
	types.StatusApplied:    " (an action, not a payment; any amount that it moved has a receipt of its own)",
	types.StatusPending:    " (no money moved; the instruction's legs have receipts of their own once it ends)",
	types.StatusApproved:   " (no money moved; the instruction's legs have receipts of their own once it ends)",
	types.StatusWaiting:    " (NOT settled: no money moved; the row has another receipt once it settles or ends unpaid)",
	types.StatusQueueFull:  " (no money moved; the reference stays unused, so another attempt can settle)",
	types.StatusSuperseded: " (these terms moved no money; the trade reference shows whether the counterparty's terms settled)",
	types.StatusWithdrawn:  " (no money moved)",
	types.StatusExpired:    " (no money moved)",
}

func (r *textReport) addOutcome(outcome *VerifiedOutcome) {
	r.addLine("Index:\t%d", outcome.Index)
	r.addLine("Status:\t%s%s", outcome.Status, statusRemarks[outcome.Status])
	r.addLine("Firm:\t%s", describeFirm(outcome.FirmName, outcome.Firm))
	r.addLine("Reference:\t%q", outcome.GetReference())
	if outcome.Kind.HasAction() {
		r.addLine("Action:\tSHA-256 %s", outcome.Action.Hash)
	} else {
		label, description := describeMovement(outcome.Kind, &outcome.Transfer)
		r.addLine("%s:\t%s", label, description)
		r.addOptions(outcome)
	}
	switch {
	case outcome.GroupSize == 0:
	case outcome.Kind == types.ReferenceOutcome:
		r.addLine("Trade:\tthe amounts are in the receipts of its %d legs, from index %d", outcome.GroupSize, int64(outcome.Index)-int64(outcome.GroupIndex))
	case outcome.Kind == types.CreditOutcome || outcome.Kind == types.DebitOutcome:
		r.addLine("Cycle:\tposition %d of %d", int(outcome.GroupIndex)+1, outcome.GroupSize)
	default:
		r.addLine("Group:\trow %d of %d", int(outcome.GroupIndex)+1, outcome.GroupSize)
	}
}

func (r *textReport) addOptions(outcome *VerifiedOutcome) {
	fields := outcome.Transfer.Options.GetFields()
	if fields.CreditFirm != nil {
		r.addLine("Required payee:\t%s", describeFirm(outcome.CreditFirmName, *fields.CreditFirm))
	}
	if fields.Deadline != 0 {
		r.addLine("Deadline:\t%s", formatTime(fields.Deadline))
	}
	var flagNames []string
	for name, isSet := range map[string]bool{"net": fields.IsNet, "reserve": fields.Reserves, "wait": fields.CanWait} {
		if isSet {
			flagNames = append(flagNames, name)
		}
	}
	if slices.Sort(flagNames); len(flagNames) > 0 {
		r.addLine("Options:\t%s", strings.Join(flagNames, ", "))
	}
	if fields.TradeID != "" {
		r.addLine("Trade id:\t%q", fields.TradeID)
	}
	if fields.EndToEndID != "" {
		r.addLine("End-to-end id:\t%q", fields.EndToEndID)
	}
	if !fields.MessageHash.IsZero() {
		r.addLine("Message hash:\t%s", fields.MessageHash)
	}
}

// describeMovement returns the name of kind, which is not an action, and the amount with its accounts.
func describeMovement(kind types.OutcomeKind, transfer *types.Transfer) (label, description string) {
	amount := describeAmount(transfer.Amount, transfer.Asset)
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
	description := "a trade"
	if p.Kind != types.ReferenceOutcome {
		_, description = describeMovement(p.Kind, &p.Transfer)
	}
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
