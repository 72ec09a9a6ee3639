package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func newVerifyCommand() *cobra.Command {
	var genesisPath string
	var isJSON bool
	command := &cobra.Command{
		Use:   "verify --genesis FILE (PROOF [PROOF2] | SET [SET2] | DIR)",
		Short: "Check a receipt, a commit proof or evidence, offline",
		Long: `Checks a receipt, a commit proof, a balance proof or an evidence file against the genesis file alone,
or against a checkpoint, which also excludes proofs by retired validators. The verdict says what it rests on.
Given two receipts, commit proofs or balance proofs, it builds and checks the evidence between them. Two receipts that
settle one reference twice get the verdict double_payment, with no validator named.
Given a receipt set, it checks every receipt in it. Given a directory, it checks each proof file and
receipt set in it, and names what it skips. It then exits with 0 only if each of them proves something
and they hold no fork and no double payment; some of the receipts may have failed. A copy of a receipt counts once.

Exit status 0: valid, culprits_named or fork_unattributed.
Exit status 1: invalid, no_conflict, undetermined or untrusted.
Exit status 2: usage error or unreadable file.
Exit status 3: no receipt has settled or taken effect, and an instruction was still open.
Exit status 4: every receipt is of a payment or an action that failed.
Exit status 5: double_payment.`,
		Args: cobra.RangeArgs(1, 2),
		RunE: func(command *cobra.Command, proofPaths []string) error {
			anchor, err := readAnchor(genesisPath)
			if err != nil {
				return newUsageError(err)
			}
			if info, err := os.Stat(proofPaths[0]); err == nil && info.IsDir() && len(proofPaths) == 1 {
				return verifyDirectory(command, anchor, proofPaths[0], isJSON)
			}
			if names := slices.DeleteFunc(slices.Clone(proofPaths), isReceiptSet); len(names) < len(proofPaths) {
				directory, setNames := "", slices.DeleteFunc(proofPaths, func(path string) bool { return slices.Contains(names, path) })
				if len(proofPaths) == 1 {
					directory, setNames[0] = filepath.Split(setNames[0])
				}
				return auditFiles(command, anchor, directory, names, setNames, isJSON)
			}
			verdict, err := checkProofFiles(anchor, proofPaths)
			if err != nil {
				return newUsageError(err)
			}
			if err := printVerdict(command, verdict, isJSON); err != nil {
				return err
			}
			if verdict.Result == verify.DoublePaid {
				return &exitError{code: exitDoublePayment}
			} else if verdict.Outcome != nil {
				return checkSettled(verdict.Outcome.Kind, verdict.Outcome.Status)
			}
			return nil
		},
	}
	addFileFlag(command, &genesisPath, "genesis", "json", "genesis `FILE`, or a pinned checkpoint")
	command.Flags().BoolVar(&isJSON, "json", false, "print the verdict as JSON")
	requireFlags(command, "genesis")
	return command
}

// checkSettled returns the exit code of a proven outcome as an error, unless it has settled or is an action that took effect.
func checkSettled(kind types.OutcomeKind, status types.Status) error {
	switch {
	case status.IsInterim():
		return &exitError{code: exitOpen}
	case status == types.StatusSettled || status == types.StatusApplied || (kind == types.ActionOutcome && status.IsAccepted()):
		return nil
	}
	return &exitError{code: exitUnsettled}
}

// printVerdict prints verdict, and returns its exit code as an error unless that is 0.
func printVerdict(command *cobra.Command, verdict verify.Verdict, isJSON bool) (err error) {
	if isJSON {
		err = printJSON(command, json.RawMessage(verdict.EncodeJSON()))
	} else {
		err = verdict.WriteText(command.OutOrStdout())
	}
	if err == nil && verdict.GetExitCode() != 0 {
		return &exitError{code: verdict.GetExitCode()}
	}
	return err
}

func readAnchor(path string) (*verify.Anchor, error) {
	content, err := readProofFile(path)
	if err != nil {
		return nil, err
	}
	anchor, err := verify.DecodeAnchor(content, verify.NewCachingScheme(types.BLSScheme{}))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return anchor, nil
}

func checkProofFiles(anchor *verify.Anchor, paths []string) (verdict verify.Verdict, err error) {
	contents := make([][]byte, len(paths))
	for index, path := range paths {
		if contents[index], err = readProofFile(path); err != nil {
			return verdict, err
		}
	}
	return verify.CheckProofs(anchor, contents...), nil
}

// readProofFile reads no more of a file than the verifier accepts.
func readProofFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return verify.ReadFile(file)
}
