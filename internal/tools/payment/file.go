// Package payment settles a desk's payment file: it validates the whole file, submits it through the SDK,
// and writes the results and the receipts.
package payment

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/iso20022"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// File is a payment file that has been read.
type File struct {
	Path   string
	Rows   []tablefile.TransferRow
	Layout tablefile.Layout

	// message and the directory of its agents are nil for a table.
	message   *iso20022.Message
	directory *iso20022.Directory
	// isTradeFile says that each group is the side of a trade, which the only one of firms posts.
	isTradeFile bool
	// accounts has those accounts of CheckAccounts that exist; it is nil before.
	accounts           map[types.AccountID]client.AccountDetails
	declaredAssets     []types.Asset
	isAssetListPartial bool
	// owners holds the debit accounts that exist; it is nil before FindOwners.
	owners map[types.AccountID]string
	// firms are the firms that can sign. A single one also signs for a debit account that it does not know, except
	// in a message, where that would use up a UETR which the firm may need for its own leg of the payment.
	firms []string
	// lookupErrors has, by reference, why CompareWithHistory could not clear a row for sending.
	lookupErrors map[string]error
}

func newFile(path string, options tablefile.Options, keys []client.FirmKey) (*File, error) {
	file := &File{Path: path, declaredAssets: options.Assets, isAssetListPartial: options.IsAssetListPartial}
	for _, key := range keys {
		if key.Firm != "" && !slices.Contains(file.firms, key.Firm) {
			file.firms = append(file.firms, key.Firm)
		}
	}
	if len(file.firms) == 0 {
		return nil, errors.New("the client config has no firm key to sign with")
	}
	return file, nil
}

// ReadFile reads and validates a payment file, to be signed with keys.
func ReadFile(path string, options tablefile.Options, keys []client.FirmKey) (*File, error) {
	file, err := newFile(path, options, keys)
	if err != nil {
		return nil, err
	}
	options.DefersNameErrors = true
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

// getSigner returns "" if the signer is not known. A row's firm is part of its identity, so it must be the same in
// every run: a guess would change once the account is opened, and a rerun would then execute a row that had failed.
func (f *File) getSigner(debit types.AccountID) string {
	if owner, isKnown := f.owners[debit]; isKnown || len(f.firms) > 1 || (f.message != nil && f.owners != nil) {
		return owner
	}
	return f.firms[0]
}

// CheckSigners refuses a row whose signer is not known or has no key, and a reference that one firm would sign twice.
// Before FindOwners, only the rows of one debit account are known to have one signer among several firms.
func (f *File) CheckSigners(ctx context.Context, c *client.Client) error {
	if f.isTradeFile {
		return nil // Its reader has checked the references of its only signer.
	}
	getSigner := f.getSigner
	if f.owners == nil && len(f.firms) > 1 {
		getSigner = func(debit types.AccountID) string { return fmt.Sprintf("account %d", debit) }
	}
	for index := 0; index < len(f.Rows) && f.owners != nil; index++ {
		row := &f.Rows[index]
		signer := getSigner(row.Debit)
		if slices.Contains(f.firms, signer) {
			continue
		}
		cause := fmt.Errorf("debit_account %d belongs to %s, whose key is not in the client config", row.Debit, signer)
		if signer == "" {
			cause = fmt.Errorf("debit_account %d does not exist, or belongs to none of the %d firms of the client config, so no firm can sign the row",
				row.Debit, len(f.firms))
		}
		return tablefile.AddPath(f.Path, &tablefile.LineError{Line: row.Line, Cause: cause})
	}
	return tablefile.AddPath(f.Path, tablefile.CheckRepeatedReferences(f.Rows, getSigner, f.newExecutionLookup(ctx, c)))
}

// newExecutionLookup returns a function that reports whether a row's exact reference is used. After an error it asks no node again.
func (f *File) newExecutionLookup(ctx context.Context, c *client.Client) func(*tablefile.TransferRow) (bool, error) {
	var lookupErr error
	if f.owners == nil {
		lookupErr = errors.New("no node answered")
	}
	return func(row *tablefile.TransferRow) (bool, error) {
		if lookupErr != nil {
			return false, lookupErr
		}
		_, err := c.GetTransfer(ctx, f.getSigner(row.Debit), row.Reference)
		isUsed := err == nil || errors.Is(err, client.ErrReferenceUsed)
		if !isUsed && !errors.Is(err, client.ErrNotFound) {
			lookupErr = err
		}
		return isUsed, lookupErr
	}
}

// ListWarnings describes what is valid in the file but probably not intended.
func (f *File) ListWarnings() []string {
	var warnings []string
	if len(f.Layout.IgnoredColumns) > 0 {
		warnings = append(warnings, fmt.Sprintf("the columns %q are ignored", f.Layout.IgnoredColumns))
	}
	if f.Layout.CommentCount > 0 {
		warnings = append(warnings, fmt.Sprintf("lines that start with a comment prefix are not paid; the file has %d", f.Layout.CommentCount))
	}
	if excessCount, first := tablefile.CountExcessLookalikes(f.Rows, f.getSigner); excessCount > 0 {
		warnings = append(warnings, fmt.Sprintf("line %d: reference %q exceeds the limit of %d lookalikes of one reference in a reference window. "+
			"Rows beyond that limit: %d. Each further %[3]d of one reference wait for another window; clearly different references avoid that",
			first.Line, first.Reference, types.MaxLookalikes, excessCount))
	}
	if index := slices.IndexFunc(f.Rows, func(row tablefile.TransferRow) bool { return !slices.Contains(f.declaredAssets, row.Asset) }); index >= 0 {
		format := "line %d: the ledger has no asset %s, so its rows cannot settle"
		if f.isAssetListPartial {
			format = "line %d: the genesis has no asset %s, so its decimal places were not checked"
		}
		warnings = append(warnings, fmt.Sprintf(format, f.Rows[index].Line, f.Rows[index].Asset.GetCode()))
	}
	if index := slices.IndexFunc(f.Rows, func(row tablefile.TransferRow) bool { return f.owners[row.Debit] == "" }); f.owners != nil && index >= 0 {
		warnings = append(warnings, fmt.Sprintf("line %d: debit_account %d does not exist or is another firm's, so its rows cannot settle",
			f.Rows[index].Line, f.Rows[index].Debit))
	}
	now := types.NewTime(time.Now())
	if index := slices.IndexFunc(f.Rows, func(row tablefile.TransferRow) bool {
		deadline := row.Options.GetFields().Deadline
		return deadline != 0 && deadline <= now
	}); index >= 0 {
		warnings = append(warnings, fmt.Sprintf("line %d: the deadline has passed, so unless the row was executed earlier, it expires and uses up its reference", f.Rows[index].Line))
	}
	return warnings
}
