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
	var lostValidators []string
	command := &cobra.Command{
		Use:   "recreate-signer-record --home DIR --accept-double-signing-risk",
		Short: "Resume a chain on which a third of the power lost its disks",
		Long: `Creates a new signer record for a stopped validator that has lost its own.

A validator that loses its disk recovers by itself while the chain commits, and never needs this
command. Use it only if the chain is stalled because a third of the power or more has no record.
The validator no longer knows what it signed at the stalled height, so it may contradict itself
there, be named, and lose its bond.

The command first asks every other validator for its height, so all of them must be running. It
refuses if one is ahead, or gives no answer: that one may hold the only copy of acknowledged blocks.
Name a validator with --lost-validators only if its data is gone for good. The chain then continues
without any block that only it held.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !isRiskAccepted {
				return newUsageError(errors.New("this can make the validator sign twice; read --help, then pass --accept-double-signing-risk"))
			}
			home, err := config.LoadHome(homeDirectory)
			if err != nil {
				return newUsageError(err)
			}
			if err := node.RecreateSignerRecord(command.Context(), home, lostValidators); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Created a signer record in %s. Start the node.\n", home.Config.DataDirectory)
			return nil
		},
	}
	addDirectoryFlag(command, &homeDirectory, "home", "`DIR` that holds config.toml")
	command.Flags().BoolVar(&isRiskAccepted, "accept-double-signing-risk", false, "confirm that the validator may be named")
	command.Flags().StringSliceVar(&lostValidators, "lost-validators", nil, "`NAMES` of the validators whose data is lost for good")
	requireFlags(command, "home")
	return command
}
