package payment

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// postName is the reference or the trade id of a post.
type postName struct {
	// kind names the field for the user, and prefix followed by text is the reference that it uses.
	kind, prefix, text string
}

// post is a group, an instruction, a side of a trade or a cycle that is about to be submitted.
type post struct {
	names []postName
	// rows are sorted. A position of a cycle has only one account.
	rows    []action.GroupRow
	isCycle bool
}

// newPost returns a post without names if request is another action.
func newPost(request client.ActionRequest) post {
	p := post{names: []postName{{kind: "reference", text: request.Reference}}}
	switch value := request.Action.(type) {
	case *action.PostGroup:
		p.rows = slices.Clone(value.Rows)
	case *action.PostInstruction:
		if p.rows = slices.Clone(value.Rows); value.TradeID != "" {
			p.names = append(p.names, postName{"trade_id", types.GetTradeReference(value.Counterparty, ""), value.TradeID})
		}
	case *action.PostCycle:
		p.isCycle = true
		for _, position := range value.ListTransfers(request.Reference) {
			p.rows = append(p.rows, newGroupRow(&position))
		}
	default:
		return post{}
	}
	slices.SortFunc(p.rows, compareRows)
	return p
}

func newGroupRow(transfer *types.Transfer) action.GroupRow {
	return action.GroupRow{Debit: transfer.Debit, Credit: transfer.Credit, Amount: transfer.Amount, Asset: transfer.Asset}
}

// compareRows omits the asset, which the accounts imply.
func compareRows(a, b action.GroupRow) int {
	return cmp.Or(cmp.Compare(a.Debit, b.Debit), cmp.Compare(a.Credit, b.Credit), cmp.Compare(a.Amount, b.Amount))
}

// listLiveRows returns the sorted legs of the firm's use earlier, if that has settled or still may.
func listLiveRows(ctx context.Context, c *client.Client, firm string, earlier *client.Result) (rows []action.GroupRow, _ error) {
	reference := earlier.GetOutcome().GetReference()
	if earlier.IsOpen() {
		// This lookup also finds an instruction that has ended since.
		for instruction, err := range c.ListInstructions(ctx, client.InstructionQuery{Firm: firm, Submitter: firm, Reference: reference}) {
			if err != nil {
				return nil, err
			}
			for _, leg := range instruction.Legs {
				rows = append(rows, leg.GroupRow)
			}
		}
	}
	if len(rows) == 0 && (earlier.IsOpen() || earlier.Status == client.StatusSettled) {
		legs, err := c.GetLegs(ctx, firm, reference)
		if err != nil {
			return nil, err
		}
		for _, leg := range legs {
			if leg.Status == client.StatusSettled {
				rows = append(rows, newGroupRow(&leg.GetOutcome().Transfer))
			}
		}
	}
	slices.SortFunc(rows, compareRows)
	return rows, nil
}

// postOriginal is a text from which the name of the post at index may have been made.
type postOriginal struct {
	index int
	name  postName
	text  string
	// earlier is its latest result, and chain is not empty if that is of a predecessor.
	earlier client.Result
	chain   string
}

// postCheck compares the posts of one submission with the earlier ones of their firm.
type postCheck struct {
	client *client.Client
	firm   string
	posts  []post
	// isListed has the folded references that posts use.
	isListed map[string]bool
}

// CheckOriginalPosts returns, by index, the refusals of the first requests that post the legs of an earlier post of the firm,
// which has settled or still may, under a changed form of its reference or trade id. err means that the ledger did not answer.
func CheckOriginalPosts(ctx context.Context, c *client.Client, firm string, requests []client.ActionRequest) (refusals map[int]error, err error) {
	check := &postCheck{client: c, firm: firm, isListed: map[string]bool{}}
	var texts []string
	for _, request := range requests {
		check.posts = append(check.posts, newPost(request))
		for _, name := range check.posts[len(check.posts)-1].names {
			texts, check.isListed[lookalike.Fold(name.prefix+name.text)] = append(texts, name.text), true
		}
	}
	finder, refusals := lookalike.NewOriginalFinder(slices.Values(texts)), map[int]error{}
	var originals []postOriginal
	for index := 0; index < len(check.posts) && len(refusals) < maxListedRows; index++ {
		for _, name := range check.posts[index].names {
			for _, text := range finder.ListOriginals(name.text) {
				if types.ValidateReference(name.prefix+text) == nil && !check.isListed[lookalike.Fold(name.prefix+text)] {
					originals = append(originals, postOriginal{index: index, name: name, text: text})
				}
			}
		}
		if len(originals) < lookupRowCount && index < len(check.posts)-1 {
			continue
		}
		for chunk := range slices.Chunk(originals, lookupRowCount) { // Each original has a query for each leg.
			if chunk, err = check.selectUsedOriginals(ctx, chunk); err == nil {
				err = check.compareLegs(ctx, chunk, refusals)
			}
			if err != nil {
				return nil, fmt.Errorf("look up earlier posts: %w", err)
			}
		}
		originals = nil
	}
	return refusals, nil
}

// findEarlierUses returns one of originals for each use that can have the legs of its post: another post, or a row that equals a leg.
func (p *postCheck) findEarlierUses(ctx context.Context, originals []postOriginal) (used []postOriginal, _ error) {
	var queries []types.Transfer
	var offsets []int
	for offset, original := range originals {
		reference := original.name.prefix + original.text
		queries, offsets = append(queries, types.Transfer{Reference: reference}), append(offsets, offset)
		for _, row := range p.posts[original.index].rows {
			if original.name.prefix == "" && !p.posts[original.index].isCycle {
				queries, offsets = append(queries, types.Transfer{Debit: row.Debit, Credit: row.Credit, Amount: row.Amount, Asset: row.Asset, Reference: reference}), append(offsets, offset)
			}
		}
	}
	uses, err := findRelatedUses(ctx, p.client, p.firm, queries, func(index int) []types.Transfer {
		if originals[offsets[index]].name.prefix != "" {
			return nil // Only a trade has such a reference.
		}
		return queries[index : index+1]
	})
	if err != nil {
		return nil, err
	}
	var indexes []int
	var results []client.Result
	for _, index := range slices.Sorted(maps.Keys(uses)) {
		indexes, results = append(indexes, slices.Repeat([]int{index}, len(uses[index]))...), append(results, uses[index]...)
	}
	isFound := make([]bool, len(originals))
	if err := p.client.FindEnds(ctx, results); err != nil {
		return nil, err
	}
	for resultIndex, index := range indexes {
		if original := originals[offsets[index]]; results[resultIndex].Status != "" {
			original.earlier, isFound[offsets[index]] = results[resultIndex], true
			used = append(used, original)
		}
	}
	for offset, original := range originals {
		if !isFound[offset] && p.findOnPredecessor(&original) {
			used = append(used, original)
		}
	}
	return used, nil
}

// selectUsedOriginals keeps those of originals that are used, unless their post is a repeat or continues a series.
func (p *postCheck) selectUsedOriginals(ctx context.Context, originals []postOriginal) (selected []postOriginal, _ error) {
	originals, err := p.findEarlierUses(ctx, originals)
	if err != nil {
		return nil, err
	}
	var exemptions [][]types.Transfer
	for _, original := range originals {
		var references []string
		for _, predecessor := range lookalike.ListPredecessors(original.name.text, original.text) {
			references = append(references, original.name.prefix+predecessor)
		}
		if slices.ContainsFunc(references, func(reference string) bool {
			return p.isListed[lookalike.Fold(reference)] || p.client.FindPredecessorPayment(p.firm, &types.Transfer{Reference: reference}, false) != nil
		}) {
			continue
		}
		for _, name := range p.posts[original.index].names {
			references = append(references, name.prefix+name.text)
		}
		selected, exemptions = append(selected, original), append(exemptions, listQueries(types.Transfer{}, references))
	}
	isExempt, err := findAnyUses(ctx, p.client, p.firm, exemptions)
	if err != nil {
		return nil, err
	}
	originals = nil
	for offset := range selected {
		if !isExempt[offset] {
			originals = append(originals, selected[offset])
		}
	}
	return originals, nil
}

// findOnPredecessor sets the result of original if each leg of its post has settled under it on an earlier chain.
// A reference file has no legs under a trade id, so any trade that has settled under one counts.
func (p *postCheck) findOnPredecessor(original *postOriginal) bool {
	rows := p.posts[original.index].rows
	if original.name.prefix != "" {
		rows = []action.GroupRow{{}} // That has the terms of an action.
	}
	for _, row := range rows {
		transfer := types.Transfer{Debit: row.Debit, Credit: row.Credit, Amount: row.Amount, Reference: original.name.prefix + original.text}
		earlier := p.client.FindPredecessorPayment(p.firm, &transfer, false)
		if earlier == nil {
			return false
		}
		original.earlier, original.chain = client.Result{Status: client.StatusSettled, Height: earlier.Height, Index: earlier.Index}, earlierChainText
	}
	return true
}

// compareLegs adds a refusal for each of originals that has the legs of its post.
func (p *postCheck) compareLegs(ctx context.Context, originals []postOriginal, refusals map[int]error) error {
	var mutex sync.Mutex
	for chunk := range slices.Chunk(originals, maxListedRows) {
		lookups, ctx := errgroup.WithContext(ctx)
		for _, original := range chunk {
			lookups.Go(func() error {
				isSame, err := p.hasSameLegs(ctx, &original)
				if isSame {
					mutex.Lock()
					defer mutex.Unlock()
					terms := "which has the same legs"
					if original.chain != "" && original.name.prefix != "" {
						terms = "whose legs cannot be compared here"
					}
					refusals[original.index] = newOriginalError(original.name.kind, original.name.text, original.text, terms, &original.earlier, original.chain,
						"give it one that does not contain or resemble that one")
				}
				return err
			})
		}
		if err := lookups.Wait(); err != nil || len(refusals) >= maxListedRows {
			return err
		}
	}
	return nil
}

func (p *postCheck) hasSameLegs(ctx context.Context, original *postOriginal) (bool, error) {
	rows, end := p.posts[original.index].rows, original.earlier.GetOutcome()
	if end == nil {
		return original.chain != "", original.earlier.Err
	}
	if end.Action == nil && !slices.Contains(rows, newGroupRow(&end.Transfer)) { // That saves most lookups.
		return false, nil
	}
	earlierRows, err := listLiveRows(ctx, p.client, p.firm, &original.earlier)
	return slices.Equal(rows, earlierRows), err
}
