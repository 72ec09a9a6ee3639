package client_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// newWaitingRows returns rows that the fake chain lacks the funds for. Their deadlines differ by microseconds.
func newWaitingRows(firm types.FirmID, prefix string, count int) []client.Transfer {
	rows, deadline := newRows(firm, prefix, count), time.Now().Add(time.Hour).Truncate(time.Second)
	for index := range rows {
		rows[index].Transfer.Amount, rows[index].WaitsForFunds, rows[index].Deadline = 5000, true, deadline.Add(time.Duration(index)*time.Microsecond)
	}
	return rows
}

func (f *fixture) watchResults(c *client.Client, results []client.Result) <-chan []client.Result {
	finalResults := make(chan []client.Result, 1)
	if err := c.WatchResults(results, func(results []client.Result) { finalResults <- results }); err != nil {
		f.t.Fatal(err)
	}
	return finalResults
}

func TestWaitingRowsHoldNoCapacityAndGetTheirFinalOutcome(t *testing.T) {
	f := newFixture(t, longWindow)
	c := f.openClient(f.newConfig(0), client.Options{MaxPending: 50, Linger: 50 * time.Millisecond})
	waiting := f.settleEach(c, newWaitingRows(0, "w", 200))
	f.requireStatus(client.StatusWaiting, waiting...)
	if count := c.GetStatistics().SignatureCount; count > 50 {
		t.Errorf("200 rows took %d signatures", count)
	}
	finalResults := f.watchResults(c, waiting)
	f.requireStatus(client.StatusSettled, f.settleEach(c, newRows(0, "plain", 200))...)
	f.endWaitingRows(types.StatusSettled)
	final := <-finalResults
	f.requireStatus(client.StatusSettled, final...)
	if position := final[7].InterimPosition; position.Height != waiting[7].Height || position.Index != waiting[7].Index || final[7].IsInterim() {
		t.Errorf("final result is %+v after %+v", final[7], waiting[7])
	}
}

func TestOneFirmCannotHideAFinalOutcome(t *testing.T) {
	f := newFixture(t, longWindow)
	f.setFaults(nodeFaults{hidesResolutions: true}, 1)
	config, rows := f.newConfig(0), newWaitingRows(0, "w", 3)
	config.Endpoints = config.Endpoints[1:3]
	c := f.openClient(config, client.Options{})
	waiting := f.settleEach(c, rows)
	finalResults := f.watchResults(c, waiting)
	f.endWaitingRows(types.StatusExpired)
	f.requireStatus("expired", <-finalResults...)
	f.requireStatus("expired", f.settleEach(f.openClient(config, client.Options{}), rows)...)
}

func TestWatchOutlastsARefusedCredential(t *testing.T) {
	for _, blockCount := range []types.Height{0, 40} {
		f := newFixture(t, longWindow)
		c := f.newClient(0)
		waiting := f.settleEach(c, newWaitingRows(0, "w", 3))
		// Old results need a lookup, and recent ones only the following blocks.
		f.waitForBlocks(blockCount)
		f.setFaults(nodeFaults{resolutionError: zuvarov1.ErrorCode_ERROR_CODE_INVALID_CREDENTIAL})
		finalResults := f.watchResults(c, waiting)
		f.waitForBlocks(40)
		f.endWaitingRows(types.StatusSettled)
		f.setFaults(nodeFaults{})
		f.requireStatus(client.StatusSettled, <-finalResults...)
	}
}

func TestOldResultIsResolvedAndARepeatReturnsTheLatestOutcome(t *testing.T) {
	f := newFixture(t, longWindow)
	c, group := f.newClient(0, 1), append(newWaitingRows(0, "a", 1), newWaitingRows(1, "b", 1)...)
	group[1].Deadline = group[0].Deadline
	waiting := f.settle(c, group...)
	f.requireStatus(client.StatusWaiting, f.settle(f.newClient(0, 1), group...)...)
	f.waitForBlocks(40)
	f.endWaitingRows(types.StatusSettled)
	repeated := f.settle(f.newClient(0, 1), group...)
	if f.requireStatus(client.StatusSettled, repeated...); !repeated[1].IsRepeat || repeated[1].InterimPosition.Height != waiting[1].Height {
		t.Errorf("repeat is %+v", repeated[1])
	}
	f.requireStatus(client.StatusSettled, <-f.watchResults(c, waiting)...)

	group[0].Transfer.Amount++
	if err := f.settle(c, group[0])[0].Err; !errors.Is(err, client.ErrReferenceUsed) || !strings.Contains(err.Error(), "status settled") {
		t.Errorf("error for another amount is %v", err)
	}
}

func TestCloseEndsAWatch(t *testing.T) {
	f := newFixture(t, longWindow)
	c := f.newClient(0)
	waiting := f.settleEach(c, newWaitingRows(0, "w", 2))
	finalResults := f.watchResults(c, waiting)
	_ = c.Close()
	for _, results := range [][]client.Result{<-finalResults, <-f.watchResults(c, waiting)} {
		if f.requireStatus(client.StatusUnknown, results...); !errors.Is(results[1].Err, client.ErrClosed) {
			t.Errorf("error is %v", results[1].Err)
		}
	}
}

func TestRowWithADeadlineOutlastsAStall(t *testing.T) {
	f := newFixture(t, longWindow)
	c := f.openClient(f.newConfig(0), client.Options{Timeout: 300 * time.Millisecond})
	c.TreatTimeoutAsDefault()
	f.update(func() { f.isStalled = true })
	rows := newRows(0, "deadline", 1)
	rows[0].Deadline = time.Now().Add(time.Hour)
	results := f.submitEach(c, rows)
	for _, reference := range []string{"a", "b", "c"} {
		f.requireStatus(client.StatusUnknown, f.settle(c, newRow(0, reference, 1))...)
	}
	f.update(func() { f.isStalled = false })
	f.flush(c)
	if f.requireStatus(client.StatusSettled, results...); results[0].IsRepeat {
		t.Error("the only submission is reported as a repeat")
	}
}

func TestPassedDeadlineLeavesTheReferenceUnused(t *testing.T) {
	f := newFixture(t, longWindow)
	c, row := f.newClient(0), newRow(0, "a", 1)
	row.Deadline = time.Unix(1, 0)
	results := f.settle(c, row)
	if f.requireStatus(client.StatusRefused, results...); !errors.Is(results[0].Err, client.ErrDeadlinePassed) {
		t.Errorf("error is %v", results[0].Err)
	}
	f.requireStatus(client.StatusSettled, f.settle(c, newRow(0, "a", 1))...)
	f.requireStatus(client.StatusSettled, f.settle(c, row)...)
}

func TestInvalidConditionsAreRefused(t *testing.T) {
	c := newFixture(t, longWindow).newClient(0)
	for cause, change := range map[string]func([]client.Transfer) []client.Transfer{
		"needs a deadline": func(rows []client.Transfer) []client.Transfer { rows[0].Deadline = time.Time{}; return rows[:1] },
		"only a group":     func(rows []client.Transfer) []client.Transfer { rows[0].IsNet = true; return rows[:1] },
		"1970":             func(rows []client.Transfer) []client.Transfer { rows[0].Deadline = time.Unix(-5, 0); return rows[:1] },
		"row 2":            func(rows []client.Transfer) []client.Transfer { rows[1].WaitsForFunds = false; return rows },
	} {
		if _, err := c.Settle(t.Context(), change(newWaitingRows(0, "w", 2))...); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("error is %v, expected %q", err, cause)
		}
	}
}

func TestRowBeyondAFullQueueIsRefusedAndKeepsItsReference(t *testing.T) {
	f := newFixture(t, shortWindow)
	c, excess := f.newClient(0), newWaitingRows(0, "excess", 1)
	f.requireStatus(client.StatusWaiting, f.settleEach(c, newWaitingRows(0, "w", maxFakeWaitingRows))...)
	if result := f.settle(c, excess...)[0]; result.Status != client.StatusRefused || !errors.Is(result.Err, client.ErrQueueFull) {
		t.Fatalf("result is %+v, expected a refusal for the full queue", result)
	}
	f.endWaitingRows(types.StatusExpired)
	f.requireStatus(client.StatusWaiting, f.settle(c, excess...)...)
}

func TestRowsWithDistantDeadlinesShareSignatures(t *testing.T) {
	f := newFixture(t, longWindow)
	c, rows := f.openClient(f.newConfig(0), client.Options{Linger: 50 * time.Millisecond}), newRows(0, "r", 1000)
	for index := range rows {
		rows[index].Deadline = time.Now().Add(5*time.Hour + time.Duration(index)*time.Second)
	}
	f.requireStatus(client.StatusSettled, f.settleEach(c, rows)...)
	if count := c.GetStatistics().SignatureCount; count > 100 {
		t.Errorf("1000 rows took %d signatures", count)
	}
}
