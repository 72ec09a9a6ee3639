package api

import (
	"context"

	"connectrpc.com/connect"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ListMandates implements zuvarov1connect.LedgerServiceHandler.
func (s *service) ListMandates(ctx context.Context, request *connect.Request[zuvarov1.ListMandatesRequest],
) (*connect.Response[zuvarov1.ListMandatesResponse], error) {
	party, err := s.requireFirmCaller(ctx, request.Header(), request.Msg.Firm)
	if err != nil {
		return nil, err
	}
	directory, view, err := s.readDirectory(ctx)
	if err != nil {
		return nil, err
	}
	response, now := &zuvarov1.ListMandatesResponse{Height: uint64(view.GetHeight() - 1)}, view.Context.ParentTime
	response.ExcludesOpenCycles = view.Protocol >= types.Protocol5
	for firmIndex := range directory.Firms {
		firm := &directory.Firms[firmIndex]
		for index := range firm.Mandates {
			mandate := &firm.Mandates[index]
			if (firm.ID != party && mandate.House != party) || !mandate.IsValidAt(now) {
				continue
			}
			if err := getCall(ctx).chargeMemory(readAccountBytes); err != nil {
				return nil, err
			}
			account, _ := s.State.GetAccount(mandate.Account)
			asset, used := account.Asset, mandate.GetDailySum(now)
			response.Mandates = append(response.Mandates, &zuvarov1.Mandate{
				Firm: firm.Name, House: directory.Firms[mandate.House].Name, Account: uint64(mandate.Account), Asset: asset.GetCode(), Decimals: uint32(asset.GetDecimals()),
				DailyCapDecimal: asset.FormatAmount(mandate.DailyCap), DailyCapMinorUnits: uint64(mandate.DailyCap),
				UsedDecimal: asset.FormatAmount(used), UsedMinorUnits: uint64(used), ExpiryMs: int64(mandate.Expiry),
			})
		}
	}
	return connect.NewResponse(response), nil
}
