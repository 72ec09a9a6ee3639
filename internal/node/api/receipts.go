package api

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// GetReceipts implements zuvarov1connect.LedgerServiceHandler.
func (s *service) GetReceipts(ctx context.Context, request *connect.Request[zuvarov1.GetReceiptsRequest],
) (*connect.Response[zuvarov1.GetReceiptsResponse], error) {
	if err := checkCount("positions", len(request.Msg.Positions), zuvarov1.MaxReceiptPositions); err != nil {
		return nil, err
	}
	caller, err := s.requireCaller(ctx, request.Header())
	if err != nil {
		return nil, err
	}
	if err := getCall(ctx).chargeMemory(len(request.Msg.Positions) * provenOutcomeBytes); err != nil {
		return nil, err
	}
	positions := make([]types.Position, len(request.Msg.Positions))
	for index, position := range request.Msg.Positions {
		if positions[index], err = parsePosition(position); err != nil {
			return nil, err
		}
	}
	indexesByHeight := map[types.Height][]uint32{}
	for _, position := range positions {
		indexesByHeight[position.Height] = append(indexesByHeight[position.Height], position.Index)
	}
	if request.Msg.IsCompact {
		return s.proveSubsets(ctx, caller, indexesByHeight, request.Msg.IncludePayloads)
	}
	response := &zuvarov1.GetReceiptsResponse{Proofs: make([]*zuvarov1.OutcomeProof, len(positions))}
	var block *history.Block
	for _, index := range orderByHeight(positions) {
		if height := positions[index].Height; block == nil || block.GetHeight() != height {
			var confirmed *receiptBlock
			if block, confirmed, err = s.readConfirmedBlock(ctx, height, indexesByHeight[height]...); err != nil {
				return nil, err
			}
			response.Blocks = append(response.Blocks, confirmed.toMessage())
		}
		outcome, err := s.proveOutcomeTo(ctx, caller, block, positions[index].Index)
		if err != nil {
			return nil, err
		}
		response.Proofs[index] = outcome.toMessage()
	}
	return connect.NewResponse(response), nil
}

// readBlock returns in a turn. A block that must be decoded takes a turn of blockLane, so that the calls which need it
// gather there and share one load. The others then find it in the cache, or else decode it in their own lane.
func (s *service) readBlock(ctx context.Context, height types.Height) (*history.Block, error) {
	if height <= s.History.GetPrunedHeight() {
		return readArchived(ctx, func(ctx context.Context) (*history.Block, error) { return s.History.GetBlock(ctx, height) })
	}
	c := getCall(ctx)
	if err := c.renewTurn(ctx); err != nil {
		return nil, err
	}
	if block, err := s.History.GetBlockInTurn(ctx, height, c.waitForBlockTurn); block != nil || err != nil {
		return block, err
	}
	if err := c.renewTurn(ctx); err != nil {
		return nil, err
	}
	return s.History.GetBlock(ctx, height)
}

// readBlockPart is readBlock for a caller that needs only the outcomes at indexes, as in history.History.FindBlockPart.
func (s *service) readBlockPart(ctx context.Context, height types.Height, indexes ...uint32) (*history.Block, error) {
	if height <= s.History.GetPrunedHeight() {
		return readArchived(ctx, func(ctx context.Context) (*history.Block, error) {
			return s.History.GetBlockPart(ctx, height, indexes...)
		})
	}
	if err := getCall(ctx).renewTurn(ctx); err != nil {
		return nil, err
	}
	if block, err := s.History.FindBlockPart(ctx, height, indexes...); block != nil || err != nil {
		return block, err
	}
	return s.readBlock(ctx, height)
}

// readConfirmedBlock returns the part of a block that has the outcomes at indexes, with both of its certificates.
func (s *service) readConfirmedBlock(ctx context.Context, height types.Height, indexes ...uint32) (*history.Block, *receiptBlock, error) {
	confirmation, err := s.waitForConfirmation(ctx, height)
	if err != nil {
		return nil, nil, err
	}
	block, err := s.readBlockPart(ctx, height, indexes...)
	if err != nil {
		return nil, nil, err
	}
	return block, &receiptBlock{*confirmation, uint32(block.Results.GetOutcomeCount())}, nil
}

// proveOutcomeTo returns the outcome at index if the caller is party to it.
func (s *service) proveOutcomeTo(ctx context.Context, caller *caller, block *history.Block, index uint32) (*provenOutcome, error) {
	if err := checkOutcomeIndex(block, index); err != nil {
		return nil, err
	}
	outcome := proveOutcome(block, index)
	return outcome, s.checkOutcomeAccess(ctx, caller, block, index, &outcome.Outcome)
}

// orderByHeight returns the indexes of positions by ascending height, so that each block is read once.
func orderByHeight(positions []types.Position) []int {
	indexes := make([]int, len(positions))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortStableFunc(indexes, func(left, right int) int { return cmp.Compare(positions[left].Height, positions[right].Height) })
	return indexes
}
