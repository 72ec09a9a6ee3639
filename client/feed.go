package client

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// FeedRequest selects a page of a firm's feed.
type FeedRequest struct {
	Firm string
	// Cursor is the first position to read: the NextCursor of the previous page, or zero for the start.
	Cursor types.Position
	// PageSize is the most outcomes in the page; 0 selects the limit.
	PageSize uint32
	// Follow waits briefly for the next block at the end of the chain.
	Follow bool
}

// FeedEntry is an entry with the verified receipt of its outcome.
type FeedEntry struct {
	Entry
	Receipt *Result
}

// FeedPage holds all entries of a firm from the requested cursor up to NextCursor.
type FeedPage struct {
	Entries []FeedEntry
	// NextCursor is valid on any node. Store it in the same transaction as the entries.
	NextCursor types.Position
	// IsCurrent says that every transfer acknowledged before the call lies before NextCursor.
	IsCurrent bool
}

// ReadFeed returns the next debits and credits of a firm's accounts. Every entry is verified against its
// receipt; that none is missing, and that the accounts are the firm's, rests on a trusted node.
func (c *Client) ReadFeed(ctx context.Context, request FeedRequest) (*FeedPage, error) {
	cursor, workTime := request.Cursor, historyReadTime
	if cursor.Height == 0 {
		cursor = types.Position{Height: 1}
	}
	if request.Follow {
		workTime += min(c.genesis.Parameters.GetBlockInterval(), maxFollowTime)
	}
	message := &zuvarov1.ReadFeedRequest{
		Firm: request.Firm, Cursor: convertPosition(cursor), PageSize: request.PageSize, Follow: request.Follow, IncludeProofs: true,
	}
	return runQuery(ctx, c, workTime, message, func(ctx context.Context, n *node, call *connect.Request[zuvarov1.ReadFeedRequest]) (*FeedPage, error) {
		response, err := n.Query.ReadFeed(ctx, call)
		if err != nil {
			return nil, err
		}
		receipts, err := c.verifyResults(ctx, n, response.Msg.GetBlocks(), response.Msg.GetProofs()...)
		if err != nil {
			return nil, err
		}
		return newFeedPage(response.Msg, cursor, receipts)
	})
}

// maxFollowTime is how long a node waits for the next block.
const maxFollowTime = 3 * time.Second

// newFeedPage checks that the entries lie between the cursors, in order, and match their receipts.
func newFeedPage(response *zuvarov1.ReadFeedResponse, cursor types.Position, receipts []Result) (*FeedPage, error) {
	page := &FeedPage{NextCursor: parsePosition(response.GetNextCursor()), IsCurrent: response.GetIsCurrent()}
	messages := response.GetEntries()
	for index := range receipts {
		receipt := &receipts[index]
		position := types.Position{Height: receipt.Height, Index: receipt.Index}
		if position.Compare(cursor) < 0 {
			return nil, fmt.Errorf("%w: the feed goes back to height %d, index %d", verify.ErrInvalid, position.Height, position.Index)
		}
		cursor = types.Position{Height: position.Height, Index: position.Index + 1}
		for proven := range receipt.GetOutcome().GetEntries() {
			if len(messages) == 0 || parsePosition(messages[0].GetPosition()) != position || messages[0].GetDirection() != proven.GetDirection() {
				continue // That side of the transfer belongs to another firm.
			}
			entry := Entry{
				Position: position, Time: receipt.outcomes.Confirmation.Header.Payload.Time.ToTime(), Account: proven.Account, IsDebit: proven.IsDebit,
				Amount: proven.Amount, Asset: proven.Asset, Firm: messages[0].GetFirm(), Reference: proven.Reference,
			}
			if proven.HasCounterparty {
				entry.Counterparty = &proven.Counterparty
			}
			page.Entries, messages = append(page.Entries, FeedEntry{entry, receipt}), messages[1:]
		}
	}
	if len(messages) > 0 || page.NextCursor.Compare(cursor) < 0 {
		return nil, fmt.Errorf("%w: the feed has %d entries without a receipt, or a cursor that goes back", verify.ErrInvalid, len(messages))
	}
	return page, nil
}
