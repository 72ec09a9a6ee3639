package api

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencefile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// GetTransfer implements zuvarov1connect.LedgerServiceHandler.
func (s *service) GetTransfer(ctx context.Context, request *connect.Request[zuvarov1.GetTransferRequest],
) (*connect.Response[zuvarov1.GetTransferResponse], error) {
	caller, err := s.requireCaller(ctx, request.Header())
	if err != nil {
		return nil, err
	}
	if firm, err := s.findFirm(request.Msg.Firm); err == nil && request.Msg.Position == nil && !caller.canReadReferences(firm) {
		return s.readOtherFirmsTransfer(ctx, caller, firm, request.Msg)
	}
	return s.readTransfer(ctx, caller, request.Msg)
}

// readTransfer returns errHiddenReference if the caller may not learn whether the reference of message is used.
func (s *service) readTransfer(ctx context.Context, caller *caller, message *zuvarov1.GetTransferRequest) (*connect.Response[zuvarov1.GetTransferResponse], error) {
	position, err := s.locateTransfer(ctx, caller, message)
	if err != nil {
		return nil, err
	}
	block, confirmed, err := s.readConfirmedBlock(ctx, position.Height, position.Index)
	if err == nil {
		err = checkOutcomeIndex(block, position.Index)
	}
	if err != nil {
		return nil, err
	}
	outcome := proveOutcome(block, position.Index)
	if message.Position != nil {
		if err := s.checkOutcomeAccess(ctx, caller, block, position.Index, &outcome.Outcome); err != nil {
			return nil, err
		}
	}
	isReadable := message.Position != nil || s.canReadOutcome(caller, block, position.Index, &outcome.Outcome)
	var legs []uint32
	if !isReadable || message.IncludeLegs {
		if block, legs, err = s.readLegs(ctx, caller, block, outcome); err != nil {
			return nil, err
		}
	}
	if !isReadable {
		if outcome = s.selectPartyOutcome(caller, block, outcome, legs); outcome == nil {
			return nil, errHiddenReference
		}
	}
	response := &zuvarov1.GetTransferResponse{Transfer: s.convertOutcome(&outcome.Outcome, outcome.position), Block: confirmed.toMessage(), Proof: outcome.toMessage()}
	if message.IncludeReceiptFile {
		response.ReceiptFile = s.encodeReceiptFile(confirmed, outcome)
	}
	if message.IncludeLegs && len(legs) > 0 {
		var outcomes []types.Outcome
		response.LegProofs, outcomes = proveSubset(block, confirmed, legs)
		for offset, index := range legs {
			response.Legs = append(response.Legs, s.convertOutcome(&outcomes[offset], types.Position{Height: position.Height, Index: index}))
		}
	}
	return connect.NewResponse(response), nil
}

func (s *service) convertOutcome(outcome *types.Outcome, position types.Position) *zuvarov1.Transfer {
	transfer, fields := &outcome.Transfer, outcome.Transfer.Options.GetFields()
	message := &zuvarov1.Transfer{
		Position: convertPosition(position), Kind: outcome.Kind.String(), Firm: s.getFirmName(outcome.Firm), Reference: outcome.GetReference(),
		DebitAccount: uint64(transfer.Debit), CreditAccount: uint64(transfer.Credit), Status: outcome.GetReportedStatus().String(),
		Amount: uint64(transfer.Amount), AmountMinorUnits: uint64(transfer.Amount), Asset: transfer.Asset.GetCode(), Decimals: uint32(transfer.Asset.GetDecimals()),
		EndToEndId: fields.EndToEndID, MessageHash: formatOptionalHash(fields.MessageHash), TradeId: fields.TradeID, DeadlineMs: int64(fields.Deadline),
	}
	if outcome.Action == nil {
		message.AmountDecimal = transfer.Asset.FormatAmount(transfer.Amount)
	}
	return message
}

// locateTransfer returns the position that request names, or that of the latest outcome of its reference.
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
	isHidden := !caller.canReadReferences(firm)
	first, err := s.locateFirstUse(ctx, firm, request.Reference, isHidden)
	if err == nil {
		return s.locateLatestOutcome(ctx, first)
	}
	if refusal, isRefusal := errors.AsType[*apiError](err); isRefusal && refusal.code == codeReferenceUsed && isHidden {
		err = errHiddenReference
	}
	return first, err
}

// locateFirstUse passes no read barrier if isHidden is set. runWithCurrentRights passes one after the denial, as for a used reference.
func (s *service) locateFirstUse(ctx context.Context, firm types.FirmID, reference string, isHidden bool) (types.Position, error) {
	queries := []types.ReferenceQuery{{Reference: reference}}
	uses, _, err := s.findReferencesUpTo(ctx, firm, queries, 0)
	if err != nil {
		return types.Position{}, err
	}
	if uses[0].Height != 0 {
		return s.getConfirmedPosition(ctx, firm, queries[0], uses[0])
	}
	if file, _ := s.PredecessorFiles.GetFile(firm); file != nil {
		if err := file.CheckUnused(queries[0]); err != nil && !errors.Is(err, referencefile.ErrDamaged) { // A damaged file fails checkReferenceCoverage.
			return types.Position{}, newError(codeReferenceUsed, "this chain has no receipt, but reference %v", err)
		}
	}
	// The reference is absent only if the node is current and its index has no gap.
	if err := s.checkIndexesFirm(firm); err != nil {
		return types.Position{}, err
	}
	height := s.History.GetHeight()
	if !isHidden {
		if height, err = s.waitUntilCurrent(ctx); err != nil {
			return types.Position{}, err
		}
	}
	uses, covered, err := s.findReferencesUpTo(ctx, firm, queries, height)
	switch {
	case err != nil:
		return types.Position{}, err
	case uses[0].Height != 0:
		return s.getConfirmedPosition(ctx, firm, queries[0], uses[0])
	}
	if isHidden {
		return types.Position{}, errHiddenReference
	}
	if err = s.checkReferenceCoverage(firm, reference, covered); err == nil {
		err = newError(codeNotFound, "firm %q has not used reference %q up to height %d", s.getFirmName(firm), reference, covered.Last)
	}
	return types.Position{}, err
}

// checkReferenceCoverage fails unless a lookup that has covered those heights finds every use of firm. It does not depend on whether reference has one.
func (s *service) checkReferenceCoverage(firm types.FirmID, reference string, covered store.Range) error {
	if _, isFileMissing := s.PredecessorFiles.GetFile(firm); isFileMissing {
		return newError(codeHistoryUnavailable, "reference %q has no result on this chain, and this node lacks the firm's reference file of the earlier chain", reference)
	}
	if covered.First > 1 {
		return newError(codeHistoryUnavailable, "reference %q has no result in heights %d to %d, and this node has not indexed earlier ones", reference, covered.First, covered.Last)
	}
	return nil
}
