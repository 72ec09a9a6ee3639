package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	// historyReadTime is the time allowed to a node for reading stored blocks or entries.
	historyReadTime = time.Second
	// replayTime is the time allowed to a node for rebuilding a past state.
	replayTime = 10 * time.Second
)

// GetTransfer returns the verified result of the transfer or action with which the firm with firmName
// used reference, or ErrNotFound.
func (c *Client) GetTransfer(ctx context.Context, firmName, reference string) (Result, error) {
	firmID, isKnown := c.findFirmID(firmName)
	return c.readTransfer(ctx, &zuvarov1.GetTransferRequest{Firm: firmName, Reference: reference}, func(result *Result) bool {
		outcome := result.GetOutcome()
		return outcome.GetReference() == reference && outcome.Status.UsesReference() && (!isKnown || outcome.Firm == firmID)
	})
}

// GetTransferAt returns the verified result at position, or ErrNotFound. The client must be party to it.
func (c *Client) GetTransferAt(ctx context.Context, position types.Position) (Result, error) {
	return c.readTransfer(ctx, &zuvarov1.GetTransferRequest{Position: convertPosition(position)}, func(result *Result) bool {
		return result.Height == position.Height && result.Index == position.Index
	})
}

// findFirmID knows the founding firms and those whose key the client holds.
func (c *Client) findFirmID(name string) (types.FirmID, bool) {
	if firm := c.firms[name]; firm != nil {
		return firm.signer.Firm, true
	}
	return c.genesis.FindFirm(name)
}

func (c *Client) readTransfer(ctx context.Context, message *zuvarov1.GetTransferRequest, isRequested func(*Result) bool) (Result, error) {
	return runQuery(ctx, c, historyReadTime, message, func(ctx context.Context, n *node, call *connect.Request[zuvarov1.GetTransferRequest]) (Result, error) {
		response, err := n.Ledger.GetTransfer(ctx, call)
		if err != nil {
			return Result{}, err
		}
		results, err := c.verifyResults(ctx, n, []*zuvarov1.ConfirmedBlock{response.Msg.GetBlock()}, response.Msg.GetProof())
		if err != nil {
			return Result{}, err
		}
		if !isRequested(&results[0]) {
			return Result{}, fmt.Errorf("%w: the node proved another outcome than the requested one", verify.ErrInvalid)
		}
		return results[0], nil
	})
}

// GetBalance returns an account after the block of height, as a trusted node states it. Height 0
// selects the current state.
func (c *Client) GetBalance(ctx context.Context, id types.AccountID, height types.Height) (Account, error) {
	message := &zuvarov1.GetBalanceRequest{Id: uint64(id), Height: uint64(height)}
	return runQuery(ctx, c, historyReadTime, message, func(ctx context.Context, n *node, call *connect.Request[zuvarov1.GetBalanceRequest]) (Account, error) {
		response, err := n.Query.GetBalance(ctx, call)
		if err != nil {
			return Account{}, err
		}
		return newAccount(response.Msg.GetAccount(), response.Msg.GetHeight(), height)
	})
}

// ProveBalance is GetBalance with a verified proof, whose Encode method gives the file that
// "zuvaro verify" checks. For a past height the node replays blocks, which can take minutes.
func (c *Client) ProveBalance(ctx context.Context, id types.AccountID, height types.Height) (Account, *verify.AccountFile, error) {
	message, workTime, minHeight := &zuvarov1.GetBalanceRequest{Id: uint64(id), Height: uint64(height), IncludeProof: true}, replayTime, height
	if height == 0 {
		workTime, minHeight = historyReadTime, c.chain.getHeight()
	}
	type provenAccount struct {
		file     *verify.AccountFile
		firmName string
	}
	proven, err := runQuery(ctx, c, workTime, message, func(ctx context.Context, n *node, call *connect.Request[zuvarov1.GetBalanceRequest]) (*provenAccount, error) {
		response, err := n.Query.GetBalance(ctx, call)
		if err != nil {
			return nil, err
		}
		file, err := verify.DecodeAccountFile([]byte(response.Msg.GetProofFile()))
		if err != nil {
			return nil, err
		}
		if file.Proof.Account.ID != id || (height != 0 && file.GetHeight() != height) {
			return nil, fmt.Errorf("%w: got account %d at height %d", verify.ErrInvalid, file.Proof.Account.ID, file.GetHeight())
		}
		confirmation, err := c.chain.verifyConfirmation(ctx, n, file.GetConfirmation().AppendTo(nil))
		if err != nil {
			return nil, err
		}
		// The file is rebuilt from verified parts only.
		file = c.chain.lightClient.NewAccountFile(confirmation, &file.Proof)
		firmName := cmp.Or(c.chain.lightClient.GetAnchor().GetFirmName(file.Proof.Account.Firm), response.Msg.GetAccount().GetFirm())
		return &provenAccount{file, firmName}, errors.Join(file.VerifyAccount(), checkReadHeight(uint64(file.GetHeight()), minHeight))
	})
	if err != nil {
		return Account{}, nil, err
	}
	account := &proven.file.Proof.Account
	return Account{ID: id, Firm: proven.firmName, Asset: account.Asset, Balance: account.Balance, Height: proven.file.GetHeight()}, proven.file, nil
}
