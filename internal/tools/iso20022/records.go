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
	// Its action names the terms of the first such transaction.
	unansweredRecord = "uetr-unanswered"
	// mixedRecord says that a further transaction of an unansweredRecord had other terms. Both have the same digest.
	mixedRecord = "uetr-mixed"
	// termsRecord is never stored. It is the reference that the action of an unansweredRecord names.
	termsRecord = "uetr-terms"
	// creditorRecord says that a transaction with some terms has the agent in its value as a creditor behind the payee.
	creditorRecord = "uetr-creditor"
)

// Record is the reference of a record, and the reference of its terms if it is an unansweredRecord.
type Record struct{ Reference, Terms string }

// GetMixedRecord returns the record that replaces the unansweredRecord r if its reference has other terms.
func (r Record) GetMixedRecord() Record {
	return Record{Reference: mixedRecord + strings.TrimPrefix(r.Reference, unansweredRecord)}
}

// hasRecordedTerms reports whether the unansweredRecord that has outcome names one of terms.
func hasRecordedTerms(outcome *types.Outcome, terms []string) bool {
	return outcome.Action != nil && slices.ContainsFunc(terms, func(reference string) bool {
		payload, err := action.Encode(&action.CancelInstruction{Firm: outcome.Firm, Reference: reference})
		return err == nil && outcome.Action.Hash == sha256.Sum256(payload)
	})
}

func (t *Transaction) getRecordReference(kind, value string) string {
	digest := sha256.Sum256([]byte(t.Reference + "\x00" + value))
	return fmt.Sprintf("%s/%x", kind, digest[:16])
}

// getTermsReference is getRecordReference for a fact that holds only for the accounts and the amount of transfer.
func (t *Transaction) getTermsReference(kind, value string, transfer *types.Transfer) string {
	return t.getRecordReference(kind, fmt.Sprintf("%s\x00%d/%d/%d", value, transfer.Debit, transfer.Credit, transfer.Amount))
}

// getMessageTerms returns the Terms of a transaction whose accounts are unknown. Only a payment of the same bytes has them.
func (t *Transaction) getMessageTerms(messageHash types.Hash) string {
	return t.getRecordReference(termsRecord, fmt.Sprintf("%x", messageHash[:]))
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
	var records []Record
	for _, reference := range slices.Compact(slices.Sorted(slices.Values(references))) {
		records = append(records, Record{Reference: reference})
	}
	return StoreRecordsWithTerms(ctx, c, firm, records)
}

// StoreRecordsWithTerms is StoreRecords for records with distinct references. The ledger keeps only the first use of
// a reference, so of any two senders with different Terms, one finds the conflict and stores the mixedRecord.
func StoreRecordsWithTerms(ctx context.Context, c *client.Client, firm string, records []Record) error {
	if len(records) == 0 {
		return nil
	}
	signer, _ := c.GetSigner(firm) // ExecuteActions reports a missing key.
	requests := make([]client.ActionRequest, len(records))
	for index, record := range records {
		// The cancellation of a reference that is no instruction changes nothing, and needs no other role than a payment.
		requests[index] = client.ActionRequest{Reference: record.Reference, Action: &action.CancelInstruction{Firm: signer.Firm, Reference: cmp.Or(record.Terms, record.Reference)}}
	}
	results, err := c.ExecuteActions(ctx, firm, requests)
	if err != nil {
		return err
	}
	var mixedRecords []Record
	for index := range results {
		if records[index].Terms != "" && errors.Is(results[index].Err, client.ErrReferenceUsed) {
			mixedRecords = append(mixedRecords, records[index].GetMixedRecord())
		} else if !results[index].HasReceipt() {
			return cmp.Or(results[index].Err, client.ErrTimeout)
		}
	}
	return StoreRecordsWithTerms(ctx, c, firm, mixedRecords)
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
// transfer is nil if its accounts are unknown.
func (m *Message) ListUnansweredRecords(index int, transfer *types.Transfer) []Record {
	t := &m.Transactions[index]
	terms := t.getMessageTerms(m.hash)
	if transfer != nil {
		terms = t.getTermsReference(termsRecord, "", transfer)
	}
	return []Record{{t.getRecordReference(unansweredRecord, ""), terms}, {t.getRecordReference(unansweredRecord, t.originalID), terms}}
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
