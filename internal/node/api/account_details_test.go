package api

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

func TestEveryMemberLooksUpTheOwnerOfAnyAccount(t *testing.T) {
	node := startTestNode(t)
	request := &zuvarov1.LookUpAccountsRequest{Ids: []uint64{99, 5}}
	response := chaintest.Must(callMethod(node.ledger.LookUpAccounts, request, signToken(submitOnlyKeyNumber, node.getClaims(chaintest.GetFirmName(0)))))
	expected := &zuvarov1.AccountDetails{Id: 5, Firm: chaintest.GetFirmName(1), Asset: "USD", Decimals: 2}
	if len(response.Accounts) != 1 || !proto.Equal(response.Accounts[0], expected) {
		t.Errorf("accounts = %v, expected only %v", response.Accounts, expected)
	}
	_, err := callMethod(node.ledger.LookUpAccounts, request)
	expectErrorCode(t, err, codeInvalidCredential)
	_, err = callMethod(node.ledger.LookUpAccounts, request, signToken(1, node.getClaims(chaintest.GetFirmName(0))))
	expectErrorCode(t, err, codePermissionDenied)
	node.isCutOff.Store(true)
	_, err = callMethod(node.ledger.LookUpAccounts, request, node.signFirmToken(0))
	expectErrorCode(t, err, codeNodeBehind)
}

func TestPagesOfAccountsListEachAccountOfTheFirmOnce(t *testing.T) {
	node := startTestNode(t)
	request, token := &zuvarov1.ListAccountsRequest{Firm: chaintest.GetFirmName(1)}, node.signFirmToken(1)
	whole := chaintest.Must(callMethod(node.ledger.ListAccounts, request, token))
	var paged []*zuvarov1.AccountDetails
	request.PageSize = 1
	for hasMore := true; hasMore; {
		page := chaintest.Must(callMethod(node.ledger.ListAccounts, request, token))
		paged, hasMore, request.AfterId = append(paged, page.Accounts...), page.HasMore, &page.Accounts[0].Id
	}
	isSame := func(a, b *zuvarov1.AccountDetails) bool { return proto.Equal(a, b) && a.Id%4 == 1 }
	if len(paged) < 2 || whole.HasMore || !slices.EqualFunc(paged, whole.Accounts, isSame) {
		t.Errorf("pages have %v, expected the accounts of firm 1: %v", paged, whole.Accounts)
	}
	_, err := callMethod(node.ledger.ListAccounts, request, node.signFirmToken(0))
	expectErrorCode(t, err, codePermissionDenied)
	request.AfterId = new(uint64(0))
	_, err = callMethod(node.ledger.ListAccounts, request, token)
	expectErrorCode(t, err, codeInvalidRequest)
}

func TestTransfersAndEntriesHaveTheSameAmountFields(t *testing.T) {
	node := startTestNode(t)
	node.commitBatches(node.SignTransfers(0, 0, newTransfer(0, 1, 250, "a")))
	token, firm := node.signFirmToken(0), chaintest.GetFirmName(0)
	transfer := chaintest.Must(callMethod(node.ledger.GetTransfer, &zuvarov1.GetTransferRequest{Firm: firm, Reference: "a"}, token)).Transfer
	for _, message := range []interface {
		GetAmountDecimal() string
		GetAmountMinorUnits() uint64
		GetDecimals() uint32
	}{
		transfer,
		chaintest.Must(callMethod(node.query.GetStatement, &zuvarov1.GetStatementRequest{}, token)).Entries[0],
		chaintest.Must(callMethod(node.query.ReadFeed, &zuvarov1.ReadFeedRequest{Firm: firm}, token)).Entries[0],
	} {
		if message.GetAmountDecimal() != "2.50" || message.GetAmountMinorUnits() != 250 || message.GetDecimals() != 2 || transfer.Amount != 250 {
			t.Errorf("message is %v, expected the amount 2.50, or 250 minor units", message)
		}
	}
}
