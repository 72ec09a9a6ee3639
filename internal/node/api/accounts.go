package api

import (
	"context"

	"connectrpc.com/connect"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// readAccountBytes is the memory of one account of GetAccounts, with its part of a proof.
const readAccountBytes = 512

// GetAccount implements zuvarov1connect.LedgerServiceHandler.
func (s *service) GetAccount(ctx context.Context, request *connect.Request[zuvarov1.GetAccountRequest],
) (*connect.Response[zuvarov1.GetAccountResponse], error) {
	caller, err := s.requireCaller(ctx, request.Header())
	if err != nil {
		return nil, err
	}
	account, height, err := s.readAccount(ctx, caller, types.AccountID(request.Msg.Id), request.Msg.Consistency)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&zuvarov1.GetAccountResponse{Height: uint64(height), Account: convertAccount(&account, s.getFirmName(account.Firm))}), nil
}

// readAccount returns an account that the caller may see, and the height of the read.
func (s *service) readAccount(ctx context.Context, caller *caller, id types.AccountID, consistency *zuvarov1.ReadConsistency,
) (types.Account, types.Height, error) {
	accounts, height, err := s.readAccounts(ctx, []types.AccountID{id}, consistency)
	switch {
	case err != nil:
		return types.Account{}, 0, err
	case len(accounts) == 0 && consistency != nil:
		return s.readAccount(ctx, caller, id, nil) // A lagging node may not know the account yet.
	case len(accounts) == 0:
		return types.Account{}, 0, newError(codeNotFound, "account %d does not exist at height %d", id, height)
	case !caller.canReadAccounts(accounts[0].Firm):
		return types.Account{}, 0, newError(codePermissionDenied, "account %d requires a key of its owner with the read role, or an auditor key", id)
	}
	return accounts[0], height, nil
}

// GetAccounts implements zuvarov1connect.LedgerServiceHandler.
func (s *service) GetAccounts(ctx context.Context, request *connect.Request[zuvarov1.GetAccountsRequest],
) (*connect.Response[zuvarov1.GetAccountsResponse], error) {
	if err := checkCount("ids", len(request.Msg.Ids), zuvarov1.MaxAccounts); err != nil {
		return nil, err
	}
	caller, err := s.requireCaller(ctx, request.Header())
	if err != nil {
		return nil, err
	}
	if err := getCall(ctx).chargeMemory(len(request.Msg.Ids) * readAccountBytes); err != nil {
		return nil, err
	}
	ids := parseAccountIDs(request.Msg.Ids)
	if request.Msg.IncludeProof {
		return s.proveAccounts(ctx, caller, ids, request.Msg.Consistency)
	}
	accounts, height, err := s.readAccounts(ctx, ids, request.Msg.Consistency)
	if err != nil {
		return nil, err
	}
	firms := s.State.GetFirms()
	response := &zuvarov1.GetAccountsResponse{Height: uint64(height)}
	for index := range accounts {
		if account := &accounts[index]; caller.canReadAccounts(account.Firm) {
			response.Accounts = append(response.Accounts, convertAccount(account, firms[account.Firm].Name))
		}
	}
	return connect.NewResponse(response), nil
}

func parseAccountIDs(numbers []uint64) []types.AccountID {
	ids := make([]types.AccountID, len(numbers))
	for index, number := range numbers {
		ids[index] = types.AccountID(number)
	}
	return ids
}

// proveAccounts is GetAccounts with a proof.
func (s *service) proveAccounts(ctx context.Context, caller *caller, ids []types.AccountID, consistency *zuvarov1.ReadConsistency,
) (*connect.Response[zuvarov1.GetAccountsResponse], error) {
	if err := s.waitForHeight(ctx, 1); err != nil { // No certificate covers the genesis state.
		return nil, err
	}
	var proof *types.AccountsProof
	var height types.Height
	if err := s.readState(ctx, consistency, func() types.Height {
		proof, height = s.State.ProveAccounts(ids, caller.canReadAccounts)
		return height
	}); err != nil {
		return nil, err
	}
	confirmation, err := s.waitForConfirmation(ctx, height)
	if err != nil {
		return nil, err
	}
	firms := s.State.GetFirms()
	response := &zuvarov1.GetAccountsResponse{Height: uint64(height), Proof: &zuvarov1.AccountsProof{
		Confirmation: confirmation.AppendTo(nil), AccountCount: proof.AccountCount, RemainderHash: proof.RemainderHash[:],
	}}
	for _, proven := range proof.Ranges {
		message := &zuvarov1.AccountRange{FirstIndex: proven.FirstIndex, Proof: concatenateHashes(proven.Path)}
		for index := range proven.Accounts {
			account := &proven.Accounts[index]
			message.FirmIds, message.Salts = append(message.FirmIds, uint32(account.Firm)), append(message.Salts, proven.Salts[index][:]...)
			response.Accounts = append(response.Accounts, convertAccount(account, firms[account.Firm].Name))
		}
		response.Proof.Ranges = append(response.Proof.Ranges, message)
	}
	return connect.NewResponse(response), nil
}

// readAccounts returns those of ids that exist, all at one height.
func (s *service) readAccounts(ctx context.Context, ids []types.AccountID, consistency *zuvarov1.ReadConsistency,
) (accounts []types.Account, height types.Height, err error) {
	err = s.readState(ctx, consistency, func() types.Height {
		accounts, height = s.State.GetAccounts(ids)
		return height
	})
	return accounts, height, err
}

func convertAccount(account *types.Account, firmName string) *zuvarov1.Account {
	message := convertPastAccount(account, firmName)
	message.ReservedBalance, message.ReservedMinorUnits = account.Asset.FormatAmount(account.Reserved), uint64(account.Reserved)
	message.AvailableBalance, message.AvailableMinorUnits = account.Asset.FormatAmount(account.GetAvailable()), uint64(account.GetAvailable())
	return message
}

// convertPastAccount omits the reservation, of which statements keep no history.
func convertPastAccount(account *types.Account, firmName string) *zuvarov1.Account {
	return &zuvarov1.Account{
		Id: uint64(account.ID), Firm: firmName, Asset: account.Asset.GetCode(), Decimals: uint32(account.Asset.GetDecimals()),
		Balance: account.Asset.FormatAmount(account.Balance), BalanceMinorUnits: uint64(account.Balance), IsClosed: account.IsClosed,
	}
}
