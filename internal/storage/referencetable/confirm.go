package referencetable

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// confirmTimeout bounds the delay that a slow archive causes the other rows of a lookup.
	confirmTimeout = time.Second
	// maxFirmArchiveReads lookups of one firm may read the archive at once.
	maxFirmArchiveReads = 2
)

// Use is the outcome that answers a query. The zero value means that there is none.
type Use struct {
	types.Position
	// IsUnconfirmed says that the outcome probably answers the query, but could not be read. The row is neither known to be used nor unused.
	// Every lookalike is a candidate for payee terms, so only a receipt with the identical reference then decides the query.
	IsUnconfirmed bool
}

// ArchiveWaiter runs wait, which waits for the archive and uses little CPU. A caller releases its scheduling slot there.
type ArchiveWaiter func(ctx context.Context, wait func())

// ConfirmUses returns the first use for each query of found: that of the identical reference, or else of a lookalike with the
// same terms. It reads the outcomes of the candidates that are older than the reference window. waitForArchive may be nil.
func (t *Tables) ConfirmUses(ctx context.Context, found *Candidates, waitForArchive ArchiveWaiter) []Use {
	uses, prunedHeight := make([]Use, len(found.queries)), t.config.History.GetPrunedHeight()
	var localIndexes, archivedIndexes []int
	for index, list := range found.byQuery {
		if position, isFound := t.config.State.FindReference(found.firm, found.queries[index]); isFound && position == list[0].Position && !found.isForEnds {
			uses[index].Position = position
		} else if slices.ContainsFunc(list, func(probable candidate) bool { return probable.Height <= prunedHeight }) {
			uses[index], archivedIndexes = Use{Position: list[0].Position, IsUnconfirmed: true}, append(archivedIndexes, index)
		} else {
			localIndexes = append(localIndexes, index)
		}
	}
	if len(localIndexes)+len(archivedIndexes) == 0 {
		return uses
	}
	readContext, cancel := context.WithTimeout(ctx, t.config.limits.confirmTimeout)
	defer cancel()
	if t.readUses(readContext, found, localIndexes, uses); len(archivedIndexes) == 0 {
		return uses
	}
	if waitForArchive == nil {
		waitForArchive = func(_ context.Context, wait func()) { wait() }
	}
	waitForArchive(ctx, func() {
		stored, _ := t.archiveSlots.LoadOrStore(found.firm, make(chan struct{}, maxFirmArchiveReads))
		slots := stored.(chan struct{})
		select {
		case slots <- struct{}{}:
			t.readUses(readContext, found, archivedIndexes, uses)
			<-slots
		case <-readContext.Done():
		}
	})
	return uses
}

// readUses sets the elements of uses at queryIndexes.
func (t *Tables) readUses(ctx context.Context, found *Candidates, queryIndexes []int, uses []Use) {
	var positions []types.Position
	for _, index := range queryIndexes {
		for _, probable := range found.byQuery[index] {
			positions = append(positions, probable.Position)
		}
	}
	rows := t.config.History.ReadRows(ctx, positions)
	ends := t.readEnds(ctx, found.firm, listInterimLookalikes(found, queryIndexes, rows))
	for _, index := range queryIndexes {
		list := found.byQuery[index]
		uses[index], rows = t.selectUse(ctx, found.firm, found.queries[index], list, rows[:len(list)], ends), rows[len(list):]
	}
}

func (t *Tables) selectUse(ctx context.Context, firm types.FirmID, query types.ReferenceQuery, list []candidate, rows []history.Row,
	ends map[string]history.Row,
) (lookalike Use) {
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
		} else if isUsed {
			isUsed = t.mayPayPayee(query, outcome) && (!query.HasPayeeTerms() || outcome.Status == types.StatusSettled || outcome.Status.IsInterim())
		}
		if isUsed && query.HasPayeeTerms() {
			if end, hasEnded := ends[outcome.GetReference()]; hasEnded {
				isUsed, err = end.Outcome.Status == types.StatusSettled, end.Err
			}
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

// mayPayPayee is false if query has payee terms, and row credits no account of that firm. A lookup has one answer, so such a
// row would hide the payment, and so would one that has failed.
func (t *Tables) mayPayPayee(query types.ReferenceQuery, row *types.Outcome) bool {
	if !query.HasPayeeTerms() || query.GetPayee() == types.AnyPayee {
		return true
	}
	account, isFound := t.config.State.GetAccount(row.Transfer.Credit)
	return isFound && account.Firm == query.GetPayee()
}

// listInterimLookalikes returns the references of the instructions among rows that are lookalikes of a query with payee terms.
// rows has the candidates of the queries at queryIndexes, in order.
func listInterimLookalikes(found *Candidates, queryIndexes []int, rows []history.Row) (references []string) {
	for _, index := range queryIndexes {
		query, count := found.queries[index], len(found.byQuery[index])
		for offset := 0; offset < count && query.HasPayeeTerms(); offset++ {
			outcome := &rows[offset].Outcome
			if rows[offset].Err == nil && outcome.Firm == found.firm && outcome.Status.IsInterim() && outcome.GetReference() != query.Reference {
				references = append(references, outcome.GetReference())
			}
		}
		rows = rows[count:]
	}
	return references
}

// readEnds returns the end, or the error of its lookup, for each of the firm's instructions under references that may have one.
func (t *Tables) readEnds(ctx context.Context, firm types.FirmID, references []string) map[string]history.Row {
	if len(references) == 0 {
		return nil
	}
	// These reads share the caller's archive slot. With a second one, two lookups would wait for each other.
	uses := make([]Use, len(references))
	found, err := t.findEndCandidates(ctx, firm, references)
	if err == nil {
		t.readUses(ctx, found, slices.Sorted(maps.Keys(found.byQuery)), uses)
	}
	ends := make(map[string]history.Row, len(references))
	var positions []types.Position
	var endedReferences []string
	for index, reference := range references {
		switch {
		case err != nil || uses[index].IsUnconfirmed:
			ends[reference] = history.Row{Err: ErrUnavailable}
		case uses[index].Height != 0:
			positions, endedReferences = append(positions, uses[index].Position), append(endedReferences, reference)
		}
	}
	for index, end := range t.config.History.ReadRows(ctx, positions) {
		ends[endedReferences[index]] = end
	}
	return ends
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
			if index == int(position.Index) && query.MatchesRow(row) && t.mayPayPayee(query, row) {
				return true, nil
			}
		}
		return false, nil
	}
}

// FindResolutions returns for each of the firm's references the outcome that supersedes its interim one, or the zero
// value if there is none up to coveredHeight.
func (t *Tables) FindResolutions(ctx context.Context, firm types.FirmID, references []string, waitForArchive ArchiveWaiter,
) (_ []Use, coveredHeight types.Height, err error) {
	found, err := t.findEndCandidates(ctx, firm, references)
	if err != nil {
		return nil, 0, err
	}
	return t.ConfirmUses(ctx, found, waitForArchive), found.CoveredHeight, nil
}

func (t *Tables) findEndCandidates(ctx context.Context, firm types.FirmID, references []string) (*Candidates, error) {
	queries, _ := types.JoinQueries(references, nil) // It fails only for terms.
	return t.findCandidates(ctx, &Candidates{firm: firm, queries: queries, isForEnds: true})
}
