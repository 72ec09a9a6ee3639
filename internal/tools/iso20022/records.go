package iso20022

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A record is a used reference that states a fact about a UETR which its payment's outcome lacks. Every copy of the gateway
// and later releases look it up, so these names and the references that are derived from them must never change.
const (
	// conflictRecord says that a transaction was rejected because its UETR has other terms. Its value is that MsgId, or empty for any.
	conflictRecord = "uetr-conflict"
	// unansweredRecord says that a transaction had no known result, so it may have been in conflict. Its value is as in conflictRecord.
	unansweredRecord = "uetr-unanswered"
	// termsRecord has the terms of that transaction.
	termsRecord = "uetr-terms"
	// creditorRecord says that a transaction with some terms has the agent in its value as a creditor behind the payee.
	creditorRecord = "uetr-creditor"
)

func (t *Transaction) getRecordReference(kind, value string) string {
	digest := sha256.Sum256([]byte(t.Reference + "\x00" + value))
	return fmt.Sprintf("%s/%x", kind, digest[:16])
}

// getTermsReference is getRecordReference for a fact that holds only for the accounts and the amount of transfer.
func (t *Transaction) getTermsReference(kind, value string, transfer *types.Transfer) string {
	return t.getRecordReference(kind, fmt.Sprintf("%s\x00%d/%d/%d", value, transfer.Debit, transfer.Credit, transfer.Amount))
}

// getStatedMessageID returns the MsgId that the request t names, or the empty string.
func (t *Transaction) getStatedMessageID() string {
	if slices.Contains([]string{notProvided, "NONREF"}, strings.ToUpper(t.originalID)) {
		return ""
	}
	return t.originalID
}

// StoreRecords returns once the firm has used each of references, or with the first failure.
func StoreRecords(ctx context.Context, c *client.Client, firm string, references []string) error {
	signer, _ := c.GetSigner(firm) // ExecuteActions reports a missing key.
	var requests []client.ActionRequest
	for _, reference := range slices.Compact(slices.Sorted(slices.Values(references))) {
		// The cancellation of a reference that is no instruction changes nothing, and needs no other role than a payment.
		requests = append(requests, client.ActionRequest{Reference: reference, Action: &action.CancelInstruction{Firm: signer.Firm, Reference: reference}})
	}
	if len(requests) == 0 {
		return nil
	}
	records, err := c.ExecuteActions(ctx, firm, requests)
	for index := 0; index < len(records) && err == nil; index++ {
		if !records[index].HasReceipt() {
			err = cmp.Or(records[index].Err, client.ErrTimeout)
		}
	}
	return err
}

// ListCreditorRecords returns the records that must be stored before the firm submits transfer for the transaction at index.
// Then no payment lacks them, whenever its sender fails.
func (m *Message) ListCreditorRecords(index int, directory *Directory, firm types.FirmID, transfer *types.Transfer) (references []string) {
	t := &m.Transactions[index]
	for _, creditor := range directory.listOtherAgents(t.creditors, &types.Outcome{Firm: firm, Transfer: *transfer}) {
		references = append(references, t.getTermsReference(creditorRecord, creditor, transfer))
	}
	return references
}

// ListUnansweredRecords returns the records that tell a later request what the transaction at index, whose result is unknown, would have paid.
func (m *Message) ListUnansweredRecords(index int, transfer *types.Transfer) (references []string) {
	t := &m.Transactions[index]
	for _, id := range []string{"", t.originalID} {
		references = append(references, t.getTermsReference(termsRecord, id, transfer), t.getRecordReference(unansweredRecord, id))
	}
	return references
}

// WriteConflictRecords takes the results of the payment message m, and stores their rejections on the ledger. It replaces
// each rejection whose record may be missing by StatusUnknown, and returns the cause of one.
func (m *Message) WriteConflictRecords(ctx context.Context, c *client.Client, directory *Directory, results []client.Result) (firstErr error) {
	referencesByFirm, indexesByFirm := map[string][]string{}, map[string][]int{}
	for index := range results {
		if conflict, isConflict := errors.AsType[*client.ConflictError](results[index].Err); isConflict && conflict.First.HasReceipt() {
			t, firm := &m.Transactions[index], directory.Firms[conflict.First.GetOutcome().Firm].Name
			referencesByFirm[firm] = append(referencesByFirm[firm], t.getRecordReference(conflictRecord, ""), t.getRecordReference(conflictRecord, t.originalID))
			indexesByFirm[firm] = append(indexesByFirm[firm], index)
		}
	}
	for firm, references := range referencesByFirm {
		if err := StoreRecords(ctx, c, firm, references); err != nil {
			for _, index := range indexesByFirm[firm] {
				cause := fmt.Errorf("record that the UETR of line %d has another payment: %w", m.Transactions[index].Line, err)
				results[index], firstErr = client.Result{Status: client.StatusUnknown, Err: cause}, cmp.Or(firstErr, cause)
			}
		}
	}
	return firstErr
}
