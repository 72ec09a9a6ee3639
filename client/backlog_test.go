package client_test

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The admission window of an idle client holds two jobs.
const (
	jobRowCount    = 8192
	windowRowCount = 2 * jobRowCount
)

// newFullJobClient returns a client that starts a job only when it is full, or at Flush.
func (f *fixture) newFullJobClient() *client.Client {
	return f.openClient(f.newConfig(0, 1), client.Options{Linger: time.Hour, Timeout: 2 * time.Minute})
}

func TestBacklogStaysUnsignedWhileNodesAreOverloaded(t *testing.T) {
	f := newFixture(t, longWindow)
	f.setFaults(nodeFaults{refusal: &zuvarov1.Error{Code: zuvarov1.ErrorCode_ERROR_CODE_OVERLOADED, RetryAfterMs: 100}})
	c := f.newFullJobClient()
	firstResults := f.submitEach(c, newRows(0, "first-", windowRowCount))
	f.waitUntil(func() bool { return c.GetStatistics().SignedRowCount == windowRowCount })
	laterResults := f.submitEach(c, newRows(0, "later-", jobRowCount))
	submissionCount := f.getSubmissionCount()
	f.waitUntil(func() bool { return f.getSubmissionCount() > submissionCount+12 })
	if signedRowCount := c.GetStatistics().SignedRowCount; signedRowCount != windowRowCount {
		t.Errorf("%d rows were signed during the overload, expected %d", signedRowCount, windowRowCount)
	}
	f.setFaults(nodeFaults{})
	f.flush(c)
	f.requireStatus(client.StatusSettled, append(firstResults, laterResults...)...)
}

// Batches that the chain cannot include within the reference window expire, and cost another check and signature each time.
func TestSignedBacklogIsLimitedToTheSignaturesOfTwoBlocks(t *testing.T) {
	const blockSignatureCount, fullJobBatchCount = 512, 1024
	powers := []types.Power{1, 1, 1, 1}
	f := newFixtureOn(t, newWeightedChain(t, longWindow, powers, powers, func(p *types.Parameters) { p.MaxBlockSignatures = blockSignatureCount }))
	f.setFaults(nodeFaults{refusal: &zuvarov1.Error{Code: zuvarov1.ErrorCode_ERROR_CODE_OVERLOADED, RetryAfterMs: 100}})
	c := f.openClient(f.newConfig(0, 1), client.Options{Linger: time.Hour, Timeout: 2 * time.Minute, MaxBatch: 1})
	firstResults := f.submitEach(c, newRows(0, "first-", 2*blockSignatureCount))
	f.waitUntil(func() bool { return c.GetStatistics().SignedRowCount == 2*blockSignatureCount })
	laterResults := f.submitEach(c, newRows(0, "later-", fullJobBatchCount))
	submissionCount := f.getSubmissionCount()
	f.waitUntil(func() bool { return f.getSubmissionCount() > submissionCount+32 })
	if signedRowCount := c.GetStatistics().SignedRowCount; signedRowCount != 2*blockSignatureCount {
		t.Errorf("%d rows were signed during the overload, expected %d", signedRowCount, 2*blockSignatureCount)
	}
	f.setFaults(nodeFaults{})
	f.flush(c)
	f.requireStatus(client.StatusSettled, append(firstResults, laterResults...)...)
}

func TestPermanentlyRefusedRowsDoNotBlockLaterOnes(t *testing.T) {
	f := newFixture(t, longWindow)
	f.setFaults(nodeFaults{refusal: &zuvarov1.Error{Code: zuvarov1.ErrorCode_ERROR_CODE_UNAUTHORIZED_SIGNER, RetryAfterMs: 1000}})
	c := f.newFullJobClient()
	f.submitEach(c, newRows(0, "row-", windowRowCount+jobRowCount))
	f.waitUntil(func() bool { return c.GetStatistics().SignedRowCount == windowRowCount+jobRowCount })
}

func TestBacklogOfOneFirmDoesNotBlockAnother(t *testing.T) {
	f := newFixture(t, longWindow)
	overload := &zuvarov1.Error{Code: zuvarov1.ErrorCode_ERROR_CODE_OVERLOADED, RetryAfterMs: 1000}
	f.setFaults(nodeFaults{refusal: overload, refusedFirm: new(types.FirmID(0))})
	c := f.newFullJobClient()
	f.submitEach(c, newRows(0, "first-", windowRowCount))
	f.waitUntil(func() bool { return c.GetStatistics().SignedRowCount == windowRowCount })
	f.submitEach(c, newRows(0, "later-", jobRowCount-1))
	f.requireStatus(client.StatusSettled, f.settle(c, newRow(1, "other", 1))...)
	if signedRowCount := c.GetStatistics().SignedRowCount; signedRowCount != windowRowCount+1 {
		t.Errorf("%d rows were signed, expected %d", signedRowCount, windowRowCount+1)
	}
}
