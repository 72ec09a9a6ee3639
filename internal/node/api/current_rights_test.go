package api

import (
	"bytes"
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/credential"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const laterKeyNumber = 102

// laggingNode commits the blocks of catchUp during its next read barrier.
type laggingNode struct {
	*testNode
	catchUp atomic.Pointer[func()]
}

func startLaggingNode(t *testing.T) *laggingNode {
	lagging := new(laggingNode)
	lagging.testNode = startTestNode(t, func(node *testNode, dependencies *Dependencies) {
		dependencies.WaitUntilCurrent = func(done func(types.Height)) func() {
			if catchUp := lagging.catchUp.Swap(nil); catchUp != nil {
				(*catchUp)()
			}
			return node.waitUntilCurrent(done)
		}
	})
	return lagging
}

// setLaterKey gives roles to a further key of firm 0, or revokes it if roles is 0.
func (n *laggingNode) setLaterKey(roles types.Roles, reference string) {
	keys := []types.FirmKey{{PublicKey: chaintest.GetKey(laterKeyNumber).GetPublicKey(), Roles: roles}}
	n.commitBatches(n.SignAction(chaintest.GetSigners(0)[0], n.dependencies.History.GetHeight(), reference, &action.SetKeys{Keys: keys}))
}

func (n *laggingNode) listReads() map[string]func() error {
	token := signToken(laterKeyNumber, n.getClaims("firm00"))
	return map[string]func() error{
		"GetAccount": func() error {
			_, err := callMethod(n.ledger.GetAccount, &zuvarov1.GetAccountRequest{Id: 0}, token)
			return err
		},
		"GetAccounts": func() error {
			_, err := callMethod(n.ledger.GetAccounts, &zuvarov1.GetAccountsRequest{Ids: []uint64{0}, IncludeProof: true}, token)
			return err
		},
		"ReadFeed": func() error {
			_, err := callMethod(n.query.ReadFeed, &zuvarov1.ReadFeedRequest{Firm: "firm00", Cursor: &zuvarov1.Position{Height: uint64(n.dependencies.History.GetHeight()) + 1}}, token)
			return err
		},
	}
}

func TestLaggingNodeJudgesAReadOnTheStateOfItsAnswer(t *testing.T) {
	node := startLaggingNode(t)
	for name, read := range node.listReads() {
		node.isCutOff.Store(true)
		expectErrorCode(t, read(), codeNodeBehind)
		node.isCutOff.Store(false)

		node.catchUp.Store(new(func() { node.setLaterKey(types.RoleRead, "add for "+name) }))
		if err := read(); err != nil {
			t.Fatalf("%s with a key that the node learns during the call: %v", name, err)
		}
		node.catchUp.Store(new(func() { node.setLaterKey(0, "revoke for "+name) }))
		expectErrorCode(t, read(), codePermissionDenied)
	}
}

func TestLaggingNodeRefusesNoSignerOrFirmThatItMayNotKnowYet(t *testing.T) {
	node := startLaggingNode(t)
	body := node.SignTransfers(0, 0, newTransfer(0, 1, 5, "later key")).BatchBody
	body.Signers = nil
	batch := node.SignBody(body, chaintest.Signer{Firm: 0, KeyNumber: laterKeyNumber})
	node.isCutOff.Store(true)
	expectResultCode(t, node.openStream(newSubmitRequest(batch)).receiveResults(1)[0], codeNodeBehind)
	_, err := callMethod(node.query.ReadFeed, &zuvarov1.ReadFeedRequest{Firm: "firm99"}, node.signAuditorToken())
	expectErrorCode(t, err, codeNodeBehind)

	node.isCutOff.Store(false)
	node.catchUp.Store(new(func() {
		node.setLaterKey(types.RoleSubmit, "add")
		node.commitBatches(batch)
	}))
	stream := node.openStream(newSubmitRequest(batch))
	stream.receiveResults(0)
	stream.expectStatuses(batch, stream.receiveResults(1)[0], types.StatusSettled)
}

func TestLaggingNodeOmitsNoAccountOfAFirmThatItAdmitsDuringTheCall(t *testing.T) {
	node := startLaggingNode(t)
	node.catchUp.Store(new(func() {
		keys := []types.FirmKey{{PublicKey: chaintest.GetKey(laterKeyNumber).GetPublicKey(), Roles: types.AllRoles}}
		node.commitBatches(node.signAction(0, "admit", node.NewProposal("admit", nil, &action.AdmitFirm{Firm: "applicant", Keys: keys})))
		signer := chaintest.Signer{Firm: types.FirmID(len(node.Genesis.Firms)), KeyNumber: laterKeyNumber}
		node.commitBatches(node.SignAction(signer, 1, "open", &action.OpenAccounts{Accounts: []action.NewAccount{{ID: 100, Asset: chaintest.USD}}}))
	}))
	request := &zuvarov1.GetAccountsRequest{Ids: []uint64{0, 100}}
	response, err := callMethod(node.ledger.GetAccounts, request, signToken(laterKeyNumber, node.getClaims("applicant")), node.signFirmToken(0))
	if node.check(err); len(response.Accounts) != 2 {
		t.Errorf("accounts are %v, expected those of both firms", response.Accounts)
	}
}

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

// The read must end, although connect no longer runs the method that would identify the caller again.
func TestCanceledReadEndsAfterItsCallersRightsHaveChanged(t *testing.T) {
	node := startLaggingNode(t)
	node.setLaterKey(types.RoleRead, "add")
	ctx, cancel := context.WithCancel(t.Context())
	node.catchUp.Store(new(func() {
		node.setLaterKey(0, "revoke")
		cancel()
		time.Sleep(200 * time.Millisecond) // The cancellation reaches the server.
	}))
	request := connect.NewRequest(&zuvarov1.GetAccountRequest{Id: 0})
	request.Header().Set("Authorization", credential.FormatHeader(signToken(laterKeyNumber, node.getClaims("firm00"))))
	if _, err := node.ledger.GetAccount(ctx, request); err == nil {
		t.Fatal("the canceled read has an answer")
	}
	stacks := make([]byte, 1<<22)
	for deadline := time.Now().Add(5 * time.Second); bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("runWithCurrentRights")); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("runWithCurrentRights still runs 5 s after its caller has canceled")
		}
	}
}
