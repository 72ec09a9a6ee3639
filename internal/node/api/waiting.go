package api

import (
	"context"
	"net/http"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// requireFirm returns the firm with name if the caller may see what it has signed.
func (s *service) requireFirm(ctx context.Context, header http.Header, name string) (types.FirmID, error) {
	caller, err := s.requireCaller(ctx, header)
	if err != nil {
		return 0, err
	}
	firm, err := s.findFirm(name)
	if err == nil && !caller.canReadReferences(firm) {
		err = newError(codePermissionDenied, "the credential is not one of firm %q or of an auditor", name)
	}
	return firm, err
}

// ListWaiting implements zuvarov1connect.WaitingServiceHandler.
func (s *service) ListWaiting(ctx context.Context, request *connect.Request[zuvarov1.ListWaitingRequest],
) (*connect.Response[zuvarov1.ListWaitingResponse], error) {
	firm, err := s.requireFirm(ctx, request.Header(), request.Msg.Firm)
	if err != nil {
		return nil, err
	}
	pageSize, err := parsePageSize(request.Msg.PageSize)
	if err != nil {
		return nil, err
	}
	var entries []*ledger.WaitingEntry
	response := new(zuvarov1.ListWaitingResponse)
	err = s.readState(ctx, nil, func() types.Height {
		// The list is of one height only if no block commits while the immutable set is taken.
		for {
			height, set := s.State.GetView().GetHeight()-1, s.State.GetWaitingSet()
			if height == s.State.GetView().GetHeight()-1 {
				cursor := types.Position{Height: types.Height(request.Msg.Cursor.GetHeight()), Index: request.Msg.Cursor.GetIndex()}
				entries, response.Height = set.ListEntries(firm, cursor, pageSize+1), uint64(height)
				return height
			}
		}
	})
	if err != nil {
		return nil, err
	}
	rowCount := 0
	for index, entry := range entries {
		if rowCount >= pageSize {
			response.NextCursor = convertPosition(entries[index-1].Position)
			break
		}
		response.Entries, rowCount = append(response.Entries, s.convertWaitingEntry(entry)), rowCount+len(entry.Rows)
	}
	return connect.NewResponse(response), getCall(ctx).chargeMemory(rowCount * readAccountBytes)
}

func (s *service) convertWaitingEntry(entry *ledger.WaitingEntry) *zuvarov1.WaitingEntry {
	message := &zuvarov1.WaitingEntry{
		Position: convertPosition(entry.Position), DeadlineMs: uint64(entry.Deadline), IsNet: entry.IsNet, QueueAccount: uint64(entry.Account),
	}
	for index := range entry.Rows {
		row := &entry.Rows[index]
		message.Rows = append(message.Rows, &zuvarov1.WaitingRow{
			Firm: s.getFirmName(row.Signer.Firm), Reference: row.Reference, DebitAccount: uint64(row.Debit), CreditAccount: uint64(row.Credit),
			Amount: row.Asset.FormatAmount(row.Amount), Asset: row.Asset.GetCode(), Decimals: uint32(row.Asset.GetDecimals()),
		})
	}
	return message
}
