package api

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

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

	repeat, valid := node.SignTransfers(0, height, paid), node.SignTransfers(0, height, otherPayment)
	stream := node.openStream(newSubmitRequest(repeat, valid))
	if result := stream.receiveResults(1)[0]; result.BatchIndex != 0 || result.Error.GetCode() != codeHistoryUnavailable || len(result.FirstOutcomes) != 1 {
		t.Errorf("result = %v, expected that the repeat is unavailable, with a position", result)
	}
	node.commitBatches(node.takeAdmitted(1)...)
	stream.expectStatuses(valid, stream.receiveResults(1)[0], types.StatusSettled)
}
