package client

import (
	"context"
	"fmt"
	"iter"
	"slices"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// AccountDetails is what every member may know of an account.
type AccountDetails struct {
	ID types.AccountID
	// Firm is the name of the owner.
	Firm     string
	Asset    types.Asset
	IsClosed bool
}

// LookUpAccounts returns those accounts of ids that exist, whichever firm owns them. The own firm or a quorum of others sent the answer.
func (c *Client) LookUpAccounts(ctx context.Context, ids []types.AccountID) (map[types.AccountID]AccountDetails, error) {
	accounts := make(map[types.AccountID]AccountDetails, len(ids))
	for chunk := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(ids))), zuvarov1.MaxAccounts) {
		message := &zuvarov1.LookUpAccountsRequest{Ids: convertAccountIDs(chunk)}
		response, err := readAuthorizedState(ctx, c, "", getListTime(len(chunk)), func(ctx context.Context, n *node) (*zuvarov1.LookUpAccountsResponse, error) {
			return callAuthorized(ctx, c, n, n.Ledger.LookUpAccounts, message)
		})
		if err != nil {
			return nil, err
		}
		for _, account := range response.GetAccounts() {
			if accounts[types.AccountID(account.GetId())], err = parseAccountDetails(account); err != nil {
				return nil, err
			}
		}
	}
	return accounts, nil
}

// ListAccounts iterates over the accounts of firm in the order of their opening, and fetches them in pages. An error
// is the last item. GetAccounts returns their balances.
func (c *Client) ListAccounts(ctx context.Context, firm string) iter.Seq2[AccountDetails, error] {
	return iteratePages(func(afterID **uint64) ([]AccountDetails, bool, error) {
		message := &zuvarov1.ListAccountsRequest{Firm: firm, AfterId: *afterID}
		response, err := readAuthorizedState(ctx, c, firm, getListTime(zuvarov1.MaxPageSize), func(ctx context.Context, n *node) (*zuvarov1.ListAccountsResponse, error) {
			return callAuthorized(ctx, c, n, n.Ledger.ListAccounts, message)
		})
		if err != nil || len(response.GetAccounts()) == 0 {
			return nil, false, err
		}
		*afterID = &response.Accounts[len(response.Accounts)-1].Id
		accounts, err := parseMessages(response.GetAccounts(), parseAccountDetails)
		return accounts, response.GetHasMore(), err
	})
}

func parseAccountDetails(message *zuvarov1.AccountDetails) (AccountDetails, error) {
	asset, err := parseAsset(message.GetAsset(), message.GetDecimals())
	if err != nil {
		return AccountDetails{}, fmt.Errorf("%w: account %d: %w", verify.ErrInvalid, message.GetId(), err)
	}
	return AccountDetails{ID: types.AccountID(message.GetId()), Firm: message.GetFirm(), Asset: asset, IsClosed: message.GetIsClosed()}, nil
}
