package cli

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/keyfile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/outputfile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/payment"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// actionRun is one run of a command that submits an action.
type actionRun struct {
	command                               *cobra.Command
	clientFlags                           *clientFlags
	firm, keyPath, reference, receiptPath string
	isDryRun, isJSON, follows             bool
	// description, if set, replaces the action's own, which has only the numbers of firms and minor units.
	description string
	// reviseReport, if set, may correct the report of a result.
	reviseReport func(*actionReport)

	client  *client.Client
	key     client.FirmKey
	assets  []types.Asset
	layouts map[string]client.FileLayout
	// actionWithoutProofs, if set, is the action without its ownership proofs, for a chain before protocol 3.
	actionWithoutProofs action.Action
	// perRowThreshold, if set, is the action that the command of 0.3.0 submits for the same arguments.
	perRowThreshold *action.SetApprovalThreshold
}

// actionReport is the output of an action command with --json.
type actionReport struct {
	Action    string `json:"action"`
	Reference string `json:"reference"`
	Status    string `json:"status"`
	// Reason is a node's explanation of a refusal on its present state. Unlike Status, it has no proof.
	Reason   string          `json:"reason,omitempty"`
	IsDryRun bool            `json:"is_dry_run,omitempty"`
	Position types.Position  `json:"position,omitzero"`
	IsRepeat bool            `json:"is_repeat,omitempty"`
	Group    *action.GroupID `json:"group,omitempty"`
	// Instruction is the open instruction that the action has posted.
	Instruction *instructionReport `json:"instruction,omitempty"`
	// TargetStatus is the verified status of the instruction that a cancellation did not find open.
	TargetStatus string `json:"target_status,omitempty"`
	// isPost marks an action whose status is that of its instruction.
	isPost bool
	// isAtEnd says that Position is that of a leg, and not of the action.
	isAtEnd bool
}

// newActionCommand returns a command that submits what build returns. An error of build is a usage error, unless it is an exitError.
func newActionCommand(use, summary string, arguments cobra.PositionalArgs, build func(*actionRun, []string) (action.Action, error)) *cobra.Command {
	return newActionRun(use, summary, arguments, build).command
}

func newActionRun(use, summary string, arguments cobra.PositionalArgs, build func(*actionRun, []string) (action.Action, error)) *actionRun {
	r := &actionRun{command: &cobra.Command{Use: use, Short: summary, Args: arguments}}
	r.clientFlags = addClientFlags(r.command, 0)
	flags := r.command.Flags()
	addFirmFlag(r.command, &r.firm)
	addFileFlag(r.command, &r.keyPath, "key", "key", "sign with the key in this `FILE` or PKCS #11 URI instead of the firm's key in the config")
	flags.StringVar(&r.reference, "reference", "", "the firm's reference, as `TEXT`; a rerun with the same one executes nothing twice")
	addFileFlag(r.command, &r.receiptPath, "receipt", "json", "write the receipt to this `FILE`")
	flags.BoolVar(&r.isDryRun, "dry-run", false, "show what would happen, and submit nothing")
	flags.BoolVar(&r.isJSON, "json", false, "print the result as JSON")
	r.command.RunE = func(_ *cobra.Command, arguments []string) error {
		if err := r.openClient(); err != nil {
			return newUsageError(err)
		}
		defer r.client.Close()
		var err error
		if r.assets, err = r.client.ListAssets(r.command.Context()); err != nil {
			return err
		}
		value, err := build(r, arguments)
		if err == nil {
			_, err = action.Encode(value)
		}
		if _, hasCode := errors.AsType[*exitError](err); hasCode {
			return err
		} else if errors.Is(err, payment.ErrNoFirmList) {
			return newNotSubmittedError(err)
		} else if err != nil {
			return newUsageError(err)
		}
		return r.executeAction(value)
	}
	return r
}

func addFirmFlag(command *cobra.Command, firm *string) {
	command.Flags().StringVar(firm, "firm", "", "`NAME` of the firm (default: the only firm of the config)")
}

// requireReference makes --reference mandatory, for an action that would move money again if repeated.
func requireReference(command *cobra.Command) *cobra.Command {
	requireFlags(command, "reference")
	return command
}

// selectFirmKey returns the key of firm or, if that is empty, the only firm key. It modifies keys.
func selectFirmKey(keys []client.FirmKey, firm string) (client.FirmKey, error) {
	keys = slices.DeleteFunc(keys, func(key client.FirmKey) bool { return key.Firm == "" || (firm != "" && key.Firm != firm) })
	if len(keys) > 1 && firm == "" {
		return client.FirmKey{}, fmt.Errorf("the config has %d firm keys; select the acting firm, such as --firm %s", len(keys), keys[0].Firm)
	}
	if len(keys) != 1 {
		return client.FirmKey{}, fmt.Errorf("the config has %d keys for --firm %q, expected 1", len(keys), firm)
	}
	return keys[0], nil
}

// openClient opens a client that holds only the acting key, which therefore also authorizes its reads.
func (r *actionRun) openClient() error {
	config, err := r.clientFlags.loadConfig()
	if err != nil {
		return err
	}
	if r.key, err = selectFirmKey(config.Keys, r.firm); err != nil {
		return err
	}
	if r.keyPath != "" {
		if r.key.PrivateKey, err = keyfile.OpenFirmKey(r.keyPath); err != nil {
			return err
		}
	}
	if r.reference == "" {
		r.reference = "action-" + rand.Text()
	}
	if err := types.ValidateReference(r.reference); err != nil {
		return err
	}
	config.Keys = []client.FirmKey{r.key}
	r.layouts = config.Layouts
	r.client, err = client.New(config, client.Options{Timeout: r.clientFlags.timeout})
	return err
}

func newNotSubmittedError(cause error) error {
	return fmt.Errorf("this run submitted nothing, and has no result of an earlier one: %w", cause)
}

func (r *actionRun) executeAction(value action.Action) error {
	value, err := r.selectEncoding(value, r.actionWithoutProofs)
	if err == nil {
		value, err = r.selectThreshold(value)
	}
	if err != nil {
		return newNotSubmittedError(err)
	}
	ctx := r.command.Context()
	report := actionReport{Action: cmp.Or(r.description, value.String()), Reference: r.reference, IsDryRun: r.isDryRun}
	if post, isPost := value.(*action.PostGroup); isPost {
		signer, _ := r.client.GetSigner(r.key.Firm) // The client has this key.
		report.Group = new(post.GetID(signer.Firm, r.reference))
	}
	preview, err := r.client.PreviewAction(ctx, r.key.Firm, r.reference, value)
	var result client.Result
	var isDecided bool
	if err == nil {
		result, isDecided, err = r.client.FindActionResult(ctx, r.key.Firm, r.reference, value)
	}
	if err != nil {
		return newNotSubmittedError(err)
	}
	if !isDecided {
		if err := r.checkNewAction(value); err != nil {
			return err
		}
	}
	// The SDK would report a missing role only after the whole reference window.
	if !isDecided && (r.isDryRun || preview.GetStatus() == types.StatusUnauthorized.String()) {
		if preview.GetTally() != nil && !r.isJSON {
			printProposalPreview(r.command, preview)
		}
		report.Status, report.Reason = preview.GetStatus(), preview.GetReason()
		return r.printReport(report)
	}
	if err := r.checkReceiptPath(); err != nil {
		return newUsageError(fmt.Errorf("nothing was submitted: %w", err))
	}
	if !isDecided {
		if result, err = r.client.ExecuteAction(r.command.Context(), r.key.Firm, r.reference, value); errors.Is(err, client.ErrRevivesCycle) || errors.Is(err, client.ErrRevivesApproval) {
			return newNotSubmittedError(err)
		} else if err != nil {
			return fmt.Errorf("%w; to learn the outcome, rerun with --reference %s", err, r.reference)
		}
	}
	var endErr error
	if report.isPost = r.command.Flag(followFlag) != nil; report.isPost {
		report.Instruction, endErr = r.updatePostResult(&result)
	}
	report.isPost = report.isPost || report.Group != nil
	report.Status, report.Position, report.IsRepeat = result.Status, types.Position{Height: result.Height, Index: result.Index}, result.IsRepeat
	report.isAtEnd = result.HasReceipt() && result.GetOutcome().Action == nil
	report.Reason = r.explainResult(value, &result)
	if r.reviseReport != nil {
		r.reviseReport(&report)
	}
	reportErr := r.printReport(report)
	if err := errors.Join(endErr, r.writeReceipt(&result)); err != nil {
		return err // It is not joined with reportErr, whose exit status may be exitOpen and which has no message.
	}
	return reportErr
}

// checkNewAction applies the command's own refusals to an action whose reference is unused.
func (r *actionRun) checkNewAction(value action.Action) error {
	refusals, err := payment.CheckOriginalPosts(r.command.Context(), r.client, r.key.Firm, []client.ActionRequest{{Reference: r.reference, Action: value}})
	if refusals[0] != nil {
		return newUsageError(fmt.Errorf("nothing was submitted: %w", refusals[0]))
	}
	if err = cmp.Or(err, r.checkSideEffects(value)); err != nil {
		return newNotSubmittedError(err)
	}
	return nil
}

// isAcceptedStatus reports whether an action with the status of this name took effect.
func isAcceptedStatus(name string) bool {
	var status types.Status
	return status.UnmarshalText([]byte(name)) == nil && status.IsAccepted()
}

// explainResult returns why the action did not take effect, if that is known.
func (r *actionRun) explainResult(value action.Action, result *client.Result) string {
	switch {
	case isAcceptedStatus(result.Status):
		return ""
	case result.Status == client.StatusUnknown:
		return fmt.Sprintf("%v; to learn the outcome, rerun with --reference %s", result.Err, r.reference)
	}
	// An error leaves the preview nil, and the result stands without a reason.
	preview, _ := r.client.PreviewAction(r.command.Context(), r.key.Firm, r.reference, value)
	if preview.GetStatus() == result.Status {
		return preview.GetReason()
	}
	if result.Err != nil {
		return result.Err.Error()
	}
	return ""
}

// checkReceiptPath accepts an existing file only if it is the receipt of an earlier run with this reference.
func (r *actionRun) checkReceiptPath() error {
	if r.receiptPath == "" {
		return nil
	}
	signer, _ := r.client.GetSigner(r.key.Firm) // The client has this key.
	err := outputfile.Check(r.receiptPath, func(existing []byte) bool {
		file, err := verify.DecodeProofFile(existing)
		return err == nil && file.Receipt != nil && file.ChainID == r.client.GetGenesis().GetChainID() &&
			file.Receipt.Outcome.Firm == signer.Firm && file.Receipt.Outcome.GetReference() == r.reference
	})
	if err != nil {
		return err
	}
	return outputfile.CheckDirectory(r.receiptPath)
}

// hasSavedReceipt reports whether the file is a valid receipt of result already. Another node's can have other signers.
func (r *actionRun) hasSavedReceipt(result *client.Result) bool {
	existing, _ := os.ReadFile(r.receiptPath)
	file, err := verify.DecodeProofFile(existing)
	if err != nil || file.Receipt == nil || file.GetHeight() != result.Height || file.Receipt.Index != result.Index || file.Receipt.Outcome.Status != result.GetOutcome().Status {
		return false
	}
	anchor, err := verify.NewGenesisAnchor(r.client.GetGenesis(), types.BLSScheme{})
	return err == nil && verify.CheckProofs(anchor, existing).Result == verify.Valid
}

func (r *actionRun) writeReceipt(result *client.Result) error {
	if r.receiptPath == "" || r.isDryRun || !result.HasReceipt() || r.hasSavedReceipt(result) {
		return nil
	}
	receipt, err := result.BuildReceiptFile()
	if err != nil {
		return err
	}
	if err := outputfile.WriteProof(r.receiptPath, receipt, 0o600); err != nil {
		return &exitError{exitFailure, err} // Not exitUsage: the action was submitted.
	}
	return nil
}

// printReport returns an error with exitFailure unless the action took effect.
func (r *actionRun) printReport(report actionReport) (err error) {
	if r.isJSON {
		err = printJSON(r.command, report)
	} else {
		status := report.Status
		switch {
		case report.IsRepeat && report.Group != nil && !report.isAtEnd && status != types.StatusPending.String(): // The group may have ended at a later position.
			status += fmt.Sprintf("; the post is at %d:%d, by an earlier run", report.Position.Height, report.Position.Index)
		case report.IsRepeat:
			status += fmt.Sprintf(" at %d:%d, by an earlier run", report.Position.Height, report.Position.Index)
		case report.IsDryRun:
			status = "would be " + status
		case report.Position.Height != 0:
			status += fmt.Sprintf(" at %d:%d", report.Position.Height, report.Position.Index)
		}
		output := r.command.OutOrStdout()
		fmt.Fprintf(output, "Action:    %s\nReference: %s\nStatus:    %s\n", report.Action, report.Reference, status)
		if report.Reason != "" {
			fmt.Fprintf(output, "Reason:    %s\n", report.Reason)
		}
		if report.Group != nil && isAcceptedStatus(report.Status) {
			fmt.Fprintf(output, "Group:     %s\n", report.Group)
		}
		if note := groupNotes[report.Status]; note != "" && r.command.Parent().Name() == "group" {
			fmt.Fprintf(output, "Note:      %s\n", note)
		}
		if report.Instruction != nil {
			fmt.Fprintf(output, "ID:        %s\nOpen:      %s\n", report.Instruction.ID, report.Instruction.Detail)
		}
	}
	switch {
	case err != nil:
		return err
	case report.TargetStatus == types.StatusWithdrawn.String():
		return nil
	case report.isPost && report.Status == client.StatusPending:
		return &exitError{code: exitOpen}
	case !isAcceptedStatus(report.Status), report.isPost && report.Status != client.StatusSettled:
		return &exitError{code: exitFailure}
	}
	return nil
}

// findAsset returns the chain's asset with code, in any letter case.
func (r *actionRun) findAsset(code string) (types.Asset, error) {
	index := slices.IndexFunc(r.assets, func(asset types.Asset) bool { return strings.EqualFold(asset.GetCode(), code) })
	if index < 0 {
		return types.Asset{}, fmt.Errorf("asset %q is not registered on this chain", code)
	}
	return r.assets[index], nil
}

// findFirm resolves the name or the BIC that the flag with flagName has.
func (r *actionRun) findFirm(flagName, text string) (*client.Firm, error) {
	firm, err := payment.NewFirms(r.command.Context(), r.client, false).FindFirm(text)
	if err != nil {
		return nil, fmt.Errorf("--%s %.80q: %w", flagName, text, err)
	}
	return firm, nil
}

// parseMovement parses an amount in major units, an asset code and an account.
func (r *actionRun) parseMovement(amount, code, account string) (movement action.Movement, err error) {
	if movement.Asset, err = r.findAsset(code); err != nil {
		return movement, err
	}
	if movement.Amount, err = movement.Asset.ParseAmount(amount); err != nil {
		return movement, err
	}
	movement.Account, err = parseAccountID(account)
	return movement, err
}

func printProposalPreview(command *cobra.Command, preview *zuvarov1.PreviewActionResponse) {
	output, tally := command.OutOrStdout(), preview.GetTally()
	fmt.Fprintf(output, "Votes: %d of %d eligible power (%s); %d are needed.\n\nAfter the proposal:\n\n",
		tally.GetVotedPower(), tally.GetEligiblePower(), strings.Join(tally.GetVoters(), ", "), 2*tally.GetEligiblePower()/3+1)
	printConsortium(output, preview.GetConsortium())
	fmt.Fprintln(output)
}

// changeKeyAndAddressFlag is the flag of validator rotate that permits both changes in one action.
const changeKeyAndAddressFlag = "change-key-and-address"

// checkSideEffects refuses an action that the ledger would execute, but with an effect that the command does not state.
func (r *actionRun) checkSideEffects(value action.Action) error {
	rotation, isRotation := value.(*action.RotateValidator)
	if !isRotation || r.command.Flag(changeKeyAndAddressFlag).Value.String() == "true" {
		return nil
	}
	response, err := r.client.GetConsortium(r.command.Context())
	if err != nil {
		return err
	}
	return checkRotation(&rotation.Validator, response.GetConsortium())
}

// checkRotation refuses a change of both the key and the address, which is how an outdated file reverts one of them.
func checkRotation(validator *types.Validator, consortium *zuvarov1.Consortium) error {
	roster := consortium.GetRoster()
	index := slices.IndexFunc(roster, func(entry *zuvarov1.RosterEntry) bool { return entry.GetName() == validator.Name })
	if index < 0 || roster[index].GetPublicKey() == validator.PublicKey.String() || roster[index].GetAddress() == validator.Address {
		return nil
	}
	return fmt.Errorf("the file changes the consensus key of %s from %.16s to %.16s, and also its address from %s to %s; correct an outdated file, or add --%s",
		validator.Name, roster[index].GetPublicKey(), validator.PublicKey, roster[index].GetAddress(), validator.Address, changeKeyAndAddressFlag)
}
