package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/payment"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var instructionKinds = []string{client.KindRow, client.KindGroup, client.KindPostedGroup, client.KindPost, client.KindTrade, client.KindCycle}

// instructionReport is an instruction in JSON output.
type instructionReport struct {
	ID           action.GroupID `json:"id,omitzero"`
	Kind         string         `json:"kind"`
	Firm         string         `json:"firm"`
	Reference    string         `json:"reference"`
	Status       string         `json:"status"`
	Stage        string         `json:"stage"`
	Detail       string         `json:"detail,omitempty"`
	Deadline     string         `json:"deadline"`
	Position     types.Position `json:"position"`
	EndPosition  types.Position `json:"end_position,omitzero"`
	Legs         []legReport    `json:"legs"`
	MissingFirms []string       `json:"missing_firms,omitempty"`

	Shortfalls     []shortfallReport `json:"shortfalls,omitempty"`
	TradeID        string            `json:"trade_id,omitempty"`
	Counterparty   string            `json:"counterparty,omitempty"`
	OtherReference string            `json:"other_reference,omitempty"`
	OtherLegs      []legReport       `json:"other_legs,omitempty"`
	DifferingField string            `json:"differing_field,omitempty"`
}

// legReport lacks the debit or the credit for a position of a cycle.
type legReport struct {
	DebitAccount  string `json:"debit_account,omitempty"`
	DebitFirm     string `json:"debit_firm,omitempty"`
	CreditAccount string `json:"credit_account,omitempty"`
	CreditFirm    string `json:"credit_firm,omitempty"`
	Amount        string `json:"amount"`
	Asset         string `json:"asset"`
	Reference     string `json:"reference"`
	IsReserved    bool   `json:"is_reserved,omitempty"`
	EndToEndID    string `json:"end_to_end_id,omitempty"`
}

// shortfallReport has no amount for an account that the firm may not read.
type shortfallReport struct {
	Account types.AccountID `json:"account,string"`
	Firm    string          `json:"firm"`
	Amount  string          `json:"amount,omitempty"`
	Asset   string          `json:"asset"`
}

func newLegReports(legs []client.Leg) (reports []legReport) {
	for _, leg := range legs {
		report := legReport{
			DebitFirm: leg.DebitFirm, CreditFirm: leg.CreditFirm, Amount: leg.Asset.FormatAmount(leg.Amount), Asset: leg.Asset.GetCode(),
			Reference: leg.Reference, IsReserved: leg.IsReserved, EndToEndID: leg.EndToEndID,
		}
		if leg.DebitFirm != "" {
			report.DebitAccount = formatUint(leg.Debit)
		}
		if leg.CreditFirm != "" {
			report.CreditAccount = formatUint(leg.Credit)
		}
		reports = append(reports, report)
	}
	return reports
}

func newInstructionReport(i *client.Instruction) instructionReport {
	report := instructionReport{
		ID: i.ID, Kind: i.Kind, Firm: i.Firm, Reference: i.Reference, Status: i.Status, Stage: i.Stage, Detail: payment.DescribeStage(i),
		Deadline: i.EffectiveDeadline.UTC().Format(entryTimeLayout), Position: i.Position, EndPosition: i.EndPosition, Legs: newLegReports(i.Legs), MissingFirms: i.MissingFirms,
		TradeID: i.TradeID, Counterparty: i.Counterparty, OtherReference: i.OtherReference, OtherLegs: newLegReports(i.OtherLegs), DifferingField: i.DifferingField,
	}
	for _, shortfall := range i.Shortfalls {
		entry := shortfallReport{Account: shortfall.Account, Firm: shortfall.Firm, Asset: shortfall.Asset.GetCode()}
		if shortfall.Amount > 0 {
			entry.Amount = shortfall.Asset.FormatAmount(shortfall.Amount)
		}
		report.Shortfalls = append(report.Shortfalls, entry)
	}
	return report
}

func printInstruction(output io.Writer, instruction *client.Instruction) {
	report := newInstructionReport(instruction)
	state := report.Status + ", " + report.Detail
	if report.Stage == client.StageEnded {
		state = fmt.Sprintf("%s at %d:%d", report.Status, report.EndPosition.Height, report.EndPosition.Index)
	}
	fmt.Fprintf(output, "%s %q of %s: %s\n  deadline %s", report.Kind, report.Reference, report.Firm, state, formatTime(instruction.EffectiveDeadline))
	if report.ID != (action.GroupID{}) { // A waiting row has one only if it can need an approval.
		fmt.Fprintf(output, ", id %s", report.ID)
	}
	fmt.Fprintln(output)
	printLegs(output, "  ", report.Legs)
	if hiddenCount := instruction.LegCount - len(report.Legs); hiddenCount > 0 {
		fmt.Fprintf(output, "  legs of other firms: %d\n", hiddenCount)
	}
	if len(report.OtherLegs) > 0 {
		fmt.Fprintf(output, "  the side %q of %s has:\n", report.OtherReference, report.Counterparty)
		printLegs(output, "    ", report.OtherLegs)
	}
}

func printLegs(output io.Writer, indent string, legs []legReport) {
	for _, leg := range legs {
		fmt.Fprintf(output, "%s%s %s", indent, leg.Amount, leg.Asset)
		if leg.DebitFirm != "" {
			fmt.Fprintf(output, " from account %s of %s", leg.DebitAccount, leg.DebitFirm)
		}
		if leg.CreditFirm != "" {
			fmt.Fprintf(output, " to account %s of %s", leg.CreditAccount, leg.CreditFirm)
		}
		if leg.IsReserved {
			fmt.Fprint(output, ", reserved")
		}
		fmt.Fprintln(output)
	}
}

// instructionListing is one run of a command that lists instructions.
type instructionListing struct {
	command     *cobra.Command
	clientFlags *clientFlags
	query       client.InstructionQuery
	isJSON      bool
}

func newInstructionListing(use, summary string, query client.InstructionQuery) *instructionListing {
	l := &instructionListing{query: query}
	l.command = &cobra.Command{Use: use, Short: summary, Args: cobra.NoArgs, RunE: func(_ *cobra.Command, arguments []string) error { return l.printInstructions(arguments) }}
	l.clientFlags = addClientFlags(l.command, defaultReadTimeout)
	addFirmFlag(l.command, &l.query.Firm)
	l.command.Flags().BoolVar(&l.isJSON, "json", false, "print one JSON object a line")
	if !query.IsAlleged {
		l.command.Flags().BoolVar(&l.query.IncludesEnded, "all", false, "include each submitter's latest 512 posts that have ended")
	}
	return l
}

func newInstructionListCommand() *cobra.Command {
	l := newInstructionListing("list [REFERENCE]", "Print the open instructions that the firm is party to, and what each waits for", client.InstructionQuery{})
	l.command.Args = cobra.MaximumNArgs(1)
	l.command.Flags().StringVar(&l.query.Kind, "kind", "", "print only this `KIND`: "+strings.Join(instructionKinds, ", "))
	l.command.Flags().StringVar(&l.query.Submitter, "submitter", "", "`NAME` of the firm whose REFERENCE it is (default: --firm)")
	return l.command
}

func (l *instructionListing) printInstructions(arguments []string) (err error) {
	if l.query.Kind != "" && !slices.Contains(instructionKinds, l.query.Kind) {
		return newUsageError(fmt.Errorf("--kind is %.40q, expected one of %s", l.query.Kind, strings.Join(instructionKinds, ", ")))
	}
	if l.query.Submitter != "" && len(arguments) == 0 {
		return newUsageError(errors.New("--submitter needs a REFERENCE"))
	}
	var c *client.Client
	if c, l.query.Firm, err = l.clientFlags.openReader(l.query.Firm); err != nil {
		return err
	}
	defer c.Close()
	if len(arguments) > 0 {
		l.query.Submitter, l.query.Reference = cmp.Or(l.query.Submitter, l.query.Firm), arguments[0]
	}
	output, count := bufio.NewWriter(l.command.OutOrStdout()), 0
	for instruction, err := range c.ListInstructions(l.command.Context(), l.query) {
		if err == nil && l.isJSON {
			err = json.NewEncoder(output).Encode(newInstructionReport(&instruction))
		} else if err == nil {
			printInstruction(output, &instruction)
		}
		if count++; err != nil {
			return errors.Join(err, output.Flush())
		}
	}
	if count == 0 && len(arguments) > 0 {
		return fmt.Errorf("%s has no open instruction with the reference %q that this firm may read; transfer get shows one that has ended", l.query.Submitter, l.query.Reference)
	}
	if !l.isJSON {
		fmt.Fprintf(output, "Instructions: %d\n", count)
	}
	return output.Flush()
}
