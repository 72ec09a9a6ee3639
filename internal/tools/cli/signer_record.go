package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/node"
)

func newRecreateSignerRecordCommand() *cobra.Command {
	var homeDirectory string
	var isRiskAccepted bool
	command := &cobra.Command{
		Use:   "recreate-signer-record --home DIR --accept-double-signing-risk",
		Short: "Resume a chain on which a third of the power lost its disks",
		Long: `Creates a new signer record for a stopped validator that has lost its own.

A validator that loses its disk recovers by itself while the chain commits, and never needs this
command. Use it only if the chain is stalled because a third of the power or more has no record.
The validator no longer knows what it signed at the stalled height, so it may contradict itself
there, be named, and lose its bond.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !isRiskAccepted {
				return newUsageError(errors.New("this can make the validator sign twice; read --help, then pass --accept-double-signing-risk"))
			}
			settings, err := config.LoadConfig(homeDirectory)
			if err != nil {
				return newUsageError(err)
			}
			if err := node.CreateSignerRecord(settings.DataDirectory); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Created a signer record in %s. Start the node.\n", settings.DataDirectory)
			return nil
		},
	}
	addDirectoryFlag(command, &homeDirectory, "home", "`DIR` that holds config.toml")
	command.Flags().BoolVar(&isRiskAccepted, "accept-double-signing-risk", false, "confirm that the validator may be named")
	requireFlags(command, "home")
	return command
}
