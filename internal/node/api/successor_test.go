package api

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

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
