package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/outputfile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func newCheckpointCommand() *cobra.Command {
	return newCommandGroup("checkpoint", "Pin a recent block as a trust anchor", newCheckpointExportCommand(), newCheckpointExtendCommand())
}

func newCheckpointExportCommand() *cobra.Command {
	var outputPath string
	command := &cobra.Command{
		Use: "export --out FILE [PROOF | SET | DIR]...", Args: cobra.ArbitraryArgs, Short: "Verify the latest block from the genesis, and write it as a checkpoint",
		Long: `Writes the latest block and its validator set, which it verifies from the genesis. Give the file to
"zuvaro verify --genesis": no validator that has left the set can sign a proof that passes with it.
Name the receipts, receipt sets or directories that you will verify. Those of earlier epochs need their history proofs,
which "zuvaro checkpoint extend" can also add later.
It fails while no node can show that it is current, as on a chain without a quorum.`,
	}
	flags := addClientFlags(command, defaultReadTimeout)
	addFileFlag(command, &outputPath, "out", "json", "write the checkpoint to `FILE`")
	requireFlags(command, "out")
	command.RunE = func(command *cobra.Command, proofPaths []string) error {
		return writeCheckpoint(command, flags, nil, outputPath, proofPaths)
	}
	return command
}

func newCheckpointExtendCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "extend CHECKPOINT (PROOF | SET | DIR)...", Args: cobra.MinimumNArgs(2), Short: "Add the history proofs of older receipts to a checkpoint",
		Long: `Adds to CHECKPOINT what it needs to verify the named receipts, receipt sets or directories offline. Its block stays the
same, and every answer is checked against that block's hash, so any node will do and none is trusted.
It does not verify the receipts; "zuvaro verify --genesis CHECKPOINT" does.`,
	}
	flags := addClientFlags(command, defaultReadTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		content, err := readProofFile(arguments[0])
		if err != nil {
			return newUsageError(err)
		}
		checkpoint, err := verify.DecodeCheckpoint(content, types.BLSScheme{})
		if err != nil {
			return newUsageError(fmt.Errorf("%s: %w", arguments[0], err))
		}
		return writeCheckpoint(command, flags, checkpoint, arguments[0], arguments[1:])
	}
	return command
}

// writeCheckpoint writes checkpoint, or the latest one if that is nil, with the ancestors that proofPaths need.
func writeCheckpoint(command *cobra.Command, flags *clientFlags, checkpoint *verify.Checkpoint, outputPath string, proofPaths []string) error {
	heights, err := listRequiredAncestors(command, proofPaths)
	if err != nil {
		return newUsageError(err)
	}
	c, _, err := flags.openClient()
	if err != nil {
		return err
	}
	defer c.Close()
	if checkpoint == nil {
		if checkpoint, err = c.GetCheckpoint(command.Context()); err != nil {
			return err
		}
	}
	if err := c.ExtendCheckpoint(command.Context(), checkpoint, heights); err != nil {
		return err
	}
	block, content := checkpoint.Block, checkpoint.Encode()
	if len(content) > verify.MaxFileBytes {
		return fmt.Errorf("a checkpoint with %d history proofs exceeds %d bytes; use one for each part of the receipts", len(block.Ancestors), verify.MaxFileBytes)
	}
	isCheckpointOfChain := func(existing []byte) bool {
		envelope, err := verify.DecodeEnvelope(existing)
		return err == nil && envelope.Kind == verify.CheckpointKind && envelope.ChainID == checkpoint.ChainID
	}
	if err := outputfile.Write(outputPath, content, 0o644, isCheckpointOfChain); err != nil {
		return err
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "Checkpoint of epoch %d, at height %d, with %d validators and %d history proofs\nValidators hash: %s\nBlock hash: %s\n",
		checkpoint.Epoch, block.GetHeight(), checkpoint.Validators.GetCount(), len(block.Ancestors), checkpoint.Validators.GetHash(), block.Header.GetHash())
	return err
}

// listRequiredAncestors reads the proof files, receipt sets and directories at paths. It skips a malformed file of a directory
// with a warning, because verify reports that file and checks the others.
func listRequiredAncestors(command *cobra.Command, paths []string) (heights []types.Height, err error) {
	for _, path := range paths {
		directory, names := "", []string{path}
		if info, err := os.Stat(path); err == nil && info.IsDir() {
			proofNames, setNames, err := listProofFiles(path, command.ErrOrStderr())
			if err != nil {
				return nil, err
			}
			directory, names = path, slices.Concat(proofNames, setNames)
		}
		for _, name := range names {
			filePath, readFile := filepath.Join(directory, name), readProofFile
			if isReceiptSet(filePath) {
				readFile = readReceiptSet
			}
			content, err := readFile(filePath)
			if err != nil {
				return nil, err
			}
			required, err := verify.ListRequiredAncestors(content)
			if err != nil && directory == "" {
				return nil, fmt.Errorf("%s: %w", filePath, err)
			} else if err != nil {
				fmt.Fprintf(command.ErrOrStderr(), "Skipped %q: %q\n", filePath, err)
			}
			heights = append(heights, required...)
		}
	}
	return heights, nil
}
