package client_test

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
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

// Only a payment file refuses such a number, and advises the apostrophe.
func TestMarkedNumberWithThePrecisionOfAFloatIsARepeat(t *testing.T) {
	f := newFixture(t, longWindow)
	c := f.newClient(0)
	first := f.settle(c, newRow(0, "1234567890123457024", 1))
	f.setFaults(nodeFaults{rewriteCheck: func(response *zuvarov1.CheckReferencesResponse) { // The fake index knows no lookalikes.
		response.UsedReferences = []*zuvarov1.UsedReference{{Position: newPosition(types.Position{Height: first[0].Height, Index: first[0].Index})}}
	}})
	f.requireStatus(client.StatusSettled, f.settle(f.newClient(0), newRow(0, "'1234567890123457024", 1))...)
}

func TestStaleOwnIndexCausesNoRefusalOfAPaidRow(t *testing.T) {
	t.Parallel()
	f, first, second, damaged := newFixture(t, longWindow), newRow(0, "INV-A", 1), newRow(0, "INV-B", 2), newRow(0, "15-Mar", 3)
	payer, original := f.newClient(0), damaged
	frozenHeight := f.settle(payer, first)[0].Height
	original.IsReferenceOriginal = true
	f.requireStatus(client.StatusSettled, f.settle(payer, second)[0], f.settle(payer, original)[0])
	f.setFaults(nodeFaults{frozenHeight: frozenHeight, failsReadBarrier: true}, 0)
	for name, rows := range map[string][]client.Transfer{"group": {first, second}, "damaged reference": {damaged}} {
		for index, result := range f.settle(f.newClient(0), rows...) {
			if result.Status != client.StatusSettled || !result.IsRepeat {
				t.Errorf("%s: row %d is %s (error: %v), expected a settled repeat", name, index, result.Status, result.Err)
			}
		}
	}
}

func TestUseBetweenCheckAndAdmissionRefusesNoOtherRowOfTheBatch(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := newFixture(t, 8*shortWindow)
	rows := newRows(0, "row-", 3)
	f.setFaults(nodeFaults{refusal: &zuvarov1.Error{Code: zuvarov1.ErrorCode_ERROR_CODE_REFERENCE_USED}, refusedReference: rows[1].Transfer.Reference})
	c := f.openClient(f.newConfig(0), client.Options{Linger: time.Minute, MaxLinger: time.Minute})
	results := f.submitEach(c, rows)
	go func() { _ = c.Flush(t.Context()) }() // It ends the linger period, so the rows share a batch.
	f.waitUntil(func() bool { return f.getSubmissionCount() > 0 })
	signer, _ := c.GetSigner(rows[1].Firm)
	f.update(func() {
		body := types.BatchBody{Kind: types.TransferBatch, CheckedHeight: f.chain.GetHeight(), Signers: []types.Signer{signer}, Transfers: []types.Transfer{rows[1].Transfer}}
		body.CheckedHash = f.chain.Blocks[body.CheckedHeight-1].Header.GetHash()
		batch, err := body.Sign(f.chain.ID, f.newConfig(0).Keys[0].PrivateKey)
		if f.pool = append(f.pool, batch); err != nil {
			t.Error(err)
		}
	})
	f.flush(c)
	f.requireStatus(client.StatusSettled, results...)
}

const fakeCaseCount = 20

func (n *fakeNode) ListEvidence(ctx context.Context, _ *connect.Request[zuvarov1.ListEvidenceRequest]) (*connect.Response[zuvarov1.ListEvidenceResponse], error) {
	if listEvidence := n.faults.Load().listEvidence; listEvidence != nil {
		cases := listEvidence(ctx)
		return connect.NewResponse(&zuvarov1.ListEvidenceResponse{Cases: cases, TotalCount: uint32(len(cases))}), ctx.Err()
	}
	if cases := n.faults.Load().evidence; cases != nil {
		return connect.NewResponse(&zuvarov1.ListEvidenceResponse{Cases: cases, TotalCount: uint32(len(cases))}), nil
	}
	page := &zuvarov1.ListEvidenceResponse{TotalCount: fakeCaseCount}
	for index := range fakeCaseCount {
		page.Cases = append(page.Cases, &zuvarov1.EvidenceCase{Id: fmt.Sprintf("%064x", index), CommittedHeight: 1})
	}
	return connect.NewResponse(page), nil
}

// newClientWithChangingRule returns a client without an own node, whose other firms alternate between being and not being a quorum.
func newClientWithChangingRule(t *testing.T) (*fixture, *client.Client) {
	f := newFixture(t, longWindow)
	f.nodes[0].kill()
	c := f.newClient(0)
	go func() {
		for t.Context().Err() == nil {
			c.SetConvictedFirms(proofchain.GetFirmName(1), proofchain.GetFirmName(2))
			runtime.Gosched()
			c.SetConvictedFirms()
			for range 4 {
				runtime.Gosched()
			}
		}
	}()
	return f, c
}

func TestReferenceCheckSurvivesAChangeOfTheWitnessRule(t *testing.T) {
	slowtest.SkipIfShort(t)
	f, c := newClientWithChangingRule(t)
	for index := range 50 {
		f.requireStatus(client.StatusSettled, f.settle(c, newRow(0, fmt.Sprint("row-", index), 1))...)
	}
}

func TestEvidenceListIsWholeAcrossAChangeOfTheWitnessRule(t *testing.T) {
	_, c := newClientWithChangingRule(t)
	for range 50 {
		if cases, err := c.ListEvidence(t.Context()); err != nil || len(cases) != fakeCaseCount {
			t.Fatalf("got %d cases and error %v, expected %d", len(cases), err, fakeCaseCount)
		}
	}
}
