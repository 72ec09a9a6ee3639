package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// FeedRequest selects a page of a firm's feed.
type FeedRequest struct {
	Firm string
	// Cursor is the first position to read: the NextCursor of the previous page, or zero for the start.
	Cursor types.Position
	// PageSize is the most outcomes in the page. With 0 it follows the speed of the link.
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
	// IsCurrent says that every entry of a transfer that was acknowledged before the call lies before NextCursor.
	IsCurrent bool
}

// ReadFeed returns the next debits and credits of a firm's accounts. Every entry is verified against its
// receipt; that none is missing, and that the accounts are the firm's, rests on the own firm or a quorum of others.
func (c *Client) ReadFeed(ctx context.Context, request FeedRequest) (*FeedPage, error) {
	if err := c.checkReadKeys(); err != nil {
		return nil, err
	}
	cursor, workTime := request.Cursor, historyReadTime
	if cursor.Height == 0 {
		cursor = types.Position{Height: 1}
	}
	if request.Follow {
		workTime += min(c.genesis.Parameters.GetBlockInterval(), maxFollowTime)
	}
	ownFirm := c.selectOwnFirm(request.Firm)
	return retryRead(ctx, c, ownFirm, func(ctx context.Context) (page *FeedPage, err error) {
		c.feedPages.readPage(ctx, &c.pool.downloads, func(ctx context.Context, pageSize uint32) (entryCount int) {
			page, err = c.runFeedPass(ctx, ownFirm, workTime, &zuvarov1.ReadFeedRequest{
				Firm: request.Firm, Cursor: convertPosition(cursor), PageSize: cmp.Or(request.PageSize, pageSize), Follow: request.Follow, IncludeProofs: true,
			})
			if err != nil {
				return 0
			}
			return len(page.Entries)
		})
		return page, err
	})
}

const (
	// maxFeedStallCount doublings make the wait for a further firm as long as the pass.
	maxFeedStallCount = 4
)

// runFeedPass collects pages until a quorum confirms one. Nodes end their pages at different cursors, and the shortest
// pages limit the confirmed one. So it waits for further firms until a quorum has no more to offer. That wait is
// brief, but it doubles after each read that it left with a short page, so that no firm can stall the feed.
func (c *Client) runFeedPass(ctx context.Context, ownFirm string, workTime time.Duration, message *zuvarov1.ReadFeedRequest) (*FeedPage, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	quorum, cursor := c.getQuorum(ownFirm), parsePosition(message.GetCursor())
	var pages []answer[*FeedPage]
	var selected *FeedPage
	err := request[*FeedPage]{
		getCandidates: func() []*node { return c.getReadNodes(ownFirm) }, workTime: workTime,
		send: func(ctx context.Context, n *node) (*FeedPage, error) { return c.readFeedPage(ctx, n, message) },
	}.collectAnswers(ctx, c.pool, quorum, func(n *node, page *FeedPage) bool {
		pages = append(pages, answer[*FeedPage]{node: n, value: page})
		hadSelection := selected != nil
		if selected = selectFeedPage(quorum, pages); selected == nil {
			return false
		}
		if !hadSelection {
			if !selected.isShort(cursor, pages) {
				c.feedStallCount.Store(0)
			}
			time.AfterFunc((c.pool.getHedgeDelay()+historyReadTime)<<c.feedStallCount.Load(), cancel)
		}
		return selected.IsCurrent || isConfirmed(quorum, pages, func(witness *FeedPage) bool {
			return witness.NextCursor.Compare(selected.NextCursor) <= 0 && (!witness.IsCurrent || len(selected.Entries) > 0)
		})
	})
	if selected == nil {
		return nil, err
	}
	if err != nil && selected.isShort(cursor, pages) {
		c.feedStallCount.Store(min(c.feedStallCount.Load()+1, maxFeedStallCount))
	}
	return selected, nil
}

// isShort reports whether one of pages has more than twice the entries of p, or leaves cursor while p does not.
func (p *FeedPage) isShort(cursor types.Position, pages []answer[*FeedPage]) bool {
	return slices.ContainsFunc(pages, func(other answer[*FeedPage]) bool {
		return len(other.value.Entries) > 2*len(p.Entries) || (p.NextCursor == cursor && other.value.NextCursor != cursor)
	})
}

func (c *Client) readFeedPage(ctx context.Context, n *node, message *zuvarov1.ReadFeedRequest) (*FeedPage, error) {
	response, err := callAuthorized(ctx, c, n, n.Query.ReadFeed, message)
	if err != nil {
		// No feed is ever absent, and a single node must not end the read with ErrNotFound.
		if converted := n.convertError(err); errors.Is(converted, ErrNotFound) {
			return nil, fmt.Errorf("%w: %s", verify.ErrInvalid, converted.Error())
		}
		return nil, err
	}
	receipts, err := c.verifyResults(ctx, n, response.GetBlocks(), response.GetProofs()...)
	if err != nil {
		return nil, err
	}
	return c.newFeedPage(response, parsePosition(message.GetCursor()), receipts)
}

// selectFeedPage returns the longest of pages that quorum confirms, or nil.
func selectFeedPage(quorum firmQuorum, pages []answer[*FeedPage]) (selected *FeedPage) {
	for _, candidate := range pages {
		if page := candidate.value; (selected == nil || page.NextCursor.Compare(selected.NextCursor) > 0) &&
			isConfirmed(quorum, pages, func(witness *FeedPage) bool { return witness.startsWith(page) }) {
			selected = &FeedPage{Entries: page.Entries, NextCursor: page.NextCursor}
		}
	}
	if selected != nil {
		selected.IsCurrent = isConfirmed(quorum, pages, func(witness *FeedPage) bool {
			return witness.IsCurrent && len(witness.getEntriesBefore(selected.NextCursor)) == len(witness.Entries)
		})
	}
	return selected
}

// startsWith reports whether p reaches the cursor of prefix, with the same entries. Their receipts cover the other fields.
func (p *FeedPage) startsWith(prefix *FeedPage) bool {
	return p.NextCursor.Compare(prefix.NextCursor) >= 0 && slices.EqualFunc(p.getEntriesBefore(prefix.NextCursor), prefix.Entries,
		func(a, b FeedEntry) bool {
			return a.Position == b.Position && a.IsDebit == b.IsDebit && a.Firm == b.Firm
		})
}

func (p *FeedPage) getEntriesBefore(cursor types.Position) []FeedEntry {
	count, _ := slices.BinarySearchFunc(p.Entries, cursor, func(entry FeedEntry, cursor types.Position) int { return entry.Position.Compare(cursor) })
	return p.Entries[:count]
}

// maxFollowTime is how long a node waits for the next block.
const maxFollowTime = 3 * time.Second

// newFeedPage checks that the entries lie between the cursors, in order, and match their receipts.
func (c *Client) newFeedPage(response *zuvarov1.ReadFeedResponse, cursor types.Position, receipts []Result) (*FeedPage, error) {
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
				Amount: proven.Amount, Asset: proven.Asset, Reference: proven.Reference,
			}
			entry.Firm, _ = c.resolveFirmName(proven.Firm, messages[0].GetFirm())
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
