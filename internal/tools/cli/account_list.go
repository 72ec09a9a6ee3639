package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
)

func newAccountListCommand() *cobra.Command {
	return newFirmListCommand("list", "Print a firm's open accounts with their balances, as CSV", listAccounts,
		[]string{"account", "firm", "asset", "balance", "height"}, func(writer *tablefile.Writer, report *accountReport) {
			writer.WriteRow(fmt.Sprint(report.Account), report.Firm, report.Asset, report.Balance, fmt.Sprint(report.Height))
		})
}

func listAccounts(command *cobra.Command, c *client.Client, firm string) ([]accountReport, error) {
	accounts, err := c.ListAccounts(command.Context(), firm)
	reports := make([]accountReport, len(accounts))
	for index := range accounts {
		reports[index] = newAccountReport(&accounts[index])
	}
	return reports, err
}
