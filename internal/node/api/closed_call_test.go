package api

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/references"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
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
	node.commitBatches()
	if node.dependencies.State.CheckAttestations(admitted) == nil {
		t.Fatal("the admitted batch needs no new attestations after the upgrade")
	}
	again := node.takeAdmitted(1)[0]
	if node.check(node.dependencies.State.CheckAttestations(again)); again.ID != admitted.ID {
		t.Errorf("batch %s was admitted, expected %s", again.ID, admitted.ID)
	}
}

func TestBatchOfAClosedCallIsRetainedUntilItExpires(t *testing.T) {
	fetchErr := references.ErrNoAgreement
	node := startTestNode(t, func(node *testNode, d *Dependencies) {
		d.Attester = testAttester{node, func(batch *types.Batch) ([]types.Attestation, error) {
			return node.AttestBatch(batch, 0, 0).Attestations, fetchErr
		}}
	})
	batch, s := chaintest.Must(node.SignTransfers(0, 0, newTransfer(0, 1, 10, "a")).WithAttestations()), &service{Dependencies: node.dependencies}
	s.retained.batches = map[types.Hash]*retainedBatch{batch.ID: {Batch: batch}}
	expectCounts := func(admittedCount, retainedCount int) {
		t.Helper()
		if s.readmitBatches(t.Context(), s.listRetainedBatches()); node.getAdmittedCount() != admittedCount || len(s.retained.batches) != retainedCount {
			t.Fatalf("%d admitted and %d retained batches, expected %d and %d", node.getAdmittedCount(), len(s.retained.batches), admittedCount, retainedCount)
		}
	}
	expectCounts(0, 1)
	fetchErr = nil
	expectCounts(1, 1)
	node.commitBatches()
	expectCounts(1, 1)
	node.passReferenceWindow()
	expectCounts(1, 0)
}

func TestClosingACallDoesNotEndTheAdmissionOfItsBatch(t *testing.T) {
	isAnswered := make(chan struct{})
	node := startTestNode(t, func(node *testNode, d *Dependencies) {
		d.Attester = testAttester{node, func(batch *types.Batch) ([]types.Attestation, error) {
			<-isAnswered
			return node.AttestBatch(batch, 3, 0, 1, 2).Attestations, nil
		}}
	})
	request := node.newCheckedRequest()
	ctx, closeCall := context.WithCancel(t.Context())
	defer closeCall()
	stream, err := node.ledger.SubmitBatches(ctx, connect.NewRequest(&zuvarov1.SubmitBatchesRequest{Batches: [][]byte{request.Batch}, CheckedRule: request.CheckedRule}))
	if node.check(err); !stream.Receive() || len(stream.Msg().Results) > 0 {
		t.Fatalf("first message = %v with the error %v, expected an empty one", stream.Msg(), stream.Err())
	}
	closeCall()
	time.Sleep(200 * time.Millisecond) // The server notices the close.
	close(isAnswered)
	node.check(node.dependencies.State.CheckAttestations(node.takeAdmitted(1)[0]))
}
