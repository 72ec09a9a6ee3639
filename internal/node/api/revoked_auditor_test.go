package api

import (
	"testing"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestInvalidAuditorKeyBlocksOnlyTheReadsThatNeedIt(t *testing.T) {
	node := startLaggingNode(t)
	node.setLaterKey(types.RoleRead, "add")
	auditorToken, firmToken := signToken(laterKeyNumber+1, node.getClaims("")), signToken(laterKeyNumber, node.getClaims("firm00"))
	_, err := callMethod(node.ledger.GetAccounts, &zuvarov1.GetAccountsRequest{Ids: []uint64{0}}, auditorToken, firmToken)
	node.check(err)
	_, err = callMethod(node.ledger.GetAccounts, &zuvarov1.GetAccountsRequest{Ids: []uint64{0, 1}}, auditorToken, firmToken)
	expectErrorCode(t, err, codePermissionDenied)
	_, err = callMethod(node.ledger.GetAccount, &zuvarov1.GetAccountRequest{Id: 1}, auditorToken, firmToken)
	expectErrorCode(t, err, codePermissionDenied)
	_, err = callMethod(node.ledger.GetAccount, &zuvarov1.GetAccountRequest{Id: 0}, auditorToken)
	expectErrorCode(t, err, codePermissionDenied)
}
