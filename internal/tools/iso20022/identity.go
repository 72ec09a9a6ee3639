package iso20022

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// errUncertainIdentity means that a reference has an outcome, but the ledger does not show whether it is that of the transaction at hand.
var errUncertainIdentity = errors.New("it is not known whether this transaction has executed")

// checkSecondaryNames refuses a transfer that contradicts another name of its accounts in t.
func (t *Transaction) checkSecondaryNames(agents Agents, transfer *types.Transfer) error {
	for _, side := range []struct {
		name, agent, member string
		account             types.AccountID
	}{{"InstgAgt", t.debitAgent, t.debitMember, transfer.Debit}, {"InstdAgt", t.creditAgent, t.creditMember, transfer.Credit}} {
		if account, isListed := agents[side.member][t.currency]; isListed && account != side.account {
			return fmt.Errorf("%s: the agent is contradictory: BICFI %q has the account %d, and ClrSysMmbId %q has %d", side.name, side.agent, side.account, side.member, account)
		}
	}
	if id := t.settlementAccount; id != "" && id != fmt.Sprint(transfer.Debit) && id != fmt.Sprint(transfer.Credit) {
		return fmt.Errorf("GrpHdr/SttlmInf/SttlmAcct is %q, but InstgAgt and InstdAgt have the accounts %d and %d", id, transfer.Debit, transfer.Credit)
	}
	return nil
}

// CheckReturnIdentity refuses a return without RtrId that has the result of another message: it may be a further return or a rebuilt one.
func CheckReturnIdentity(transfer *types.Transfer, result client.Result) client.Result {
	first := result.GetOutcome()
	if first == nil || !lacksReturnID(transfer.Reference) || first.Transfer.Options.GetFields().MessageHash == transfer.Options.GetFields().MessageHash {
		return result
	}
	return client.Result{Status: client.StatusRefused, Err: fmt.Errorf(
		"%w: another message has returned that amount without RtrId, with the status %s; if this is a further return, give it an RtrId", errUncertainIdentity, result.Status)}
}

// CompareRequests replaces each of payments, which are the results of the references of the request m, by a refusal
// if its transaction describes another payment than the one that has used the reference.
func (m *Message) CompareRequests(payments []client.Result, firms []client.Firm) {
	for index := range payments {
		if outcome := payments[index].GetOutcome(); outcome != nil && outcome.Action == nil {
			t := &m.Transactions[index]
			if err := cmp.Or(t.compareRequest(&outcome.Transfer, m.Purpose), t.comparePayee(outcome, m.assignee.bic, firms)); err != nil {
				payments[index] = client.Result{Status: client.StatusRefused, Err: fmt.Errorf("%w; that use has the status %s", err, payments[index].Status)}
			}
		}
	}
}

func (t *Transaction) compareRequest(used *types.Transfer, purpose Purpose) error {
	_, isReturn := findUETR(t.Reference)
	if t.amount != "" {
		stated, _ := new(big.Rat).SetString(t.amount)
		actual, _ := new(big.Rat).SetString(used.Asset.FormatAmount(used.Amount))
		if stated.Cmp(actual) != 0 || t.currency != getCurrency(used.Asset) {
			cause := client.ErrReferenceUsed
			if isReturn { // The request may state the amount of the payment that was returned.
				cause = errUncertainIdentity
			}
			return fmt.Errorf("%w: the request states %s %.20s, but the UETR was used for %s %s", cause, t.amount, t.currency, used.Asset.FormatAmount(used.Amount), used.Asset.GetCode())
		}
	}
	// A cover repeats its payment under another EndToEndId, so a difference proves no conflict.
	fields := used.Options.GetFields()
	// A payment without an id must stay cancellable, and RtrId identifies a return.
	isRecorded := fields.EndToEndID != "" || (!fields.MessageHash.IsZero() && purpose == StatusPurpose && !isReturn)
	if isRecorded && t.endToEndID != "" && t.endToEndID != notProvided && t.endToEndID != fields.EndToEndID {
		return fmt.Errorf("%w: the request states the EndToEndId %q, but the UETR was used with %q", errUncertainIdentity, t.endToEndID, fields.EndToEndID)
	}
	if purpose == StatusPurpose && lacksReturnID(t.Reference) {
		return fmt.Errorf("%w: a return without RtrId is known only by its bytes, so send the pacs.004 again unchanged", errUncertainIdentity)
	}
	return nil
}

// comparePayee fails if the request names other firms of the ledger, and not the one that used pays. They may be further agents of that payment.
func (t *Transaction) comparePayee(used *types.Outcome, assignee string, firms []client.Firm) error {
	payee := used.Transfer.Options.GetFields().CreditFirm
	if payee == nil || int(*payee) >= len(firms) {
		return nil
	}
	isNamed := func(firm client.Firm) bool {
		return firm.BIC != "" && (firm.BIC == assignee || slices.Contains(t.namedAgents, firm.BIC))
	}
	other := slices.IndexFunc(firms, func(firm client.Firm) bool { return firm.ID != used.Firm && isNamed(firm) })
	if other < 0 || isNamed(firms[*payee]) {
		return nil
	}
	return fmt.Errorf("%w: the request names the agent %s, but the UETR was used to pay %s", errUncertainIdentity, firms[other].BIC, firms[*payee].BIC)
}
