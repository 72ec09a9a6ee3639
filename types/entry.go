package types

// Entry is the change of one account's balance by one outcome. The amount is that of the outcome's transfer.
type Entry struct {
	Account AccountID
	IsDebit bool
}

// GetEntries returns the balance changes of the outcome, the debit first. A failed outcome and an
// action have none.
func (o *Outcome) GetEntries() []Entry {
	if o.Status != StatusSettled || o.Kind == ActionOutcome {
		return nil
	}
	entries := []Entry{{o.Transfer.Debit, true}, {o.Transfer.Credit, false}}
	switch o.Kind {
	case DebitOutcome:
		return entries[:1]
	case CreditOutcome:
		return entries[1:]
	default:
		return entries
	}
}
