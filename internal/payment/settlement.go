package payment

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/client"
)

// Settlement is one submission of a file.
type Settlement struct {
	File *File
	// Results has one entry for each row once Run has returned.
	Results []client.Result
	// ResultCount and ReceiptCount count the rows that Run and WriteReceipts have finished.
	ResultCount, ReceiptCount atomic.Int64

	latencies         []time.Duration
	receiptsDirectory string
}

// Run submits every row and waits for all results. If ctx ends first it closes c, and the rows that were
// under way are unknown.
func (s *Settlement) Run(ctx context.Context, c *client.Client) {
	rows := s.File.Rows
	s.Results, s.latencies = make([]client.Result, len(rows)), make([]time.Duration, len(rows))
	defer context.AfterFunc(ctx, func() { _ = c.Close() })() // The caller's own Close reports a fork.
	var pending sync.WaitGroup
	var group []client.Transfer
	for index := range rows {
		group = append(group, client.Transfer{Firm: s.File.getSigner(rows[index].Debit), Transfer: rows[index].Transfer})
		if index+1 < len(rows) && rows[index+1].ContinuesGroup {
			continue
		}
		first, startTime := index+1-len(group), time.Now()
		recordResults := func(results []client.Result) {
			for offset, result := range results {
				s.Results[first+offset], s.latencies[first+offset] = result, time.Since(startTime)
			}
			s.ResultCount.Add(int64(len(results)))
			pending.Done()
		}
		pending.Add(1)
		if err := c.Submit(ctx, group, recordResults); err != nil {
			// Not refused: an earlier submission of the file may have executed the row.
			recordResults(slices.Repeat([]client.Result{{Status: client.StatusUnknown, Err: fmt.Errorf("not sent: %w", err)}}, len(group)))
		}
		group = group[:0]
	}
	pending.Wait()
}

// WriteReceipts writes each receipt to directory as HEIGHT-INDEX.json, so that the receipts of different
// files never replace each other.
func (s *Settlement) WriteReceipts(directory string) error {
	s.receiptsDirectory = directory
	var workers errgroup.Group
	workerCount := min(runtime.GOMAXPROCS(0), 8)
	for worker := range workerCount {
		workers.Go(func() error {
			for index := worker; index < len(s.Results); index += workerCount {
				if err := s.writeReceipt(index); err != nil {
					return err
				}
				s.ReceiptCount.Add(1)
			}
			return nil
		})
	}
	return workers.Wait()
}

func (s *Settlement) writeReceipt(index int) error {
	if !s.Results[index].HasReceipt() {
		return nil
	}
	receipt, err := s.Results[index].BuildReceiptFile()
	if err != nil {
		return err
	}
	return os.WriteFile(s.GetReceiptPath(index), receipt, 0o600)
}

// GetReceiptPath returns the file that WriteReceipts wrote for a row, or "".
func (s *Settlement) GetReceiptPath(index int) string {
	result := &s.Results[index]
	if s.receiptsDirectory == "" || !result.HasReceipt() {
		return ""
	}
	return filepath.Join(s.receiptsDirectory, fmt.Sprintf("%d-%d.json", result.Height, result.Index))
}

// CountStatus returns the number of rows with status.
func (s *Settlement) CountStatus(status string) (rowCount int) {
	for index := range s.Results {
		if s.Results[index].Status == status {
			rowCount++
		}
	}
	return rowCount
}
