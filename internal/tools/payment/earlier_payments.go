package payment

import (
	"cmp"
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
	finder lookalike.OriginalFinder
	// returnIDs has the RtrId of each return of a message, by reference.
	returnIDs map[string]string
	// listPayments returns the getPaymentKey of each row. The rows must have their final accounts.
	listPayments func() map[types.ReferenceQuery]bool
	// listReferences returns the references of the file.
	listReferences func() map[firmReference]bool

	// mutex guards refusals, which is by line, and the lookupErrors of the file.
	mutex    sync.Mutex
	refusals map[int]error
	// executedDamagedLines are those whose damaged reference is used.
	executedDamagedLines []int
	// restoredOwners has the firm of each debit account that a first use has replaced.
	restoredOwners map[types.AccountID]string
}

type firmReference struct{ firm, reference string }

// checkStep compares rows, which firm signs.
type checkStep func(ctx context.Context, firm string, rows []*tablefile.TransferRow) error

// getPaymentKey is equal for two transfers with lookalike references and the same accounts and amount.
func getPaymentKey(transfer *types.Transfer) types.ReferenceQuery {
	return types.ReferenceQuery{Reference: lookalike.Fold(transfer.Reference), Terms: transfer.GetTerms()}
}

// CompareWithHistory follows FindOwners, except in a trade file. It gives each row that was executed the accounts of that time. It returns the
// refusal of the file if an unused reference has a name that is not known or fields that the chain lacks, or is an earlier payment's with a marker or in
// a spreadsheet's format. err means that the ledger did not answer.
func (f *File) CompareWithHistory(ctx context.Context, c *client.Client) (refusal, err error) {
	check := &historyCheck{file: f, client: c, refusals: map[int]error{}, restoredOwners: map[types.AccountID]string{}}
	if f.isTradeFile {
		if err := check.checkTrades(ctx); err != nil {
			return nil, err
		}
		return check.getRefusal(), nil
	}
	if f.message != nil {
		check.returnIDs = f.message.ListReturnIDs()
	}
	check.listPayments = sync.OnceValue(func() map[types.ReferenceQuery]bool {
		payments := make(map[types.ReferenceQuery]bool, len(f.Rows))
		for index := range f.Rows {
			payments[getPaymentKey(&f.Rows[index].Transfer)] = true
		}
		return payments
	})
	check.listReferences = sync.OnceValue(func() map[firmReference]bool {
		references := make(map[firmReference]bool, len(f.Rows))
		for index := range f.Rows {
			references[firmReference{f.getSigner(f.Rows[index].Debit), f.Rows[index].Reference}] = true
		}
		return references
	})
	check.finder = lookalike.NewOriginalFinder(func(yield func(string) bool) {
		for index := range f.Rows {
			if text, _ := check.findTypedText(f.Rows[index].Reference); !yield(text) {
				return
			}
		}
	})
	f.lookupErrors = map[string]error{}
	for _, steps := range [][]checkStep{{check.restoreAccounts, check.checkDamagedReferences, check.checkOptionalFields}, {check.checkOriginals}} {
		lookups, lookupCtx := errgroup.WithContext(ctx)
		lookups.SetLimit(maxConcurrentLookups)
		for rows := range slices.Chunk(f.Rows, lookupRowCount) {
			lookups.Go(func() error { return check.compareRows(lookupCtx, rows, steps) })
		}
		if err := lookups.Wait(); err != nil {
			return nil, fmt.Errorf("look up earlier payments: %w", err)
		}
	}
	maps.Copy(f.owners, check.restoredOwners)
	return check.getRefusal(), nil
}

// getRefusal returns that of the file, or nil.
func (h *historyCheck) getRefusal() error {
	refusal := h.file.joinRefusals(h.refusals)
	if lines := h.executedDamagedLines; refusal != nil && len(lines) > 0 {
		slices.Sort(lines)
		refusal = errors.Join(refusal, fmt.Errorf("%d rows, starting with the lines %d, have damaged references that are already used; "+
			"leave each unchanged if it is that earlier payment, because a restored one pays again", len(lines), lines[:min(len(lines), maxListedRows)]))
	}
	return refusal
}

// joinRefusals returns the first of refusals, which are by line, or nil.
func (f *File) joinRefusals(refusals map[int]error) error {
	var errs []error
	for _, line := range slices.Sorted(maps.Keys(refusals))[:min(len(refusals), maxListedRows)] {
		errs = append(errs, &tablefile.LineError{Line: line, Cause: refusals[line]})
	}
	return tablefile.AddPath(f.Path, errors.Join(errs...))
}

func (f *File) newPayment(row *tablefile.TransferRow) firstuse.Payment {
	return firstuse.Payment{Transfer: row.Transfer, IsCreditDerived: row.HasDefaultCredit, IsMessage: f.message != nil, NameErr: row.NameErr}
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

func (h *historyCheck) compareRows(ctx context.Context, rows []tablefile.TransferRow, steps []checkStep) error {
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
			h.recordErrors(row, cmp.Or(row.NameErr, row.DamageErr), nil) // CheckSigners refuses the others.
		}
	}
	for firm, firmRows := range rowsByFirm {
		for _, step := range steps {
			if err := step(ctx, firm, firmRows); err != nil {
				return err
			}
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
		if payments[index].EarlierAction != nil && h.file.message == nil {
			h.restoreLeg(ctx, firm, row, &payments[index])
		}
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

// restoreLeg gives payment, which is that of row, the credit account of the leg of its EarlierAction that it repeats, if any.
func (h *historyCheck) restoreLeg(ctx context.Context, firm string, row *tablefile.TransferRow, payment *firstuse.Payment) {
	ends := []client.Result{*payment.EarlierAction}
	var leg *types.Transfer
	if payment.LookupErr = h.client.FindEnds(ctx, ends); payment.LookupErr == nil {
		leg, payment.LookupErr = h.findLiveLeg(ctx, firm, &ends[0], row)
	}
	if leg != nil {
		payment.Credit = leg.Credit
	}
}

var errAmbiguousReference = errors.New("was executed earlier, but a spreadsheet turns different references into this text. " +
	"If the row is that earlier payment, start it with an apostrophe, because a restored one pays again. If it is a further payment, restore its original")

// checkDamagedReferences refuses the unused ones. An earlier release may have paid the others, and restoring them would pay again.
// It also refuses a used one that is rounded or an error value, because the next references of a series become the same text.
func (h *historyCheck) checkDamagedReferences(ctx context.Context, firm string, rows []*tablefile.TransferRow) error {
	rows = slices.DeleteFunc(slices.Clone(rows), func(row *tablefile.TransferRow) bool { return row.DamageErr == nil })
	queryLists := make([][]types.Transfer, len(rows))
	for index, row := range rows {
		if queryLists[index] = []types.Transfer{row.Transfer}; h.file.isTradeFile { // A trade executes only if both of these are unused.
			fields := row.Options.GetFields()
			queryLists[index] = listQueries(types.Transfer{}, []string{row.Reference, types.GetTradeReference(*fields.CreditFirm, fields.TradeID)})
		}
	}
	isUsed, err := findAnyUses(ctx, h.client, firm, queryLists)
	if err != nil {
		return err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for index, row := range rows {
		switch {
		case !isUsed[index]:
			h.refusals[row.Line] = row.DamageErr
		case errors.Is(row.DamageErr, lookalike.ErrRounded) || errors.Is(row.DamageErr, lookalike.ErrExponent) || errors.Is(row.DamageErr, lookalike.ErrErrorValue):
			h.refusals[row.Line] = fmt.Errorf("%s %w", describeNames(row), errAmbiguousReference)
		default:
			h.executedDamagedLines = append(h.executedDamagedLines, row.Line)
		}
	}
	return nil
}

func describeNames(row *tablefile.TransferRow) string {
	if tradeID := row.Options.GetFields().TradeID; tradeID != "" {
		return fmt.Sprintf("reference %.80q or trade_id %.80q", row.Reference, tradeID)
	}
	return fmt.Sprintf("reference %.80q", row.Reference)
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
	return f.findRowError(func(row *tablefile.TransferRow) error { return row.NameErr })
}

// FindDamageError returns the refusal of the first row with a damaged reference or trade id, or nil. It stands only if that is unused.
func (f *File) FindDamageError() error {
	return f.findRowError(func(row *tablefile.TransferRow) error { return row.DamageErr })
}

func (f *File) findRowError(getError func(*tablefile.TransferRow) error) error {
	for index := range f.Rows {
		if err := getError(&f.Rows[index]); err != nil {
			return tablefile.AddPath(f.Path, &tablefile.LineError{Line: f.Rows[index].Line, Cause: err})
		}
	}
	return nil
}
