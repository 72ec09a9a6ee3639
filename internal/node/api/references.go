package api

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/references"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/referencetable"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// CheckReferences implements zuvarov1connect.LedgerServiceHandler.
func (s *service) CheckReferences(ctx context.Context, request *connect.Request[zuvarov1.CheckReferencesRequest],
) (*connect.Response[zuvarov1.CheckReferencesResponse], error) {
	message := request.Msg
	if err := checkCount("references", len(message.References), zuvarov1.MaxReferences); err != nil {
		return nil, err
	}
	firm, err := s.requireFirmCaller(ctx, request.Header(), message.Firm)
	if err != nil {
		return nil, err
	}
	if err := s.checkIndexesFirm(firm); err != nil {
		return nil, err
	}
	if err := getCall(ctx).chargeMemory(len(message.References) * submittedRowBytes); err != nil {
		return nil, err
	}
	queries, err := parseReferenceQueries(message)
	if err != nil {
		return nil, newError(codeInvalidRequest, "%v", err)
	}
	indexedHeight := s.Index.GetCoverage(firm)
	// Execution misses lookalikes of a use in an earlier protocol, so no checked height may leave one out.
	uses, covered, err := s.findReferencesUpTo(ctx, firm, queries, max(types.Height(message.MinHeight), s.State.GetLastOutdatedHeight()))
	if err != nil {
		return nil, err
	}
	response := &zuvarov1.CheckReferencesResponse{CoveredRange: convertRange(covered), Protocol: uint32(s.State.GetView().Protocol), ComparesPayeeTerms: true}
	if hash, isFound := s.State.FindCheckedHash(covered.Last); isFound {
		response.CheckedHash = hash[:]
	}
	if !slices.ContainsFunc(queries, func(query types.ReferenceQuery) bool { return query.Terms == 0 }) {
		if response.ReferenceRule = types.ReferenceRule; covered.Last <= indexedHeight {
			response.ReferenceRule = types.ExtendedReferenceRule
		}
	}
	for index, use := range uses {
		if use.Height != 0 {
			response.UsedReferences = append(response.UsedReferences,
				&zuvarov1.UsedReference{ReferenceIndex: uint32(index), Position: convertPosition(use.Position), IsUnconfirmed: use.IsUnconfirmed})
		}
	}
	if len(uses) > 0 && len(response.UsedReferences) == len(uses) {
		if err := getCall(ctx).continueAsRead(ctx); err != nil {
			return nil, err
		}
	}
	return connect.NewResponse(response), nil
}

func parseReferenceQueries(message *zuvarov1.CheckReferencesRequest) ([]types.ReferenceQuery, error) {
	if len(message.Transfers) == 0 {
		return types.JoinQueries(message.References, message.Terms)
	}
	if len(message.Terms) > 0 || len(message.Transfers) != len(message.References) {
		return nil, fmt.Errorf("transfers has %d elements and terms %d, expected one for each of the %d references and none",
			len(message.Transfers), len(message.Terms), len(message.References))
	}
	queries := make([]types.ReferenceQuery, len(message.References))
	for index, terms := range message.Transfers {
		if terms.AmountMinorUnits == 0 {
			return nil, fmt.Errorf("element %d of transfers has no amount_minor_units", index)
		}
		transfer := types.Transfer{
			Debit: types.AccountID(terms.DebitAccount), Credit: types.AccountID(terms.CreditAccount),
			Amount: types.Amount(terms.AmountMinorUnits), Reference: message.References[index],
		}
		queries[index] = transfer.GetReferenceQuery()
	}
	return queries, nil
}

func (s *service) getLocalReferences() references.Local {
	return references.Local{State: s.State, Index: s.Index, PredecessorFiles: s.PredecessorFiles, WaitForArchive: waitForArchiveWithoutTurn}
}

// waitForArchiveWithoutTurn is a referencetable.ArchiveWaiter. If it gets no turn afterwards, the call has ended.
func waitForArchiveWithoutTurn(ctx context.Context, wait func()) {
	_ = waitWithoutTurn(ctx, archiveTimeout, func(context.Context) error { wait(); return nil })
}

func (s *service) checkIndexesFirm(firm types.FirmID) error {
	if !s.getLocalReferences().IndexesFirm(firm) {
		return newError(codeHistoryUnavailable, "this node does not index firm %q; GetStatus lists the firms that it indexes", s.getFirmName(firm))
	}
	return nil
}

// findReferencesUpTo is references.Local.FindChainUses with a covered range that reaches height.
func (s *service) findReferencesUpTo(ctx context.Context, firm types.FirmID, queries []types.ReferenceQuery, height types.Height,
) (uses []references.Use, covered store.Range, err error) {
	for _, query := range queries {
		if err := types.ValidateReference(query.Reference); err != nil {
			return nil, store.Range{}, newError(codeInvalidRequest, "%v", err)
		}
	}
	if err := s.waitForHeight(ctx, height); err != nil {
		return nil, store.Range{}, err
	}
	// The reference window extends the index, but has no payee terms.
	if !slices.ContainsFunc(queries, types.ReferenceQuery.HasPayeeTerms) {
		if uses, covered, err = s.getLocalReferences().FindChainUses(ctx, firm, queries); err != nil || covered.Last >= height {
			return uses, covered, err
		}
	}
	if err := s.waitForIndex(ctx, firm, height); err != nil {
		return nil, covered, err
	}
	if uses, covered, err = s.getLocalReferences().FindChainUses(ctx, firm, queries); err == nil && covered.Last < height {
		err = referencetable.ErrUnavailable // Damage was found after the wait.
	}
	return uses, covered, err
}

// getConfirmedPosition returns the position of use. An unconfirmed one gets the longer timeout of any read of a block.
func (s *service) getConfirmedPosition(ctx context.Context, firm types.FirmID, query types.ReferenceQuery, use references.Use) (types.Position, error) {
	if !use.IsUnconfirmed {
		return use.Position, nil
	}
	block, err := s.readBlock(ctx, use.Height)
	if err != nil {
		return types.Position{}, err
	}
	if int(use.Index) < block.Results.GetOutcomeCount() {
		if outcome := block.Results.GetOutcome(int(use.Index)); outcome.Firm == firm && query.IsUsedBy(&outcome) {
			return use.Position, nil
		}
	}
	return types.Position{}, newError(codeNodeBehind, "this node could not read all probable uses of reference %q in time; retry", query.Reference)
}
