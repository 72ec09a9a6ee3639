// Package ledgermodel is a deliberately simple second implementation of the transfer rules. It shares no
// code with the ledger and is the oracle for benchmark runs and process-level tests.
package ledgermodel

import "maps"

// The statuses of an executed transfer, as results.csv spells them.
const (
	Settled           = "settled"
	UnknownAccount    = "unknown_account"
	AssetMismatch     = "asset_mismatch"
	InsufficientFunds = "insufficient_funds"
	GroupFailed       = "group_failed"
)

// Account is the asset and the balance of one account, in minor units.
type Account struct {
	Asset   string
	Balance uint64
}

// Transfer moves Amount minor units of Asset from Debit to Credit.
type Transfer struct {
	Debit, Credit uint64
	Amount        uint64
	Asset         string
}

// Ledger holds accounts by identifier.
type Ledger map[uint64]Account

// Execute applies a single transfer or an atomic group in row order and returns each row's status.
func (l Ledger) Execute(group []Transfer) []string {
	statuses := make([]string, len(group))
	before := Ledger{}
	for index, transfer := range group {
		statuses[index] = l.getStatus(transfer)
		if statuses[index] != Settled {
			maps.Copy(l, before)
			for other := range statuses {
				if other != index {
					statuses[other] = GroupFailed
				}
			}
			break
		}
		for _, id := range []uint64{transfer.Debit, transfer.Credit} {
			if _, isSaved := before[id]; !isSaved {
				before[id] = l[id]
			}
		}
		l[transfer.Debit] = Account{transfer.Asset, l[transfer.Debit].Balance - transfer.Amount}
		l[transfer.Credit] = Account{transfer.Asset, l[transfer.Credit].Balance + transfer.Amount}
	}
	return statuses
}

func (l Ledger) getStatus(transfer Transfer) string {
	debit, hasDebit := l[transfer.Debit]
	credit, hasCredit := l[transfer.Credit]
	switch {
	case !hasDebit || !hasCredit:
		return UnknownAccount
	case debit.Asset != transfer.Asset || credit.Asset != transfer.Asset:
		return AssetMismatch
	case debit.Balance < transfer.Amount:
		return InsufficientFunds
	default:
		return Settled
	}
}
