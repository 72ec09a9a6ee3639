package api

import (
	"bytes"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// signLargeBatches returns 128 batches of firm 0 with a work of 3,000 each, which exceed a window and its queue.
func (n *testNode) signLargeBatches() (batches []*types.Batch) {
	for index := range 128 {
		batches = append(batches, n.SignTransfers(0, 0, slices.Repeat([]types.Transfer{newTransfer(0, 1, types.Amount(1+index), "r")}, 2992)...))
	}
	return batches
}

func TestExcessIsRefusedBeforeItsSignatureCheck(t *testing.T) {
	var verifiedCount atomic.Int64
	node := startTestNode(t, func(_ *testNode, d *Dependencies) {
		verifyBatches := d.VerifyBatches
		d.VerifyBatches = func(batches []*types.Batch) []int {
			verifiedCount.Add(int64(len(batches)))
			return verifyBatches(batches)
		}
	})
	batches := node.signLargeBatches()
	forged := newSubmitRequest(batches...)
	for index, encoded := range forged.Batches {
		forged.Batches[index] = slices.Clone(encoded)
		forged.Batches[index][len(encoded)-20] ^= 1
	}
	if first := node.receiveFirstMessage(forged); len(first.Results) != len(batches) || len(first.Windows) > 0 {
		t.Fatalf("forged batches got %d results and the windows %v, expected %d and none", len(first.Results), first.Windows, len(batches))
	}
	for _, callName := range []string{"first call", "replay"} {
		verifiedCount.Store(0)
		first := node.receiveFirstMessage(newSubmitRequest(batches...))
		for _, result := range first.Results {
			if expectResultCode(t, result, codeOverloaded); result.Error.RetryAfterMs == 0 || result.BatchIndex < 116 {
				t.Errorf("%s: result = %v, expected a retry delay, and one of the last 12 batches", callName, result)
			}
		}
		window := first.Windows[0]
		if len(first.Results) != 12 || verifiedCount.Load() != 116 || window.LimitWork != 174_000 || window.AdmittedWork != 174_000 || window.QueuedWork != 174_000 {
			t.Errorf("%s: %d refusals, %d signature checks and the window %v, expected 58 admitted and 58 queued batches, and no other check",
				callName, len(first.Results), verifiedCount.Load(), window)
		}
	}
	admitted := node.takeAdmitted(58)
	node.submitAndClose(node.SignTransfers(1, 0, newTransfer(1, 0, 1, "quiet")))
	if firm := node.takeAdmitted(1)[0].Signers[0].Firm; firm != 1 {
		t.Errorf("a batch of firm %d was admitted beyond the window, expected that of firm 1", firm)
	}
	node.commitBatches(admitted...)
	node.takeAdmitted(1)
}

func TestRerunsAreChargedToTheReadLane(t *testing.T) {
	node := startLimitedNode(t)
	batches := []*types.Batch{node.SignTransfers(0, 0, newTransfer(0, 1, 1, "paid")), node.SignTransfers(1, 0, newTransfer(1, 0, 1, "paid"))}
	node.commitBatches(batches...)
	node.passReferenceWindow()
	node.expectPayment(node.signFirmToken(1))
	if seconds := node.sumMetric("zuvaro_api_work_seconds_total", "read"); seconds > 0 {
		t.Errorf("a payment took %g s of the read lane, expected 0", seconds)
	}
	_, err := callMethod(node.ledger.CheckReferences, &zuvarov1.CheckReferencesRequest{Firm: "firm00", References: []string{"paid"}}, node.signFirmToken(0))
	node.check(err)
	_, err = callMethod(node.ledger.SubmitBatch, &zuvarov1.SubmitBatchRequest{Batch: batches[1].Bytes}, node.signFirmToken(1))
	node.check(err)
	for _, firm := range []string{"firm00", "firm01"} {
		node.waitUntil(firm+" has used the read lane", func() bool { return node.sumMetric("zuvaro_api_work_seconds_total", "read", firm) > 0 })
	}
}

func TestCheckedHashOfAReferenceCheckMakesAValidVersion2Batch(t *testing.T) {
	node := startTestNode(t)
	for _, expected := range []func() types.Hash{func() types.Hash { return node.ChainID }, func() types.Hash { return node.commitBatches().Block.Header.GetHash() }} {
		hash := expected()
		response, err := callMethod(node.ledger.CheckReferences, &zuvarov1.CheckReferencesRequest{Firm: "firm00"}, node.signFirmToken(0))
		if node.check(err); !bytes.Equal(response.CheckedHash, hash[:]) {
			t.Errorf("checked_hash at height %d = %x, expected %s", response.CoveredRange.LastHeight, response.CheckedHash, hash)
		}
	}
}

// logChannel receives each log line.
type logChannel chan string

func (c logChannel) Write(line []byte) (int, error) {
	c <- string(line)
	return len(line), nil
}

func TestHandlerPanicIsLoggedAsAnError(t *testing.T) {
	lines := make(logChannel, 1)
	node := startTestNode(t, func(_ *testNode, d *Dependencies) {
		d.Logger, d.GetValidatorName = slog.New(slog.NewTextHandler(lines, nil)), func() string { panic("broken invariant") }
	})
	if _, err := callMethod(node.chain.GetStatus, &zuvarov1.GetStatusRequest{}); err == nil || len(lines) == 0 {
		t.Fatalf("error = %v with %d log lines, expected a failure and 1", err, len(lines))
	}
	if line := <-lines; !strings.Contains(line, "level=ERROR") || !strings.Contains(line, "broken invariant") || !strings.Contains(line, "status.go") {
		t.Errorf("log line = %q, expected an error with the panic's value and stack", line)
	}
}
