package iso20022

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/firstuse"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// notProvided is what ISO 20022 prescribes for a mandatory text that is unknown.
const notProvided = "NOTPROVIDED"

// ErrNotInDirectory means that a Directory lacks an asset, a firm or an account of a payment.
var ErrNotInDirectory = errors.New("the ledger has no such")

// ErrUnknownAsset means that a list of assets lacks the asset of a payment. It wraps ErrNotInDirectory.
var ErrUnknownAsset = fmt.Errorf("%w asset", ErrNotInDirectory)

// Directory turns the names in a payment into accounts and assets.
type Directory struct {
	// Agents, which may be nil, overrides the default accounts of Firms.
	Agents Agents
	Firms  []client.Firm
	Assets []types.Asset
}

// FindAsset returns ErrUnknownAsset unless the directory has the asset with code.
func (d *Directory) FindAsset(code string) (types.Asset, error) {
	if index := slices.IndexFunc(d.Assets, func(asset types.Asset) bool { return asset.GetCode() == code }); index >= 0 {
		return d.Assets[index], nil
	}
	return types.Asset{}, ErrUnknownAsset
}

// findAccount also returns the firm that has agent as its BIC, or nil.
func (d *Directory) findAccount(agent, currency string) (account types.AccountID, firm *types.FirmID, err error) {
	account, isFound := d.Agents[agent][currency]
	if index := slices.IndexFunc(d.Firms, func(firm client.Firm) bool { return firm.BIC == agent }); index >= 0 {
		if firm = &d.Firms[index].ID; !isFound {
			account, isFound = d.Firms[index].DefaultAccounts[currency]
		}
	}
	if !isFound {
		err = fmt.Errorf("the agents file has no %s account of %q, and %w BIC with a default account", currency, agent, ErrNotInDirectory)
	}
	return account, firm, err
}

// ListTransfers is ListPayments for a message whose references are unused. It fails unless every agent has its account.
func (m *Message) ListTransfers(directory *Directory, defaultDeadline time.Time) ([]types.Transfer, error) {
	payments, err := m.ListPayments(directory, defaultDeadline)
	transfers := make([]types.Transfer, len(payments))
	for index, payment := range payments {
		if transfers[index] = payment.Transfer; payment.NameErr != nil {
			return nil, fmt.Errorf("line %d: %w", m.Transactions[index].Line, payment.NameErr)
		}
	}
	return transfers, err
}

// ListPayments returns the payment of each transaction, from the instructing to the instructed agent. One with a deadline
// waits for its funds. defaultDeadline, unless it is zero, is that of the others.
func (m *Message) ListPayments(directory *Directory, defaultDeadline time.Time) ([]firstuse.Payment, error) {
	if m.Purpose != PaymentPurpose {
		return nil, fmt.Errorf("the message is a request, %s, and holds no payment; send it to a gateway", m.Definition)
	}
	payments := make([]firstuse.Payment, len(m.Transactions))
	for index, transaction := range m.Transactions {
		if transaction.deadline.IsZero() {
			transaction.deadline = defaultDeadline
		}
		var err error
		if payments[index], err = transaction.buildPayment(directory, m.hash); err != nil {
			return nil, fmt.Errorf("line %d: %w", transaction.Line, cmp.Or(payments[index].NameErr, err))
		}
	}
	return payments, nil
}

// setAccounts sets those accounts of transfer that directory has today, and returns the payee if it has that.
func (t *Transaction) setAccounts(directory *Directory, transfer *types.Transfer) (payee *types.FirmID, _ error) {
	var debitErr, creditErr error
	transfer.Debit, _, debitErr = directory.findAccount(t.debitAgent, t.currency)
	transfer.Credit, payee, creditErr = directory.findAccount(t.creditAgent, t.currency)
	switch {
	case debitErr != nil:
		return payee, fmt.Errorf("InstgAgt: %w", debitErr)
	case creditErr != nil:
		return payee, fmt.Errorf("InstdAgt: %w", creditErr)
	case transfer.Debit == transfer.Credit:
		return payee, fmt.Errorf("InstgAgt and InstdAgt both have the account %d, so the transfer would move nothing", transfer.Debit)
	}
	return payee, t.checkSecondaryNames(directory.Agents, transfer)
}

func (t *Transaction) buildPayment(directory *Directory, messageHash types.Hash) (payment firstuse.Payment, err error) {
	payment = firstuse.Payment{Transfer: types.Transfer{Reference: t.Reference}, IsCreditDerived: true, IsMessage: true}
	fields := types.OptionalFields{MessageHash: messageHash}
	fields.CreditFirm, payment.NameErr = t.setAccounts(directory, &payment.Transfer)
	if payment.Asset, err = directory.FindAsset(t.currency); err != nil {
		return payment, fmt.Errorf("the attribute Ccy is %s: %w", t.currency, err)
	}
	if payment.Amount, err = payment.Asset.ParseAmount(t.amount); err != nil {
		return payment, err
	}
	if !t.deadline.IsZero() {
		fields.Deadline, fields.CanWait = types.Time(t.deadline.UnixMilli()), true
	}
	if t.endToEndID != notProvided {
		fields.EndToEndID = t.endToEndID
	}
	if payment.Options, err = types.NewRowOptions(fields); err != nil {
		return payment, err
	}
	return payment, payment.Validate()
}
