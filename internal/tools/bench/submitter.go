package bench

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
)

const (
	// A firm's rows beyond minFirmPendingRows, or beyond its mean count for pendingDuration, wait in the submitter.
	minFirmPendingRows = 1 << 17
	pendingDuration    = 8 * time.Second
	// backlogDelay is the time between attempts to submit waiting rows once every row is due.
	backlogDelay = 5 * time.Millisecond
)

// firmQueue bounds the rows that one firm has in the SDK. The SDK's own limit is the sum of these, so it never blocks one firm
// for the backlog of another.
type firmQueue struct {
	maxPendingCount int64
	pendingCount    atomic.Int64
	// backlog holds the first rows of the due transfers and groups that are not submitted yet.
	backlog []int
}

// submitter hands the rows of a replay to the SDK.
type submitter struct {
	*replay
	// groupClient signs the groups that also debit the firms of other machines.
	firmClient, groupClient *client.Client
	isLocal                 []bool
	queues                  []firmQueue
	rows                    []client.Transfer
	startTime               time.Time
	// openCount is the number of waiting rows whose end has not arrived.
	openCount atomic.Int64
}

func newSubmitter(r *replay) *submitter {
	s := &submitter{replay: r, isLocal: r.markFirms(r.localFirms), queues: make([]firmQueue, len(r.firms))}
	rowCounts, share := make([]float64, len(r.firms)), min(1, pendingDuration.Seconds()/r.getDuration().Seconds())
	for _, firm := range r.signers {
		rowCounts[firm]++
	}
	for firm, rowCount := range rowCounts {
		s.queues[firm].maxPendingCount = max(minFirmPendingRows, int64(share*rowCount))
	}
	return s
}

// getMaxPendingCount returns the most rows that the submitter has in the SDK.
func (s *submitter) getMaxPendingCount() (count int) {
	for firm := range s.queues {
		count += int(s.queues[firm].maxPendingCount)
	}
	return count
}

// submitRows submits every row of the local firms at its time after startTime.
func (s *submitter) submitRows(ctx context.Context, startTime time.Time) error {
	s.startTime = startTime
	submit := func(first int) error {
		queue := &s.queues[s.signers[first]]
		return s.submitGroup(ctx, first, func(answers []client.Result) {
			s.recordResults(first, answers, time.Since(startTime))
			queue.pendingCount.Add(-int64(len(answers)))
		})
	}
	var elapsed time.Duration
	for remaining := s.starts; ; {
		for ; len(remaining) > 0 && s.workload.rows[remaining[0]].offset <= elapsed; remaining = remaining[1:] {
			if firm := s.signers[remaining[0]]; s.isLocal[firm] {
				s.queues[firm].backlog = append(s.queues[firm].backlog, remaining[0])
			}
		}
		hasBacklog, err := s.drainBacklogs(submit)
		if err != nil || (!hasBacklog && len(remaining) == 0) {
			return err
		}
		wakeOffset := elapsed + backlogDelay
		if !hasBacklog || (len(remaining) > 0 && s.workload.rows[remaining[0]].offset < wakeOffset) {
			wakeOffset = s.workload.rows[remaining[0]].offset
		}
		if err := sleepUntil(ctx, startTime.Add(wakeOffset)); err != nil {
			return err
		}
		elapsed = time.Since(startTime)
	}
}

// drainBacklogs passes to submit, and counts as pending, each firm's oldest rows that fit its limit.
func (s *submitter) drainBacklogs(submit func(first int) error) (hasBacklog bool, _ error) {
	for firm := range s.queues {
		queue := &s.queues[firm]
		for ; len(queue.backlog) > 0; queue.backlog = queue.backlog[1:] {
			first := queue.backlog[0]
			rowCount := int64(s.workload.getGroupEnd(first) - first)
			if queue.pendingCount.Load()+rowCount > queue.maxPendingCount {
				hasBacklog = true
				break
			}
			queue.pendingCount.Add(rowCount)
			if err := submit(first); err != nil {
				return false, err
			}
		}
	}
	return hasBacklog, nil
}

// submitGroup submits the transfer or group that starts at row first.
func (s *submitter) submitGroup(ctx context.Context, first int, done func([]client.Result)) error {
	c := s.firmClient
	s.rows = s.rows[:0]
	for index, end := first, s.workload.getGroupEnd(first); index < end; index++ {
		s.rows = append(s.rows, client.Transfer{Firm: s.firms[s.signers[index]], Transfer: s.workload.getTransfer(index), IsReferenceOriginal: true})
		if !s.isLocal[s.signers[index]] {
			c = s.groupClient
		}
	}
	if s.workload.rows[first].canWait {
		done = s.prepareWaitingRow(ctx, first, &s.rows[0].Transfer, done)
	}
	if err := c.Submit(ctx, s.rows, done); err != nil {
		return fmt.Errorf("submit row %d: %w", first+1, err)
	}
	return nil
}

func (s *submitter) listClients() []*client.Client {
	return slices.Compact([]*client.Client{s.firmClient, s.groupClient})
}

func (s *submitter) waitForResults(ctx context.Context) error {
	for _, c := range s.listClients() {
		if err := c.Flush(ctx); err != nil {
			return err
		}
	}
	return s.waitForEnds(ctx)
}
