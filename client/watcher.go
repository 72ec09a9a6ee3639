package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// maxWatcherLag is the number of heights beyond which a lookup of every watched row replaces reading the blocks.
const maxWatcherLag = 16

// watchRefusalTimeout is how long nodes must keep refusing a watcher before its rows end. Two firms with wrong clocks
// refuse its credential too, and are the only ones to answer while the others recover from an outage.
const watchRefusalTimeout = 2 * time.Minute

// refusalTimer measures an unbroken series of refusals.
type refusalTimer struct{ firstTime time.Time }

// isFinal reports whether err is a refusal that has lasted for watchRefusalTimeout.
func (r *refusalTimer) isFinal(err error) bool {
	if !isPermanent(err) {
		r.firstTime = time.Time{}
	} else if r.firstTime.IsZero() {
		r.firstTime = time.Now()
	}
	return !r.firstTime.IsZero() && time.Since(r.firstTime) >= watchRefusalTimeout
}

// watchedRow is an interim result of a watch.
type watchedRow struct {
	interimOutcome
	watch *watch
	index int
}

// watcher finds the resolutions of one firm. It reads those of each new block, so a row costs nothing while it waits,
// and looks up once the rows that are older than its cursor. See journal/waiting-results.md.
type watcher struct {
	*Client
	firm *firm

	mutex sync.Mutex
	// rows is keyed by reference.
	rows map[string][]*watchedRow
	// No row has a resolution before cursor, except those in unchecked or in a running lookup.
	cursor                 types.Position
	unchecked              []*interimOutcome
	isReading, isLookingUp bool
}

func (w *watcher) addRow(row *watchedRow) {
	w.mutex.Lock()
	reference := row.outcome.GetReference()
	w.rows[reference] = append(w.rows[reference], row)
	isRunning := true
	if !w.isReading {
		w.cursor, w.isReading = row.position, true
		isRunning = w.startTask(w.readBlocks)
	} else if row.position.Compare(w.cursor) < 0 {
		w.unchecked = append(w.unchecked, &row.interimOutcome)
		w.startLookup()
	}
	w.mutex.Unlock()
	if !isRunning {
		w.stopReading(context.Cause(w.lifetime))
	}
}

// startLookup requires the mutex. If the client is closed, readBlocks ends the rows.
func (w *watcher) startLookup() {
	if !w.isLookingUp {
		w.isLookingUp = w.startTask(w.lookUpRows)
	}
}

func (w *watcher) lookUpRows() {
	for {
		w.mutex.Lock()
		outcomes, minHeight := w.unchecked, w.cursor.Height
		if w.cursor.Index == 0 {
			minHeight--
		}
		w.unchecked, w.isLookingUp = nil, len(outcomes) > 0
		w.mutex.Unlock()
		if len(outcomes) == 0 {
			return
		}
		var refusals refusalTimer
		err := w.findResolutions(w.lifetime, w.firm, outcomes, minHeight, w.resolveRows)
		for failureCount := 1; isPermanent(err) && !refusals.isFinal(err) && wait.ForDelay(w.lifetime, getBackoff(failureCount)) == nil; failureCount++ {
			err = w.findResolutions(w.lifetime, w.firm, outcomes, minHeight, w.resolveRows)
		}
		if err != nil {
			for _, interim := range outcomes {
				w.endRows(interim.outcome.GetReference(), newWatchFailure(err), func(row *watchedRow) bool { return &row.interimOutcome == interim })
			}
		}
	}
}

func newWatchFailure(cause error) Result {
	return Result{Status: StatusUnknown, Err: fmt.Errorf("wait for the final outcome: %w", cause)}
}

func (w *watcher) resolveRows(final *Result) {
	w.endRows(final.GetOutcome().GetReference(), *final, func(row *watchedRow) bool { return row.isResolvedBy(final) })
}

// endRows gives result to the selected rows with reference.
func (w *watcher) endRows(reference string, result Result, isSelected func(*watchedRow) bool) {
	var ended []*watchedRow
	w.mutex.Lock()
	remaining := slices.DeleteFunc(w.rows[reference], func(row *watchedRow) bool {
		if !isSelected(row) {
			return false
		}
		ended = append(ended, row)
		return true
	})
	if len(remaining) == 0 {
		delete(w.rows, reference)
	} else {
		w.rows[reference] = remaining
	}
	w.mutex.Unlock()
	for _, row := range ended {
		row.watch.setResult(row.index, result)
	}
}

// stopReading ends every row with cause.
func (w *watcher) stopReading(cause error) {
	w.mutex.Lock()
	rowsByReference := w.rows
	w.rows, w.unchecked, w.isReading = map[string][]*watchedRow{}, nil, false
	w.mutex.Unlock()
	for _, rows := range rowsByReference {
		for _, row := range rows {
			row.watch.setResult(row.index, newWatchFailure(cause))
		}
	}
}

func (w *watcher) readBlocks() {
	var refusals refusalTimer
	for failureCount := 0; ; {
		cursor, hasRows := w.selectCursor()
		if !hasRows {
			return
		}
		claimedHeight, err := w.readPage(cursor)
		if w.lifetime.Err() != nil {
			w.stopReading(context.Cause(w.lifetime))
			return
		}
		if refusals.isFinal(err) {
			w.stopReading(err)
			return
		}
		if err != nil || claimedHeight > cursor.Height+maxWatcherLag {
			_ = w.fetchCurrentCommit(w.lifetime, w.getQuorum(w.firm.Firm)) // It fails only with the client.
		}
		if failureCount++; err == nil {
			failureCount = 0
		} else {
			_ = wait.ForDelay(w.lifetime, getRetryDelay(err, getBackoff(failureCount))) // The next pass checks lifetime.
		}
	}
}

// selectCursor returns where to read next, and skips a backlog of blocks. If it finds no row, readBlocks must exit.
func (w *watcher) selectCursor() (cursor types.Position, hasRows bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if height := w.chain.getHeight(); height > w.cursor.Height+maxWatcherLag {
		w.cursor, w.unchecked = types.Position{Height: height + 1}, nil
		for _, rows := range w.rows {
			for _, row := range rows {
				w.unchecked = append(w.unchecked, &row.interimOutcome)
			}
		}
		w.startLookup()
	}
	w.isReading = len(w.rows) > 0
	return w.cursor, w.isReading
}

// readPage resolves rows from cursor on, and advances the cursor as far as every node of a quorum has read.
func (w *watcher) readPage(cursor types.Position) (claimedHeight types.Height, err error) {
	message := &zuvarov1.ReadResolutionsRequest{Firm: w.firm.Firm, Cursor: convertPosition(cursor)}
	read := request[*resolutionPage]{
		workTime: historyReadTime + min(w.genesis.Parameters.GetBlockInterval(), maxFollowTime), isLongPoll: true,
		send: func(ctx context.Context, n *node) (*resolutionPage, error) {
			response, err := callAs(ctx, w.Client, n, n.Waiting.ReadResolutions, message, w.firm.FirmKey)
			if err != nil {
				return nil, err
			}
			page, err := w.verifyResolutions(ctx, n, response.GetResolutions(), zuvarov1.MaxPageSize)
			if err != nil {
				return nil, err
			}
			if page.nextCursor, page.height = parsePosition(response.GetNextCursor()), types.Height(response.GetHeight()); page.nextCursor.Compare(cursor) <= 0 {
				return nil, fmt.Errorf("%w: the cursor of the resolutions does not advance", verify.ErrInvalid)
			}
			return page, nil
		},
	}
	var results []Result
	var nextCursors []types.Position
	err = w.collectResolutions(w.lifetime, w.firm, read, func(page *resolutionPage) {
		results, nextCursors, claimedHeight = append(results, page.results...), append(nextCursors, page.nextCursor), max(claimedHeight, page.height)
	})
	if err == nil {
		// The cursor moves first, so that a row which is added meanwhile is either looked up or resolved below.
		w.mutex.Lock()
		w.cursor = slices.MinFunc(nextCursors, types.Position.Compare)
		w.mutex.Unlock()
	}
	for index := range results {
		w.resolveRows(&results[index])
	}
	return claimedHeight, err
}
