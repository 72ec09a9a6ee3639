package client_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func TestRowsShareSignaturesAndGetReceiptsAcrossEpochs(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	f.waitForBlocks(35)
	c := f.openClient(f.newConfig(0, 1), client.Options{MaxBatch: 50, Linger: time.Hour})
	rows := append(newRows(0, "row-", 120), newRows(1, "row-", 30)...)
	results := f.settleEach(c, rows)
	f.requireStatus(client.StatusSettled, results...)
	if statistics := c.GetStatistics(); statistics.SignatureCount != 4 || statistics.SignedRowCount != 150 {
		t.Errorf("statistics are %+v, expected 4 signatures over 150 rows", statistics)
	}
	for _, index := range []int{0, 77, 149} {
		data, err := results[index].BuildReceiptFile()
		verdict := f.checkOffline(data)
		if err != nil || verdict.Result != verify.Valid || verdict.Outcome.Transfer != rows[index].Transfer ||
			verdict.Height != results[index].Height || verdict.Outcome.Index != results[index].Index || strings.Count(string(data), "row-") != 1 {
			t.Errorf("receipt of row %d: %+v, error %v", index, verdict, err)
		}
	}
}

func TestEachBlockIsVerifiedOnce(t *testing.T) {
	f := newFixture(t, longWindow)
	c := f.openClient(f.newConfig(0), client.Options{MaxBatch: 1})
	f.requireStatus(client.StatusSettled, f.settleEach(c, newRows(0, "row-", 1500))...)
	// A height costs at most one check of its confirmation, and one of its commit from a probe.
	if statistics := c.GetStatistics(); statistics.SignatureCount != 1500 || statistics.VerifiedBlockCount > 2*uint64(f.getHeight()) {
		t.Errorf("statistics are %+v at height %d", statistics, f.getHeight())
	}
}

func TestGroupOfSeveralFirmsSettlesAtConsecutiveIndexes(t *testing.T) {
	f := newFixture(t, longWindow)
	results := f.settle(f.newClient(0, 1), newRow(1, "a", 1), newRow(0, "a", 2), newRow(1, "b", 3))
	f.requireStatus(client.StatusSettled, results...)
	for index, result := range results {
		if outcome := result.GetOutcome(); result.Index != results[0].Index+uint32(index) || outcome.GroupSize != 3 || outcome.Transfer.Amount != types.Amount(index+1) {
			t.Errorf("row %d has index %d and outcome %+v", index, result.Index, outcome)
		}
	}
}

func TestActionSettlesOnce(t *testing.T) {
	f := newFixture(t, longWindow)
	c := f.newClient(0)
	action := client.Action{Reference: "vote-1", Payload: []byte("yes"), Signers: f.newConfig(0, 2).Keys}
	first, firstErr := c.SubmitAction(t.Context(), action)
	repeat, repeatErr := c.SubmitAction(t.Context(), action)
	action.Payload = []byte("no")
	other, otherErr := c.SubmitAction(t.Context(), action)
	if err := errors.Join(firstErr, repeatErr, otherErr); err != nil {
		t.Fatal(err)
	}
	f.requireStatus(client.StatusSettled, first, repeat)
	if conflict, _ := errors.AsType[*client.ConflictError](other.Err); first.IsRepeat || !repeat.IsRepeat || conflict == nil || conflict.Field != "action" {
		t.Errorf("results are %+v, %+v and %+v", first, repeat, other)
	}
}

func TestInvalidRowsAreRefusedBeforeAnyRequest(t *testing.T) {
	f := newFixture(t, longWindow)
	c := f.newClient(0)
	for expected, rows := range map[string][]client.Transfer{
		"has 0 rows":              nil,
		"has 17 rows":             newRows(0, "row-", 17),
		"no key for firm":         {newRow(1, "a", 1)},
		"amount is 0":             {newRow(0, "a", 0)},
		"row 2 of the group":      {newRow(0, "a", 1), newRow(0, "", 1)},
		"same firm and reference": {newRow(0, "a", 1), newRow(0, "a", 2)},
	} {
		if _, err := c.Settle(t.Context(), rows...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
	if _, err := c.SubmitAction(t.Context(), client.Action{Reference: "a"}); !errors.Is(err, types.ErrMalformed) || c.GetStatistics() != (client.Statistics{}) {
		t.Errorf("error of an action without signers is %v; statistics are %+v", err, c.GetStatistics())
	}
}

func TestSubmitBlocksAtMaxPendingAndCloseAnswersEveryRow(t *testing.T) {
	f := newFixture(t, longWindow)
	f.update(func() { f.isStalled = true })
	c := f.openClient(f.newConfig(0), client.Options{MaxPending: 16})
	results := f.submitEach(c, newRows(0, "row-", 16))
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if err := c.Submit(ctx, newRows(0, "extra-", 1), func([]client.Result) { t.Error("a refused row got a result") }); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("error beyond MaxPending is %v", err)
	}
	if err := c.Close(); err != nil {
		t.Fatal(err)
	}
	f.requireStatus(client.StatusUnknown, results...)
	if _, err := c.Settle(t.Context(), newRow(0, "late", 1)); !errors.Is(err, client.ErrClosed) || !errors.Is(results[0].Err, client.ErrClosed) {
		t.Errorf("errors after Close are %v and %v", err, results[0].Err)
	}
	if _, err := results[0].BuildReceiptFile(); !errors.Is(err, client.ErrNoReceipt) {
		t.Errorf("error of a receipt without a position is %v", err)
	}
}

func TestKeyOfAnotherFirmFailsWithoutSigning(t *testing.T) {
	f := newFixture(t, longWindow)
	config := f.newConfig(0)
	config.Keys[0].PrivateKey = proofchain.GetFirmKey(1)
	results := f.settle(f.openClient(config, client.Options{}), newRow(0, "a", 1))
	f.requireStatus(client.StatusUnknown, results...)
	if errors.Is(results[0].Err, client.ErrTimeout) || !strings.Contains(results[0].Err.Error(), "permission_denied") || f.getSubmissionCount() > 0 {
		t.Errorf("error is %v after %d submissions", results[0].Err, f.getSubmissionCount())
	}
}

func TestReadIsNeverOlderThanAReceipt(t *testing.T) {
	f := newFixture(t, longWindow)
	f.setFaults(nodeFaults{frozenHeight: 1}, 0)
	config := f.newConfig(0)
	config.Endpoints[1].Firm = config.Endpoints[0].Firm // A fakeNode has no account proofs, which only an own node may omit.
	c := f.openClient(config, client.Options{})
	result := f.settle(c, newRow(0, "a", 1))[0]
	if account, err := f.newClient(0).GetAccount(t.Context(), 2); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("missing account is %+v, error %v", account, err)
	}
	if account, err := c.GetAccount(t.Context(), 1); err != nil || account.Height < result.Height || account.Asset != proofchain.USD {
		t.Errorf("account is %+v after a receipt of height %d, error %v", account, result.Height, err)
	}
}
