package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// newWaitingRows returns rows of firm 0 that the fake chain does not fund.
func newWaitingRows(count int) (rows []client.Transfer) {
	for index := range count {
		rows = append(rows, newRow(0, fmt.Sprint("waits-", index), 2000))
		rows[index].Transfer.Options = chaintest.Must(types.NewRowOptions(types.OptionalFields{CanWait: true, Deadline: types.MaxExactInteger}))
	}
	return rows
}

// endRows appends one block that ends the waiting rows with status.
func (f *fixture) endRows(status types.Status, rows ...client.Transfer) {
	f.update(func() {
		if f.resolutions == nil {
			f.resolutions = map[referenceKey][]types.Position{}
		}
		var outcomes []types.Outcome
		for index, row := range rows {
			outcomes = append(outcomes, types.Outcome{Kind: types.TransferOutcome, Status: status, Transfer: row.Transfer})
			f.resolutions[referenceKey{reference: row.Transfer.Reference}] = []types.Position{{Height: f.chain.GetHeight() + 1, Index: uint32(index)}}
		}
		f.chain.AppendBlock(outcomes...)
	})
}

func startWaitForEnds(ctx context.Context, c *client.Client, results []client.Result) <-chan error {
	done := make(chan error, 1)
	go func() { done <- c.WaitForEnds(ctx, results) }()
	return done
}

func TestWaitLooksUpEachRowOnceAndGetsEarlierAndLaterEnds(t *testing.T) {
	t.Parallel()
	f, rows := newFixture(t, longWindow), newWaitingRows(200)
	c := f.openClient(f.newConfig(0), client.Options{HedgeDelay: time.Minute})
	results := f.settleEach(c, rows)
	f.requireStatus(client.StatusWaiting, results...)
	f.endRows(types.StatusExpired, rows[:50]...)
	done := startWaitForEnds(t.Context(), c, results)
	f.waitUntil(func() bool { return f.nodes[0].endReferenceCount.Load() >= int64(len(rows)) })
	f.waitForBlocks(10)
	f.endRows(types.StatusSettled, rows[50:]...)
	if err := <-done; err != nil || f.nodes[0].endReferenceCount.Load() != int64(len(rows)) {
		t.Errorf("the error is %v after %d lookups, expected none after %d", err, f.nodes[0].endReferenceCount.Load(), len(rows))
	}
	f.requireStatus(types.StatusExpired.String(), results[:50]...)
	f.requireStatus(client.StatusSettled, results[50:]...)
	if last := results[len(rows)-1]; last.IsOpen() || last.IsRepeat || f.checkOffline(chaintest.Must(last.BuildReceiptFile())).Outcome.Status != types.StatusSettled {
		t.Errorf("the last result is %+v, expected a first submission with the receipt of its settlement", last)
	}
}

func TestFaultyFirmCannotHideAnEnd(t *testing.T) {
	t.Parallel()
	f, rows := newFixture(t, longWindow), newWaitingRows(2)
	config := f.newConfig(0)
	f.nodes[0].kill()
	f.addFaultyNodes(&config, nodeFaults{hidesEnds: true})
	f.setFaults(nodeFaults{roundTrip: 30 * time.Millisecond}, 2, 3)
	c := f.openClient(config, client.Options{})
	results := f.settleEach(c, rows)
	f.endRows(types.StatusSettled, rows[0])
	found := slices.Clone(results)
	if err := c.FindEnds(t.Context(), found); err != nil || found[0].Status != client.StatusSettled || !found[1].IsOpen() {
		t.Errorf("the lookup gives %+v and the error %v, expected a settled and an open result", found, err)
	}
	f.requireStatus(client.StatusSettled, f.settle(c, rows[0])[0], chaintest.Must(c.GetTransfer(t.Context(), rows[0].Firm, rows[0].Transfer.Reference)))

	lookupCount := f.nodes[2].endReferenceCount.Load()
	done := startWaitForEnds(t.Context(), c, results)
	f.waitUntil(func() bool { return f.nodes[2].endReferenceCount.Load() > lookupCount })
	f.waitForBlocks(20)
	f.endRows(types.StatusSettled, rows[1])
	if err := <-done; err != nil {
		t.Fatal(err)
	}
	f.requireStatus(client.StatusSettled, results...)
}

func TestWaitOutlastsAnOutageAndAPrunedFeed(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f, rows := newFixture(t, longWindow), newWaitingRows(1)
	results := f.settleEach(f.newClient(0), rows)
	f.setFaults(nodeFaults{isPaused: true})
	done := startWaitForEnds(t.Context(), f.openClient(f.newConfig(0), client.Options{Timeout: time.Second}), results)
	time.Sleep(1500 * time.Millisecond)
	f.setFaults(nodeFaults{failsFeed: true})
	f.waitUntil(func() bool { return f.nodes[0].endReferenceCount.Load() > 1 })
	f.endRows(types.StatusWithdrawn, rows...)
	if err := <-done; err != nil {
		t.Fatal(err)
	}
	f.requireStatus(types.StatusWithdrawn.String(), results...)
}

func TestEndedWaitLeavesTheResultOpen(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	c := f.openClient(f.newConfig(0), client.Options{HedgeDelay: time.Minute}) // A hedged lookup could end at another node.
	results := f.settleEach(c, newWaitingRows(2))
	ctx, cancel := context.WithCancel(t.Context())
	cancelled, closed := startWaitForEnds(ctx, c, results[:1]), startWaitForEnds(t.Context(), c, results[1:])
	f.waitUntil(func() bool { return f.nodes[0].endReferenceCount.Load() >= 2 })
	if cancel(); !errors.Is(<-cancelled, context.Canceled) {
		t.Error("the wait has not returned the cause of its context")
	}
	_ = c.Close()
	if err := <-closed; !errors.Is(err, client.ErrClosed) {
		t.Errorf("the error is %v, expected ErrClosed", err)
	}
	f.requireStatus(client.StatusWaiting, results...)
}

func TestRerunHasTheStatusOfTheEndWhateverItsOptionalFields(t *testing.T) {
	t.Parallel()
	f, rows := newFixture(t, longWindow), newWaitingRows(3)
	c := f.newClient(0)
	f.settleEach(c, rows)
	f.endRows(types.StatusSettled, rows[:2]...)
	rows[0].Transfer.Options, rows[2].Transfer.Options = types.RowOptions{}, types.RowOptions{}
	rows[1].Transfer.Amount++
	results := f.settleEach(c, rows)
	f.requireStatus(client.StatusSettled, results[0])
	f.requireStatus(client.StatusWaiting, results[2])
	conflict, isConflict := errors.AsType[*client.ConflictError](results[1].Err)
	if !results[0].IsRepeat || !results[2].IsRepeat || !isConflict || conflict.Field != "amount" || conflict.First.Status != client.StatusSettled {
		t.Errorf("the results are %+v, expected two repeats and a conflict with a settled use", results)
	}
}

func TestFullQueueIsRetriedAndNeverRefusesARow(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f, rows := newFixture(t, longWindow), newWaitingRows(2)
	f.update(func() { f.isQueueFull = true })
	c := f.newClient(0)
	done := make(chan client.Result, 1)
	if err := c.Submit(t.Context(), rows[:1], func(results []client.Result) { done <- results[0] }); err != nil {
		t.Fatal(err)
	}
	f.waitUntil(func() bool { return c.GetStatistics().SignatureCount > 2 })
	f.requireStatus(client.StatusSettled, f.settle(c, newRow(0, "plain", 1))...)
	result := f.settle(f.openClient(f.newConfig(0), client.Options{Timeout: 2 * time.Second}), rows[1])[0]
	f.requireStatus(client.StatusUnknown, result)
	f.update(func() { f.isQueueFull = false })
	admitted := <-done
	if f.requireStatus(client.StatusWaiting, admitted); admitted.IsRepeat {
		t.Error("the row that the client has signed again is a repeat")
	}
}

func TestStatementLineIsExactInsideANetSet(t *testing.T) {
	line := client.StatementLine{Entry: client.Entry{Asset: chaintest.USD}}
	for _, step := range []struct {
		isDebit  bool
		amount   types.Amount
		expected string
	}{{true, 1, "-0.01"}, {false, types.MaxAmount, "92233720368547758.06"}, {false, types.MaxAmount, "184467440737095516.13"}, {false, 4, "184467440737095516.17"}} {
		line.IsDebit, line.Amount = step.isDebit, step.amount
		if line.AddEntry(); line.FormatBalance() != step.expected {
			t.Errorf("the balance is %s, expected %s", line.FormatBalance(), step.expected)
		}
	}
}

func TestDamagedTradeIDIsRefusedUnlessItIsOriginal(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	var requests []client.ActionRequest
	for index, tradeID := range []string{"15-Mar", "1.23E+17", "16-Mar"} {
		requests = append(requests, client.ActionRequest{Reference: fmt.Sprint("post-", index), IsReferenceOriginal: index > 0, Action: &action.PostInstruction{
			TradeID: tradeID, Counterparty: 1, Deadline: types.MaxExactInteger, Rows: []action.GroupRow{{Credit: 1, Amount: 1, Asset: chaintest.USD}},
		}})
	}
	results := chaintest.Must(f.newClient(0).ExecuteActions(t.Context(), chaintest.GetFirmName(0), requests))
	f.requireStatus(client.StatusRefused, results[:2]...)
	f.requireStatus(client.StatusPending, results[2])
}

func TestActionsShareRequests(t *testing.T) {
	t.Parallel()
	f, requests := newFixture(t, longWindow), make([]client.ActionRequest, 100)
	for index := range requests {
		requests[index] = client.ActionRequest{Reference: fmt.Sprint("post-", index), Action: &action.CancelInstruction{Reference: "row"}}
	}
	c := f.openClient(f.newConfig(0), client.Options{Linger: time.Second, HedgeDelay: time.Minute})
	f.requireStatus(client.StatusSettled, chaintest.Must(c.ExecuteActions(t.Context(), chaintest.GetFirmName(0), requests))...)
	if count := c.GetStatistics().SubmissionCount; count >= uint64(len(requests))/2 {
		t.Errorf("%d actions took %d requests, expected far fewer", len(requests), count)
	}
}
