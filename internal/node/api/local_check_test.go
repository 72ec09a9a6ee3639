package api

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/references"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestLocalCheckAdmitsOnlyWhatTheNodesOwnIndexFindsUnused(t *testing.T) {
	t.Parallel()
	node := startTestNode(t, func(_ *testNode, d *Dependencies) {
		d.FetchReferenceUses = func(_ context.Context, _ types.FirmID, queries []types.ReferenceQuery, _ types.Height) ([]references.Use, error) {
			t.Error("the node asked its peers")
			return make([]references.Use, len(queries)), nil
		}
	})
	node.commitBatches(node.SignTransfers(0, 0, newTransfer(0, 1, 10, "paid")))
	node.passReferenceWindow()
	height := node.dependencies.History.GetHeight()
	request := newSubmitRequest(
		node.SignTransfers(0, height, newTransfer(0, 1, 10, "other"), newTransfer(0, 1, 10, "paid")),
		node.SignTransfers(3, height, newTransfer(3, 1, 10, "not indexed")),
		node.SignTransfers(0, height, newTransfer(0, 1, 10, "new")),
		node.SignTransfers(0, height+1, newTransfer(0, 1, 10, "early")),
	)
	request.RequiresLocalCheck = true
	response := node.receiveMessages(request)()
	var codes []zuvarov1.ErrorCode
	for _, result := range response.GetResults() {
		codes = append(codes, result.GetError().GetCode())
	}
	if !slices.Equal(codes, []zuvarov1.ErrorCode{codeReferenceUsed, codeNodeBehind}) || !slices.Equal(response.GetCheckedBatchIndexes(), []uint32{2}) {
		t.Errorf("the first message is %v, expected two refusals and batch 2 as checked", response)
	}
	if admitted := node.takeAdmitted(1); admitted[0].GetRowReference(0) != "new" {
		t.Errorf("the node admitted %q, expected new", admitted[0].GetRowReference(0))
	}
}

func TestOneResultCoversBatchesThatFollowEachOtherInTheRequestAndTheBlock(t *testing.T) {
	node := startTestNode(t)
	var batches []*types.Batch
	for index, reference := range []string{"a", "b", "c", "a", "d", "e", "f", "g"} {
		batches = append(batches, node.signVersion2(node.ChainID, byte(index), reference))
	}
	request := newSubmitRequest(batches...)
	request.AcceptsMergedResults = true
	receiveMessage := node.receiveMessages(request)
	receiveMessage()
	node.takeAdmitted(len(batches))
	node.commitBundles(node.SignBundle(0, slices.Concat(batches[:6], batches[7:], batches[6:7])))
	response, ranges := receiveMessage(), []string(nil)
	for _, result := range response.GetResults() {
		claim, first := result.GetOutcomes(), int(result.GetBatchIndex())
		var outcomes []types.Outcome
		for offset, batch := range batches[first:][:1+claim.GetFurtherBatchCount()] {
			outcome := batch.GetRowOutcome(0)
			outcome.Status, outcome.Salt = types.Status(claim.GetStatuses()[offset]), types.Salt(claim.GetSalts()[offset*len(outcome.Salt):])
			outcomes = append(outcomes, outcome)
		}
		node.verifyOutcomes(response.GetBlocks(), claim.GetFirstPosition(), outcomes, claim.GetProof())
		ranges = append(ranges, fmt.Sprintf("%d+%d", first, claim.GetFurtherBatchCount()))
	}
	// Batch 3 is a duplicate, and 6 and 7 have changed their order.
	if expected := []string{"0+2", "3+0", "4+1", "6+0", "7+0"}; !slices.Equal(ranges, expected) {
		t.Errorf("the results cover %v, expected %v", ranges, expected)
	}
}

func TestWatchedBatchIsNotAdmittedAndGetsItsResult(t *testing.T) {
	t.Parallel()
	node := startTestNode(t)
	batch := node.signVersion2(node.ChainID, 1, "watched")
	request := newSubmitRequest(batch)
	request.IsWatchOnly = true
	stream := node.openStream(request)
	stream.receiveResults(0)
	if usage := node.dependencies.Bundler.GetTotalUsage(); usage.AdmittedWork+usage.QueuedWork > 0 {
		t.Errorf("usage = %+v, expected no work", usage)
	}
	node.commitBundles(node.SignBundle(0, []*types.Batch{batch}))
	stream.expectStatuses(batch, stream.receiveResults(1)[0], types.StatusSettled)
}

// receiveMessages starts the call of request, and returns a function that waits for its next message.
func (n *testNode) receiveMessages(request *zuvarov1.SubmitBatchesRequest) func() *zuvarov1.SubmitBatchesResponse {
	stream := chaintest.Must(n.ledger.SubmitBatches(n.t.Context(), connect.NewRequest(request)))
	return func() *zuvarov1.SubmitBatchesResponse {
		if !stream.Receive() {
			n.t.Fatalf("the stream ended with %v", stream.Err())
		}
		return stream.Msg()
	}
}
