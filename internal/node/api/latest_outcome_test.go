package api

import (
	"slices"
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

func TestLaterRowOfAPostedGroupIsARepeat(t *testing.T) {
	t.Run("approved", func(t *testing.T) { expectLaterRowRepeat(t, trade.Rows) })
	t.Run("settled at its post", func(t *testing.T) { expectLaterRowRepeat(t, trade.Rows[:1]) })
}

func expectLaterRowRepeat(t *testing.T, firstRows []action.GroupRow) {
	node, laterRow := startTestNode(t), newTransfer(0, 1, 6, "TRADE-1")
	post := &action.PostGroup{Deadline: trade.Deadline, Rows: append(slices.Clone(firstRows), action.GroupRow{
		Debit: laterRow.Debit, Credit: laterRow.Credit, Amount: laterRow.Amount, Asset: laterRow.Asset,
	})}
	node.commitBatches(node.signAction(0, "TRADE-1", post))
	node.commitBatches(node.signAction(1, "approval", &action.ApproveGroup{Group: post.GetID(0, "TRADE-1")}))
	for amount, isRepeat := range map[types.Amount]bool{6: true, 9: false} {
		request := &zuvarov1.SubmitBatchRequest{Batch: node.SignTransfers(0, 2, newTransfer(0, 1, amount, "TRADE-1")).Bytes, TimeoutMs: 5000}
		response, err := callMethod(node.ledger.SubmitBatch, request, node.signFirmToken(0))
		node.check(err)
		if row := response.Rows[0]; row.IsRepeat != isRepeat || (row.Status == "settled") != isRepeat {
			t.Errorf("amount %d: row = %v, expected is_repeat %t", amount, row, isRepeat)
		}
	}
}
