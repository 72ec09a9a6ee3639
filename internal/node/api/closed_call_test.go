package api

import (
	"errors"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The upgrade makes CheckAttestations fail for an admitted batch, as a change of the validator set can.
func TestAdmittedBatchIsAttestedAgainAfterItsCallHasClosed(t *testing.T) {
	node := startProtocolNode(t, types.Protocol2)
	node.commitBatches(node.signAction(0, "upgrade", node.NewProposal("upgrade", nil, &action.ScheduleStop{Height: 2, Upgrade: types.Protocol3Upgrade})))
	request := &zuvarov1.SubmitBatchRequest{Batch: node.SignTransfers(0, 1, newTransfer(0, 1, 10, "a")).Bytes, TimeoutMs: 1000}
	if _, err := callMethod(node.ledger.SubmitBatch, request); err == nil {
		t.Fatal("the call succeeded without a block, expected a timeout")
	}
	admitted := node.takeAdmitted(1)[0]
	admittedCount := node.getAdmittedCount()
	node.commitBatches()
	if node.dependencies.State.CheckAttestations(admitted) == nil {
		t.Fatal("the admitted batch needs no new attestations after the upgrade")
	}
	time.Sleep(200 * time.Millisecond) // A second admission would be asynchronous.
	var violation error
	if node.getAdmittedCount() == admittedCount {
		violation = errors.New("no block can include the admitted batch, and the node admitted no copy with new attestations")
	}
	knownissue.ExpectFailure(t, "unattested-batch-dropped", violation)
}
