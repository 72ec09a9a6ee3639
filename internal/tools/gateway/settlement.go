package gateway

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/iso20022"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// prepareTransfers calls build with the ledger's assets, and checks that the firm owns each debit account. The ledger would
// reject another firm's too, but would use up the UETR, which the firm may need for its own leg of that payment.
func (g *gateway) prepareTransfers(ctx context.Context, build func([]types.Asset) ([]types.Transfer, error)) ([]types.Transfer, error) {
	transfers, err := build(*g.assets.Load())
	if errors.Is(err, iso20022.ErrUnknownAsset) {
		assets, listErr := g.Client.ListAssets(ctx)
		if listErr != nil {
			return nil, fmt.Errorf("list the assets: %w", listErr)
		}
		g.assets.Store(&assets)
		transfers, err = build(assets)
	}
	if err != nil {
		return nil, newBadRequestError("%w", err)
	}
	for index := range transfers {
		if err := g.checkOwnership(ctx, transfers[index].Debit); err != nil {
			return nil, err
		}
	}
	return transfers, nil
}

func (g *gateway) checkOwnership(ctx context.Context, id types.AccountID) error {
	if _, isOwn := g.ownAccounts.Load(id); isOwn {
		return nil
	}
	accounts, err := g.Client.GetAccounts(ctx, []types.AccountID{id})
	if err != nil {
		return fmt.Errorf("read account %d: %w", id, err)
	}
	if len(accounts) == 0 || accounts[0].Firm != g.Firm {
		return newBadRequestError("account %d does not exist, or does not belong to %s", id, g.Firm)
	}
	g.ownAccounts.Store(id, nil)
	return nil
}

// settleTransfers settles each transfer by itself. One that has no result when ctx ends is unknown.
func (g *gateway) settleTransfers(ctx context.Context, transfers []types.Transfer) []client.Result {
	var mutex sync.Mutex
	results, pendingCount := make([]client.Result, len(transfers)), len(transfers)
	t := turn{g.requestCount.Add(1), make(chan struct{})}
	recordResult := func(index int, result client.Result) {
		mutex.Lock()
		defer mutex.Unlock()
		if pendingCount > 0 {
			if results[index], pendingCount = result, pendingCount-1; pendingCount == 0 {
				g.answers.addTurn(t)
			}
		}
	}
	for index := range transfers {
		results[index] = client.Result{Status: client.StatusUnknown, Err: client.ErrTimeout}
		rows := []client.Transfer{{Firm: g.Firm, Transfer: transfers[index]}}
		if err := g.Client.Submit(ctx, rows, func(rowResults []client.Result) { recordResult(index, rowResults[0]) }); err != nil {
			recordResult(index, client.Result{Status: client.StatusUnknown, Err: err})
		}
	}
	select {
	case <-t.granted:
	case <-ctx.Done():
	}
	mutex.Lock()
	hasTurn := pendingCount == 0 && len(transfers) > 0
	pendingCount = 0 // Later results are dropped.
	mutex.Unlock()
	if hasTurn {
		<-t.granted
		g.answers.passTurn()
	}
	for index := range results {
		g.metrics.recordResult(&results[index])
	}
	return results
}

// findResult reports an unused reference as unknown, because a submission of it may be under way.
func (g *gateway) findResult(ctx context.Context, reference string) client.Result {
	result, err := g.Client.GetTransfer(ctx, g.Firm, reference)
	if err != nil {
		return client.Result{Status: client.StatusUnknown, Err: err}
	}
	return result
}
