package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sort"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wallclock"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/statements"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// Each height of a statement costs a read of the log or the archive. A page has at most minPageHeights, or one for each
	// outcomesPerPageHeight of its page_size. Only a failed read ends it earlier, so that a client can compare the pages of several nodes.
	minPageHeights        = 64
	outcomesPerPageHeight = 10
	// turnHeightCount heights of the log are read in one turn.
	turnHeightCount = 8
	// partialPageMargin ends the reads of a slow archive in time to return the rows that have arrived.
	partialPageMargin = time.Second
	// entryBytes is the memory of a row and of its entries' messages.
	entryBytes = 512
)

// GetStatement implements zuvarov1connect.QueryServiceHandler.
func (s *service) GetStatement(ctx context.Context, request *connect.Request[zuvarov1.GetStatementRequest],
) (*connect.Response[zuvarov1.GetStatementResponse], error) {
	message := request.Msg
	if cursor := message.Cursor; cursor != nil {
		message = &zuvarov1.GetStatementRequest{FirstHeight: cursor.Range.GetFirstHeight(), LastHeight: cursor.Range.GetLastHeight()}
	}
	pageSize, err := parsePageSize(request.Msg.PageSize)
	if err = cmp.Or(err, checkStatementBounds(message)); err != nil {
		return nil, err
	}
	// Like a last height, a period that this node's blocks have closed needs no proof that the node is current.
	minHeight := types.Height(message.LastHeight)
	if height := s.History.GetHeight(); message.EndTimeMs != 0 {
		if isOpen, err := s.isPeriodOpen(message, height); err == nil && !isOpen {
			minHeight = height
		}
	}
	account, currentHeight, err := s.readAccountFrom(ctx, request.Header(), types.AccountID(request.Msg.Id), minHeight)
	if err != nil {
		return nil, err
	}
	if err := s.waitForStatements(ctx, account.Firm, store.Range{First: currentHeight + 1, Last: currentHeight}); err != nil {
		return nil, err
	}
	// The state commits a block just before the history publishes it.
	if err := s.waitForHeight(ctx, currentHeight); err != nil {
		return nil, err
	}
	isProvisional, err := s.isPeriodOpen(message, currentHeight)
	if err != nil {
		return nil, err
	}
	if isProvisional && message.EndTimeMs <= wallclock.GetTime().UnixMilli() {
		if err := s.waitForPeriodEnd(ctx, message, currentHeight); err != nil {
			return nil, err
		}
		return s.GetStatement(ctx, request)
	}
	heights, err := s.resolveStatementRange(ctx, message, currentHeight)
	if err != nil {
		return nil, err
	}
	first := types.Position{Height: heights.First}
	if cursor := request.Msg.Cursor; cursor != nil {
		if first, err = parsePosition(cursor.Position); err != nil || !heights.Contains(first.Height) {
			return nil, newError(codeInvalidRequest, "the cursor has a position outside its range")
		}
	}
	closing, err := s.rewindAccount(ctx, account, currentHeight, heights.Last)
	if err != nil {
		return nil, err
	}
	opening, err := s.rewindAccount(ctx, closing, heights.Last, heights.First-1)
	if err != nil {
		return nil, err
	}
	firmName := s.getFirmName(account.Firm)
	response := &zuvarov1.GetStatementResponse{
		Range: convertRange(heights), Opening: convertPastAccount(&opening, firmName), Closing: convertPastAccount(&closing, firmName), IsProvisional: isProvisional,
	}
	if heights.First <= heights.Last {
		heightLimit := max(minPageHeights, int(request.Msg.PageSize)/outcomesPerPageHeight)
		positions, next, err := s.listPagePositions(&account, first, heights.Last, pageSize, heightLimit)
		if err == nil {
			err = s.addStatementEntries(ctx, response, account.ID, positions, next)
		}
		if err != nil {
			return nil, err
		}
	}
	return connect.NewResponse(response), nil
}

// isPeriodOpen reports whether a block above height can have a time before the request's end time. A block gets its time
// when it is proposed, so that holds for a while after the end.
func (s *service) isPeriodOpen(request *zuvarov1.GetStatementRequest, height types.Height) (bool, error) {
	if request.EndTimeMs == 0 || height == 0 {
		return request.EndTimeMs != 0, nil
	}
	commit, _, err := s.History.GetCommit(height)
	return err == nil && int64(commit.Header.Payload.Time)+1 < request.EndTimeMs, err
}

// waitForPeriodEnd waits at most getCatchUpTimeout for a block above height that closes the period of request.
func (s *service) waitForPeriodEnd(ctx context.Context, request *zuvarov1.GetStatementRequest, height types.Height) error {
	return waitWithoutTurn(ctx, s.getCatchUpTimeout(), func(ctx context.Context) (err error) {
		for isOpen := true; isOpen && err == nil; isOpen, err = s.isPeriodOpen(request, height) {
			if height++; s.History.WaitForHeight(ctx, height) != nil {
				return newError(codeNodeBehind, "no block at or after end_time_ms %d has committed, so the period may still get entries", request.EndTimeMs)
			}
		}
		return err
	})
}

func parsePageSize(requested uint32) (int, error) {
	if requested > zuvarov1.MaxPageSize {
		return 0, newError(codeLimitExceeded, "page_size is %d, the limit is %d", requested, zuvarov1.MaxPageSize)
	}
	return cmp.Or(int(requested), zuvarov1.MaxPageSize), nil
}

func checkStatementBounds(request *zuvarov1.GetStatementRequest) error {
	switch {
	case (request.FirstHeight != 0 && request.StartTimeMs != 0) || (request.LastHeight != 0 && request.EndTimeMs != 0):
		return newError(codeInvalidRequest, "bound each end of the statement by a height or by a time, not by both")
	case request.LastHeight != 0 && request.FirstHeight > request.LastHeight:
		return newError(codeInvalidRequest, "first_height %d is above last_height %d", request.FirstHeight, request.LastHeight)
	case request.StartTimeMs < 0 || request.EndTimeMs < 0 || (request.EndTimeMs != 0 && request.StartTimeMs > request.EndTimeMs):
		return newError(codeInvalidRequest, "start_time_ms %d is negative or after end_time_ms %d", request.StartTimeMs, request.EndTimeMs)
	}
	return nil
}

// resolveStatementRange returns the heights of a request up to currentHeight. An empty range has
// First equal to Last+1.
func (s *service) resolveStatementRange(ctx context.Context, request *zuvarov1.GetStatementRequest, currentHeight types.Height) (store.Range, error) {
	heights := store.Range{First: max(types.Height(request.FirstHeight), 1), Last: cmp.Or(types.Height(request.LastHeight), currentHeight)}
	if request.EndTimeMs != 0 {
		end, err := s.findFirstHeightAt(ctx, types.Time(request.EndTimeMs), currentHeight)
		if err != nil {
			return heights, err
		}
		heights.Last = end - 1
	}
	var err error
	if request.StartTimeMs != 0 {
		heights.First, err = s.findFirstHeightAt(ctx, types.Time(request.StartTimeMs), heights.Last)
	}
	heights.First = min(heights.First, heights.Last+1)
	return heights, err
}

// findFirstHeightAt returns the lowest height up to lastHeight whose block time is at least boundTime, or
// lastHeight+1. Block times rise strictly.
func (s *service) findFirstHeightAt(ctx context.Context, boundTime types.Time, lastHeight types.Height) (types.Height, error) {
	var unavailable error
	low, high := types.Height(1), lastHeight+1
	for low < high {
		middle := low + (high-low)/2
		if firstLocal := s.History.GetPrunedHeight() + 1; middle < firstLocal && firstLocal < high { // A later time needs no archive.
			middle = firstLocal
		}
		blockTime, err := s.readBlockTime(ctx, middle)
		switch {
		case errors.Is(err, history.ErrUnavailable), errors.Is(err, statements.ErrNotKept):
			// A node lacks old heights, so the search goes on above. It fails if it ends at this bound.
			low, unavailable = middle+1, err
		case err != nil:
			return 0, err
		case blockTime < boundTime:
			low, unavailable = middle+1, nil
		default:
			high = middle
		}
	}
	return low, unavailable
}

func (s *service) readBlockTime(ctx context.Context, height types.Height) (types.Time, error) {
	if blockTime, isFound := s.Statements.FindBlockTime(height); isFound {
		return blockTime, nil
	}
	if firstHeight := s.Statements.GetFirstKeptHeight(); height < firstHeight {
		return 0, fmt.Errorf("the statements below height %d are pruned, and so %w", firstHeight, statements.ErrNotKept)
	}
	commit, err := s.readCommit(ctx, height)
	if err != nil {
		return 0, err
	}
	return commit.Header.Payload.Time, nil
}

// listPagePositions returns the positions of one page from first, and the next position, or zero if there is none up to lastHeight.
func (s *service) listPagePositions(account *types.Account, first types.Position, lastHeight types.Height, pageSize, heightLimit int,
) (positions []types.Position, next types.Position, err error) {
	err = s.Statements.VisitPostings(account, store.Range{First: first.Height, Last: lastHeight}, func(posting statements.Posting) bool {
		for _, index := range posting.Indexes {
			position := types.Position{Height: posting.Height, Index: index}
			if position.Compare(first) < 0 {
				continue
			}
			if len(positions) == pageSize || heightLimit == 0 {
				next = position
				return false
			}
			positions = append(positions, position)
		}
		heightLimit--
		return true
	})
	return positions, next, err
}

// addStatementEntries adds the entries of account at positions, as many as fit, and the cursor after them.
func (s *service) addStatementEntries(ctx context.Context, response *zuvarov1.GetStatementResponse, account types.AccountID,
	positions []types.Position, next types.Position,
) error {
	if err := getCall(ctx).chargeMemory(len(positions) * entryBytes); err != nil {
		return err
	}
	rows, err := s.readRows(ctx, positions)
	if err != nil {
		return err
	}
	byteCount := 0
	for index, position := range positions {
		row, previousCount := &rows[index], len(response.Entries)
		// What was read before an error is returned; the next call starts at the cause and reports it.
		if byteCount >= maxPageBytes || (row.Err != nil && index > 0) {
			next = position
			break
		}
		if row.Err != nil {
			return row.Err
		}
		for entry := range row.Outcome.GetEntries() {
			if entry.Account == account {
				response.Entries = appendCounted(response.Entries, s.convertEntry(&entry, types.StatusSettled, position, row.Time), &byteCount)
			}
		}
		if len(response.Entries) == previousCount {
			return fmt.Errorf("the outcome at height %d, index %d has no entry of account %d, whose statement lists it", position.Height, position.Index, account)
		}
	}
	if next.Height != 0 {
		response.NextCursor = &zuvarov1.StatementCursor{Range: response.Range, Position: convertPosition(next)}
	}
	return nil
}

// readRows returns the rows at positions, which rise.
func (s *service) readRows(ctx context.Context, positions []types.Position) ([]history.Row, error) {
	rows, prunedHeight := make([]history.Row, 0, len(positions)), s.History.GetPrunedHeight()
	if count := sort.Search(len(positions), func(index int) bool { return positions[index].Height > prunedHeight }); count > 0 {
		archivedRows, err := readArchived(ctx, func(ctx context.Context) (*[]history.Row, error) {
			deadline, _ := ctx.Deadline()
			ctx, cancel := context.WithDeadline(ctx, deadline.Add(-partialPageMargin))
			defer cancel()
			return new(s.History.ReadRows(ctx, positions[:count])), nil
		})
		if err != nil {
			return nil, err
		}
		rows = append(rows, *archivedRows...)
	}
	for len(rows) < len(positions) {
		end := len(rows)
		for heightCount := 0; end < len(positions) && heightCount < turnHeightCount; end++ {
			if end+1 == len(positions) || positions[end+1].Height != positions[end].Height {
				heightCount++
			}
		}
		if err := getCall(ctx).renewTurn(ctx); err != nil {
			return nil, err
		}
		rows = append(rows, s.History.ReadRows(ctx, positions[len(rows):end])...)
	}
	return rows, nil
}

func (s *service) convertEntry(entry *types.Entry, status types.Status, position types.Position, blockTime types.Time) *zuvarov1.Entry {
	amount, fields := entry.Asset.FormatAmount(entry.Amount), entry.Options.GetFields()
	message := &zuvarov1.Entry{
		Position: convertPosition(position), TimeMs: int64(blockTime), Account: uint64(entry.Account), Direction: entry.GetDirection(),
		Amount: amount, AmountDecimal: amount, AmountMinorUnits: uint64(entry.Amount),
		Asset: entry.Asset.GetCode(), Decimals: uint32(entry.Asset.GetDecimals()), Firm: s.getFirmName(entry.Firm), Reference: entry.Reference,
		Status: status.String(), EndToEndId: fields.EndToEndID, MessageHash: formatOptionalHash(fields.MessageHash), TradeId: fields.TradeID,
	}
	if entry.HasCounterparty {
		message.CounterpartyAccount = new(uint64(entry.Counterparty))
	}
	return message
}
