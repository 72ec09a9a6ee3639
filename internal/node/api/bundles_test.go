package api

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/credential"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/references"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// newCheckedRequest states a reference check for a batch of firm 3, which the node does not index, after a reference window.
func (n *testNode) newCheckedRequest() *zuvarov1.SubmitBatchRequest {
	n.passReferenceWindow()
	batch := n.SignTransfers(3, n.dependencies.History.GetHeight(), newTransfer(3, 1, 10, "a"))
	return &zuvarov1.SubmitBatchRequest{Batch: batch.Bytes, CheckedRule: types.ReferenceRule}
}

// signVersion2 returns a batch of firm 0 with checked height 0.
func (n *testNode) signVersion2(checkedHash types.Hash, nonce byte, reference string) *types.Batch {
	body := types.BatchBody{Kind: types.TransferBatch, CheckedHash: checkedHash, Transfers: []types.Transfer{newTransfer(0, 1, 10, reference)}}
	body.Nonce[0] = nonce
	return n.SignBody(body, chaintest.GetSigners(0)...)
}

// startSubmitBatch returns the channel of the only row of a call in the background. The row is nil if the call fails.
func (n *testNode) startSubmitBatch(batch *types.Batch) <-chan *zuvarov1.RowResult {
	rows := make(chan *zuvarov1.RowResult, 1)
	go func() {
		defer close(rows)
		if response, err := callMethod(n.ledger.SubmitBatch, &zuvarov1.SubmitBatchRequest{Batch: batch.Bytes}); err == nil {
			rows <- response.Rows[0]
		}
	}()
	return rows
}

func (n *testNode) commitBundles(bundles ...*types.Bundle) {
	context := n.dependencies.State.GetView().Context
	n.commitBlock(types.NewBlock(context, context.ParentTime+1000, 0, []*types.Slice{types.NewBundleSlice(bundles)}, nil, nil))
	n.confirmHeight(context.Height)
}

func expectSettledRow(t *testing.T, row *zuvarov1.RowResult, isRepeat bool) {
	t.Helper()
	if row.GetStatus() != "settled" || row.GetIsRepeat() != isRepeat {
		t.Errorf("row = %v, expected settled with is_repeat = %t", row, isRepeat)
	}
}

func TestBatchWithoutAttestationsIsNotAdmitted(t *testing.T) {
	for expectedCode, fetchErr := range map[zuvarov1.ErrorCode]error{codeReferenceUsed: nil, codeNodeBehind: references.ErrNoAgreement} {
		node := startTestNode(t, func(node *testNode, _ *Dependencies) {
			node.bundlerConfig.FetchAttestations = func(context.Context, types.FirmID, []*types.Batch) (references.Verdict, error) {
				return references.Verdict{RefusedIndexes: []int{0}}, fetchErr
			}
		})
		_, err := callMethod(node.ledger.SubmitBatch, node.newCheckedRequest())
		if expectErrorCode(t, err, expectedCode); node.getAdmittedCount() > 0 {
			t.Errorf("%v: the batch was admitted", expectedCode)
		}
	}
}

// The node is the validator of firm 0, so its signature of a bundle would count as an attestation.
func TestOwnValidatorWithoutAnIndexSignsNoBundleOnTheCallersWord(t *testing.T) {
	node := startTestNode(t, func(node *testNode, d *Dependencies) {
		d.Index = nil
		node.bundlerConfig.FetchAttestations = func(context.Context, types.FirmID, []*types.Batch) (references.Verdict, error) {
			return references.Verdict{}, references.ErrNoAgreement
		}
	})
	node.commitBatches(node.SignTransfers(0, 0, newTransfer(0, 1, 10, "paid")))
	node.passReferenceWindow()
	batch := node.SignTransfers(0, node.dependencies.History.GetHeight(), newTransfer(0, 1, 10, "paid"))
	_, err := callMethod(node.ledger.SubmitBatch, &zuvarov1.SubmitBatchRequest{Batch: batch.Bytes, CheckedRule: types.ReferenceRule})
	if expectErrorCode(t, err, codeNodeBehind); node.getAdmittedCount() > 0 {
		t.Error("the batch was admitted")
	}
}

func TestVersion1BatchIsTheFirstOnlyForTheCallWhoseBundleExecutes(t *testing.T) {
	node := startTestNode(t)
	batch := node.SignTransfers(0, 0, newTransfer(0, 1, 10, "own bundle"))
	firstRow := node.startSubmitBatch(batch)
	admitted := node.takeAdmitted(1)
	secondCall := node.openStream(newSubmitRequest(batch))
	secondCall.receiveResults(0)
	node.commitBatches(admitted...)
	expectSettledRow(t, <-firstRow, false)
	if result := secondCall.receiveResults(1)[0]; !result.GetOutcomes().GetIsRepeat() || node.getAdmittedCount() > 0 {
		t.Errorf("the second call got %v and admitted %d batches, expected a repeat and 0", result, node.getAdmittedCount())
	}

	row := node.startSubmitBatch(node.SignTransfers(0, 0, newTransfer(0, 1, 10, "other bundle")))
	admitted = node.takeAdmitted(1)
	node.commitBundles(node.SignBundle(1, admitted, 0), node.listBundles(admitted)[0])
	expectSettledRow(t, <-row, true)
}

func TestVersion2RowIsARepeatOnlyIfAnotherBatchExecutedIt(t *testing.T) {
	node := startTestNode(t)
	firstRow := node.startSubmitBatch(node.signVersion2(node.ChainID, 1, "a"))
	first := node.takeAdmitted(1)
	secondRow := node.startSubmitBatch(node.signVersion2(node.ChainID, 2, "a"))
	// A faulty node has obtained attestations of its own for the first batch.
	node.commitBundles(node.SignBundle(3, first, 1, 2), node.listBundles(node.takeAdmitted(1))[0])
	expectSettledRow(t, <-firstRow, false)
	expectSettledRow(t, <-secondRow, true)
}

func TestBatchOfAnotherBranchIsRefusedWithItsOwnCode(t *testing.T) {
	node := startTestNode(t)
	_, err := callMethod(node.ledger.SubmitBatch, &zuvarov1.SubmitBatchRequest{Batch: node.signVersion2(types.Hash{1}, 1, "a").Bytes})
	expectErrorCode(t, err, codeOtherBranch)
}

func TestBatchIsRefusedWithARetryDelayUntilTheUpgradeToProtocol4(t *testing.T) {
	node := startProtocolNode(t, types.Protocol3)
	node.commitBatches(node.signAction(0, "upgrade", node.NewProposal("upgrade", nil, &action.ScheduleStop{Height: 2, Upgrade: types.Protocol4Upgrade})))
	batch := node.SignTransfers(0, 1, newTransfer(0, 1, 10, "a"))
	_, err := callMethod(node.ledger.SubmitBatch, &zuvarov1.SubmitBatchRequest{Batch: batch.Bytes})
	if detail := expectErrorCode(t, err, codeNodeBehind); detail.RetryAfterMs == 0 || !strings.Contains(detail.Message, "protocol 4") {
		t.Errorf("error = %v, expected a retry delay and the protocol", detail)
	}
	node.commitBatches()
	row := node.startSubmitBatch(batch)
	node.commitBatches(node.takeAdmitted(1)...)
	expectSettledRow(t, <-row, false)
}

// receiveFirstMessage closes the call after its first message.
func (n *testNode) receiveFirstMessage(request *zuvarov1.SubmitBatchesRequest) *zuvarov1.SubmitBatchesResponse {
	ctx, closeCall := context.WithCancel(n.t.Context())
	defer closeCall()
	call := connect.NewRequest(request)
	call.Header().Set("Authorization", credential.FormatHeader(n.signAuditorToken()))
	stream, err := n.ledger.SubmitBatches(ctx, call)
	if n.check(err); !stream.Receive() {
		n.t.Fatalf("the stream ended without a message: %v", stream.Err())
	}
	return stream.Msg()
}

// submitAndClose returns after the node has taken over batches, and the call is closed.
func (n *testNode) submitAndClose(batches ...*types.Batch) {
	if first := n.receiveFirstMessage(newSubmitRequest(batches...)); len(first.Results) > 0 {
		n.t.Fatalf("first message = %v, expected no result", first)
	}
}

func TestClosingACallDoesNotEndTheAdmissionOfItsBatches(t *testing.T) {
	isAnswered := make(chan struct{})
	var requestCount atomic.Int32
	node := startTestNode(t, func(node *testNode, _ *Dependencies) {
		node.bundlerConfig.FetchAttestations = func(ctx context.Context, firm types.FirmID, batches []*types.Batch) (references.Verdict, error) {
			<-isAnswered
			requestCount.Add(1)
			if index := slices.IndexFunc(batches, func(batch *types.Batch) bool { return batch.GetRowReference(0) == "row-2" }); index >= 0 {
				return references.Verdict{RefusedIndexes: []int{index}}, nil
			}
			return node.attestAsOwnFirm(ctx, firm, batches)
		}
	})
	var batches []*types.Batch
	for index := range 5 {
		batches = append(batches, node.SignTransfers(1, 0, newTransfer(1, 0, 1, fmt.Sprint("row-", index))))
	}
	node.submitAndClose(batches...)
	close(isAnswered)
	var admittedReferences []string
	for _, batch := range node.takeAdmitted(4) {
		admittedReferences = append(admittedReferences, batch.GetRowReference(0))
	}
	if slices.Sort(admittedReferences); !slices.Equal(admittedReferences, []string{"row-0", "row-1", "row-3", "row-4"}) {
		t.Errorf("%v were admitted after %d requests, expected all but row-2, which the attester refuses", admittedReferences, requestCount.Load())
	}
}
