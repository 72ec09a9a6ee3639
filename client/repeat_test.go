package client_test

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencefile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestPaidGroupIsUnknownWhileOneReceiptIsMissing(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := newFixture(t, longWindow)
	leg, cash := newRow(0, "leg", 1), newRow(1, "cash", 2)
	first := f.settle(f.newClient(0, 1), leg, cash)
	f.setFaults(nodeFaults{checkReceiptRequest: func(request *zuvarov1.GetReceiptsRequest) error {
		if request.GetPositions()[0].GetIndex() == first[1].Index {
			return newCallError(zuvarov1.ErrorCode_ERROR_CODE_OVERLOADED)
		}
		return nil
	}})
	f.requireStatus(client.StatusUnknown, f.settle(f.openClient(f.newConfig(0, 1), client.Options{Timeout: 2 * time.Second}), cash, leg)...)
}

func TestEachPaidRowOfARefusedGroupNamesItsOwnUse(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	c, leg := f.newClient(0, 1), newRow(0, "leg", 1)
	first := f.settle(c, leg, newRow(1, "cash", 2))
	results := f.settle(c, leg, newRow(1, "cash", 3))
	f.requireStatus(client.StatusRefused, results...)
	for index, result := range results {
		if conflict, _ := errors.AsType[*client.ConflictError](result.Err); conflict == nil || conflict.First.Index != first[index].Index {
			t.Errorf("row %d has the error %v, expected one with its use at index %d", index, result.Err, first[index].Index)
		}
	}
}

// appendPaidRows settles each of rows in a block of its own.
func (f *fixture) appendPaidRows(rows []client.Transfer) {
	f.update(func() {
		for _, row := range rows {
			outcome := proofchain.NewOutcome(row.Transfer.Reference, row.Transfer.Amount)
			f.chain.AppendBlock(outcome)
			f.uses[getReferenceKey(outcome)] = []types.Position{{Height: f.chain.GetHeight()}}
		}
	})
}

func TestRerunOverManyBlocksAsksForFewBlocksAtOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	rows := newRows(0, "row-", 100)
	f.appendPaidRows(rows)
	// Each row has a block of its own, and a request for many stands for one that outlasts its pass.
	f.setFaults(nodeFaults{checkReceiptRequest: func(request *zuvarov1.GetReceiptsRequest) error {
		if len(request.GetPositions()) > 64 {
			return newCallError(zuvarov1.ErrorCode_ERROR_CODE_OVERLOADED)
		}
		return nil
	}})
	f.requireStatus(client.StatusSettled, f.settleEach(f.openClient(f.newConfig(0), client.Options{Linger: time.Hour}), rows)...)
}

func TestRerunFinishesIfItsReceiptsTakeLongerThanTheTimeout(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const timeout, rowCount, requestLimit = 4 * time.Second, 6 * 16, 16
	f := newFixture(t, longWindow)
	rows := newRows(0, "row-", rowCount)
	f.appendPaidRows(rows)
	f.setFaults(nodeFaults{checkReceiptRequest: func(*zuvarov1.GetReceiptsRequest) error {
		time.Sleep(timeout / (rowCount/requestLimit - 1))
		return nil
	}})
	c := f.openClient(f.newConfig(0), client.Options{Timeout: timeout, HedgeDelay: time.Hour, Linger: time.Microsecond, MaxLinger: time.Microsecond})
	results := f.submitAsSeparateJobs(c, rows)
	f.flush(c)
	f.requireStatus(client.StatusSettled, slices.Concat(results...)...)
}

func TestRequestThatOthersOvertakeUntilItsTimeoutIsRepeated(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const timeout = 8 * time.Second
	f := newFixture(t, longWindow)
	rows := newRows(0, "row-", 2)
	f.appendPaidRows(rows)
	var firstRequestTime atomic.Pointer[time.Time]
	var delayedHeight atomic.Uint64
	f.setFaults(nodeFaults{checkReceiptRequest: func(request *zuvarov1.GetReceiptsRequest) error {
		firstRequestTime.CompareAndSwap(nil, new(time.Now()))
		height := request.GetPositions()[0].GetHeight()
		if delayedHeight.CompareAndSwap(0, height); height == delayedHeight.Load() {
			time.Sleep(time.Until(firstRequestTime.Load().Add(timeout)))
		}
		return nil
	}})
	c := f.openClient(f.newConfig(0), client.Options{Timeout: timeout, HedgeDelay: time.Hour, Linger: time.Microsecond, MaxLinger: time.Microsecond})
	first := f.submitEach(c, rows[:1])
	f.waitUntil(func() bool { return firstRequestTime.Load() != nil })
	time.Sleep(timeout * 3 / 4)
	second := f.submitEach(c, rows[1:])
	f.flush(c)
	f.requireStatus(client.StatusSettled, slices.Concat(first, second)...)
}

// submitAsSeparateJobs submits each row once the check of the one before has started.
func (f *fixture) submitAsSeparateJobs(c *client.Client, rows []client.Transfer) (results [][]client.Result) {
	for index := range rows {
		checkCount := c.GetStatistics().ReferenceCheckCount
		results = append(results, f.submitEach(c, rows[index:index+1]))
		f.waitUntil(func() bool { return c.GetStatistics().ReferenceCheckCount > checkCount })
	}
	return results
}

func TestBacklogOfRepeatsSharesTheReadsOfABlock(t *testing.T) {
	t.Parallel()
	const rowCount = 100
	f := newFixture(t, longWindow)
	rows := newRows(0, "row-", rowCount)
	first := f.settleEach(f.openClient(f.newConfig(0), client.Options{Linger: time.Hour}), rows)
	var requestCount atomic.Int64
	isSubmitted := make(chan struct{})
	f.setFaults(nodeFaults{checkReceiptRequest: func(*zuvarov1.GetReceiptsRequest) error {
		requestCount.Add(1)
		<-isSubmitted
		return nil
	}})
	c := f.openClient(f.newConfig(0), client.Options{HedgeDelay: time.Hour, Linger: time.Microsecond, MaxLinger: time.Microsecond})
	results := f.submitAsSeparateJobs(c, rows)
	close(isSubmitted)
	f.flush(c)
	if f.requireSamePositions(first, slices.Concat(results...)); requestCount.Load() > rowCount/2 {
		t.Errorf("%d repeats from one block took %d requests, expected at most %d", rowCount, requestCount.Load(), rowCount/2)
	}
}

func TestRowWithTooManyLookalikesIsSignedAgainOnceTheyHaveLeftTheWindow(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const window = 64
	f := newFixture(t, window)
	f.waitForBlocks(window / 4)
	var firstHeight types.Height
	f.update(func() {
		f.hasTooManyLookalikes = func(height types.Height) bool {
			if firstHeight == 0 {
				firstHeight = height
			}
			return height <= firstHeight+window
		}
	})
	// The checked height of the first batch lies well below its block.
	f.setFaults(nodeFaults{rewriteCheck: func(response *zuvarov1.CheckReferencesResponse) {
		if f.getSubmissionCount() == 0 {
			response.CoveredRange.LastHeight -= window / 8
		}
	}})
	c := f.newClient(0)
	if f.requireStatus(client.StatusSettled, f.settle(c, newRow(0, "a", 1))...); c.GetStatistics().SignatureCount != 2 {
		t.Errorf("the row was signed %d times, expected 2", c.GetStatistics().SignatureCount)
	}
}

func TestReceiptsOfOneOtherFirmProveAPaidGroup(t *testing.T) {
	t.Parallel()
	f, rows := newFixture(t, longWindow), newRows(0, "leg-", 3)
	first := f.settle(f.newClient(0), rows...)
	for _, node := range f.nodes[:3] {
		node.kill()
	}
	f.requireSamePositions(first, f.settle(f.newClient(0), rows...))
}

func TestRowThatSettledOnThisChainIsARepeatDespiteAnEarlierUse(t *testing.T) {
	t.Parallel()
	f, paid, unpaid := newFixture(t, longWindow), newRow(0, "paid", 1), newRow(0, "unpaid", 1)
	f.requireStatus(client.StatusSettled, f.settle(f.newClient(0), paid)...)
	var builder referencefile.Builder
	for _, row := range []client.Transfer{paid, unpaid} {
		builder.Add(row.Transfer.GetReferenceQuery(), referencefile.Use{Position: types.Position{Height: 1}, Status: types.StatusInsufficientFunds})
	}
	data, c := builder.Encode(), f.newClient(0)
	c.SetEarlierReferences(paid.Firm, chaintest.Must(referencefile.Decode(data, &types.GenesisFirm{UsedReferencesHash: crypto.HashBytes(data)})))

	repeat := f.settle(c, paid)[0]
	if f.requireStatus(client.StatusSettled, repeat); !repeat.IsRepeat {
		t.Error("the paid row is no repeat")
	}
	if result := f.settle(c, unpaid)[0]; result.Status != client.StatusRefused || !errors.Is(result.Err, client.ErrReferenceUsed) {
		t.Errorf("the unpaid row is %s with the error %v, expected a refusal with ErrReferenceUsed", result.Status, result.Err)
	}
	found, err := c.GetTransfer(t.Context(), paid.Firm, "paid")
	if err != nil || found.Status != client.StatusSettled {
		t.Errorf("the lookup of the paid row gives %q and the error %v, expected settled", found.Status, err)
	}
	if _, err := c.GetTransfer(t.Context(), paid.Firm, "unpaid"); !errors.Is(err, client.ErrReferenceUsed) {
		t.Errorf("the lookup of the unpaid row gives the error %v, expected ErrReferenceUsed", err)
	}
	err = f.settle(c, newRow(0, "paid", 2))[0].Err
	if conflict, isConflict := errors.AsType[*client.ConflictError](err); !isConflict || conflict.First.Status != client.StatusSettled || !strings.Contains(err.Error(), "earlier chain") {
		t.Errorf("error for another amount = %v, expected one with both uses", err)
	}
}
