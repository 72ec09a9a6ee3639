// Package firstuse makes the rerun of a file or a message independent of what has changed since the first run: it looks
// up the reference first, and compares only what the user stated.
package firstuse

import (
	"context"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Payment is a transfer whose accounts may stem from today's defaults, BICs or agents file.
type Payment struct {
	types.Transfer
	// IsCreditDerived says that the user named only the payee.
	IsCreditDerived bool
	// IsMessage says that the user named no account at all, and that the MessageHash is that of what the user sent.
	IsMessage bool
	// IgnoresLookalikes says that only a use of the identical reference matters, which a node of release 0.5.0 can find too.
	IgnoresLookalikes bool
	// NameErr says why a name has no firm or account today. It matters only if the reference is unused.
	NameErr error
	// LookupErr says that the reference is used, but no node proved how. The payment must not be sent.
	LookupErr error
	// EarlierAction is the first use of the reference or of a lookalike, if that is an action. The outcome of a post does not show its legs.
	EarlierAction *client.Result
}

// GetQuery returns the transfer with which client.FindFirstUses finds an earlier use for p.
func (p *Payment) GetQuery() types.Transfer {
	query := p.Transfer
	if p.IsCreditDerived && !p.IgnoresLookalikes {
		query.Asset = types.Asset{}
	}
	return query
}

// Matches reports whether first is a transfer with everything that the user stated of p, except the reference.
// accounts may have the owners of the two credit accounts.
func (p *Payment) Matches(first *types.Outcome, accounts map[types.AccountID]client.AccountDetails) bool {
	if first == nil || first.Kind != types.TransferOutcome || first.Transfer.Amount != p.Amount || first.Transfer.Asset != p.Asset ||
		(first.Transfer.Debit != p.Debit && !p.IsMessage) {
		return false
	}
	fields, firstFields := p.Options.GetFields(), first.Transfer.Options.GetFields()
	switch {
	case !p.IsCreditDerived:
		// The ledger has checked the payee of a row that named one.
		return first.Transfer.Credit == p.Credit && (p.NameErr == nil || firstFields.CreditFirm != nil)
	case p.IsMessage && fields.MessageHash == firstFields.MessageHash:
		return true
	case fields.CreditFirm != nil && firstFields.CreditFirm != nil:
		return *fields.CreditFirm == *firstFields.CreditFirm
	}
	owner := accounts[p.Credit].Firm
	return p.NameErr == nil && (first.Transfer.Credit == p.Credit || (owner != "" && owner == accounts[first.Transfer.Credit].Firm))
}

// ListUndecidedAccounts returns the accounts whose owners Matches needs for first.
func (p *Payment) ListUndecidedAccounts(first *types.Outcome) []types.AccountID {
	if first == nil || !p.IsCreditDerived || p.Matches(first, nil) {
		return nil
	}
	return []types.AccountID{first.Transfer.Credit, p.Credit}
}

// RestoreAccounts gives each of the firm's payments that Matches the first use of its reference, or of a lookalike, the
// accounts of that use, and clears its NameErr. Its submission is then a repeat, or is refused as a lookalike.
func RestoreAccounts(ctx context.Context, c *client.Client, firm string, payments []Payment) error {
	queries := make([]types.Transfer, len(payments))
	for index := range payments {
		queries[index] = payments[index].GetQuery()
	}
	uses, err := c.FindFirstUses(ctx, firm, queries)
	if err != nil {
		return err
	}
	var ids []types.AccountID
	for index := range uses {
		ids = append(ids, payments[index].ListUndecidedAccounts(uses[index].GetOutcome())...)
	}
	accounts, err := c.LookUpAccounts(ctx, ids)
	if err != nil {
		return err
	}
	for index := range uses {
		payment, first := &payments[index], uses[index].GetOutcome()
		if payment.LookupErr = uses[index].Err; payment.LookupErr != nil {
			payment.NameErr = nil
		} else if payment.Matches(first, accounts) {
			payment.Debit, payment.Credit, payment.NameErr = first.Transfer.Debit, first.Transfer.Credit, nil
		} else if first != nil && first.Action != nil {
			payment.EarlierAction = &uses[index]
		}
	}
	return nil
}
