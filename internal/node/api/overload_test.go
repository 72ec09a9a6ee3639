package api

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

type readCountingStore struct {
	history.Store
	readCount atomic.Int32
}

func (s *readCountingStore) ReadCommitted(height types.Height) (*store.Committed, error) {
	s.readCount.Add(1)
	return s.Store.ReadCommitted(height)
}

func TestResentBatchesReadEachBlockOnce(t *testing.T) {
	blocks := new(readCountingStore)
	node := startTestNode(t, func(node *testNode, dependencies *Dependencies) {
		blocks.Store = node.store
		dependencies.History = history.New(history.Config{Store: blocks, RequestConfirm: node.requestConfirm, CacheBytes: 1})
	})
	var batches []*types.Batch
	for index := range 6 {
		batches = append(batches, node.SignTransfers(0, 0, newTransfer(0, 1, 1, fmt.Sprint("row-", index))))
	}
	node.commitBatches(batches[0], batches[2], batches[4])
	node.commitBatches(batches[1], batches[3], batches[5])
	node.commitBatches()
	node.commitBatches()
	stream := node.openStream(newSubmitRequest(batches...))
	for _, result := range stream.receiveResults(len(batches)) {
		stream.expectStatuses(batches[result.BatchIndex], result, types.StatusSettled)
	}
	if blocks.readCount.Load() != 2 {
		t.Errorf("the store was read %d times, expected 2", blocks.readCount.Load())
	}
}

func TestSharedLookupRefusesOnlyTheBatchesWithUsedReferences(t *testing.T) {
	t.Parallel()
	const batchCount, usedPeriod = maxChunkBatches + 50, 102
	node := startTestNode(t)
	node.commitBatches(node.SignTransfers(0, 0, newTransfer(0, 1, 1, "used")))
	node.passReferenceWindow()
	batches := make([]*types.Batch, batchCount)
	for index := range batches {
		// Only firm 0 has used the reference.
		firm, reference := types.FirmID(index%2), fmt.Sprint("second-", index)
		if index%usedPeriod < 2 || index == batchCount-2 {
			reference = "used"
		}
		batches[index] = node.SignTransfers(firm, node.dependencies.History.GetHeight(),
			newTransfer(0, 1, 1, fmt.Sprint("first-", index)), newTransfer(0, 1, 1, reference))
	}
	expectedIndexes := []uint32{0, usedPeriod, 2 * usedPeriod, batchCount - 2}
	for index, result := range node.openStream(newSubmitRequest(batches...)).receiveResults(len(expectedIndexes)) {
		expectResultCode(t, result, codeReferenceUsed)
		if result.BatchIndex != expectedIndexes[index] || len(result.FirstOutcomes) != 1 || result.FirstOutcomes[0].RowIndex != 1 {
			t.Errorf("result = %v, expected row 1 of batch %d", result, expectedIndexes[index])
		}
	}
	node.takeAdmitted(batchCount - len(expectedIndexes))
}
