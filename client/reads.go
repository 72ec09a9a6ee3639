package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/credential"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// accountReadTime is the time allowed to a node for each account of a read.
const accountReadTime = 25 * time.Microsecond

// Account is the state of an account at Height, as a trusted node states it.
type Account struct {
	ID      types.AccountID
	Firm    string
	Asset   types.Asset
	Balance types.Amount
	Height  types.Height
}

// GetAccount returns one account, or ErrNotFound. The answer reflects every transfer that was
// acknowledged, to any client, before the call.
func (c *Client) GetAccount(ctx context.Context, id types.AccountID) (Account, error) {
	return RunAuthorizedRead(ctx, c, 0, &zuvarov1.GetAccountRequest{Id: uint64(id)},
		func(ctx context.Context, services Services, call *connect.Request[zuvarov1.GetAccountRequest]) (Account, error) {
			minHeight := c.chain.getHeight()
			response, err := services.Ledger.GetAccount(ctx, call)
			if err != nil {
				return Account{}, err
			}
			return newAccount(response.Msg.GetAccount(), response.Msg.GetHeight(), minHeight)
		})
}

// GetAccounts is GetAccount for many accounts, in the order of ids. It leaves out those that do not
// exist or that the client may not read. Beyond zuvarov1.MaxAccounts ids, the heights may differ.
func (c *Client) GetAccounts(ctx context.Context, ids []types.AccountID) ([]Account, error) {
	accounts := make([]Account, 0, len(ids))
	for chunk := range slices.Chunk(ids, zuvarov1.MaxAccounts) {
		message := &zuvarov1.GetAccountsRequest{Ids: make([]uint64, len(chunk))}
		for index, id := range chunk {
			message.Ids[index] = uint64(id)
		}
		chunkAccounts, err := RunAuthorizedRead(ctx, c, time.Duration(len(chunk))*accountReadTime, message, c.readAccounts)
		if err != nil {
			return nil, err
		}
		accounts = append(accounts, chunkAccounts...)
	}
	return accounts, nil
}

func (c *Client) readAccounts(ctx context.Context, services Services, call *connect.Request[zuvarov1.GetAccountsRequest]) ([]Account, error) {
	minHeight := c.chain.getHeight()
	response, err := services.Ledger.GetAccounts(ctx, call)
	if err != nil {
		return nil, err
	}
	if err := checkReadHeight(response.Msg.GetHeight(), minHeight); err != nil {
		return nil, err
	}
	accounts := make([]Account, len(response.Msg.GetAccounts()))
	for index, message := range response.Msg.GetAccounts() {
		if accounts[index], err = newAccount(message, response.Msg.GetHeight(), minHeight); err != nil {
			return nil, err
		}
	}
	return accounts, nil
}

func checkReadHeight(height uint64, minHeight types.Height) error {
	if types.Height(height) < minHeight {
		return &NodeError{Code: zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND, Message: fmt.Sprintf("read at height %d, below the verified height %d", height, minHeight)}
	}
	return nil
}

func newAccount(message *zuvarov1.Account, height uint64, minHeight types.Height) (Account, error) {
	asset, err := parseAsset(message.GetAsset(), message.GetDecimals())
	if err != nil {
		return Account{}, err
	}
	return Account{
		ID: types.AccountID(message.GetId()), Firm: message.GetFirm(), Asset: asset,
		Balance: types.Amount(message.GetBalanceMinorUnits()), Height: types.Height(height),
	}, checkReadHeight(height, minHeight)
}

// ListAssets returns the chain's assets, as a trusted node states them.
func (c *Client) ListAssets(ctx context.Context) ([]types.Asset, error) {
	return RunRead(ctx, c, func(ctx context.Context, services Services) ([]types.Asset, error) {
		response, err := services.Ledger.ListAssets(ctx, connect.NewRequest(&zuvarov1.ListAssetsRequest{}))
		if err != nil {
			return nil, err
		}
		assets := make([]types.Asset, len(response.Msg.GetAssets()))
		for index, message := range response.Msg.GetAssets() {
			if assets[index], err = parseAsset(message.GetCode(), message.GetDecimals()); err != nil {
				return nil, err
			}
		}
		return assets, nil
	})
}

// GetCommitProof returns the verified commit proof of height. Height 0 selects a node's latest.
func (c *Client) GetCommitProof(ctx context.Context, height types.Height) (*verify.ProofFile, error) {
	ctx, cancel := c.newCallContext(ctx)
	defer cancel()
	return request[*verify.ProofFile]{getCandidates: c.getReadNodes, send: func(ctx context.Context, n *node) (*verify.ProofFile, error) {
		block, err := c.chain.fetchCommit(ctx, n, height)
		if err != nil {
			return nil, err
		}
		return block.lightClient.NewCommitFile(&block.CommitProof), nil
	}}.fetchAnswer(ctx, c.pool)
}

// GetStatus asks the configured endpoint with url for its status, once. Nothing in it is verified.
func (c *Client) GetStatus(ctx context.Context, url string) (*zuvarov1.GetStatusResponse, error) {
	n := c.pool.findNode(url)
	if n == nil {
		return nil, fmt.Errorf("endpoint %s is not in the client's config", url)
	}
	ctx, cancel := c.newCallContext(ctx)
	defer cancel()
	response, err := n.Chain.GetStatus(ctx, connect.NewRequest(&zuvarov1.GetStatusRequest{IncludeParticipation: true}))
	if err != nil {
		return nil, n.convertError(err)
	}
	return response.Msg, nil
}

// RunRead calls read on trusted nodes, with hedging and retries, and returns the first answer. It
// serves the calls that Client has no method for. read may run concurrently on several nodes.
func RunRead[T any](ctx context.Context, c *Client, read func(context.Context, Services) (T, error)) (T, error) {
	ctx, cancel := c.newCallContext(ctx)
	defer cancel()
	return request[T]{getCandidates: c.getReadNodes, send: func(ctx context.Context, n *node) (T, error) {
		return read(ctx, n.Services)
	}}.fetchAnswer(ctx, c.pool)
}

// RunAuthorizedRead is RunRead for a call that needs the client's credentials. workTime is how much
// longer than a trivial request a healthy node may take.
func RunAuthorizedRead[M, T any](ctx context.Context, c *Client, workTime time.Duration, message *M,
	read func(context.Context, Services, *connect.Request[M]) (T, error),
) (T, error) {
	return runQuery(ctx, c, workTime, message, func(ctx context.Context, n *node, call *connect.Request[M]) (T, error) {
		return read(ctx, n.Services, call)
	})
}

// runQuery is RunAuthorizedRead for a read that needs the node, to verify what it sends.
func runQuery[M, T any](ctx context.Context, c *Client, workTime time.Duration, message *M,
	read func(context.Context, *node, *connect.Request[M]) (T, error),
) (value T, err error) {
	if len(c.readKeys) == 0 {
		return value, errors.New("the read needs a firm key or an auditor key in the client's config")
	}
	if len(c.readKeys) > credential.MaxTokensPerRequest {
		return value, fmt.Errorf("the client has %d firm keys; beyond %d, reads need an auditor key", len(c.readKeys), credential.MaxTokensPerRequest)
	}
	ctx, cancel := c.newCallContext(ctx)
	defer cancel()
	return request[T]{getCandidates: c.getReadNodes, workTime: workTime, failsWithoutHistory: true, send: func(ctx context.Context, n *node) (value T, err error) {
		call := connect.NewRequest(message)
		if err := n.addCredentials(call.Header(), c.chainID, c.readKeys...); err != nil {
			return value, err
		}
		return read(ctx, n, call)
	}}.fetchAnswer(ctx, c.pool)
}

// getReadNodes returns the nodes that one of the client's firms trusts. Without a firm, it trusts all.
func (c *Client) getReadNodes() []*node {
	return slices.DeleteFunc(slices.Clone(c.pool.nodes), func(n *node) bool {
		for name := range c.firms {
			if n.isTrustedBy(name) {
				return false
			}
		}
		return len(c.firms) > 0
	})
}
