package iso20022

import (
	"errors"
	"fmt"
	"math/big"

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

// hasAmount takes an amount that matches decimalPattern.
func hasAmount(used *types.Transfer, amount, currency string) bool {
	stated, _ := new(big.Rat).SetString(amount)
	actual, _ := new(big.Rat).SetString(used.Asset.FormatAmount(used.Amount))
	return stated.Cmp(actual) == 0 && currency == getCurrency(used.Asset)
}

func (t *Transaction) compareRequest(used *types.Transfer, purpose Purpose) error {
	_, isReturn := findUETR(t.Reference)
	if t.amount != "" && !hasAmount(used, t.amount, t.currency) {
		cause := client.ErrReferenceUsed
		if isReturn { // The request may state the amount of the payment that was returned.
			cause = errUncertainIdentity
		}
		return fmt.Errorf("%w: the request states %s %.20s, but the UETR was used for %s %s", cause, t.amount, t.currency, used.Asset.FormatAmount(used.Amount), used.Asset.GetCode())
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
