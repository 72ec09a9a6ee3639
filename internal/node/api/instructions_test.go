package api

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var waitFields = types.OptionalFields{CanWait: true, Deadline: types.MaxExactInteger, EndToEndID: "E2E", MessageHash: types.Hash{7}}

func newRowWithFields(debit, credit types.AccountID, amount types.Amount, reference string, fields types.OptionalFields) types.Transfer {
	row := newTransfer(debit, credit, amount, reference)
	row.Options = chaintest.Must(types.NewRowOptions(fields))
	return row
}

// signRows returns a version 2 batch of firm.
func (n *testNode) signRows(firm types.FirmID, rows ...types.Transfer) *types.Batch {
	height := n.dependencies.History.GetHeight()
	hash, _ := n.dependencies.State.FindCheckedHash(height)
	return n.SignBody(types.BatchBody{Kind: types.TransferBatch, CheckedHeight: height, CheckedHash: hash, Transfers: rows}, chaintest.GetSigners(firm)...)
}

func (n *testNode) listInstructions(firm types.FirmID, request *zuvarov1.ListInstructionsRequest) []*zuvarov1.Instruction {
	return chaintest.Must(callMethod(n.ledger.ListInstructions, request, n.signFirmToken(firm))).Instructions
}

// submitRepeat returns the rows of a batch whose references are all used.
func (n *testNode) submitRepeat(batch *types.Batch) []*zuvarov1.RowResult {
	return chaintest.Must(callMethod(n.ledger.SubmitBatch, &zuvarov1.SubmitBatchRequest{Batch: batch.Bytes, TimeoutMs: 5000, IncludeReceiptFiles: true})).Rows
}

func expectText(t *testing.T, name string, actual any, expected string) {
	t.Helper()
	if text := fmt.Sprint(actual); text != expected {
		t.Errorf("%s = %s, expected %s", name, text, expected)
	}
}

func describePaymentData(entries []*zuvarov1.Entry) (texts []string) {
	for _, entry := range entries {
		texts = append(texts, strings.TrimSpace(fmt.Sprintln(entry.Reference, entry.Direction, entry.Status, entry.EndToEndId, entry.MessageHash[:min(len(entry.MessageHash), 2)])))
	}
	return texts
}

func TestWaitingRowIsBookedOnlyAtItsEnd(t *testing.T) {
	node, expiring := startTestNode(t), waitFields
	expiring.Deadline = node.Genesis.Time + 4000
	rows := []types.Transfer{
		newRowWithFields(0, 1, 1500, "settles", waitFields), newRowWithFields(0, 1, 9000, "expires", expiring), newRowWithFields(0, 1, 9000, "waits", waitFields),
	}
	node.commitBatches(node.signRows(0, append(rows, newTransfer(0, 1, 9000, "fails"))...))
	node.expectTransfer("settles", "waiting", 1500)
	node.commitBatches(node.signRows(2, newTransfer(2, 0, 600, "funding")))
	node.passReferenceWindow()
	node.expectTransfer("settles", "settled", 1500)

	readFeed := func(firm types.FirmID, selection zuvarov1.FeedSelection, token string) *zuvarov1.ReadFeedResponse {
		return chaintest.Must(callMethod(node.query.ReadFeed, &zuvarov1.ReadFeedRequest{Firm: chaintest.GetFirmName(firm), Selection: selection}, token))
	}
	payeeToken, submitToken := node.signFirmToken(1), signToken(submitOnlyKeyNumber, node.getClaims("firm00"))
	statement := chaintest.Must(callMethod(node.query.GetStatement, &zuvarov1.GetStatementRequest{Id: 1}, payeeToken))
	expectText(t, "statement", []any{statement.Opening.Balance, describePaymentData(statement.Entries), statement.Closing.Balance}, "[10.00 [settles credit settled E2E 07] 25.00]")
	expectText(t, "feed", describePaymentData(readFeed(1, 0, payeeToken).Entries), "[settles credit settled E2E 07]")
	expectText(t, "feed of all entries", describePaymentData(readFeed(1, zuvarov1.FeedSelection_FEED_SELECTION_ALL, payeeToken).Entries),
		"[settles credit waiting E2E 07 expires credit waiting E2E 07 waits credit waiting E2E 07 settles credit settled E2E 07 expires credit expired E2E 07]")

	feedEnds := readFeed(0, zuvarov1.FeedSelection_FEED_SELECTION_ENDS, submitToken).Ends
	request := &zuvarov1.FindEndsRequest{Firm: "firm00", References: []string{"settles", "expires", "waits", "fails", "unused"}}
	ends := chaintest.Must(callMethod(node.ledger.FindEnds, request, submitToken)).Ends
	if len(ends) != 2 || !slices.EqualFunc(ends, feedEnds, func(end *zuvarov1.End, transfer *zuvarov1.Transfer) bool {
		return proto.Equal(end.Position, transfer.Position) && request.References[end.ReferenceIndex] == transfer.Reference
	}) {
		t.Errorf("ends = %v, and those of the feed %v; expected the same two", ends, feedEnds)
	}
	_, err := callMethod(node.ledger.FindEnds, request, payeeToken)
	expectErrorCode(t, err, codePermissionDenied)

	for index := range rows {
		rows[index].Options = types.RowOptions{}
	}
	for index, row := range node.submitRepeat(node.signRows(0, rows...)) {
		expected := []string{"settled", "expired", "waiting"}[index]
		expectText(t, "repeat", []any{row.Status, row.IsRepeat, node.checkProofFile(row.ReceiptFile).Outcome.Status}, fmt.Sprintf("[%s true %[1]s]", expected))
	}
	node.isCutOff.Store(true)
	_, err = callMethod(node.ledger.FindEnds, request, submitToken)
	expectErrorCode(t, err, codeNodeBehind)
}

func TestLaggingIndexDoesNotReportASettledRowAsWaiting(t *testing.T) {
	node := startTestNode(t)
	node.commitBatches(node.signRows(0, newRowWithFields(0, 1, 1500, "row", waitFields)))
	node.dependencies.Index = nil // The handler keeps it, and it gets no further block.
	node.commitBatches(node.signRows(2, newTransfer(2, 0, 600, "funding")))
	if response, err := node.getTransfer("row"); err == nil && response.Transfer.Status != "settled" {
		t.Errorf("the row is %s, expected settled or an error", response.Transfer.Status)
	}
}

func TestPartyFindsOnlyItsOwnOutcomesUnderAnotherFirmsReference(t *testing.T) {
	node := startTestNode(t)
	node.commitBatches(node.signRows(0, newTransfer(0, 1, 1, "paid"), newTransfer(0, 1, 9000, "failed"), newRowWithFields(0, 1, 9000, "waits", waitFields)))
	getTransfer := func(firm types.FirmID, reference string) (*zuvarov1.GetTransferResponse, error) {
		return callMethod(node.ledger.GetTransfer, &zuvarov1.GetTransferRequest{Firm: "firm00", Reference: reference}, node.signFirmToken(firm))
	}
	expectText(t, "statuses", []string{chaintest.Must(getTransfer(1, "paid")).Transfer.Status, chaintest.Must(getTransfer(1, "waits")).Transfer.Status}, "[settled waiting]")
	messages := map[string]bool{}
	for reference, firm := range map[string]types.FirmID{"paid": 2, "waits": 2, "failed": 1, "unused": 1} {
		_, err := getTransfer(firm, reference)
		messages[strings.Replace(expectErrorCode(t, err, codePermissionDenied).Message, reference, "", 1)] = true
	}
	node.commitBatches(node.signRows(3, newTransfer(3, 2, 1, "paid")))
	_, err := callMethod(node.ledger.GetTransfer, &zuvarov1.GetTransferRequest{Firm: "firm03", Reference: "paid"}, node.signFirmToken(1))
	expectErrorCode(t, err, codeHistoryUnavailable)
	if len(messages) != 1 {
		t.Errorf("the refusals are %v, expected one that does not tell whether the reference is used", messages)
	}
}

func TestMemberOfACycleReadsOnlyItsOwnPart(t *testing.T) {
	node := startTestNode(t)
	newPosition := func(account types.AccountID, amount types.Amount, isDebit bool) action.Position {
		return action.Position{Account: account, Amount: amount, Asset: chaintest.USD, IsDebit: isDebit}
	}
	cycle := &action.PostCycle{Deadline: types.MaxExactInteger, Positions: []action.Position{newPosition(1, 1001, true), newPosition(2, 1101, false), newPosition(3, 100, true)}}
	for _, firm := range []types.FirmID{1, 3} {
		node.commitBatches(node.signAction(firm, "mandate", &action.GrantMandate{Account: types.AccountID(firm), DailyCap: 5000, Expiry: types.MaxExactInteger}))
	}
	node.commitBatches(node.signAction(0, "cycle", cycle))
	for firm, expected := range []string{"[3 [firm01 0.01]]", "[1 [firm01 0.01]]", "[1 []]", "[1 []]"} {
		listed := node.listInstructions(types.FirmID(firm), &zuvarov1.ListInstructionsRequest{Firm: chaintest.GetFirmName(types.FirmID(firm))})[0]
		var shortfalls []string
		for _, shortfall := range listed.Shortfalls {
			shortfalls = append(shortfalls, shortfall.Firm, shortfall.AmountDecimal)
		}
		expectText(t, fmt.Sprint("legs and shortfalls for firm ", firm), []any{len(listed.Legs), shortfalls}, expected)
	}
	request := &zuvarov1.GetTransferRequest{Firm: "firm00", Reference: "cycle", IncludeLegs: true}
	expectText(t, "status of the open cycle", chaintest.Must(callMethod(node.ledger.GetTransfer, request, node.signFirmToken(3))).Transfer.Status, "pending")

	node.commitBatches(node.signRows(0, newTransfer(0, 1, 1, "top-up")))
	own := chaintest.Must(callMethod(node.ledger.GetTransfer, request, node.signFirmToken(3)))
	expectText(t, "member's end", []any{own.Transfer.Status, own.Transfer.Kind, own.Transfer.AmountDecimal, len(own.Legs), len(own.LegProofs.Outcomes)}, "[settled debit 1.00 1 1]")
	legs := chaintest.Must(callMethod(node.ledger.GetTransfer, request, node.signFirmToken(0))).Legs
	_, err := callMethod(node.ledger.GetReceipts, &zuvarov1.GetReceiptsRequest{Positions: []*zuvarov1.Position{legs[0].Position}, IsCompact: true}, node.signFirmToken(3))
	expectErrorCode(t, err, codePermissionDenied)
	mandates := chaintest.Must(callMethod(node.ledger.ListMandates, &zuvarov1.ListMandatesRequest{Firm: "firm03"}, node.signFirmToken(3))).Mandates
	expectText(t, "legs of the house, and the member's mandates", []any{len(legs), len(mandates), mandates[0].UsedDecimal}, "[3 1 1.00]")

	cycle.Deadline--
	row := node.submitRepeat(node.signAction(0, "cycle", cycle))[0]
	expectText(t, "rerun with another deadline", []any{row.Status, row.IsRepeat}, "[settled true]")
}

func TestPostThatNobodyHasApprovedRevealsNoBalance(t *testing.T) {
	node := startTestNode(t)
	post := &action.PostInstruction{Deadline: types.MaxExactInteger, Rows: []action.GroupRow{{Debit: 1, Credit: 0, Amount: 1001, Asset: chaintest.USD}}}
	request := &zuvarov1.ListInstructionsRequest{Submitter: "firm00", Reference: "probe"}
	node.commitBatches(node.signAction(0, "probe", post))
	expectText(t, "shortfalls for the poster and the owner", []any{node.listInstructions(0, request)[0].Shortfalls, node.listInstructions(1, request)[0].Shortfalls[0].AmountDecimal}, "[[] 0.01]")
	expectText(t, "instructions for another firm", node.listInstructions(2, request), "[]")
	node.commitBatches(node.signAction(1, "approval", &action.ApproveGroup{Group: post.GetID(0, "probe")}))
	shortfall := node.listInstructions(0, request)[0].Shortfalls[0]
	expectText(t, "shortfall after the approval", []any{shortfall.Firm, shortfall.AmountMinorUnits}, "[firm01 0]")
}

func TestPagesListEachInstructionOnceWithinTheirSize(t *testing.T) {
	const rowCount = 2 * types.MaxBatchTransfers
	node, fields := startTestNode(t), waitFields
	fields.EndToEndID = strings.Repeat("e", types.MaxEndToEndIDLength)
	rows := make([]types.Transfer, rowCount)
	for index := range rows {
		rows[index] = newRowWithFields(0, 1, 9000, fmt.Sprintf("row-%060d", index), fields)
	}
	for chunk := range slices.Chunk(rows, 1024) {
		node.commitBatches(node.signRows(0, chunk...))
	}
	listedCount, request := 0, &zuvarov1.ListInstructionsRequest{Firm: "firm01", Kind: "row"}
	for hasMore := true; hasMore; hasMore = request.Cursor != 0 {
		page := chaintest.Must(callMethod(node.ledger.ListInstructions, request, node.signFirmToken(1)))
		for _, instruction := range page.Instructions {
			expectText(t, "reference", instruction.Reference, rows[listedCount].Reference)
			listedCount++
		}
		if request.Cursor = page.NextCursor; proto.Size(page) > 4<<20 {
			t.Errorf("a page has %d bytes, expected at most 4 MiB", proto.Size(page))
		}
	}
	expectText(t, "listed rows", listedCount, fmt.Sprint(rowCount))
	for request, code := range map[*zuvarov1.ListInstructionsRequest]zuvarov1.ErrorCode{
		{Firm: "firm00"}: codePermissionDenied, {}: codeInvalidRequest, {Firm: "firm01", Kind: "rows"}: codeInvalidRequest, {Id: "12"}: codeInvalidRequest,
	} {
		_, err := callMethod(node.ledger.ListInstructions, request, node.signFirmToken(1))
		expectErrorCode(t, err, code)
	}
}

func TestEndAndPayloadAreReadFromAPartOfAnOldBlock(t *testing.T) {
	node := startTestNode(t)
	post := &action.PostInstruction{Deadline: types.MaxExactInteger, Rows: []action.GroupRow{
		{Debit: 1, Credit: 0, Amount: 5, Asset: chaintest.USD}, {Debit: 0, Credit: 4, Amount: 6, Asset: chaintest.USD},
	}}
	posting := node.signAction(1, "post", post)
	node.commitBatches(append(node.signBatches(40, 50), posting)...)
	node.commitBatches(append(node.signBatches(40, 50), node.signAction(0, "approval", &action.ApproveGroup{Group: post.GetID(1, "post")}))...)
	for node.dependencies.History.FindRecentBlock(2) != nil {
		node.commitBatches()
	}
	approverToken := signToken(submitOnlyKeyNumber, node.getClaims("firm00"))
	end := chaintest.Must(callMethod(node.ledger.GetTransfer, &zuvarov1.GetTransferRequest{Firm: "firm01", Reference: "post", IncludeLegs: true}, approverToken))
	outcome := node.verifyOutcomeProof([]*zuvarov1.ConfirmedBlock{end.Block}, end.Proof)
	expectText(t, "end for a key without the read role", []any{outcome.Status, outcome.Transfer.Amount, len(end.Legs)}, "[settled 6 2]")
	request := &zuvarov1.GetReceiptsRequest{Positions: []*zuvarov1.Position{{Height: 1, Index: 2000}}, IsCompact: true, IncludePayloads: true}
	if payloads := chaintest.Must(callMethod(node.ledger.GetReceipts, request, node.signFirmToken(1))).Subsets[0].Payloads; !slices.Equal(payloads[2000], posting.Action) {
		t.Errorf("payloads = %x, expected %x at index 2000", payloads, posting.Action)
	}
}

func TestMerePayeeListsOnlyItsOwnLegs(t *testing.T) {
	node := startTestNode(t)
	rows := []types.Transfer{newRowWithFields(0, 2, 9000, "first", waitFields), newRowWithFields(4, 1, 1, "second", waitFields)}
	hash, _ := node.dependencies.State.FindCheckedHash(0)
	group := node.SignBody(types.BatchBody{Kind: types.GroupBatch, CheckedHash: hash, Transfers: rows, RowSigners: []uint8{0, 0}}, chaintest.GetSigners(0)...)
	node.commitBatches(group, node.signAction(0, "post", &action.PostInstruction{Deadline: types.MaxExactInteger, Rows: []action.GroupRow{
		{Debit: 3, Credit: 2, Amount: 9000, Asset: chaintest.USD}, {Debit: 0, Credit: 1, Amount: 1, Asset: chaintest.USD},
	}}))
	for firm, expected := range map[types.FirmID]string{1: "[[second 1 false [] 0] [post 1 false [] 0]]", 3: "[[post 2 true [firm03] 1]]"} {
		var listed [][]any
		for _, instruction := range node.listInstructions(firm, &zuvarov1.ListInstructionsRequest{Firm: chaintest.GetFirmName(firm)}) {
			listed = append(listed, []any{instruction.Reference, len(instruction.Legs), instruction.Id != "", instruction.MissingFirms, len(instruction.Shortfalls)})
		}
		expectText(t, fmt.Sprint("reference, legs, id, missing firms and shortfalls for firm ", firm), listed, expected)
	}
}

func TestMerePayeeOfAPostedGroupReadsOnlyItsOwnRow(t *testing.T) {
	node := startTestNode(t)
	node.commitBatches(node.signAction(0, "post", &action.PostGroup{Deadline: types.MaxExactInteger, Rows: []action.GroupRow{
		{Debit: 0, Credit: 1, Amount: 1, Asset: chaintest.USD}, {Debit: 2, Credit: 3, Amount: 1, Asset: chaintest.USD},
	}}))
	for firm, expected := range []string{"[2 true 1]", "[1 false 0]", "[2 true 1]", "[1 false 0]"} {
		listed := node.listInstructions(types.FirmID(firm), &zuvarov1.ListInstructionsRequest{Submitter: "firm00", Reference: "post"})[0]
		groups := chaintest.Must(callMethod(zuvarov1connect.NewGovernanceServiceClient(node.httpClient, node.url).ListGroups, new(zuvarov1.ListGroupsRequest), node.signFirmToken(types.FirmID(firm)))).Groups
		expectText(t, fmt.Sprint("legs, id and groups for firm ", firm), []any{len(listed.Legs), listed.Id != "", len(groups)}, expected)
	}
}

func TestSignerOfAGroupLooksUpEachOfItsRows(t *testing.T) {
	node := startTestNode(t)
	rows := []types.Transfer{newTransfer(3, 0, 1, "first"), newTransfer(0, 2, 1, "second")}
	hash, _ := node.dependencies.State.FindCheckedHash(0)
	node.commitBatches(node.SignBody(types.BatchBody{Kind: types.GroupBatch, CheckedHash: hash, Transfers: rows, RowSigners: []uint8{1, 0}}, chaintest.GetSigners(0, 3)...))
	request := &zuvarov1.GetTransferRequest{Firm: "firm00", Reference: "second", IncludeLegs: true}
	for firm, expected := range map[types.FirmID]string{3: "[second 2]", 2: "[second 1]"} {
		response := chaintest.Must(callMethod(node.ledger.GetTransfer, request, node.signFirmToken(firm)))
		expectText(t, fmt.Sprint("reference and legs for firm ", firm), []any{response.Transfer.Reference, len(response.Legs)}, expected)
	}
}

func TestCounterpartyAndApproverReadEveryEndedLeg(t *testing.T) {
	node := startTestNode(t)
	// Firm 0 owns the accounts 0 and 4, so the first leg touches no account of firm 1.
	ownLeg, payment := action.GroupRow{Debit: 0, Credit: 4, Amount: 1, Asset: chaintest.USD}, action.GroupRow{Debit: 0, Credit: 1, Amount: 2, Asset: chaintest.USD}
	newSide := func(counterparty types.FirmID) action.Action {
		return &action.PostInstruction{Deadline: types.MaxExactInteger, Rows: []action.GroupRow{ownLeg, payment}, TradeID: "T", Counterparty: counterparty}
	}
	post := &action.PostInstruction{Deadline: types.MaxExactInteger, Rows: []action.GroupRow{ownLeg, {Debit: 3, Credit: 2, Amount: 1, Asset: chaintest.USD}}}
	node.commitBatches(node.signAction(0, "trade", newSide(1)), node.signAction(0, "post", post))
	node.commitBatches(node.signAction(1, "side", newSide(0)), node.signAction(3, "approval", &action.ApproveGroup{Group: post.GetID(0, "post")}))
	for _, test := range []struct {
		reference string
		reader    types.FirmID
		legCount  int
	}{{"trade", 1, 2}, {"trade", 2, 0}, {"post", 3, 2}, {"post", 2, 1}, {"post", 1, 0}} {
		request := &zuvarov1.GetTransferRequest{Firm: "firm00", Reference: test.reference, IncludeLegs: true}
		token, all := node.signFirmToken(test.reader), chaintest.Must(callMethod(node.ledger.GetTransfer, request, node.signFirmToken(0)))
		response, _ := callMethod(node.ledger.GetTransfer, request, token)
		counts := []int{len(response.GetLegs()), 0, 0, 0}
		for _, leg := range all.Legs {
			_, transferErr := callMethod(node.ledger.GetTransfer, &zuvarov1.GetTransferRequest{Position: leg.Position}, token)
			_, receiptErr := callMethod(node.ledger.GetReceipts, &zuvarov1.GetReceiptsRequest{Positions: []*zuvarov1.Position{leg.Position}}, token)
			_, subsetErr := callMethod(node.ledger.GetReceipts, &zuvarov1.GetReceiptsRequest{Positions: []*zuvarov1.Position{leg.Position}, IsCompact: true}, token)
			for index, err := range []error{transferErr, receiptErr, subsetErr} {
				if err == nil {
					counts[index+1]++
				}
			}
		}
		expectText(t, fmt.Sprint("legs by reference and in three reads by position for ", test), counts, fmt.Sprint(slices.Repeat([]int{test.legCount}, 4)))
	}
}

func TestHouseReadsAShortfallOnlyWhileAMandateCoversIt(t *testing.T) {
	node := startProtocolNode(t, types.Protocol5)
	newGrant := func(dailyCap types.Amount) action.Action {
		return &action.GrantMandate{Account: 1, DailyCap: dailyCap, Expiry: types.MaxExactInteger}
	}
	node.commitBatches(node.signAction(1, "mandate", newGrant(5000)))
	node.commitBatches(node.signAction(0, "cycle", &action.PostCycle{Deadline: types.MaxExactInteger, Positions: []action.Position{
		{Account: 1, Amount: 1001, Asset: chaintest.USD, IsDebit: true}, {Account: 2, Amount: 1001, Asset: chaintest.USD},
	}}))
	request := &zuvarov1.ListInstructionsRequest{Submitter: "firm00", Reference: "cycle"}
	for index, step := range []struct {
		change   action.Action
		expected string
	}{{newGrant(1000), "[0 1]"}, {newGrant(1001), "[1 1]"}, {&action.RevokeMandate{Account: 1}, "[0 1]"}, {newGrant(5000), "[0 1]"}} {
		node.commitBatches(node.signAction(1, fmt.Sprint("change-", index), step.change))
		counts := []int{len(node.listInstructions(0, request)[0].Shortfalls), len(node.listInstructions(1, request)[0].Shortfalls)}
		expectText(t, fmt.Sprint("shortfalls for the house and the member after change ", index), counts, step.expected)
	}
}
