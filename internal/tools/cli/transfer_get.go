package cli

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/client"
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
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return l.printTransfer(command) },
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
		result, err = c.GetTransfer(command.Context(), l.firm, l.reference)
	} else {
		result, err = c.GetTransferAt(command.Context(), l.position.Position)
	}
	if err != nil {
		return err
	}
	receipt, err := result.BuildReceiptFile()
	if err != nil {
		return err
	}
	if l.receiptPath != "" {
		if err := os.WriteFile(l.receiptPath, receipt, 0o600); err != nil {
			return fmt.Errorf("write the receipt: %w", err)
		}
	}
	anchor, err := verify.NewGenesisAnchor(c.GetGenesis(), types.BLSScheme{})
	if err != nil {
		return err
	}
	return printVerdict(command, verify.CheckProofs(anchor, receipt), l.isJSON)
}
