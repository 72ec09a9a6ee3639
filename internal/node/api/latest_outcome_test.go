package api

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestFirstOutcomeOfARowIsTheEndOfItsPostedGroup(t *testing.T) {
	node := startTestNode(t)
	node.commitBatches(node.signAction(0, "TRADE-1", trade))
	node.commitBatches(node.signAction(1, "approval", &action.ApproveGroup{Group: trade.GetID(0, "TRADE-1")}))
	request := &zuvarov1.SubmitBatchRequest{Batch: node.SignTransfers(0, 2, newTransfer(0, 1, 5, "TRADE-1")).Bytes, TimeoutMs: 5000}
	response, err := callMethod(node.ledger.SubmitBatch, request, node.signFirmToken(0))
	node.check(err)
	if outcome := node.verifyOutcomeProof(response.Blocks, response.Result.FirstOutcomes[0].Proof); outcome.Status != types.StatusSettled {
		t.Errorf("the first outcome has the status %s, expected settled", outcome.Status)
	}
}
