package iso20022

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// recordCheck is a condition on records, under which the transaction at index of a request means the payment that has its UETR.
type recordCheck struct {
	index int
	// refusal applies if the record trigger is used and the record exemption is not. An empty trigger counts as used, and an empty exemption does not.
	trigger, exemption string
	refusal            error
	// paymentTerms, unless it is nil, limits the refusal to a trigger whose Terms are none of these.
	paymentTerms []string
}

// FindPayments returns the result of the firm's payment that each transaction of the request m describes. That is a
// refusal if the transaction describes another payment than the one that has its UETR, or if it may.
// findQueued returns the Terms of a record that is yet to be stored.
func (m *Message) FindPayments(ctx context.Context, c *client.Client, firm string, directory *Directory, findQueued func(reference string) (terms string, isQueued bool)) []client.Result {
	references := make([]string, len(m.Transactions))
	for index := range references {
		references[index] = m.Transactions[index].Reference
	}
	payments := c.GetTransfers(ctx, firm, references)
	var checks []recordCheck
	for index := range payments {
		if outcome := payments[index].GetOutcome(); outcome != nil && outcome.Action == nil {
			ownChecks, err := m.compareTransaction(index, outcome, directory)
			if checks = append(checks, ownChecks...); err != nil {
				refusePayment(&payments[index], err)
			}
		}
	}
	var queries []types.Transfer
	for _, check := range checks {
		// A record leaves the queue after it is stored, so the queue is read first.
		if terms, isQueued := findQueued(check.trigger); isQueued && !slices.Contains(check.paymentTerms, terms) && payments[check.index].HasReceipt() {
			refusePayment(&payments[check.index], check.refusal)
		}
		for _, reference := range []string{check.trigger, check.exemption} {
			if reference != "" {
				queries = append(queries, types.Transfer{Reference: reference})
			}
		}
	}
	isRecorded := map[string]bool{}
	isUsed, err := c.CheckUses(ctx, firm, queries)
	for offset := range isUsed {
		isRecorded[queries[offset].Reference] = isUsed[offset]
	}
	var termsChecks []recordCheck
	for _, check := range checks {
		switch {
		case !payments[check.index].HasReceipt():
		case err != nil:
			payments[check.index] = newLookupFailure(err)
		case check.paymentTerms != nil && isRecorded[check.trigger]:
			termsChecks = append(termsChecks, check)
		case (check.trigger == "" || isRecorded[check.trigger]) && !isRecorded[check.exemption]:
			refusePayment(&payments[check.index], check.refusal)
		}
	}
	if len(termsChecks) > 0 {
		compareRecordedTerms(ctx, c, firm, termsChecks, payments)
	}
	return payments
}

// compareRecordedTerms refuses the payment of each of checks whose stored trigger has none of its paymentTerms.
func compareRecordedTerms(ctx context.Context, c *client.Client, firm string, checks []recordCheck, payments []client.Result) {
	triggers := make([]string, len(checks))
	for offset := range checks {
		triggers[offset] = checks[offset].trigger
	}
	for offset, record := range c.GetTransfers(ctx, firm, triggers) {
		switch check := checks[offset]; {
		case !payments[check.index].HasReceipt():
		case record.GetOutcome() == nil:
			payments[check.index] = newLookupFailure(cmp.Or(record.Err, client.ErrTimeout))
		case !hasRecordedTerms(record.GetOutcome(), check.paymentTerms):
			refusePayment(&payments[check.index], check.refusal)
		}
	}
}

func refusePayment(payment *client.Result, cause error) {
	*payment = client.Result{Status: client.StatusRefused, Err: fmt.Errorf("%w; that use has the status %s", cause, payment.Status)}
}

func newLookupFailure(cause error) client.Result {
	return client.Result{Status: client.StatusUnknown, Err: fmt.Errorf("look up other messages with the UETR: %w", cause)}
}

// compareTransaction fails if the transaction at index contradicts used. Otherwise it returns a check for each doubt that it leaves.
func (m *Message) compareTransaction(index int, used *types.Outcome, directory *Directory) (checks []recordCheck, _ error) {
	t := &m.Transactions[index]
	if err := t.compareRequest(&used.Transfer, m.Purpose); err != nil {
		return nil, err
	}
	assignees := t.assignees
	if len(assignees) == 0 { // The header has only the default.
		assignees = []string{m.assigneeName}
	}
	if others := directory.listOtherAgents(assignees, used); len(others) > 0 {
		return nil, fmt.Errorf("%w: the request is addressed to %s, but the UETR was used to pay account %d", errUncertainIdentity, others[0], used.Transfer.Credit)
	}
	remedy := fmt.Sprintf("if you mean the payment of %s %s to account %d, state that amount, and its InstdAgt as the request's Assgne or InstdAgt",
		used.Transfer.Asset.FormatAmount(used.Transfer.Amount), used.Transfer.Asset.GetCode(), used.Transfer.Credit)
	namesPayee := slices.ContainsFunc(assignees, func(agent string) bool { return directory.isPayee(agent, used) })
	// A transaction is rejected only for another payee or amount.
	if !namesPayee || t.amount == "" {
		refusal := fmt.Errorf("%w: the request can mean a message that was rejected because its UETR was used; %s", errUncertainIdentity, remedy)
		unanswered := fmt.Errorf("%w: the request can mean a message with other accounts or another amount, which had no result; %s", errUncertainIdentity, remedy)
		id := t.getStatedMessageID()
		record := Record{Reference: t.getRecordReference(unansweredRecord, id)}
		paymentTerms := []string{t.getTermsReference(termsRecord, "", &used.Transfer), t.getMessageTerms(used.Transfer.Options.GetFields().MessageHash)}
		checks = append(checks, recordCheck{index: index, trigger: t.getRecordReference(conflictRecord, id), refusal: refusal},
			recordCheck{index: index, trigger: record.Reference, refusal: unanswered, paymentTerms: paymentTerms},
			recordCheck{index: index, trigger: record.GetMixedRecord().Reference, refusal: unanswered})
	}
	// The cancellation of a return may repeat the creditor of the payment that was returned.
	if _, isReturn := findUETR(t.Reference); !namesPayee && (!isReturn || m.Purpose == StatusPurpose) {
		for _, creditor := range directory.listOtherAgents(t.creditors, used) {
			refusal := fmt.Errorf("%w: the request names the creditor %s, which the UETR is not known to pay; %s", errUncertainIdentity, creditor, remedy)
			checks = append(checks, recordCheck{index: index, exemption: t.getTermsReference(creditorRecord, creditor, &used.Transfer), refusal: refusal})
		}
	}
	return checks, nil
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
