package iso20022

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A record is a used reference that states a fact about a MsgId, which no outcome has. Every copy of the gateway and later
// releases look it up, so these names and the references that are derived from them must never change.
const (
	// termsRecord says that the transaction of a message had some accounts and amount.
	termsRecord = "uetr-terms"
	// conflictRecord says that the transaction of a message is rejected, because its UETR has other terms.
	conflictRecord = "uetr-conflict"
)

// recordAsset is held by no account. Its code is valid.
var recordAsset, _ = types.NewAsset("UETR", 0)

// Recorder stores and looks up the records of one chain.
type Recorder struct {
	client *client.Client
	// chainID is a part of each reference, so that a successor can store a record of its predecessor again.
	chainID    types.Hash
	unresolved unresolvedSet
}

// NewRecorder returns the Recorder of the chain of c, which has genesis.
func NewRecorder(c *client.Client, genesis *types.Genesis) *Recorder {
	return &Recorder{client: c, chainID: genesis.GetChainID(), unresolved: unresolvedSet{byID: map[transactionID]unresolvedTransaction{}}}
}

// newRecord returns the row that stores the record of kind for id and the terms of transfer. It fails as
// asset_mismatch, so no feed or statement has it. An action would need its own signature, and 72 times the work.
func (r *Recorder) newRecord(kind string, id transactionID, transfer *types.Transfer) types.Transfer {
	digest := sha256.Sum256(fmt.Appendf(r.chainID[:], "%d/%d/%d\x00%s\x00%s", transfer.Debit, transfer.Credit, transfer.Amount, id.reference, id.messageID))
	return types.Transfer{Debit: transfer.Debit, Credit: transfer.Debit, Amount: 1, Asset: recordAsset, Reference: fmt.Sprintf("%s/%x", kind, digest[:16])}
}

// NewTermsRecord returns the row to submit just before transfer, which is that of the payment t.
// Without it, only a request that states the amount and the payee finds that payment.
func (r *Recorder) NewTermsRecord(t *Transaction, transfer *types.Transfer) types.Transfer {
	return r.newRecord(termsRecord, t.getID(), transfer)
}

// SubmitRecords queues records, each of which its firm signs. waitForRecords returns once all are stored, or with the first failure.
func (r *Recorder) SubmitRecords(ctx context.Context, records []client.Transfer) (waitForRecords func() error) {
	results := make(chan error, len(records))
	for _, record := range records {
		record.IsReferenceOriginal = true
		if err := r.client.Submit(ctx, []client.Transfer{record}, func(own []client.Result) { results <- getRecordError(&own[0]) }); err != nil {
			results <- err
		}
	}
	return func() error {
		for range records {
			select {
			case err := <-results:
				if err != nil {
					return err
				}
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		return nil
	}
}

// getRecordError returns nil if result proves a record. The error wraps nothing, so it cannot be taken for that of a payment.
func getRecordError(result *client.Result) error {
	if result.HasReceipt() {
		return nil
	}
	return errors.New(cmp.Or(result.Err, client.ErrTimeout).Error())
}

// WriteConflictRecords takes the results of the payment message m, and stores their rejections on the ledger. It replaces
// each rejection whose record may be missing by StatusUnknown, and returns the cause.
func (r *Recorder) WriteConflictRecords(ctx context.Context, m *Message, directory *Directory, results []client.Result) error {
	var records []client.Transfer
	var indexes []int
	for index := range results {
		if first := findRejectingPayment(&results[index]); first != nil {
			record := r.newRecord(conflictRecord, m.Transactions[index].getID(), &first.Transfer)
			records, indexes = append(records, client.Transfer{Firm: directory.Firms[first.Firm].Name, Transfer: record}), append(indexes, index)
		}
	}
	err := r.SubmitRecords(ctx, records)()
	if err != nil {
		err = fmt.Errorf("record that the UETR has another payment: %w", err)
		for _, index := range indexes {
			results[index] = client.Result{Status: client.StatusUnknown, Err: err}
		}
	}
	return err
}
