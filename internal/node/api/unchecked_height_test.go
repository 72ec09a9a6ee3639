package api

import (
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A faulty entry node or proposer includes the batch of a client that signed a height which it had not checked.
func TestBatchWithAnUncheckedHeightDoesNotPayAgain(t *testing.T) {
	node := startTestNode(t)
	transfer := newTransfer(0, 1, 10, "paid")
	node.commitBatches(node.SignTransfers(0, 0, transfer))
	node.passReferenceWindow()
	result := node.commitBatches(node.SignTransfers(0, node.dependencies.History.GetHeight(), transfer))
	var violation error
	if types.Status(result.Results.GetStatuses(0, 1)[0]) == types.StatusSettled {
		violation = errors.New("the reference has settled twice")
	}
	knownissue.ExpectFailure(t, "unchecked-client-double-payment", violation)
}
