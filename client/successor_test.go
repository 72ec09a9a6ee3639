package client_test

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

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
