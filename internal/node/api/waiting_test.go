package api

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// signWaitingRows signs rows of firm 0 that lack funds.
func (n *testNode) signWaitingRows(references ...string) *types.Batch {
	body := types.BatchBody{
		Kind: types.TransferBatch, CheckedHeight: n.dependencies.History.GetHeight(),
		Conditions: types.Conditions{Deadline: types.MaxExactInteger, WaitsForFunds: true},
	}
	for _, reference := range references {
		body.Transfers = append(body.Transfers, types.Transfer{Debit: 0, Credit: 1, Amount: types.MaxAmount, Asset: chaintest.USD, Reference: reference})
	}
	return n.SignBody(body, chaintest.GetSigners(0)...)
}

func TestWaitingRowsAreListedAndResolvedInPages(t *testing.T) {
	node := startTestNode(t)
	batch, token := node.signWaitingRows("a", "b", "c"), node.signFirmToken(0)
	node.commitBatches(batch)
	node.expectTransfer("a", "waiting", uint64(types.MaxAmount))
	first := chaintest.Must(callMethod(node.waiting.ListWaiting, &zuvarov1.ListWaitingRequest{Firm: "firm00", PageSize: 2}, token))
	second := chaintest.Must(callMethod(node.waiting.ListWaiting, &zuvarov1.ListWaitingRequest{Firm: "firm00", Cursor: first.NextCursor}, token))
	if len(first.Entries) != 2 || len(second.Entries) != 1 || second.Entries[0].Rows[0].Reference != "c" || second.NextCursor != nil {
		t.Fatalf("pages are %v and %v", first, second)
	}

	node.commitBatches(node.signAction(0, "x", &action.CancelWaiting{Reference: "a"}), node.signAction(0, "y", &action.CancelWaiting{Reference: "b"}))
	read := &zuvarov1.ReadResolutionsRequest{Firm: "firm00", Cursor: first.Entries[0].Position, PageSize: 1}
	for _, reference := range []string{"a", "b"} {
		page := chaintest.Must(callMethod(node.waiting.ReadResolutions, read, token))
		if transfers := page.Resolutions.Transfers; len(transfers) != 1 || transfers[0].Reference != reference || transfers[0].Status != "withdrawn" {
			t.Fatalf("page is %v, expected the withdrawal of %q", page, reference)
		}
		node.verifyOutcomeProof(page.Resolutions.Blocks, page.Resolutions.Proofs[0])
		read.Cursor = page.NextCursor
	}
	lookup := &zuvarov1.FindResolutionsRequest{Firm: "firm00", Outcomes: []*zuvarov1.InterimOutcome{
		{Reference: "a", Position: first.Entries[0].Position}, {Reference: "c", Position: second.Entries[0].Position},
	}}
	for range 2 { // The state answers first, and the index once the window has passed.
		if found := chaintest.Must(callMethod(node.waiting.FindResolutions, lookup, token)).Resolutions.Transfers; len(found) != 1 || found[0].Reference != "a" {
			t.Errorf("resolutions are %v, expected that of a", found)
		}
		rows := chaintest.Must(callMethod(node.ledger.SubmitBatch, &zuvarov1.SubmitBatchRequest{Batch: batch.Bytes, IncludeReceiptFiles: true})).Rows
		if node.checkProofFile(rows[0].ReceiptFile).Outcome.Status != types.StatusWithdrawn || rows[1].Status != "withdrawn" || rows[2].Status != "waiting" {
			t.Errorf("rows of the resent batch are %v", rows)
		}
		node.passReferenceWindow()
	}
}

func TestAnotherFirmLearnsNothingAboutWaitingRows(t *testing.T) {
	node := startTestNode(t)
	node.commitBatches(node.signWaitingRows("a"))
	position, token := chaintest.Must(node.getTransfer("a")).Transfer.Position, node.signFirmToken(1)
	node.commitBatches(node.signAction(0, "x", &action.CancelWaiting{Reference: "a"}))
	_, err := callMethod(node.waiting.ListWaiting, &zuvarov1.ListWaitingRequest{Firm: "firm00"}, token)
	expectErrorCode(t, err, codePermissionDenied)
	_, err = callMethod(node.waiting.ReadResolutions, &zuvarov1.ReadResolutionsRequest{Firm: "firm00", Cursor: position}, token)
	expectErrorCode(t, err, codePermissionDenied)
	lookup := &zuvarov1.FindResolutionsRequest{Firm: "firm01", Outcomes: []*zuvarov1.InterimOutcome{{Reference: "a", Position: position}}}
	if found := chaintest.Must(callMethod(node.waiting.FindResolutions, lookup, token)).Resolutions.Proofs; len(found) > 0 {
		t.Errorf("firm 1 got the resolutions %v of firm 0", found)
	}
}

func TestEachPosterOfATradeGetsAnOutcomeOfItsOwn(t *testing.T) {
	node := startTestNode(t)
	node.commitBatches(node.signAction(1, "trade", trade))
	node.commitBatches(node.signAction(0, "trade", trade))
	node.expectTransfer("trade", "matched", 0)
	read := &zuvarov1.ReadResolutionsRequest{Cursor: &zuvarov1.Position{Height: 1}}
	for firm, expected := range []string{"matched", "settled"} {
		read.Firm = node.dependencies.State.GetFirms()[firm].Name
		found := chaintest.Must(callMethod(node.waiting.ReadResolutions, read, node.signFirmToken(types.FirmID(firm)))).Resolutions.Transfers
		if len(found) != 1 || found[0].Status != expected || found[0].Firm != read.Firm {
			t.Errorf("resolutions of %s are %v, expected one with the status %s", read.Firm, found, expected)
		}
	}
}
