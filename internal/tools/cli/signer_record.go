package cli

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/node"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func newRecreateSignerRecordCommand() *cobra.Command {
	var flags homeFlags
	var declarations node.Declarations
	var agreedHeight uint64
	var receiptDirectories []string
	command := &cobra.Command{
		Use:   "recreate-signer-record --home DIR",
		Short: "Resume a chain on which a third of the power lost its disks",
		Long: `Creates a new signer record for a stopped validator that has lost its own, or whose home
directory was restored or copied.

A validator that loses its disk recovers by itself while the chain commits, and never needs this
command. Use it only if the chain is stalled because a third of the power or more has no record.
The node must hold every block below its signer mark, and then votes only above the mark.

The command first asks every other validator for its height, so all of them must be running. It
refuses if one is ahead, or gives no answer: that one may hold the only copy of acknowledged blocks.
Name a validator with --lost-validators only if its data is gone for good, or it cannot supply the
height that it claims. The chain then continues without any block that only it held.

Validators may have joined that this node does not know, so it also refuses if any node that dials it
within 8 s is ahead. It also refuses if the configured archive has a later height or cannot be read, and if
another node knows of a later height from its signer mark, its archive or a certificate.

A signer mark can refuse, but it can be stale, so it replaces neither of two required flags. With a lost
or stale mark the validator may contradict itself, be named, and lose its bond: that is
--accept-double-signing-risk. And no answer proves where the chain ended: take --agreed-height from
every firm's validators and latest receipts, never from this node alone. Pass the firms'
receipts with --receipts, and the command refuses a height below any of them.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			home, err := config.LoadHome(flags.directory, flags.overrides...)
			if err != nil {
				return newUsageError(err)
			}
			if command.Flags().Changed("agreed-height") {
				declarations.AgreedHeight = new(types.Height(agreedHeight))
				if err := checkAgreedHeight(home.Genesis, *declarations.AgreedHeight, receiptDirectories, command.ErrOrStderr()); err != nil {
					return err
				}
			}
			tip, err := node.RecreateSignerRecord(command.Context(), home, declarations)
			if errors.Is(err, node.ErrRiskNotAccepted) {
				return newUsageError(fmt.Errorf("%w; prefer a validator that has its original mark, read --help, and pass --accept-double-signing-risk", err))
			}
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Created a signer record in %s. Start the node; the chain continues after height %d.\n", home.Config.DataDirectory, tip)
			return nil
		},
	}
	flags.registerFlags(command)
	command.Flags().BoolVar(&declarations.AcceptsDoubleSigningRisk, "accept-double-signing-risk", false, "confirm that a validator whose signer mark is lost or stale may be named")
	command.Flags().StringSliceVar(&declarations.LostPeers, "lost-validators", nil, "`NAMES` or node keys of the validators whose blocks are given up")
	command.Flags().BoolVar(&declarations.IgnoresUnknownNodes, "ignore-unknown-nodes", false, "give up the blocks of every node outside the known validator set")
	command.Flags().Uint64Var(&agreedHeight, "agreed-height", 0, "the last committed `HEIGHT`, by every firm's validators and receipts")
	command.Flags().StringArrayVar(&receiptDirectories, "receipts", nil, "`DIR` of a firm's latest receipts and receipt sets (repeatable)")
	return command
}

// checkAgreedHeight refuses a height below a proof in directories. A file that does not verify is refused too.
func checkAgreedHeight(genesis *types.Genesis, agreedHeight types.Height, directories []string, warnings io.Writer) error {
	anchor, err := verify.NewGenesisAnchor(genesis, verify.NewCachingScheme(types.BLSScheme{}))
	if err != nil {
		return err
	}
	for _, directory := range directories {
		names, setNames, err := listProofFiles(directory, warnings)
		if err != nil {
			return newUsageError(err)
		}
		for index, name := range slices.Concat(names, setNames) {
			path, readProof := filepath.Join(directory, name), readProofFile
			if index >= len(names) {
				readProof = exportHighestReceipt
			}
			content, err := readProof(path)
			if err != nil {
				return newUsageError(fmt.Errorf("%s: %w", path, err))
			}
			switch verdict := verify.CheckProofs(anchor, content); {
			case verdict.Block == nil:
				return newUsageError(fmt.Errorf("%s proves no block of this chain: %s: %s", path, verdict.Result, verdict.Reason))
			case verdict.Height > agreedHeight:
				return fmt.Errorf("%s proves that height %d was committed, and the agreed height is %d: catch up from a node, backup or archive "+
					"that has that height. If no copy survives, found a successor chain", path, verdict.Height, agreedHeight)
			}
		}
	}
	return nil
}

// exportHighestReceipt returns the last receipt of the receipt set at path.
func exportHighestReceipt(path string) ([]byte, error) {
	content, err := readReceiptSet(path)
	if err != nil {
		return nil, err
	}
	set, err := verify.DecodeReceiptSet(content)
	if err != nil {
		return nil, err
	}
	var highest types.Position
	for position := range set.GetOutcomes() {
		if position.Compare(highest) > 0 {
			highest = position
		}
	}
	receipt, err := set.ExportReceipt(highest)
	if err != nil {
		return nil, err
	}
	return verify.EncodeFile(receipt), nil
}
