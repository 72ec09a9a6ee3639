package payment

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
)

// openRows collects the results that were open when they arrived.
type openRows struct {
	mutex   sync.Mutex
	entries []*openEntry
	// watches counts the calls of WatchEnd that have not ended.
	watches sync.WaitGroup
}

type openEntry struct {
	rows rowRange
	// result is the latest one. endTime and err are set by WatchEnd.
	result  client.Result
	endTime time.Time
	err     error
}

func (s *Settlement) addOpenRows(ctx context.Context, c *client.Client, rows rowRange, result client.Result) {
	entry := &openEntry{rows: rows, result: result}
	s.open.mutex.Lock()
	s.open.entries = append(s.open.entries, entry)
	s.open.mutex.Unlock()
	if !s.FollowsEnds {
		s.ResultCount.Add(int64(rows.count))
		return
	}
	s.open.watches.Add(1)
	c.WatchEnd(ctx, result, func(end client.Result, err error) {
		entry.result, entry.endTime, entry.err = end, time.Now(), err
		s.ResultCount.Add(int64(rows.count))
		s.open.watches.Done()
	})
}

// finishOpenRows gives each open row its latest result. Even without FollowsEnds it looks for ends once, because an
// instruction often settles at the end of the block that opened it.
func (s *Settlement) finishOpenRows(ctx context.Context, c *client.Client) (err error) {
	s.open.watches.Wait()
	results := make([]client.Result, len(s.open.entries))
	for index, entry := range s.open.entries {
		results[index], err = entry.result, cmp.Or(err, entry.err)
	}
	if !s.FollowsEnds && len(results) > 0 {
		err = c.FindEnds(ctx, results)
	}
	for index, entry := range s.open.entries {
		if !results[index].IsOpen() {
			s.setResults(entry.rows, &results[index], cmp.Or(entry.endTime, time.Now()))
		}
		s.receipts.reserveSlot()
		s.receipts.enqueueResult(results[index])
	}
	if err == nil && s.File.isTradeFile && s.CountOpen() > 0 {
		err = s.explainOpenTrades(ctx, c)
	}
	if err != nil {
		return fmt.Errorf("open rows may have ended since their first result: %w", err)
	}
	return nil
}

// CountOpen returns the number of rows that have not settled, and still may.
func (s *Settlement) CountOpen() int {
	return s.CountStatus(client.StatusWaiting) + s.CountStatus(client.StatusPending)
}
