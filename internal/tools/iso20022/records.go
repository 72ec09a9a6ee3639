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
)

// A record is a used reference that states a fact about a UETR which its payment's outcome lacks. Every copy of the gateway
// and later releases look it up, so these names and getRecordReference must never change.
const (
	// conflictRecord says that a transaction was rejected because its UETR has other terms. Its value is that MsgId, or empty for any.
	conflictRecord = "uetr-conflict"
	// creditorRecord says that a waiting payment has the agent in its value as a creditor behind the payee.
	creditorRecord = "uetr-creditor"
)

func (t *Transaction) getRecordReference(kind, value string) string {
	digest := sha256.Sum256([]byte(t.Reference + "\x00" + value))
	return fmt.Sprintf("%s/%x", kind, digest[:16])
}

// getConflictReference returns the record that is used if the request t may be about a rejected transaction.
func (t *Transaction) getConflictReference() string {
	if slices.Contains([]string{notProvided, "NONREF"}, strings.ToUpper(t.originalID)) {
		return t.getRecordReference(conflictRecord, "")
	}
	return t.getRecordReference(conflictRecord, t.originalID)
}

// listRecords returns what a later request needs to tell t from another transaction with its UETR, and the firm of that UETR.
func (t *Transaction) listRecords(directory *Directory, result *client.Result) (references []string, firm string) {
	used := result.GetOutcome()
	if conflict, isConflict := errors.AsType[*client.ConflictError](result.Err); isConflict && conflict.First.HasReceipt() {
		used, references = conflict.First.GetOutcome(), []string{t.getRecordReference(conflictRecord, ""), t.getRecordReference(conflictRecord, t.originalID)}
	} else if result.IsOpen() && used.Action == nil {
		for _, creditor := range directory.listOtherAgents(t.creditors, used) {
			references = append(references, t.getRecordReference(creditorRecord, creditor))
		}
	}
	if len(references) == 0 {
		return nil, ""
	}
	return references, directory.Firms[used.Firm].Name
}

// WriteRecords takes the results of the payment message m, and stores their records on the ledger. It replaces each rejection
// whose record is missing by StatusUnknown, and returns the cause of one. A missing creditorRecord only makes a request uncertain.
func (m *Message) WriteRecords(ctx context.Context, c *client.Client, directory *Directory, results []client.Result) (firstErr error) {
	requestsByFirm, indexesByFirm := map[string][]client.ActionRequest{}, map[string][]int{}
	for index := range results {
		references, firm := m.Transactions[index].listRecords(directory, &results[index])
		for _, reference := range references {
			// The cancellation of a reference that is no instruction changes nothing, and needs no other role than a payment.
			signer, _ := c.GetSigner(firm) // ExecuteActions reports a missing key.
			request := client.ActionRequest{Reference: reference, Action: &action.CancelInstruction{Firm: signer.Firm, Reference: reference}}
			requestsByFirm[firm], indexesByFirm[firm] = append(requestsByFirm[firm], request), append(indexesByFirm[firm], index)
		}
	}
	for firm, requests := range requestsByFirm {
		records, err := c.ExecuteActions(ctx, firm, requests)
		for offset, index := range indexesByFirm[firm] {
			if results[index].Status == client.StatusRefused && (err != nil || !records[offset].HasReceipt()) {
				cause := err
				if err == nil {
					cause = records[offset].Err
				}
				cause = fmt.Errorf("record that the UETR of line %d has another payment: %w", m.Transactions[index].Line, cause)
				results[index], firstErr = client.Result{Status: client.StatusUnknown, Err: cause}, cmp.Or(firstErr, cause)
			}
		}
	}
	return firstErr
}
