package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/node"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func newRecreateSignerRecordCommand() *cobra.Command {
	var homeDirectory string
	var isRiskAccepted bool
	var declarations node.Declarations
	var agreedHeight uint64
	command := &cobra.Command{
		Use:   "recreate-signer-record --home DIR --agreed-height HEIGHT --accept-double-signing-risk",
		Short: "Resume a chain on which a third of the power lost its disks",
		Long: `Creates a new signer record for a stopped validator that has lost its own.

A validator that loses its disk recovers by itself while the chain commits, and never needs this
command. Use it only if the chain is stalled because a third of the power or more has no record.
The validator no longer knows what it signed at the stalled height, so it may contradict itself
there, be named, and lose its bond.

The command first asks every other validator for its height, so all of them must be running. It
refuses if one is ahead, or gives no answer: that one may hold the only copy of acknowledged blocks.
Name a validator with --lost-validators only if its data is gone for good, or it cannot supply the
height that it claims. The chain then continues without any block that only it held.

Validators may have joined that this node does not know, so it also refuses if any node that dials it
within 8 s is ahead. No answer proves where the chain ended: take --agreed-height from every firm's
validators and latest receipts, never from this node alone.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !isRiskAccepted {
				return newUsageError(errors.New("this can make the validator sign twice; read --help, then pass --accept-double-signing-risk"))
			}
			home, err := config.LoadHome(homeDirectory)
			if err != nil {
				return newUsageError(err)
			}
			if command.Flags().Changed("agreed-height") {
				declarations.AgreedHeight = new(types.Height(agreedHeight))
			}
			tip, err := node.RecreateSignerRecord(command.Context(), home, declarations)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Created a signer record in %s. Start the node; the chain continues after height %d.\n", home.Config.DataDirectory, tip)
			return nil
		},
	}
	addDirectoryFlag(command, &homeDirectory, "home", "`DIR` that holds config.toml")
	command.Flags().BoolVar(&isRiskAccepted, "accept-double-signing-risk", false, "confirm that the validator may be named")
	command.Flags().StringSliceVar(&declarations.LostPeers, "lost-validators", nil, "`NAMES` or node keys of the validators whose blocks are given up")
	command.Flags().BoolVar(&declarations.IgnoresUnknownNodes, "ignore-unknown-nodes", false, "give up the blocks of every node outside the known validator set")
	command.Flags().Uint64Var(&agreedHeight, "agreed-height", 0, "the last committed `HEIGHT`, by every firm's validators and receipts")
	requireFlags(command, "home")
	return command
}
