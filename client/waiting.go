package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// WatchResults calls done exactly once, when every one of results that is interim has been replaced by its final
// outcome, or by StatusUnknown after Close or once the nodes have refused the firm's key for two minutes. It does not block,
// has no other timeout, and may be called from the done of Submit.
// done must not block. A posted group ends in its first row or, for a firm that did not post first, in "matched" if it settled.
func (c *Client) WatchResults(results []Result, done func([]Result)) error {
	if done == nil {
		return errors.New("the done callback is nil")
	}
	if slices.ContainsFunc(results, func(result Result) bool { return result.isApproval && result.IsInterim() }) {
		return errors.New("an approval has no final outcome of its own; follow its group with ListGroups")
	}
	w := &watch{results: slices.Clone(results), done: done}
	w.openCount.Store(int64(len(results)) + 1)
	for index := range results {
		if result := &results[index]; !result.IsInterim() {
			w.releaseRow()
		} else if f := c.findFirm(result.GetOutcome().Firm); f == nil {
			w.setResult(index, Result{Status: StatusUnknown, Err: errNoIndexAccess})
		} else {
			w.results[index] = Result{IsRepeat: result.IsRepeat, InterimPosition: result.getPosition()} // Drops the proof.
			f.watcher.addRow(&watchedRow{interimOutcome: newInterimOutcome(result), watch: w, index: index})
		}
	}
	w.releaseRow()
	return nil
}

// WaitUntilFinal is WatchResults, and waits for the final results.
func (c *Client) WaitUntilFinal(ctx context.Context, results ...Result) ([]Result, error) {
	return waitForResults(ctx, func(done func([]Result)) error { return c.WatchResults(results, done) })
}

// watch is one call of WatchResults.
type watch struct {
	results   []Result
	done      func([]Result)
	openCount atomic.Int64
}

func (w *watch) setResult(index int, final Result) {
	final.IsRepeat, final.InterimPosition = w.results[index].IsRepeat, w.results[index].InterimPosition
	w.results[index] = final
	w.releaseRow()
}

func (w *watch) releaseRow() {
	if w.openCount.Add(-1) == 0 {
		w.done(w.results)
	}
}

// WaitingEntry is a transfer, or a group as a whole, that waits for funds. action.CancelWaiting ends it.
type WaitingEntry struct {
	// Position is that of its first outcome with StatusWaiting, and orders it in the queue of QueueAccount.
	Position     types.Position
	QueueAccount types.AccountID
	Rows         []Transfer
}

// ListWaiting returns the transfers of the firm with firmName that wait for funds, oldest first; ListGroups has the
// posted groups. The list has no proof, and rests on the own firm or a quorum of others.
func (c *Client) ListWaiting(ctx context.Context, firmName string) (entries []WaitingEntry, err error) {
	for cursor, hasMore := (*zuvarov1.Position)(nil), true; hasMore; hasMore = cursor != nil {
		message := &zuvarov1.ListWaitingRequest{Firm: firmName, Cursor: cursor}
		page, err := readGovernance(ctx, c, firmName, func(ctx context.Context, n *node) (*zuvarov1.ListWaitingResponse, error) {
			return callAuthorized(ctx, c, n, n.Waiting.ListWaiting, message)
		})
		if err != nil {
			return nil, err
		}
		if cursor = page.GetNextCursor(); cursor != nil && parsePosition(cursor).Compare(parsePosition(message.GetCursor())) <= 0 {
			return nil, fmt.Errorf("%w: the cursor of the waiting entries does not advance", verify.ErrInvalid)
		}
		for _, message := range page.GetEntries() {
			entry, err := newWaitingEntry(message)
			if err != nil {
				return nil, err
			}
			entries = append(entries, entry)
		}
	}
	return entries, nil
}

func newWaitingEntry(message *zuvarov1.WaitingEntry) (WaitingEntry, error) {
	entry := WaitingEntry{Position: parsePosition(message.GetPosition()), QueueAccount: types.AccountID(message.GetQueueAccount())}
	for _, row := range message.GetRows() {
		leg, err := parseGroupRow(row)
		if err != nil {
			return entry, err
		}
		entry.Rows = append(entry.Rows, Transfer{
			Firm: row.GetFirm(), Deadline: time.UnixMilli(int64(message.GetDeadlineMs())).UTC(), WaitsForFunds: true, IsNet: message.GetIsNet(),
			Transfer: types.Transfer{Debit: leg.Debit, Credit: leg.Credit, Amount: leg.Amount, Asset: leg.Asset, Reference: row.GetReference()},
		})
	}
	return entry, nil
}
