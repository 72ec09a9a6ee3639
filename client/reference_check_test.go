package client_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

func TestBacklogOfAnOutageSharesItsReferenceChecks(t *testing.T) {
	const jobCount = 200
	f := newFixture(t, 120)
	c := f.openClient(f.newConfig(0), client.Options{Linger: time.Microsecond, MaxLinger: time.Microsecond})
	usedRows := newRows(0, "used-", jobCount)
	firstResults := f.settleEach(c, usedRows)
	f.setFaults(nodeFaults{firstIndexedHeight: 2})
	startTime, startCount := time.Now(), c.GetStatistics().ReferenceCheckCount
	var results [][]client.Result
	for index := range jobCount {
		results = append(results, f.submitEach(c, []client.Transfer{newRow(0, fmt.Sprint("new-", index), 1), usedRows[index]}))
		time.Sleep(time.Millisecond)
	}
	f.setFaults(nodeFaults{})
	// Up to 8 passes start before the first fails, and 5 follow before the backoff reaches 250 ms.
	checkCount := int(c.GetStatistics().ReferenceCheckCount - startCount)
	if limit := len(f.nodes) * (14 + int(time.Since(startTime)/(250*time.Millisecond))); checkCount > limit {
		t.Errorf("%d waiting jobs sent %d checks, expected at most %d", jobCount, checkCount, limit)
	}
	f.flush(c)
	for index, pair := range results {
		f.requireStatus(client.StatusSettled, pair...)
		if first := firstResults[index]; pair[0].IsRepeat || !pair[1].IsRepeat || pair[1].Height != first.Height || pair[1].Index != first.Index {
			t.Fatalf("job %d has results %+v, expected a new transfer and a repeat of %+v", index, pair, first)
		}
	}
}

func TestBatchWhoseDuplicatesWereFirstUsedInManyBlocksIsAnsweredAtOnce(t *testing.T) {
	f := newFixture(t, 100_000)
	c := f.openClient(f.newConfig(0), client.Options{Linger: 50 * time.Millisecond, Timeout: 10 * time.Second})
	rows := newRows(0, "duplicate-", 5)
	for _, row := range rows[1:] {
		f.settle(c, row)
	}
	// The first check ends below the first uses, so the batch has the duplicates.
	var isFirstCheckDone atomic.Bool
	f.setFaults(nodeFaults{rewriteCheck: func(response *zuvarov1.CheckReferencesResponse) {
		if !isFirstCheckDone.Swap(true) {
			response.CoveredRange.LastHeight, response.UsedReferences = 1, nil
		}
	}}, 0)
	results := f.settleEach(c, rows)
	f.requireStatus(client.StatusSettled, results...)
	for index, result := range results {
		if result.IsRepeat != (index > 0) {
			t.Errorf("row %d has IsRepeat %v", index, result.IsRepeat)
		}
	}
}

func TestReferenceThatASpreadsheetAbbreviatedDoesNotPayAgain(t *testing.T) {
	f := newFixture(t, 120)
	c := f.openClient(f.newConfig(0), client.Options{})
	f.requireStatus(client.StatusSettled, f.settleEach(c, []client.Transfer{newRow(0, "123456789012345678", 1), newRow(0, "'1.5E+17", 1)})...)
	results := f.submitEach(c, []client.Transfer{newRow(0, "1.23457E+17", 1), newRow(0, "12E3", 1)})
	f.flush(c)
	f.requireStatus(client.StatusRefused, results[0])
	f.requireStatus(client.StatusSettled, results[1])
}

func TestDamagedReferenceIsRefusedUnlessItIsDeclaredOriginalOrUsed(t *testing.T) {
	f := newFixture(t, longWindow)
	c := f.newClient(0)
	for _, reference := range []string{"15-Mar", "08/01/2027", "#NAME?", "123456789012345000", "MÃ¼ller"} {
		row := newRow(0, reference, 1)
		f.requireStatus(client.StatusRefused, f.settle(c, row)...)
		row.IsReferenceOriginal = true
		first := f.settle(c, row)
		f.requireStatus(client.StatusSettled, first...)
		f.requireSamePositions(first, f.settle(c, newRow(0, reference, 1)))
	}
}
