package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	followFlag = "follow"

	postExitStatusHelp = `Exit status 0: it has settled, now or earlier.
Exit status 1: it has ended without settlement or was refused, or its outcome is unknown.
Exit status 2: the file or the arguments were refused, and nothing was sent.
Exit status 3: it is open: it has not settled, and still may.`
)

func newInstructionCommand() *cobra.Command {
	return newCommandGroup("instruction", "List, post, approve and cancel what waits to settle",
		newInstructionListCommand(), newInstructionPostCommand(), newInstructionCancelCommand(),
		newGroupActionCommand("approve ID", "Approve the firm's debits in an instruction, or add the second approval above a threshold", newApproval),
	)
}

// addPostFlags turns r into a command that posts an instruction, and reports that instruction's status.
func (r *actionRun) addPostFlags(deadline *deadlineFlag) *cobra.Command {
	r.command.Flags().Var(deadline, "deadline", deadlineHelp)
	r.command.Flags().BoolVar(&r.follows, followFlag, false, "keep running until it has settled or ended otherwise")
	requireFlags(r.command, "deadline")
	return requireReference(r.command)
}

// updatePostResult replaces an open result by its end, if it has one. Otherwise it returns the instruction.
func (r *actionRun) updatePostResult(result *client.Result) (*instructionReport, error) {
	if !result.IsOpen() {
		return nil, nil
	}
	ctx, results := r.command.Context(), []client.Result{*result}
	var instructions []client.Instruction
	var err error
	if r.follows {
		err = r.client.WaitForEnds(ctx, results)
	} else if instructions, err = listInstructions(ctx, r.client, client.InstructionQuery{Submitter: r.key.Firm, Reference: r.reference}); err == nil {
		err = r.client.FindEnds(ctx, results)
	}
	if *result = results[0]; err != nil {
		return nil, fmt.Errorf("the instruction may have ended since; rerun with --reference %s: %w", r.reference, err)
	}
	if !result.IsOpen() || len(instructions) == 0 {
		return nil, nil
	}
	return new(newInstructionReport(&instructions[0])), nil
}

func newInstructionPostCommand() *cobra.Command {
	var deadline deadlineFlag
	post := new(action.PostInstruction)
	r := newActionRun("post DEBIT:CREDIT:AMOUNT:ASSET... --deadline TIME --reference TEXT", "Post legs that settle all or none, once approved and funded",
		cobra.RangeArgs(1, types.MaxGroupTransfers), func(r *actionRun, arguments []string) (_ action.Action, err error) {
			post.Rows, err = r.parseGroupRows(arguments)
			post.Deadline = deadline.Time
			return post, err
		})
	r.command.Long = "Posting approves the firm's own debits. Each other debited firm runs instruction approve. If both firms would post, use trade post.\n\n" + postExitStatusHelp
	r.command.Flags().BoolVar(&post.Reserves, "reserve", false, "hold the firm's debits until the instruction ends, or fail at once")
	r.command.Flags().StringVar(&post.EndToEndID, "end-to-end-id", "", "`TEXT` that the payees see in their feeds and statements")
	return r.addPostFlags(&deadline)
}

func newInstructionCancelCommand() *cobra.Command {
	var submitter, counterparty string
	command := newActionCommand("cancel {REFERENCE | TRADE_ID --counterparty NAME}", "End a waiting row or group, a post, a trade or a cycle without settlement", cobra.ExactArgs(1),
		func(r *actionRun, arguments []string) (action.Action, error) {
			firm, err := r.findFirm("submitter", cmp.Or(submitter, r.key.Firm))
			if err != nil {
				return nil, err
			}
			getReference, format := func(spelling string) string { return spelling }, "cancel instruction %+q of %s"
			if counterparty != "" {
				other, err := r.findFirm("counterparty", counterparty)
				if err != nil {
					return nil, err
				}
				getReference, format = func(tradeID string) string { return types.GetTradeReference(other.ID, tradeID) }, "cancel trade %+q of %s with "+other.Name
			}
			spelling, err := r.findUsedSpelling(firm.Name, arguments[0], getReference)
			if err != nil {
				return nil, &exitError{exitFailure, newNotSubmittedError(err)}
			}
			cancel := &action.CancelInstruction{Firm: firm.ID, Reference: getReference(spelling)}
			r.description = fmt.Sprintf(format, spelling, firm.Name)
			if tradeReference := r.findAffirmedTrade(firm.Name, cancel); tradeReference != "" {
				cancel.Reference = tradeReference
				r.description += fmt.Sprintf(", which continues as the affirmed trade %+q", tradeReference)
			}
			r.reviseReport = func(report *actionReport) { r.explainCancellation(report, firm.Name, cancel.Reference) }
			return cancel, nil
		})
	command.Long = `Exit status 0 means that the instruction is withdrawn, now or earlier, and will never settle. Otherwise the reason
says whether it has settled, has ended in another way, or has not arrived. The reference of a superseded side stands for
the trade that its firm has affirmed. --reference is that of the cancellation itself.`
	command.Flags().StringVar(&submitter, "submitter", "", "`NAME` of the firm whose reference it is (default: the acting firm)")
	command.Flags().StringVar(&counterparty, "counterparty", "", "cancel the trade with this id and the firm with this `NAME` or BIC")
	return command
}

// findUsedSpelling returns the first spelling of text that firm has used, or else that of a payment file. A file drops
// spaces and some apostrophes, while --reference and the SDK do not.
func (r *actionRun) findUsedSpelling(firm, text string, getReference func(spelling string) string) (string, error) {
	spellings := slices.Compact(listReferenceSpellings(text))
	for _, spelling := range spellings {
		if len(spellings) == 1 || types.ValidateReference(getReference(spelling)) != nil {
			continue
		}
		if _, err := r.client.GetTransfer(r.command.Context(), firm, getReference(spelling)); !errors.Is(err, client.ErrNotFound) {
			return spelling, err
		}
	}
	return tablefile.ParseReference(text), nil
}

// findAffirmedTrade returns the trade reference to cancel if the target of cancel is a superseded side of firm, and otherwise "".
// The preview spares an open target the lookup. explainCancellation reports a superseded side that an error has hidden here.
func (r *actionRun) findAffirmedTrade(firm string, cancel *action.CancelInstruction) string {
	ctx := r.command.Context()
	if preview, err := r.client.PreviewAction(ctx, r.key.Firm, r.reference, cancel); err != nil || isAcceptedStatus(preview.GetStatus()) {
		return ""
	}
	if side, err := r.client.GetTransfer(ctx, firm, cancel.Reference); err != nil || side.Status != types.StatusSuperseded.String() {
		return ""
	}
	tradeReference, _ := r.client.FindTradeReference(ctx, firm, cancel.Reference)
	return tradeReference
}

// explainCancellation looks up the reference that a cancellation did not find open, because a desk decides by its end whether to pay again.
func (r *actionRun) explainCancellation(report *actionReport, firm, reference string) {
	isAbsent := report.Status == types.StatusNotFound.String()
	if !isAbsent && report.Status != types.StatusNotPermitted.String() { // That of a post that has ended recently.
		return
	}
	switch target, err := r.client.GetTransfer(r.command.Context(), firm, reference); {
	case !isAbsent && (err != nil || target.IsOpen()): // The node's reason stands.
	case errors.Is(err, client.ErrNotFound):
		report.Reason = "no instruction that this firm may read has exactly that reference; one that is under way can still arrive, and settle until its deadline"
	case err != nil:
		report.Reason = fmt.Sprintf("the instruction was not open, and may have settled; its lookup failed: %v", err)
	case target.IsOpen():
		report.TargetStatus, report.Reason = target.Status, "the instruction is open, and may settle; it may have arrived after this cancellation, so cancel it again with a new --reference"
	case target.Status == types.StatusSuperseded.String():
		report.TargetStatus, report.Reason = target.Status, "the firm has affirmed the counterparty's terms, which may have settled or still may; cancel them by TRADE_ID and --counterparty, with a new --reference"
	default:
		report.TargetStatus, report.Reason = target.Status, "the instruction had ended already: "+describeResult(&target)
	}
}

func listInstructions(ctx context.Context, c *client.Client, query client.InstructionQuery) (instructions []client.Instruction, _ error) {
	for instruction, err := range c.ListInstructions(ctx, query) {
		if err != nil {
			return nil, err
		}
		instructions = append(instructions, instruction)
	}
	return instructions, nil
}
