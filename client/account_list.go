package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// accountPage is one node's answer to ListAccounts.
type accountPage struct {
	*zuvarov1.ListAccountsResponse
	isFromOwnNode bool
}

// confirms compares no balance, because nodes answer at different heights.
func (p accountPage) confirms(candidate accountPage) bool {
	return p.GetNextCursor() == candidate.GetNextCursor() &&
		slices.EqualFunc(p.GetAccounts(), candidate.GetAccounts(), func(left, right *zuvarov1.Account) bool { return left.GetId() == right.GetId() })
}

// ListAccounts returns the open accounts of the firm with firmName, by ascending id. Each balance is as current as
// that of GetAccount. Beyond zuvarov1.MaxPageSize accounts, the heights may differ.
func (c *Client) ListAccounts(ctx context.Context, firmName string) ([]Account, error) {
	if err := c.checkReadKeys(); err != nil {
		return nil, err
	}
	var accounts []Account
	var unprovenIDs []types.AccountID
	for cursor, hasMore := uint32(0), true; hasMore; hasMore = cursor != 0 {
		page, err := c.readAccountPage(ctx, &zuvarov1.ListAccountsRequest{Firm: firmName, Cursor: cursor})
		if err != nil {
			return nil, err
		}
		for _, message := range page.GetAccounts() {
			if !page.isFromOwnNode {
				unprovenIDs = append(unprovenIDs, types.AccountID(message.GetId()))
				continue
			}
			account, err := newAccount(message, page.GetHeight(), 0)
			if err != nil {
				return nil, err
			}
			accounts = append(accounts, account)
		}
		cursor = page.GetNextCursor()
	}
	proven, err := c.GetAccounts(ctx, unprovenIDs)
	if err != nil {
		return nil, err
	}
	accounts = append(accounts, proven...)
	slices.SortFunc(accounts, func(left, right Account) int { return cmp.Compare(left.ID, right.ID) })
	return accounts, nil
}

func (c *Client) readAccountPage(ctx context.Context, message *zuvarov1.ListAccountsRequest) (accountPage, error) {
	ownFirm, minHeight := c.selectOwnFirm(message.GetFirm()), c.chain.getHeight()
	return quorumRead[accountPage]{
		ownFirm: ownFirm, workTime: zuvarov1.MaxPageSize * accountReadTime, confirms: accountPage.confirms,
		send: func(ctx context.Context, n *node) (accountPage, error) {
			response, err := callAuthorized(ctx, c, n, n.Ledger.ListAccounts, message)
			if err != nil {
				return accountPage{}, err
			}
			if next := response.GetNextCursor(); next != 0 && next <= message.GetCursor() {
				return accountPage{}, fmt.Errorf("%w: the cursor goes back from %d to %d", verify.ErrInvalid, message.GetCursor(), next)
			}
			return accountPage{response, c.getQuorum(ownFirm).isOwnNode(n)}, checkReadHeight(response.GetHeight(), minHeight)
		},
	}.fetchAnswer(ctx, c)
}

// FindUnknownAccounts returns, in ascending order, those of ids that do not exist or are closed, whichever firm owns the others.
func (c *Client) FindUnknownAccounts(ctx context.Context, ids []types.AccountID) ([]types.AccountID, error) {
	if err := c.checkReadKeys(); err != nil {
		return nil, err
	}
	unknownIDs, err := readAccountChunks(ctx, c, ids, func(ctx context.Context, chunk []uint64) ([]uint64, error) {
		response, err := readCurrentState(ctx, c, c.selectOwnFirm(""), func(ctx context.Context, n *node) (*zuvarov1.FindUnknownAccountsResponse, error) {
			return callAuthorized(ctx, c, n, n.Ledger.FindUnknownAccounts, &zuvarov1.FindUnknownAccountsRequest{Ids: chunk})
		})
		return response.GetIds(), err
	})
	return convertIntegers[types.AccountID](unknownIDs), err
}
