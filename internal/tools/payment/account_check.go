package payment

import (
	"context"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// DescribeAccountFault returns why account id cannot take a leg in asset, or "". Its owner must be one of owners, if there are any.
func DescribeAccountFault(accounts map[types.AccountID]client.AccountDetails, id types.AccountID, asset types.Asset, owners ...string) string {
	switch account, exists := accounts[id]; {
	case !exists:
		return "does not exist"
	case account.IsClosed:
		return "is closed"
	case len(owners) > 0 && !slices.Contains(owners, account.Firm):
		return fmt.Sprintf("belongs to %s, not to %s", account.Firm, owners[0])
	case account.Asset != asset:
		return fmt.Sprintf("holds %s, not %s", account.Asset.GetCode(), asset.GetCode())
	}
	return ""
}

// CheckAccounts returns a warning for each row that a credit account, or any account of a trade, would fail.
func (f *File) CheckAccounts(ctx context.Context, c *client.Client, firms *Firms) (warnings []string, err error) {
	ids := make([]types.AccountID, 0, len(f.Rows))
	for index := range f.Rows {
		if ids = append(ids, f.Rows[index].Credit); f.isTradeFile {
			ids = append(ids, f.Rows[index].Debit)
		}
	}
	if f.accounts, err = c.LookUpAccounts(ctx, ids); err != nil {
		return nil, err
	}
	faultCount := 0
	for index := range f.Rows {
		row := &f.Rows[index]
		var owners []string
		if firm := row.Options.GetFields().CreditFirm; firm != nil {
			owners = append(owners, firms.getName(*firm))
		}
		if f.isTradeFile {
			owners = append(owners, f.firms[0])
		}
		column, id, fault := "credit_account", row.Credit, DescribeAccountFault(f.accounts, row.Credit, row.Asset, owners...)
		if fault == "" && f.isTradeFile {
			column, id, fault = "debit_account", row.Debit, DescribeAccountFault(f.accounts, row.Debit, row.Asset, owners...)
		}
		if fault == "" {
			continue
		}
		if faultCount++; faultCount <= maxListedRows {
			warnings = append(warnings, fmt.Sprintf("line %d: %s %d %s, so the row cannot settle", row.Line, column, id, fault))
		}
	}
	if faultCount > maxListedRows {
		warnings = append(warnings, fmt.Sprintf("%d more rows have such an account", faultCount-maxListedRows))
	}
	return warnings, nil
}
