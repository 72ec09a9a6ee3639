package blackbox

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	clientCount    = 4
	maxPendingRows = 1 << 22
	submitInterval = 2 * time.Millisecond
	// shortTimeoutShare of the submissions time out after shortTimeoutIntervals block intervals.
	shortTimeoutShare     = 0.05
	shortTimeoutIntervals = 2
	// repeatShare of the operations go to two clients at once, and as many are followed by a resend of a
	// random earlier one. conflictShare of those second submissions have another amount.
	repeatShare   = 0.01
	conflictShare = 0.25
)

// submitLoad submits new operations open loop until stop is closed.
func (r *Recorder) submitLoad(ctx context.Context, load *workload, stop <-chan struct{}) error {
	ticker := time.NewTicker(submitInterval)
	defer ticker.Stop()
	for startTime := time.Now(); ; {
		<-ticker.C // Not a case below: with a backlog a tick is always ready, and would compete with stop.
		select {
		case <-stop:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		default:
		}
		for dueCount := r.options.Rate * time.Since(startTime).Seconds(); float64(load.lastReferenceNumber) < dueCount; {
			if err := r.submitOperation(ctx, load); err != nil {
				return err
			}
		}
		if _, err := r.resendUnknownOperations(ctx, load); err != nil {
			return err
		}
	}
}

func (r *Recorder) submitOperation(ctx context.Context, load *workload) error {
	random, rows, clientIndex := load.random, load.drawOperation(), 0
	if random.Float64() >= shortTimeoutShare {
		clientIndex = 1 + random.IntN(clientCount-1)
	}
	if err := r.submitRows(ctx, clientIndex, rows); err != nil {
		return err
	}
	draw := random.Float64()
	if draw >= 2*repeatShare {
		return nil
	}
	if draw >= repeatShare {
		rows = r.record.Submissions[random.IntN(len(r.record.Submissions))].Rows
	}
	if random.Float64() < conflictShare {
		rows = alterAmount(rows)
	}
	return r.submitRows(ctx, (clientIndex+1+random.IntN(clientCount-1))%clientCount, rows)
}

// resendUnknownOperations reports whether every submission had a definite answer.
func (r *Recorder) resendUnknownOperations(ctx context.Context, load *workload) (isDrained bool, err error) {
	r.mutex.Lock()
	operations, pendingCount := r.unknownOperations, r.pendingCount
	r.unknownOperations = nil
	r.mutex.Unlock()
	for _, rows := range operations {
		if err := r.submitRows(ctx, 1+load.random.IntN(clientCount-1), rows); err != nil {
			return false, err
		}
	}
	return pendingCount == 0 && len(operations) == 0, nil
}

func (r *Recorder) drainSubmissions(ctx context.Context, load *workload) error {
	for ctx.Err() == nil {
		if isDrained, err := r.resendUnknownOperations(ctx, load); isDrained || err != nil {
			return err
		}
		time.Sleep(submitInterval)
	}
	return fmt.Errorf("wait for the outcome of every submission: %w", ctx.Err())
}

// submitRows runs only on the goroutine of Run.
func (r *Recorder) submitRows(ctx context.Context, clientIndex int, rows []Row) error {
	transfers := make([]client.Transfer, len(rows))
	for index, row := range rows {
		transfers[index] = client.Transfer{Firm: r.cluster.Genesis.Firms[row.Firm].Name, Transfer: types.Transfer{
			Debit: row.Debit, Credit: row.Credit, Amount: row.Amount, Asset: r.assets[row.AssetIndex],
			Reference: r.record.getReference(row.ReferenceNumber),
		}}
	}
	r.mutex.Lock()
	r.pendingCount++
	r.mutex.Unlock()
	submission, submissionIndex := &Submission{Rows: rows, Interval: Interval{Start: r.GetOffset()}}, len(r.record.Submissions)
	err := r.clients[clientIndex].Submit(ctx, transfers, func(results []client.Result) {
		r.recordAnswers(submission, results)
		if submission.isAcknowledged() {
			r.receipts.add(submission, submissionIndex, results)
		}
	})
	if err == nil {
		r.record.Submissions = append(r.record.Submissions, submission)
		r.lastSubmitted.Store(submission)
	}
	return err
}

func (r *Recorder) recordAnswers(submission *Submission, results []client.Result) {
	submission.End, submission.Answers = r.GetOffset(), make([]Answer, len(results))
	for index := range results {
		submission.Answers[index] = newAnswer(&results[index])
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pendingCount--
	if results[0].Status == client.StatusUnknown {
		r.unknownOperations = append(r.unknownOperations, submission.Rows)
	}
	if results[0].Height > r.GetAcknowledgedHeight() {
		r.lastAcknowledged.Store(submission)
		r.acknowledgedHeight.Store(uint64(results[0].Height))
		close(*r.heightAcknowledged.Swap(new(make(chan struct{}))))
	}
}

func newAnswer(result *client.Result) Answer {
	answer := Answer{Position: types.Position{Height: result.Height, Index: result.Index}, Status: result.Status}
	switch err := result.Err; {
	case errors.Is(err, client.ErrTimeout) || errors.Is(err, client.ErrClosed):
		answer.Cause = TimeoutCause
	case errors.Is(err, client.ErrReferenceUsed):
		answer.Cause = ConflictCause
	case err != nil:
		answer.Cause = OtherCause
	}
	return answer
}
