package payment

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unique"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// MaxPendingRows bounds the rows without a result, each of which takes up to 1 kB. It is the
// client.Options.MaxPending for a Settlement; journal/memory.md has the measurements.
const MaxPendingRows = 1 << 18

// Settlement is one submission of a file.
type Settlement struct {
	File *File
	// ReceiptsDirectory, if set, is an existing directory that gets one file for each receipt.
	ReceiptsDirectory string
	// ReceiptSetPath, if set, gets all receipts as one set, together with those that it holds already.
	ReceiptSetPath string
	// WaitsUntilFinal makes Run wait for the final outcomes of the rows that wait for funds or for matching.
	WaitsUntilFinal bool
	// ResultCount counts the rows that have their result.
	ResultCount atomic.Int64

	results []rowResult
}

// rowResult is what the reports need of a client.Result, whose proof is up to 25 times as large.
type rowResult struct {
	text unique.Handle[resultText]
	// position is zero without a receipt.
	position            types.Position
	latencyMilliseconds uint32
	isRepeat            bool
}

type resultText struct{ status, detail string }

func newRowResult(result *client.Result, latency time.Duration) rowResult {
	text := resultText{status: result.Status}
	if result.Err != nil {
		text.detail = result.Err.Error()
	} else if result.IsInterim() {
		text.detail = "not settled yet; no money has moved"
	} else if outcome := result.GetOutcome(); outcome != nil && outcome.Kind == types.ActionOutcome && outcome.GroupSize == 0 && !outcome.Status.IsAccepted() {
		text.detail = "only this instruction failed; a matching one stays open and settles if this firm approves it, so see group list --all before paying again"
	}
	return rowResult{text: unique.Make(text), position: getPosition(result), latencyMilliseconds: uint32(latency.Milliseconds()), isRepeat: result.IsRepeat}
}

func (r *rowResult) getStatus() string { return r.text.Value().status }

func (r *rowResult) getDetail() string { return r.text.Value().detail }

// isSettled also holds for a leg whose trade has settled under the other firm's post.
func (r *rowResult) isSettled() bool {
	return r.getStatus() == client.StatusSettled || r.getStatus() == types.StatusMatched.String()
}

func getPosition(result *client.Result) types.Position {
	return types.Position{Height: result.Height, Index: result.Index}
}

// Run submits every row, none before its offset, and waits for all results. If ctx ends first it closes c, and the rows that were
// under way are unknown. An error means that receipt files are missing; every row has its result even then.
func (s *Settlement) Run(ctx context.Context, c *client.Client) error {
	s.results = make([]rowResult, len(s.File.Rows))
	defer context.AfterFunc(ctx, func() { _ = c.Close() })() // The caller's own Close reports a fork.
	run := &settlementRun{Settlement: s, client: c, receipts: startReceiptWriter(s.ReceiptsDirectory, s.ReceiptSetPath, len(s.results), MaxPendingRows)}
	run.trades = newTradePoster(ctx, c)
	runStartTime := time.Now()
	for first, rows := range s.File.splitGroups() {
		if offset := rows[len(rows)-1].Offset; offset > 0 && offset > time.Since(runStartTime) {
			_ = wait.ForDelay(ctx, offset-time.Since(runStartTime))
		}
		run.receipts.reserveSlots(len(rows))
		run.submitGroup(ctx, first, rows)
	}
	run.pending.Wait()
	return run.receipts.waitForFiles()
}

// settlementRun is one call of Run.
type settlementRun struct {
	*Settlement
	client   *client.Client
	receipts *receiptWriter
	trades   *tradePoster
	pending  sync.WaitGroup
	// transfers is reused for each group.
	transfers []client.Transfer
}

// submitGroup submits rows, which start at index first of the file.
func (r *settlementRun) submitGroup(ctx context.Context, first int, rows []tablefile.TransferRow) {
	startTime := time.Now()
	recordResults := func(results []client.Result) {
		for offset := range results {
			r.results[first+offset] = newRowResult(&results[offset], time.Since(startTime))
			r.receipts.enqueueResult(results[offset])
		}
		r.ResultCount.Add(int64(len(results)))
		r.pending.Done()
	}
	r.pending.Add(1)
	err := context.Cause(ctx) // The end of ctx cuts the wait for an offset short.
	switch {
	case err != nil:
	case rows[0].IsMatched:
		r.trades.postTrade(ctx, r.File.getSigner(&rows[0]), rows, r.wrapDone(len(rows), func(results []client.Result) {
			r.trades.rows.addItem(postResult{result: results[0], legs: rows, done: recordResults})
		}))
	default:
		err = r.client.Submit(ctx, r.convertRows(rows), r.wrapDone(len(rows), recordResults))
	}
	if err != nil {
		// Not refused: an earlier submission of the file may have executed the row.
		recordResults(slices.Repeat([]client.Result{{Status: client.StatusUnknown, Err: fmt.Errorf("not sent: %w", err)}}, len(rows)))
	}
}

func (r *settlementRun) convertRows(rows []tablefile.TransferRow) []client.Transfer {
	r.transfers = r.transfers[:0]
	for index := range rows {
		row := &rows[index]
		transfer := client.Transfer{Firm: r.File.getSigner(row), Transfer: row.Transfer, WaitsForFunds: row.WaitsForFunds, IsNet: row.IsNet}
		if row.Deadline != 0 {
			transfer.Deadline = row.Deadline.ToTime()
		}
		r.transfers = append(r.transfers, transfer)
	}
	return r.transfers
}

// wrapDone returns a callback for the first results of rowCount rows, which calls done with the results to report. Rows that
// wait hold no slot of the receipt writer, because a later row of the file may fund them.
func (r *settlementRun) wrapDone(rowCount int, done func([]client.Result)) func([]client.Result) {
	if !r.WaitsUntilFinal {
		return done
	}
	return func(results []client.Result) {
		if !results[0].IsInterim() {
			done(results)
			return
		}
		r.receipts.releaseSlots(rowCount)
		_ = r.client.WatchResults(results, func(finalResults []client.Result) { // It fails only for an approval.
			if errors.Is(finalResults[0].Err, client.ErrClosed) {
				finalResults = results
			}
			go func() {
				r.receipts.reserveSlots(rowCount)
				done(finalResults)
			}()
		})
	}
}

// CountOpenRows returns the number of rows that wait for funds or for matching.
func (s *Settlement) CountOpenRows() int {
	return s.CountStatus(client.StatusWaiting) + s.CountStatus(types.StatusPending.String())
}

// CountSettledRows returns the number of rows that have moved their amount.
func (s *Settlement) CountSettledRows() int {
	return s.CountStatus(client.StatusSettled) + s.CountStatus(types.StatusMatched.String())
}

// CountStatus returns the number of rows with status.
func (s *Settlement) CountStatus(status string) (rowCount int) {
	for index := range s.results {
		if s.results[index].getStatus() == status {
			rowCount++
		}
	}
	return rowCount
}
