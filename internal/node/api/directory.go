package api

import (
	"context"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ListAssets implements zuvarov1connect.LedgerServiceHandler.
func (s *service) ListAssets(ctx context.Context, _ *connect.Request[zuvarov1.ListAssetsRequest]) (*connect.Response[zuvarov1.ListAssetsResponse], error) {
	directory, view, err := s.readDirectory(ctx)
	if err != nil {
		return nil, err
	}
	response := &zuvarov1.ListAssetsResponse{Height: uint64(view.GetHeight() - 1)}
	for _, entry := range directory.Assets {
		response.Assets = append(response.Assets, &zuvarov1.Asset{
			Code: entry.Asset.GetCode(), Decimals: uint32(entry.Asset.GetDecimals()), Issuer: s.getFirmName(entry.Issuer),
		})
	}
	return connect.NewResponse(response), nil
}

// ListFirms implements zuvarov1connect.LedgerServiceHandler.
func (s *service) ListFirms(ctx context.Context, _ *connect.Request[zuvarov1.ListFirmsRequest]) (*connect.Response[zuvarov1.ListFirmsResponse], error) {
	directory, view, err := s.readDirectory(ctx)
	if err != nil {
		return nil, err
	}
	response := &zuvarov1.ListFirmsResponse{Height: uint64(view.GetHeight() - 1)}
	for _, firm := range directory.Firms {
		response.Firms = append(response.Firms, &zuvarov1.Firm{Id: uint32(firm.ID), Name: firm.Name, IsSuspended: firm.Status != ledger.FirmActive})
	}
	return connect.NewResponse(response), nil
}

// getFirmName returns "" for an unknown id, which an outcome with the status unauthorized can claim.
func (s *service) getFirmName(id types.FirmID) string {
	if firms := s.State.GetFirms(); int(id) < len(firms) {
		return firms[id].Name
	}
	return ""
}

func (s *service) findFirm(name string) (types.FirmID, error) {
	firm, exists := s.State.FindFirm(name)
	if !exists {
		return 0, unknownFirmError{newError(codeInvalidRequest, "no firm is named %.80q at height %d", name, s.History.GetHeight())}
	}
	return firm.ID, nil
}
