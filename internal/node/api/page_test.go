package api

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/statements"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const defaultGRPCMessageBytes = 4 << 20

func TestDefaultPagesFitTheDefaultMessageLimitOfGRPC(t *testing.T) {
	const batchCount, rowCount = 11, 1000
	node := startTestNode(t)
	var batches []*types.Batch
	for batch := range batchCount {
		transfers := make([]types.Transfer, rowCount)
		for row := range transfers {
			transfers[row] = newTransfer(0, 0, 1, fmt.Sprintf("R%0*d", types.MaxReferenceLength-1, batch*rowCount+row))
		}
		batches = append(batches, node.SignTransfers(0, 0, transfers...))
	}
	node.commitBatches(batches...)
	token := node.signFirmToken(0)
	checkPage := func(page proto.Message) {
		t.Helper()
		if size := proto.Size(page); size > defaultGRPCMessageBytes {
			t.Errorf("a page has %d bytes, expected at most %d", size, defaultGRPCMessageBytes)
		}
	}
	for _, isCompact := range []bool{false, true} {
		outcomeCount, request := 0, &zuvarov1.ReadFeedRequest{Firm: chaintest.GetFirmName(0), IncludeProofs: true, IsCompact: isCompact}
		for isCurrent := false; !isCurrent; {
			page := chaintest.Must(callMethod(node.query.ReadFeed, request, token))
			checkPage(page)
			for _, block := range page.FeedBlocks {
				outcomeCount += len(block.Outcomes)
			}
			outcomeCount, request.Cursor, isCurrent = outcomeCount+len(page.Proofs), page.NextCursor, page.IsCurrent
		}
		if outcomeCount != batchCount*rowCount {
			t.Errorf("the feed has %d outcomes with is_compact = %t, expected %d", outcomeCount, isCompact, batchCount*rowCount)
		}
	}
	entryCount := 0
	for request := new(zuvarov1.GetStatementRequest); entryCount == 0 || request.Cursor != nil; {
		page := chaintest.Must(callMethod(node.query.GetStatement, request, token))
		checkPage(page)
		entryCount, request.Cursor = entryCount+len(page.Entries), page.NextCursor
	}
	if entryCount != 2*batchCount*rowCount {
		t.Errorf("the statement has %d entries, expected %d", entryCount, 2*batchCount*rowCount)
	}
	cases := make([]*zuvarov1.EvidenceCase, 256)
	for index := range cases {
		cases[index] = &zuvarov1.EvidenceCase{Id: strings.Repeat("0", 100<<10)}
	}
	checkPage(&zuvarov1.ListEvidenceResponse{Cases: limitPageBytes(cases)})
}

func TestStatementPageEndsAfterItsBlocksAndContinues(t *testing.T) {
	const heightCount = minPageHeights + 6
	node := startTestNode(t)
	for height := range types.Height(heightCount) {
		node.commitBatches(node.SignTransfers(0, height, newTransfer(0, 1, 1, fmt.Sprint("row-", height))))
	}
	getPage := func(request *zuvarov1.GetStatementRequest) *zuvarov1.GetStatementResponse {
		return chaintest.Must(callMethod(node.query.GetStatement, request, node.signFirmToken(0)))
	}
	first := getPage(new(zuvarov1.GetStatementRequest))
	second := getPage(&zuvarov1.GetStatementRequest{Cursor: first.NextCursor})
	whole := getPage(&zuvarov1.GetStatementRequest{PageSize: heightCount * outcomesPerPageHeight})
	if len(first.Entries) != minPageHeights || len(second.Entries) != 6 || second.NextCursor != nil || len(whole.Entries) != heightCount {
		t.Errorf("the pages have %d, %d and %d entries, expected %d, 6 and %d", len(first.Entries), len(second.Entries), len(whole.Entries), minPageHeights, heightCount)
	}
}

func TestCompactFeedProvesTheEntriesOfThePlainOne(t *testing.T) {
	node := startTestNode(t)
	node.commitRandomHistory(10)
	for pageSize := range uint32(4) {
		firm := types.FirmID(pageSize)
		request := &zuvarov1.ReadFeedRequest{Firm: chaintest.GetFirmName(firm), PageSize: pageSize}
		expected, actual := describeEntries(chaintest.Must(callMethod(node.query.ReadFeed, &zuvarov1.ReadFeedRequest{Firm: request.Firm}, node.signFirmToken(firm))).Entries), []string(nil)
		for request.IsCompact = true; ; {
			page := chaintest.Must(callMethod(node.query.ReadFeed, request, node.signFirmToken(firm)))
			for _, block := range page.FeedBlocks {
				actual = append(actual, describeFeedBlock(block, page.FirmNames)...)
			}
			if request.Cursor = page.NextCursor; page.IsCurrent {
				break
			}
		}
		if fmt.Sprint(actual) != fmt.Sprint(expected) || len(expected) == 0 {
			t.Errorf("compact feed of firm %d = %q, expected %q", firm, actual, expected)
		}
	}
}

// describeFeedBlock is describeEntries for a block, and panics unless its proof is valid.
func describeFeedBlock(block *zuvarov1.FeedBlock, firmNames []string) (texts []string) {
	confirmation := chaintest.Must(verify.DecodeConfirmation(block.Block.Confirmation))
	var outcomes []types.Outcome
	for _, encoded := range block.Outcomes {
		outcomes = append(outcomes, chaintest.Must(types.DecodeOutcome(encoded)))
	}
	verified := chaintest.Must(confirmation.VerifyScatteredOutcomes(outcomes, block.Indexes, block.Block.OutcomeCount, chaintest.Must(verify.DecodeHashes(block.Proof))))
	for offset := range outcomes {
		chaintest.Must(confirmation.VerifyOutcomes(outcomes[offset:offset+1], verified.GetProof(offset)))
		for e := range outcomes[offset].GetEntries() {
			if position := verified.GetPosition(offset); block.Sides[offset]&zuvarov1.GetFeedSide(e.IsDebit) != 0 {
				texts = append(texts, fmt.Sprint(uint64(position.Height), position.Index, int64(confirmation.Header.Payload.Time), uint64(e.Account), e.GetDirection(),
					uint64(e.Amount), uint64(e.Counterparty), firmNames[e.Firm], e.Reference))
			}
		}
	}
	return texts
}

// partialArchive serves the heights that it has.
type partialArchive struct {
	historygen.SilentArchive
	heights map[types.Height]*store.Committed
}

func (a partialArchive) ReadCommitted(height types.Height) (*store.Committed, error) {
	if a.heights[height] == nil {
		return nil, store.ErrNotFound
	}
	return a.heights[height], nil
}

func TestStatementPageEndsBeforeARowThatTheArchiveLacks(t *testing.T) {
	node := startTestNode(t, func(node *testNode, dependencies *Dependencies) {
		dependencies.History = history.New(history.Config{Store: node.store.GetFullHistory(), RequestConfirm: node.requestConfirm})
		dependencies.Statements = statements.Open(statements.Config{
			FileSystem: crashfs.New(), Directory: "statements", Store: node.store, IndexesFirm: dependencies.Index.IndexesFirm, FindOwners: dependencies.State.FindOwners,
		})
		t.Cleanup(func() { node.check(dependencies.Statements.Close()) })
	})
	archive := partialArchive{func() {}, map[types.Height]*store.Committed{}}
	for height := range types.Height(8) {
		node.commitBatches(node.SignTransfers(0, height, newTransfer(0, 1, 1, fmt.Sprint("row-", height))))
		archive.heights[height+1] = chaintest.Must(node.store.ReadCommitted(height + 1))
	}
	node.check(node.dependencies.Statements.WaitUntilCovered(t.Context(), 0, store.Range{First: 1, Last: 8}))
	delete(archive.heights, 3)
	node.store.SetArchive(archive)
	node.check(node.store.Prune(5))
	token := node.signFirmToken(0)
	page := chaintest.Must(callMethod(node.query.GetStatement, new(zuvarov1.GetStatementRequest), token))
	if len(page.Entries) != 2 || page.NextCursor.GetPosition().GetHeight() != 3 || page.Opening.Balance != "10.00" || page.Closing.Balance != "9.92" {
		t.Fatalf("page = %v, expected two entries and a cursor at height 3", page)
	}
	_, err := callMethod(node.query.GetStatement, &zuvarov1.GetStatementRequest{Cursor: page.NextCursor}, token)
	expectErrorCode(t, err, codeHistoryUnavailable)
	if balance := chaintest.Must(callMethod(node.query.GetBalance, &zuvarov1.GetBalanceRequest{Height: 3}, token)); balance.Account.Balance != "9.97" {
		t.Errorf("balance at height 3 = %v, expected 9.97 without its block", balance)
	}
}
