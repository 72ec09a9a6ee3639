package gateway

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/firstuse"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/iso20022"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// lookupLinger lets messages share a lookup. One for each would cost the gateway half as much CPU again.
const lookupLinger = 10 * time.Millisecond

// upperCaseLookups holds the lookup that further messages can join, or nil.
type upperCaseLookups struct {
	mutex sync.Mutex
	open  *upperCaseLookup
}

// upperCaseLookup publishes isUsed and err by closing done.
type upperCaseLookup struct {
	references []string
	done       chan struct{}
	isUsed     []bool
	err        error
}

// checkUpperCaseUses reports for each of transfers whether a payment in JSON or a file has its UETR in upper case.
func (g *gateway) checkUpperCaseUses(ctx context.Context, transfers []types.Transfer) ([]bool, error) {
	references := make([]string, len(transfers))
	for index := range transfers {
		references[index] = strings.ToUpper(transfers[index].Reference)
	}
	lookups := &g.upperCaseLookups
	lookups.mutex.Lock()
	if lookups.open == nil {
		lookups.open = &upperCaseLookup{done: make(chan struct{})}
		time.AfterFunc(lookupLinger, func() { g.runUpperCaseLookup(context.WithoutCancel(ctx)) })
	}
	lookup, offset := lookups.open, len(lookups.open.references)
	lookup.references = append(lookup.references, references...)
	lookups.mutex.Unlock()
	select {
	case <-lookup.done:
		if lookup.err != nil {
			return nil, lookup.err
		}
		return lookup.isUsed[offset:][:len(references)], nil
	case <-ctx.Done():
		return nil, g.Client.NewTimeoutError(g.Firm)
	}
}

func (g *gateway) runUpperCaseLookup(ctx context.Context) {
	g.upperCaseLookups.mutex.Lock()
	lookup := g.upperCaseLookups.open
	g.upperCaseLookups.open = nil
	g.upperCaseLookups.mutex.Unlock()
	lookup.isUsed, lookup.err = g.Client.CheckRecentUses(ctx, g.Firm, lookup.references)
	close(lookup.done)
}

// settleRemainingTransactions is settleTransactions for the zero elements of results. A transfer with hasUse first gets the accounts of that use,
// if that has its amount and payee, so that the ledger refuses it as a lookalike.
// The others do not wait for that, because the use may be in an unreadable block.
func (g *gateway) settleRemainingTransactions(ctx context.Context, transactions []*iso20022.Transaction, transfers []types.Transfer, hasUse []bool, results []client.Result) {
	if !slices.Contains(hasUse, true) && !slices.ContainsFunc(results, func(result client.Result) bool { return result.Status != "" }) {
		copy(results, g.settleTransactions(ctx, transactions, transfers))
		return
	}
	settleSubset := func(indexes []int) {
		if len(indexes) == 0 {
			return // settleTransfers would wait for the timeout.
		}
		subsetTransactions, subsetTransfers := make([]*iso20022.Transaction, len(indexes)), make([]types.Transfer, len(indexes))
		for offset, index := range indexes {
			subsetTransactions[offset], subsetTransfers[offset] = transactions[index], transfers[index]
		}
		for offset, result := range g.settleTransactions(ctx, subsetTransactions, subsetTransfers) {
			results[indexes[offset]] = result
		}
	}
	var unusedIndexes, usedIndexes, restoredIndexes []int
	var payments []firstuse.Payment
	for index, transfer := range transfers {
		if results[index].Status != "" {
			continue
		}
		if transfer.Reference = strings.ToUpper(transfer.Reference); hasUse[index] {
			usedIndexes, payments = append(usedIndexes, index), append(payments, firstuse.Payment{Transfer: transfer, IsCreditDerived: true, IsMessage: true, IgnoresLookalikes: true})
		} else {
			unusedIndexes = append(unusedIndexes, index)
		}
	}
	var others sync.WaitGroup
	others.Go(func() { settleSubset(unusedIndexes) })
	err := firstuse.RestoreAccounts(ctx, g.Client, g.Firm, payments)
	for offset, index := range usedIndexes {
		if lookupErr := cmp.Or(err, payments[offset].LookupErr); lookupErr != nil {
			results[index] = client.Result{Status: client.StatusUnknown, Err: fmt.Errorf("compare the use of the UETR in upper case: %w", lookupErr)}
		} else {
			transfers[index].Debit, transfers[index].Credit, restoredIndexes = payments[offset].Debit, payments[offset].Credit, append(restoredIndexes, index)
		}
	}
	settleSubset(restoredIndexes)
	others.Wait()
}
