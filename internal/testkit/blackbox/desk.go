package blackbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/ledgermodel"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// These shares of the new operations get only a deadline, wait for funds, become a net group, and are signed by a limited key.
	deadlineShare = 0.02
	waitShare     = 0.03
	netShare      = 0.01
	limitedShare  = 0.02
	// shortShare of the rows that wait, and of the legs of trades, draw an amount that the account may lack.
	shortShare = 0.4
	// maxWaitSeconds bounds the time from the sending of a row or post to its deadline.
	maxWaitSeconds = 6
	// Each trader and each canceler has one trade or cancellation in progress.
	traderCount   = 16
	cancelerCount = 4
	deskInterval  = 20 * time.Millisecond
)

// failedWatchesCount is the key of Record.FaultCounts for watches that ended without a final outcome.
const failedWatchesCount = "failed_watches"

// desk adds the traffic of RecordOptions.HasConditions to the recorder's.
type desk struct {
	*Recorder
	// loops run until the load stops.
	loops []func(context.Context) error
	// lastWaiting is the latest new row that may wait.
	lastWaiting  atomic.Pointer[Row]
	actionCount  atomic.Uint64
	limitedFirms []*limitedFirm

	leaseMutex sync.Mutex
	// leases holds, by reference number, the key that must sign a row until the row has a definite answer.
	leases map[uint32]*limitedKey
}

func newDesk(r *Recorder, load *workload) *desk {
	d := &desk{Recorder: r, leases: map[uint32]*limitedKey{}}
	addLoop := func(runOnce func(context.Context, *workload) error) {
		forked := load.fork()
		d.loops = append(d.loops, func(ctx context.Context) error { return runOnce(ctx, forked) })
	}
	for range traderCount {
		addLoop(d.runTrade)
	}
	for range cancelerCount {
		addLoop(d.cancelRow)
	}
	for poolIndex, pool := range load.pools {
		if rank := slices.IndexFunc(pool.accountIndexes, d.mayLimitOwner); rank >= 0 {
			firm := &limitedFirm{desk: d, poolIndex: poolIndex, accountIndex: pool.accountIndexes[rank], Account: r.record.Accounts[pool.accountIndexes[rank]]}
			d.limitedFirms = append(d.limitedFirms, firm)
			addLoop(firm.changeKey)
		}
	}
	return d
}

// mayLimitOwner excludes a firm that is limited already, and a target, whose new keys would inherit the limit.
func (d *desk) mayLimitOwner(accountIndex int) bool {
	firm := d.record.Accounts[accountIndex].Firm
	isTarget := d.faults != nil && d.faults.findTarget([]Row{{Firm: firm}}) != nil
	return !isTarget && !slices.ContainsFunc(d.limitedFirms, func(other *limitedFirm) bool { return other.Firm == firm })
}

// runUntilStopped finishes what is in progress when stop is closed.
func (d *desk) runUntilStopped(ctx context.Context, stop <-chan struct{}) error {
	var group errgroup.Group
	for _, runOnce := range d.loops {
		group.Go(func() error {
			for {
				select {
				case <-stop:
					return nil
				case <-time.After(deskInterval):
				}
				if err := runOnce(ctx); err != nil {
					return err
				}
			}
		})
	}
	return group.Wait()
}

// drawDeadline returns a whole second, to which the SDK would round it, up to maxSeconds ahead. It can have passed.
func (w *workload) drawDeadline(maxSeconds int) uint64 {
	return uint64(time.Now().Unix()+int64(w.random.IntN(maxSeconds+1))) * 1000
}

// drawCycle returns rows that pass nearly one amount through two to four accounts, back to the first.
func (w *workload) drawCycle(firstIndex, poolIndex int) []Row {
	rows, amount := make([]Row, 2+w.random.IntN(3)), w.drawAmount(firstIndex, 1)
	debit := w.record.Accounts[firstIndex]
	for index := range rows {
		credit := w.record.Accounts[w.drawAccountIndex(poolIndex)]
		if index == len(rows)-1 {
			credit = w.record.Accounts[firstIndex]
		}
		w.lastReferenceNumber++
		rows[index] = Row{
			Debit: debit.ID, Credit: credit.ID, Amount: amount + w.drawAmount(firstIndex, shortShare/2),
			ReferenceNumber: w.lastReferenceNumber, Firm: debit.Firm, AssetIndex: debit.AssetIndex,
		}
		debit = credit
	}
	return rows
}

// addConditions returns the new operation rows, or another in its place, with random conditions.
func (d *desk) addConditions(load *workload, rows []Row) []Row {
	var conditions ledgermodel.Conditions
	switch draw := load.random.Float64(); {
	case draw < deadlineShare:
		conditions.Deadline = load.drawDeadline(2)
	case draw < deadlineShare+waitShare:
		conditions.WaitsForFunds = true
		index, _ := slices.BinarySearchFunc(d.record.Accounts, rows[0].Debit, func(account Account, id types.AccountID) int { return cmp.Compare(account.ID, id) })
		rows[0].Amount = load.drawAmount(index, shortShare)
	case draw < deadlineShare+waitShare+netShare:
		poolIndex := load.random.IntN(len(load.pools))
		rows, conditions.IsNet, conditions.WaitsForFunds = load.drawCycle(load.drawAccountIndex(poolIndex), poolIndex), true, load.random.IntN(2) == 0
	case draw < deadlineShare+waitShare+netShare+limitedShare && len(rows) == 1 && len(d.limitedFirms) > 0:
		d.limitedFirms[load.random.IntN(len(d.limitedFirms))].assignRow(load, &rows[0])
		conditions.WaitsForFunds = load.random.IntN(3) == 0
	}
	if conditions.WaitsForFunds {
		conditions.Deadline = load.drawDeadline(maxWaitSeconds)
		d.lastWaiting.Store(new(rows[load.random.IntN(len(rows))]))
	}
	for index := range rows {
		rows[index].Conditions = conditions
	}
	return rows
}

// watchRows records the final answers of waiting rows. Those of a target firm come through its proxies. If
// the watch fails, the rows are submitted again.
func (d *desk) watchRows(waiting acknowledgement) {
	submission, watcher := waiting.submission, d.clients[1+waiting.submissionIndex%(clientCount-1)]
	if d.faults != nil {
		if target := d.faults.findTarget(submission.Rows); target != nil {
			watcher = target.getClient()
			d.addFaultCount("target_watches", 1)
		}
	}
	recordFinal := func(results []client.Result) {
		defer d.addPendingCount(-1)
		if len(results) == 0 || d.recordWatchFailure(submission.End, !slices.Contains(d.clients, watcher), results) {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.unknownOperations = append(d.unknownOperations, submission.Rows)
			return
		}
		submission.Resolution = &Resolution{End: d.GetOffset(), Answers: newAnswers(results)}
		d.receipts.add(acknowledgement{submission, waiting.submissionIndex, results, true})
	}
	d.addPendingCount(1)
	if watcher.WatchResults(waiting.results, recordFinal) != nil {
		recordFinal(nil)
	}
}

// recordWatchFailure reports whether one of results is not final. Unless the client was closed or is a target's, whose key
// can be revoked, that is an unanswered read.
func (d *desk) recordWatchFailure(startOffset time.Duration, isTarget bool, results []client.Result) (hasFailed bool) {
	index := slices.IndexFunc(results, func(result client.Result) bool { return !result.HasReceipt() })
	if index >= 0 && !isTarget && !errors.Is(results[index].Err, client.ErrClosed) {
		d.addFaultCount(failedWatchesCount, 1)
		d.addUnansweredRead(startOffset, results[index].Err)
	}
	return index >= 0
}

// cancelRow cancels a row that was just sent, so that the cancellation races with its inclusion, funding and expiry.
func (d *desk) cancelRow(ctx context.Context, load *workload) error {
	row := d.lastWaiting.Swap(nil)
	if row == nil {
		return nil
	}
	if err := wait.ForDelay(ctx, time.Duration(load.random.Int64N(int64(d.cluster.Genesis.Parameters.GetBlockInterval())))); err != nil {
		return err
	}
	recorded := &Action{Kind: CancelAction, Signer: ledgermodel.Key{Firm: uint16(row.Firm)}, Reference: d.record.getReference(*row)}
	_, err := d.executeAction(ctx, d.clients[1], recorded, d.newActionReference(), &action.CancelWaiting{Reference: recorded.Reference})
	return err
}

func (d *desk) newActionReference() string {
	return fmt.Sprintf("%saction-%d", d.record.ReferencePrefix, d.actionCount.Add(1))
}

// executeAction sends value until it has a receipt, and adds recorded, which describes it, to the record.
func (d *desk) executeAction(ctx context.Context, c *client.Client, recorded *Action, reference string, value action.Action) (client.Result, error) {
	result, err := executeUntilKnown(ctx, c, d.cluster.Genesis.Firms[recorded.Signer.Firm].Name, reference, value)
	if err != nil {
		return result, err
	}
	if recorded.Answer = newAnswer(&result); result.InterimPosition.Height != 0 {
		recorded.Resolution, recorded.Answer = recorded.Answer, Answer{Position: result.InterimPosition, Status: interimStatus}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.record.Actions = append(d.record.Actions, recorded)
	return result, nil
}

// executeUntilKnown returns a result with a receipt, or an error.
func executeUntilKnown(ctx context.Context, c *client.Client, firm, reference string, value action.Action) (client.Result, error) {
	for {
		result, err := c.ExecuteAction(ctx, firm, reference, value)
		if err == nil && result.HasReceipt() {
			return result, nil
		}
		if err != nil || errors.Is(result.Err, client.ErrDeadlinePassed) || wait.ForDelay(ctx, deskInterval) != nil {
			return result, errors.Join(fmt.Errorf("action %s of firm %s has the status %q", reference, firm, result.Status), err, result.Err)
		}
	}
}

func (d *desk) close() (err error) {
	for _, firm := range d.limitedFirms {
		if firm.key != nil {
			err = errors.Join(err, firm.key.client.Close())
		}
	}
	return err
}
