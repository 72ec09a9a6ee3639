package tablefile

import (
	"fmt"
	"io"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Account is one row of an accounts file.
type Account struct {
	ID      types.AccountID
	Firm    string
	Asset   types.Asset
	Balance types.Amount
}

// ReadAccounts reads a file with the columns account, firm, asset and balance.
func ReadAccounts(input io.Reader, options Options) ([]Account, error) {
	const idColumn, firmColumn, codeColumn = 0, 1, 2
	columns := []column{{name: "account", kind: numberKind}, {name: "firm"}, {name: "asset", kind: assetKind}, {name: "balance", kind: quantityKind}}
	var accounts []Account
	firms := FirmNames{}
	lines, supplies := map[types.AccountID]int{}, map[types.Asset]types.Amount{}
	_, err := readTable(input, columns, options, func(table *tableReader) error {
		account := Account{
			ID:    types.AccountID(table.parseIdentifier(idColumn)),
			Firm:  table.parseFirm(firmColumn, firms),
			Asset: table.parseAsset(codeColumn),
		}
		account.Balance = types.Amount(table.parseQuantity(int(account.Asset.GetDecimals())))
		if table.rowError != nil {
			return table.rowError
		}
		if line, isListed := lines[account.ID]; isListed {
			return fmt.Errorf("account %d is repeated from line %d", account.ID, line)
		}
		if account.Balance > types.MaxAmount-supplies[account.Asset] {
			return fmt.Errorf("the balances of %s add up to more than the maximum supply %s",
				account.Asset.GetCode(), account.Asset.FormatAmount(types.MaxAmount))
		}
		lines[account.ID] = table.current.line
		supplies[account.Asset] += account.Balance
		accounts = append(accounts, account)
		return nil
	})
	return accounts, err
}

// FirmNames unifies the spellings of firm names that differ only in letter case.
type FirmNames map[string]string

// Add returns the first spelling of name that was added, and whether name is that first one.
func (n FirmNames) Add(name string) (spelling string, isNew bool) {
	key := strings.ToLower(name)
	if spelling, isKnown := n[key]; isKnown {
		return spelling, false
	}
	n[key] = strings.Clone(name)
	return n[key], true
}

func (t *tableReader) parseFirm(column int, firms FirmNames) string {
	name, isNew := firms.Add(t.getCell(column))
	if isNew {
		t.recordCellError(column, types.ValidateName(name))
	}
	return name
}
