package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/outputfile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// receiptSetExtension is that of the receipt sets which verify reads from a directory.
const receiptSetExtension = "receipts"

func newReceiptCommand() *cobra.Command {
	return newCommandGroup("receipt", "Work with a receipt set, offline", newReceiptExportCommand())
}

func newReceiptExportCommand() *cobra.Command {
	var genesisPath, outputPath, reference string
	var position types.Position
	command := &cobra.Command{
		Use: "export SET --genesis FILE (--reference TEXT | --height H --index I) [--out FILE]", Args: cobra.ExactArgs(1),
		Short:             "Verify one receipt of a set, and write it as a file that reveals no other transfer",
		ValidArgsFunction: cobra.FixedCompletions([]string{receiptSetExtension}, cobra.ShellCompDirectiveFilterFileExt),
	}
	addFileFlag(command, &genesisPath, "genesis", "json", "genesis `FILE`, or a pinned checkpoint")
	addFileFlag(command, &outputPath, "out", "json", "write to `FILE` and print the verdict (default: write to standard output)")
	command.Flags().StringVar(&reference, "reference", "", "select the row with this reference, as `TEXT`")
	command.Flags().Uint64Var((*uint64)(&position.Height), "height", 0, "select the row of height `H`, with --index")
	command.Flags().Uint32Var(&position.Index, "index", 0, "select the row with index `I` in its block")
	requireFlags(command, "genesis")
	command.MarkFlagsOneRequired("reference", "height")
	command.MarkFlagsMutuallyExclusive("reference", "height")
	command.MarkFlagsRequiredTogether("height", "index")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		anchor, anchorErr := readAnchor(genesisPath)
		content, err := readReceiptSet(arguments[0])
		if err := errors.Join(anchorErr, err); err != nil {
			return newUsageError(err)
		}
		receipt, err := exportReceipt(content, reference, position)
		if err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		verdict := verify.CheckProofs(anchor, receipt)
		if verdict.Result != verify.Valid {
			return fmt.Errorf("the receipt is %s: %s", verdict.Result, verdict.Reason)
		}
		if outputPath == "" {
			_, err = command.OutOrStdout().Write(receipt)
			return err
		}
		if err := outputfile.WriteProof(outputPath, receipt, 0o600); err != nil {
			return err
		}
		return verdict.WriteText(command.OutOrStdout())
	}
	return command
}

// exportReceipt returns the receipt of reference or, if that is "", of position.
func exportReceipt(content []byte, reference string, position types.Position) ([]byte, error) {
	set, err := verify.DecodeReceiptSet(content)
	if err != nil {
		return nil, err
	}
	if reference != "" {
		if position, err = findReference(set, reference); err != nil {
			return nil, err
		}
	}
	file, err := set.ExportReceipt(position)
	if err != nil {
		return nil, err
	}
	return file.Encode(), nil
}

// findReference fails unless exactly one outcome of set has reference, which is unique only within a firm.
// The end of an instruction replaces its waiting or pending outcome.
func findReference(set *verify.ReceiptSet, reference string) (types.Position, error) {
	var matches []types.Position
	for _, spelling := range listReferenceSpellings(reference) {
		hasEnd := map[types.FirmID]bool{}
		for _, outcome := range set.GetOutcomes() {
			if outcome.GetReference() == spelling && outcome.Status.UsesReference() && !outcome.Status.IsInterim() {
				hasEnd[outcome.Firm] = true
			}
		}
		for position, outcome := range set.GetOutcomes() {
			if outcome.GetReference() == spelling && (!outcome.Status.IsInterim() || !hasEnd[outcome.Firm]) {
				matches = append(matches, position)
			}
		}
		if len(matches) > 0 {
			break
		}
	}
	switch len(matches) {
	case 0:
		return types.Position{}, fmt.Errorf("%w: reference %q", verify.ErrReceiptNotFound, reference)
	case 1:
		return matches[0], nil
	}
	return types.Position{}, fmt.Errorf("%d rows have the reference %q; select one by its height and index, such as --height %d --index %d",
		len(matches), reference, matches[0].Height, matches[0].Index)
}

// readReceiptSet reads no more of a file than the verifier accepts.
func readReceiptSet(path string) ([]byte, error) {
	if info, err := os.Stat(path); err == nil && (!info.Mode().IsRegular() || info.Size() > verify.MaxReceiptSetBytes) {
		return nil, fmt.Errorf("%s is not a regular file of at most %d bytes", path, verify.MaxReceiptSetBytes)
	}
	return os.ReadFile(path)
}

// isReceiptSet reports whether path is a regular file that starts as a receipt set does.
func isReceiptSet(path string) bool {
	return strings.HasPrefix(readFileStart(path), verify.ReceiptSetPrefix)
}

// readFileStart returns the first 4 KiB of a regular file that can be read, and otherwise "".
func readFileStart(path string) string {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return "" // Reading from a pipe would consume it.
	}
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	start, _ := io.ReadAll(io.LimitReader(file, 4<<10)) // The bytes before an error suffice.
	return string(start)
}
