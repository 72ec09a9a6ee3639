package api

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/ledgermodel"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const modelAccountCount = 8

type modelEntry struct {
	height, account uint64
	text            string
}

// accountModel is the expected history, computed by ledgermodel.
type accountModel struct {
	entries []modelEntry
	// balances holds, for each height from 0, the balance of each account.
	balances [][modelAccountCount]uint64
}

// commitRandomHistory commits blocks of random transfers, among them failures, self-transfers and
// empty blocks, and saves one snapshot.
func (n *testNode) commitRandomHistory(heightCount int) *accountModel {
	random, ledger, model := rand.New(rand.NewPCG(3, 4)), ledgermodel.Ledger{}, new(accountModel)
	recordBalances := func() {
		var balances [modelAccountCount]uint64
		for id := range balances {
			balances[id] = ledger[uint64(id)].Balance
		}
		model.balances = append(model.balances, balances)
	}
	for id := range uint64(modelAccountCount) {
		ledger[id] = ledgermodel.Account{Asset: "USD", Balance: uint64(chaintest.OpeningBalance)}
	}
	recordBalances()
	for height := uint64(1); height <= uint64(heightCount); height++ {
		var batches []*types.Batch
		for index := range random.IntN(3) * 6 {
			row := ledgermodel.Transfer{Debit: random.Uint64N(modelAccountCount), Credit: random.Uint64N(modelAccountCount + 1), Amount: 1 + random.Uint64N(700), Asset: "USD"}
			reference, firm := fmt.Sprint(height, "-", index), types.FirmID(row.Debit%4)
			batches = append(batches, n.SignTransfers(firm, types.Height(height-1),
				newTransfer(types.AccountID(row.Debit), types.AccountID(row.Credit), types.Amount(row.Amount), reference)))
			if ledger.Execute([]ledgermodel.Transfer{row})[0] == ledgermodel.Settled {
				describe := func(account uint64, direction string, counterparty uint64) modelEntry {
					return modelEntry{height, account, fmt.Sprint(height, index, getBlockTime(height), account, direction, row.Amount, counterparty, chaintest.GetFirmName(firm), reference)}
				}
				model.entries = append(model.entries, describe(row.Debit, "debit", row.Credit), describe(row.Credit, "credit", row.Debit))
			}
		}
		n.commitBatches(batches...)
		recordBalances()
		if height == uint64(heightCount/2) {
			n.check(n.store.SaveSnapshot(types.Height(height), n.dependencies.State.CaptureSnapshot()))
		}
	}
	return model
}

func getBlockTime(height uint64) int64 { return 1_000_000 + 1000*int64(height) }

func (m *accountModel) selectEntries(isSelected func(modelEntry) bool) (texts []string) {
	for _, entry := range m.entries {
		if isSelected(entry) {
			texts = append(texts, entry.text)
		}
	}
	return texts
}

func describeEntries(entries []*zuvarov1.Entry) (texts []string) {
	for _, e := range entries {
		texts = append(texts, fmt.Sprint(e.Position.Height, e.Position.Index, e.TimeMs, e.Account, e.Direction, e.AmountMinorUnits, e.GetCounterpartyAccount(), e.Firm, e.Reference))
	}
	return texts
}

func TestStatementsMatchTheModelForEveryRangeAndPageSize(t *testing.T) {
	const heightCount = 10
	node := startTestNode(t)
	model, token := node.commitRandomHistory(heightCount), node.signAuditorToken()
	checkStatement := func(request *zuvarov1.GetStatementRequest, first, last uint64) {
		t.Helper()
		var entries []string
		for request := request; ; {
			page := chaintest.Must(callMethod(node.query.GetStatement, request, token))
			if page.Range.FirstHeight != first || page.Range.LastHeight != last ||
				page.Opening.BalanceMinorUnits != model.balances[first-1][request.Id] || page.Closing.BalanceMinorUnits != model.balances[last][request.Id] {
				t.Fatalf("page of %v = %v, expected heights %d to %d with the balances of the model", request, page, first, last)
			}
			if entries = append(entries, describeEntries(page.Entries)...); page.NextCursor == nil {
				break
			}
			request = &zuvarov1.GetStatementRequest{Id: request.Id, PageSize: request.PageSize, Cursor: page.NextCursor}
		}
		expected := model.selectEntries(func(e modelEntry) bool { return e.account == request.Id && first <= e.height && e.height <= last })
		if !slices.Equal(entries, expected) {
			t.Fatalf("entries of %v = %q, expected %q", request, entries, expected)
		}
	}
	for first := uint64(1); first <= heightCount; first++ {
		for last := first; last <= heightCount; last++ {
			id, pageSize := []uint64{0, 1, 2, 4, 5, 6}[(first+last)%6], uint32(last%3)
			checkStatement(&zuvarov1.GetStatementRequest{Id: id, FirstHeight: first, LastHeight: last, PageSize: pageSize}, first, last)
			checkStatement(&zuvarov1.GetStatementRequest{Id: id, StartTimeMs: getBlockTime(first), EndTimeMs: min(getBlockTime(last+1), getBlockTime(heightCount)+1)}, first, last)
		}
	}
	checkStatement(&zuvarov1.GetStatementRequest{}, 1, heightCount)
	checkStatement(&zuvarov1.GetStatementRequest{EndTimeMs: 1}, 1, 0)
	checkStatement(&zuvarov1.GetStatementRequest{StartTimeMs: getBlockTime(3) + 1, EndTimeMs: getBlockTime(4)}, 4, 3)
	checkStatement(&zuvarov1.GetStatementRequest{StartTimeMs: getBlockTime(99)}, heightCount+1, heightCount)
}

func TestFeedMatchesTheModelFromEveryCursor(t *testing.T) {
	node := startTestNode(t)
	model := node.commitRandomHistory(10)
	for firm := range types.FirmID(4) { // The feed needs no index, and firm 3 has none.
		request := &zuvarov1.ReadFeedRequest{Firm: chaintest.GetFirmName(firm), PageSize: uint32(firm), IncludeProofs: true}
		var entries []string
		for isCurrent := false; !isCurrent; {
			page := chaintest.Must(callMethod(node.query.ReadFeed, request, node.signFirmToken(firm)))
			for _, proof := range page.Proofs {
				node.verifyOutcomeProof(page.Blocks, proof)
			}
			if firm > 0 && len(page.Proofs) > int(firm) {
				t.Fatalf("a page of size %d has %d outcomes", firm, len(page.Proofs))
			}
			entries, request.Cursor, isCurrent = append(entries, describeEntries(page.Entries)...), page.NextCursor, page.IsCurrent
		}
		if expected := model.selectEntries(func(e modelEntry) bool { return e.account%4 == uint64(firm) }); !slices.Equal(entries, expected) {
			t.Errorf("feed of firm %d = %q, expected %q", firm, entries, expected)
		}
	}
}

func TestFeedWaitsForTheConfirmAndNeverClaimsTheEndWhenCutOff(t *testing.T) {
	t.Parallel()
	node := startTestNode(t)
	request, token := &zuvarov1.ReadFeedRequest{Firm: chaintest.GetFirmName(1), Follow: true}, node.signFirmToken(1)
	node.commitBatches()
	node.commitUnconfirmed(node.SignTransfers(0, 0, newTransfer(0, 1, 1, "a")))
	page := chaintest.Must(callMethod(node.query.ReadFeed, request, token))
	if request.Cursor = page.NextCursor; len(page.Entries) != 0 || page.NextCursor.Height != 2 || page.IsCurrent {
		t.Fatalf("page = %v, expected it to stop before the unconfirmed height 2", page)
	}
	_, err := callMethod(node.query.ReadFeed, request, token)
	expectErrorCode(t, err, codeNodeBehind)

	node.confirmHeight(2)
	page = chaintest.Must(callMethod(node.query.ReadFeed, request, token))
	if request.Cursor = page.NextCursor; len(page.Entries) != 1 {
		t.Fatalf("page = %v, expected the credit", page)
	}
	if page = chaintest.Must(callMethod(node.query.ReadFeed, request, token)); !page.IsCurrent {
		t.Errorf("page at the end = %v, expected is_current", page)
	}
	node.isCutOff.Store(true)
	_, err = callMethod(node.query.ReadFeed, request, token)
	expectErrorCode(t, err, codeNodeBehind)
}

func TestPastBalancesMatchTheModelAndTheirProofsVerify(t *testing.T) {
	const heightCount, id = 10, 5
	node := startTestNode(t)
	model, token := node.commitRandomHistory(heightCount), node.signFirmToken(id%4)
	// The order makes the replay start from genesis, from the snapshot and from its last state.
	for _, requested := range []uint64{2, 3, 7, 9, 5, 1, 4, heightCount, 0} {
		height := requested
		if requested == 0 {
			height = heightCount
		}
		for _, includeProof := range []bool{false, true} {
			response := chaintest.Must(callMethod(node.query.GetBalance, &zuvarov1.GetBalanceRequest{Id: id, Height: requested, IncludeProof: includeProof}, token))
			expected := model.balances[height][id]
			if response.Height != height || response.Account.BalanceMinorUnits != expected {
				t.Fatalf("balance at height %d = %v, expected %d", height, response.Account, expected)
			}
			if !includeProof {
				continue
			}
			if verdict := node.checkProofFile(response.ProofFile); verdict.Result != verify.Valid || uint64(verdict.Height) != height || uint64(verdict.Account.Balance) != expected {
				t.Fatalf("proof at height %d has the verdict %+v", height, verdict)
			}
		}
	}
}

func TestAlteredBalanceProofIsInvalid(t *testing.T) {
	node := startTestNode(t)
	node.commitBatches()
	text := chaintest.Must(callMethod(node.query.GetBalance, &zuvarov1.GetBalanceRequest{IncludeProof: true}, node.signFirmToken(0))).ProofFile
	var report strings.Builder
	if node.check(node.checkProofFile(text).WriteText(&report)); !strings.Contains(report.String(), "10.00 USD") {
		t.Errorf("report = %q, expected the balance", report.String())
	}
	for name, alter := range map[string]func(*verify.AccountFile){
		"balance":    func(f *verify.AccountFile) { f.Proof.Account.Balance++ },
		"id":         func(f *verify.AccountFile) { f.Proof.Account.ID++ },
		"firm":       func(f *verify.AccountFile) { f.Proof.Account.Firm++ },
		"asset":      func(f *verify.AccountFile) { f.Proof.Account.Asset = chaintest.EUR },
		"closed":     func(f *verify.AccountFile) { f.Proof.Account.IsClosed = true },
		"state root": func(f *verify.AccountFile) { f.NextContext.StateRoot[0]++ },
		"height":     func(f *verify.AccountFile) { f.Header.Context.Height++ },
		"confirm":    func(f *verify.AccountFile) { f.Confirm = f.Commit.Aggregate },
	} {
		file := chaintest.Must(verify.DecodeAccountFile([]byte(text)))
		if alter(file); node.checkProofFile(string(file.Encode())).Result != verify.Invalid {
			t.Errorf("a proof with an altered %s is not invalid", name)
		}
	}
}

func TestQueriesRefuseOtherFirmsAndBadRanges(t *testing.T) {
	node := startTestNode(t)
	node.commitBatches()
	node.commitBatches()
	token := node.signFirmToken(0)
	_, balanceError := callMethod(node.query.GetBalance, &zuvarov1.GetBalanceRequest{Id: 1, Height: 1, IncludeProof: true}, token)
	_, feedError := callMethod(node.query.ReadFeed, &zuvarov1.ReadFeedRequest{Firm: chaintest.GetFirmName(1)}, token)
	expectErrorCode(t, balanceError, codePermissionDenied)
	expectErrorCode(t, feedError, codePermissionDenied)
	for _, testCase := range []struct {
		request  *zuvarov1.GetStatementRequest
		expected zuvarov1.ErrorCode
	}{
		{&zuvarov1.GetStatementRequest{Id: 1}, codePermissionDenied},
		{&zuvarov1.GetStatementRequest{Id: 99}, codeNotFound},
		{&zuvarov1.GetStatementRequest{Id: 3}, codeHistoryUnavailable},
		{&zuvarov1.GetStatementRequest{LastHeight: 3}, codeNodeBehind},
		{&zuvarov1.GetStatementRequest{FirstHeight: 2, LastHeight: 1}, codeInvalidRequest},
		{&zuvarov1.GetStatementRequest{FirstHeight: 1, StartTimeMs: 1}, codeInvalidRequest},
		{&zuvarov1.GetStatementRequest{StartTimeMs: 2, EndTimeMs: 1}, codeInvalidRequest},
		{&zuvarov1.GetStatementRequest{Cursor: &zuvarov1.StatementCursor{}}, codeInvalidRequest},
		{&zuvarov1.GetStatementRequest{PageSize: zuvarov1.MaxPageSize + 1}, codeLimitExceeded},
	} {
		_, err := callMethod(node.query.GetStatement, testCase.request, token, node.signFirmToken(3))
		expectErrorCode(t, err, testCase.expected)
	}
}

func TestNodeWithAGapSaysSoInsteadOfOmittingEntries(t *testing.T) {
	node := startTestNode(t)
	// State sync skips these heights.
	chaintest.CommitBatches(node.dependencies.State, node.SignTransfers(0, 0, newTransfer(0, 1, 100, "skipped")))
	for range testReferenceWindow {
		chaintest.CommitBatches(node.dependencies.State)
	}
	synced := chaintest.CommitBatches(node.dependencies.State)
	height := synced.Block.GetHeight()
	node.check(node.store.ResetTip(store.Commit{Header: synced.Block.Header, NextContext: synced.NextView.Context}))
	node.dependencies.History.HandleSnapshot(height)
	node.confirmHeight(node.commitUnconfirmed(node.SignTransfers(0, height, newTransfer(0, 1, 1, "stored"))).Block.GetHeight())

	token, firm := node.signFirmToken(0), chaintest.GetFirmName(0)
	_, statementError := callMethod(node.query.GetStatement, &zuvarov1.GetStatementRequest{}, token)
	_, timeError := callMethod(node.query.GetStatement, &zuvarov1.GetStatementRequest{StartTimeMs: 1}, token)
	_, balanceError := callMethod(node.query.GetBalance, &zuvarov1.GetBalanceRequest{Height: 1}, token)
	_, proofError := callMethod(node.query.GetBalance, &zuvarov1.GetBalanceRequest{Height: 1, IncludeProof: true}, token)
	_, feedError := callMethod(node.query.ReadFeed, &zuvarov1.ReadFeedRequest{Firm: firm}, token)
	_, transferError := callMethod(node.ledger.GetTransfer, &zuvarov1.GetTransferRequest{Firm: firm, Reference: "skipped"}, token)
	for _, err := range []error{statementError, timeError, balanceError, proofError, feedError, transferError} {
		expectErrorCode(t, err, codeHistoryUnavailable)
	}
	page := chaintest.Must(callMethod(node.query.GetStatement, &zuvarov1.GetStatementRequest{FirstHeight: uint64(height + 1)}, token))
	if page.Opening.Balance != "9.00" || page.Closing.Balance != "8.99" || len(page.Entries) != 1 {
		t.Errorf("statement after the gap = %v", page)
	}
}

func TestMintAndBurnAppearWithoutACounterparty(t *testing.T) {
	node := startTestNode(t)
	signAction := func(reference string, content action.Action) *types.Batch {
		body := types.BatchBody{Kind: types.ActionBatch, ActionReference: reference, Action: chaintest.Must(action.Encode(content))}
		return node.SignBody(body, chaintest.GetSigners(0)...)
	}
	mint := signAction("mint", &action.Mint{Movement: action.Movement{Account: 0, Amount: 500, Asset: chaintest.USD}})
	node.commitBatches(mint, signAction("burn", &action.Burn{Movement: action.Movement{Account: 0, Amount: 200, Asset: chaintest.USD}}))
	stream := node.openStream(newSubmitRequest(mint))
	stream.expectStatuses(mint, stream.receiveResults(1)[0], types.StatusSettled)

	token := node.signFirmToken(0)
	statement := chaintest.Must(callMethod(node.query.GetStatement, &zuvarov1.GetStatementRequest{}, token))
	feed := chaintest.Must(callMethod(node.query.ReadFeed, &zuvarov1.ReadFeedRequest{Firm: chaintest.GetFirmName(0)}, token))
	for _, entries := range [][]*zuvarov1.Entry{statement.Entries, feed.Entries} {
		var texts []string
		for _, entry := range entries {
			texts = append(texts, fmt.Sprint(entry.Direction, " ", entry.Amount, " ", entry.Reference, " ", entry.CounterpartyAccount))
		}
		if expected := []string{"credit 5.00 mint <nil>", "debit 2.00 burn <nil>"}; !slices.Equal(texts, expected) {
			t.Errorf("entries = %q, expected %q", texts, expected)
		}
	}
	if statement.Opening.Balance != "10.00" || statement.Closing.Balance != "13.00" {
		t.Errorf("statement = %v", statement)
	}
}
