package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/firstuse"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/iso20022"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// settleMessage returns the result of each transaction. A message names no accounts, and those of its agents can change
// between two sendings. So no refusal or conflict stands until the first uses of its references confirm it.
func (g *gateway) settleMessage(ctx context.Context, message *iso20022.Message) ([]client.Result, error) {
	transfers, err := g.prepareTransfers(ctx, func(directory *iso20022.Directory) ([]types.Transfer, error) {
		return message.ListTransfers(directory, g.getDefaultDeadline())
	})
	// A lookalike of an RtrId is no conflict if it used an earlier default account, so a return needs the lookup first.
	if isBadRequest(err) || (err == nil && message.IsReturn()) {
		transfers, err = g.restoreTransfers(ctx, message)
	}
	hasUpperCaseUse := make([]bool, len(transfers))
	if err == nil && !message.IsReturn() {
		hasUpperCaseUse, err = g.checkUpperCaseUses(ctx, transfers)
	}
	if err != nil {
		return nil, err
	}
	transactions := make([]*iso20022.Transaction, len(transfers))
	results := make([]client.Result, len(transfers))
	for index := range transactions {
		transactions[index] = &message.Transactions[index]
		switch earlier := g.Client.FindPredecessorPayment(g.Firm, &transfers[index], true); {
		case earlier == nil || earlier.Reference == transfers[index].Reference:
		case !message.IsReturn(): // The reference file has no terms that a UETR in JSON must share with its message, so any count.
			results[index] = iso20022.NewEarlierSpellingResult()
		case earlier.HasSamePayee || earlier.HasSameAmount:
			return nil, newBadRequestError("line %d: a return of that amount with a lookalike of this RtrId has settled on an earlier chain", transactions[index].Line)
		}
	}
	g.settleRemainingTransactions(ctx, transactions, transfers, hasUpperCaseUse, results)
	g.resolveConflicts(ctx, transactions, transfers, results)
	for index := range results {
		results[index] = iso20022.CheckReturnIdentity(&transfers[index], iso20022.ResolveEarlierConflict(ctx, g.Client, g.Firm, &transfers[index], results[index]))
	}
	directory := &g.directory.latest.Load().Directory                     // prepareTransfers has fetched it.
	_ = g.recorder.WriteConflictRecords(ctx, message, directory, results) // Each result has its own error.
	return results, nil
}

// settleTransactions settles the transfer of each of transactions. Their records are queued first, so no disconnect leaves a payment without one.
func (g *gateway) settleTransactions(ctx context.Context, transactions []*iso20022.Transaction, transfers []types.Transfer) []client.Result {
	rows := make([]types.Transfer, len(transfers), 2*len(transfers))
	for index := range transfers {
		rows[index] = g.recorder.NewTermsRecord(transactions[index], &transfers[index])
	}
	return g.settleTransfers(ctx, append(rows, transfers...), true)[len(transfers):]
}

func isBadRequest(err error) bool {
	refusal, isRefusal := errors.AsType[*requestError](err)
	return isRefusal && refusal.statusCode == http.StatusBadRequest
}

// restoreTransfers is prepareTransfers, with the earlier accounts for each transaction that was executed.
func (g *gateway) restoreTransfers(ctx context.Context, message *iso20022.Message) ([]types.Transfer, error) {
	directory, err := g.getDirectory(ctx, time.Now().Add(-maxDirectoryAge))
	if err != nil {
		return nil, err
	}
	payments, err := message.ListPayments(directory, g.getDefaultDeadline())
	if err != nil {
		return nil, newBadRequestError("%w", err)
	}
	for index := range payments {
		payments[index].IgnoresLookalikes = !message.IsReturn()
	}
	if err := firstuse.RestoreAccounts(ctx, g.Client, g.Firm, payments); err != nil {
		return nil, fmt.Errorf("look up earlier payments: %w", err)
	}
	transfers := make([]types.Transfer, len(payments))
	for index, payment := range payments {
		if payment.NameErr != nil {
			return nil, newBadRequestError("line %d: %w", message.Transactions[index].Line, payment.NameErr)
		}
		if err := cmp.Or(payment.LookupErr, g.checkOwnership(ctx, payment.Debit)); err != nil {
			return nil, err
		}
		transfers[index] = payment.Transfer
	}
	return transfers, nil
}

// resolveConflicts replaces each conflict in results that is only one of accounts by the result of the repeat.
func (g *gateway) resolveConflicts(ctx context.Context, transactions []*iso20022.Transaction, transfers []types.Transfer, results []client.Result) {
	var payments []firstuse.Payment
	var indexes []int
	for index := range results {
		if conflict, isConflict := errors.AsType[*client.ConflictError](results[index].Err); isConflict && conflict.First.HasReceipt() {
			payments, indexes = append(payments, firstuse.Payment{Transfer: transfers[index], IsCreditDerived: true, IsMessage: true, IgnoresLookalikes: true}), append(indexes, index)
		}
	}
	if len(payments) == 0 {
		return
	}
	err := firstuse.RestoreAccounts(ctx, g.Client, g.Firm, payments)
	var repeats []types.Transfer
	var repeatTransactions []*iso20022.Transaction
	var repeatIndexes []int
	for offset, index := range indexes {
		if lookupErr := cmp.Or(err, payments[offset].LookupErr); lookupErr != nil {
			results[index] = client.Result{Status: client.StatusUnknown, Err: fmt.Errorf("compare the first use of the reference: %w", lookupErr)}
		} else if payments[offset].Transfer != transfers[index] {
			repeats, repeatIndexes = append(repeats, payments[offset].Transfer), append(repeatIndexes, index)
			repeatTransactions = append(repeatTransactions, transactions[index])
		}
	}
	if len(repeats) > 0 {
		for offset, result := range g.settleTransactions(ctx, repeatTransactions, repeats) {
			results[repeatIndexes[offset]] = result
		}
	}
}
