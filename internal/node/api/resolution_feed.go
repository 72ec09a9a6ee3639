package api

import (
	"context"
	"time"

	"connectrpc.com/connect"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// addResolution appends outcome, and its block unless that is the latest in message.
func (s *service) addResolution(message *zuvarov1.Resolutions, outcome *provenOutcome, block *receiptBlock) {
	if count := len(message.Blocks); count == 0 || message.Blocks[count-1].Height != uint64(block.GetHeight()) {
		message.Blocks = append(message.Blocks, block.toMessage())
	}
	message.Transfers, message.Proofs = append(message.Transfers, s.convertTransfer(outcome)), append(message.Proofs, outcome.toMessage())
}

// FindResolutions implements zuvarov1connect.WaitingServiceHandler.
func (s *service) FindResolutions(ctx context.Context, request *connect.Request[zuvarov1.FindResolutionsRequest],
) (*connect.Response[zuvarov1.FindResolutionsResponse], error) {
	message := request.Msg
	if err := checkCount("outcomes", len(message.Outcomes), zuvarov1.MaxReceiptPositions); err != nil {
		return nil, err
	}
	firm, err := s.requireFirm(ctx, request.Header(), message.Firm)
	if err != nil {
		return nil, err
	}
	if err := getCall(ctx).chargeMemory(len(message.Outcomes) * provenOutcomeBytes); err != nil {
		return nil, err
	}
	outcomes := make([]firstOutcome, len(message.Outcomes))
	for index, interim := range message.Outcomes {
		outcomes[index] = firstOutcome{firm: firm, reference: interim.Reference}
		if outcomes[index].position, err = parsePosition(interim.Position); err != nil {
			return nil, err
		}
		if err := types.ValidateReference(interim.Reference); err != nil {
			return nil, newError(codeInvalidRequest, "%v", err)
		}
	}
	height := types.Height(message.MinHeight)
	if height == 0 {
		height, err = s.waitUntilCurrent(ctx)
	} else {
		err = s.waitForHeight(ctx, height)
	}
	if err != nil {
		return nil, err
	}
	resolutions := new(zuvarov1.Resolutions)
	err = s.visitResolutions(ctx, outcomes, height, func(_ int, outcome *provenOutcome, block *receiptBlock) { s.addResolution(resolutions, outcome, block) })
	return connect.NewResponse(&zuvarov1.FindResolutionsResponse{Resolutions: resolutions}), err
}

// ReadResolutions implements zuvarov1connect.WaitingServiceHandler.
func (s *service) ReadResolutions(ctx context.Context, request *connect.Request[zuvarov1.ReadResolutionsRequest],
) (*connect.Response[zuvarov1.ReadResolutionsResponse], error) {
	firm, err := s.requireFirm(ctx, request.Header(), request.Msg.Firm)
	if err != nil {
		return nil, err
	}
	pageSize, err := parsePageSize(request.Msg.PageSize)
	if err != nil {
		return nil, err
	}
	cursor, err := parsePosition(request.Msg.Cursor)
	if err == nil {
		err = s.waitForHeight(ctx, cursor.Height)
	}
	if err != nil {
		return nil, err
	}
	resolutions, height, deadline := new(zuvarov1.Resolutions), s.History.GetHeight(), time.Now().Add(feedScanTime)
	for hasMore := true; hasMore; hasMore = cursor.Height <= height && len(resolutions.Proofs) < pageSize && time.Now().Before(deadline) {
		if cursor, err = s.scanResolutions(ctx, resolutions, firm, cursor, pageSize); err != nil {
			return nil, err
		}
	}
	return connect.NewResponse(&zuvarov1.ReadResolutionsResponse{Resolutions: resolutions, NextCursor: convertPosition(cursor), Height: uint64(height)}), nil
}

// scanResolutions adds those of firm in the cursor's block until message has pageSize, and returns the next cursor.
func (s *service) scanResolutions(ctx context.Context, message *zuvarov1.Resolutions, firm types.FirmID, cursor types.Position, pageSize int) (types.Position, error) {
	block, confirmed, err := s.readConfirmedBlock(ctx, cursor.Height)
	if err != nil {
		return cursor, err
	}
	next := types.Position{Height: cursor.Height + 1}
	var indexes []uint32
	for index, outcome := range block.Results.GetResolutions() {
		if outcome.Firm != firm {
			continue
		}
		ownIndex, isFound := findOwnResolution(block, index, firm, outcome.GetReference())
		if !isFound || ownIndex < cursor.Index {
			continue
		}
		if len(message.Proofs)+len(indexes) == pageSize {
			next = types.Position{Height: cursor.Height, Index: ownIndex}
			break
		}
		indexes = append(indexes, ownIndex)
	}
	if err := getCall(ctx).chargeMemory(len(indexes) * provenOutcomeBytes); err != nil {
		return cursor, err
	}
	for _, index := range indexes {
		s.addResolution(message, proveOutcome(block, index), confirmed)
	}
	return next, nil
}
