package client

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// noHeightLimit is the covered height of an entry that needed no reference check.
	noHeightLimit types.Height = math.MaxUint64
	// maxCheckReferences bounds a firmCheck, the smallest lookup that a retry can fall back to.
	maxCheckReferences = 4096
)

var errTooManyLookalikes = fmt.Errorf("the row waits until %d lookalikes of its reference have left the reference window", types.MaxLookalikes)

// jobKind says what has started a job.
type jobKind int

const (
	// lingerJob: the linger has ended.
	lingerJob jobKind = iota
	// burstJob: one firm has burstRowCount rows.
	burstJob
	// backlogJob: the entries have waited for a window, so that their blocks show no deadline.
	backlogJob
)

// job takes the entries of one linger period to their results: check, sign, deliver, and check
// again whatever did not execute. Each step owns its entries, and finishes them or hands them on.
type job struct {
	*Client
	// ctx ends at Options.Timeout or with the client.
	ctx       context.Context
	startTime time.Time
	kind      jobKind
	steps     sync.WaitGroup
}

// runJob returns once each of entries, which ascend by deadline, has its results.
func (c *Client) runJob(entries []*entry, kind jobKind) {
	ctx, cancel := context.WithDeadlineCause(c.lifetime, entries[len(entries)-1].deadline, ErrTimeout)
	defer cancel()
	j := &job{Client: c, ctx: ctx, startTime: time.Now(), kind: kind}
	j.startEntries(entries)
	j.steps.Wait()
}

// firmCheck is the reference check of one firm's rows.
type firmCheck struct {
	firm           *firm
	referenceCount int
	rows           []*row
	// entries holds each entry with such a row once.
	entries       []*entry
	minHeight     types.Height
	coveredHeight types.Height
	err           error
}

// planChecks groups the rows by firm. It also returns the entries that need no check.
func (j *job) planChecks(entries []*entry) (checks []*firmCheck, unchecked []*entry) {
	openChecks := map[*firm]*firmCheck{}
	verifiedHeight := max(j.chain.getHeight(), j.chain.saved.getHeight())
	for _, e := range entries {
		e.pendingCheckCount, e.coveredHeight = 0, noHeightLimit
		for index := range e.rows {
			row := &e.rows[index]
			if e.skipsCheck || row.firm == nil {
				continue
			}
			check := openChecks[row.firm]
			if check == nil || (check.referenceCount >= maxCheckReferences && check.entries[len(check.entries)-1] != e) {
				check = &firmCheck{firm: row.firm}
				openChecks[row.firm], checks = check, append(checks, check)
			}
			check.referenceCount += 1 + len(row.getFurtherTransfers())
			check.rows, check.minHeight = append(check.rows, row), max(check.minHeight, min(max(e.requiredHeight, e.currentHeight), verifiedHeight))
			if len(check.entries) == 0 || check.entries[len(check.entries)-1] != e {
				check.entries = append(check.entries, e)
				e.pendingCheckCount++
			}
		}
		if e.pendingCheckCount == 0 {
			unchecked = append(unchecked, e)
		}
	}
	return checks, unchecked
}

// checkEntries runs the firms' reference checks in parallel. Each entry goes on once all its firms have answered.
func (j *job) checkEntries(entries []*entry) {
	checks, unchecked := j.planChecks(entries)
	answers := make(chan *firmCheck, len(checks))
	for _, check := range checks {
		go func() {
			check.coveredHeight, check.err = j.checkReferences(j.ctx, check.firm, check.rows, check.minHeight)
			answers <- check
		}()
	}
	j.steps.Go(func() { j.routeEntries(unchecked) })
	for range checks {
		checked := (<-answers).takeCheckedEntries()
		j.steps.Go(func() { j.routeEntries(checked) })
	}
}

// takeCheckedEntries applies the answer, and returns the entries that wait for no other firm.
func (f *firmCheck) takeCheckedEntries() (checked []*entry) {
	for _, e := range f.entries {
		if e.coveredHeight = min(e.coveredHeight, f.coveredHeight); f.err != nil {
			e.checkErr = f.err
		}
		if e.pendingCheckCount--; e.pendingCheckCount == 0 {
			checked = append(checked, e)
		}
	}
	return checked
}

// routeEntries decides what follows from each entry's reference check. It refuses an entry only once the index
// has found its references unused through requiredHeight.
func (j *job) routeEntries(entries []*entry) {
	var used, undecided, unconfirmed, postponed, unqueued []*entry
	unused, coveredHeight := entries[:0], noHeightLimit
	for _, e := range entries {
		switch {
		case e.checkErr != nil:
			// An earlier submission of the row may have executed, or may still.
			j.failEntries(StatusUnknown, e.checkErr, e)
		case e.hasUndecidedRow():
			e.delayCause, undecided = ErrNoQuorum, append(undecided, e)
		case e.hasUsedReference() && e.coveredHeight < e.getLastUseHeight():
			// The index of another firm of the group has not reached the block that may hold its rows too.
			undecided = append(undecided, e)
		case !e.hasCurrentHeight && e.isRefusedWithUnusedRow():
			unconfirmed = append(unconfirmed, e)
		case e.hasUsedReference():
			used = append(used, e)
		case e.requiredHeight > 0 && e.coveredHeight == noHeightLimit:
			j.failEntries(StatusUnknown, errNoIndexAccess, e)
		case e.isQueueFull:
			e.isQueueFull, e.delayCause, unqueued = false, ErrQueueFull, append(unqueued, e)
		case e.isDuplicate:
			postponed = append(postponed, e)
		case e.coveredHeight < e.requiredHeight && (!e.isReplaceable || e.refusal != nil):
			undecided = append(undecided, e)
		case e.refusal != nil:
			j.failEntries(StatusRefused, e.refusal, e)
		case e.coveredHeight < j.chain.saved.getHeight():
			e.delayCause = fmt.Errorf("the indexes end at height %d, below block %d in state_directory; they lag, or are on another branch", e.coveredHeight, j.chain.saved.getHeight())
			e.currentHeight, undecided = max(e.currentHeight, j.chain.saved.getHeight()), append(undecided, e)
		default:
			if err := e.checkReferenceDamage(); err != nil {
				j.failEntries(StatusRefused, err, e)
			} else {
				unused, coveredHeight = append(unused, e), min(coveredHeight, e.coveredHeight)
			}
		}
	}
	if len(used) > 0 {
		releaseWork(used...) // The receipt queue bounds their requests, and extends their timeout.
		j.steps.Go(func() { j.resolveUsedReferences(used) })
	}
	if len(unconfirmed) > 0 {
		j.steps.Go(func() { j.checkAtCurrentHeight(unconfirmed) })
	}
	j.postponeEntries(postponed)
	// Each try takes space in a block, so the delay grows with the wait.
	j.checkLater(unqueued, max(time.Since(j.startTime)/2, j.genesis.Parameters.GetBlockInterval()))
	j.checkLater(undecided, min(max(time.Since(j.startTime)/8, minRetryDelay), maxBackoff))
	if len(unused) > 0 {
		j.signAndDeliver(unused, coveredHeight, isChecked)
	}
}

// postponeEntries moves entries, whose references have too many lookalikes in the window, to a job whose timeout starts
// after that window. The chain is paying those lookalikes, so the wait is no failure.
func (j *job) postponeEntries(entries []*entry) {
	if len(entries) == 0 {
		return
	}
	parameters := &j.genesis.Parameters
	deadline := time.Now().Add(time.Duration(parameters.ReferenceWindow)*parameters.GetBlockInterval() + j.options.Timeout)
	for _, e := range entries {
		e.isDuplicate, e.delayCause, e.deadline = false, errTooManyLookalikes, deadline
	}
	j.steps.Go(func() { j.runJob(entries, backlogJob) })
}

// checkAtCurrentHeight checks entries again. A stale "unused" suffices for signing, because the chain checks the later
// heights, but a refusal would hide a payment at those.
func (j *job) checkAtCurrentHeight(entries []*entry) {
	errorsByFirm := map[*firm]error{}
	entries = slices.DeleteFunc(entries, func(e *entry) bool {
		f := e.findUnusedRow().firm
		if _, isKnown := errorsByFirm[f]; !isKnown {
			errorsByFirm[f] = j.verifyCurrentCommit(j.ctx, f.Firm)
		}
		if err := errorsByFirm[f]; err != nil {
			j.failEntries(StatusUnknown, fmt.Errorf("get the current height, to check whether a refused row has paid: %w", err), e)
			return true
		}
		e.currentHeight, e.hasCurrentHeight = j.chain.getHeight(), true
		return false
	})
	j.checkEntries(entries)
}

// checkLater checks entries again after delay.
func (j *job) checkLater(entries []*entry, delay time.Duration) {
	if len(entries) == 0 {
		return
	}
	j.steps.Go(func() {
		if wait.ForDelay(j.ctx, delay) == nil {
			j.checkEntries(entries)
			return
		}
		for _, e := range entries {
			j.failEntries(StatusUnknown, joinCause(j.ctx, cmp.Or(e.refusal, e.delayCause)), e)
		}
	})
}
