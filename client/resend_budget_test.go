package client

import (
	"testing"
	"time"
)

func TestResendsBeyondTheBudgetNeedAStoppedNodeOrAnOldAttempt(t *testing.T) {
	d, now := &delivery{job: &job{Client: new(Client)}}, time.Now()
	a := &attempt{node: new(node), startTime: now}
	for _, step := range []struct{ submissionCount, expectedCount int }{
		{0, maxSavedResends}, {3 * submissionsPerResend, 3}, {2 * maxSavedResends * submissionsPerResend, maxSavedResends},
	} {
		for range step.submissionCount {
			d.resendBudget.recordSubmission(1)
		}
		resendCount := 0
		for resendCount <= maxSavedResends && d.mayResend(a, now) {
			resendCount++
		}
		if resendCount != step.expectedCount {
			t.Errorf("%d resends are allowed after %d submissions, expected %d", resendCount, step.submissionCount, step.expectedCount)
		}
	}
	if !d.mayResend(a, now.Add(maxBudgetDelay)) {
		t.Error("an attempt of age maxBudgetDelay may not be resent")
	}
	if a.node.isStopped.Store(true); !d.mayResend(a, now) {
		t.Error("an attempt on a stopped node may not be resent")
	}
}

func TestResendBudgetCountsBatches(t *testing.T) {
	const unitCount = 32
	d, now := &delivery{job: &job{Client: new(Client)}}, time.Now()
	a := &attempt{node: new(node), startTime: now, batches: make([]*outgoingBatch, unitCount*batchesPerUnit)}
	resendCount := 0
	for resendCount <= maxSavedResends && d.mayResend(a, now) {
		resendCount++
	}
	if expected := maxSavedResends / unitCount; resendCount != expected {
		t.Errorf("%d resends of %d batches are allowed, expected %d", resendCount, len(a.batches), expected)
	}
}
