package api

import (
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func TestCompactReceiptsEqualTheSeparateOnesAndKeepTheirRights(t *testing.T) {
	node := startTestNode(t)
	node.commitBatches(node.signBatches(1, 100)[0])
	node.commitBatches(node.SignTransfers(0, 0, newTransfer(0, 1, 1, "own")), node.SignTransfers(2, 0, newTransfer(2, 3, 1, "other")))
	request := &zuvarov1.GetReceiptsRequest{Positions: []*zuvarov1.Position{{Height: 2}, {Height: 1, Index: 70}, {Height: 1, Index: 3}, {Height: 1, Index: 70}}}
	separate := chaintest.Must(callMethod(node.ledger.GetReceipts, request, node.signFirmToken(0)))
	request.IsCompact = true
	subsets := chaintest.Must(callMethod(node.ledger.GetReceipts, request, node.signFirmToken(0))).GetSubsets()
	for index, position := range request.GetPositions() {
		subset, outcomes := subsets[position.GetHeight()-1], []types.Outcome(nil)
		for _, encoded := range subset.GetOutcomes() {
			outcomes = append(outcomes, chaintest.Must(types.DecodeOutcome(encoded)))
		}
		confirmation := chaintest.Must(verify.DecodeConfirmation(subset.GetBlock().GetConfirmation()))
		verified := chaintest.Must(confirmation.VerifyScatteredOutcomes(outcomes, subset.GetIndexes(), subset.GetBlock().GetOutcomeCount(), chaintest.Must(verify.DecodeHashes(subset.GetProof()))))
		offset, expected := slices.Index(subset.GetIndexes(), position.GetIndex()), separate.GetProofs()[index]
		if !slices.Equal(subset.GetOutcomes()[offset], expected.GetOutcome()) || !slices.Equal(concatenateHashes(verified.GetProof(offset).Hashes), expected.GetProof()) {
			t.Errorf("the compact receipt at %v differs from the separate one", position)
		}
	}
	for index, expectedCode := range map[uint32]zuvarov1.ErrorCode{1: codePermissionDenied, 2: codeNotFound} {
		request.Positions = []*zuvarov1.Position{{Height: 2}, {Height: 2, Index: index}}
		_, err := callMethod(node.ledger.GetReceipts, request, node.signFirmToken(0))
		expectErrorCode(t, err, expectedCode)
	}
}
