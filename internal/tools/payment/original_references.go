package payment

import (
	"context"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// checkOriginals looks up the possible originals of the references of rows. No spreadsheet has saved a message.
func (h *historyCheck) checkOriginals(ctx context.Context, firm string, rows []*tablefile.TransferRow) error {
	var queries []types.Transfer
	var queryRows []*tablefile.TransferRow
	for index := 0; index < len(rows) && h.file.message == nil; index++ {
		originals := h.finder.ListOriginals(rows[index].Reference)
		if rows[index].HasDefaultCredit && h.client.HasPredecessorUses(firm) {
			originals = append(originals, rows[index].Reference) // restoreAccounts has seen only this chain's lookalikes.
		}
		for _, original := range originals {
			if types.ValidateReference(original) == nil {
				query := new(h.file.newPayment(rows[index])).GetQuery()
				query.Reference = original
				queries, queryRows = append(queries, query), append(queryRows, rows[index])
			}
		}
		if len(queries) >= lookupRowCount || index == len(rows)-1 {
			if err := h.checkQueries(ctx, firm, queries, queryRows); err != nil {
				return err
			}
			queries, queryRows = nil, nil
		}
	}
	return nil
}

// suspectRow is a row whose reference has a used original. predecessorPayment is nil if this chain has that use.
type suspectRow struct {
	row                *tablefile.TransferRow
	predecessorPayment *client.PredecessorPayment
}

func (s suspectRow) newRefusal(earlier *client.Result) error {
	var original, chain string
	terms, remedy := "which has the same accounts and amount", "give it a reference that does not contain or resemble that one"
	if s.predecessorPayment == nil {
		original = earlier.GetOutcome().GetReference()
	} else if original, chain = s.predecessorPayment.Reference, " of an earlier chain"; !s.predecessorPayment.HasSameTerms {
		terms, remedy = "which may have paid the same amount to an earlier default account", "state its credit_account, or "+remedy
	}
	return fmt.Errorf("reference %q may be what a marker or a spreadsheet has made of %q, %s, and has the status %s at %d:%d%s; "+
		"restore that reference or delete the row. Only if this is a further payment, %s",
		s.row.Reference, original, terms, earlier.Status, earlier.Height, earlier.Index, chain, remedy)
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

// checkQueries refuses each of rows whose reference is unused, if its query finds the same payment, which has settled
// or still may. After a failure, a new reference is the way to try again.
func (h *historyCheck) checkQueries(ctx context.Context, firm string, queries []types.Transfer, rows []*tablefile.TransferRow) error {
	uses, err := h.client.FindFirstUses(ctx, firm, queries)
	if err != nil {
		return err
	}
	var earlierUses []client.Result
	var suspects []suspectRow
	var ownQueries []types.Transfer
	for index := range uses {
		payment, first := h.file.newPayment(rows[index]), uses[index].GetOutcome()
		// A file that has both payments lists two, of which a crash may have left one unsent.
		if uses[index].Err != nil || (payment.Matches(first, nil) && !h.listPayments()[getPaymentKey(&first.Transfer)]) {
			earlierUses, suspects, ownQueries = append(earlierUses, uses[index]), append(suspects, suspectRow{row: rows[index]}), append(ownQueries, payment.GetQuery())
		}
		if earlier := h.findPredecessorPayment(firm, rows[index], queries[index].Reference); earlier != nil {
			earlierUses = append(earlierUses, client.Result{Status: client.StatusSettled, Height: earlier.Height, Index: earlier.Index})
			suspects, ownQueries = append(suspects, suspectRow{rows[index], earlier}), append(ownQueries, payment.GetQuery())
		}
	}
	ownUses, err := h.client.FindFirstUses(ctx, firm, ownQueries)
	if err == nil {
		err = h.client.FindEnds(ctx, earlierUses)
	}
	for index := 0; index < len(suspects) && err == nil; index++ {
		switch suspect, earlier := suspects[index], &earlierUses[index]; {
		case ownUses[index].Status != "" || h.client.FindPredecessorPayment(firm, &suspect.row.Transfer, false) != nil:
		case earlier.Err != nil:
			h.recordErrors(suspect.row, nil, fmt.Errorf("an earlier payment may have the original of this reference: %w", earlier.Err))
		case earlier.Status == client.StatusSettled || earlier.IsOpen():
			h.recordErrors(suspect.row, suspect.newRefusal(earlier), nil)
		}
	}
	return err
}
