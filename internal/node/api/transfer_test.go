package api

import (
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/references"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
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

// interceptedArchive has the heights of a node as they were before its pruning. Each read first calls intercept.
type interceptedArchive struct {
	blocks    map[types.Height]*store.Committed
	commits   map[types.Height]*store.Commit
	confirms  map[types.Height]*types.Aggregate
	intercept func(isWholeBlock bool) error
}

func (a *interceptedArchive) ReadCommit(height types.Height) (*store.Commit, error) {
	return a.commits[height], a.intercept(false)
}

func (a *interceptedArchive) ReadCommitted(height types.Height) (*store.Committed, error) {
	return a.blocks[height], a.intercept(true)
}

func (a *interceptedArchive) ReadConfirm(height types.Height) (*types.Aggregate, error) {
	return a.confirms[height], a.intercept(false)
}

// startPrunedNode returns a lookup of a reference of firm 0, which has paid firm 1 as "pruned" in the archive and as "stored" after it.
func startPrunedNode(t *testing.T, intercept func(isWholeBlock bool) error) func(reader types.FirmID, reference string) error {
	node := startTestNode(t, func(n *testNode, dependencies *Dependencies) {
		dependencies.History = history.New(history.Config{Store: n.store.GetFullHistory(), RequestConfirm: n.requestConfirm})
	})
	node.commitBatches(node.SignTransfers(0, 0, newTransfer(0, 1, 1, "pruned")))
	for range 40 { // The first block leaves the recent ones.
		node.commitBatches()
	}
	node.commitBatches(node.signRows(0, newTransfer(0, 1, 2, "stored")))
	node.check(node.dependencies.Index.WaitUntilCovered(t.Context(), 42))
	archive := &interceptedArchive{map[types.Height]*store.Committed{}, map[types.Height]*store.Commit{}, map[types.Height]*types.Aggregate{}, intercept}
	for height := types.Height(1); height <= 2; height++ {
		archive.blocks[height], archive.commits[height] = chaintest.Must(node.store.ReadCommitted(height)), chaintest.Must(node.store.ReadCommit(height))
		archive.confirms[height] = chaintest.Must(node.store.ReadConfirm(height))
	}
	node.store.SetArchive(archive)
	node.check(node.store.Prune(2))
	return func(reader types.FirmID, reference string) error {
		_, err := callMethod(node.ledger.GetTransfer, &zuvarov1.GetTransferRequest{Firm: chaintest.GetFirmName(0), Reference: reference}, node.signFirmToken(reader))
		return err
	}
}

func TestSlowArchiveDelaysEveryDenial(t *testing.T) {
	const readTime = 100 * time.Millisecond
	lookUpReference := startPrunedNode(t, func(bool) error { time.Sleep(readTime); return nil })
	for _, reference := range []string{"pruned", "stored", "unused"} {
		startTime := time.Now()
		expectErrorCode(t, lookUpReference(2, reference), codePermissionDenied)
		if duration, expected := time.Since(startTime), referenceDenialTime+(1+maxLookupReadCount)*readTime; duration < expected {
			t.Errorf("the denial of %q takes %v, expected at least %v", reference, duration, expected)
		}
	}
	if err := lookUpReference(1, "pruned"); err != nil {
		t.Errorf("the payee gets %v, expected its payment", err)
	}
}

func TestFailingArchiveRevealsNoUseOfAReference(t *testing.T) {
	lookUpReference := startPrunedNode(t, func(bool) error { return io.ErrUnexpectedEOF })
	messages := map[string]bool{}
	for _, reference := range []string{"pruned", "stored", "unused"} {
		messages[expectErrorCode(t, lookUpReference(2, reference), codeNodeBehind).Message] = true
	}
	if err := lookUpReference(1, "stored"); err != nil || len(messages) != 1 {
		t.Errorf("the payee gets %v, and another firm %v; expected the payment and one message", err, messages)
	}
}

func TestUnreadableBlockRevealsNoUseOfAReference(t *testing.T) {
	lookUpReference := startPrunedNode(t, func(isWholeBlock bool) error {
		if isWholeBlock {
			return io.ErrUnexpectedEOF
		}
		return nil
	})
	var violation error
	if used, unused := connect.CodeOf(lookUpReference(2, "pruned")), connect.CodeOf(lookUpReference(2, "unused")); used != unused {
		violation = fmt.Errorf("a used reference gets %v, and an unused one %v", used, unused)
	}
	knownissue.ExpectFailure(t, "unreadable-block-reveals-reference", violation)
}
