package api

import (
	"context"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/references"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// startNodeWithPeers returns a node on which firm 3, which it does not index, used "paid" at height 1, before the
// reference window. Each lookup of its peers receives from answers, and reports that use for every query.
func startNodeWithPeers(t *testing.T) (node *testNode, answers chan references.Use, height types.Height) {
	answers = make(chan references.Use, 1)
	node = startTestNode(t, func(_ *testNode, d *Dependencies) {
		d.FetchReferenceUses = func(ctx context.Context, _ types.FirmID, queries []types.ReferenceQuery, _ types.Height) ([]references.Use, error) {
			select {
			case use := <-answers:
				return slices.Repeat([]references.Use{use}, len(queries)), nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
	})
	node.commitBatches(node.SignTransfers(3, 0, newTransfer(3, 1, 10, "paid")))
	node.passReferenceWindow()
	return node, answers, node.dependencies.History.GetHeight()
}

func TestNodeWithoutTheIndexReturnsTheFirstOutcomeThatPeersName(t *testing.T) {
	node, answers, height := startNodeWithPeers(t)
	request := &zuvarov1.SubmitBatchRequest{Batch: node.SignTransfers(3, height, newTransfer(3, 1, 10, "paid")).Bytes, TimeoutMs: 5000}
	answers <- references.Use{Position: types.Position{Height: 1}}
	response, err := callMethod(node.ledger.SubmitBatch, request)
	if node.check(err); !response.Rows[0].IsRepeat || response.Rows[0].Status != "settled" || response.Rows[0].Position.GetHeight() != 1 {
		t.Errorf("row = %v, expected a repeat of the transfer at height 1", response.Rows[0])
	}
	// A row that cannot be compared with its first outcome must not read as a rejected duplicate.
	for _, use := range []references.Use{{IsOnPredecessor: true}, {Position: types.Position{Height: 1, Index: 9}}} {
		answers <- use
		_, err = callMethod(node.ledger.SubmitBatch, request)
		expectErrorCode(t, err, codeReferenceUsed)
	}
	if count := node.getAdmittedCount(); count != 0 {
		t.Errorf("%d batches with a used reference were admitted", count)
	}
}

func TestBatchWaitsForPeersAndDelaysNoOther(t *testing.T) {
	node, answers, height := startNodeWithPeers(t)
	group := node.SignBody(types.BatchBody{
		Kind: types.GroupBatch, CheckedHeight: height, Transfers: []types.Transfer{newTransfer(0, 3, 1, "g"), newTransfer(3, 0, 1, "g")}, RowSigners: []uint8{0, 1},
	}, chaintest.GetSigners(0, 3)...)
	indexed := node.SignTransfers(0, height, newTransfer(0, 1, 1, "new"))
	stream := node.openStream(newSubmitRequest(group, indexed))
	stream.receiveResults(0)
	node.commitBatches(node.takeAdmitted(1)...)
	stream.expectStatuses(indexed, stream.receiveResults(1)[0], types.StatusSettled)
	if count := node.getAdmittedCount(); count != 0 {
		t.Fatalf("%d batches were admitted before the peers answered", count)
	}
	answers <- references.Use{}
	node.commitBatches(node.takeAdmitted(1)...)
	stream.expectStatuses(group, stream.receiveResults(1)[0], types.StatusSettled, types.StatusSettled)
}

func TestWithoutAnyIndexOnlyCheckedReferencesAreAdmitted(t *testing.T) {
	for name, testCase := range map[string]struct {
		firm      types.FirmID
		configure func(*testNode, *Dependencies)
	}{
		"firm is not indexed":       {3, func(*testNode, *Dependencies) {}},
		"reference file is missing": {0, func(_ *testNode, d *Dependencies) { d.PredecessorFiles = references.PredecessorFiles{0: {}} }},
	} {
		t.Run(name, func(t *testing.T) {
			node := startTestNode(t, testCase.configure)
			node.passReferenceWindow()
			batch := node.SignTransfers(testCase.firm, testReferenceWindow, newTransfer(types.AccountID(testCase.firm), 1, 1, "a"))
			// A statement that names no rule may rest on a check of identical references only.
			request := &zuvarov1.SubmitBatchRequest{Batch: batch.Bytes, TimeoutMs: 5000, ReferencesChecked: true}
			_, err := callMethod(node.ledger.SubmitBatch, request)
			if detail := expectErrorCode(t, err, codeNodeBehind); detail.RetryAfterMs == 0 || node.getAdmittedCount() != 0 {
				t.Fatalf("error = %v with %d admitted batches, expected a retry delay and none", detail, node.getAdmittedCount())
			}
			request.CheckedRule = types.ReferenceRule
			go func() { node.commitBatches(node.takeAdmitted(1)...) }()
			if response, err := callMethod(node.ledger.SubmitBatch, request); err != nil || response.Rows[0].Status != "settled" {
				t.Errorf("response = %v with error %v, expected a settled row", response, err)
			}
		})
	}
}

func TestUnusedReferenceWithAnExponentIsRefused(t *testing.T) {
	node, answers, height := startNodeWithPeers(t)
	answers <- references.Use{}
	batch := node.SignTransfers(3, height, newTransfer(3, 1, 10, "1.23457E+17"))
	_, err := callMethod(node.ledger.SubmitBatch, &zuvarov1.SubmitBatchRequest{Batch: batch.Bytes, TimeoutMs: 5000})
	if expectErrorCode(t, err, codeReferenceDamaged); node.getAdmittedCount() != 0 {
		t.Error("the batch was admitted")
	}
}
