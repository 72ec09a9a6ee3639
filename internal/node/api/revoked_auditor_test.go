package api

import (
	"testing"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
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

func TestInvalidAuditorKeyBlocksNoGroupOfACounterparty(t *testing.T) {
	node := startTestNode(t)
	governance := zuvarov1connect.NewGovernanceServiceClient(node.httpClient, node.url)
	node.commitBatches(node.signAction(0, "TRADE-1", trade))
	auditorToken, request := signToken(laterKeyNumber+1, node.getClaims("")), &zuvarov1.ListGroupsRequest{Id: trade.GetID(0, "TRADE-1").String()}
	response, err := callMethod(governance.ListGroups, request, auditorToken, node.signFirmToken(1))
	if node.check(err); len(response.Groups) != 1 {
		t.Errorf("groups = %v, expected one", response.Groups)
	}
	_, err = callMethod(governance.ListGroups, request, auditorToken, node.signFirmToken(3))
	expectErrorCode(t, err, codePermissionDenied)
}
