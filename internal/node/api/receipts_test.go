package api

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestAnonymousCallerGetsEveryResultOfALargeRerun(t *testing.T) {
	const batchCount = 8
	node := startTestNode(t)
	signBatches := func(checkedHeight types.Height) (batches []*types.Batch) {
		for batchIndex := range batchCount {
			transfers := make([]types.Transfer, types.MaxBatchTransfers)
			for index := range transfers {
				transfers[index] = newTransfer(0, 1, 1, fmt.Sprintf("invoice-%014d-%014d", batchIndex, index))
			}
			batches = append(batches, node.SignTransfers(0, checkedHeight, transfers...))
		}
		return batches
	}
	node.commitBatches(signBatches(0)...)
	node.ledger = zuvarov1connect.NewLedgerServiceClient(node.httpClient, node.url, connect.WithProtoJSON())
	stream, resultCount := chaintest.Must(node.ledger.SubmitBatches(t.Context(), connect.NewRequest(newSubmitRequest(signBatches(1)...)))), 0
	defer stream.Close()
	for stream.Receive() {
		resultCount += len(stream.Msg().GetResults())
	}
	if resultCount != batchCount || stream.Err() != nil {
		t.Errorf("got %d results and the error %v, expected %d", resultCount, stream.Err(), batchCount)
	}
}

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
	result := node.commitBatches(batches...)
	blockBytes := int64(len(result.Block.Slices[0].Bytes))
	for node.dependencies.History.FindRecentBlock(1) != nil {
		node.commitBatches()
	}

	counter.decodedBytes.Store(0)
	for _, index := range []uint32{0, 300, batchCount*rowsPerBatch - 1} {
		request := &zuvarov1.GetReceiptsRequest{Positions: []*zuvarov1.Position{{Height: 1, Index: index}}}
		proof := chaintest.Must(callMethod(node.ledger.GetReceipts, request, node.signFirmToken(0))).Proofs[0]
		if !bytes.Equal(proof.Outcome, new(result.Results.GetOutcome(int(index))).AppendTo(nil)) ||
			!bytes.Equal(proof.Proof, concatenateHashes(result.Results.ProveRange(int(index), 1))) {
			t.Errorf("the receipt of index %d differs from that of the whole block", index)
		}
	}
	if decodedBytes := counter.decodedBytes.Load(); decodedBytes >= blockBytes {
		t.Errorf("the receipt of 1 of %d rows decodes %d of the block's %d bytes", batchCount*rowsPerBatch, decodedBytes, blockBytes)
	}
}

// blockingStore blocks the reads of every height above 1 from the time that isBlocking is set until unblock is closed.
type blockingStore struct {
	*store.Store
	isBlocking   atomic.Bool
	blockedCount atomic.Int64
	unblock      chan struct{}
}

func (s *blockingStore) ReadCommitted(height types.Height) (*store.Committed, error) {
	if height > 1 && s.isBlocking.Load() {
		s.blockedCount.Add(1)
		<-s.unblock
	}
	return s.Store.ReadCommitted(height)
}

func TestFirmThatOccupiesTheBlockLaneDelaysNoOtherFirm(t *testing.T) {
	const blockCount = 4
	blocking := blockingStore{unblock: make(chan struct{})}
	node := startLimitedNode(t, func(n *testNode, dependencies *Dependencies) {
		blocking.Store, dependencies.History = n.store, history.New(history.Config{Store: &blocking, RequestConfirm: n.requestConfirm})
	})
	for index := range blockCount {
		node.commitBatches(node.SignTransfers(0, types.Height(index), newTransfer(0, 1, 1, fmt.Sprint("row-", index))))
	}
	for node.dependencies.History.FindRecentBlock(blockCount) != nil {
		node.commitBatches()
	}
	fetchReceipt := func(firm types.FirmID, height uint64) {
		request := &zuvarov1.GetReceiptsRequest{Positions: []*zuvarov1.Position{{Height: height}}}
		if _, err := callMethod(node.ledger.GetReceipts, request, node.signFirmToken(firm)); err != nil {
			t.Errorf("the receipt of height %d for firm %d: %v", height, firm, err)
		}
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	defer close(blocking.unblock)
	blocking.isBlocking.Store(true)
	for height := uint64(2); height <= blockCount; height++ {
		calls.Go(func() { fetchReceipt(0, height) })
	}
	node.waitUntil("firm00 decodes a block", func() bool { return blocking.blockedCount.Load() > 0 })
	fetchReceipt(1, 1)
}

func TestLostConfirmCertificateStopsNeitherAResendNorTheFeed(t *testing.T) {
	var batch *types.Batch
	node := startTestNode(t, func(node *testNode, dependencies *Dependencies) {
		for range testEpochLength - 1 {
			node.commitBatches()
		}
		batch = node.SignTransfers(0, testEpochLength-1, newTransfer(0, 1, 1, "a"))
		node.commitUnconfirmed(batch)
		node.commitBatches()
		// The node restarts, and nobody answers its requests.
		dependencies.CatchUpTimeout, dependencies.History = time.Minute, history.New(history.Config{
			Store: node.store, Height: testEpochLength + 1, RequestConfirm: node.requestConfirm, ConfirmRetryInterval: time.Millisecond,
		})
	})
	stream := node.openStream(newSubmitRequest(batch))
	var results []*zuvarov1.BatchResult
	for message := range stream.messages {
		stream.blocks, results = append(stream.blocks, message.Blocks...), append(results, message.Results...)
	}
	if len(results) != 1 {
		t.Fatalf("the resend has the results %v and the error %v", results, stream.err)
	}
	stream.expectStatuses(batch, results[0], types.StatusSettled)

	page := chaintest.Must(callMethod(node.query.ReadFeed, &zuvarov1.ReadFeedRequest{Firm: chaintest.GetFirmName(1), IncludeProofs: true}, node.signFirmToken(1)))
	if len(page.Proofs) != 1 {
		t.Fatalf("the feed has %d proofs, expected 1", len(page.Proofs))
	}
	node.verifyOutcomeProof(page.Blocks, page.Proofs[0])
}
