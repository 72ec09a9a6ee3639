package api

import (
	"cmp"
	"context"
	"math"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// groupsPerTurn bounds the groups that ListGroups converts before it yields to other callers.
const groupsPerTurn = 8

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
	groupLimit, byteLimit := math.MaxInt, math.MaxInt
	if request.Msg.PageSize != 0 {
		if groupLimit, err = parsePageSize(request.Msg.PageSize); err != nil {
			return nil, err
		}
		byteLimit = maxPageBytes
	}
	if _, err := s.waitUntilCurrent(ctx); err != nil {
		return nil, err
	}
	query := ledger.InstructionQuery{Cursor: request.Msg.Cursor, IncludesEnded: request.Msg.IncludeEnded, IsSelected: func(group *ledger.Instruction) bool {
		return group.Kind == ledger.PostedGroupInstruction && (request.Msg.Id == "" || group.GetID() == id) && caller.canReadInstruction(group) &&
			len(caller.selectLegs(group)) == len(group.Legs)
	}}
	response, c, responseSize := new(zuvarov1.ListGroupsResponse), getCall(ctx), 0
	for {
		if err := c.renewTurn(ctx); err != nil {
			return nil, err
		}
		query.Limit = min(groupsPerTurn, groupLimit-len(response.Groups))
		reports, cursor, height := s.State.ListInstructions(query)
		for _, report := range reports {
			message := convertGroup(s.State.GetFirms(), report)
			// Without page_size the response has no bound, so it is charged as it grows. chargeResponse replaces this charge.
			response.Groups = appendCounted(response.Groups, message, &responseSize)
			if err := c.setResponseBytes(responseByteFactor * responseSize); err != nil {
				return nil, err
			}
		}
		query.Cursor, response.NextCursor, response.Height = cursor, cursor, uint64(height)
		if cursor == 0 || len(response.Groups) == groupLimit || responseSize >= byteLimit {
			break
		}
	}
	if err := s.waitUntilAcknowledged(ctx, types.Height(response.Height)); err != nil {
		return nil, err
	}
	return connect.NewResponse(response), nil
}

func convertGroup(firms []ledger.Firm, group *ledger.InstructionReport) *zuvarov1.PostedGroup {
	message := &zuvarov1.PostedGroup{
		Id: group.GetID().String(), Poster: firms[group.Firm].Name, Reference: group.Reference,
		State: cmp.Or(group.EndStatus, types.StatusPending).String(), DeadlineMs: uint64(group.Deadline),
	}
	for _, row := range group.Legs {
		message.Rows = append(message.Rows, &zuvarov1.PostedRow{
			DebitAccount: uint64(row.Debit), CreditAccount: uint64(row.Credit), Amount: row.Asset.FormatAmount(row.Amount),
			Asset: row.Asset.GetCode(), Decimals: uint32(row.Asset.GetDecimals()),
		})
	}
	for _, firm := range group.MissingFirms {
		message.MissingFirms = append(message.MissingFirms, firms[firm].Name)
	}
	if end := group.End; end.Height != 0 && group.EndStatus == types.StatusExpired {
		message.ExpiryPosition = convertPosition(end)
	} else if end.Height != 0 { // The action that has ended the group precedes its rows.
		message.EndPosition = convertPosition(types.Position{Height: end.Height, Index: end.Index - 1})
	}
	return message
}
