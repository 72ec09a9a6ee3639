package api

import (
	"context"

	"connectrpc.com/connect"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// LookUpAccounts implements zuvarov1connect.LedgerServiceHandler.
func (s *service) LookUpAccounts(ctx context.Context, request *connect.Request[zuvarov1.LookUpAccountsRequest],
) (*connect.Response[zuvarov1.LookUpAccountsResponse], error) {
	if err := checkCount("ids", len(request.Msg.Ids), zuvarov1.MaxAccounts); err != nil {
		return nil, err
	}
	if _, err := s.requireCaller(ctx, request.Header()); err != nil {
		return nil, err
	}
	if err := getCall(ctx).chargeMemory(len(request.Msg.Ids) * readAccountBytes); err != nil {
		return nil, err
	}
	accounts, height, err := s.readAccounts(ctx, parseAccountIDs(request.Msg.Ids), nil)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&zuvarov1.LookUpAccountsResponse{Height: uint64(height), Accounts: s.convertAccountDetails(accounts)}), nil
}

// ListAccounts implements zuvarov1connect.LedgerServiceHandler.
func (s *service) ListAccounts(ctx context.Context, request *connect.Request[zuvarov1.ListAccountsRequest],
) (*connect.Response[zuvarov1.ListAccountsResponse], error) {
	pageSize, err := parsePageSize(request.Msg.PageSize)
	if err != nil {
		return nil, err
	}
	firm, err := s.requireFirmCaller(ctx, request.Header(), request.Msg.Firm)
	if err != nil {
		return nil, err
	}
	if err := getCall(ctx).chargeMemory(pageSize * readAccountBytes); err != nil {
		return nil, err
	}
	after, isCursorValid := (*types.AccountID)(request.Msg.AfterId), true
	response := new(zuvarov1.ListAccountsResponse)
	if err := s.readState(ctx, nil, func() types.Height {
		if after != nil {
			account, exists := s.State.GetAccount(*after)
			isCursorValid = exists && account.Firm == firm
		}
		ids := s.State.ListAccountIDs(firm, after, pageSize+1)
		accounts, height := s.State.GetAccounts(ids[:min(len(ids), pageSize)])
		response.Height, response.Accounts, response.HasMore = uint64(height), s.convertAccountDetails(accounts), len(ids) > pageSize
		return height
	}); err != nil {
		return nil, err
	}
	if !isCursorValid {
		return nil, newError(codeInvalidRequest, "after_id %d is not an account of firm %q", *after, request.Msg.Firm)
	}
	return connect.NewResponse(response), nil
}

func (s *service) convertAccountDetails(accounts []types.Account) []*zuvarov1.AccountDetails {
	firms, messages := s.State.GetFirms(), make([]*zuvarov1.AccountDetails, len(accounts))
	for index := range accounts {
		account := &accounts[index]
		messages[index] = &zuvarov1.AccountDetails{
			Id: uint64(account.ID), Firm: firms[account.Firm].Name, Asset: account.Asset.GetCode(), Decimals: uint32(account.Asset.GetDecimals()), IsClosed: account.IsClosed,
		}
	}
	return messages
}
