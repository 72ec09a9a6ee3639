package api

import (
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestKeyThatWouldReviveAnApprovalIsNotAdmitted(t *testing.T) {
	node := startProtocolNode(t, types.Protocol4)
	signRoles := func(reference string, roles types.Roles) *types.Batch {
		return node.signAction(0, reference, &action.SetKeys{Keys: []types.FirmKey{{PublicKey: chaintest.GetKey(submitOnlyKeyNumber).GetPublicKey(), Roles: roles}}})
	}
	body := node.signRows(0, newRowWithFields(0, 1, 9000, "row", waitFields)).BatchBody
	body.Signers = nil
	node.commitBatches(node.SignBody(body, chaintest.Signer{KeyNumber: submitOnlyKeyNumber}))
	node.commitBatches(signRoles("revoke", 0))
	restore := signRoles("restore", types.RoleSubmit)
	_, err := callMethod(node.ledger.SubmitBatch, &zuvarov1.SubmitBatchRequest{Batch: restore.Bytes, TimeoutMs: 1000})
	if detail := expectErrorCode(t, err, codeInvalidRequest); !strings.Contains(detail.Message, `open instruction "row"`) || node.getAdmittedCount() > 0 {
		t.Errorf("error = %v with %d admitted batches, expected the row's reference and none", detail, node.getAdmittedCount())
	}
	node.commitBatches(node.signAction(0, "cancel", &action.CancelInstruction{Reference: "row"}))
	row := node.startSubmitBatch(restore)
	node.commitBatches(node.takeAdmitted(1)...)
	expectSettledRow(t, <-row, false)
}
