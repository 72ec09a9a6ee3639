package api

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// byteCountingStore counts the bytes of the slices that ReadCommitted has decoded.
type byteCountingStore struct {
	*store.Store
	decodedBytes atomic.Int64
}

func (s *byteCountingStore) ReadCommitted(height types.Height) (*store.Committed, error) {
	committed, err := s.Store.ReadCommitted(height)
	if err == nil {
		for _, slice := range committed.Block.Slices {
			s.decodedBytes.Add(int64(len(slice.Bytes)))
		}
	}
	return committed, err
}

func TestReceiptOfAnOldRowDecodesOnlyAPartOfItsBlock(t *testing.T) {
	const batchCount, rowsPerBatch = 20, 50
	var counter byteCountingStore
	node := startTestNode(t, func(n *testNode, dependencies *Dependencies) {
		counter.Store, dependencies.History = n.store, history.New(history.Config{Store: &counter, RequestConfirm: n.requestConfirm})
	})
	batches := make([]*types.Batch, batchCount)
	for batchIndex := range batches {
		transfers := make([]types.Transfer, rowsPerBatch)
		for rowIndex := range transfers {
			transfers[rowIndex] = newTransfer(0, 1, 1, fmt.Sprintf("row-%d-%d", batchIndex, rowIndex))
		}
		batches[batchIndex] = node.SignTransfers(0, 0, transfers...)
	}
	blockBytes := int64(len(node.commitBatches(batches...).Block.Slices[0].Bytes))
	for node.dependencies.History.FindRecentBlock(1) != nil {
		node.commitBatches()
	}

	counter.decodedBytes.Store(0)
	chaintest.Must(callMethod(node.ledger.GetReceipts, &zuvarov1.GetReceiptsRequest{Positions: []*zuvarov1.Position{{Height: 1}}}, node.signFirmToken(0)))
	var violation error
	if decodedBytes := counter.decodedBytes.Load(); decodedBytes >= blockBytes {
		violation = fmt.Errorf("the receipt of 1 of %d rows decodes %d of the block's %d bytes", batchCount*rowsPerBatch, decodedBytes, blockBytes)
	}
	knownissue.ExpectFailure(t, "old-receipt-decodes-whole-block", violation)
}
