package api

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ListAccounts implements zuvarov1connect.LedgerServiceHandler.
func (s *service) ListAccounts(ctx context.Context, request *connect.Request[zuvarov1.ListAccountsRequest],
) (*connect.Response[zuvarov1.ListAccountsResponse], error) {
	caller, err := s.requireCaller(ctx, request.Header())
	if err != nil {
		return nil, err
	}
	firm, err := s.findFirm(request.Msg.Firm)
	if err != nil {
		return nil, err
	}
	if !caller.canReadAccounts(firm) {
		return nil, newError(codePermissionDenied, "the accounts of firm %q require one of its keys with the read role, or an auditor key", request.Msg.Firm)
	}
	pageSize, err := parsePageSize(request.Msg.PageSize)
	if err != nil {
		return nil, err
	}
	if err := getCall(ctx).chargeMemory(pageSize * readAccountBytes); err != nil {
		return nil, err
	}
	response := new(zuvarov1.ListAccountsResponse)
	err = s.readState(ctx, nil, func() types.Height {
		accounts, nextIndex, height := s.State.ListAccounts(firm, int(request.Msg.Cursor), pageSize)
		response.Height, response.NextCursor = uint64(height), uint32(nextIndex)
		for index := range accounts {
			response.Accounts = append(response.Accounts, convertAccount(&accounts[index], request.Msg.Firm))
		}
		return height
	})
	return connect.NewResponse(response), err
}

// FindUnknownAccounts implements zuvarov1connect.LedgerServiceHandler.
func (s *service) FindUnknownAccounts(ctx context.Context, request *connect.Request[zuvarov1.FindUnknownAccountsRequest],
) (*connect.Response[zuvarov1.FindUnknownAccountsResponse], error) {
	_, ids, err := s.admitAccountRead(ctx, request.Header(), request.Msg.Ids)
	if err != nil {
		return nil, err
	}
	accounts, height, err := s.readAccounts(ctx, ids, nil)
	if err != nil {
		return nil, err
	}
	accounts = slices.DeleteFunc(accounts, func(account types.Account) bool { return account.IsClosed })
	response := &zuvarov1.FindUnknownAccountsResponse{Height: uint64(height)}
	for _, id := range ids {
		if len(accounts) > 0 && accounts[0].ID == id {
			accounts = accounts[1:]
		} else {
			response.Ids = append(response.Ids, uint64(id))
		}
	}
	return connect.NewResponse(response), nil
}
