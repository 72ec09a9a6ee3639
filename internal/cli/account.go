package cli

import (
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func newAccountCommand() *cobra.Command {
	return newCommandGroup("account", "Read accounts",
		newAccountGetCommand(),
	)
}

// accountReport is the output of account get --json.
type accountReport struct {
	Account types.AccountID `json:"account,string"`
	Firm    string          `json:"firm"`
	Asset   string          `json:"asset"`
	Balance string          `json:"balance"`
	Height  types.Height    `json:"height"`
}

func newAccountGetCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "get ID",
		Short: "Print a balance that reflects every acknowledged transfer",
		Args:  cobra.ExactArgs(1), ValidArgsFunction: cobra.NoFileCompletions,
	}
	flags := addClientFlags(command, defaultReadTimeout)
	command.Flags().BoolVar(&isJSON, "json", false, "print the account as JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		id, err := parseAccountID(arguments[0])
		if err != nil {
			return err
		}
		c, _, err := flags.openClient()
		if err != nil {
			return err
		}
		defer c.Close()
		account, err := c.GetAccount(command.Context(), id)
		if errors.Is(err, client.ErrNotFound) {
			return fmt.Errorf("account %d does not exist, or this firm may not read it", id)
		}
		if err != nil {
			return err
		}
		report := accountReport{account.ID, account.Firm, account.Asset.GetCode(), account.Asset.FormatAmount(account.Balance), account.Height}
		if isJSON {
			return printJSON(command, report)
		}
		fmt.Fprintf(command.OutOrStdout(), "Account %d of %s holds %s %s at height %d.\n", report.Account, report.Firm, report.Balance, report.Asset, report.Height)
		return nil
	}
	return command
}

// parseAccountID returns a usage error unless text is an unsigned 64-bit integer.
func parseAccountID(text string) (types.AccountID, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, newUsageError(fmt.Errorf("account %q is not an integer from 0 to %d", text, uint64(math.MaxUint64)))
	}
	return types.AccountID(id), nil
}
