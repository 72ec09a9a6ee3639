package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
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
	if isBadRequest(err) {
		transfers, err = g.restoreTransfers(ctx, message)
	}
	if err != nil {
		if !isBadRequest(err) {
			g.queueUnsentMessage(message)
		}
		return nil, err
	}
	directory := &g.directory.latest.Load().Directory // prepareTransfers has fetched it.
	results := g.executeMessage(ctx, message, directory, transfers)
	for index := range results {
		if results[index].Status == client.StatusUnknown {
			g.queueRecords(message.ListUnansweredRecords(index, &transfers[index]))
		}
	}
	return results, nil
}

func isBadRequest(err error) bool {
	refusal, isRefusal := errors.AsType[*requestError](err)
	return isRefusal && refusal.statusCode == http.StatusBadRequest
}

// queueUnsentMessage records that no transaction of message had a result. It pays nothing, so a directory of any age serves.
func (g *gateway) queueUnsentMessage(message *iso20022.Message) {
	var payments []firstuse.Payment
	if latest := g.directory.latest.Load(); latest != nil {
		payments, _ = message.ListPayments(&latest.Directory, time.Time{}) // After an error, all accounts count as unknown.
	}
	for index := range message.Transactions {
		var transfer *types.Transfer
		if index < len(payments) && payments[index].NameErr == nil {
			transfer = &payments[index].Transfer
		}
		g.queueRecords(message.ListUnansweredRecords(index, transfer))
	}
}

// executeMessage settles the transfers of message, between the records that precede and follow them.
func (g *gateway) executeMessage(ctx context.Context, message *iso20022.Message, directory *iso20022.Directory, transfers []types.Transfer) []client.Result {
	signer, _ := g.Client.GetSigner(g.Firm)
	var records []string
	for index := range transfers {
		records = append(records, message.ListCreditorRecords(index, directory, signer.Firm, &transfers[index])...)
	}
	if err := iso20022.StoreRecords(ctx, g.Client, g.Firm, records); err != nil {
		return slices.Repeat([]client.Result{{Status: client.StatusUnknown, Err: fmt.Errorf("not sent: record the creditors: %w", err)}}, len(transfers))
	}
	results := g.settleTransfers(ctx, transfers, true)
	g.resolveConflicts(ctx, transfers, results)
	for index := range results {
		results[index] = iso20022.CheckReturnIdentity(&transfers[index], results[index])
	}
	_ = message.WriteConflictRecords(ctx, g.Client, directory, results) // Each result has its own error.
	return results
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
func (g *gateway) resolveConflicts(ctx context.Context, transfers []types.Transfer, results []client.Result) {
	var payments []firstuse.Payment
	var indexes []int
	for index := range results {
		if conflict, isConflict := errors.AsType[*client.ConflictError](results[index].Err); isConflict && conflict.First.HasReceipt() {
			payments, indexes = append(payments, firstuse.Payment{Transfer: transfers[index], IsCreditDerived: true, IsMessage: true}), append(indexes, index)
		}
	}
	if len(payments) == 0 {
		return
	}
	err := firstuse.RestoreAccounts(ctx, g.Client, g.Firm, payments)
	var repeats []types.Transfer
	var repeatIndexes []int
	for offset, index := range indexes {
		if lookupErr := cmp.Or(err, payments[offset].LookupErr); lookupErr != nil {
			results[index] = client.Result{Status: client.StatusUnknown, Err: fmt.Errorf("compare the first use of the reference: %w", lookupErr)}
		} else if payments[offset].Transfer != transfers[index] {
			repeats, repeatIndexes = append(repeats, payments[offset].Transfer), append(repeatIndexes, index)
		}
	}
	if len(repeats) > 0 {
		for offset, result := range g.settleTransfers(ctx, repeats, true) {
			results[repeatIndexes[offset]] = result
		}
	}
}
