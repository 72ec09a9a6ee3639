package api

import (
	"context"
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/references"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// testAttester attests with the validator of each firm, unless fetch replaces the requests to other nodes.
type testAttester struct {
	node  *testNode
	fetch func(*types.Batch) ([]types.Attestation, error)
}

func (a testAttester) AttestOwnRows(firm types.FirmID, batch *types.Batch) (types.Attestation, bool) {
	return types.NewAttestation(a.node.ChainID, batch.ID, firm, chaintest.GetNodeKey(modelscheme.Key(firm))), true
}

func (a testAttester) FetchAttestations(_ context.Context, firm types.FirmID, batches []*types.Batch) (lists [][]types.Attestation, err error) {
	lists = make([][]types.Attestation, len(batches))
	for index, batch := range batches {
		own, _ := a.AttestOwnRows(firm, batch)
		if lists[index] = []types.Attestation{own}; a.fetch != nil {
			lists[index], err = a.fetch(batch)
		}
	}
	return lists, err
}

// newCheckedRequest states a reference check for a batch of firm 3, which the node does not index, after a reference window.
func (n *testNode) newCheckedRequest() *zuvarov1.SubmitBatchRequest {
	n.passReferenceWindow()
	batch := n.SignTransfers(3, n.dependencies.History.GetHeight(), newTransfer(3, 1, 10, "a"))
	return &zuvarov1.SubmitBatchRequest{Batch: batch.Bytes, CheckedRule: types.ReferenceRule}
}

func TestBatchWithoutAttestationsIsNotAdmitted(t *testing.T) {
	for expectedCode, fetchErr := range map[zuvarov1.ErrorCode]error{codeReferenceUsed: nil, codeNodeBehind: references.ErrNoAgreement} {
		node := startTestNode(t, func(node *testNode, d *Dependencies) {
			d.Attester = testAttester{node, func(*types.Batch) ([]types.Attestation, error) { return nil, fetchErr }}
		})
		_, err := callMethod(node.ledger.SubmitBatch, node.newCheckedRequest())
		if expectErrorCode(t, err, expectedCode); node.getAdmittedCount() > 0 {
			t.Errorf("%v: the batch was admitted", expectedCode)
		}
	}
}

func TestBatchThatWasAdmittedInProtocol2IsAttestedAfterTheUpgrade(t *testing.T) {
	node := startProtocolNode(t, types.Protocol2)
	node.commitBatches(node.signAction(0, "upgrade", node.NewProposal("upgrade", nil, &action.ScheduleStop{Height: 2, Upgrade: types.Protocol3Upgrade})))
	request := &zuvarov1.SubmitBatchRequest{Batch: node.SignTransfers(0, 1, newTransfer(0, 1, 10, "a")).Bytes}
	responses := make(chan *zuvarov1.SubmitBatchResponse, 1)
	go func() {
		response, _ := callMethod(node.ledger.SubmitBatch, request) // An error leaves it without rows.
		responses <- response
	}()
	node.check(node.dependencies.State.CheckAttestations(node.takeAdmitted(1)[0]))
	node.commitBatches()
	again := node.takeAdmitted(1)[0]
	node.check(node.dependencies.State.CheckAttestations(again))
	node.commitBatches(again)
	if rows := (<-responses).GetRows(); len(rows) != 1 || rows[0].Status != "settled" || rows[0].IsRepeat {
		t.Errorf("rows = %v, expected one that has settled for the first time", rows)
	}
}

// submitAndCommitBatch returns the response of a call that obtains the attestations of keys 0 to 2, and whose batch commits with those of committedAttesters.
func submitAndCommitBatch(t *testing.T, committedAttesters ...modelscheme.Key) *zuvarov1.SubmitBatchResponse {
	node := startTestNode(t, func(node *testNode, d *Dependencies) {
		d.Attester = testAttester{node, func(batch *types.Batch) ([]types.Attestation, error) {
			return node.AttestBatch(batch, 3, 0, 1, 2).Attestations, nil
		}}
	})
	request, responses := node.newCheckedRequest(), make(chan *zuvarov1.SubmitBatchResponse, 1)
	go func() {
		response, _ := callMethod(node.ledger.SubmitBatch, request) // An error leaves it without rows.
		responses <- response
	}()
	node.commitBatches(node.AttestBatch(chaintest.Must(node.takeAdmitted(1)[0].WithAttestations()), 3, committedAttesters...))
	return <-responses
}

func TestOnlyAnAttestationOfAnotherCallMakesABatchARepeat(t *testing.T) {
	for name, testCase := range map[string]struct {
		committedAttesters []modelscheme.Key
		isRepeat           bool
	}{
		"reordered": {committedAttesters: []modelscheme.Key{2, 1, 0}}, "subset": {committedAttesters: []modelscheme.Key{0, 2}},
		"overlapping": {[]modelscheme.Key{0, 3}, true},
	} {
		if rows := submitAndCommitBatch(t, testCase.committedAttesters...).GetRows(); len(rows) != 1 || rows[0].IsRepeat != testCase.isRepeat {
			t.Errorf("%s: rows = %v, expected one with is_repeat = %t", name, rows, testCase.isRepeat)
		}
	}
}

func TestAttestationsThatAFaultyNodeObtainsDoNotMakeTheOnlySubmissionARepeat(t *testing.T) {
	rows := submitAndCommitBatch(t, 1, 2, 3).GetRows()
	if len(rows) != 1 {
		t.Fatalf("rows = %v, expected one", rows)
	}
	var violation error
	if rows[0].IsRepeat {
		violation = errors.New("the client's only submission has is_repeat")
	}
	knownissue.ExpectFailure(t, "reattested-batch-marks-repeat", violation)
}
