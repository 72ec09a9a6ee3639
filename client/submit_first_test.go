package client_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencefile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// newSubmitFirstClient returns a client of firm 0 that expects every reference to be unused, on a machine of any speed.
func (f *fixture) newSubmitFirstClient(options client.Options) *client.Client {
	c := f.openClient(f.newConfig(0), options)
	f.requireStatus(client.StatusSettled, f.settle(c, newRow(0, "first", 1))...)
	c.ExpectMisses(proofchain.GetFirmName(0))
	return c
}

func (f *fixture) countForeignSubmissions() int64 {
	return f.getSubmissionCount() - f.nodes[0].submissionCount.Load()
}

// includeWithheldBatches gives a block the batches that the own node refused, as a faulty one can at any time.
func (f *fixture) includeWithheldBatches() {
	f.update(func() {
		f.pool = append(f.pool, f.nodes[0].withheldBatches...)
		f.commitBlock()
	})
}

func TestRunningClientSubmitsToItsDistantOwnNodeWithoutACheck(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	f.setFaults(nodeFaults{roundTrip: 100 * time.Millisecond}, 0)
	c, rowCount := f.openClient(f.newConfig(0), client.Options{HedgeDelay: time.Minute}), 0
	countOtherRequests := func() int64 { return f.countForeignSubmissions() + int64(c.GetStatistics().ReferenceCheckCount) }
	f.waitUntil(func() bool { // The first row is checked.
		previousCount := countOtherRequests()
		rowCount++
		f.requireStatus(client.StatusSettled, f.settle(c, newRow(0, fmt.Sprint("row-", rowCount), 1))...)
		f.requireStatus(client.StatusSettled, f.settle(c, newRows(0, fmt.Sprint("group-", rowCount, "-"), 2)...)...)
		return countOtherRequests() == previousCount
	})
}

func TestHitReturnsTheFirstOutcomeAndTheOtherRowsOfItsBatchSettle(t *testing.T) {
	t.Parallel()
	f := newFixture(t, shortWindow)
	first := f.settle(f.newClient(0), newRow(0, "paid", 1))
	f.settle(f.newClient(0), newRow(0, "changed", 1))
	f.waitForBlocks(shortWindow)
	c := f.newSubmitFirstClient(client.Options{HedgeDelay: time.Minute})
	results := f.settleEach(c, []client.Transfer{newRow(0, "paid", 1), newRow(0, "new", 1), newRow(0, "changed", 2)})
	f.requireSamePositions(first, results[:1])
	f.requireStatus(client.StatusRefused, results[2])
	if f.requireStatus(client.StatusSettled, results[1]); results[1].IsRepeat || f.nodes[0].uncheckedBatchCount.Load() == 0 {
		t.Errorf("the new row has IsRepeat = %t after %d unchecked batches, expected false and at least 1", results[1].IsRepeat, f.nodes[0].uncheckedBatchCount.Load())
	}
}

// The other fake nodes attest anything, so a batch that reached one unchecked would pay again.
func TestUncheckedBatchReachesNoOtherFirm(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string]nodeFaults{
		"silent":     {checkDelay: 2 * time.Second},
		"index gap":  {firstIndexedHeight: 2},
		"overloaded": {checkError: zuvarov1.ErrorCode_ERROR_CODE_OVERLOADED},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, shortWindow)
			first := f.settle(f.newClient(0), newRow(0, "paid", 1))
			f.waitForBlocks(shortWindow)
			c := f.newSubmitFirstClient(client.Options{})
			f.setFaults(faults, 0)
			f.requireSamePositions(first, f.settle(c, newRow(0, "paid", 1)))
			if result := f.settle(c, newRow(0, "new", 1))[0]; result.Status != client.StatusSettled || result.IsRepeat {
				t.Errorf("the new row is %s with IsRepeat = %t, expected settled and false", result.Status, result.IsRepeat)
			}
		})
	}
}

func TestBatchFailsOverWithoutAnotherSignatureAndIsCheckedOnlyIfItsOwnNodeDidNot(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, omitsCheck := range []bool{false, true} {
		f := newFixture(t, longWindow)
		c := f.newSubmitFirstClient(client.Options{HedgeDelay: time.Second})
		f.setFaults(nodeFaults{dropsBatches: true, omitsCheckedIndexes: omitsCheck}, 0)
		before := c.GetStatistics()
		f.requireStatus(client.StatusSettled, f.settle(c, newRow(0, "withheld", 1))...)
		after := c.GetStatistics()
		// A stalled test machine can cause a check, and cannot prevent one.
		if after.SignatureCount != before.SignatureCount+1 || (omitsCheck && after.ReferenceCheckCount == before.ReferenceCheckCount) {
			t.Errorf("omitsCheck = %t: the statistics went from %+v to %+v", omitsCheck, before, after)
		}
	}
}

// An attester refuses neither a damaged reference nor one that only the client's file of a predecessor has.
func TestRowsThatOnlyTheClientRefusesAreNeverSigned(t *testing.T) {
	t.Parallel()
	f, earlier := newFixture(t, longWindow), newRow(0, "earlier", 1)
	c := f.newSubmitFirstClient(client.Options{})
	var builder referencefile.Builder
	builder.Add(earlier.Transfer.GetReferenceQuery(), referencefile.Use{Position: types.Position{Height: 1}, Status: types.StatusSettled})
	data := builder.Encode()
	c.SetEarlierReferences(earlier.Firm, chaintest.Must(referencefile.Decode(data, &types.GenesisFirm{UsedReferencesHash: crypto.HashBytes(data)})))
	signatureCount := c.GetStatistics().SignatureCount
	for _, test := range []struct {
		rows     []client.Transfer
		expected error
	}{
		{[]client.Transfer{newRow(0, "1.23E+17", 1)}, lookalike.ErrExponent},
		{[]client.Transfer{newRow(0, "plain", 1), newRow(0, "15-Mar", 1)}, lookalike.ErrDate},
		{[]client.Transfer{earlier}, client.ErrReferenceUsed},
	} {
		if result := f.settle(c, test.rows...)[0]; result.Status != client.StatusRefused || !errors.Is(result.Err, test.expected) {
			t.Errorf("%+v is %s with the error %v, expected a refusal with %v", test.rows, result.Status, result.Err, test.expected)
		}
	}
	if count := c.GetStatistics().SignatureCount - signatureCount; count > 0 {
		t.Errorf("%d batches were signed, expected none", count)
	}
}

// The fake chain fails a test in which a reference executes twice.
func TestRowWithTwoSignedBatchesPaysOnceAndIsNoRepeat(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	c := f.newSubmitFirstClient(client.Options{HedgeDelay: time.Minute})
	f.update(func() { f.isStalled = true })
	f.setFaults(nodeFaults{inventsUses: true}, 0)
	results := f.submitEach(c, []client.Transfer{newRow(0, "twice", 1)})
	f.waitUntil(func() (isSignedAgain bool) {
		f.update(func() { isSignedAgain = len(f.pool) > 0 })
		return isSignedAgain
	})
	f.update(func() { f.pool, f.isStalled = append(f.nodes[0].withheldBatches, f.pool...), false })
	f.flush(c)
	if f.requireStatus(client.StatusSettled, results...); results[0].IsRepeat {
		t.Error("the only submission of the row is a repeat")
	}
}

func TestRowIsRefusedOnlyAfterTheWindowsOfAllItsBatches(t *testing.T) {
	t.Parallel()
	f := newFixture(t, shortWindow)
	c := f.newSubmitFirstClient(client.Options{})
	f.setFaults(nodeFaults{inventsUses: true, refusal: &zuvarov1.Error{Code: zuvarov1.ErrorCode_ERROR_CODE_UNAUTHORIZED_SIGNER}})
	f.requireStatus(client.StatusRefused, f.settle(c, newRow(0, "refused", 1))...)
	useCount := f.getUseCount()
	if f.includeWithheldBatches(); f.getUseCount() != useCount {
		t.Error("a batch of the refused row has executed")
	}
}

func TestRerunSignsNothingOnceAReferenceWasFoundUsed(t *testing.T) {
	t.Parallel()
	f, rows := newFixture(t, longWindow), newRows(0, "paid-", 200)
	running := f.newClient(0)
	first := f.settleEach(running, rows)
	f.requireSamePositions(first[:1], f.settle(running, rows[0]))
	for _, c := range []*client.Client{running, f.newClient(0)} {
		signatureCount := c.GetStatistics().SignatureCount
		f.requireSamePositions(first[:100], f.settleEach(c, rows[:100]))
		f.requireSamePositions(first[100:], f.settleEach(c, rows[100:]))
		if count := c.GetStatistics().SignatureCount - signatureCount; count > 0 {
			t.Errorf("the rerun signed %d batches, expected none", count)
		}
	}
}

func TestOwnNodeThatCannotCheckIsNotTriedForEachBatch(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	config := f.newConfig(0)
	config.Endpoints[1].Firm = config.Endpoints[0].Firm
	c := f.openClient(config, client.Options{HedgeDelay: time.Minute})
	f.settle(c, newRow(0, "first", 1))
	c.ExpectMisses(proofchain.GetFirmName(0))
	preferred, rowCount := int(f.nodes[1].submissionCount.Load()), 0
	f.setFaults(nodeFaults{firstIndexedHeight: 2}, preferred)
	f.waitUntil(func() bool {
		previousCount := f.nodes[preferred].submissionCount.Load() + int64(c.GetStatistics().ReferenceCheckCount)
		rowCount++
		f.requireStatus(client.StatusSettled, f.settle(c, newRow(0, fmt.Sprint("row-", rowCount), 1))...)
		return f.nodes[preferred].submissionCount.Load()+int64(c.GetStatistics().ReferenceCheckCount) == previousCount
	})
}

func TestNearNodeReturnsTheReceiptsOfADistantOwnNodeAndGetsNoUncheckedBatch(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := newFixture(t, longWindow)
	f.setFaults(nodeFaults{roundTrip: time.Second / 2}, 0)
	c, rowCount := f.openClient(f.newConfig(0), client.Options{HedgeDelay: time.Minute}), 0
	settleRow := func() (isWatched bool) {
		rowCount++
		reference := fmt.Sprint("row-", rowCount)
		f.requireStatus(client.StatusSettled, f.settle(c, newRow(0, reference, 1))...)
		_, isWatched = f.watchedReferences.Load(reference)
		return isWatched
	}
	f.waitUntil(settleRow) // The first rows precede the measurement of the round trips.
	c.ExpectMisses(proofchain.GetFirmName(0))
	f.setFaults(nodeFaults{roundTrip: time.Second / 2, hidesReceipts: true}, 0)
	settleRow() // With this HedgeDelay, a resend would come after the timeout.
	f.setFaults(nodeFaults{roundTrip: time.Second / 2, omitsCheckedIndexes: true}, 0)
	if settleRow() {
		t.Error("another firm got a batch that the own node had not checked")
	}
}

func TestDamagedReferenceFileMakesRowsUnknown(t *testing.T) {
	t.Parallel()
	f, earlier := newFixture(t, longWindow), newRow(0, "earlier", 1)
	c := f.newSubmitFirstClient(client.Options{})
	var builder referencefile.Builder
	builder.Add(earlier.Transfer.GetReferenceQuery(), referencefile.Use{Position: types.Position{Height: 1}, Status: types.StatusSettled})
	data := builder.Encode()
	c.SetEarlierReferences(earlier.Firm, chaintest.Must(referencefile.Decode(data, &types.GenesisFirm{UsedReferencesHash: crypto.HashBytes(data)})))
	clear(data)
	if result := f.settle(c, earlier)[0]; result.Status != client.StatusUnknown || !errors.Is(result.Err, referencefile.ErrDamaged) {
		t.Errorf("the row is %s with the error %v, expected unknown with ErrDamaged", result.Status, result.Err)
	}
	if _, err := c.GetTransfer(t.Context(), earlier.Firm, "earlier"); !errors.Is(err, referencefile.ErrDamaged) {
		t.Errorf("the lookup returns %v, expected ErrDamaged", err)
	}
}
