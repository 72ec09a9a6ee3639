package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/prefetch"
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
	// IncludesUnbooked adds the entries of waiting rows, and of instructions that have ended without settlement. Read Entry.Status.
	IncludesUnbooked bool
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
	if request.IncludesUnbooked {
		return c.readSelectedFeed(ctx, request, zuvarov1.FeedSelection_FEED_SELECTION_ALL)
	}
	return c.readSelectedFeed(ctx, request, zuvarov1.FeedSelection_FEED_SELECTION_UNSPECIFIED)
}

// readSelectedFeed gives each end of FEED_SELECTION_ENDS an entry with only a position and a receipt.
func (c *Client) readSelectedFeed(ctx context.Context, request FeedRequest, selection zuvarov1.FeedSelection) (*FeedPage, error) {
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
				Firm: request.Firm, Cursor: convertPosition(cursor), PageSize: cmp.Or(request.PageSize, pageSize), Follow: request.Follow,
				IncludeProofs: true, IsCompact: true, Selection: selection,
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
		getCandidates: func() []*node { return c.getHistoryNodes(ownFirm) }, workTime: workTime,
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
	call := func(ctx context.Context, message *zuvarov1.ReadFeedRequest) (*zuvarov1.ReadFeedResponse, error) {
		return callAuthorized(ctx, c, n, n.Query.ReadFeed, message)
	}
	if n.isOwnedBy(c.selectOwnFirm(message.GetFirm())) { // Only an own node's page always gives the next cursor.
		call = c.feedPrefetcher.wrapCall(c.lifetime, n, call)
	}
	response, err := call(ctx, message)
	if err != nil {
		// No feed is ever absent, and a single node must not end the read with ErrNotFound.
		if converted := n.convertError(err); errors.Is(converted, ErrNotFound) {
			return nil, fmt.Errorf("%w: %s", verify.ErrInvalid, converted.Error())
		}
		return nil, err
	}
	if err := compactEntries(response); err != nil {
		return nil, err
	}
	page := &FeedPage{NextCursor: parsePosition(response.GetNextCursor()), IsCurrent: response.GetIsCurrent()}
	blocks, cursor := response.GetFeedBlocks(), parsePosition(message.GetCursor())
	var blockEntries [][]FeedEntry
	for entries, err := range prefetch.ReadInOrder(ctx, len(blocks), runtime.GOMAXPROCS(0), func(ctx context.Context, index int) ([]FeedEntry, error) {
		return c.verifyFeedBlock(ctx, n, blocks[index], response.GetFirmNames(), message.GetSelection())
	}) {
		if err != nil {
			return nil, err
		}
		if first := entries[0].Position; first.Compare(cursor) < 0 {
			return nil, fmt.Errorf("%w: the feed goes back to height %d, index %d", verify.ErrInvalid, first.Height, first.Index)
		}
		last := entries[len(entries)-1].Position
		blockEntries, cursor = append(blockEntries, entries), types.Position{Height: last.Height, Index: last.Index + 1}
	}
	if page.NextCursor.Compare(cursor) < 0 {
		return nil, fmt.Errorf("%w: the feed's cursor goes back to height %d, index %d", verify.ErrInvalid, page.NextCursor.Height, page.NextCursor.Index)
	}
	page.Entries = slices.Concat(blockEntries...)
	return page, nil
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

// compactEntries converts the answer of a node of release 0.4.0, which ignores is_compact, and serves clients during an upgrade.
// The proof of one outcome is also its joint proof.
func compactEntries(response *zuvarov1.ReadFeedResponse) error {
	entries, blocks := response.GetEntries(), map[uint64]*zuvarov1.ConfirmedBlock{}
	for _, block := range response.GetBlocks() {
		blocks[block.GetHeight()] = block
	}
	for _, proof := range response.GetProofs() {
		outcome, err := types.DecodeOutcome(proof.GetOutcome())
		if err != nil {
			return err
		}
		position, sides := proof.GetPosition(), byte(0)
		response.FirmNames = append(response.FirmNames, make([]string, max(int(outcome.Firm)+1-len(response.FirmNames), 0))...)
		for ; len(entries) > 0 && parsePosition(entries[0].GetPosition()) == parsePosition(position); entries = entries[1:] {
			sides, response.FirmNames[outcome.Firm] = sides|zuvarov1.GetFeedSide(entries[0].GetDirection() == "debit"), entries[0].GetFirm()
		}
		response.FeedBlocks = append(response.FeedBlocks, &zuvarov1.FeedBlock{
			Block: blocks[position.GetHeight()], Indexes: []uint32{position.GetIndex()}, Outcomes: [][]byte{proof.GetOutcome()}, Sides: []byte{sides}, Proof: proof.GetProof(),
		})
	}
	if len(entries) > 0 {
		return fmt.Errorf("%w: the feed has %d entries without a receipt", verify.ErrInvalid, len(entries))
	}
	return nil
}

// verifyFeedBlock returns the entries of message in order, of which there is at least one.
func (c *Client) verifyFeedBlock(ctx context.Context, n *node, message *zuvarov1.FeedBlock, firmNames []string, selection zuvarov1.FeedSelection,
) ([]FeedEntry, error) {
	verified, err := c.verifyJointOutcomes(ctx, n, message)
	if err != nil {
		return nil, err
	}
	sides, outcomes, confirmation := message.GetSides(), verified.Outcomes, verified.Confirmation
	if len(sides) != len(outcomes) {
		return nil, fmt.Errorf("%w: %d outcomes of the feed have %d sides", verify.ErrInvalid, len(outcomes), len(sides))
	}
	entryCount := len(sides) + bytes.Count(sides, []byte{zuvarov1.GetFeedSide(true) | zuvarov1.GetFeedSide(false)})
	entries, receipts, blockTime := make([]FeedEntry, 0, entryCount), make([]Result, len(outcomes)), confirmation.Header.Payload.Time.ToTime()
	// An entry's Counterparty must not point into a verified outcome.
	counterparties := make([]types.AccountID, 0, entryCount)
	for offset := range outcomes {
		receipts[offset] = c.newResult(verified, offset)
		position, provenSides, claimedName := verified.GetPosition(offset), byte(0), ""
		if firm := int(outcomes[offset].Firm); firm < len(firmNames) {
			claimedName = firmNames[firm]
		}
		if selection == zuvarov1.FeedSelection_FEED_SELECTION_ENDS {
			entries = append(entries, FeedEntry{Entry{Position: position}, &receipts[offset]})
			continue
		}
		booked, fields := &outcomes[offset], outcomes[offset].Transfer.Options.GetFields()
		if selection == zuvarov1.FeedSelection_FEED_SELECTION_ALL && booked.Status != types.StatusSettled {
			booked = new(outcomes[offset])
			booked.Status = types.StatusSettled
		}
		for proven := range booked.GetEntries() {
			side := zuvarov1.GetFeedSide(proven.IsDebit)
			if sides[offset]&side == 0 {
				continue // That side of the transfer belongs to another firm.
			}
			entry := Entry{
				Position: position, Time: blockTime, Account: proven.Account, IsDebit: proven.IsDebit, Amount: proven.Amount, Asset: proven.Asset, Reference: proven.Reference,
				Status: receipts[offset].Status, EndToEndID: fields.EndToEndID, MessageHash: fields.MessageHash, TradeID: fields.TradeID,
			}
			entry.Firm, _ = c.resolveFirmName(proven.Firm, claimedName)
			if proven.HasCounterparty {
				counterparties = append(counterparties, proven.Counterparty)
				entry.Counterparty = &counterparties[len(counterparties)-1]
			}
			entries, provenSides = append(entries, FeedEntry{entry, &receipts[offset]}), provenSides|side
		}
		if provenSides == 0 || provenSides != sides[offset] {
			return nil, fmt.Errorf("%w: the outcome at height %d, index %d has no entries for the sides %d", verify.ErrInvalid, position.Height, position.Index, sides[offset])
		}
	}
	return entries, nil
}
