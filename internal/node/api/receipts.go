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
		return s.proveSubsets(ctx, caller, indexesByHeight)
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
		outcome, err := s.proveOutcomeTo(caller, block, positions[index].Index)
		if err != nil {
			return nil, err
		}
		response.Proofs[index] = outcome.toMessage()
	}
	return connect.NewResponse(response), nil
}

// GetTransfer implements zuvarov1connect.LedgerServiceHandler.
func (s *service) GetTransfer(ctx context.Context, request *connect.Request[zuvarov1.GetTransferRequest],
) (*connect.Response[zuvarov1.GetTransferResponse], error) {
	caller, err := s.requireCaller(ctx, request.Header())
	if err != nil {
		return nil, err
	}
	position, err := s.locateTransfer(ctx, caller, request.Msg)
	if err == nil && request.Msg.Position == nil {
		position, err = s.locateLatestOutcome(ctx, position)
	}
	if err != nil {
		return nil, err
	}
	block, confirmed, err := s.readConfirmedBlock(ctx, position.Height, position.Index)
	if err != nil {
		return nil, err
	}
	outcome, err := s.proveOutcomeTo(caller, block, position.Index)
	if err != nil {
		return nil, err
	}
	response := &zuvarov1.GetTransferResponse{Transfer: s.convertOutcome(&outcome.Outcome, position), Block: confirmed.toMessage(), Proof: outcome.toMessage()}
	if request.Msg.IncludeReceiptFile {
		response.ReceiptFile = s.encodeReceiptFile(confirmed, outcome)
	}
	return connect.NewResponse(response), nil
}

func (s *service) convertOutcome(outcome *types.Outcome, position types.Position) *zuvarov1.Transfer {
	transfer := &outcome.Transfer
	message := &zuvarov1.Transfer{
		Position: convertPosition(position), Firm: s.getFirmName(outcome.Firm), Reference: outcome.GetReference(),
		DebitAccount: uint64(transfer.Debit), CreditAccount: uint64(transfer.Credit), Status: outcome.GetReportedStatus().String(),
		Amount: uint64(transfer.Amount), AmountMinorUnits: uint64(transfer.Amount), Asset: transfer.Asset.GetCode(), Decimals: uint32(transfer.Asset.GetDecimals()),
	}
	if outcome.Action == nil {
		message.AmountDecimal = transfer.Asset.FormatAmount(transfer.Amount)
	}
	return message
}

func (s *service) locateTransfer(ctx context.Context, caller *caller, request *zuvarov1.GetTransferRequest) (types.Position, error) {
	if (request.Position != nil) == (request.Firm != "" || request.Reference != "") {
		return types.Position{}, newError(codeInvalidRequest, "set either position, or firm and reference")
	}
	if request.Position != nil {
		return parsePosition(request.Position)
	}
	firm, err := s.findFirm(request.Firm)
	if err != nil {
		return types.Position{}, err
	}
	if !caller.canReadReferences(firm) {
		return types.Position{}, newError(codePermissionDenied, "only firm %q and auditors can look up its references", request.Firm)
	}
	queries := []types.ReferenceQuery{{Reference: request.Reference}}
	uses, _, err := s.findReferencesUpTo(ctx, firm, queries, 0)
	if err != nil {
		return types.Position{}, err
	}
	if uses[0].Height != 0 {
		return s.getConfirmedPosition(ctx, firm, queries[0], uses[0])
	}
	file, isFileMissing := s.PredecessorFiles.GetFile(firm)
	if file != nil {
		if err := file.CheckUnused(queries[0]); err != nil {
			return types.Position{}, newError(codeReferenceUsed, "this chain has no receipt, but reference %v", err)
		}
	}
	// The reference is absent only if the node is current and its index has no gap.
	if err := s.checkIndexesFirm(firm); err != nil {
		return types.Position{}, err
	}
	height, err := s.waitUntilCurrent(ctx)
	if err != nil {
		return types.Position{}, err
	}
	uses, covered, err := s.findReferencesUpTo(ctx, firm, queries, height)
	switch {
	case err != nil:
		return types.Position{}, err
	case uses[0].Height != 0:
		return s.getConfirmedPosition(ctx, firm, queries[0], uses[0])
	case isFileMissing:
		return types.Position{}, newError(codeHistoryUnavailable, "reference %q is not on this chain, and this node lacks the firm's reference file of the earlier chain", request.Reference)
	case covered.First > 1:
		return types.Position{}, newError(codeHistoryUnavailable, "reference %q is not in heights %d to %d, and this node has not indexed earlier ones",
			request.Reference, covered.First, covered.Last)
	default:
		return types.Position{}, newError(codeNotFound, "firm %q has not used reference %q up to height %d", request.Firm, request.Reference, covered.Last)
	}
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
func (s *service) proveOutcomeTo(caller *caller, block *history.Block, index uint32) (*provenOutcome, error) {
	if err := checkOutcomeIndex(block, index); err != nil {
		return nil, err
	}
	outcome := proveOutcome(block, index)
	if !s.canReadOutcome(caller, &outcome.Outcome) {
		return nil, newNoPartyError(block, index)
	}
	return outcome, nil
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
