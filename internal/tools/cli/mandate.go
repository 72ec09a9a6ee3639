package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func newMandateCommand() *cobra.Command {
	var house, dailyCap string
	var expiry deadlineFlag
	parseTarget := func(r *actionRun, text string) (id types.AccountID, firm *client.Firm, err error) {
		if id, err = parseAccountID(text); err == nil {
			firm, err = r.findFirm("house", house)
		}
		return id, firm, err
	}
	grant := newActionCommand("grant ACCOUNT --house NAME --daily-cap AMOUNT --expiry TIME", "Let a clearing house's cycles debit an account; a second grant replaces the first", cobra.ExactArgs(1),
		func(r *actionRun, arguments []string) (action.Action, error) {
			id, firm, err := parseTarget(r, arguments[0])
			if err != nil {
				return nil, err
			}
			accounts, err := r.client.LookUpAccounts(r.command.Context(), []types.AccountID{id})
			if err != nil {
				return nil, &exitError{exitFailure, newNotSubmittedError(err)}
			}
			if accounts[id].Firm != r.key.Firm {
				return nil, fmt.Errorf("account %d does not exist, or does not belong to %s", id, r.key.Firm)
			}
			asset := accounts[id].Asset
			amount, err := asset.ParseAmount(dailyCap)
			if err != nil {
				return nil, fmt.Errorf("--daily-cap: %w", err)
			}
			if err := restoreFirstTime(&expiry, r, func(first *action.GrantMandate) types.Time { return first.Expiry }); err != nil {
				return nil, err
			}
			r.description = fmt.Sprintf("let %s debit account %d by %s %s a day until %s", firm.Name, id, asset.FormatAmount(amount), asset.GetCode(), &expiry)
			return &action.GrantMandate{House: firm.ID, Account: id, DailyCap: amount, Expiry: expiry.Time}, nil
		})
	grant.Flags().StringVar(&dailyCap, "daily-cap", "", "the most that its cycles debit on one UTC day, as an `AMOUNT` of the account's asset")
	grant.Flags().Var(&expiry, "expiry", deadlineHelp)
	requireFlags(grant, "daily-cap", "expiry")
	revoke := newActionCommand("revoke ACCOUNT --house NAME", "End a mandate at once, also for open cycles", cobra.ExactArgs(1),
		func(r *actionRun, arguments []string) (action.Action, error) {
			id, firm, err := parseTarget(r, arguments[0])
			if err != nil {
				return nil, err
			}
			r.description = fmt.Sprintf("revoke the mandate of %s for account %d", firm.Name, id)
			return &action.RevokeMandate{House: firm.ID, Account: id}, nil
		})
	for _, command := range []*cobra.Command{grant, revoke} {
		command.Flags().StringVar(&house, "house", "", "`NAME` or BIC of the clearing house")
		requireFlags(command, "house")
	}
	list := newFirmTableCommand("list", "Print the mandates that the firm has granted, or holds as a clearing house",
		[]string{"account", "firm", "house", "asset", "daily_cap", "used_today", "expiry"},
		func(command *cobra.Command, c *client.Client, firm string, addRow func(...string)) error {
			mandates, err := c.ListMandates(command.Context(), firm)
			for _, m := range mandates {
				addRow(formatUint(m.Account), m.Firm, m.House, m.Asset.GetCode(), m.Asset.FormatAmount(m.DailyCap), m.Asset.FormatAmount(m.Used), formatTime(m.Expiry))
			}
			return err
		})
	return newCommandGroup("mandate", "Let a clearing house debit the firm's accounts", grant, revoke, list)
}
