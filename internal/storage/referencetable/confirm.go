package referencetable

import (
	"context"
	"fmt"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// confirmTimeout bounds the delay that a slow archive causes the other rows of a lookup.
const confirmTimeout = time.Second

// Use is the outcome that answers a query. The zero value means that there is none.
type Use struct {
	types.Position
	// IsUnconfirmed says that the outcome probably answers the query, but could not be read. The row is neither known to be used nor unused.
	IsUnconfirmed bool
}

// ConfirmUses returns the first use for each query of found: that of the identical reference, or else of a lookalike with the
// same terms. It reads the outcomes of the candidates that are older than the reference window.
func (t *Tables) ConfirmUses(ctx context.Context, found *Candidates) []Use {
	uses := make([]Use, len(found.queries))
	var positions []types.Position
	var openIndexes []int
	for index, list := range found.byQuery {
		if position, isFound := t.config.State.FindReference(found.firm, found.queries[index]); isFound && position == list[0].Position && !found.isForEnds {
			uses[index].Position = position
			continue
		}
		openIndexes = append(openIndexes, index)
		for _, probable := range list {
			positions = append(positions, probable.Position)
		}
	}
	if len(positions) == 0 {
		return uses
	}
	ctx, cancel := context.WithTimeout(ctx, t.config.limits.confirmTimeout)
	defer cancel()
	rows := t.config.History.ReadRows(ctx, positions)
	for _, index := range openIndexes {
		list := found.byQuery[index]
		uses[index], rows = t.selectUse(ctx, found.firm, found.queries[index], list, rows[:len(list)]), rows[len(list):]
	}
	return uses
}

func (t *Tables) selectUse(ctx context.Context, firm types.FirmID, query types.ReferenceQuery, list []candidate, rows []history.Row) (lookalike Use) {
	for index, probable := range list {
		if lookalike.Height != 0 && !probable.isSpellingEqual && lookalike.Compare(probable.Position) <= 0 {
			return lookalike
		}
		outcome, err := &rows[index].Outcome, rows[index].Err
		isUsed := err == nil && outcome.Firm == firm && query.IsUsedBy(outcome)
		if isUsed && outcome.GetReference() == query.Reference {
			return Use{Position: probable.Position}
		}
		if isUsed && outcome.Status == types.StatusPending && query.Terms != types.ActionTerms {
			isUsed, err = t.hasPendingRow(ctx, probable.Position, query)
		}
		if err != nil || index == maxCandidates {
			return Use{Position: probable.Position, IsUnconfirmed: true}
		}
		if isUsed && (lookalike.Height == 0 || probable.Compare(lookalike.Position) < 0) {
			lookalike.Position = probable.Position
		}
	}
	return lookalike
}

// hasPendingRow reports whether the post at position has a row with the terms of query, which its outcome does not show.
func (t *Tables) hasPendingRow(ctx context.Context, position types.Position, query types.ReferenceQuery) (bool, error) {
	type blockResult struct {
		block *history.Block
		err   error
	}
	done := make(chan blockResult, 1)
	go func() { // A read of the archive obeys no context.
		block, err := t.config.History.GetBlock(ctx, position.Height)
		done <- blockResult{block, err}
	}()
	select {
	case <-ctx.Done():
		return false, ctx.Err()
	case result := <-done:
		if result.err != nil {
			return false, result.err
		}
		for index, row := range result.block.Results.GetPendingRows() {
			if index == int(position.Index) && query.IsDuplicateOf(row.GetReferenceQuery()) {
				return true, nil
			}
		}
		return false, nil
	}
}

// FindResolution returns the position of the outcome that supersedes the interim outcome of the firm's
// reference, or a zero position if there is none up to coveredHeight.
func (t *Tables) FindResolution(ctx context.Context, firm types.FirmID, reference string) (_ types.Position, coveredHeight types.Height, err error) {
	found, err := t.findCandidates(ctx, &Candidates{firm: firm, queries: []types.ReferenceQuery{{Reference: reference}}, isForEnds: true})
	if err != nil {
		return types.Position{}, 0, err
	}
	use := t.ConfirmUses(ctx, found)[0]
	if use.IsUnconfirmed {
		return types.Position{}, 0, fmt.Errorf("the group of reference %q has probably ended at height %d, which is %w", reference, use.Height, history.ErrUnavailable)
	}
	return use.Position, found.CoveredHeight, nil
}
