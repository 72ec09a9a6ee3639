package payment

import (
	"cmp"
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
	// ReceiptSet, if set, gets all receipts as one set, together with those that it holds already.
	ReceiptSet *ReceiptSetFile
	// WritesResults says that WriteResults will follow, which needs the position of each leg of a trade.
	WritesResults bool
	// FollowsEnds makes Run wait until no row is open.
	FollowsEnds bool
	// ResultCount counts the rows that have their result.
	ResultCount atomic.Int64

	results   []rowResult
	receipts  *receiptWriter
	startTime time.Time
	// open has the rows whose first result was open. Their receipts are written last, when the latest result is known.
	open openRows
	// messageResults has the first result of each row of a message.
	messageResults []client.Result
}

// rowResult is what the reports need of a client.Result, whose proof is up to 25 times as large.
type rowResult struct {
	text unique.Handle[resultText]
	// position is zero without a receipt.
	position            types.Position
	latencyMilliseconds uint32
	isRepeat            bool
	// legIndex and legCount locate the legs of an ended trade, which start legIndex before position.
	legIndex, legCount uint8
}

type resultText struct{ status, detail string }

func newRowResult(result *client.Result, latency time.Duration) rowResult {
	text := resultText{status: result.Status}
	if result.Err != nil {
		text.detail = result.Err.Error()
	} else if result.Status == types.StatusSuperseded.String() {
		text.detail = SupersededDetail
	}
	return rowResult{text: unique.Make(text), position: getPosition(result), latencyMilliseconds: uint32(latency.Milliseconds()), isRepeat: result.IsRepeat}
}

func (r *rowResult) getStatus() string { return r.text.Value().status }

func (r *rowResult) getDetail() string { return r.text.Value().detail }

func getPosition(result *client.Result) types.Position {
	return types.Position{Height: result.Height, Index: result.Index}
}

// Run submits every row, none before its offset, and waits for all results. If ctx ends first it closes c, and the rows that were
// under way are unknown. An error means that receipt files, the legs of trades, the records of a message or the ends of open rows are missing; every row has its result even then.
func (s *Settlement) Run(ctx context.Context, c *client.Client) error {
	rows := s.File.Rows
	s.results = make([]rowResult, len(rows))
	if s.File.message != nil {
		s.messageResults = make([]client.Result, len(rows))
	}
	defer context.AfterFunc(ctx, func() { _ = c.Close() })() // The caller's own Close reports a fork.
	s.receipts = startReceiptWriter(s.ReceiptsDirectory, s.ReceiptSet, len(rows), MaxPendingRows)
	s.startTime = time.Now()
	finishRecords := s.submitTermsRecords(ctx, c)
	// Excess lookalikes take several reference windows, which may exceed the timeout. So they get further passes while each answers a row.
	for previousCount := len(rows); ; {
		if s.File.isTradeFile {
			s.postTrades(ctx, c)
			break
		}
		s.submitUnansweredRows(ctx, c)
		unknownCount := s.CountStatus(client.StatusUnknown)
		if unknownCount == 0 || unknownCount == previousCount || ctx.Err() != nil {
			break
		}
		if excessCount, _ := tablefile.CountExcessLookalikes(rows, s.File.getSigner); excessCount == 0 {
			break
		}
		previousCount = unknownCount
		s.ResultCount.Add(-int64(unknownCount))
	}
	endErr := errors.Join(finishRecords(), s.finishOpenRows(ctx, c))
	if s.File.isTradeFile && (s.receipts != nil || s.WritesResults) {
		endErr = errors.Join(endErr, s.fetchTradeLegs(ctx, c))
	}
	return errors.Join(endErr, s.receipts.waitForFiles())
}

// submitUnansweredRows submits the rows that have no result or an unknown one, and waits for their results.
func (s *Settlement) submitUnansweredRows(ctx context.Context, c *client.Client) {
	rows := s.File.Rows
	var pending sync.WaitGroup
	var group []client.Transfer
	for index := range rows {
		if result := &s.results[index]; len(group) == 0 && (rows[index].ContinuesGroup || (*result != rowResult{} && result.getStatus() != client.StatusUnknown)) {
			continue
		}
		if offset := rows[index].Offset; offset > 0 && offset > time.Since(s.startTime) {
			_ = wait.ForDelay(ctx, offset-time.Since(s.startTime))
		}
		s.receipts.reserveSlot()
		// The file's reader has refused every damaged reference that has no text marker.
		group = append(group, client.Transfer{Firm: s.File.getSigner(rows[index].Debit), Transfer: rows[index].Transfer, IsReferenceOriginal: true})
		if index+1 < len(rows) && rows[index+1].ContinuesGroup {
			continue
		}
		first, startTime := index+1-len(group), time.Now()
		recordResults := func(results []client.Result) {
			for offset := range results {
				s.recordResult(ctx, c, rowRange{first + offset, 1, startTime}, s.checkIdentity(first+offset, results[offset]))
			}
			pending.Done()
		}
		pending.Add(1)
		err := cmp.Or(context.Cause(ctx), s.File.findLookupError(rows[first:index+1])) // The end of ctx cuts the wait for an offset short.
		if err == nil {
			err = c.Submit(ctx, group, recordResults)
		}
		if err != nil {
			// Not refused: an earlier submission of the file may have executed the row.
			recordResults(slices.Repeat([]client.Result{{Status: client.StatusUnknown, Err: fmt.Errorf("not sent: %w", err)}}, len(group)))
		}
		group = group[:0]
	}
	pending.Wait()
}

// rowRange is the rows that share one result: a row of a payment file, or the legs of a trade.
type rowRange struct {
	first, count int
	startTime    time.Time
}

func (s *Settlement) setResults(rows rowRange, result *client.Result, arrivalTime time.Time) {
	value := newRowResult(result, arrivalTime.Sub(rows.startTime))
	if outcome := result.GetOutcome(); s.File.isTradeFile && outcome != nil && !result.IsOpen() {
		value.legIndex, value.legCount = uint8(outcome.GroupIndex), uint8(outcome.GroupSize)
	}
	for index := range rows.count {
		s.results[rows.first+index] = value
	}
}

// recordResult takes the first result of rows, for which a receipt slot is reserved. It does not block.
func (s *Settlement) recordResult(ctx context.Context, c *client.Client, rows rowRange, result client.Result) {
	s.setResults(rows, &result, time.Now())
	if result.IsOpen() {
		s.receipts.releaseSlot()
		s.addOpenRows(ctx, c, rows, result)
		return
	}
	s.receipts.enqueueResult(result)
	s.ResultCount.Add(int64(rows.count))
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
