package api

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/credential"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func TestCredentialMustFitChainNodeClockAndKey(t *testing.T) {
	node, otherNode := startTestNode(t), startTestNode(t)
	signChanged := func(change func(*credential.Claims)) []string {
		claims := node.getClaims(chaintest.GetFirmName(0))
		change(&claims)
		return []string{signToken(0, claims)}
	}
	for name, testCase := range map[string]struct {
		tokens   []string
		expected zuvarov1.ErrorCode
	}{
		"missing":         {nil, codeInvalidCredential},
		"malformed":       {[]string{"token"}, codeInvalidCredential},
		"for other node":  {[]string{otherNode.signFirmToken(0)}, codeInvalidCredential},
		"for other chain": {signChanged(func(c *credential.Claims) { c.ChainID[0]++ }), codeInvalidCredential},
		"expired":         {signChanged(func(c *credential.Claims) { c.ExpiresAt = time.Now().Add(-time.Second) }), codeInvalidCredential},
		"long-lived":      {signChanged(func(c *credential.Claims) { c.ExpiresAt = time.Now().Add(time.Hour) }), codeInvalidCredential},
		"claims auditor":  {signChanged(func(c *credential.Claims) { c.Firm = "" }), codePermissionDenied},
		"unknown firm":    {signChanged(func(c *credential.Claims) { c.Firm = "nobody" }), codePermissionDenied},
		"foreign key":     {[]string{signToken(1, node.getClaims(chaintest.GetFirmName(0)))}, codePermissionDenied},
		"other firm":      {[]string{node.signFirmToken(1)}, codePermissionDenied},
		"no read role":    {[]string{signToken(submitOnlyKeyNumber, node.getClaims(chaintest.GetFirmName(0)))}, codePermissionDenied},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := callMethod(node.ledger.GetAccount, &zuvarov1.GetAccountRequest{Id: 0}, testCase.tokens...)
			expectErrorCode(t, err, testCase.expected)
		})
	}
}

func TestTokenOfAnUnknownFirmFailsOnlyTheCallsThatNameIt(t *testing.T) {
	node := startTestNode(t)
	tokens := []string{signToken(1, node.getClaims("applicant")), node.signFirmToken(0)}
	response, err := callMethod(node.ledger.GetAccounts, &zuvarov1.GetAccountsRequest{Ids: []uint64{0, 1}}, tokens...)
	if node.check(err); len(response.Accounts) != 1 {
		t.Errorf("accounts are %v, expected only that of firm 0", response.Accounts)
	}
	_, err = callMethod(node.ledger.CheckReferences, &zuvarov1.CheckReferencesRequest{Firm: "applicant"}, tokens...)
	expectErrorCode(t, err, codeInvalidRequest)
}

func TestBulkReadReturnsOnlyTheCallersAccounts(t *testing.T) {
	node := startTestNode(t)
	node.commitBatches(node.SignTransfers(0, 0, newTransfer(0, 1, 250, "a")))
	request := &zuvarov1.GetAccountsRequest{Ids: []uint64{2, 1, 99, 0}}
	for _, testCase := range []struct{ tokens, expected []string }{
		{[]string{node.signFirmToken(0)}, []string{"7.50"}},
		{[]string{node.signFirmToken(0), node.signFirmToken(1)}, []string{"12.50", "7.50"}},
		{[]string{node.signAuditorToken()}, []string{"10.00", "12.50", "7.50"}},
	} {
		response := chaintest.Must(callMethod(node.ledger.GetAccounts, request, testCase.tokens...))
		var balances []string
		for _, account := range response.Accounts {
			balances = append(balances, account.Balance)
		}
		if response.Height != 1 || !slices.Equal(balances, testCase.expected) {
			t.Errorf("balances at height %d = %v, expected %v at height 1", response.Height, balances, testCase.expected)
		}
	}
	_, err := callMethod(node.ledger.GetAccounts, &zuvarov1.GetAccountsRequest{Ids: make([]uint64, zuvarov1.MaxAccounts+1)}, node.signAuditorToken())
	expectErrorCode(t, err, codeLimitExceeded)
}

func TestHeightFarAboveTheTipIsRefusedWithoutWaiting(t *testing.T) {
	node := startTestNode(t, func(_ *testNode, dependencies *Dependencies) { dependencies.CatchUpTimeout = time.Hour })
	node.commitBatches()
	_, err := callMethod(node.query.GetBalance, &zuvarov1.GetBalanceRequest{Height: 99_999}, node.signFirmToken(0))
	if detail := expectErrorCode(t, err, codeNodeBehind); !strings.HasSuffix(detail.Message, "current height 1") {
		t.Errorf("message = %q, expected the current height 1", detail.Message)
	}
}

func TestLaggingNodeStatesItsHeightInsteadOfNotFound(t *testing.T) {
	t.Parallel()
	node := startTestNode(t)
	node.commitBatches()
	token, local := node.signFirmToken(0), &zuvarov1.ReadConsistency{MinHeight: 1}
	readMissingItems := func() []error {
		_, accountError := callMethod(node.ledger.GetAccount, &zuvarov1.GetAccountRequest{Id: 99, Consistency: local}, token)
		_, transferError := callMethod(node.ledger.GetTransfer, &zuvarov1.GetTransferRequest{Firm: chaintest.GetFirmName(0), Reference: "a"}, token)
		return []error{accountError, transferError}
	}
	for _, err := range readMissingItems() {
		expectErrorCode(t, err, codeNotFound)
	}
	node.isCutOff.Store(true)
	_, staleError := callMethod(node.ledger.GetAccount, &zuvarov1.GetAccountRequest{Id: 0}, token)
	_, positionError := callMethod(node.ledger.GetTransfer, &zuvarov1.GetTransferRequest{Position: &zuvarov1.Position{Height: 2}}, token)
	for _, err := range append(readMissingItems(), staleError, positionError) {
		if detail := expectErrorCode(t, err, codeNodeBehind); detail.NodeHeight != 1 {
			t.Errorf("node_height = %d, expected 1", detail.NodeHeight)
		}
	}
	_, err := callMethod(node.ledger.GetAccount, &zuvarov1.GetAccountRequest{Id: 0, Consistency: local}, token)
	node.check(err)
}

func TestLinearizableReadHidesAnUnconfirmedBlock(t *testing.T) {
	t.Parallel()
	node := startTestNode(t)
	node.commitUnconfirmed(node.SignTransfers(0, 0, newTransfer(0, 1, 250, "a")))
	_, err := callMethod(node.ledger.GetAccount, &zuvarov1.GetAccountRequest{Id: 0}, node.signFirmToken(0))
	expectErrorCode(t, err, codeNodeBehind)
	_, err = callMethod(node.ledger.GetTransfer, &zuvarov1.GetTransferRequest{Position: &zuvarov1.Position{Height: 1}}, node.signFirmToken(0))
	expectErrorCode(t, err, codeNodeBehind)
	_, err = callMethod(node.ledger.ListAssets, &zuvarov1.ListAssetsRequest{})
	expectErrorCode(t, err, codeNodeBehind)
	_, err = callMethod(node.ledger.ListFirms, &zuvarov1.ListFirmsRequest{})
	expectErrorCode(t, err, codeNodeBehind)
	node.confirmHeight(1)
	if response := chaintest.Must(callMethod(node.ledger.GetAccount, &zuvarov1.GetAccountRequest{Id: 0}, node.signFirmToken(0))); response.Account.Balance != "7.50" {
		t.Errorf("response = %v, expected the balance 7.50", response)
	}
}

func TestEndsGroupsAndPreviewsHideAnUnconfirmedBlock(t *testing.T) {
	t.Parallel()
	node := startTestNode(t)
	governance, token, key := zuvarov1connect.NewGovernanceServiceClient(node.httpClient, node.url), node.signFirmToken(0), chaintest.GetKey(0).GetPublicKey()
	node.commitBatches(node.signRows(0, newRowWithFields(0, 1, 1500, "waits", waitFields)))
	node.commitUnconfirmed(node.signRows(2, newTransfer(2, 0, 600, "funding")))
	endsRequest := &zuvarov1.FindEndsRequest{Firm: "firm00", References: []string{"waits"}}
	previewRequest := &zuvarov1.PreviewActionRequest{Firm: "firm00", Key: key[:], Reference: "post", Payload: chaintest.Must(action.Encode(trade))}
	_, err := callMethod(node.ledger.FindEnds, endsRequest, token)
	expectErrorCode(t, err, codeNodeBehind)
	_, err = callMethod(governance.PreviewAction, previewRequest, token)
	expectErrorCode(t, err, codeNodeBehind)
	_, err = callMethod(governance.ListGroups, new(zuvarov1.ListGroupsRequest), token)
	expectErrorCode(t, err, codeNodeBehind)
	node.confirmHeight(2)
	if ends := chaintest.Must(callMethod(node.ledger.FindEnds, endsRequest, token)).Ends; len(ends) != 1 || ends[0].Position.Height != 2 {
		t.Errorf("ends = %v, expected one at height 2", ends)
	}
	if preview := chaintest.Must(callMethod(governance.PreviewAction, previewRequest, token)); preview.Height != 2 {
		t.Errorf("the preview has height %d, expected 2", preview.Height)
	}
}

func TestCheckReferencesStatesItsCoverage(t *testing.T) {
	node := startTestNode(t)
	node.commitBatches(node.SignTransfers(0, 0, newTransfer(0, 1, 1, "old")), node.SignTransfers(1, 0, newTransfer(1, 0, 1, "foreign")))
	node.passReferenceWindow()
	height := uint64(node.commitUnconfirmed(node.SignTransfers(0, testReferenceWindow, newTransfer(0, 1, 5000, "failed"))).Block.GetHeight())
	request := &zuvarov1.CheckReferencesRequest{Firm: chaintest.GetFirmName(0), References: []string{"foreign", "failed", "old"}, MinHeight: height}
	token := signToken(submitOnlyKeyNumber, node.getClaims(request.Firm))
	response := chaintest.Must(callMethod(node.ledger.CheckReferences, request, token))
	if covered, used := response.CoveredRange, response.UsedReferences; covered.FirstHeight != 1 || covered.LastHeight != height || len(used) != 2 ||
		used[0].ReferenceIndex != 1 || used[0].Position.Height != height || used[1].ReferenceIndex != 2 || used[1].Position.Height != 1 {
		t.Errorf("response = %v", response)
	}
	for expected, request := range map[zuvarov1.ErrorCode]*zuvarov1.CheckReferencesRequest{
		codePermissionDenied:   {Firm: chaintest.GetFirmName(1)},
		codeHistoryUnavailable: {Firm: chaintest.GetFirmName(3)},
		codeNodeBehind:         {Firm: request.Firm, MinHeight: height + 1},
		codeInvalidRequest:     {Firm: request.Firm, References: []string{""}},
		codeLimitExceeded:      {Firm: request.Firm, References: make([]string, zuvarov1.MaxReferences+1)},
	} {
		_, err := callMethod(node.ledger.CheckReferences, request, token, node.signFirmToken(3))
		expectErrorCode(t, err, expected)
	}
}

func TestReferenceWindowExtendsALaggingIndexWithoutAGap(t *testing.T) {
	node := startTestNode(t)
	node.commitBatches()
	service := &service{Dependencies: node.dependencies}
	// The state commits blocks that the index never receives.
	chaintest.CommitBatches(service.State, node.SignTransfers(0, 1, newTransfer(0, 1, 1, "a")))
	for height := types.Height(2); height < 2*testReferenceWindow; height++ {
		positions, covered, err := service.getLocalReferences().FindChainUses(t.Context(), 0, []types.ReferenceQuery{{Reference: "a"}})
		node.check(err)
		if covered.Contains(2) && positions[0].Height != 2 {
			t.Fatalf("at height %d the coverage %v includes the use at height 2, but the position is %v", height, covered, positions[0])
		}
		if height < testReferenceWindow && covered.Last != height {
			t.Fatalf("at height %d the coverage is %v", height, covered)
		}
		chaintest.CommitBatches(service.State)
	}
}

func TestTransferIsVisibleOnlyToItsParties(t *testing.T) {
	node := startTestNode(t)
	node.passReferenceWindow()
	node.passReferenceWindow() // The receipt needs an epoch proof.
	height := node.dependencies.History.GetHeight()
	node.commitBatches(node.SignTransfers(0, height, newTransfer(0, 1, 10, "settled"), newTransfer(0, 1, 5000, "failed")))
	node.passReferenceWindow()
	tokens := map[string]string{"payer": node.signFirmToken(0), "payee": node.signFirmToken(1), "other": node.signFirmToken(2), "auditor": node.signAuditorToken()}
	for index, parties := range [][]string{{"payer", "payee", "auditor"}, {"payer", "auditor"}} {
		for name, token := range tokens {
			position := &zuvarov1.Position{Height: uint64(height + 1), Index: uint32(index)}
			response, err := callMethod(node.ledger.GetTransfer, &zuvarov1.GetTransferRequest{Position: position, IncludeReceiptFile: true}, token)
			if !slices.Contains(parties, name) {
				expectErrorCode(t, err, codePermissionDenied)
				continue
			}
			node.check(err)
			if verdict := node.checkProofFile(response.ReceiptFile); verdict.Result != verify.Valid || verdict.Outcome.Status.String() != response.Transfer.Status {
				t.Errorf("receipt for %s has the verdict %+v", name, verdict)
			}
		}
	}
	byReference := &zuvarov1.GetTransferRequest{Firm: chaintest.GetFirmName(0), Reference: "failed"}
	if transfer := chaintest.Must(callMethod(node.ledger.GetTransfer, byReference, tokens["payer"])).Transfer; transfer.Position.Index != 1 || transfer.Amount != 5000 {
		t.Errorf("transfer = %v", transfer)
	}
	_, err := callMethod(node.ledger.GetTransfer, byReference, tokens["payee"])
	expectErrorCode(t, err, codePermissionDenied)
	for expected, request := range map[zuvarov1.ErrorCode]*zuvarov1.GetTransferRequest{
		codeInvalidRequest:     {},
		codeNotFound:           {Position: &zuvarov1.Position{Height: 1}},
		codeHistoryUnavailable: {Firm: chaintest.GetFirmName(3), Reference: "a"},
	} {
		_, err := callMethod(node.ledger.GetTransfer, request, tokens["auditor"])
		expectErrorCode(t, err, expected)
	}
}

func TestGetReceiptsSendsEachBlockOnce(t *testing.T) {
	node := startTestNode(t)
	node.commitBatches(node.SignTransfers(0, 0, newTransfer(0, 1, 1, "a"), newTransfer(0, 1, 1, "b")))
	node.commitBatches(node.SignTransfers(0, 0, newTransfer(0, 1, 1, "c")))
	request := &zuvarov1.GetReceiptsRequest{Positions: []*zuvarov1.Position{{Height: 1, Index: 1}, {Height: 2}, {Height: 1}}}
	response := chaintest.Must(callMethod(node.ledger.GetReceipts, request, node.signFirmToken(0)))
	var references string
	for _, proof := range response.Proofs {
		references += node.verifyOutcomeProof(response.Blocks, proof).Transfer.Reference
	}
	if references != "bca" || len(response.Blocks) != 2 {
		t.Errorf("references = %q with %d blocks, expected bca with 2", references, len(response.Blocks))
	}
}

func TestPublicDataNeedsNoCredential(t *testing.T) {
	node := startTestNode(t)
	for range testEpochLength + 1 {
		node.commitBatches()
	}
	view, confirm := node.dependencies.State.GetView(), node.confirms[testEpochLength+1]
	node.commitBlock(types.NewBlock(view.Context, view.Context.ParentTime+1, 0, nil, nil, &confirm))

	status := chaintest.Must(callMethod(node.chain.GetStatus, &zuvarov1.GetStatusRequest{IncludeParticipation: true}))
	if status.Height != testEpochLength+2 || status.ConfirmedHeight != testEpochLength+1 || status.ChainId != node.ChainID.String() || !status.IsReady ||
		len(status.IndexedFirms) != 3 || status.Participation.SignedPower != 30 || !slices.Equal(status.Participation.Firms[3].MissingValidators, []string{"v003"}) {
		t.Errorf("status = %v", status)
	}
	for requested, expected := range map[uint64]types.Height{0: testEpochLength + 2, 1: 1} {
		commit := chaintest.Must(callMethod(node.chain.GetCommit, &zuvarov1.GetCommitRequest{Height: requested, IncludeProofFile: true}))
		if verdict := node.checkProofFile(commit.ProofFile); verdict.Result != verify.Valid || verdict.Height != expected {
			t.Errorf("commit of height %d has the verdict %+v", requested, verdict)
		}
		if file := chaintest.Must(verify.DecodeProofFile([]byte(commit.ProofFile))); (file.Parent != nil) != (expected > 1) {
			t.Errorf("commit of height %d has the parent %v", expected, file.Parent)
		}
	}
	for offset, expectedCount := range []int{1, 0, 0} {
		if proofs := chaintest.Must(callMethod(node.chain.ListEpochProofs, &zuvarov1.ListEpochProofsRequest{Offset: uint64(offset)})); len(proofs.EpochProofs) != expectedCount {
			t.Errorf("epoch proofs from offset %d = %v", offset, proofs)
		}
	}
	validators := chaintest.Must(callMethod(node.chain.GetValidatorSet, &zuvarov1.GetValidatorSetRequest{}))
	node.confirmHeight(testEpochLength + 2)
	assets := chaintest.Must(callMethod(node.ledger.ListAssets, &zuvarov1.ListAssetsRequest{}))
	firms := chaintest.Must(callMethod(node.ledger.ListFirms, &zuvarov1.ListFirmsRequest{}))
	if validators.TotalPower != 40 || len(assets.Assets) != 2 || assets.Assets[0].Issuer != firms.Firms[0].Name {
		t.Errorf("validators = %v, assets = %v, firms = %v", validators, assets, firms)
	}
	_, err := callMethod(node.chain.GetValidatorSet, &zuvarov1.GetValidatorSetRequest{Height: 1000})
	expectErrorCode(t, err, codeNodeBehind)
}
