package api

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/references"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/referencetable"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// FindEnds implements zuvarov1connect.LedgerServiceHandler.
func (s *service) FindEnds(ctx context.Context, request *connect.Request[zuvarov1.FindEndsRequest]) (*connect.Response[zuvarov1.FindEndsResponse], error) {
	references := request.Msg.References
	if err := checkCount("references", len(references), zuvarov1.MaxReferences); err != nil {
		return nil, err
	}
	firm, err := s.requireFirmCaller(ctx, request.Header(), request.Msg.Firm)
	if err != nil {
		return nil, err
	}
	for _, reference := range references {
		if err := types.ValidateReference(reference); err != nil {
			return nil, newError(codeInvalidRequest, "%v", err)
		}
	}
	if err := getCall(ctx).chargeMemory(len(references) * submittedRowBytes); err != nil {
		return nil, err
	}
	ends, height, err := s.findEnds(ctx, firm, references)
	if err != nil {
		return nil, err
	}
	response := &zuvarov1.FindEndsResponse{Height: uint64(height)}
	for index, end := range ends {
		if end.Height != 0 {
			response.Ends = append(response.Ends, &zuvarov1.End{ReferenceIndex: uint32(index), Position: convertPosition(end.Position), IsUnconfirmed: end.IsUnconfirmed})
		}
	}
	return connect.NewResponse(response), nil
}

// findEnds returns for each of the firm's references the outcome that ends it up to height, or the zero value.
func (s *service) findEnds(ctx context.Context, firm types.FirmID, references []string) (ends []referencetable.Use, height types.Height, err error) {
	// Like the absence of a reference, that of an end holds only on a node that is current.
	if height, err = s.waitUntilCurrent(ctx); err == nil {
		height, err = s.waitForGroupExpiry(ctx, firm, references, height)
	}
	if err != nil {
		return nil, 0, err
	}
	ends = make([]referencetable.Use, len(references))
	var unknownIndexes []int
	var unknownReferences []string
	for index, reference := range references {
		var isKnown bool
		if ends[index].Position, isKnown = s.findEndInState(firm, reference); !isKnown {
			unknownIndexes, unknownReferences = append(unknownIndexes, index), append(unknownReferences, reference)
		}
	}
	indexedEnds, err := s.findIndexedEnds(ctx, firm, unknownReferences, height)
	for offset, end := range indexedEnds {
		ends[unknownIndexes[offset]] = end
	}
	// Blocks commit during the lookups. Without their ends, the answer is that of one height.
	var lastEndHeight types.Height
	for index := range ends {
		if ends[index].Height > height {
			ends[index] = referencetable.Use{}
		}
		lastEndHeight = max(lastEndHeight, ends[index].Height)
	}
	if err == nil {
		err = s.waitUntilAcknowledged(ctx, lastEndHeight)
	}
	return ends, height, err
}

// findEndInState knows the open instructions, whose end is zero, and the latest posts that have ended.
func (s *service) findEndInState(firm types.FirmID, reference string) (end types.Position, isKnown bool) {
	if instructions, _ := s.State.GetInstructions(); instructions.IsOpen(firm, reference) {
		return types.Position{}, true
	}
	// Only the index tells whether an outcome follows the end of a group from before protocol 4, which has no Position.
	report, _ := s.State.FindInstruction(firm, reference)
	if report == nil || (report.Position.Height == 0 && !report.IsOpen()) {
		return types.Position{}, false
	}
	return report.FindEnd(firm, reference), true
}

// waitForGroupExpiry returns height, or the next one if that records the expiry of a group of references from before protocol 4.
// A caller that has seen a block from after the deadline must not be told that the group is pending.
func (s *service) waitForGroupExpiry(ctx context.Context, firm types.FirmID, references []string, height types.Height) (types.Height, error) {
	directory, view := s.State.GetDirectory()
	for _, group := range directory.Firms[firm].Groups {
		if view.Protocol < types.Protocol3 || !group.IsExpiryDue(view.Context.ParentTime) || !slices.Contains(references, group.Reference) {
			continue
		}
		if view.IsStopped {
			return 0, newError(codeHistoryUnavailable, "the group of reference %q has expired unpaid, and has no receipt of that: "+
				"governance stopped the chain before height %d, which would record it", group.Reference, view.GetHeight())
		}
		return view.GetHeight(), s.waitForHeight(ctx, view.GetHeight())
	}
	return max(height, view.GetHeight()-1), nil
}

// findIndexedEnds returns nothing unless the index covers height. A lagging one would report an instruction that has ended as open.
func (s *service) findIndexedEnds(ctx context.Context, firm types.FirmID, references []string, height types.Height) ([]referencetable.Use, error) {
	if len(references) == 0 {
		return nil, nil
	}
	if err := s.checkIndexesFirm(firm); err != nil {
		return nil, err
	}
	if err := s.waitForIndex(ctx, firm, height); err != nil {
		return nil, err
	}
	ends, coveredHeight, err := s.Index.FindResolutions(ctx, firm, references, waitForArchiveWithoutTurn)
	if err == nil && coveredHeight < height {
		return nil, referencetable.ErrUnavailable // Damage was found after the wait.
	}
	return ends, err
}

// locateLatestOutcome returns the position of the end of the outcome at first, or first if it has none.
func (s *service) locateLatestOutcome(ctx context.Context, first types.Position) (types.Position, error) {
	block, _, err := s.readConfirmedBlock(ctx, first.Height, first.Index)
	if err != nil || int(first.Index) >= block.Results.GetOutcomeCount() || !block.Results.IsResolvable(int(first.Index)) {
		return first, err
	}
	outcome := block.Results.GetOutcome(int(first.Index))
	ends, _, err := s.findEnds(ctx, outcome.Firm, []string{outcome.GetReference()})
	if err != nil || ends[0].Height == 0 {
		return first, err
	}
	return s.getConfirmedPosition(ctx, outcome.Firm, types.ReferenceQuery{Reference: outcome.GetReference()}, references.Use{Position: ends[0].Position, IsUnconfirmed: ends[0].IsUnconfirmed})
}
