package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// windowWork is the window of the nodes. A client may have a quarter more, and a batch beyond that.
const (
	windowWork        = 400
	maxWindowRowCount = windowWork * 5 / 4
)

// openLimitedClient returns a client that knows the window of firm 0, and starts rows only at EndLinger or Flush.
func (f *fixture) openLimitedClient(options client.Options) *client.Client {
	f.setFaults(nodeFaults{windowWork: windowWork})
	options.Linger = time.Hour
	c := f.openClient(f.newConfig(0, 1), options)
	f.requireStatus(client.StatusSettled, f.settleEach(c, newRows(0, "first-", 1))...)
	return c
}

// startBacklog submits rowCount rows of firm 0 while the nodes refuse its batches, and waits for several retries.
func (f *fixture) startBacklog(c *client.Client, code zuvarov1.ErrorCode, rowCount int) []client.Result {
	f.setFaults(nodeFaults{windowWork: windowWork, refusal: &zuvarov1.Error{Code: code, RetryAfterMs: 50}, refusedFirm: new(types.FirmID(0))})
	submissionCount, results := f.getSubmissionCount(), f.submitEach(c, newRows(0, "backlog-", rowCount))
	c.EndLinger()
	f.waitUntil(func() bool { return f.getSubmissionCount() > submissionCount+4 })
	return results
}

func TestRowsBeyondTheWindowStayUnsigned(t *testing.T) {
	t.Parallel()
	for maxBatch, maxRowCount := range map[int]uint64{0: maxWindowRowCount, 1: maxWindowRowCount/uint64(types.RowWork+types.SignatureWork) + 1} {
		f := newFixture(t, longWindow)
		c := f.openLimitedClient(client.Options{MaxBatch: maxBatch})
		results := f.startBacklog(c, zuvarov1.ErrorCode_ERROR_CODE_OVERLOADED, 4*int(maxRowCount))
		if signedRowCount := c.GetStatistics().SignedRowCount - 1; signedRowCount > maxRowCount || signedRowCount < maxRowCount/4 {
			t.Errorf("MaxBatch %d: %d rows were signed during the overload, expected up to %d", maxBatch, signedRowCount, maxRowCount)
		}
		f.setFaults(nodeFaults{windowWork: windowWork})
		f.flush(c)
		f.requireStatus(client.StatusSettled, results...)
	}
}

func TestPermanentlyRefusedRowsDoNotBlockLaterOnes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	c := f.openLimitedClient(client.Options{})
	f.startBacklog(c, zuvarov1.ErrorCode_ERROR_CODE_UNAUTHORIZED_SIGNER, 3*maxWindowRowCount)
	f.waitUntil(func() bool { return c.GetStatistics().SignedRowCount == 1+3*maxWindowRowCount })
}

func TestBacklogOfOneFirmDoesNotBlockAnother(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	c := f.openLimitedClient(client.Options{})
	results := f.startBacklog(c, zuvarov1.ErrorCode_ERROR_CODE_OVERLOADED, 4*maxWindowRowCount)
	otherResults := f.submitEach(c, newRows(1, "other-", 2*maxWindowRowCount))
	c.EndLinger()
	f.waitUntil(func() bool { return c.GetPendingRowCount() == len(results) })
	f.requireStatus(client.StatusSettled, otherResults...)

	_ = c.Close()
	f.requireStatus(client.StatusUnknown, results...)
	signedRowCount := int(c.GetStatistics().SignedRowCount) - 1 - len(otherResults)
	for index, result := range results {
		if signedRowCount > maxWindowRowCount || !errors.Is(result.Err, client.ErrClosed) || errors.Is(result.Err, client.ErrNotSent) != (index >= signedRowCount) {
			t.Fatalf("row %d has the error %v after %d rows were signed", index, result.Err, signedRowCount)
		}
	}
}

func TestFileSettlesBehindAProxyWithABodyLimit(t *testing.T) {
	t.Parallel()
	f, rows := newFixture(t, longWindow), newRows(0, "SETTLEMENT-RUN-PAYMENT-", 3000)
	f.setFaults(nodeFaults{maxBodyBytes: 16 << 10})
	first := f.settleEach(f.newClient(0), rows)
	f.requireStatus(client.StatusSettled, first...)
	f.requireSamePositions(first, f.settleEach(f.newClient(0), rows))
}

func TestBatchThatAProxyRefusesIsSignedAgainInParts(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	f.setFaults(nodeFaults{maxBodyBytes: 8 << 10})
	// The reference check fits the limit.
	c := f.openClient(f.newConfig(0), client.Options{Linger: time.Hour})
	rows := newRows(0, "r", 500)
	for index := range rows {
		rows[index].Transfer.Debit = 1 << 50
	}
	results := f.settleEach(c, rows)
	f.requireStatus(client.StatusSettled, results...)
	if signedRowCount := c.GetStatistics().SignedRowCount; signedRowCount != 1000 || results[0].IsRepeat {
		t.Errorf("%d rows were signed and IsRepeat is %t, expected 1000 and false", signedRowCount, results[0].IsRepeat)
	}
}

func TestPaidRowsBehindUndecidedOnesAreAnsweredWithoutAQuorum(t *testing.T) {
	t.Parallel()
	f, paid := newFixture(t, longWindow), newRows(0, "paid-", 2)
	first := f.settleEach(f.newClient(0), paid)
	for _, node := range f.nodes[:3] {
		node.kill()
	}
	c := f.newClient(0)
	if err := c.Submit(t.Context(), []client.Transfer{paid[0], newRow(0, "unpaid", 1)}, func([]client.Result) {}); err != nil {
		t.Fatal(err)
	}
	f.submitEach(c, newRows(0, "undecided-", 2000))
	f.requireSamePositions(first[1:], f.settle(c, paid[1]))
}
