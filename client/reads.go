package client

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// ListAssets returns the chain's assets.
func (c *Client) ListAssets(ctx context.Context) ([]types.Asset, error) {
	response, err := readCurrentState(ctx, c, c.selectOwnFirm(""), 0, func(ctx context.Context, n *node) (*zuvarov1.ListAssetsResponse, error) {
		return unwrapResponse(n.Ledger.ListAssets(ctx, connect.NewRequest(&zuvarov1.ListAssetsRequest{})))
	})
	if err != nil {
		return nil, err
	}
	assets := make([]types.Asset, len(response.GetAssets()))
	for index, message := range response.GetAssets() {
		if assets[index], err = parseAsset(message.GetCode(), message.GetDecimals()); err != nil {
			return nil, err
		}
	}
	return assets, nil
}

// GetCommitProof returns the verified commit proof of height. Height 0 selects the latest of the own firm's
// node, or the highest of a quorum of other firms, or that of any node if the config allows neither.
func (c *Client) GetCommitProof(ctx context.Context, height types.Height) (*verify.ProofFile, error) {
	return c.readCommitProof(ctx, height, func(*types.Header) bool { return false })
}

// readCommitProof is GetCommitProof, but takes a commit whose header satisfies isSufficient from any single node.
func (c *Client) readCommitProof(ctx context.Context, height types.Height, isSufficient func(*types.Header) bool) (*verify.ProofFile, error) {
	ownFirm := c.selectOwnFirm("")
	needsQuorum := height == 0 && c.getQuorum(ownFirm).isReachableBy(ctx, c.getReadNodes(ownFirm))
	block, err := quorumRead[*provenBlock]{
		ownFirm:  ownFirm,
		send:     func(ctx context.Context, n *node) (*provenBlock, error) { return c.chain.fetchCommit(ctx, n, height) },
		isProven: func(block *provenBlock) bool { return !needsQuorum || isSufficient(&block.Header) },
		confirms: func(witness, candidate *provenBlock) bool { return candidate.GetHeight() >= witness.GetHeight() },
	}.fetchAnswer(ctx, c)
	if err != nil {
		return nil, err
	}
	return block.lightClient.NewCommitFile(&block.CommitProof), nil
}

// GetStatus asks the configured endpoint with url for its status, once. Nothing in it is verified.
// The response time counts toward the node's distance.
func (c *Client) GetStatus(ctx context.Context, url string) (*zuvarov1.GetStatusResponse, error) {
	n := c.pool.findNode(url)
	if n == nil {
		return nil, fmt.Errorf("endpoint %s is not in the client's config", url)
	}
	ctx, cancel := c.newCallContext(ctx)
	defer cancel()
	startTime := time.Now()
	response, err := n.Chain.GetStatus(ctx, connect.NewRequest(&zuvarov1.GetStatusRequest{IncludeParticipation: true}))
	if err != nil {
		return nil, n.convertError(err)
	}
	n.recordRoundTrip(time.Since(startTime))
	return response.Msg, nil
}

// RunRead calls read on trusted nodes, with hedging and retries, and returns the first answer, which is that one
// node's claim. It serves the calls that Client has no method for. read may run concurrently on several nodes.
// A client without a key asks every node.
func RunRead[T any](ctx context.Context, c *Client, read func(context.Context, Services) (T, error)) (T, error) {
	return runUnconfirmedRead(ctx, c, request[T]{send: func(ctx context.Context, n *node) (T, error) { return read(ctx, n.Services) }})
}

// RunAuthorizedRead is RunRead for a call that needs the client's credentials. workTime is how much
// longer than a trivial request a healthy node may take.
func RunAuthorizedRead[M, T any](ctx context.Context, c *Client, workTime time.Duration, message *M,
	read func(context.Context, Services, *connect.Request[M]) (T, error),
) (value T, err error) {
	if err := c.checkReadKeys(); err != nil {
		return value, err
	}
	return runUnconfirmedRead(ctx, c, request[T]{workTime: workTime, failsWithoutHistory: true, send: func(ctx context.Context, n *node) (value T, err error) {
		call := connect.NewRequest(message)
		if err := n.addCredentials(call.Header(), c.chainID, c.readKeys...); err != nil {
			return value, err
		}
		return read(ctx, n.Services, call)
	}})
}

func runUnconfirmedRead[T any](ctx context.Context, c *Client, read request[T]) (value T, err error) {
	nodes := c.getReadNodes(c.selectOwnFirm(""))
	if len(c.readKeys) == 0 {
		nodes = c.pool.nodes
	}
	if len(nodes) == 0 {
		return value, fmt.Errorf("the client's config trusts no endpoint; set trusted_by = [%q] in one", AnyFirm)
	}
	ctx, cancel := c.newCallContext(ctx)
	defer cancel()
	read.getCandidates, read.trustsRefusals = func() []*node { return nodes }, true
	return read.fetchAnswer(ctx, c.pool)
}
