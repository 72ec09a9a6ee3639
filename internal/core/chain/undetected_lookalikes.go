package chain

import (
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// This file finds the lookalikes that execution does not detect before types.Protocol3: extended spellings, and rows of
// posted groups. A client or an entry node can check against an old height, but a proposer has every committed block.

// IsRowInWindow reports whether the window has a use that makes the row of batch a duplicate in the next block.
func (s *State) IsRowInWindow(batch *types.Batch, row int) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.isRowInWindow(batch, row)
}

func (s *State) isRowInWindow(batch *types.Batch, row int) bool {
	queries := action.AppendRowQueries(nil, &batch.BatchBody, row)
	if s.GetView().Protocol < types.Protocol3 {
		queries = queries[:1]
	}
	return slices.ContainsFunc(queries, func(query types.ReferenceQuery) bool {
		_, isFound := s.ledger.FindReference(batch.GetRowFirm(row), query)
		return isFound
	})
}

// FindExtendedLookalike returns the position of an outcome in the window that has the terms of query, and whose reference is a
// lookalike of query's in an extended spelling of either.
func (s *State) FindExtendedLookalike(firm types.FirmID, query types.ReferenceQuery) (types.Position, bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if len(s.extendedUses.positionsByFirm[firm]) == 0 && !lookalike.MayHaveExtendedSpelling(query.Reference) {
		return types.Position{}, false
	}
	return s.findExtendedLookalike(firm, lookalike.ListFoldedForms(query.Reference), query.Terms)
}

func (s *State) findExtendedLookalike(firm types.FirmID, forms [2]string, terms uint64) (position types.Position, isFound bool) {
	var buffer [lookalike.MaxFoldedLength]byte
	positions := s.extendedUses.positionsByFirm[firm]
	if terms == 0 {
		return position, false
	}
	if position, isFound = positions[getExtendedKey(append(buffer[:0], forms[0]...), terms)]; isFound || forms[0] == forms[1] {
		return position, isFound
	}
	if position, isFound = positions[getExtendedKey(append(buffer[:0], forms[1]...), terms)]; isFound {
		return position, true
	}
	return s.ledger.FindLookalike(firm, forms[1], terms)
}

// checkLookalikes requires the read lock. It passes a row that execution will find in the window.
func (s *State) checkLookalikes(batch *types.Batch) error {
	postedTransfers := action.ListPostedTransfers(&batch.BatchBody)
	var postedRows PostedRows
	isCheckedElsewhere := postedTransfers == nil && s.GetView().Protocol >= types.Protocol3
	for row := range batch.GetRowCount() {
		firm := batch.GetRowFirm(row)
		if row == 0 || firm != batch.GetRowFirm(row-1) {
			postedRows, _ = s.ListPostedRows(firm)
		}
		// From Protocol3 on, execution and attestations find the lookalikes of such a row.
		mayBeExtended := lookalike.MayHaveExtendedSpelling(batch.GetRowReference(row))
		if isCheckedElsewhere && mayBeExtended {
			continue
		}
		if postedTransfers == nil && postedRows.IsEmpty() && len(s.extendedUses.positionsByFirm[firm]) == 0 && !mayBeExtended {
			continue
		}
		// A mempool repeats this check after each commit, so the batch caches its forms. Posted rows have the post's reference.
		query, forms := batch.GetRowQuery(row), batch.GetRowForms(row)
		err := s.checkUnused(firm, forms, query.Terms, postedRows)
		for index := 0; err == nil && index < len(postedTransfers); index++ {
			terms := postedTransfers[index].GetTerms()
			if position, isUsed := s.ledger.FindLookalike(firm, forms[0], terms); isUsed {
				err = fmt.Errorf("posts a row that was used at height %d", position.Height)
			} else {
				err = s.checkUnused(firm, forms, terms, postedRows)
			}
		}
		if err != nil && !s.isRowInWindow(batch, row) {
			return fmt.Errorf("%w: row %d with reference %+q %w", ErrUndetectedLookalike, row, query.Reference, err)
		}
	}
	return nil
}

func (s *State) checkUnused(firm types.FirmID, forms [2]string, terms uint64, postedRows PostedRows) error {
	if posted, isPosted := postedRows.findRowByForms(forms, terms); isPosted {
		return fmt.Errorf("has the accounts and amount of a row of group %s, which was posted as %+q and is %s",
			posted.Group.ID, posted.Group.Reference, posted.Group.GetState(s.GetView().Context.ParentTime))
	}
	if position, isUsed := s.findExtendedLookalike(firm, forms, terms); isUsed {
		return fmt.Errorf("was used in another spelling at height %d", position.Height)
	}
	return nil
}
