package cli

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func newAccountListCommand() *cobra.Command {
	return newFirmTableCommand("list", "Print the firm's open accounts with their booked, reserved and available balances",
		[]string{"account", "asset", "balance", "reserved", "available", "height"},
		func(command *cobra.Command, c *client.Client, firm string, addRow func(...string)) error {
			var ids []types.AccountID
			for account, err := range c.ListAccounts(command.Context(), firm) {
				if err != nil {
					return err
				}
				if !account.IsClosed {
					ids = append(ids, account.ID)
				}
			}
			slices.Sort(ids)
			for page := range slices.Chunk(ids, zuvarov1.MaxAccounts) {
				accounts, err := c.GetAccounts(command.Context(), page)
				if err != nil {
					return err
				}
				for index := range accounts {
					r := newAccountReport(&accounts[index])
					addRow(formatUint(r.Account), r.Asset, r.Balance, r.Reserved, r.Available, formatUint(r.Height))
				}
			}
			return nil
		})
}

func newAccountLookupCommand() *cobra.Command {
	command := &cobra.Command{Use: "lookup ID...", Short: "Print the owner, asset and state of any firm's accounts", Args: cobra.MinimumNArgs(1), ValidArgsFunction: cobra.NoFileCompletions}
	flags, table := addClientFlags(command, defaultReadTimeout), addTableFlags(command, []string{"account", "firm", "asset", "state"})
	command.RunE = func(_ *cobra.Command, arguments []string) (err error) {
		ids := make([]types.AccountID, len(arguments))
		for index, text := range arguments {
			if ids[index], err = parseAccountID(text); err != nil {
				return err
			}
		}
		c, _, err := flags.openClient()
		if err != nil {
			return err
		}
		defer c.Close()
		accounts, err := c.LookUpAccounts(command.Context(), ids)
		if err != nil {
			return err
		}
		return table.printRows(func(addRow func(...string)) (err error) {
			for _, id := range ids {
				switch account, exists := accounts[id]; {
				case !exists:
					err = errors.Join(err, fmt.Errorf("account %d does not exist", id))
				case account.IsClosed:
					addRow(formatUint(id), account.Firm, account.Asset.GetCode(), "closed")
				default:
					addRow(formatUint(id), account.Firm, account.Asset.GetCode(), "open")
				}
			}
			return err
		})
	}
	return command
}

func newFirmListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "Print each firm's BIC and default accounts", Args: cobra.NoArgs}
	flags, table := addClientFlags(command, defaultReadTimeout), addTableFlags(command, []string{"firm", "bic", "default_accounts"})
	command.RunE = func(*cobra.Command, []string) error {
		c, _, err := flags.openClient()
		if err != nil {
			return err
		}
		defer c.Close()
		firms, err := c.ListFirms(command.Context())
		if err != nil {
			return err
		}
		return table.printRows(func(addRow func(...string)) error {
			for _, firm := range firms {
				var accounts []string
				for _, code := range slices.Sorted(maps.Keys(firm.DefaultAccounts)) {
					accounts = append(accounts, fmt.Sprintf("%s=%d", code, firm.DefaultAccounts[code]))
				}
				addRow(firm.Name, firm.BIC, strings.Join(accounts, " "))
			}
			return nil
		})
	}
	return command
}
