// Package references tells whether a firm has used a reference: from this node's index and state, or else
// from the nodes that index the firm. See journal/admission-check.md.
package references

import (
	"context"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/index"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Use is the outcome that answers a query. The zero value means that there is none.
type Use struct {
	types.Position
	// IsOnPredecessor marks a use on a chain that this chain succeeds. Position is that of a use on this chain, which an earlier release may have allowed too.
	IsOnPredecessor bool
}

// Local is what one node knows about references. It is safe for concurrent use.
type Local struct {
	State *chain.State
	// Index is nil on a node that indexes no firm.
	Index            *index.Index
	PredecessorFiles PredecessorFiles
}

// IndexesFirm reports whether firm is in the scope of the index.
func (l Local) IndexesFirm(firm types.FirmID) bool {
	return l.Index != nil && l.Index.IndexesFirm(firm)
}

// FindPositions returns the position of the outcome that answers each of firm's queries, with height 0 if there
// is none in the covered range. For a row of a pending group, that outcome is the post.
func (l Local) FindPositions(ctx context.Context, firm types.FirmID, queries []types.ReferenceQuery) ([]types.Position, store.Range, error) {
	positions, indexed, covered, err := l.findOutcomes(ctx, firm, queries)
	if err != nil {
		return nil, covered, err
	}
	postedRows, postedHeight := l.State.ListPostedRows(firm)
	if postedRows.MayLackRows() {
		covered = indexed
	}
	covered.Last = min(covered.Last, postedHeight)
	var postQueries []types.ReferenceQuery
	var postIndexes []int
	for index, query := range queries {
		if row, isPosted := postedRows.FindRow(query); isPosted && positions[index].Height == 0 {
			if positions[index] = row.Position; row.Position.Height == 0 {
				postQueries, postIndexes = append(postQueries, types.ReferenceQuery{Reference: row.Group.Reference}), append(postIndexes, index)
			}
		}
	}
	if len(postQueries) == 0 {
		return positions, covered, nil
	}
	postPositions, _, postsCovered, err := l.findOutcomes(ctx, firm, postQueries)
	for offset, position := range postPositions {
		positions[postIndexes[offset]] = position
	}
	return positions, store.Range{First: max(covered.First, postsCovered.First), Last: min(covered.Last, postsCovered.Last)}, err
}

// findOutcomes asks the index, whose range is indexed. The reference window of the state extends that to covered, so an
// index that is a few blocks behind delays nobody. It does not over heights of an earlier protocol, whose lookalikes it misses.
func (l Local) findOutcomes(ctx context.Context, firm types.FirmID, queries []types.ReferenceQuery) (positions []types.Position, indexed, covered store.Range, err error) {
	heightBefore := l.State.GetView().GetHeight() - 1
	var unsearchableHeight types.Height
	if l.IndexesFirm(firm) {
		unsearchableHeight = l.Index.GetLastUnsearchableHeight(firm, queries)
	}
	if !l.IndexesFirm(firm) {
		positions = make([]types.Position, len(queries))
	} else if positions, indexed, err = l.Index.FindReferences(ctx, firm, queries); err != nil {
		return nil, indexed, indexed, err
	}
	indexed.First = max(indexed.First, unsearchableHeight+1)
	if indexed.Last >= heightBefore {
		return positions, indexed, indexed, nil
	}
	for index, query := range queries {
		if positions[index].Height == 0 {
			if position, isUsed := l.State.FindReference(firm, query); isUsed {
				positions[index] = position
			}
		}
	}
	// The window may have moved during the lookups, so its start is taken last. To judge a
	// batch at height h, the state remembers at least the heights above h - ReferenceWindow.
	lastOutdatedHeight := l.State.GetLastOutdatedHeight()
	view := l.State.GetView()
	window := types.Height(view.Parameters.ReferenceWindow)
	if covered = indexed; indexed.Last >= max(max(view.GetHeight(), window)-window, lastOutdatedHeight) {
		covered.Last = heightBefore
	}
	return positions, indexed, covered, nil
}

// FindUses returns the known use for each of firm's queries. isComplete says that it misses none up to height,
// on this chain or a predecessor. A failed index makes the answer incomplete.
func (l Local) FindUses(ctx context.Context, firm types.FirmID, queries []types.ReferenceQuery, height types.Height) (uses []Use, isComplete bool) {
	positions, covered, err := l.FindPositions(ctx, firm, queries)
	if err != nil {
		l.Index = nil
		positions, covered, _ = l.FindPositions(ctx, firm, queries) // Only the index can fail.
	}
	file, isFileMissing := l.PredecessorFiles.GetFile(firm)
	uses = make([]Use, len(queries))
	for index, query := range queries {
		uses[index] = Use{Position: positions[index], IsOnPredecessor: file != nil && file.CheckUnused(query) != nil}
	}
	return uses, covered.First == 1 && covered.Last >= height && !isFileMissing
}
