package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

// slowWriter sends a response in 50 parts over its duration.
type slowWriter struct {
	http.ResponseWriter
	duration time.Duration
}

func (w slowWriter) Write(data []byte) (int, error) {
	const partCount = 50
	for part := range partCount {
		if _, err := w.ResponseWriter.Write(data[len(data)*part/partCount : len(data)*(part+1)/partCount]); err != nil {
			return 0, err
		}
		_ = http.NewResponseController(w.ResponseWriter).Flush()
		time.Sleep(w.duration / partCount)
	}
	return len(data), nil
}

// TestResponseThatIsStillArrivingIsNotRequestedAgain has the exact times. This test covers the path of a repeated row to that rule.
func TestReceiptThatIsStillArrivingIsNotRequestedAgain(t *testing.T) {
	const downloadHedgeDelay = 8 * time.Second
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := newFixture(t, longWindow)
	first := f.settle(f.newClient(0), newRow(0, "paid", 1))
	startTime := time.Now()
	var requestCount, earlyCount atomic.Int64
	f.setFaults(nodeFaults{receiptTransferTime: 4 * time.Second, checkReceiptRequest: func(*zuvarov1.GetReceiptsRequest) error {
		if requestCount.Add(1) > 1 && time.Since(startTime) < downloadHedgeDelay {
			earlyCount.Add(1)
		}
		return nil
	}})
	if f.requireSamePositions(first, f.settle(f.openClient(f.newConfig(0), client.Options{HedgeDelay: time.Second}), newRow(0, "paid", 1))); earlyCount.Load() > 0 {
		t.Errorf("the receipt was requested %d further times within %v, expected none", earlyCount.Load(), downloadHedgeDelay)
	}
}

func TestNodeThatTricklesItsResponseCannotHoldARead(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := newFixture(t, longWindow)
	first := f.settle(f.newClient(0), newRow(0, "paid", 1))
	c := f.openClient(f.newConfig(0), client.Options{Timeout: 20 * time.Second})
	var isAsked atomic.Bool
	f.setFaults(nodeFaults{receiptTransferTime: 25 * time.Second, checkReceiptRequest: func(*zuvarov1.GetReceiptsRequest) error {
		if !isAsked.Swap(true) {
			f.setFaults(nodeFaults{}) // Only the first response is slow.
		}
		return nil
	}})
	f.requireSamePositions(first, f.settle(c, newRow(0, "paid", 1)))
}

// The list changes with every block, and the faulty firm's node is asked beside the first honest one.
func TestSilentOrLateFirmCannotSeparateHonestAnswers(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, faults := range []nodeFaults{{withholdsAssets: true}, {roundTrip: 300 * time.Millisecond, frozenHeight: 1}} {
		f := newFixture(t, longWindow)
		f.nodes[0].kill()
		f.setFaults(nodeFaults{listsHeightAsAsset: true})
		faults.listsHeightAsAsset = true
		f.setFaults(faults, 1)
		f.waitForBlocks(2)
		if _, err := f.openClient(f.newConfig(0), client.Options{HedgeDelay: 500 * time.Millisecond, Timeout: 10 * time.Second}).ListAssets(t.Context()); err != nil {
			t.Errorf("beside a node with the faults %+v, the read fails: %v", faults, err)
		}
	}
}
