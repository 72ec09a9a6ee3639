// Package payment settles a desk's payment file: it validates the whole file, submits it through the SDK,
// and writes the results and the receipts.
package payment

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// File is a payment file that has been read.
type File struct {
	Path   string
	Rows   []tablefile.TransferRow
	Layout tablefile.Layout

	declaredAssets []types.Asset
	// owners holds the debit accounts that exist; it is nil before FindOwners.
	owners map[types.AccountID]string
	// firms are the firms that can sign. The first signs for a debit account that does not exist.
	firms []string
	// posters has the firm that posts each matched trade, by its group label.
	posters map[string]string
}

// ReadFile reads and validates a payment file, to be signed with keys.
func ReadFile(path string, options tablefile.Options, keys []client.FirmKey) (*File, error) {
	file := &File{Path: path, declaredAssets: options.Assets}
	for _, key := range keys {
		if key.Firm != "" {
			file.firms = append(file.firms, key.Firm)
		}
	}
	if len(file.firms) == 0 {
		return nil, errors.New("the client config has no firm key to sign with")
	}
	return tablefile.ReadFile(path, options, func(input io.Reader, options tablefile.Options) (_ *File, err error) {
		file.Rows, file.Layout, err = tablefile.ReadPayments(input, options)
		return file, err
	})
}

// FindOwners asks the ledger which firm owns, and so signs for, each debit account.
func (f *File) FindOwners(ctx context.Context, c *client.Client) error {
	ids := make([]types.AccountID, len(f.Rows))
	for index := range f.Rows {
		ids[index] = f.Rows[index].Debit
	}
	slices.Sort(ids)
	accounts, err := c.GetAccounts(ctx, slices.Compact(ids))
	if err != nil {
		return fmt.Errorf("read the debit accounts: %w", err)
	}
	f.owners = make(map[types.AccountID]string, len(accounts))
	for _, account := range accounts {
		f.owners[account.ID] = account.Firm
	}
	return nil
}

// CheckCreditAccounts asks the ledger about the credit accounts, and names the rows whose account does not exist.
func (f *File) CheckCreditAccounts(ctx context.Context, c *client.Client) (warnings []string, err error) {
	ids := make([]types.AccountID, len(f.Rows))
	for index := range f.Rows {
		ids[index] = f.Rows[index].Credit
	}
	unknownIDs, err := c.FindUnknownAccounts(ctx, ids)
	if err != nil {
		return nil, fmt.Errorf("check the credit accounts: %w", err)
	}
	rowCount := 0
	for index := range f.Rows {
		row := &f.Rows[index]
		if _, isUnknown := slices.BinarySearch(unknownIDs, row.Credit); isUnknown {
			if rowCount++; rowCount <= maxListedRows {
				warnings = append(warnings, fmt.Sprintf("line %d: credit_account %d does not exist or is closed, so the row cannot settle", row.Line, row.Credit))
			}
		}
	}
	if rowCount > maxListedRows {
		warnings = append(warnings, fmt.Sprintf("%d more rows have a credit_account that does not exist or is closed", rowCount-maxListedRows))
	}
	return warnings, nil
}

func (f *File) getSigner(row *tablefile.TransferRow) string {
	if row.IsMatched {
		return f.posters[row.Group]
	}
	if owner, isKnown := f.owners[row.Debit]; isKnown {
		return owner
	}
	return f.firms[0]
}

// CheckSigners refuses a row whose owner's key is missing, and a reference that one firm would sign twice.
// Before FindOwners, all rows count as one firm's.
func (f *File) CheckSigners() error {
	if err := f.selectPosters(); err != nil {
		return tablefile.AddPath(f.Path, err)
	}
	for index := range f.Rows {
		if row := &f.Rows[index]; !slices.Contains(f.firms, f.getSigner(row)) {
			return tablefile.AddPath(f.Path, &tablefile.LineError{Line: row.Line, Cause: fmt.Errorf(
				"debit_account %d belongs to %s, whose key is not in the client config", row.Debit, f.getSigner(row))})
		}
	}
	return tablefile.AddPath(f.Path, tablefile.CheckRepeatedReferences(f.Rows, f.getSigner))
}

// ListWarnings describes what is valid in the file but probably not intended.
func (f *File) ListWarnings() []string {
	var warnings []string
	if len(f.Layout.IgnoredColumns) > 0 {
		warnings = append(warnings, fmt.Sprintf("the columns %q are ignored", f.Layout.IgnoredColumns))
	}
	if index := slices.IndexFunc(f.Rows, func(row tablefile.TransferRow) bool { return !slices.Contains(f.declaredAssets, row.Asset) }); index >= 0 {
		warnings = append(warnings, fmt.Sprintf("line %d: the ledger has no asset %s, so its rows cannot settle", f.Rows[index].Line, f.Rows[index].Asset.GetCode()))
	}
	if index := slices.IndexFunc(f.Rows, func(row tablefile.TransferRow) bool { return f.owners[row.Debit] == "" && !row.IsMatched }); f.owners != nil && index >= 0 {
		warnings = append(warnings, fmt.Sprintf("line %d: debit_account %d does not exist or is another firm's, so its rows cannot settle",
			f.Rows[index].Line, f.Rows[index].Debit))
	}
	now := types.NewTime(time.Now())
	if index := slices.IndexFunc(f.Rows, func(row tablefile.TransferRow) bool { return row.Deadline != 0 && row.Deadline <= now }); index >= 0 {
		warnings = append(warnings, fmt.Sprintf("line %d: the deadline %s has passed, so the row can only show an earlier outcome",
			f.Rows[index].Line, formatDeadline(f.Rows[index].Deadline)))
	}
	return warnings
}

// splitGroups iterates over the groups and the single rows, each with the index of its first row.
func (f *File) splitGroups() iter.Seq2[int, []tablefile.TransferRow] {
	return func(yield func(int, []tablefile.TransferRow) bool) {
		for first, end := 0, 1; first < len(f.Rows); end++ {
			if end == len(f.Rows) || !f.Rows[end].ContinuesGroup {
				if !yield(first, f.Rows[first:end]) {
					return
				}
				first = end
			}
		}
	}
}
