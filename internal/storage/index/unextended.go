package index

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// unextendedSearch finds the uses at heights that still lack the keys of extended spellings, from their other keys.
type unextendedSearch struct {
	firm    types.FirmID
	queries []types.ReferenceQuery
	heights store.RangeSet
	// candidates has the indexes of the queries that each position may answer.
	candidates map[types.Position][]int
}

// formSeeker seeks among the folded references of one firm.
type formSeeker struct {
	iterator *pebble.Iterator
	prefix   []byte
	// gaps are the results of earlier seeks, in ascending order. The one after the last form ends at endOfForms.
	gaps []formGap
}

// formGap says that next is the first form at or above start.
type formGap struct{ start, next string }

// endOfForms is above all UTF-8.
const endOfForms = "\xff"

func (s *formSeeker) seekForm(start string) (next string, isFound bool) {
	index, _ := slices.BinarySearchFunc(s.gaps, start, func(gap formGap, start string) int { return strings.Compare(gap.next, start) })
	if index == len(s.gaps) || start < s.gaps[index].start {
		next = endOfForms
		if s.iterator.SeekGE(s.getKey(start)) && bytes.HasPrefix(s.iterator.Key(), s.prefix) {
			next = string(s.iterator.Key()[len(s.prefix):])
		}
		if index == len(s.gaps) || s.gaps[index].next != next {
			s.gaps = slices.Insert(s.gaps, index, formGap{next: next})
		}
		s.gaps[index].start = start
	}
	return s.gaps[index].next, s.gaps[index].next != endOfForms
}

func (s *formSeeker) getKey(form string) []byte { return append(slices.Clip(s.prefix), form...) }

// findCandidates must be called within useDatabase.
func (s *unextendedSearch) findCandidates(ctx context.Context, x *Index) (err error) {
	for first := 0; first < len(s.queries) && len(s.heights) > 0 && err == nil; first += referencesPerIterator {
		err = x.readKeys(nil, func(iterator *pebble.Iterator) (err error) {
			seeker := &formSeeker{iterator: iterator, prefix: appendReferenceKey(nil, s.firm, "")}
			for index := first; index < min(first+referencesPerIterator, len(s.queries)) && err == nil; index++ {
				err = s.addCandidates(ctx, seeker, index)
			}
			return err
		})
	}
	return err
}

func (s *unextendedSearch) addCandidates(ctx context.Context, seeker *formSeeker, queryIndex int) error {
	uses := lookup{query: s.queries[queryIndex], visitLookalike: func(position types.Position) {
		if s.heights.Contains(position.Height) {
			s.candidates[position] = append(s.candidates[position], queryIndex)
		}
	}}
	// A further seek would clear the error of the iterator.
	canSeek := func() bool { return ctx.Err() == nil && seeker.iterator.Error() == nil }
	seekForm := func(start string) (string, bool) {
		if !canSeek() {
			return "", false
		}
		return seeker.seekForm(start)
	}
	for _, queryForm := range listLookalikeForms(uses.query) {
		for _, form := range lookalike.ListUnextendedForms(queryForm, seekForm) {
			if form != queryForm && canSeek() && seeker.iterator.SeekGE(seeker.getKey(form)) {
				if err := uses.addUses(seeker.iterator.Value()); err != nil {
					return err
				}
			}
		}
	}
	if err := seeker.iterator.Error(); err != nil {
		return err
	}
	return ctx.Err()
}

// listLookalikeForms returns the distinct folded forms of query, or none if it asks only for the identical reference.
func listLookalikeForms(query types.ReferenceQuery) []string {
	if query.Terms == 0 {
		return nil
	}
	forms := lookalike.ListFoldedForms(query.Reference)
	return slices.Compact(forms[:])
}

// fillPositions answers each query without a position by its first candidate that is a duplicate, which only the block
// shows. A candidate whose block is unreadable counts as one, so that its row does not pay.
func (s *unextendedSearch) fillPositions(ctx context.Context, history store.FullHistory, positions []types.Position) error {
	var height types.Height
	var results *ledger.Results
	for _, position := range slices.SortedFunc(maps.Keys(s.candidates), types.Position.Compare) {
		for _, index := range s.candidates[position] {
			if positions[index].Height != 0 {
				continue
			}
			if err := ctx.Err(); err != nil {
				return err
			}
			if position.Height != height {
				height, results = position.Height, nil
				if committed, err := history.ReadCommitted(height); err == nil {
					results, _ = ledger.DecodeResults(committed.Block, committed.Results)
				}
			}
			if results == nil || int(position.Index) >= results.GetOutcomeCount() || s.queries[index].IsUsedBy(new(results.GetOutcome(int(position.Index)))) {
				positions[index] = position
			}
		}
	}
	return nil
}

// GetLastUnsearchableHeight returns the last height at which a later FindReferences can miss a lookalike for queries, or 0.
// It can while keys of extended spellings are missing, and then only if a query or a key of firm has a hashed form.
func (x *Index) GetLastUnsearchableHeight(firm types.FirmID, queries []types.ReferenceQuery) types.Height {
	height := x.getCoverage().getFirmGroup(firm).unextendedHeights.GetLastRange().Last
	if height == 0 || !slices.ContainsFunc(queries, func(query types.ReferenceQuery) bool { return query.Terms != 0 }) {
		return 0
	}
	isHashed := func(form string) bool { return strings.HasPrefix(form, lookalike.HashedFormPrefix) }
	var firstForm string
	_, err := x.readFirm(firm, nil, func(iterator *pebble.Iterator) error {
		firstForm, _ = (&formSeeker{iterator: iterator, prefix: appendReferenceKey(nil, firm, "")}).seekForm(lookalike.HashedFormPrefix)
		return iterator.Error()
	})
	if err != nil || isHashed(firstForm) || slices.ContainsFunc(queries, func(query types.ReferenceQuery) bool { return slices.ContainsFunc(listLookalikeForms(query), isHashed) }) {
		return height
	}
	return 0
}
