package iso20022

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const rejectedMessageCause = "a message with its OrgnlMsgId is rejected because its UETR was used"

// FindPayments returns the result of the firm's payment that each transaction of the request m names. That is a refusal
// unless the transaction is proven to have the amount and the payee of the payment that has its UETR: it states both,
// or the ledger has a termsRecord of them for its MsgId. So a message that has left no trace gets no other one's result.
func (r *Recorder) FindPayments(ctx context.Context, m *Message, firm string, directory *Directory) []client.Result {
	references := make([]string, len(m.Transactions))
	for index := range references {
		references[index] = m.Transactions[index].Reference
	}
	payments := r.client.GetTransfers(ctx, firm, references)
	var unprovenIndexes []int
	var queries []types.Transfer
	for index := range payments {
		t, payment := &m.Transactions[index], &payments[index]
		if status, isEarlier := FindEarlierStatus(payment); isEarlier && status == types.StatusSettled && !r.isEarlierPayment(t, firm, directory) {
			*payment = client.Result{Status: client.StatusRefused, Err: fmt.Errorf("%w: the UETR has settled on an earlier chain, and is not known to have paid "+
				"the amount and the InstdAgt of the request; state both, or ask that chain", errUncertainIdentity)}
		} else if used := payment.GetOutcome(); used == nil {
			continue
		} else if isProven, err := t.compareOutcome(used, m.Purpose, directory); err != nil {
			refusePayment(payment, err)
		} else if !isProven && r.unresolved.mayHaveOtherTerms(t, used, directory) { // It leaves the set only once its record is stored.
			refuseUnprovenPayment(payment, rejectedMessageCause)
		} else if !isProven {
			unprovenIndexes = append(unprovenIndexes, index)
			queries = append(queries, r.newRecord(termsRecord, t.getID(), &used.Transfer), r.newRecord(conflictRecord, t.getID(), &used.Transfer))
		}
	}
	isRecorded, err := r.client.CheckUses(ctx, firm, queries)
	for offset, index := range unprovenIndexes {
		switch payment := &payments[index]; {
		case err != nil:
			*payment = client.Result{Status: client.StatusUnknown, Err: fmt.Errorf("look up the message of OrgnlMsgId: %w", err)}
		case isRecorded[2*offset+1]:
			refuseUnprovenPayment(payment, rejectedMessageCause)
		case !isRecorded[2*offset] || isPlaceholder(m.Transactions[index].originalID):
			refuseUnprovenPayment(payment, "its OrgnlMsgId is missing, or is not known to have made the payment with its UETR")
		}
	}
	return payments
}

// isPlaceholder reports whether id is what any number of messages can have in place of a MsgId.
func isPlaceholder(id string) bool {
	return strings.EqualFold(id, notProvided) || strings.EqualFold(id, "NONREF")
}

func refusePayment(payment *client.Result, cause error) {
	*payment = client.Result{Status: client.StatusRefused, Err: fmt.Errorf("%w; that use has the status %s", cause, payment.Status)}
}

func refuseUnprovenPayment(payment *client.Result, cause string) {
	used := &payment.GetOutcome().Transfer
	refusePayment(payment, fmt.Errorf("%w: %s; if you mean the payment of %s %s to account %d, state that amount, and its InstdAgt as the request's Assgne or InstdAgt",
		errUncertainIdentity, cause, used.Asset.FormatAmount(used.Amount), used.Asset.GetCode(), used.Credit))
}

// compareOutcome fails if the request t contradicts used. isProven says that it states the amount and the payee,
// which are all that a transaction is rejected for.
func (t *Transaction) compareOutcome(used *types.Outcome, purpose Purpose, directory *Directory) (isProven bool, _ error) {
	if used.Action != nil {
		return false, fmt.Errorf("%w: an action or a posted instruction has the reference, and no message makes one", errUncertainIdentity)
	}
	if err := t.compareRequest(&used.Transfer, purpose); err != nil {
		return false, err
	}
	if others := directory.listOtherAgents(t.assignees, used); len(others) > 0 {
		return false, fmt.Errorf("%w: the request is addressed to %s, but the UETR was used to pay account %d", errUncertainIdentity, others[0], used.Transfer.Credit)
	}
	return t.amount != "" && slices.ContainsFunc(t.assignees, func(agent string) bool { return directory.isPayee(agent, used) }), nil
}

// isEarlierPayment reports whether the amount and the payee that the request t states have settled on a predecessor of the chain.
// Its reference file has only a hash of the terms, and a request names no debit account, so each account of an agent is tried.
func (r *Recorder) isEarlierPayment(t *Transaction, firm string, directory *Directory) bool {
	asset, err := directory.FindAsset(t.currency)
	if err != nil {
		return false
	}
	transfer := types.Transfer{Reference: t.Reference}
	if transfer.Amount, err = asset.ParseAmount(t.amount); err != nil {
		return false
	}
	for _, assignee := range t.assignees {
		var fields types.OptionalFields
		if transfer.Credit, fields.CreditFirm, err = directory.findAccount(assignee, t.currency); err != nil && fields.CreditFirm == nil {
			continue
		}
		transfer.Options, _ = types.NewRowOptions(fields) // Any firm is valid.
		for _, transfer.Debit = range directory.listDebitAccounts(firm, t.currency) {
			if HasSettledEarlier(r.client, firm, &transfer) {
				return true
			}
		}
	}
	return false
}

// listDebitAccounts returns the accounts that a message of firm can debit in currency.
func (d *Directory) listDebitAccounts(firm, currency string) (accounts []types.AccountID) {
	for _, accountByCurrency := range d.Agents {
		if account, isListed := accountByCurrency[currency]; isListed {
			accounts = append(accounts, account)
		}
	}
	for index := range d.Firms {
		if account, isListed := d.Firms[index].DefaultAccounts[currency]; isListed && d.Firms[index].Name == firm {
			accounts = append(accounts, account)
		}
	}
	return accounts
}

// isPayee reports whether agent names the firm or the account that used credits.
func (d *Directory) isPayee(agent string, used *types.Outcome) bool {
	account, firm, err := d.findAccount(agent, used.Transfer.Asset.GetCode())
	payee := used.Transfer.Options.GetFields().CreditFirm
	return agent != "" && ((err == nil && account == used.Transfer.Credit) || (firm != nil && payee != nil && *firm == *payee))
}

// listOtherAgents returns those of agents that a message could pay, except the payer of used, or nil if one of them is its payee.
func (d *Directory) listOtherAgents(agents []string, used *types.Outcome) (others []string) {
	if fields := used.Transfer.Options.GetFields(); fields.CreditFirm == nil && fields.MessageHash.IsZero() {
		return nil // A payment that was no message may credit any account of an agent.
	}
	for _, agent := range agents {
		account, firm, err := d.findAccount(agent, used.Transfer.Asset.GetCode())
		switch isPayer := (err == nil && account == used.Transfer.Debit) || (firm != nil && *firm == used.Firm); {
		case d.isPayee(agent, used):
			return nil
		case agent != "" && (err == nil || firm != nil) && !isPayer && !slices.Contains(others, agent):
			others = append(others, agent)
		}
	}
	return others
}
