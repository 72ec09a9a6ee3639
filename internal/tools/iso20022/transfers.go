package iso20022

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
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

// ListTransfers returns the transfer of each transaction, from the instructing to the instructed agent. One with a deadline
// waits for its funds. defaultDeadline, unless it is zero, is that of the others.
func (m *Message) ListTransfers(directory *Directory, defaultDeadline time.Time) ([]types.Transfer, error) {
	if m.Purpose != PaymentPurpose {
		return nil, fmt.Errorf("the message is a request, %s, and holds no payment; send it to a gateway", m.Definition)
	}
	transfers := make([]types.Transfer, len(m.Transactions))
	for index, transaction := range m.Transactions {
		if transaction.deadline.IsZero() {
			transaction.deadline = defaultDeadline
		}
		var err error
		if transfers[index], err = transaction.buildTransfer(directory, m.hash); err != nil {
			return nil, fmt.Errorf("line %d: %w", transaction.Line, err)
		}
	}
	return transfers, nil
}

func (t *Transaction) buildTransfer(directory *Directory, messageHash types.Hash) (transfer types.Transfer, err error) {
	fields := types.OptionalFields{MessageHash: messageHash}
	if transfer.Debit, _, err = directory.findAccount(t.debitAgent, t.currency); err != nil {
		return transfer, fmt.Errorf("InstgAgt: %w", err)
	}
	if transfer.Credit, fields.CreditFirm, err = directory.findAccount(t.creditAgent, t.currency); err != nil {
		return transfer, fmt.Errorf("InstdAgt: %w", err)
	}
	if transfer.Debit == transfer.Credit {
		return transfer, fmt.Errorf("InstgAgt and InstdAgt both have the account %d, so the transfer would move nothing", transfer.Debit)
	}
	if err := t.checkSecondaryNames(directory.Agents, &transfer); err != nil {
		return transfer, err
	}
	if transfer.Asset, err = directory.FindAsset(t.currency); err != nil {
		return transfer, fmt.Errorf("the attribute Ccy is %s: %w", t.currency, err)
	}
	if transfer.Amount, err = transfer.Asset.ParseAmount(t.amount); err != nil {
		return transfer, err
	}
	if !t.deadline.IsZero() {
		fields.Deadline, fields.CanWait = types.Time(t.deadline.UnixMilli()), true
	}
	if t.endToEndID != notProvided {
		fields.EndToEndID = t.endToEndID
	}
	if transfer.Options, err = types.NewRowOptions(fields); err != nil {
		return transfer, err
	}
	transfer.Reference = t.Reference
	return transfer, transfer.Validate()
}

// RecognizeRepeat returns the result of a transfer of ListTransfers. A message names firms and not accounts, and a default account
// can change between two sendings. So an earlier payment of that amount to that firm under that reference is no conflict.
func RecognizeRepeat(transfer *types.Transfer, result client.Result) client.Result {
	conflict, isConflict := errors.AsType[*client.ConflictError](result.Err)
	if !isConflict || !conflict.First.HasReceipt() {
		return checkReturnIdentity(transfer, result)
	}
	first := conflict.First.GetOutcome()
	payee, firstPayee := transfer.Options.GetFields().CreditFirm, first.Transfer.Options.GetFields().CreditFirm
	if first.Kind != types.TransferOutcome || first.GroupSize > 0 || payee == nil || firstPayee == nil || *payee != *firstPayee ||
		first.Transfer.Reference != transfer.Reference || first.Transfer.Amount != transfer.Amount || first.Transfer.Asset != transfer.Asset {
		return result
	}
	result = conflict.First
	result.IsRepeat = true
	return checkReturnIdentity(transfer, result)
}
