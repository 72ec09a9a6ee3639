package api

import (
	"context"
	"iter"
	"slices"

	"connectrpc.com/connect"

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
	groups := getGroupsFrom(directory, request.Msg.Cursor)
	if request.Msg.Id != "" {
		groups = slices.Values([]*ledger.PendingGroup{directory.FindGroup(id)})
	} else if request.Msg.Reference != "" {
		groups = findGroupsByReference(directory, request.Msg.Reference)
	}
	response, rowCount := &zuvarov1.ListGroupsResponse{Height: uint64(view.GetHeight() - 1)}, 0
	for group := range groups {
		if group == nil || (request.Msg.Reference != "" && group.Reference != request.Msg.Reference) {
			continue
		}
		state := group.GetState(view.Context.ParentTime)
		if !state.IsOpen() && !request.Msg.IncludeEnded {
			continue
		}
		// The posts of version 1 are few, and a program of release 0.2.0 reads one page.
		if rowCount >= zuvarov1.MaxPageSize && !group.IsVersion1 {
			response.NextCursor = uint64(group.ID.GetPoster())<<cursorFirmShift | group.Sequence
			break
		}
		debitFirms, creditFirms := s.getGroupOwners(group)
		if caller.canReadReferences(group.ID.GetPoster()) || slices.ContainsFunc(debitFirms, caller.canReadReferences) ||
			slices.ContainsFunc(creditFirms, caller.canReadAccounts) {
			response.Groups, rowCount = append(response.Groups, convertGroup(directory, group, state, debitFirms)), rowCount+len(group.Rows)
		}
	}
	return connect.NewResponse(response), getCall(ctx).chargeMemory(rowCount * readAccountBytes)
}

// cursorFirmShift separates the poster from the sequence in a cursor of ListGroups.
const cursorFirmShift = 48

// getGroupsFrom iterates over the groups from cursor on, by poster and then by age.
func getGroupsFrom(directory *ledger.Directory, cursor uint64) iter.Seq[*ledger.PendingGroup] {
	return func(yield func(*ledger.PendingGroup) bool) {
		for firm, sequence := int(cursor>>cursorFirmShift), cursor&(1<<cursorFirmShift-1); firm < len(directory.Firms); firm, sequence = firm+1, 0 {
			for group := range directory.Firms[firm].GetGroups(sequence) {
				if !yield(group) {
					return
				}
			}
		}
	}
}

// findGroupsByReference iterates over each firm's group with reference, which may be nil.
func findGroupsByReference(directory *ledger.Directory, reference string) iter.Seq[*ledger.PendingGroup] {
	groups := make([]*ledger.PendingGroup, len(directory.Firms))
	for firm := range groups {
		groups[firm] = directory.Firms[firm].FindGroupByReference(reference)
	}
	return slices.Values(groups)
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
		State: state.String(), DeadlineMs: uint64(group.Deadline), WaitsForFunds: group.WaitsForFunds, IsNet: group.IsNet,
		IsLegacy: group.IsVersion1, TradeId: group.Trade.String(), EffectiveDeadlineMs: uint64(group.EffectiveDeadline),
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
	} else if group.End.Height != 0 {
		message.EndPosition = convertPosition(group.End)
	}
	return message
}
