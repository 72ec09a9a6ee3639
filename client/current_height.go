package client

import (
	"context"

	"connectrpc.com/connect"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

// waitUntilCurrent returns once n has every block that was acknowledged before the call. The latest commit, the index
// and the evidence of a node are its own view, which stays behind without notice while the node is cut off.
func (n *node) waitUntilCurrent(ctx context.Context) error {
	// This is the smallest read that passes the node's read barrier, and it needs no credential.
	if _, err := n.Ledger.ListAssets(ctx, connect.NewRequest(&zuvarov1.ListAssetsRequest{})); err != nil {
		return demoteRefusal(n.convertError(err))
	}
	return nil
}

// verifyCurrentCommit raises the verified height to that of a current node of ownFirm, or of a quorum of other firms,
// or of any node if the config allows neither.
func (c *Client) verifyCurrentCommit(ctx context.Context, ownFirm string) error {
	needsQuorum := c.getQuorum(ownFirm).isReachableBy(ctx, c.getReadNodes(ownFirm))
	_, err := quorumRead[*provenBlock]{
		ownFirm: ownFirm,
		send: func(ctx context.Context, n *node) (*provenBlock, error) {
			if err := n.waitUntilCurrent(ctx); err != nil {
				return nil, err
			}
			return c.chain.fetchCommit(ctx, n, 0)
		},
		isProven: func(*provenBlock) bool { return !needsQuorum },
		confirms: func(_, _ *provenBlock) bool { return true },
	}.fetchAnswer(ctx, c)
	return err
}
