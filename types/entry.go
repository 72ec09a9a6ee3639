package types

import "iter"

// Entry is the change of one account's balance by one outcome.
type Entry struct {
	Account AccountID
	IsDebit bool
	Amount  Amount
	Asset   Asset
	// A mint, a burn, a bond and a position of a cycle have no counterparty.
	HasCounterparty bool
	Counterparty    AccountID
	// Firm owns Reference.
	Firm      FirmID
	Reference string
	// Options has the payment data of the row.
	Options RowOptions
}

// GetChange returns the signed change of the balance.
func (e *Entry) GetChange() int64 {
	if e.IsDebit {
		return -int64(e.Amount)
	}
	return int64(e.Amount)
}

// GetDirection returns "debit" or "credit".
func (e *Entry) GetDirection() string {
	if e.IsDebit {
		return "debit"
	}
	return "credit"
}

// GetEntries iterates over the balance changes of the outcome, the debit first. A failed outcome and
// an action have none.
func (o *Outcome) GetEntries() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		if o.Status != StatusSettled || o.Kind.HasAction() {
			return
		}
		transfer := &o.Transfer
		entry := Entry{
			Account: transfer.Debit, IsDebit: true, Amount: transfer.Amount, Asset: transfer.Asset,
			HasCounterparty: o.Kind == TransferOutcome, Counterparty: transfer.Credit, Firm: o.Firm, Reference: transfer.Reference,
			Options: transfer.Options,
		}
		if o.Kind != CreditOutcome && !yield(entry) {
			return
		}
		if o.Kind != DebitOutcome {
			entry.Account, entry.IsDebit, entry.Counterparty = transfer.Credit, false, transfer.Debit
			yield(entry)
		}
	}
}
