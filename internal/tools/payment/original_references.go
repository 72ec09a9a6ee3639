package payment

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/iso20022"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const earlierChainText = " of an earlier chain"

// paddingSampleCount rows at each end of a file are looked up with padding, which takes 96 queries each.
const paddingSampleCount = 10

// maxRespelledIntegerCount is the number of originals for two lost digits.
const maxRespelledIntegerCount = 150

// A long numeric RtrId that ends in zeros is looked up with up to that many other last digits. No text marker can declare it original.
const maxLostIDDigitCount, maxLostSampleDigitCount = 2, 5

// findTypedText returns the part of reference that a person or a spreadsheet can have changed, and the function that makes a
// reference of such a text. In a message that is only an RtrId, because the reader refuses any change of a UETR's form.
func (h *historyCheck) findTypedText(reference string) (text string, getReference func(string) string) {
	if h.file.message == nil {
		return reference, func(text string) string { return text }
	}
	if h.returnIDs[reference] == "" {
		return "", func(string) string { return reference }
	}
	return h.returnIDs[reference], func(text string) string { return iso20022.ReplaceReturnID(reference, text) }
}

// listOriginals returns the texts that row may have been paid under.
func (h *historyCheck) listOriginals(finder *lookalike.OriginalFinder, firm string, row *tablefile.TransferRow) []string {
	text, _ := h.findTypedText(row.Reference)
	originals := finder.ListOriginals(text)
	switch {
	case h.file.message == nil && h.isNearEnd(row, paddingSampleCount):
		originals = appendPaddedTexts(originals, text)
	case h.file.message != nil && text != "":
		lostDigitCount := maxLostIDDigitCount
		if h.isNearEnd(row, 1) {
			lostDigitCount = maxLostSampleDigitCount
		}
		integers := lookalike.ListLongIntegers(text, lostDigitCount)
		if len(integers) <= maxRespelledIntegerCount && h.isNearEnd(row, paddingSampleCount) { // They may also have lost leading zeros.
			originals, integers = append(originals, integers...), nil
		}
		originals = append(iso20022.AddReturnIDSpellings(originals, text), integers...)
	}
	if row.HasDefaultCredit && h.client.HasPredecessorUses(firm) {
		originals = append(originals, text) // restoreAccounts has seen only this chain's lookalikes.
	}
	return originals
}

// isNearEnd reports whether row is among the first or the last count rows. A spreadsheet changes a whole column, and one original
// refuses the file, so a costly search takes only those.
func (h *historyCheck) isNearEnd(row *tablefile.TransferRow, count int) bool {
	rows := h.file.Rows
	for offset := range min(count, len(rows)) {
		if row == &rows[offset] || row == &rows[len(rows)-1-offset] {
			return true
		}
	}
	return false
}

// appendPaddedTexts appends text as release 0.5.0 paid it from a file that a spreadsheet had padded with another list separator.
func appendPaddedTexts(texts []string, text string) []string {
	const maxPaddingLength = 16
	for _, separator := range []string{";", ",", "|"} {
		for count := 1; count <= maxPaddingLength; count++ {
			texts = append(texts, text+strings.Repeat(separator, count), strings.Repeat(separator, count)+text)
		}
	}
	return texts
}

// selectNewRows omits the rows whose references are used. A chain before protocol 3 answers no other query of their rerun.
func (h *historyCheck) selectNewRows(ctx context.Context, firm string, rows []*tablefile.TransferRow) (newRows []*tablefile.TransferRow, _ error) {
	queries := make([]types.Transfer, len(rows))
	for index, row := range rows {
		queries[index] = row.Transfer // restoreAccounts has given it the accounts of any use.
	}
	isUsed, err := h.client.CheckUses(ctx, firm, queries)
	for index := range isUsed {
		if !isUsed[index] {
			newRows = append(newRows, rows[index])
		}
	}
	return newRows, err
}

// checkOriginals looks up the possible originals of the unused references of rows.
func (h *historyCheck) checkOriginals(ctx context.Context, firm string, rows []*tablefile.TransferRow) error {
	finder := h.finder
	if !slices.ContainsFunc(rows, func(row *tablefile.TransferRow) bool { return len(h.listOriginals(new(finder), firm, row)) > 0 }) {
		return nil
	}
	rows, err := h.selectNewRows(ctx, firm, rows)
	if err != nil {
		return err
	}
	var queries []types.Transfer
	var suspects []suspectRow
	for index, row := range rows {
		if originals := h.listOriginals(&finder, firm, row); len(originals) > 0 {
			query := new(h.file.newPayment(row)).GetQuery()
			_, getReference := h.findTypedText(row.Reference)
			for _, original := range originals {
				if query.Reference = getReference(original); types.ValidateReference(query.Reference) == nil {
					queries, suspects = append(queries, query), append(suspects, suspectRow{row: row, original: original})
				}
			}
		}
		if len(queries) >= lookupRowCount || index == len(rows)-1 {
			if err := h.checkQueries(ctx, firm, queries, suspects); err != nil {
				return err
			}
			queries, suspects = queries[:0], suspects[:0]
		}
	}
	return nil
}

// suspectRow is a row whose reference may stem from original. predecessorPayment is nil unless an earlier chain has that.
type suspectRow struct {
	row                *tablefile.TransferRow
	original           string
	predecessorPayment *client.PredecessorPayment
}

// newOriginalError is the refusal of text in the field kind. terms compares it with original, whose result is earlier.
func newOriginalError(kind, text, original, terms string, earlier *client.Result, chain, remedy string) error {
	return fmt.Errorf("%s %q may be what a marker or a spreadsheet has made of %q, %s, and has the status %s at %d:%d%s; "+
		"restore that %[1]s or omit the payment. Only if this is a further payment, %[9]s",
		kind, text, original, terms, earlier.Status, earlier.Height, earlier.Index, chain, remedy)
}

func (s suspectRow) newRefusal(earlier *client.Result) error {
	var original, chain string
	terms, remedy := "which has the same accounts and amount", "give it a reference that does not contain or resemble that one"
	if s.predecessorPayment == nil {
		original, remedy = earlier.GetOutcome().GetReference(), "add the earlier row unchanged to this file, where it pays nothing again, or "+remedy
	} else if original, chain = cmp.Or(s.predecessorPayment.Reference, "a lookalike of "+cmp.Or(s.original, s.row.Reference)), earlierChainText; !s.predecessorPayment.HasSameTerms {
		terms, remedy = "which may have paid the same amount to an earlier default account", "state its credit_account, or "+remedy
		if !s.row.Options.GetFields().MessageHash.IsZero() {
			remedy = "give it a new UETR, or for a return a new RtrId"
		}
	}
	return newOriginalError("reference", s.row.Reference, original, terms, earlier, chain, remedy)
}

// listQueries returns query under each of references that is valid.
func listQueries(query types.Transfer, references []string) (queries []types.Transfer) {
	for _, query.Reference = range references {
		if types.ValidateReference(query.Reference) == nil {
			queries = append(queries, query)
		}
	}
	return queries
}

// findAnyUses reports for each of queryLists whether the firm has used one of its queries.
func findAnyUses(ctx context.Context, c *client.Client, firm string, queryLists [][]types.Transfer) ([]bool, error) {
	uses, err := c.CheckUses(ctx, firm, slices.Concat(queryLists...))
	isUsed := make([]bool, len(queryLists))
	for index := 0; index < len(queryLists) && err == nil; index++ {
		isUsed[index] = slices.Contains(uses[:len(queryLists[index])], true)
		uses = uses[len(queryLists[index]):]
	}
	return isUsed, err
}

// findRelatedUses is FindFirstUses, by index of queries. It omits a use that has the terms of none of listTerms(index), unless that is empty.
// A query can have two uses: the identical reference, and a lookalike with its terms, which that would hide.
// The index decides, so an unrelated payment needs no receipt, which a node may have only in its archive.
func findRelatedUses(ctx context.Context, c *client.Client, firm string, queries []types.Transfer, listTerms func(index int) []types.Transfer) (map[int][]client.Result, error) {
	isUsed, err := c.CheckUses(ctx, firm, queries)
	if err != nil {
		return nil, err
	}
	var usedIndexes []int
	var probeLists, ownProbes [][]types.Transfer
	for index := range queries {
		if isUsed[index] {
			var probes []types.Transfer
			for _, terms := range listTerms(index) {
				// The same spelling answers a query whatever its terms, and another spelling only with equal terms.
				probes = append(probes, listQueries(terms, []string{queries[index].Reference + " "})...)
			}
			usedIndexes, probeLists = append(usedIndexes, index), append(probeLists, probes)
			ownProbes = append(ownProbes, listQueries(queries[index], []string{queries[index].Reference + " "}))
		}
	}
	isRelated, err := findAnyUses(ctx, c, firm, slices.Concat(probeLists, ownProbes))
	if err != nil {
		return nil, err
	}
	var relatedIndexes []int
	var relatedQueries []types.Transfer
	for offset, index := range usedIndexes {
		if isRelated[len(probeLists)+offset] {
			relatedIndexes, relatedQueries = append(relatedIndexes, index), append(relatedQueries, ownProbes[offset][0])
		}
		if isRelated[offset] || len(probeLists[offset]) == 0 {
			relatedIndexes, relatedQueries = append(relatedIndexes, index), append(relatedQueries, queries[index])
		}
	}
	results, err := c.FindFirstUses(ctx, firm, relatedQueries)
	uses := make(map[int][]client.Result, len(results))
	for offset, result := range results {
		if others := uses[relatedIndexes[offset]]; len(others) == 0 || getPosition(&others[0]) != getPosition(&result) {
			uses[relatedIndexes[offset]] = append(others, result)
		}
	}
	return uses, err
}

// findPredecessorPayment returns what may be the payment of row under the reference original on an earlier chain, unless the file lists that too.
func (h *historyCheck) findPredecessorPayment(firm string, row *tablefile.TransferRow, original string) *client.PredecessorPayment {
	transfer := row.Transfer
	transfer.Reference = original
	earlier := h.client.FindPredecessorPayment(firm, &transfer, row.HasDefaultCredit)
	if earlier == nil || (earlier.HasSameTerms && h.listPayments()[getPaymentKey(&transfer)]) ||
		(!earlier.HasSameTerms && h.listReferences()[firmReference{firm, earlier.Reference}]) {
		return nil
	}
	return earlier
}

// isListed reports whether the file has the payment of row under reference.
func (h *historyCheck) isListed(row *tablefile.TransferRow, reference string) bool {
	transfer := row.Transfer
	transfer.Reference = reference
	return h.listPayments()[getPaymentKey(&transfer)]
}

// findOriginalUses returns the related uses by index of queries, and the accounts that their comparison with candidates needs.
func (h *historyCheck) findOriginalUses(ctx context.Context, firm string, queries []types.Transfer, candidates []suspectRow) (map[int][]client.Result, map[types.AccountID]client.AccountDetails, error) {
	uses, err := findRelatedUses(ctx, h.client, firm, queries, func(index int) []types.Transfer {
		if h.file.message != nil || candidates[index].row.HasDefaultCredit {
			return nil // Its accounts may have changed.
		}
		return []types.Transfer{queries[index], candidates[index].row.Transfer, {}} // The last stands for a post.
	})
	if err != nil {
		return nil, nil, err
	}
	var accountIDs []types.AccountID
	for index, results := range uses {
		for _, use := range results {
			accountIDs = append(accountIDs, new(h.file.newPayment(candidates[index].row)).ListUndecidedAccounts(use.GetOutcome())...)
		}
	}
	accounts, err := h.client.LookUpAccounts(ctx, accountIDs)
	return uses, accounts, err
}

// checkQueries refuses the row of each of candidates whose query finds the same payment, which has settled or still may,
// unless the row is a repeat or continues a series. After a failure, a new reference is the way to try again.
func (h *historyCheck) checkQueries(ctx context.Context, firm string, queries []types.Transfer, candidates []suspectRow) error {
	uses, accounts, err := h.findOriginalUses(ctx, firm, queries, candidates)
	if err != nil {
		return err
	}
	var earlierUses []client.Result
	var suspects []suspectRow
	var exemptions [][]types.Transfer
	addSuspect := func(suspect suspectRow, earlier client.Result) {
		text, getReference := h.findTypedText(suspect.row.Reference)
		references := []string{suspect.row.Reference}
		for _, predecessor := range lookalike.ListPredecessors(text, suspect.original) {
			if references = append(references, getReference(predecessor)); h.isListed(suspect.row, getReference(predecessor)) {
				return
			}
		}
		earlierUses, suspects = append(earlierUses, earlier), append(suspects, suspect)
		exemptions = append(exemptions, listQueries(new(h.file.newPayment(suspect.row)).GetQuery(), references))
	}
	for index, candidate := range candidates {
		for _, use := range uses[index] {
			// The padded ",25" also finds its lookalike 0.25, which is another reference.
			isFraction := candidate.original == ","+candidate.row.Reference && use.HasReceipt() && !strings.HasPrefix(use.GetOutcome().GetReference(), ",")
			if !isFraction && h.mayBeOriginal(&use, candidate.row, accounts) {
				addSuspect(candidate, use)
			}
		}
		if earlier := h.findPredecessorPayment(firm, candidate.row, queries[index].Reference); earlier != nil {
			addSuspect(suspectRow{candidate.row, candidate.original, earlier}, client.Result{Status: client.StatusSettled, Height: earlier.Height, Index: earlier.Index})
		}
	}
	isPost := make([]bool, len(earlierUses))
	for index := range earlierUses {
		isPost[index] = earlierUses[index].HasReceipt() && earlierUses[index].GetOutcome().Action != nil
	}
	err = h.client.FindEnds(ctx, earlierUses)
	var isExempt []bool
	if err == nil {
		isExempt, err = h.findExemptions(ctx, firm, exemptions, earlierUses)
	}
	for index := 0; index < len(suspects) && err == nil; index++ {
		switch suspect, earlier := suspects[index], &earlierUses[index]; {
		case isExempt[index] || h.isExemptOnPredecessor(firm, suspect.row, exemptions[index]):
		case earlier.Err != nil:
			h.recordErrors(suspect.row, nil, fmt.Errorf("an earlier payment may have the original of this reference: %w", earlier.Err))
		case isPost[index]:
			var leg *types.Transfer
			if leg, err = h.findLiveLeg(ctx, firm, earlier, suspect.row); leg != nil {
				h.recordErrors(suspect.row, suspect.newRefusal(earlier), nil)
			}
		case earlier.Status == client.StatusSettled || earlier.IsOpen():
			h.recordErrors(suspect.row, suspect.newRefusal(earlier), nil)
		}
	}
	return err
}

// findExemptions is findAnyUses. A query without accounts needs a receipt, because an unread lookalike with any terms reads as its use.
// If that is missing, the cause becomes the Err of the list's element of earlierUses.
func (h *historyCheck) findExemptions(ctx context.Context, firm string, queryLists [][]types.Transfer, earlierUses []client.Result) ([]bool, error) {
	isExempt, err := findAnyUses(ctx, h.client, firm, queryLists)
	if err != nil {
		return nil, err
	}
	var queries []types.Transfer
	var indexes []int
	for index, list := range queryLists {
		if isExempt[index] && list[0].Asset == (types.Asset{}) {
			isExempt[index], queries, indexes = false, append(queries, list...), append(indexes, slices.Repeat([]int{index}, len(list))...)
		}
	}
	uses, err := h.client.FindFirstUses(ctx, firm, queries)
	for offset, use := range uses {
		index := indexes[offset]
		isExempt[index], earlierUses[index].Err = isExempt[index] || use.HasReceipt(), cmp.Or(earlierUses[index].Err, use.Err)
	}
	return isExempt, err
}

// mayBeOriginal reports whether use can be the payment of row. A file that has both payments lists two, of which a crash may have left one unsent.
func (h *historyCheck) mayBeOriginal(use *client.Result, row *tablefile.TransferRow, accounts map[types.AccountID]client.AccountDetails) bool {
	first := use.GetOutcome()
	return use.Err != nil || (first != nil && first.Action != nil && !h.isListed(row, first.GetReference())) ||
		(first != nil && new(h.file.newPayment(row)).Matches(first, accounts) && !h.listPayments()[getPaymentKey(&first.Transfer)])
}

// isExemptOnPredecessor reports whether one of exemptions has paid the payee of row on an earlier chain.
// The row's own reference counts only with its own terms, for which the SDK refuses it.
func (h *historyCheck) isExemptOnPredecessor(firm string, row *tablefile.TransferRow, exemptions []types.Transfer) bool {
	return slices.ContainsFunc(exemptions, func(query types.Transfer) bool {
		paid := h.client.FindPredecessorPayment(firm, &query, row.HasDefaultCredit && query.Reference != row.Reference)
		return paid != nil && (paid.HasSameTerms || paid.HasSamePayee)
	})
}

// findLiveLeg returns the leg of the post earlier that is the payment of row, and has settled or still may, or nil.
func (h *historyCheck) findLiveLeg(ctx context.Context, firm string, earlier *client.Result, row *tablefile.TransferRow) (*types.Transfer, error) {
	legs, err := listLiveRows(ctx, h.client, firm, earlier)
	if err != nil {
		return nil, err
	}
	payment, outcomes := h.file.newPayment(row), make([]types.Outcome, len(legs))
	var accountIDs []types.AccountID
	for index, leg := range legs {
		outcomes[index] = types.Outcome{Kind: types.TransferOutcome, Transfer: types.Transfer{Debit: leg.Debit, Credit: leg.Credit, Amount: leg.Amount, Asset: leg.Asset}}
		accountIDs = append(accountIDs, payment.ListUndecidedAccounts(&outcomes[index])...)
	}
	accounts, err := h.client.LookUpAccounts(ctx, accountIDs)
	if index := slices.IndexFunc(outcomes, func(leg types.Outcome) bool { return payment.Matches(&leg, accounts) }); err == nil && index >= 0 {
		return &outcomes[index].Transfer, nil
	}
	return nil, err
}
