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
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/outputfile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// transferLookup is one run of transfer get.
type transferLookup struct {
	clientFlags     *clientFlags
	firm, reference string
	position        positionFlag
	receiptPath     string
	isJSON          bool
}

func newTransferGetCommand() *cobra.Command {
	l := new(transferLookup)
	command := &cobra.Command{
		Use:   "get {--firm NAME --reference TEXT | --position HEIGHT:INDEX}",
		Short: "Fetch and verify the receipt of a transfer",
		Long: "The reference of a posted group gives its rows once it has ended. --receipt and --json give the first row.\n" +
			"The exit status is 3 if the row or instruction is open, and 4 if it has failed.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return l.printTransfer(command) },
	}
	l.clientFlags = addClientFlags(command, defaultReadTimeout)
	command.Flags().StringVar(&l.firm, "firm", "", "`NAME` of the firm that signed the transfer")
	command.Flags().StringVar(&l.reference, "reference", "", "that firm's reference, as `TEXT`")
	command.Flags().Var(&l.position, "position", "position of the transfer")
	addFileFlag(command, &l.receiptPath, "receipt", "json", "write the receipt to this `FILE`")
	command.Flags().BoolVar(&l.isJSON, "json", false, "print the result as zuvaro verify --json does")
	command.MarkFlagsRequiredTogether("firm", "reference")
	command.MarkFlagsOneRequired("reference", "position")
	command.MarkFlagsMutuallyExclusive("reference", "position")
	return command
}

func (l *transferLookup) printTransfer(command *cobra.Command) error {
	c, _, err := l.clientFlags.openClient()
	if err != nil {
		return err
	}
	defer c.Close()
	var result client.Result
	if l.position.Height == 0 {
		result, err = l.findByReference(command.Context(), c)
	} else {
		result, err = c.GetTransferAt(command.Context(), l.position.Position)
	}
	if err != nil {
		return err
	}
	err = printReceipt(command, c, &result, l.receiptPath, l.isJSON)
	if err == nil && l.position.Height == 0 && !l.isJSON {
		if result.IsOpen() {
			err = l.printOpenState(command, c)
		} else {
			err = printFurtherRows(command, c, &result)
		}
	}
	return cmp.Or(err, checkSettled(result.GetOutcome().Kind, result.GetOutcome().Status))
}

// findByReference also tries the spelling under which a payment file pays the reference, and those that a CSV export
// writes as the reference. It keeps the first that is used.
func (l *transferLookup) findByReference(ctx context.Context, c *client.Client) (client.Result, error) {
	spellings := listReferenceSpellings(l.reference)
	var notFoundErr error
	for index, spelling := range spellings {
		// The marks of an export can take a spelling beyond the length of a reference.
		if spelling == "" || len(spelling) > types.MaxReferenceLength || slices.Contains(spellings[:index], spelling) {
			continue
		}
		result, err := c.GetTransfer(ctx, l.firm, spelling)
		if !isAbsentForCaller(err) {
			l.reference = spelling
			return result, err
		}
		notFoundErr = cmp.Or(notFoundErr, err)
	}
	if notFoundErr != nil {
		return client.Result{}, notFoundErr
	}
	return c.GetTransfer(ctx, l.firm, l.reference) // No spelling has a valid length, which the node reports.
}

// isAbsentForCaller reports whether err says that a reference is unused. To another firm than its owner, a node says so by a denial.
func isAbsentForCaller(err error) bool {
	nodeErr, isNodeError := errors.AsType[*client.NodeError](err)
	return errors.Is(err, client.ErrNotFound) || (isNodeError && nodeErr.Code == zuvarov1.ErrorCode_ERROR_CODE_PERMISSION_DENIED)
}

// printReceipt prints the verdict on the receipt of result, and writes the receipt to path unless that is empty.
func printReceipt(command *cobra.Command, c *client.Client, result *client.Result, path string, isJSON bool) error {
	receipt, err := result.BuildReceiptFile()
	if err != nil {
		return err
	}
	if path != "" {
		if err := outputfile.WriteProof(path, receipt, 0o600); err != nil {
			return fmt.Errorf("write the receipt: %w", err)
		}
	}
	anchor, err := verify.NewGenesisAnchor(c.GetGenesis(), types.BLSScheme{})
	if err != nil {
		return err
	}
	return printVerdict(command, verify.CheckProofs(anchor, receipt), isJSON)
}

// printOpenState prints what the instruction waits for.
func (l *transferLookup) printOpenState(command *cobra.Command, c *client.Client) error {
	// The list is empty if the instruction has just ended, or if the node is of a release that lists only groups.
	instructions, _ := listInstructions(command.Context(), c, client.InstructionQuery{Submitter: l.firm, Reference: l.reference})
	if len(instructions) > 0 && (instructions[0].Kind != client.KindPostedGroup || instructions[0].ID == (action.GroupID{})) {
		printInstruction(command.OutOrStdout(), &instructions[0])
		return nil
	}
	return l.printPostedGroup(command, c)
}

// printPostedGroup prints the present state of the group. Before protocol 3, an expiry has no outcome.
func (l *transferLookup) printPostedGroup(command *cobra.Command, c *client.Client) error {
	response, err := c.ListGroups(command.Context(), &zuvarov1.ListGroupsRequest{IncludeEnded: true})
	if err != nil {
		return fmt.Errorf("read the state of the posted group: %w", err)
	}
	for _, group := range response.GetGroups() {
		if group.GetPoster() == l.firm && group.GetReference() == l.reference {
			printGroup(command, group)
		}
	}
	return nil
}

// printFurtherRows prints the other rows of a posted group, which share the reference of first.
func printFurtherRows(command *cobra.Command, c *client.Client, first *client.Result) error {
	outcome := first.GetOutcome()
	for row := uint32(1); outcome.GroupIndex == 0 && row < uint32(outcome.GroupSize); row++ {
		result, err := c.GetTransferAt(command.Context(), types.Position{Height: first.Height, Index: first.Index + row})
		// Each row of a co-signed group has its own reference, and may be another firm's to read.
		if err != nil {
			fmt.Fprintf(command.ErrOrStderr(), "Row %d of the group, at %d:%d, was not read: %v\n", row+1, first.Height, first.Index+row, err)
			return nil
		}
		if other := result.GetOutcome(); other.Firm != outcome.Firm || other.GetReference() != outcome.GetReference() {
			return nil
		}
		fmt.Fprintln(command.OutOrStdout())
		if err := printReceipt(command, c, &result, "", false); err != nil {
			return err
		}
	}
	return nil
}

// listReferenceSpellings returns the references that text stands for as it is, in a payment file and in an export, in that order.
func listReferenceSpellings(text string) []string {
	fileSpelling := tablefile.ParseReference(text)
	return slices.Concat([]string{text, fileSpelling}, tablefile.ListUnmarkedTexts(text), tablefile.ListUnmarkedTexts(fileSpelling))
}
