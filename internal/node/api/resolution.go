package api

import (
	"context"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// locateLatestOutcome returns the position of the resolution of the outcome at first, or first if it has none.
func (s *service) locateLatestOutcome(ctx context.Context, first types.Position) (types.Position, error) {
	block, _, err := s.readConfirmedBlock(ctx, first.Height, first.Index)
	if err != nil {
		return first, err
	}
	if int(first.Index) >= block.Results.GetOutcomeCount() || !block.Results.IsResolvable(int(first.Index)) {
		return first, nil
	}
	outcome := block.Results.GetOutcome(int(first.Index))
	// Like the absence of a reference, that of a resolution holds only on a node that is current.
	height, err := s.waitUntilCurrent(ctx)
	if err != nil {
		return first, err
	}
	// The state knows every pending group, and the latest that have ended.
	directory, view := s.State.GetDirectory()
	for _, group := range directory.Firms[outcome.Firm].Groups {
		if group.Reference != outcome.GetReference() {
			continue
		}
		if view.Protocol >= types.Protocol3 && group.IsExpiryDue(view.Context.ParentTime) {
			// A caller that has seen a block from after the deadline must not be told that the group is pending.
			if view.IsStopped {
				return first, newError(codeHistoryUnavailable, "the group of reference %q has expired unpaid, and has no receipt of that: "+
					"governance stopped the chain before height %d, which would record it", group.Reference, view.GetHeight())
			}
			if err := s.waitForHeight(ctx, view.GetHeight()); err != nil {
				return first, err
			}
			return s.locateLatestOutcome(ctx, first)
		}
		if group.End.Height == 0 {
			return first, nil
		}
		if group.GetState(0) == ledger.GroupExpired {
			return group.End, nil
		}
		// A withdrawal of protocol 1 is followed by no row.
		if group.GetState(0) == ledger.GroupSettled || outcome.Status.IsInterim() {
			return types.Position{Height: group.End.Height, Index: group.End.Index + 1}, nil
		}
	}
	return s.findIndexedResolution(ctx, &outcome, first, height)
}

func (s *service) findIndexedResolution(ctx context.Context, outcome *types.Outcome, first types.Position, height types.Height) (types.Position, error) {
	if err := s.checkIndexesFirm(outcome.Firm); err != nil {
		return first, err
	}
	// The group may have been evicted after height.
	if err := s.waitForIndex(ctx, outcome.Firm, max(height, s.State.GetView().GetHeight()-1)); err != nil {
		return first, err
	}
	position, coveredHeight, err := s.Index.FindResolution(ctx, outcome.Firm, outcome.GetReference(), waitForArchiveWithoutTurn)
	switch {
	case err != nil || position.Height != 0:
		return position, err
	case coveredHeight < max(first.Height, height):
		return first, newError(codeHistoryUnavailable, "the group of reference %q was posted at height %d, and this node has indexed up to height %d",
			outcome.GetReference(), first.Height, coveredHeight)
	}
	return first, nil
}
