package gateway

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/iso20022"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// prepareTransfers is buildTransfers, and checks that the firm owns each debit account. The ledger would
// reject another firm's too, but would use up the UETR, which the firm may need for its own leg of that payment.
func (g *gateway) prepareTransfers(ctx context.Context, build func(*iso20022.Directory) ([]types.Transfer, error)) ([]types.Transfer, error) {
	transfers, err := g.buildTransfers(ctx, build)
	if err != nil {
		return nil, err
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
// The reference of a message has its UETR, which no spreadsheet changes.
func (g *gateway) settleTransfers(ctx context.Context, transfers []types.Transfer, isMessage bool) []client.Result {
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
		rows := []client.Transfer{{Firm: g.Firm, Transfer: transfers[index], IsReferenceOriginal: isMessage}}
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
	// The client's timeout starts with the submission, so it comes too late for a request that was slow to upload or has waited.
	getTimeoutError := sync.OnceValue(func() error { return g.Client.NewTimeoutError(g.Firm) })
	for index := range results {
		if err := results[index].Err; errors.Is(err, context.DeadlineExceeded) || err == client.ErrTimeout { //nolint:errorlint // An error that wraps it has a cause.
			results[index].Err = getTimeoutError()
		}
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

// getDefaultDeadline returns the deadline of a payment that has none of its own, or the zero time.
func (g *gateway) getDefaultDeadline() time.Time {
	if g.QueueTime == 0 {
		return time.Time{}
	}
	return time.Now().Add(g.QueueTime)
}

// cancelPayments cancels those of payments that wait, and returns the latest result of each.
// Err of one that is still open says why.
func (g *gateway) cancelPayments(ctx context.Context, payments []client.Result) []client.Result {
	var requests []client.ActionRequest
	var openIndexes []int
	for index := range payments {
		if payments[index].IsOpen() {
			// A second cancellation changes nothing, so each attempt can have a new reference, and a failed one blocks no other.
			cancellation := &action.CancelInstruction{Firm: payments[index].GetOutcome().Firm, Reference: payments[index].GetOutcome().GetReference()}
			requests, openIndexes = append(requests, client.ActionRequest{Reference: "cancel/" + rand.Text(), Action: cancellation}), append(openIndexes, index)
		}
	}
	if len(requests) == 0 {
		return payments
	}
	cancellations, err := g.Client.ExecuteActions(ctx, g.Firm, requests)
	var watches sync.WaitGroup
	for offset, index := range openIndexes {
		if payments[index].Err = err; err == nil {
			payments[index].Err = getCancellationError(&cancellations[offset])
		}
		if payments[index].Err == nil {
			watches.Add(1)
			g.Client.WatchEnd(ctx, payments[index], func(end client.Result, err error) {
				payments[index], payments[index].Err = end, err
				watches.Done()
			})
		}
	}
	watches.Wait()
	return payments
}

// getCancellationError returns nil if cancellation shows that a payment which was open has ended.
func getCancellationError(cancellation *client.Result) error {
	if cancellation.Err != nil || cancellation.Status == types.StatusWithdrawn.String() || cancellation.Status == types.StatusNotFound.String() {
		return cancellation.Err
	}
	return fmt.Errorf("its cancellation has the status %s", cancellation.Status)
}
