// Package references tells whether a firm has used a reference: from this node's index and state, or else
// from the nodes that index the firm. See journal/admission-check.md.
package references

import (
	"context"
	"errors"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencefile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/referencetable"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Use is the outcome that answers a query. The zero value means that there is none.
type Use struct {
	types.Position
	// IsUnconfirmed says that the outcome at Position probably answers the query, but its block could not be read.
	// The row must not pay, and is not known to have paid.
	IsUnconfirmed bool
	// IsOnPredecessor marks a use on a chain that this chain succeeds. Position is that of a use on this chain, which an earlier release may have allowed too.
	IsOnPredecessor bool
}

// Local is what one node knows about references. It is safe for concurrent use.
type Local struct {
	State *chain.State
	// Index is nil on a node that indexes no firm.
	Index            *referencetable.Tables
	PredecessorFiles PredecessorFiles
	// WaitForArchive may be nil.
	WaitForArchive referencetable.ArchiveWaiter
}

// IndexesFirm reports whether firm is in the scope of the index.
func (l Local) IndexesFirm(firm types.FirmID) bool {
	return l.Index != nil && l.Index.IndexesFirm(firm)
}

// FindChainUses returns the use on this chain that answers each of firm's queries, with height 0 if there
// is none in the covered range. For a row of a pending group, that outcome is the post.
func (l Local) FindChainUses(ctx context.Context, firm types.FirmID, queries []types.ReferenceQuery) ([]Use, store.Range, error) {
	uses, indexedHeight, covered, err := l.findOutcomes(ctx, firm, queries)
	if err != nil {
		return nil, covered, err
	}
	postedRows, postedHeight := l.State.ListPostedRows(firm)
	if postedRows.MayLackRows() && covered.First == 1 {
		covered.Last = indexedHeight
	}
	covered.Last = min(covered.Last, postedHeight)
	var postQueries []types.ReferenceQuery
	var postIndexes []int
	for index, query := range queries {
		if row, isPosted := postedRows.FindRow(query); isPosted && uses[index].Height == 0 {
			if uses[index].Position = row.Position; row.Position.Height == 0 {
				postQueries, postIndexes = append(postQueries, types.ReferenceQuery{Reference: row.Group.Reference}), append(postIndexes, index)
			}
		}
	}
	if len(postQueries) == 0 {
		return uses, covered, nil
	}
	posts, _, postsCovered, err := l.findOutcomes(ctx, firm, postQueries)
	for offset, post := range posts {
		uses[postIndexes[offset]] = post
	}
	return uses, store.Range{First: max(covered.First, postsCovered.First), Last: min(covered.Last, postsCovered.Last)}, err
}

// findOutcomes asks the tables, which cover up to indexedHeight. The reference window of the state extends that to covered, so
// tables that are a few blocks behind delay nobody. It does not over heights of an earlier protocol, whose lookalikes it misses.
func (l Local) findOutcomes(ctx context.Context, firm types.FirmID, queries []types.ReferenceQuery,
) (uses []Use, indexedHeight types.Height, covered store.Range, err error) {
	heightBefore := l.State.GetView().GetHeight() - 1
	uses = make([]Use, len(queries))
	if l.IndexesFirm(firm) {
		candidates, err := l.Index.FindCandidates(ctx, firm, queries)
		if err != nil {
			return nil, 0, covered, err
		}
		for index, use := range l.Index.ConfirmUses(ctx, candidates, l.WaitForArchive) {
			uses[index] = Use{Position: use.Position, IsUnconfirmed: use.IsUnconfirmed}
		}
		indexedHeight = candidates.CoveredHeight
	}
	if covered = (store.Range{First: 1, Last: indexedHeight}); indexedHeight >= heightBefore {
		return uses, indexedHeight, covered, nil
	}
	for index, position := range l.State.FindReferences(firm, queries) {
		if uses[index].Height == 0 {
			uses[index].Position = position
		}
	}
	// The window may have moved during the lookups, so its start is taken last. To judge a
	// batch at height h, the state remembers at least the heights above h - ReferenceWindow.
	lastOutdatedHeight := l.State.GetLastOutdatedHeight()
	view := l.State.GetView()
	window := types.Height(view.Parameters.ReferenceWindow)
	if lastMissedHeight := max(max(view.GetHeight(), window)-window, lastOutdatedHeight); indexedHeight >= lastMissedHeight {
		covered.Last = heightBefore
	} else if indexedHeight == 0 && lastMissedHeight < heightBefore && l.IndexesFirm(firm) {
		// A caller then turns to another node, instead of waiting until this one has fetched the firm's log.
		covered = store.Range{First: lastMissedHeight + 1, Last: heightBefore}
	}
	return uses, indexedHeight, covered, nil
}

// FindUses returns the known use for each of firm's queries. isComplete says that it misses none up to height,
// on this chain or a predecessor. A failed index makes the answer incomplete.
func (l Local) FindUses(ctx context.Context, firm types.FirmID, queries []types.ReferenceQuery, height types.Height) (uses []Use, isComplete bool) {
	uses, covered, err := l.FindChainUses(ctx, firm, queries)
	if err != nil {
		l.Index = nil
		uses, covered, _ = l.FindChainUses(ctx, firm, queries) // Only the index can fail.
	}
	file, isFileMissing := l.PredecessorFiles.GetFile(firm)
	for index := 0; file != nil && index < len(queries); index++ {
		err := file.CheckUnused(queries[index])
		if errors.Is(err, referencefile.ErrDamaged) {
			return uses, false
		}
		uses[index].IsOnPredecessor = err != nil
	}
	return uses, covered.First == 1 && covered.Last >= height && !isFileMissing
}
