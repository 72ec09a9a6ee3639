package api

import (
	"context"
	"time"

	"connectrpc.com/connect"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// feedScanTime ends a page, so that a firm with few entries and an old cursor still sees progress.
const feedScanTime = 500 * time.Millisecond

// feedPage collects a firm's entries by scanning consecutive blocks. It uses no index, so it cannot
// skip a height: the cursor moves only over outcomes that were read.
type feedPage struct {
	*service
	firm           types.FirmID
	includeProofs  bool
	cursor         types.Position
	remainingCount int
	response       *zuvarov1.ReadFeedResponse
}

// ReadFeed implements zuvarov1connect.QueryServiceHandler.
func (s *service) ReadFeed(ctx context.Context, request *connect.Request[zuvarov1.ReadFeedRequest]) (*connect.Response[zuvarov1.ReadFeedResponse], error) {
	caller, err := s.requireCaller(ctx, request.Header())
	if err != nil {
		return nil, err
	}
	page := &feedPage{service: s, includeProofs: request.Msg.IncludeProofs, cursor: types.Position{Height: 1}, response: new(zuvarov1.ReadFeedResponse)}
	if page.firm, err = s.findFirm(request.Msg.Firm); err != nil {
		return nil, err
	}
	if !caller.canReadAccounts(page.firm) {
		return nil, newError(codePermissionDenied, "the feed of firm %q requires one of its keys with the read role, or an auditor key", request.Msg.Firm)
	}
	if page.remainingCount, err = parsePageSize(request.Msg.PageSize); err != nil {
		return nil, err
	}
	if request.Msg.Cursor != nil {
		if page.cursor, err = parsePosition(request.Msg.Cursor); err != nil {
			return nil, err
		}
	}
	// What was read before an error is returned; the next call starts at the cause and reports it.
	firstCursor := page.cursor
	if err := page.collectEntries(ctx, request.Msg.Follow); err != nil && page.cursor == firstCursor {
		return nil, err
	}
	page.response.NextCursor = convertPosition(page.cursor)
	return connect.NewResponse(page.response), nil
}

func (p *feedPage) collectEntries(ctx context.Context, follow bool) error {
	if follow && p.waitForHeight(ctx, p.cursor.Height) == nil {
		return p.scanBlocks(ctx, p.History.GetHeight())
	}
	if height := p.History.GetHeight(); p.cursor.Height <= height {
		if err := p.scanBlocks(ctx, height); err != nil || p.cursor.Height <= height {
			return err
		}
	}
	// Only a quorum can tell the end of the chain from a node that is cut off.
	height, err := p.waitUntilCurrent(ctx)
	if err == nil {
		err = p.scanBlocks(ctx, height)
	}
	p.response.IsCurrent = err == nil && p.cursor.Height > height
	return err
}

func (p *feedPage) scanBlocks(ctx context.Context, lastHeight types.Height) error {
	for deadline := time.Now().Add(feedScanTime); p.cursor.Height <= lastHeight && p.remainingCount > 0; {
		if err := p.scanBlock(ctx); err != nil || time.Now().After(deadline) {
			return err
		}
	}
	return nil
}

// scanBlock adds entries of the cursor's block, and changes nothing if it fails.
func (p *feedPage) scanBlock(ctx context.Context) error {
	block, err := p.readBlock(ctx, p.cursor.Height)
	if err != nil {
		return err
	}
	var entries []*zuvarov1.Entry
	var indexes []uint32
	next := types.Position{Height: p.cursor.Height + 1}
	for outcomeIndex, outcome := range block.Results.GetOutcomes() {
		position := types.Position{Height: p.cursor.Height, Index: uint32(outcomeIndex)}
		if position.Index < p.cursor.Index {
			continue
		}
		if len(indexes) == p.remainingCount {
			next = position
			break
		}
		previousCount := len(entries)
		for entry := range outcome.GetEntries() {
			if account, exists := p.State.GetAccount(entry.Account); exists && account.Firm == p.firm {
				entries = append(entries, p.convertEntry(&entry, position, block.Header.Payload.Time))
			}
		}
		if len(entries) > previousCount {
			indexes = append(indexes, position.Index)
		}
	}
	if len(indexes) > 0 {
		if err := getCall(ctx).chargeMemory(len(entries) * provenOutcomeBytes); err != nil {
			return err
		}
		// An entry tells a firm that it was paid, so it needs the confirm certificate as a receipt does.
		confirmation, err := p.waitForConfirmation(ctx, block.GetHeight())
		if err != nil {
			return err
		}
		if p.includeProofs {
			p.response.Blocks = append(p.response.Blocks, (&receiptBlock{*confirmation, uint32(block.Results.GetOutcomeCount())}).toMessage())
			for _, outcomeIndex := range indexes {
				p.response.Proofs = append(p.response.Proofs, proveOutcome(block, outcomeIndex).toMessage())
			}
		}
	}
	p.response.Entries, p.cursor, p.remainingCount = append(p.response.Entries, entries...), next, p.remainingCount-len(indexes)
	return nil
}
