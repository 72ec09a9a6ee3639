package api

import (
	"context"
	"errors"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/statements"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// replayTimeout bounds the replay within one call. The next call continues it.
const replayTimeout = 10 * time.Second

// GetBalance implements zuvarov1connect.QueryServiceHandler.
func (s *service) GetBalance(ctx context.Context, request *connect.Request[zuvarov1.GetBalanceRequest]) (*connect.Response[zuvarov1.GetBalanceResponse], error) {
	height := types.Height(request.Msg.Height)
	account, currentHeight, err := s.readAccountFrom(ctx, request.Header(), types.AccountID(request.Msg.Id), height)
	if err != nil {
		return nil, err
	}
	response, convert := new(zuvarov1.GetBalanceResponse), convertAccount
	switch {
	case request.Msg.IncludeProof:
		file, err := s.proveAccount(ctx, account.ID, height)
		if err != nil {
			return nil, err
		}
		account, height, response.ProofFile = file.Proof.Account, file.GetHeight(), string(file.Encode())
	case height == 0:
		height = currentHeight
	case height == currentHeight:
		convert = convertPastAccount // A node at a later height gives the same answer.
	default:
		convert = convertPastAccount
		if account, err = s.rewindAccount(ctx, account, currentHeight, height); err != nil {
			return nil, err
		}
		if err := s.checkAccountExisted(ctx, &account, height); err != nil {
			return nil, err
		}
	}
	response.Height, response.Account = uint64(height), convert(&account, s.getFirmName(account.Firm))
	return connect.NewResponse(response), nil
}

// readAccountFrom authorizes the caller and reads an account at minHeight or later. A minHeight of 0
// makes the read linearizable.
func (s *service) readAccountFrom(ctx context.Context, header http.Header, id types.AccountID, minHeight types.Height) (types.Account, types.Height, error) {
	caller, err := s.requireCaller(ctx, header)
	if err != nil {
		return types.Account{}, 0, err
	}
	var consistency *zuvarov1.ReadConsistency
	if minHeight != 0 {
		consistency = &zuvarov1.ReadConsistency{MinHeight: uint64(minHeight)}
	}
	return s.readAccount(ctx, caller, id, consistency)
}

// proveAccount proves an existing account after the committed block of height, or now for height 0.
func (s *service) proveAccount(ctx context.Context, id types.AccountID, height types.Height) (*verify.AccountFile, error) {
	if err := s.waitForHeight(ctx, 1); err != nil { // No certificate covers the genesis state.
		return nil, err
	}
	proof, current, _ := s.State.ProveAccount(id)
	if height == 0 {
		height = current.Height - 1
	}
	// This comes first, so that a silent archive occupies no replay.
	confirmation, err := s.waitForConfirmation(ctx, height)
	if err != nil {
		return nil, err
	}
	if height != current.Height-1 {
		if s.Replayer == nil {
			return nil, newError(codeHistoryUnavailable, "this node proves only current balances; %s", enableStatementsHint)
		}
		if err := getCall(ctx).enterLane(ctx, replayLane, 0); err != nil {
			return nil, err
		}
		replayContext, cancel := context.WithTimeout(ctx, replayTimeout)
		defer cancel()
		if proof, err = s.Replayer.ProveAccount(replayContext, id, height); err != nil {
			return nil, err
		}
	}
	if proof == nil {
		return nil, newError(codeNotFound, "account %d did not exist at height %d", id, height)
	}
	return s.LightClient.NewAccountFile(confirmation, proof), nil
}

// checkAccountExisted fails with NOT_FOUND if account, which is rewound to height, was opened later. A balance or an
// entry shows that it was not. Without either, only the state of that height tells.
func (s *service) checkAccountExisted(ctx context.Context, account *types.Account, height types.Height) error {
	if account.Balance != 0 {
		return nil
	}
	hasEntry, heights := false, store.Range{First: s.Statements.GetFirstKeptHeight(), Last: height}
	_ = s.Statements.VisitPostings(account, heights, func(statements.Posting) bool { // The proof also serves after an error.
		hasEntry = true
		return false
	})
	if hasEntry {
		return nil
	}
	_, err := s.proveAccount(ctx, account.ID, height)
	return err
}

// rewindAccount takes an account as of currentHeight back to height, by undoing its indexed entries.
// The balance of an account that was opened later is 0.
func (s *service) rewindAccount(ctx context.Context, account types.Account, currentHeight, height types.Height) (types.Account, error) {
	if height >= currentHeight {
		return account, nil
	}
	undone := store.Range{First: height + 1, Last: currentHeight}
	if err := s.waitForStatements(ctx, account.Firm, undone); err != nil {
		return account, err
	}
	change, err := s.Statements.SumChanges(&account, undone)
	account.Balance -= types.Amount(change)
	return account, err
}

const enableStatementsHint = "ask a follower, or a validator with index.statements = true"

// waitForStatements waits at most getCatchUpTimeout until the statements of firm have heights, which may be empty.
func (s *service) waitForStatements(ctx context.Context, firm types.FirmID, heights store.Range) error {
	if s.Statements == nil {
		return newError(codeHistoryUnavailable, "this node does not index account entries; %s", enableStatementsHint)
	}
	if err := s.checkIndexesFirm(firm); err != nil {
		return err
	}
	err := s.Statements.CheckCoverage(firm, heights)
	if !errors.Is(err, statements.ErrPending) {
		return err
	}
	return waitWithoutTurn(ctx, s.getCatchUpTimeout(), func(ctx context.Context) error { return s.Statements.WaitUntilCovered(ctx, firm, heights) })
}
