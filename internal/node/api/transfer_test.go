package api

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/references"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestDenialOfAReferenceTakesTheSameStepsWhetherOrNotItIsUsed(t *testing.T) {
	var barrierCount atomic.Int64
	node := startTestNode(t, func(n *testNode, d *Dependencies) {
		d.WaitUntilCurrent = func(done func(types.Height)) func() {
			barrierCount.Add(1)
			return n.waitUntilCurrent(done)
		}
	})
	node.commitBatches(node.SignTransfers(0, 0, newTransfer(0, 1, 1, "used")))
	for _, reference := range []string{"used", "unused"} {
		barrierCount.Store(0)
		startTime := time.Now()
		_, err := callMethod(node.ledger.GetTransfer, &zuvarov1.GetTransferRequest{Firm: chaintest.GetFirmName(0), Reference: reference}, node.signFirmToken(2))
		expectErrorCode(t, err, codePermissionDenied)
		if duration := time.Since(startTime); duration < referenceDenialTime || barrierCount.Load() != 1 {
			t.Errorf("the denial of %q takes %v and %d read barriers, expected at least %v and 1", reference, duration, barrierCount.Load(), referenceDenialTime)
		}
	}
}

func TestIncompleteNodeRevealsNoUseOfAReference(t *testing.T) {
	node := startTestNode(t, func(_ *testNode, d *Dependencies) { d.PredecessorFiles = references.PredecessorFiles{0: {}} })
	node.commitBatches(node.SignTransfers(0, 0, newTransfer(0, 1, 1, "used")))
	for _, reference := range []string{"used", "unused"} {
		_, err := callMethod(node.ledger.GetTransfer, &zuvarov1.GetTransferRequest{Firm: chaintest.GetFirmName(0), Reference: reference}, node.signFirmToken(2))
		expectErrorCode(t, err, codeHistoryUnavailable)
	}
}
