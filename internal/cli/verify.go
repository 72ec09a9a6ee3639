package cli

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func newVerifyCommand() *cobra.Command {
	var genesisPath string
	var isJSON bool
	command := &cobra.Command{
		Use:   "verify --genesis FILE PROOF [PROOF2]",
		Short: "Check a receipt, a commit proof or evidence, offline",
		Long: `Checks a receipt, a commit proof, a balance proof or an evidence file against the genesis file alone.
Given two receipts or commit proofs, it builds and checks the evidence between them.

Exit status 0: valid, culprits_named or fork_unattributed.
Exit status 1: invalid, no_conflict or untrusted.
Exit status 2: usage error or unreadable file.`,
		Args: cobra.RangeArgs(1, 2),
		RunE: func(command *cobra.Command, proofPaths []string) error {
			verdict, err := checkProofFiles(genesisPath, proofPaths)
			if err != nil {
				return newUsageError(err)
			}
			return printVerdict(command, verdict, isJSON)
		},
	}
	addFileFlag(command, &genesisPath, "genesis", "json", "genesis `FILE`, or a pinned checkpoint")
	command.Flags().BoolVar(&isJSON, "json", false, "print the verdict as JSON")
	requireFlags(command, "genesis")
	return command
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

func checkProofFiles(genesisPath string, proofPaths []string) (verify.Verdict, error) {
	var contents [][]byte
	for _, path := range append([]string{genesisPath}, proofPaths...) {
		content, err := readProofFile(path)
		if err != nil {
			return verify.Verdict{}, err
		}
		contents = append(contents, content)
	}
	anchor, err := verify.DecodeAnchor(contents[0], types.BLSScheme{})
	if err != nil {
		return verify.Verdict{}, fmt.Errorf("%s: %w", genesisPath, err)
	}
	return verify.CheckProofs(anchor, contents[1:]...), nil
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
