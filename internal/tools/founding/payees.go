package founding

import (
	"fmt"
	"maps"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// BuildPayees returns the firms for ledger.WriteAccountsFileWithFirms, with their BICs, which bics has by name, and
// their default accounts, which must be among accounts.
func BuildPayees(genesis *types.Genesis, bics map[string]string, defaultIDs []types.AccountID, accounts []types.Account) ([]ledger.Firm, error) {
	firms := make([]ledger.Firm, len(genesis.Firms))
	for _, name := range slices.Sorted(maps.Keys(bics)) {
		id, isKnown := genesis.FindFirm(name)
		if bic, _ := types.ParseBIC(bics[name]); !isKnown || bic == "" || bic != bics[name] {
			return nil, fmt.Errorf("BIC %.40q is not 11 upper-case characters, or its firm %.80q is not in the genesis", bics[name], name)
		}
		if slices.ContainsFunc(firms, func(firm ledger.Firm) bool { return firm.BIC == bics[name] }) {
			return nil, fmt.Errorf("BIC %s is given to two firms", bics[name])
		}
		firms[id].BIC = bics[name]
	}
	for _, id := range slices.Sorted(slices.Values(defaultIDs)) {
		index := slices.IndexFunc(accounts, func(account types.Account) bool { return account.ID == id })
		if index < 0 {
			return nil, fmt.Errorf("default account %d is not an opening account", id)
		}
		firm, asset := &firms[accounts[index].Firm], accounts[index].Asset
		if slices.ContainsFunc(firm.DefaultAccounts, func(other action.NewAccount) bool { return other.Asset == asset }) {
			return nil, fmt.Errorf("default account %d is the second of its firm in %s", id, asset.GetCode())
		}
		firm.DefaultAccounts = append(firm.DefaultAccounts, action.NewAccount{ID: id, Asset: asset})
	}
	return firms, nil
}
