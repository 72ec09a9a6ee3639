package integration_test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestAccountsAreListedAndUnknownOnesFound(t *testing.T) {
	c := startCluster(t)
	owner := c.newClient(0)
	const openedCount = 3 * action.MaxOpenedAccounts // More than one page.
	for first := 0; first < openedCount; first += action.MaxOpenedAccounts {
		opening := new(action.OpenAccounts)
		for offset := range action.MaxOpenedAccounts {
			opening.Accounts = append(opening.Accounts, action.NewAccount{ID: types.AccountID(100_000 - first - offset), Asset: usd})
		}
		c.executeAction(owner, 0, opening)
	}
	c.executeAction(owner, 0, &action.CloseAccount{Account: 100_000})

	config, err := client.LoadConfig(filepath.Join(c.Directory, devnet.ClientConfigFileName))
	c.requireSuccess(err)
	config.Keys, config.Endpoints = config.Keys[:1], config.Endpoints[1:]
	withoutOwnNode, err := client.New(config, client.Options{})
	c.requireSuccess(err)
	defer withoutOwnNode.Close()
	for _, reader := range []*client.Client{owner, withoutOwnNode} {
		accounts, err := reader.ListAccounts(t.Context(), getFirmName(0))
		c.requireSuccess(err)
		if len(accounts) != openedCount || accounts[0].Balance != openingBalance || accounts[openedCount-1].ID != 99_999 {
			t.Errorf("got %d accounts, expected %d from account 0 to account 99999", len(accounts), openedCount)
		}
		unknownIDs, err := reader.FindUnknownAccounts(t.Context(), []types.AccountID{100_000, 7, 2, 7, 99_999})
		if err != nil || !slices.Equal(unknownIDs, []types.AccountID{7, 100_000}) {
			t.Errorf("unknown accounts are %v, error %v", unknownIDs, err)
		}
	}
	if accounts, err := owner.ListAccounts(t.Context(), getFirmName(1)); err == nil {
		t.Errorf("firm 0 listed the accounts %v of firm 1", accounts)
	}
}
