package api

import (
	"fmt"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// trade debits firms 0 and 1.
var trade = &action.PostGroup{Deadline: types.MaxExactInteger, Rows: []action.GroupRow{
	{Debit: 0, Credit: 1, Amount: 100, Asset: chaintest.USD}, {Debit: 9, Credit: 8, Amount: 900, Asset: chaintest.EUR},
}}

func (n *testNode) signAction(firm types.FirmID, reference string, value action.Action) *types.Batch {
	return n.SignAction(chaintest.GetSigners(firm)[0], n.dependencies.History.GetHeight(), reference, value)
}

func (n *testNode) getTransfer(reference string) (*zuvarov1.GetTransferResponse, error) {
	return callMethod(n.ledger.GetTransfer, &zuvarov1.GetTransferRequest{Firm: "firm00", Reference: reference, IncludeReceiptFile: true}, n.signFirmToken(0))
}

func (n *testNode) expectTransfer(reference, status string, amount uint64) {
	n.t.Helper()
	response, err := n.getTransfer(reference)
	n.check(err)
	if transfer := response.Transfer; transfer.Status != status || transfer.Amount != amount || transfer.Reference != reference {
		n.t.Errorf("transfer = %v, expected reference %q with status %s and amount %d", transfer, reference, status, amount)
	}
	n.verifyOutcomeProof([]*zuvarov1.ConfirmedBlock{response.Block}, response.Proof)
}

func TestReferenceOfAPostedGroupLeadsToItsRows(t *testing.T) {
	node := startTestNode(t)
	node.commitBatches(node.signAction(0, "settles", trade), node.signAction(0, "ends", trade), node.signAction(0, "waits", trade),
		node.signAction(0, "at once", &action.PostGroup{Deadline: trade.Deadline, Rows: trade.Rows[:1]}),
		node.signAction(0, "threshold", &action.SetApprovalThreshold{Amount: 500, Asset: chaintest.USD}))
	node.expectTransfer("settles", "pending", 0)
	node.expectTransfer("threshold", "applied", 0)
	if outcome := node.checkProofFile(chaintest.Must(node.getTransfer("settles")).ReceiptFile).Outcome; outcome.Status != types.StatusPending {
		t.Errorf("the receipt of a posted group has status %s, expected pending", outcome.Status)
	}
	node.commitBatches(node.signAction(1, "a", &action.ApproveGroup{Group: trade.GetID(0, "settles")}),
		node.signAction(1, "w", &action.WithdrawGroup{Group: trade.GetID(0, "ends")}))
	expectOutcomes := func() {
		t.Helper()
		node.expectTransfer("settles", "settled", 100)
		node.expectTransfer("at once", "settled", 100)
		node.expectTransfer("ends", "withdrawn", 100)
		node.expectTransfer("waits", "pending", 0)
	}
	expectOutcomes()

	node.evictEndedPost("ends")
	node.passReferenceWindow()
	expectOutcomes()

	node.isCutOff.Store(true)
	_, err := node.getTransfer("waits")
	expectErrorCode(t, err, codeNodeBehind)
}

func TestReferenceOfAnExpiredGroupLeadsToItsRows(t *testing.T) {
	node := startProtocolNode(t, types.Protocol3)
	node.commitBatches(node.signAction(0, "expires", &action.PostGroup{Deadline: node.Genesis.Time + 2000, Rows: trade.Rows}))
	node.expectTransfer("expires", "pending", 0)
	node.commitBatches()
	_, err := node.getTransfer("expires")
	expectErrorCode(t, err, codeNodeBehind)
	node.commitBatches()
	node.expectTransfer("expires", "expired", 100)

	evicting := make([]*types.Batch, ledger.MaxFirmGroups)
	for index := range evicting {
		evicting[index] = node.signAction(0, fmt.Sprint("later-", index), trade)
	}
	node.commitBatches(evicting...)
	node.passReferenceWindow()
	node.expectTransfer("expires", "expired", 100)
}

func TestLookupOfAGroupWhoseExpiryAStopPreventsIsNotRetried(t *testing.T) {
	node := startProtocolNode(t, types.Protocol3)
	node.dependencies.State.EnforceStops(nil)
	node.commitBatches(node.signAction(0, "expires", &action.PostGroup{Deadline: node.Genesis.Time + 2000, Rows: trade.Rows}))
	node.commitBatches(node.signAction(0, "stop", node.NewProposal("stop", nil, &action.ScheduleStop{Height: 3, Upgrade: "successor"})))
	_, err := node.getTransfer("expires")
	expectErrorCode(t, err, codeHistoryUnavailable)
}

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
