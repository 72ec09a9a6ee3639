package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/outputfile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func newAccountCommand() *cobra.Command {
	return newCommandGroup("account", "Read, open and close accounts",
		newAccountOpenCommand(),
		newAccountCloseCommand(),
		newAccountGetCommand(),
		newAccountListCommand(),
		newAccountLookupCommand(),
		newAccountSetDefaultCommand(),
		newAccountStatementCommand(),
	)
}

// accountReport is the output of account get --json.
type accountReport struct {
	Account types.AccountID `json:"account,string"`
	Firm    string          `json:"firm"`
	Asset   string          `json:"asset"`
	// Balance is booked. Reserved and Available are its parts, and unknown for a past balance without a proof.
	Balance   string       `json:"balance"`
	Reserved  string       `json:"reserved,omitempty"`
	Available string       `json:"available,omitempty"`
	Height    types.Height `json:"height"`
}

func newAccountReport(account *client.Account) accountReport {
	format := account.Asset.FormatAmount
	return accountReport{account.ID, account.Firm, account.Asset.GetCode(), format(account.Balance), format(account.Reserved), format(account.GetAvailable()), account.Height}
}

func newAccountGetCommand() *cobra.Command {
	var isJSON bool
	var height types.Height
	var proofPath string
	var endTime time.Time
	command := &cobra.Command{
		Use:   "get ID",
		Short: "Print the current balance, or a past one, optionally with a proof",
		Args:  cobra.ExactArgs(1), ValidArgsFunction: cobra.NoFileCompletions,
	}
	flags := addClientFlags(command, defaultReadTimeout)
	command.Flags().BoolVar(&isJSON, "json", false, "print the account as JSON")
	command.Flags().Uint64Var((*uint64)(&height), "height", 0, "print the balance after the block of this `HEIGHT`")
	command.Flags().TimeVar(&endTime, "at", time.Time{}, timeLayouts,
		"print the balance at this `TIME`, after every block before it; a date means 00:00 UTC, so its opening balance")
	command.Flags().TimeVar(&endTime, "before", time.Time{}, timeLayouts, "the same as --at `TIME`")
	command.MarkFlagsMutuallyExclusive("height", "at", "before")
	addFileFlag(command, &proofPath, "proof", "json", "verify the balance, and write its proof to this `FILE`")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		id, err := parseAccountID(arguments[0])
		if err != nil {
			return err
		}
		if command.Flags().Changed("height") && height == 0 {
			return newUsageError(errors.New("--height is 0; heights start at 1"))
		}
		c, _, err := flags.openClient()
		if err != nil {
			return err
		}
		defer c.Close()
		var account client.Account
		if command.Flags().Changed("at") || command.Flags().Changed("before") {
			height, err = findHeightBefore(command.Context(), c, id, endTime)
		}
		if err == nil {
			account, err = readBalance(command.Context(), c, id, height, proofPath)
		}
		if errors.Is(err, client.ErrNotFound) {
			return fmt.Errorf("account %d does not exist, or this firm may not read it", id)
		}
		if err != nil {
			return err
		}
		report := newAccountReport(&account)
		if height != 0 && proofPath == "" {
			report.Reserved, report.Available = "", ""
		}
		if isJSON {
			return printJSON(command, report)
		}
		fmt.Fprintf(command.OutOrStdout(), "Account %d of %s holds %s %s at height %d.\n", report.Account, report.Firm, report.Balance, report.Asset, report.Height)
		if account.Reserved > 0 {
			fmt.Fprintf(command.OutOrStdout(), "Open instructions reserve %s of it, and %s is available.\n", report.Reserved, report.Available)
		}
		return nil
	}
	return command
}

// findHeightBefore returns the height of the last block before endTime, once no further block can have such a time.
func findHeightBefore(ctx context.Context, c *client.Client, id types.AccountID, endTime time.Time) (types.Height, error) {
	if endTime.Before(time.UnixMilli(1)) {
		endTime = time.UnixMilli(1) // The zero time would be no bound.
	}
	statement, err := c.GetStatement(ctx, id, client.StatementRange{StartTime: endTime, EndTime: endTime}, 0)
	switch {
	case err != nil:
		return 0, err
	case statement.IsProvisional:
		return 0, fmt.Errorf("the time %s is in the future; omit it for the current balance", endTime.Format(time.RFC3339Nano))
	case statement.LastHeight == 0:
		return 0, errors.New("the chain has no block before that time")
	}
	return statement.LastHeight, nil
}

// readBalance returns an account at height, or now for 0. With a proofPath it saves the verified proof.
func readBalance(ctx context.Context, c *client.Client, id types.AccountID, height types.Height, proofPath string) (client.Account, error) {
	if proofPath == "" && height == 0 {
		return c.GetAccount(ctx, id)
	}
	if proofPath == "" {
		return c.GetBalance(ctx, id, height)
	}
	account, file, err := c.ProveBalance(ctx, id, height)
	if err != nil {
		return account, err
	}
	return account, outputfile.WriteProof(proofPath, file.Encode(), 0o600)
}

// parseAccountID returns a usage error unless text is an unsigned 64-bit integer.
func parseAccountID(text string) (types.AccountID, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, newUsageError(fmt.Errorf("account %q is not an integer from 0 to %d", text, uint64(math.MaxUint64)))
	}
	return types.AccountID(id), nil
}
