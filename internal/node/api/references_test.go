package api

import (
	"slices"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencefile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/references"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestLookupDoesNotDenyAReferenceOfThePredecessor(t *testing.T) {
	files, builder := references.PredecessorFiles{0: {}}, new(referencefile.Builder)
	node := startTestNode(t, func(_ *testNode, d *Dependencies) { d.PredecessorFiles = files })
	node.commitBatches()
	_, err := node.getTransfer("INV-1")
	expectErrorCode(t, err, codeHistoryUnavailable)

	builder.Add(types.ReferenceQuery{Reference: "INV-1"}, referencefile.Use{Position: types.Position{Height: 99}, Status: types.StatusSettled})
	data := builder.Encode()
	files[0].Store(new(chaintest.Must(referencefile.Decode(data, &types.GenesisFirm{UsedReferencesHash: crypto.HashBytes(data)}))))
	_, err = node.getTransfer("INV-1")
	if message := expectErrorCode(t, err, codeReferenceUsed).Message; !strings.Contains(message, "status settled") {
		t.Errorf("the message is %q, expected the status on the predecessor", message)
	}
	_, err = node.getTransfer("INV-2")
	expectErrorCode(t, err, codeNotFound)
}

func TestRowThatSettledOnThisChainIsARepeatDespiteThePredecessor(t *testing.T) {
	files, builder := references.PredecessorFiles{0: {}}, new(referencefile.Builder)
	node := startTestNode(t, func(_ *testNode, d *Dependencies) { d.PredecessorFiles = files })
	paid, unpaid := newTransfer(0, 1, 10, "INV-1"), newTransfer(0, 1, 10, "INV-2")
	node.commitBatches(node.SignTransfers(0, 0, paid))
	for _, transfer := range []types.Transfer{paid, unpaid} {
		builder.Add(transfer.GetReferenceQuery(), referencefile.Use{Position: types.Position{Height: 99}, Status: types.StatusInsufficientFunds})
	}
	data := builder.Encode()
	files[0].Store(new(chaintest.Must(referencefile.Decode(data, &types.GenesisFirm{UsedReferencesHash: crypto.HashBytes(data)}))))

	response, err := callMethod(node.ledger.SubmitBatch, &zuvarov1.SubmitBatchRequest{Batch: node.SignTransfers(0, 1, paid).Bytes})
	if node.check(err); response.Rows[0].Status != "settled" || !response.Rows[0].IsRepeat {
		t.Errorf("row = %v, expected a settled repeat", response.Rows[0])
	}
	_, err = callMethod(node.ledger.SubmitBatch, &zuvarov1.SubmitBatchRequest{Batch: node.SignTransfers(0, 1, unpaid, paid).Bytes})
	if message := expectErrorCode(t, err, codeReferenceUsed).Message; !strings.Contains(message, "1 on this chain") || node.getAdmittedCount() > 0 {
		t.Errorf("the message is %q with %d admitted batches, expected the use on this chain and no batch", message, node.getAdmittedCount())
	}
}

func TestUnreadableBlockLeavesOnlyItsProbableDuplicateUnknown(t *testing.T) {
	node := startTestNode(t)
	paid := newTransfer(0, 1, 5, "000123")
	node.commitBatches(node.SignTransfers(0, 0, paid))
	const height = 40 // The block has left the reference window and the memory.
	for range height - 1 {
		node.commitBatches()
	}
	node.store.SetArchive(historygen.SilentArchive(func() {}))
	node.check(node.store.Prune(2))

	otherPayment, firm, token := newTransfer(0, 1, 6, "123"), chaintest.GetFirmName(0), node.signFirmToken(0)
	request := &zuvarov1.CheckReferencesRequest{Firm: firm, References: []string{"123", "123"}, Terms: []uint64{otherPayment.GetTerms(), paid.GetTerms()}}
	response := chaintest.Must(callMethod(node.ledger.CheckReferences, request, token))
	if used := response.UsedReferences; len(used) != 1 || used[0].ReferenceIndex != 1 || !used[0].IsUnconfirmed || response.CoveredRange.FirstHeight != 1 {
		t.Errorf("response = %v, expected full coverage and one unconfirmed use", response)
	}
	_, err := callMethod(node.ledger.GetTransfer, &zuvarov1.GetTransferRequest{Firm: firm, Reference: paid.Reference}, token)
	expectErrorCode(t, err, codeHistoryUnavailable)

	// Every lookalike is a candidate for payee terms. TestUnconfirmedLookalikeDecidesNoPayeeTerms has what the SDK makes of that.
	byPayee := newRowWithFields(0, 1, 5, "", types.OptionalFields{CreditFirm: new(types.FirmID(1))})
	request = &zuvarov1.CheckReferencesRequest{Firm: firm, References: []string{paid.Reference, "123", "other"}, Terms: slices.Repeat([]uint64{byPayee.GetPayeeTerms()}, 3)}
	if used := chaintest.Must(callMethod(node.ledger.CheckReferences, request, token)).UsedReferences; len(used) != 2 || !used[0].IsUnconfirmed || !used[1].IsUnconfirmed {
		t.Errorf("the uses are %v, expected unconfirmed ones of the identical reference and of its lookalike", used)
	}

	repeat, valid := node.SignTransfers(0, height, paid), node.SignTransfers(0, height, otherPayment)
	stream := node.openStream(newSubmitRequest(repeat, valid))
	if result := stream.receiveResults(1)[0]; result.BatchIndex != 0 || result.Error.GetCode() != codeHistoryUnavailable || len(result.FirstOutcomes) != 1 {
		t.Errorf("result = %v, expected that the repeat is unavailable, with a position", result)
	}
	node.commitBatches(node.takeAdmitted(1)...)
	stream.expectStatuses(valid, stream.receiveResults(1)[0], types.StatusSettled)
}
