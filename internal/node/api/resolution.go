package api

import (
	"context"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// firstOutcome is the first use of a firm's reference, which a resolution may supersede.
type firstOutcome struct {
	firm      types.FirmID
	reference string
	position  types.Position
}

// locateLatestOutcome returns the position of the resolution of the outcome at first, or first if it has none.
func (s *service) locateLatestOutcome(ctx context.Context, first types.Position) (types.Position, error) {
	block, _, err := s.readConfirmedBlock(ctx, first.Height)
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
	latest := first
	err = s.visitResolutions(ctx, []firstOutcome{{outcome.Firm, outcome.GetReference(), first}}, height,
		func(_ int, resolution *provenOutcome, _ *receiptBlock) { latest = resolution.position })
	return latest, err
}

// visitResolutions calls visit, in order of height, with the index of each of outcomes that has a resolution. The node has
// committed height, and the answer covers at least that.
func (s *service) visitResolutions(ctx context.Context, outcomes []firstOutcome, height types.Height, visit func(int, *provenOutcome, *receiptBlock)) (err error) {
	positions := make([]types.Position, len(outcomes))
	for index := range outcomes {
		if positions[index], err = s.locateResolution(ctx, &outcomes[index], height); err != nil {
			return err
		}
	}
	var block *history.Block
	var confirmed *receiptBlock
	for _, index := range orderByHeight(positions) {
		position := positions[index]
		if position.Height == 0 {
			continue
		}
		if block == nil || block.GetHeight() != position.Height {
			if block, confirmed, err = s.readConfirmedBlock(ctx, position.Height); err != nil {
				return err
			}
		}
		if ownIndex, isFound := findOwnResolution(block, int(position.Index), outcomes[index].firm, outcomes[index].reference); isFound {
			visit(index, proveOutcome(block, ownIndex), confirmed)
		}
	}
	return nil
}

// locateResolution returns the position of the final outcome of a row or of a group's first row, or zero if there is none.
func (s *service) locateResolution(ctx context.Context, first *firstOutcome, height types.Height) (types.Position, error) {
	if _, isWaiting := s.State.FindWaiting(first.firm, first.reference); isWaiting {
		return types.Position{}, nil
	}
	if position, isRecent := s.State.FindResolution(first.position); isRecent {
		return position, nil
	}
	// The state knows every open group, and the latest that have ended.
	if group := s.State.GetFirms()[first.firm].FindGroupByReference(first.reference); group != nil {
		return group.GetRowsPosition(), nil
	}
	if err := s.checkIndexesFirm(first.firm); err != nil {
		return types.Position{}, err
	}
	// A group may have been evicted after height.
	if stateHeight := max(height, s.State.GetView().GetHeight()-1); s.Index.GetCoverage().Last < stateHeight {
		if err := s.waitForIndex(ctx, stateHeight); err != nil {
			return types.Position{}, err
		}
	}
	position, covered, err := s.Index.FindResolution(first.firm, first.reference)
	if err == nil && position.Height == 0 && (!covered.Contains(first.position.Height) || covered.Last < height) {
		err = newError(codeHistoryUnavailable, "reference %q was first used at height %d, and this node has indexed heights %d to %d",
			first.reference, first.position.Height, covered.First, covered.Last)
	}
	return position, err
}

// findOwnResolution returns the outcome under firm and reference for the resolution at index. The rows of a trade are
// its first poster's, and each later poster has a notice after them. A withdrawal of protocol 1 is followed by neither.
func findOwnResolution(block *history.Block, index int, firm types.FirmID, reference string) (ownIndex uint32, isFound bool) {
	for isRow := true; index < block.Results.GetOutcomeCount(); isRow = false {
		outcome := block.Results.GetOutcome(index)
		isNotice := outcome.Kind == types.ActionOutcome && outcome.GroupSize > 0
		if outcome.GetReference() != reference || !outcome.Status.UsesReference() || isRow == isNotice {
			break
		}
		if outcome.Firm == firm {
			return uint32(index), true
		}
		if isRow {
			index += max(int(outcome.GroupSize), 1)
		} else {
			index++
		}
	}
	return 0, false
}
