package payment

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/firstuse"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// lookupRowCount rows, or that many originals of their references, share one lookup.
	lookupRowCount       = 10_000
	maxConcurrentLookups = 8
)

// historyCheck compares the rows of a file with the earlier payments of their firms.
type historyCheck struct {
	file   *File
	client *client.Client
	// listReferences returns the references of the file.
	listReferences func() map[string]bool

	// mutex guards refusals, which is by line, and the lookupErrors of the file.
	mutex    sync.Mutex
	refusals map[int]error
	// restoredOwners has the firm of each debit account that a first use has replaced.
	restoredOwners map[types.AccountID]string
}

// CompareWithHistory follows FindOwners. It gives each row that was executed the accounts of that time. It returns the
// refusal of the file if an unused reference has a name that is not known or fields that the chain lacks, or is an earlier payment's with a marker or in
// a spreadsheet's format. err means that the ledger did not answer.
func (f *File) CompareWithHistory(ctx context.Context, c *client.Client) (refusal, err error) {
	check := &historyCheck{file: f, client: c, refusals: map[int]error{}, restoredOwners: map[types.AccountID]string{}}
	check.listReferences = sync.OnceValue(func() map[string]bool {
		references := make(map[string]bool, len(f.Rows))
		for index := range f.Rows {
			references[f.Rows[index].Reference] = true
		}
		return references
	})
	f.lookupErrors = map[string]error{}
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(maxConcurrentLookups)
	for rows := range slices.Chunk(f.Rows, lookupRowCount) {
		lookups.Go(func() error { return check.compareRows(ctx, rows) })
	}
	if err := lookups.Wait(); err != nil {
		return nil, fmt.Errorf("look up earlier payments: %w", err)
	}
	maps.Copy(f.owners, check.restoredOwners)
	var errs []error
	for _, line := range slices.Sorted(maps.Keys(check.refusals))[:min(len(check.refusals), maxListedRows)] {
		errs = append(errs, &tablefile.LineError{Line: line, Cause: check.refusals[line]})
	}
	return tablefile.AddPath(f.Path, errors.Join(errs...)), nil
}

func (f *File) newPayment(row *tablefile.TransferRow) firstuse.Payment {
	return firstuse.Payment{Transfer: row.Transfer, IsCreditDerived: row.HasDefaultCredit, IsMessage: f.messageDefinition != "", NameErr: row.NameErr}
}

func (h *historyCheck) recordErrors(row *tablefile.TransferRow, refusal, lookupErr error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if refusal != nil {
		h.refusals[row.Line] = refusal
	}
	if lookupErr != nil {
		h.file.lookupErrors[row.Reference] = lookupErr
	}
}

func (h *historyCheck) compareRows(ctx context.Context, rows []tablefile.TransferRow) error {
	f, rowsByFirm := h.file, map[string][]*tablefile.TransferRow{}
	for index := range rows {
		row := &rows[index]
		firm := f.getSigner(row.Debit)
		if row.NameErr != nil && len(f.firms) == 1 { // The debit account of a message may be the unknown one.
			firm = f.firms[0]
		}
		if slices.Contains(f.firms, firm) {
			rowsByFirm[firm] = append(rowsByFirm[firm], row)
		} else {
			h.recordErrors(row, row.NameErr, nil) // CheckSigners refuses the others.
		}
	}
	for firm, firmRows := range rowsByFirm {
		if err := h.restoreAccounts(ctx, firm, firmRows); err != nil {
			return err
		}
		if err := h.checkOptionalFields(ctx, firm, firmRows); err != nil {
			return err
		}
		if err := h.checkOriginals(ctx, firm, firmRows); err != nil {
			return err
		}
	}
	return nil
}

func (h *historyCheck) restoreAccounts(ctx context.Context, firm string, rows []*tablefile.TransferRow) error {
	rows = slices.DeleteFunc(slices.Clone(rows), func(row *tablefile.TransferRow) bool { return !row.HasDefaultCredit && row.NameErr == nil })
	payments := make([]firstuse.Payment, len(rows))
	for index, row := range rows {
		payments[index] = h.file.newPayment(row)
	}
	if err := firstuse.RestoreAccounts(ctx, h.client, firm, payments); err != nil {
		return err
	}
	for index, row := range rows {
		h.recordErrors(row, payments[index].NameErr, payments[index].LookupErr)
		if debit := payments[index].Debit; debit != row.Debit {
			h.mutex.Lock()
			h.restoredOwners[debit] = firm
			h.mutex.Unlock()
		}
		row.Debit, row.Credit = payments[index].Debit, payments[index].Credit
	}
	return nil
}

// checkOriginals looks up the possible originals of the references of rows. No spreadsheet has saved a message.
func (h *historyCheck) checkOriginals(ctx context.Context, firm string, rows []*tablefile.TransferRow) error {
	var queries []types.Transfer
	var queryRows []*tablefile.TransferRow
	for index := 0; index < len(rows) && h.file.messageDefinition == ""; index++ {
		for _, original := range lookalike.ListOriginals(rows[index].Reference) {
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

// checkQueries refuses each of rows whose reference is unused, if its query finds the same payment, which has settled
// or still may. After a failure, a new reference is the way to try again.
func (h *historyCheck) checkQueries(ctx context.Context, firm string, queries []types.Transfer, rows []*tablefile.TransferRow) error {
	uses, err := h.client.FindFirstUses(ctx, firm, queries)
	if err != nil {
		return err
	}
	var earlierUses []client.Result
	var suspectRows []*tablefile.TransferRow
	var ownQueries []types.Transfer
	for index := range uses {
		payment, first := h.file.newPayment(rows[index]), uses[index].GetOutcome()
		// A file that has both references lists two payments, of which a crash may have left one unsent.
		if uses[index].Err != nil || (payment.Matches(first, nil) && !h.listReferences()[first.GetReference()]) {
			earlierUses, suspectRows, ownQueries = append(earlierUses, uses[index]), append(suspectRows, rows[index]), append(ownQueries, payment.GetQuery())
		}
	}
	ownUses, err := h.client.FindFirstUses(ctx, firm, ownQueries)
	if err == nil {
		err = h.client.FindEnds(ctx, earlierUses)
	}
	for index := 0; index < len(suspectRows) && err == nil; index++ {
		switch row, earlier := suspectRows[index], &earlierUses[index]; {
		case ownUses[index].Status != "":
		case earlier.Err != nil:
			h.recordErrors(row, nil, fmt.Errorf("an earlier payment may have the original of this reference: %w", earlier.Err))
		case earlier.Status == client.StatusSettled || earlier.IsOpen():
			h.recordErrors(row, fmt.Errorf("reference %q may be what a marker or a spreadsheet has made of %q, which has the same accounts and amount, and the status %s at %d:%d; "+
				"restore that reference or delete the row. Only if this is a further payment, give it a reference that does not contain or resemble that one",
				row.Reference, earlier.GetOutcome().GetReference(), earlier.Status, earlier.Height, earlier.Index), nil)
		}
	}
	return err
}

// findLookupError returns why rows must not be sent, or nil.
func (f *File) findLookupError(rows []tablefile.TransferRow) error {
	for index := 0; index < len(rows) && len(f.lookupErrors) > 0; index++ {
		if err := f.lookupErrors[rows[index].Reference]; err != nil {
			return err
		}
	}
	return nil
}

// FindNameError returns the refusal of the first row with a name that is not known, or nil.
func (f *File) FindNameError() error {
	for index := range f.Rows {
		if row := &f.Rows[index]; row.NameErr != nil {
			return tablefile.AddPath(f.Path, &tablefile.LineError{Line: row.Line, Cause: row.NameErr})
		}
	}
	return nil
}
