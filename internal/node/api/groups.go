package api

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ListGroups implements zuvarov1connect.GovernanceServiceHandler.
func (s *governanceService) ListGroups(ctx context.Context, request *connect.Request[zuvarov1.ListGroupsRequest],
) (*connect.Response[zuvarov1.ListGroupsResponse], error) {
	caller, err := s.requireCaller(ctx, request.Header())
	if err != nil {
		return nil, err
	}
	var id action.GroupID
	if err := id.UnmarshalText([]byte(request.Msg.Id)); err != nil && request.Msg.Id != "" {
		return nil, newError(codeInvalidRequest, "group id: %v", err)
	}
	directory, view, err := s.readDirectory(ctx)
	if err != nil {
		return nil, err
	}
	response := &zuvarov1.ListGroupsResponse{Height: uint64(view.GetHeight() - 1)}
	c, responseSize := getCall(ctx), 0
	for firmIndex := range directory.Firms {
		if err := c.renewTurn(ctx); err != nil {
			return nil, err
		}
		for _, group := range directory.Firms[firmIndex].Groups {
			state := group.GetState(view.Context.ParentTime)
			if (request.Msg.Id != "" && group.ID != id) || (state != ledger.GroupPending && !request.Msg.IncludeEnded) {
				continue
			}
			debitFirms, creditFirms := s.getGroupOwners(group)
			if !caller.canReadGroup(group.ID.GetPoster(), debitFirms, creditFirms) {
				continue
			}
			message := convertGroup(directory, group, state, debitFirms)
			// The response has no pages, so it is charged as it grows. chargeResponse replaces this charge.
			responseSize += proto.Size(message)
			if err := c.setResponseBytes(responseByteFactor * responseSize); err != nil {
				return nil, err
			}
			response.Groups = append(response.Groups, message)
		}
	}
	return connect.NewResponse(response), nil
}

// getGroupOwners returns the owners of each row's accounts, which exist and never change owner.
func (s *governanceService) getGroupOwners(group *ledger.PendingGroup) (debitFirms, creditFirms []types.FirmID) {
	for _, row := range group.Rows {
		debit, _ := s.State.GetAccount(row.Debit)
		credit, _ := s.State.GetAccount(row.Credit)
		debitFirms, creditFirms = append(debitFirms, debit.Firm), append(creditFirms, credit.Firm)
	}
	return debitFirms, creditFirms
}

func convertGroup(directory *ledger.Directory, group *ledger.PendingGroup, state ledger.GroupState, debitFirms []types.FirmID) *zuvarov1.PostedGroup {
	message := &zuvarov1.PostedGroup{
		Id: group.ID.String(), Poster: directory.Firms[group.ID.GetPoster()].Name, Reference: group.Reference,
		State: state.String(), DeadlineMs: uint64(group.Deadline),
	}
	for _, row := range group.Rows {
		message.Rows = append(message.Rows, &zuvarov1.PostedRow{
			DebitAccount: uint64(row.Debit), CreditAccount: uint64(row.Credit), Amount: row.Asset.FormatAmount(row.Amount),
			Asset: row.Asset.GetCode(), Decimals: uint32(row.Asset.GetDecimals()),
		})
	}
	if state == ledger.GroupPending {
		for _, firm := range directory.GetMissingFirms(group, debitFirms) {
			message.MissingFirms = append(message.MissingFirms, directory.Firms[firm].Name)
		}
	} else if state != ledger.GroupExpired {
		message.EndPosition = convertPosition(group.End)
	} else if group.End.Height != 0 {
		message.ExpiryPosition = convertPosition(group.End)
	}
	return message
}
