package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func TestRerunFinishesIfNodesServeOnlyOneBlockPerRequest(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	rows := newRows(0, "row-", 40)
	f.appendPaidRows(rows)
	// Each row has a block of its own. The error is that of an archive which has not answered in time.
	f.setFaults(nodeFaults{checkReceiptRequest: func(request *zuvarov1.GetReceiptsRequest) error {
		if len(request.GetPositions()) > 1 {
			return newCallError(zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND)
		}
		return nil
	}})
	f.requireStatus(client.StatusSettled, f.settleEach(f.openClient(f.newConfig(0), client.Options{Linger: time.Hour}), rows)...)
}

func TestPaymentInAnEpochsLastBlockIsProvenByItsSuccessor(t *testing.T) {
	f := newFixture(t, longWindow)
	var lastHeight types.Height
	f.update(func() {
		length := f.chain.Genesis.Parameters.EpochLength
		lastHeight, f.isStalled = length.GetLastHeight(length.GetEpoch(f.chain.GetHeight()+2)), true
		f.chain.AppendEmptyBlocks(lastHeight - 1)
	})
	c := f.newClient(0)
	results := f.submitEach(c, newRows(0, "row-", 1))
	f.waitUntil(func() (isPooled bool) {
		f.update(func() { isPooled = len(f.pool) > 0 })
		return isPooled
	})
	f.update(func() {
		f.isStalled = false
		f.commitBlock()
		block, next := f.chain.Blocks[lastHeight-1], f.chain.AppendBlock()
		block.Confirm, block.Successor, f.isStalled = types.Aggregate{}, &verify.Successor{Payload: next.Header.Payload, Commit: next.Commit}, true
	})
	f.flush(c)
	f.requireStatus("settled", results...)
	receipt, err := results[0].BuildReceiptFile()
	if verdict := f.checkOffline(receipt); err != nil || verdict.Result != verify.Valid || verdict.Block.SuccessorHeight != lastHeight+1 {
		t.Errorf("the receipt has the verdict %+v and the error %v", verdict, err)
	}
}

func TestUnreadableBlockFailsOnlyItsOwnRepeats(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f, rows := newFixture(t, longWindow), newRows(0, "row-", 5)
	f.appendPaidRows(rows)
	first := f.settleEach(f.newClient(0), rows)
	isUnreadable := func(position *zuvarov1.Position) bool {
		return types.Height(position.GetHeight()) == first[0].Height || types.Height(position.GetHeight()) == first[4].Height
	}
	f.setFaults(nodeFaults{checkReceiptRequest: func(request *zuvarov1.GetReceiptsRequest) error {
		if slices.ContainsFunc(request.GetPositions(), isUnreadable) {
			return newCallError(zuvarov1.ErrorCode_ERROR_CODE_HISTORY_UNAVAILABLE)
		}
		return nil
	}})
	results := f.settleEach(f.openClient(f.newConfig(0), client.Options{Linger: time.Hour, Timeout: 3 * time.Second}), rows)
	f.requireStatus(client.StatusSettled, results[1:4]...)
	f.requireStatus(client.StatusUnknown, results[0], results[4])
}
