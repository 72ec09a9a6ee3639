// Package ledgermodel is a deliberately simple second implementation of the transfer rules. It shares no
// code with the ledger and is the oracle for benchmark runs and process-level tests.
package ledgermodel

import (
	"fmt"
	"maps"
	"math/big"
	"slices"
)

// The statuses of an executed transfer, as results.csv spells them.
const (
	Settled           = "settled"
	UnknownAccount    = "unknown_account"
	AssetMismatch     = "asset_mismatch"
	InsufficientFunds = "insufficient_funds"
	GroupFailed       = "group_failed"
	Waiting           = "waiting"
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

// ExecuteOrQueue is Execute for a group with wait. One whose net effect is unfunded moves nothing, and each of its rows is Waiting.
func (l Ledger) ExecuteOrQueue(group []Transfer) []string {
	for index, transfer := range group {
		if status := l.getStatus(transfer); status != Settled && status != InsufficientFunds {
			statuses := slices.Repeat([]string{GroupFailed}, len(group))
			statuses[index] = status
			return statuses
		}
	}
	if l.SettleSet(group) == nil {
		return slices.Repeat([]string{Settled}, len(group))
	}
	return slices.Repeat([]string{Waiting}, len(group))
}

// SettleSet applies the net effect of the waiting rows that one block's closing step settled. If a balance
// would leave the range from 0 to 2^63-1, it changes nothing and returns an error.
func (l Ledger) SettleSet(transfers []Transfer) error {
	balances := map[uint64]*big.Int{}
	getBalance := func(id uint64) *big.Int {
		if balances[id] == nil {
			balances[id] = new(big.Int).SetUint64(l[id].Balance)
		}
		return balances[id]
	}
	for _, transfer := range transfers {
		amount, debit, credit := new(big.Int).SetUint64(transfer.Amount), getBalance(transfer.Debit), getBalance(transfer.Credit)
		debit.Sub(debit, amount)
		credit.Add(credit, amount)
	}
	for id, balance := range balances {
		if balance.Sign() < 0 || !balance.IsInt64() {
			return fmt.Errorf("a set of %d settled rows leaves account %d with %s minor units, expected 0 to 2^63-1", len(transfers), id, balance)
		}
	}
	for id, balance := range balances {
		l[id] = Account{l[id].Asset, balance.Uint64()}
	}
	return nil
}
