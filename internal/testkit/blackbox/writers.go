package blackbox

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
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
	// With client faults, targetShare of a target firm's operations go through its own client, and uncheckedShare of the
	// others are first sent without a reference check. lookalikeShare of the operations are followed by a lookalike with another amount,
	// and three times as many by an earlier operation, in which half of the single rows have another spelling.
	targetShare    = 0.7
	uncheckedShare = 0.2
	lookalikeShare = 0.05
)

// submitter is the Submit method of a client.
type submitter func(context.Context, []client.Transfer, func([]client.Result)) error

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
	if err := r.submitRows(ctx, r.drawSubmitter(random, clientIndex, rows), rows); err != nil {
		return err
	}
	if r.faults != nil {
		if next := r.drawLookalike(load, rows); next != nil {
			return r.submitRows(ctx, r.drawSubmitter(random, 1+random.IntN(clientCount-1), next), next)
		}
	}
	draw := random.Float64()
	if draw >= 2*repeatShare {
		return nil
	}
	if draw >= repeatShare {
		rows = r.record.Submissions[random.IntN(len(r.record.Submissions))].Rows
	}
	if random.Float64() < conflictShare && (r.faults == nil || !canRespell(rows)) {
		rows = alterAmount(rows)
	}
	return r.submitRows(ctx, r.drawSubmitter(random, (clientIndex+1+random.IntN(clientCount-1))%clientCount, rows), rows)
}

// drawLookalike returns an operation to submit after the new operation rows, or nil.
func (r *Recorder) drawLookalike(load *workload, rows []Row) []Row {
	switch draw := load.random.Float64(); {
	case draw < lookalikeShare:
		r.addFaultCount("lookalikes_with_another_amount", 1)
		return load.newDistinctLookalike(rows[len(rows)-1])
	case draw < 2*lookalikeShare:
		// A log-uniform age mostly selects a submission that is in flight or within the reference window.
		count := len(r.record.Submissions)
		rows = r.record.Submissions[count-int(math.Pow(float64(count), load.random.Float64()))].Rows
	case draw < 4*lookalikeShare:
		rows = r.record.Submissions[load.random.IntN(len(r.record.Submissions))].Rows
	default:
		return nil
	}
	if canRespell(rows) {
		r.addFaultCount("lookalike_repeats", 1)
		return load.respellRow(rows[0])
	}
	return rows
}

// drawSubmitter returns the client with clientIndex, or one of the client faults.
func (r *Recorder) drawSubmitter(random *rand.Rand, clientIndex int, rows []Row) submitter {
	if r.faults == nil {
		return r.clients[clientIndex].Submit
	}
	if target := r.faults.findTarget(rows); target != nil && random.Float64() < targetShare {
		r.addFaultCount("target_submissions", 1)
		return target.Submit
	}
	if random.Float64() >= uncheckedShare {
		return r.clients[clientIndex].Submit
	}
	return r.faults.submitUncheckedFirst(r.clients[clientIndex].Submit)
}

// resendUnknownOperations reports whether every submission had a definite answer.
func (r *Recorder) resendUnknownOperations(ctx context.Context, load *workload) (isDrained bool, err error) {
	r.mutex.Lock()
	operations, pendingCount := r.unknownOperations, r.pendingCount
	r.unknownOperations = nil
	r.mutex.Unlock()
	for _, rows := range operations {
		if err := r.submitRows(ctx, r.drawSubmitter(load.random, 1+load.random.IntN(clientCount-1), rows), rows); err != nil {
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
func (r *Recorder) submitRows(ctx context.Context, submit submitter, rows []Row) error {
	transfers := make([]client.Transfer, len(rows))
	for index, row := range rows {
		transfers[index] = client.Transfer{Firm: r.cluster.Genesis.Firms[row.Firm].Name, Transfer: types.Transfer{
			Debit: row.Debit, Credit: row.Credit, Amount: row.Amount, Asset: r.assets[row.AssetIndex],
			Reference: r.record.getReference(row),
		}}
	}
	r.mutex.Lock()
	r.pendingCount++
	r.mutex.Unlock()
	submission, submissionIndex := &Submission{Rows: rows, Interval: Interval{Start: r.GetOffset()}}, len(r.record.Submissions)
	err := submit(ctx, transfers, func(results []client.Result) {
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
	if r.faults != nil && submission.isAcknowledged() {
		if target := r.faults.findTarget(submission.Rows); target != nil {
			target.lastAcknowledged.Store(submission)
		}
	}
	if results[0].Height > r.GetAcknowledgedHeight() {
		r.lastAcknowledged.Store(submission)
		r.firstAcknowledgedHeight.CompareAndSwap(0, uint64(results[0].Height))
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
