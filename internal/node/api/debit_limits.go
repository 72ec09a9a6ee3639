package api

import (
	"context"

	"connectrpc.com/connect"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

// ListDebitLimits implements zuvarov1connect.GovernanceServiceHandler.
func (s *governanceService) ListDebitLimits(ctx context.Context, request *connect.Request[zuvarov1.ListDebitLimitsRequest],
) (*connect.Response[zuvarov1.ListDebitLimitsResponse], error) {
	firm, err := s.requireFirm(ctx, request.Header(), request.Msg.Firm)
	if err != nil {
		return nil, err
	}
	directory, view, err := s.readDirectory(ctx)
	if err != nil {
		return nil, err
	}
	response := &zuvarov1.ListDebitLimitsResponse{Height: uint64(view.GetHeight() - 1)}
	for _, limit := range directory.Firms[firm].DebitLimits {
		response.Limits = append(response.Limits, &zuvarov1.DebitLimit{
			Key: limit.Key.String(), Asset: limit.Asset.GetCode(), Amount: limit.Asset.FormatAmount(limit.Amount), PeriodMs: limit.PeriodMs,
			UsedAmount: limit.Asset.FormatAmount(limit.GetUsage(view.Context.ParentTime)),
		})
	}
	return connect.NewResponse(response), nil
}
