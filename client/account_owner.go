package client

import (
	"context"
	"errors"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// findOwnFirm is selectOwnFirm for the owner of the account with id. The last block of a stopped chain may have no confirm
// certificate, and so no proof. A quorum then names the owner, or else a proof of an earlier height, which costs a node a replay.
func (c *Client) findOwnFirm(ctx context.Context, id types.AccountID) (string, error) {
	if ownFirm, err := c.selectOwnFirm(""), c.checkReadKeys(); ownFirm != "" || len(c.firms) == 0 || err != nil {
		return ownFirm, err
	}
	list, err := retryRead(ctx, c, "", func(ctx context.Context) (*accountList, error) {
		list, err := newOwnerRead(id, c.readLatestOwner).runPass(ctx, c)
		if !errors.Is(err, ErrNoQuorum) {
			return list, err
		}
		pastRead := newOwnerRead(id, c.provePastOwner)
		pastRead.workTime = historyReadTime
		if proven, proofErr := pastRead.runPass(ctx, c); proofErr == nil {
			return proven, nil
		}
		return nil, err
	})
	if err != nil {
		return "", err
	}
	return c.selectOwnFirm(list.accounts[0].Firm), nil
}

// newOwnerRead accepts a proof of any height, because an account never changes its owner.
func newOwnerRead(id types.AccountID, read func(context.Context, *node, types.AccountID) (*accountList, error)) quorumRead[*accountList] {
	isProven := func(list *accountList) bool { return list.isComplete }
	return quorumRead[*accountList]{
		send:     func(ctx context.Context, n *node) (*accountList, error) { return read(ctx, n, id) },
		isProven: isProven, isProvenAtItsHeight: isProven,
		confirms: func(witness, candidate *accountList) bool {
			return witness.accounts[0].Firm == candidate.accounts[0].Firm
		},
	}
}

// readLatestOwner returns the account with a proof if n has one of its latest height, and otherwise without.
func (c *Client) readLatestOwner(ctx context.Context, n *node, id types.AccountID) (*accountList, error) {
	list, err := c.newAccountRead(id, new(zuvarov1.ReadConsistency), 0).send(ctx, n)
	if isNodeBehind(n, err) {
		if unproven, unprovenErr := c.readUnprovenOwner(ctx, n, id); unprovenErr == nil {
			return unproven, nil
		}
	}
	return list, err
}

func (c *Client) readUnprovenOwner(ctx context.Context, n *node, id types.AccountID) (*accountList, error) {
	response, err := callAuthorized(ctx, c, n, n.Ledger.GetAccount, &zuvarov1.GetAccountRequest{Id: uint64(id), Consistency: new(zuvarov1.ReadConsistency)})
	if err != nil {
		return nil, err
	}
	return &accountList{accounts: []Account{{ID: id, Firm: response.GetAccount().GetFirm()}}, height: types.Height(response.GetHeight())}, nil
}

// provePastOwner tries the heights 1, 2, 4 and so on below the latest of n, because several can lack their confirm certificate.
func (c *Client) provePastOwner(ctx context.Context, n *node, id types.AccountID) (*accountList, error) {
	latest, err := c.readUnprovenOwner(ctx, n, id)
	if err != nil {
		return nil, err
	}
	for distance := types.Height(1); distance < min(latest.height, types.MaxExactInteger); distance *= 2 {
		if list, err := c.readBalanceProof(ctx, n, id, latest.height-distance); !isNodeBehind(n, err) {
			return list, err
		}
	}
	return nil, &NodeError{URL: n.URL, Code: zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND, Message: "no height has a confirm certificate"}
}

func isNodeBehind(n *node, err error) bool {
	return err != nil && getErrorCode(n.convertError(err)) == zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND
}
