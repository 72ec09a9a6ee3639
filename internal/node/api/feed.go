package api

import (
	"context"
	"math/bits"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// feedScanTime ends a page, so that a firm with few entries and an old cursor still sees progress.
	feedScanTime = 500 * time.Millisecond
	// A follower decodes up to readAheadCount blocks beyond the one that a feed reads, from the archive or after a block of minReadAheadOutcomes.
	readAheadCount       = 8
	minReadAheadOutcomes = 1024
	// feedOutcomeBytes covers the longest outcome of a FeedBlock without optional fields, with its index and its sides.
	feedOutcomeBytes = 160
	// optionalFieldBytes covers all optional fields of a row.
	optionalFieldBytes = 256
)

// feedPage collects a firm's entries by scanning consecutive blocks. It uses no index, so it cannot
// skip a height: the cursor moves only over outcomes that were read.
type feedPage struct {
	*service
	request        *zuvarov1.ReadFeedRequest
	firm           types.FirmID
	cursor         types.Position
	remainingCount int
	// byteCount is at least the size of response, without its firm names.
	byteCount       int
	readAheadHeight types.Height
	response        *zuvarov1.ReadFeedResponse
}

// feedOutcome is an outcome with entries of the firm.
type feedOutcome struct {
	index      int
	sides      byte
	hasOptions bool
}

// ReadFeed implements zuvarov1connect.QueryServiceHandler.
func (s *service) ReadFeed(ctx context.Context, request *connect.Request[zuvarov1.ReadFeedRequest]) (*connect.Response[zuvarov1.ReadFeedResponse], error) {
	caller, err := s.requireCaller(ctx, request.Header())
	if err != nil {
		return nil, err
	}
	page := &feedPage{service: s, request: request.Msg, cursor: types.Position{Height: 1}, response: new(zuvarov1.ReadFeedResponse)}
	if page.firm, err = s.findFirm(request.Msg.Firm); err != nil {
		return nil, err
	}
	if _, isDefined := zuvarov1.FeedSelection_name[int32(request.Msg.Selection)]; !isDefined {
		return nil, newError(codeInvalidRequest, "selection %d is not a FeedSelection", request.Msg.Selection)
	}
	if !caller.canReadAccounts(page.firm) && (!page.selectsEnds() || !caller.canReadReferences(page.firm)) {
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
	if err := page.collectEntries(ctx); err != nil && page.cursor == firstCursor {
		return nil, err
	}
	page.response.NextCursor = convertPosition(page.cursor)
	return connect.NewResponse(page.response), nil
}

func (p *feedPage) collectEntries(ctx context.Context) error {
	if p.request.Follow && p.waitForHeight(ctx, p.cursor.Height) == nil {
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
	for deadline := time.Now().Add(feedScanTime); p.cursor.Height <= lastHeight && !p.isFull(); {
		if err := p.scanBlock(ctx); err != nil || time.Now().After(deadline) {
			return err
		}
	}
	return nil
}

func (p *feedPage) selectsEnds() bool {
	return p.request.Selection == zuvarov1.FeedSelection_FEED_SELECTION_ENDS
}

func (p *feedPage) isFull() bool { return p.remainingCount == 0 || p.byteCount >= maxPageBytes }

// scanBlock adds entries of the cursor's block, and changes nothing if it fails.
func (p *feedPage) scanBlock(ctx context.Context) error {
	block, err := p.readBlock(ctx, p.cursor.Height)
	if err != nil {
		return err
	}
	p.readAhead(ctx, block)
	selectOutcomes := p.selectOutcomes
	if p.selectsEnds() {
		selectOutcomes = p.selectEnds
	}
	selected := selectOutcomes(block)
	if len(selected) > 0 {
		if err := getCall(ctx).chargeMemory(min(len(selected), p.remainingCount) * provenOutcomeBytes); err != nil {
			return err
		}
		// An entry tells a firm that it was paid, so it needs the confirm certificate as a receipt does.
		confirmation, err := p.waitForConfirmation(ctx, block.GetHeight())
		if err != nil {
			return err
		}
		addOutcomes := p.addEntries
		if p.request.IsCompact {
			addOutcomes = p.addFeedBlock
		}
		selected = addOutcomes(block, (&receiptBlock{*confirmation, uint32(block.Results.GetOutcomeCount())}).toMessage(), selected)
	}
	if len(selected) > 0 {
		p.cursor.Index = uint32(selected[0].index)
	} else {
		p.cursor = types.Position{Height: p.cursor.Height + 1}
	}
	return nil
}

// readAhead loads the next blocks into the cache, where this call or the next finds them. A validator spends no CPU outside a caller's share.
func (p *feedPage) readAhead(ctx context.Context, block *history.Block) {
	height := block.GetHeight()
	if !p.IsFollower || (block.Results.GetOutcomeCount() < minReadAheadOutcomes && height > p.History.GetPrunedHeight()) {
		return
	}
	for next := max(height, p.readAheadHeight) + 1; next <= min(height+readAheadCount, p.History.GetHeight()); next++ {
		select {
		case p.readAheadSlots <- struct{}{}:
		default:
			return
		}
		p.readAheadHeight = next
		go func() {
			defer func() { <-p.readAheadSlots }()
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), archiveTimeout)
			defer cancel()
			_, _ = p.History.GetBlock(ctx, next) // The call that needs the block reports an error.
		}()
	}
}

// selectEnds returns the outcomes of block from the cursor on that end a reference of the firm. It reads no plain row.
func (p *feedPage) selectEnds(block *history.Block) (selected []feedOutcome) {
	for index, end := range block.Results.GetResolutions() {
		if index >= int(p.cursor.Index) && end.Firm == p.firm {
			selected = append(selected, feedOutcome{index: index, hasOptions: !end.Transfer.Options.IsZero()})
		}
	}
	return selected
}

// selectOutcomes returns the outcomes of block from the cursor on that have entries of the firm.
func (p *feedPage) selectOutcomes(block *history.Block) (selected []feedOutcome) {
	const chunkLength = 256
	candidates, ids, owners := make([]feedOutcome, 0, chunkLength), make([]types.AccountID, 0, chunkLength), make([]int32, chunkLength)
	selectCandidates := func() {
		p.State.FindOwners(owners, ids)
		for offset, candidate := range candidates {
			switch last := len(selected) - 1; {
			case owners[offset] != int32(p.firm):
			case last >= 0 && selected[last].index == candidate.index:
				selected[last].sides |= candidate.sides
			default:
				selected = append(selected, candidate)
			}
		}
		candidates, ids = candidates[:0], ids[:0]
	}
	for index, outcome := range block.Results.GetOutcomes() {
		if index < int(p.cursor.Index) {
			continue
		}
		// One more outcome than fits has the next cursor.
		if len(selected) > p.remainingCount {
			break
		}
		if p.request.Selection == zuvarov1.FeedSelection_FEED_SELECTION_ALL && isVisibleToOwners(block, uint32(index), outcome.Status) {
			outcome.Status = types.StatusSettled // Each step has its own copy.
		}
		for entry := range outcome.GetEntries() {
			candidates, ids = append(candidates, feedOutcome{index, zuvarov1.GetFeedSide(entry.IsDebit), !entry.Options.IsZero()}), append(ids, entry.Account)
			if len(ids) == chunkLength {
				selectCandidates()
			}
		}
	}
	selectCandidates()
	return selected
}

// addEntries adds selected until the page is full, and returns the rest.
func (p *feedPage) addEntries(block *history.Block, confirmed *zuvarov1.ConfirmedBlock, selected []feedOutcome) []feedOutcome {
	for ; len(selected) > 0 && !p.isFull(); selected, p.remainingCount = selected[1:], p.remainingCount-1 {
		outcome, position := block.Results.GetOutcome(selected[0].index), types.Position{Height: block.GetHeight(), Index: uint32(selected[0].index)}
		if p.selectsEnds() {
			p.response.Ends = appendCounted(p.response.Ends, p.convertOutcome(&outcome, position), &p.byteCount)
		}
		for entry := range getLegEntries(outcome) {
			if selected[0].sides&zuvarov1.GetFeedSide(entry.IsDebit) != 0 {
				p.response.Entries = appendCounted(p.response.Entries, p.convertEntry(&entry, outcome.Status, position, block.Header.Payload.Time), &p.byteCount)
			}
		}
		if p.request.IncludeProofs {
			p.response.Proofs = appendCounted(p.response.Proofs, proveOutcome(block, position.Index).toMessage(), &p.byteCount)
		}
	}
	if p.request.IncludeProofs {
		p.response.Blocks = appendCounted(p.response.Blocks, confirmed, &p.byteCount)
	}
	return selected
}

// addFeedBlock is addEntries for a compact page.
func (p *feedPage) addFeedBlock(block *history.Block, confirmed *zuvarov1.ConfirmedBlock, selected []feedOutcome) []feedOutcome {
	message, indexes := &zuvarov1.FeedBlock{Block: confirmed}, []int(nil)
	// The path of an index adds at most one hash for each level below its meeting with the previous path.
	previousIndex, byteBound := 2*block.Results.GetOutcomeCount()+selected[0].index, p.byteCount
	for ; len(selected) > 0 && len(indexes) < p.remainingCount && byteBound < maxPageBytes; selected = selected[1:] {
		index := selected[0].index
		message.Indexes, message.Sides = append(message.Indexes, uint32(index)), append(message.Sides, selected[0].sides)
		byteBound += feedOutcomeBytes + crypto.HashSize*bits.Len(uint(index^previousIndex))
		if selected[0].hasOptions {
			byteBound += optionalFieldBytes
		}
		indexes, previousIndex = append(indexes, index), index
	}
	outcomes, proof := block.Results.ProveOutcomes(indexes)
	message.Outcomes, message.Proof = encodeOutcomes(outcomes), concatenateHashes(proof)
	for offset := range outcomes {
		for id := len(p.response.FirmNames); id <= int(outcomes[offset].Firm); id++ {
			p.response.FirmNames = append(p.response.FirmNames, p.getFirmName(types.FirmID(id)))
		}
	}
	p.response.FeedBlocks = appendCounted(p.response.FeedBlocks, message, &p.byteCount)
	if p.remainingCount -= len(indexes); len(selected) > 0 {
		p.remainingCount = 0
	}
	return selected
}
