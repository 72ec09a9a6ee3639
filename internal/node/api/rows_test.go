package api

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestPaidRowNeverReadsAsARejectedDuplicate(t *testing.T) {
	node := startTestNode(t)
	for _, firm := range []types.FirmID{0, 3} { // The node does not index firm 3.
		height, transfer := node.dependencies.History.GetHeight(), newTransfer(types.AccountID(firm), 1, 10, "paid")
		second := node.SignTransfers(firm, height+1, transfer)
		node.commitBatches(node.SignTransfers(firm, height, transfer))
		node.commitBatches()
		node.commitBatches(second)
		// The first use leaves the reference window, and the second batch stays in it.
		for range testReferenceWindow - 2 {
			node.commitBatches()
		}
		response, err := callMethod(node.ledger.SubmitBatch, &zuvarov1.SubmitBatchRequest{Batch: second.Bytes, TimeoutMs: 5000})
		if firm == 3 {
			expectErrorCode(t, err, codeHistoryUnavailable)
		} else if node.check(err); !response.Rows[0].IsRepeat || response.Rows[0].Status != "settled" {
			t.Errorf("row = %v, expected a settled repeat", response.Rows[0])
		}
	}
}

func TestRowWithTooManyLookalikesIsNoDuplicate(t *testing.T) {
	node := startTestNode(t)
	var transfers []types.Transfer
	for number := range 65 {
		reference := []byte("abcdefg")
		for index := range reference {
			reference[index] -= byte(number >> index & 1 * ('a' - 'A'))
		}
		transfers = append(transfers, newTransfer(0, 1, types.Amount(1+number), string(reference)))
	}
	batch := node.SignTransfers(0, 0, transfers...)
	node.commitBatches(batch)
	response := chaintest.Must(callMethod(node.ledger.SubmitBatch, &zuvarov1.SubmitBatchRequest{Batch: batch.Bytes, TimeoutMs: 5000}))
	if first, last := response.Rows[0], response.Rows[64]; first.Status != "settled" || last.Status != statusTooManyLookalikes || last.Position != nil {
		t.Errorf("rows 0 and 64 are %v and %v, expected settled and %s", first, last, statusTooManyLookalikes)
	}
}

func TestPaidRowOfAGroupThatIsSentAloneIsARepeat(t *testing.T) {
	node := startTestNode(t)
	transfers := []types.Transfer{newTransfer(0, 1, 1, "cash"), newTransfer(1, 0, 2, "bond")}
	node.commitBatches(node.SignBody(types.BatchBody{Kind: types.GroupBatch, Transfers: transfers, RowSigners: []uint8{0, 1}}, chaintest.GetSigners(0, 1)...))
	response, err := callMethod(node.ledger.SubmitBatch, &zuvarov1.SubmitBatchRequest{Batch: node.SignTransfers(1, 1, transfers[1]).Bytes, TimeoutMs: 5000})
	if node.check(err); !response.Rows[0].IsRepeat || response.Rows[0].Status != "settled" {
		t.Errorf("row = %v, expected a settled repeat", response.Rows[0])
	}
}
