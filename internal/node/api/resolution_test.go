package api

import (
	"fmt"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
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

	node.commitPosts(ledger.MaxFirmEndedPosts, &action.PostGroup{Deadline: trade.Deadline, Rows: []action.GroupRow{{Amount: 1, Asset: chaintest.USD}}})
	node.passReferenceWindow()
	expectOutcomes()

	node.isCutOff.Store(true)
	_, err := node.getTransfer("waits")
	expectErrorCode(t, err, codeNodeBehind)
}

// commitPosts commits count posts of firm 0, with the references later-0 and following.
func (n *testNode) commitPosts(count int, post *action.PostGroup) {
	var batches []*types.Batch
	for index := range count {
		if batches = append(batches, n.signAction(0, fmt.Sprint("later-", index), post)); len(batches) == 512 || index == count-1 {
			n.commitBatches(batches...)
			batches = nil
		}
	}
}

func TestGroupsAreListedInPagesAndFoundByReference(t *testing.T) {
	node := startTestNode(t)
	node.commitPosts(700, &action.PostGroup{Deadline: trade.Deadline, Rows: slices.Repeat(trade.Rows, types.MaxGroupTransfers/len(trade.Rows))})
	node.commitBatches(node.signAction(1, "later-3", trade))
	listGroups := func(request *zuvarov1.ListGroupsRequest) *zuvarov1.ListGroupsResponse {
		return chaintest.Must(callMethod(zuvarov1connect.NewGovernanceServiceClient(node.httpClient, node.url).ListGroups, request, node.signFirmToken(1)))
	}
	first := listGroups(new(zuvarov1.ListGroupsRequest))
	second := listGroups(&zuvarov1.ListGroupsRequest{Cursor: first.NextCursor})
	if len(first.Groups) != 625 || len(second.Groups) != 76 || second.Groups[0].Reference != "later-625" || second.NextCursor != 0 {
		t.Errorf("pages have %d and %d groups, expected 625 and 76", len(first.Groups), len(second.Groups))
	}
	if groups := listGroups(&zuvarov1.ListGroupsRequest{Reference: "later-3"}).Groups; len(groups) != 2 {
		t.Errorf("groups of one reference are %v, expected one of each firm", groups)
	}
}
