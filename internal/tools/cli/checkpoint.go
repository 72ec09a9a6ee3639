package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/outputfile"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func newCheckpointCommand() *cobra.Command {
	return newCommandGroup("checkpoint", "Pin a recent validator set as a trust anchor", newCheckpointExportCommand())
}

func newCheckpointExportCommand() *cobra.Command {
	var outputPath string
	command := &cobra.Command{
		Use: "export --out FILE", Args: cobra.NoArgs, Short: "Verify the current validator set from the genesis, and write it as a checkpoint",
		Long: `Writes the validator set of the current epoch, which it verifies from the genesis. Give the file to
"zuvaro verify --genesis". Proofs of that epoch and later ones then verify faster, and no retired set can sign one.
Earlier heights still need the genesis. It fails while no node can show that it is current, as on a chain without a quorum.`,
	}
	flags := addClientFlags(command, defaultReadTimeout)
	addFileFlag(command, &outputPath, "out", "json", "write the checkpoint to `FILE`")
	requireFlags(command, "out")
	command.RunE = func(command *cobra.Command, _ []string) error {
		config, err := flags.loadConfig()
		if err != nil {
			return err
		}
		c, err := client.New(config, client.Options{Timeout: flags.timeout})
		if err != nil {
			return newUsageError(err)
		}
		defer c.Close()
		checkpoint, err := c.GetCheckpoint(command.Context())
		if err != nil {
			return err
		}
		isCheckpointOfChain := func(existing []byte) bool {
			envelope, err := verify.DecodeEnvelope(existing)
			return err == nil && envelope.Kind == verify.CheckpointKind && envelope.ChainID == checkpoint.ChainID
		}
		if err := outputfile.Write(outputPath, checkpoint.Encode(), 0o644, isCheckpointOfChain); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Checkpoint of epoch %d, from height %d, with %d validators\nValidators hash: %s\n", checkpoint.Epoch,
			checkpoint.EpochLength.GetFirstHeight(checkpoint.Epoch), checkpoint.Validators.GetCount(), checkpoint.Validators.GetHash())
		return err
	}
	return command
}
