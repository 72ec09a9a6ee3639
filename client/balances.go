package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// replayTime is the time allowed to a node for rebuilding a past state.
const replayTime = 10 * time.Second

// GetBalance returns an account after the block of height. Height 0 selects the current state. A past proof
// costs a node a replay, so the client asks for one only if no quorum agrees on the balance.
func (c *Client) GetBalance(ctx context.Context, id types.AccountID, height types.Height) (Account, error) {
	if height == 0 {
		return c.GetAccount(ctx, id)
	}
	ownFirm, err := c.findOwnFirm(ctx, id)
	if err != nil {
		return Account{}, err
	}
	read := quorumRead[Account]{
		ownFirm: ownFirm, workTime: historyReadTime, readsHistory: true,
		confirms: func(witness, candidate Account) bool { return witness == candidate },
		send: func(ctx context.Context, n *node) (Account, error) {
			response, err := callAuthorized(ctx, c, n, n.Query.GetBalance, &zuvarov1.GetBalanceRequest{Id: uint64(id), Height: uint64(height)})
			if err != nil {
				return Account{}, err
			}
			return newAccount(response.GetAccount(), response.GetHeight(), height)
		},
	}
	account, err := retryRead(ctx, c, ownFirm, func(ctx context.Context) (Account, error) {
		account, err := read.runPass(ctx, c)
		if !errors.Is(err, ErrNoQuorum) {
			return account, err
		}
		list, err := c.newBalanceProofRead(ownFirm, id, height).runPass(ctx, c)
		if err != nil {
			return Account{}, err
		}
		return list.accounts[0], nil
	})
	return account, explainMissingHistory(err)
}

// ProveBalance is GetBalance with a verified proof, whose Encode method gives the file that
// "zuvaro verify" checks. For a past height the node replays blocks, which can take minutes.
func (c *Client) ProveBalance(ctx context.Context, id types.AccountID, height types.Height) (Account, *verify.AccountFile, error) {
	ownFirm, err := c.findOwnFirm(ctx, id)
	if err != nil {
		return Account{}, nil, err
	}
	list, err := c.newBalanceProofRead(ownFirm, id, height).fetchAnswer(ctx, c)
	if err != nil {
		return Account{}, nil, explainMissingHistory(err)
	}
	return list.accounts[0], list.file, nil
}

func (c *Client) newBalanceProofRead(ownFirm string, id types.AccountID, height types.Height) quorumRead[*accountList] {
	workTime, minHeight := replayTime, height
	if height == 0 {
		workTime, minHeight = historyReadTime, c.chain.getHeight()
	}
	read := newAccountsRead(ownFirm, workTime, func(ctx context.Context, n *node) (*accountList, error) {
		list, err := c.readBalanceProof(ctx, n, id, height)
		if err != nil {
			return nil, err
		}
		return list, checkReadHeight(uint64(list.height), minHeight)
	})
	if height != 0 {
		read.isProven, read.readsHistory = read.isProvenAtItsHeight, true
	}
	return read
}

func (c *Client) readBalanceProof(ctx context.Context, n *node, id types.AccountID, height types.Height) (*accountList, error) {
	response, err := callAuthorized(ctx, c, n, n.Query.GetBalance, &zuvarov1.GetBalanceRequest{Id: uint64(id), Height: uint64(height), IncludeProof: true})
	if err != nil {
		return nil, err
	}
	file, err := verify.DecodeAccountFile([]byte(response.GetProofFile()))
	if err != nil {
		return nil, err
	}
	proven := &file.Proof.Account
	if proven.ID != id || (height != 0 && file.GetHeight() != height) {
		return nil, fmt.Errorf("%w: got account %d at height %d", verify.ErrInvalid, proven.ID, file.GetHeight())
	}
	confirmation, err := c.chain.verifyConfirmation(ctx, n, file.GetConfirmation().AppendTo(nil))
	if err != nil {
		return nil, err
	}
	// The file is rebuilt from verified parts only.
	file = c.chain.lightClient.NewAccountFile(confirmation, &file.Proof)
	firmName, isNameProven := c.resolveFirmName(proven.Firm, response.GetAccount().GetFirm())
	account := Account{ID: id, Firm: firmName, Asset: proven.Asset, Balance: proven.Balance, Reserved: proven.Reserved, Height: file.GetHeight()}
	return &accountList{accounts: []Account{account}, height: account.Height, isComplete: isNameProven, file: file}, file.VerifyAccount()
}
